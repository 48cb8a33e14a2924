package receipt

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A sharedStep gives a verifier a handover, a receipt, an authorisation or a statement. One verifier takes all the steps
// in order, so the same receipt can come twice, and be judged differently the second time.
type sharedStep struct {
	Name     string  `json:"name"`
	Verdict  verdict `json:"verdict"`
	Handover []byte  `json:"handover,omitempty"`
	Compact  []byte  `json:"compact,omitempty"`

	Authorisation []byte `json:"authorisation,omitempty"`
	Statement     string `json:"statement,omitempty"`
}

func (s sharedStep) take(verifier *Verifier) (err error) {
	switch {
	case s.Handover != nil:
		err = verifier.Extend(s.Handover)
	case s.Authorisation != nil:
		_, err = verifier.VerifyAuthorisation(s.Authorisation)
	case s.Statement != "":
		_, err = verifier.VerifyStatement([]byte(s.Statement))
	default:
		_, err = verifier.Verify(s.Compact)
	}
	return err
}

type verdict string

const accepted, refused, tooShort verdict = "accepted", "refused", "too short"

const casesGenesis, casesHandovers = "testdata/cases/genesis.json", "testdata/cases/handovers.json"

func readSteps(t *testing.T) (steps []sharedStep) {
	must.Succeed(t, json.Unmarshal(must.Get(os.ReadFile("testdata/cases/changes.json")), &steps))
	return steps
}

// sdk/typescript runs the same file.
func TestSharedChanges(t *testing.T) {
	if *update {
		s := &changingChain{forge: newForge(t, "cases")}
		for _, add := range []func(){s.malformedChanges, s.firstChange, s.laterChanges, s.statements, s.foundersKeys, s.laterKeys} {
			add()
		}
		must.Succeed(t, os.WriteFile("testdata/cases/changes.json", append(must.Get(json.MarshalIndent(s.steps, "", " ")), '\n'), 0o644))
	}
	verifier := must.Get(NewVerifier(must.Get(genesis.Load(casesGenesis))))
	for _, step := range readSteps(t) {
		err, got := step.take(verifier), accepted
		if _, short := errors.AsType[*MissingHandoverError](err); short {
			got = tooShort
		} else if err != nil {
			got = refused
		}
		if got != step.Verdict {
			t.Errorf("%s: want %s, got %s: %v", step.Name, step.Verdict, got, err)
		}
	}
	if *update {
		must.Succeed(t, os.WriteFile(casesHandovers, verifier.MarshalHandovers(), 0o644))
	}
	if loaded := must.Get(LoadVerifier(casesGenesis)); loaded.Epoch() != 4 || !slices.Equal(loaded.MarshalHandovers(), verifier.MarshalHandovers()) {
		t.Errorf("the file beside the genesis reaches epoch %d", loaded.Epoch())
	}
}

func TestSavingNeverShortensAFileNorReplacesOneThatDisagrees(t *testing.T) {
	path, whole := filepath.Join(t.TempDir(), "handovers.json"), must.Get(os.ReadFile(casesHandovers))
	fresh := func() *Verifier { return must.Get(NewVerifier(must.Get(genesis.Load(casesGenesis)))) }
	must.Succeed(t, fresh().SaveHandovers(path))
	if _, err := os.Stat(path); err == nil {
		t.Error("there is a file of no handovers")
	}
	must.Succeed(t, must.Get(LoadVerifier(casesGenesis)).SaveHandovers(path))
	must.Succeed(t, fresh().SaveHandovers(path))
	rival, steps := fresh(), readSteps(t)
	must.Succeed(t, rival.Extend(steps[slices.IndexFunc(steps, func(s sharedStep) bool { return s.Name == rivalName })].Handover))
	if err := rival.SaveHandovers(path); !errors.Is(err, epoch.ErrConflict) || !slices.Equal(must.Get(os.ReadFile(path)), whole) {
		t.Errorf("the file has changed, or the rival got %v", err)
	}
}

func FuzzReadHandovers(f *testing.F) {
	file, latest := must.Get(genesis.Load(casesGenesis)), must.Get(LoadVerifier(casesGenesis))
	f.Add(latest.MarshalHandovers())
	f.Fuzz(func(t *testing.T, text []byte) {
		verifier := must.Get(NewVerifier(file))
		verifier.ReadHandovers(text)
		if _, genuine := latest.History().Change(verifier.History().Latest().ID); verifier.Epoch() > 0 && !genuine {
			t.Fatal("a forgery extends the verifier")
		}
	})
}

// A changingChain changes the forge's table, with a handover at height 10, 20 and 30.
type changingChain struct {
	*forge
	steps []sharedStep
}

const rivalName = "a rival handover by the retired table"

func (s *changingChain) handover(name string, want verdict, handover *epoch.Handover) {
	s.steps = append(s.steps, sharedStep{Name: name, Verdict: want, Handover: handover.Append(nil)})
}

// receipt is of a block of that height and its sealed child. The edits run before each is certified.
func (s *changingChain) receipt(name string, want verdict, electorate chain.Electorate, height uint64, signers []stake.Index, edits ...func(*chain.Header)) {
	block := &chain.Block{Header: s.Header(electorate, height)}
	block.Contents = chain.Hash{1}
	for _, edit := range edits {
		edit(&block.Header)
	}
	child := block.Closing(chain.Results{Outcomes: s.tree.Root(), Change: block.Results.Change})
	child.Electorate = block.ChildElectorate()
	for _, edit := range edits {
		edit(&child)
	}
	proof := chain.Finality{
		Headers: []chain.Header{block.Header, child}, Validation: s.Certify(s.ValidationFor(&block.Header)), Seal: s.Certify(child.Statement(chain.Seal), signers...),
	}
	s.steps = append(s.steps, sharedStep{Name: name, Verdict: want, Compact: Join(proof.Append(nil), s.inclusion(0))})
}

func (s *changingChain) ordered(terms epoch.Terms) *epoch.Amendment {
	return s.Approve(terms, ledgertest.Signer(0, 0), ledgertest.Signer(1, 0))
}

// sealedBy makes a handover that no history need have accepted. All validators below a number sign, with the named keys too.
func (s *changingChain) sealedBy(change *epoch.Change, header chain.Header, validators stake.Index, moreKeys ...string) *epoch.Handover {
	return &epoch.Handover{Change: change, Header: header, Seal: s.jointSeal(change.Hash(), header, validators, moreKeys...)}
}

func (s *changingChain) jointSeal(change chain.Hash, header chain.Header, validators stake.Index, moreKeys ...string) *chain.Certificate {
	seal := &chain.Certificate{Statement: header.Statement(chain.Seal)}
	keys := slices.Clone(s.VoteKeys)
	for _, name := range moreKeys {
		key, _ := s.Secrets(name)
		keys = append(keys, key)
	}
	var signatures []bls.Signature
	for _, key := range keys {
		signatures = append(signatures, key.Sign(chain.VoteMessage(s.ID, change, seal.Statement)))
	}
	for validator := range validators {
		seal.Signers.Add(validator)
	}
	seal.Sum, _ = s.Keys.Add(signatures)
	return seal
}

// malformedChanges have a true seal, so only their encoding can be the reason to refuse them.
func (s *changingChain) malformedChanges() {
	add := func(name string, amendments ...[]byte) {
		change := append(binary.BigEndian.AppendUint32(nil, 1), s.ID[:]...)
		change = append(change, byte(len(amendments)))
		for _, amendment := range amendments {
			change = wire.AppendBytes(change, amendment)
		}
		header := s.Header(chain.Jointly(1), 10)
		seal := s.jointSeal(sha256.Sum256(append([]byte("tidewater/change"), change...)), header, 11)
		s.steps = append(s.steps, sharedStep{Name: name, Verdict: refused, Handover: seal.Append(header.Append(change))})
	}
	unsigned := func(kind byte, terms ...byte) []byte {
		return append(wire.AppendBytes(binary.BigEndian.AppendUint64([]byte{kind}, 1), terms), 0)
	}
	setStake := unsigned(1, 0, 1, 10, 2)
	add("a handover with no amendment")
	add("an amendment of an unknown kind", unsigned(7))
	add("an amendment with a byte left over", append(slices.Clone(setStake), 0))
	add("an amendment that is cut short", setStake[:len(setStake)-1])
	add("terms with a byte left over", unsigned(1, 0, 1, 10, 2, 0))
	add("a list of operators that is cut short", unsigned(2, 1))
	add("an operator's key that is cut short", unsigned(5, 0))
	vote := func(signer stake.Index) chain.Vote {
		return chain.Vote{Statement: chain.RequestFor(0, 1, 0), Signer: signer}
	}
	add("evidence of two signers", (&epoch.Amendment{Terms: &epoch.Convict{Evidence: chain.Evidence{First: vote(10), Second: vote(9)}}}).Append(nil))
	add("evidence that is cut short", unsigned(6, make([]byte, 57)...))
}

// firstChange hands the largest stake to validator 11, a newcomer, and gives validator 1 a new key.
func (s *changingChain) firstChange() {
	admit := func(newcomer epoch.Newcomer) *epoch.Amendment {
		return s.ordered(&epoch.SetStakes{Newcomers: []epoch.Newcomer{newcomer}, Stakes: []epoch.Stake{{Validator: 0}}})
	}
	changeOf := func(amendments ...*epoch.Amendment) *epoch.Change {
		return &epoch.Change{Number: 1, Base: s.ID, Amendments: amendments}
	}
	newcomer, joint := s.Newcomer("newcomer", 20<<54), s.Header(chain.Jointly(1), 10)
	newcomer.Addresses.API = "newcomer.example:443"
	change := s.Propose(admit(newcomer), s.Rotate(1, "second"))
	s.receipt("a block of the genesis's table, before its retirement is known", accepted, 0, 11, everyone)
	s.receipt("a block of both tables, before their handover", tooShort, chain.Jointly(1), 9, everyone)
	s.receipt("a block of the new table, before its handover", tooShort, chain.Alone(1), 13, everyone)

	s.handover("a handover without the new table's quorum", refused, s.Handover(change, 10, oldAlone...))
	s.handover("a handover without the old table's quorum", refused, s.Handover(change, 10, newAlone...))
	s.handover("a handover that a validator signed with only its old key", refused, s.sealedBy(change, joint, 12, "newcomer"))
	s.handover("a handover whose block is of the new table alone", refused, s.sealedBy(change, s.Header(chain.Alone(1), 10), 12, "newcomer", "second"))
	s.handover("a handover that is only attested", refused, &epoch.Handover{Change: change, Header: joint, Seal: s.Certify(joint.Statement(chain.Attest))})
	s.handover("a handover with another change's seal", refused, &epoch.Handover{Change: changeOf(admit(newcomer), s.Rotate(1, "second")), Header: joint, Seal: s.Handover(change, 10).Seal})
	unproven := newcomer
	unproven.Proof = s.Genesis.Validators[2].Proof
	s.handover("a handover to a newcomer without a proof of possession", refused, s.sealedBy(changeOf(admit(unproven)), joint, 12, "newcomer"))
	rotation := s.Rotate(1, "second", func(k *epoch.RotateKeys) { k.Proof = unproven.Proof })
	s.handover("a handover to a new key without a proof of possession", refused, s.sealedBy(changeOf(rotation), joint, 11, "second"))
	genuine := s.sealedBy(change, joint, 12, "newcomer", "second")
	s.handover("a genuine handover", accepted, genuine)
	s.handover("the same handover again", accepted, genuine)
	s.handover(rivalName, refused, s.sealedBy(changeOf(admit(newcomer)), joint, 12, "newcomer"))
	must.Do(s.History.Extend(genuine))
	s.afterFirstChange(change, joint)
}

// Of the first change's tables, these have a quorum of the one and not of the other. Naming nobody means everyone.
var oldAlone, newAlone, everyone = []stake.Index{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, []stake.Index{1, 2, 3, 11}, []stake.Index(nil)

func (s *changingChain) afterFirstChange(change *epoch.Change, joint chain.Header) {
	s.receipt("a block of the retired table after its retirement", refused, 0, 11, everyone)
	s.receipt("a block of the retired table that ends at the handover's height", refused, 0, 9, everyone)
	s.receipt("a block of the retired table at an old height and a later time", refused, 0, 7, everyone, func(h *chain.Header) { h.Time = joint.Time + 1 })
	s.receipt("the block that started the change", accepted, 0, 7, everyone, func(h *chain.Header) { h.Next, h.Results.Change = joint.Electorate, change.Hash() })
	s.receipt("a block of both tables", accepted, chain.Jointly(1), 9, everyone)
	s.receipt("a block of both tables without the new one's quorum", refused, chain.Jointly(1), 9, oldAlone)
	s.receipt("a block of both tables without the old one's quorum", refused, chain.Jointly(1), 9, newAlone)
	s.receipt("a block of the new table", accepted, chain.Alone(1), 13, newAlone)
	s.receipt("a block of the new table that counts on retired stake", refused, chain.Alone(1), 13, oldAlone)
	s.receipt("a block of the new table from before its handover", refused, chain.Alone(1), 9, everyone)
	s.receipt("a child that its parent's electorate does not vote on", refused, chain.Jointly(1), 13, everyone, func(h *chain.Header) {
		h.Electorate += chain.Electorate(1 - h.Height%2)
	})
}

// laterChanges has every other kind of amendment, and a change that is withdrawn.
func (s *changingChain) laterChanges() {
	s.Propose(s.ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 2}}}))
	s.receipt("a block of a change that is to be withdrawn", tooShort, chain.Jointly(2), 15, nil)
	withdrawn := s.steps[len(s.steps)-1]
	parameters := s.Parameters
	parameters.CommitteeSeats, parameters.MinimumRelays = 333, 2
	vote := func(block byte) chain.Vote {
		return s.Vote(chain.Statement{Kind: chain.Ratify, Electorate: chain.Alone(1), Height: 13, Block: chain.Hash{block}}, 11)
	}
	change := s.Propose(
		s.ordered(&epoch.Upgrade{Version: 5, Parameters: parameters, Height: 17}),
		must.Get(epoch.NewConvict(s.Network.Network, chain.Evidence{First: vote(1), Second: vote(2)})),
		s.Approve(&epoch.ReplaceOperatorKey{Member: 3, Key: genesis.Key(ledgertest.Key(3, 1))}, ledgertest.Signer(3, 0)),
		s.ordered(&epoch.SetOperators{Operators: s.History.Latest().Operators[:2], Threshold: 2}),
	)
	s.handover("a handover that is not after the one before", refused, s.Handover(change, 10))
	third := s.Handover(change, 20)
	must.Do(s.History.Extend(third))
	fourth := s.Change(30, s.ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: 1 << 54}}}))
	s.handover("a handover that skips one", refused, fourth)
	s.handover("a handover with new parameters, evidence and operators", accepted, third)
	s.handover("a handover that gives a retired validator stake again", accepted, fourth)

	s.steps = append(s.steps, sharedStep{Name: "a block of a change that was withdrawn", Verdict: refused, Compact: withdrawn.Compact})
	s.receipt("a block of the genesis's table, three changes later", accepted, 0, 1, nil)
	s.receipt("a block of both tables while the parameters change", accepted, chain.Jointly(3), 19, nil)
	s.receipt("a block with the new parameters, and without the convict", accepted, chain.Alone(3), 23, []stake.Index{1, 2, 3, 4, 5})
	s.receipt("a block that counts on the convict", refused, chain.Alone(3), 23, []stake.Index{1, 2, 3, 11})
	s.receipt("a block of a joint electorate after the next handover", refused, chain.Jointly(1), 21, nil)
	s.receipt("a block of a later table after its own retirement", refused, chain.Alone(3), 31, nil)
	s.receipt("a block of the table in force", accepted, chain.Alone(4), 99, nil)
	s.receipt("a block of a table that is yet to come", tooShort, chain.Alone(5), 99, nil)
}
