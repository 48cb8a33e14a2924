package receipt

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A sharedCase is a receipt on which every verifier, in any language, must
// agree. Each forgery is wrong in one way only, so no check can hide another's absence.
type sharedCase struct {
	Name    string `json:"name"`
	Genuine bool   `json:"genuine"`
	File    string `json:"file,omitempty"`
	Compact []byte `json:"compact,omitempty"`
}

// sdk/typescript runs the same file.
func TestSharedCases(t *testing.T) {
	const genesisPath, casesPath = "testdata/cases/genesis.json", "testdata/cases/receipts.json"
	if *update {
		f := newForge(t, "cases")
		for _, add := range []func(){f.kinds, f.shapes, f.closingBlocks, f.attestedChildren, f.quorums, f.signatures, f.inclusions, f.byHistory, f.files, f.spellings} {
			add()
		}
		text, err := json.MarshalIndent(f.cases, "", " ")
		if err := errors.Join(err, f.Genesis.Save(genesisPath), os.WriteFile(casesPath, append(text, '\n'), 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	file, err := genesis.Load(genesisPath)
	if err != nil {
		t.Fatal(err)
	}
	verifier, _ := NewVerifier(file)
	var cases []sharedCase
	text, _ := os.ReadFile(casesPath)
	if err := json.Unmarshal(text, &cases); err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		if _, err := verifier.Verify(append(c.Compact, c.File...)); (err == nil) != c.Genuine {
			t.Errorf("%s: genuine is %t, but verifying gave %v", c.Name, c.Genuine, err)
		}
	}
}

// A forge holds every validator's key, so it can sign what no honest quorum would.
type forge struct {
	*fixture
	t     *testing.T
	cases []sharedCase
}

// Stakes and one member's id are too large for a double. The first four
// validators hold exactly two-thirds, and the last a single unit.
func newForge(t *testing.T, name string, changes ...func(*genesis.File)) *forge {
	const unit = 1 << 54
	stakes := []uint64{9 * unit, 5 * unit, 4 * unit, 2 * unit, 3 * unit, 2 * unit, 2 * unit, unit, unit, unit - 1, 1}
	network := chaintest.New(t, stakes, ledgertest.Found, func(file *genesis.File) {
		file.Parameters.CheckStakePercent = 40
		file.Name, file.Parameters.CommitteeSeats = name, genesis.MinCommitteeSeats
		file.Settlement = genesis.Settlement{DayLength: 5000, DvPCutOff: 16 * 60, ClosedAtWeekends: true, Holidays: []instruction.Date{20_822}, Tolerances: []genesis.Tolerance{genesis.EuroTolerance}, MaxOpen: 9, MaxAccounts: 8, MaxPositions: 7}
		file.Members = append(file.Members, genesis.Member{ID: math.MaxUint64, Name: `Société "18"`, Key: genesis.Key(ledgertest.Key(math.MaxUint64, 0)), Weight: 3})
		for _, change := range changes {
			change(file)
		}
	})
	verifier, _ := NewVerifier(network.Genesis)
	f := &forge{fixture: &fixture{Network: network, verifier: verifier}, t: t}
	f.fill(f.everyKind()...)
	return f
}

func (f *forge) everyKind() (leaves [][]byte) {
	progress := instruction.Progress{Moved: instruction.Movement{Quantity: 2, Amount: 3}, Total: instruction.Movement{Quantity: 4, Amount: 5},
		Held: instruction.ToSide, Cancelling: instruction.FromSide, Netted: true, Closing: true, ToCash: "CASH", Clock: 1_799_107_200_001}
	outcomes := slices.Insert(instruction.Outcomes()[:instruction.AlreadyRequested-1], 1, instruction.Unmatched)
	for i, in := range oneOfEachKind() {
		in.Expiry = 1_900_000_000_000
		signers := []uint64{in.Sender()}
		signers = append(signers, in.Cosigners()...)
		if in.Kind.ByOperators() {
			signers = append(signers, 3, 0)
		}
		if in.Kind.IsUnsigned() {
			signers = nil
		}
		for _, member := range signers {
			in.Sign(f.ID, ledgertest.Signer(member, 0))
		}
		leaves = append(leaves, instruction.AppendLeaf(nil, in.AppendBody(nil), outcomes[i%len(outcomes)], instruction.Salt{byte(i), 15: 0xff}))
		if in.Scheduled() {
			leaves[i] = progress.Append(leaves[i])
			leaves[i][0] = byte(instruction.PartlySettled)
		}
	}
	return leaves
}

// fill makes a final block of these leaves.
func (f *forge) fill(leaves ...[]byte) {
	var hashes []merkle.Hash
	for _, leaf := range leaves {
		hashes = append(hashes, merkle.Leaf(leaf))
	}
	f.leaves, f.tree = leaves, merkle.NewTree(hashes)
	f.block = f.Child(f.Origin.Block, chain.Results{}, chain.Hash{1})
	f.child = f.Child(f.block, chain.Results{Outcomes: f.tree.Root()})
	f.finality = f.Finalize(f.block, f.child).Finality
}

const genuine, forged = true, false

func (f *forge) add(name string, genuine bool, compact []byte) {
	f.cases = append(f.cases, sharedCase{Name: name, Genuine: genuine, Compact: compact})
}

func (f *forge) addProof(name string, genuine bool, change func(*chain.Finality)) {
	proof := *f.finality
	proof.Headers = slices.Clone(proof.Headers)
	change(&proof)
	f.add(name, genuine, Join(proof.Append(nil), f.inclusion(0)))
}

func (f *forge) kinds() {
	for i, leaf := range f.leaves {
		in, outcome, _, _ := instruction.DecodeLeaf(leaf)
		f.cases = append(f.cases, sharedCase{Name: in.Kind.String() + ", " + outcome.String(), Genuine: genuine, File: string(f.file(f.t, i))})
	}
}

// rebuild changes the block, and certifies it and its child afresh.
func (f *forge) rebuild(change func(*chain.Header)) func(*chain.Finality) {
	return func(p *chain.Finality) {
		block := *f.block
		change(&block.Header)
		block.Validation = f.Certify(f.ValidationFor(&block.Header))
		*p = *f.Finalize(&block, f.Child(&block, f.child.Results)).Finality
	}
}

func (f *forge) shapes() {
	certify := func(block *chain.Block, kind chain.Kind) *chain.Certificate { return f.Certify(block.Statement(kind)) }
	pair := func(seal, attestation *chain.Certificate) func(*chain.Finality) {
		return func(p *chain.Finality) { p.Seal, p.Attestation = seal, attestation }
	}
	sealedChild := func(change func(*chain.Header)) func(*chain.Finality) {
		return func(p *chain.Finality) {
			change(&p.Headers[1])
			p.Seal = f.Certify(p.Headers[1].Statement(chain.Seal))
		}
	}
	f.addProof("a sealed child", genuine, func(*chain.Finality) {})
	f.addProof("sealed, with an attested child", genuine, pair(certify(f.block, chain.Seal), certify(f.child, chain.Attest)))
	f.addProof("a sealed grandchild", genuine, func(p *chain.Finality) {
		grandchild := f.Child(f.child, chain.Results{})
		p.Headers, p.Seal = append(p.Headers, grandchild.Header), certify(grandchild, chain.Seal)
	})
	f.addProof("an iteration of the second wave", genuine, f.rebuild(func(h *chain.Header) { h.Iteration = chain.WaveLength + 2 }))
	f.addProof("an emergency block", genuine, f.rebuild(func(h *chain.Header) { h.Iteration, h.Contents = f.EmergencyIteration(1), chain.ContentsHash(nil) }))
	f.addProof("an emergency block with contents", forged, f.rebuild(func(h *chain.Header) { h.Iteration = f.EmergencyIteration(0) }))
	f.addProof("the last time that can be shown", genuine, f.rebuild(func(h *chain.Header) { h.Time = uint64(instruction.MaxTime) }))
	f.addProof("a time after the year 9999", forged, f.rebuild(func(h *chain.Header) { h.Time = uint64(instruction.MaxTime) + 1 }))
	f.addProof("only attested", forged, pair(certify(f.block, chain.Attest), certify(f.child, chain.Attest)))
	f.addProof("a child that is only attested", forged, pair(certify(f.child, chain.Attest), nil))
	f.addProof("sealed, with a child that is only ratified", forged, pair(certify(f.block, chain.Seal), certify(f.child, chain.Ratify)))
	f.addProof("sealed, with a child that nobody signed", forged, pair(certify(f.block, chain.Seal), nil))
	f.addProof("sealed, with no later block", forged, func(p *chain.Finality) { p.Headers, p.Seal = p.Headers[:1], certify(f.block, chain.Seal) })
	f.addProof("the child of another block", forged, sealedChild(func(h *chain.Header) { h.Parent[0]++ }))
	f.addProof("a child that skips a height", forged, sealedChild(func(h *chain.Header) { h.Height++ }))
	f.addProof("the child's validation", forged, func(p *chain.Finality) { p.Validation = f.child.Validation })
	f.addProof("a request in place of the committee", forged, func(p *chain.Finality) { p.Validation = f.Certify(chain.RequestFor(0, 1, 0)) })
	proof := f.finality.Append(nil)
	f.add("a proof with a byte left over", forged, Join(append(slices.Clone(proof), 0), f.inclusion(0)))
	f.add("a proof whose flag is 2", forged, Join(append(slices.Clone(proof[:len(proof)-1]), 2), f.inclusion(0)))
	f.add("a count that is not in its shortest form", forged, Join(append([]byte{0x82, 0}, proof[1:]...), f.inclusion(0)))
	f.add("a receipt that is cut short", forged, f.compact(0)[:len(f.compact(0))-1])
	f.add("a receipt with a byte left over", forged, append(f.compact(0), 0))
}

// A closing block has outcomes only for what was waiting, but lists of blocks always give its proof.
func (f *forge) closingBlocks() {
	add := func(name string, genuine bool, iteration uint32, kind chain.Kind, signers ...stake.Index) {
		f.addProof(name, genuine, func(p *chain.Finality) {
			f.rebuild(func(h *chain.Header) { h.Height, h.Iteration, h.Contents = 2, iteration, chain.ContentsHash(nil) })(p)
			p.Validation = f.Certify(p.Header().Statement(kind), signers...)
		})
	}
	add("a closing block that exactly the share for a check executed", genuine, 0, chain.Execute, 0, 4)
	add("a closing block that one unit less executed", forged, 0, chain.Execute, 0, 3, 9)
	add("the closing block of an emergency block", genuine, f.EmergencyIteration(0), chain.Execute)
	add("a closing block with a committee's certificate", forged, 0, chain.Validate)
	f.addProof("a block of transfers with an execute certificate", forged, func(p *chain.Finality) {
		p.Validation = f.Certify(f.block.Statement(chain.Execute))
	})
}

// A quorum may honestly sign all of these. But only a child that nothing can replace proves its parent's results.
func (f *forge) attestedChildren() {
	add := func(name string, genuine bool, height uint64, iteration uint32, later ...uint32) {
		f.addProof(name, genuine, func(p *chain.Finality) {
			f.rebuild(func(h *chain.Header) { h.Height, h.Iteration, h.Contents = height, iteration, chain.ContentsHash(nil) })(p)
			last := &chain.Block{Header: p.Headers[0]}
			p.Headers, p.Seal = p.Headers[:1], f.Certify(last.Statement(chain.Seal))
			for _, iteration := range later {
				last = f.Child(last, f.child.Results)
				last.Iteration = iteration
				p.Headers = append(p.Headers, last.Header)
			}
			p.Attestation = f.Certify(last.Statement(chain.Attest))
		})
	}
	add("an attested closing block in its parent's iteration", genuine, 1, 3, 3)
	add("an attested retry of a closing block", forged, 1, 3, 3+1<<20)
	add("an attested block of transfers in iteration 0", genuine, 2, 3, 0)
	add("an attested block of transfers in its parent's iteration", forged, 2, 3, 3)
	add("an attested grandchild", forged, 1, 0, 0, 0)
}

func (f *forge) quorums() {
	seal, validate := f.child.Statement(chain.Seal), f.block.Statement(chain.Validate)
	f.addProof("two-thirds of stake and one unit", genuine, func(p *chain.Finality) { p.Seal = f.Certify(seal, 0, 1, 2, 3, 10) })
	f.addProof("exactly two-thirds of stake", forged, func(p *chain.Finality) { p.Seal = f.Certify(seal, 0, 1, 2, 3) })
	f.addProof("most validators, without the stake", forged, func(p *chain.Finality) { p.Seal = f.Certify(seal, 2, 3, 4, 5, 6, 7, 8, 9, 10) })
	f.addProof("an attestation without a quorum", forged, func(p *chain.Finality) {
		p.Seal, p.Attestation = f.Certify(f.block.Statement(chain.Seal)), f.Certify(f.child.Statement(chain.Attest), 0, 1, 2, 3)
	})
	// Only a verifier that draws the same committee gets these two right.
	f.addProof("a quorum of seats without one of stake", genuine, func(p *chain.Finality) { p.Validation = f.Certify(validate, f.seatsAgainstStake(true)...) })
	f.addProof("a quorum of stake without one of seats", forged, func(p *chain.Finality) { p.Validation = f.Certify(validate, f.seatsAgainstStake(false)...) })
}

// seatsAgainstStake finds signers who are a quorum by one measure and not by the other.
func (f *forge) seatsAgainstStake(bySeats bool) []stake.Index {
	for bits := range 1 << f.Table.Len() {
		set := stake.Set(bytes.TrimRight([]byte{byte(bits), byte(bits >> 8)}, "\x00"))
		if f.Committee(f.block.Height, 0).IsQuorum(set) == bySeats && f.Table.IsQuorum(set) != bySeats {
			return slices.Collect(set.All())
		}
	}
	f.t.Fatal("seats and stake always agree")
	return nil
}

func (f *forge) signatures() {
	seal := func(change func(*chain.Certificate)) func(*chain.Finality) {
		return func(p *chain.Finality) {
			p.Seal = f.Certify(p.Seal.Statement, 0, 1, 2, 3, 4)
			change(p.Seal)
		}
	}
	f.addProof("a signer who did not sign", forged, seal(func(c *chain.Certificate) { c.Signers.Add(5) }))
	f.addProof("a signer who does not exist", forged, seal(func(c *chain.Certificate) { c.Signers.Add(11) }))
	f.addProof("signers that end in a zero byte", forged, seal(func(c *chain.Certificate) { c.Signers = append(c.Signers, 0) }))
	f.addProof("the identity as a signature", forged, seal(func(c *chain.Certificate) { c.Sum = bls.Sum{0xc0} }))
	f.addProof("a signature outside the subgroup", forged, seal(func(c *chain.Certificate) { c.Sum = bls.Sum{0x80, 47: 4} }))
	f.addProof("attest votes passed off as a seal", forged, func(p *chain.Finality) {
		p.Seal = f.Certify(f.child.Statement(chain.Attest))
		p.Seal.Kind = chain.Seal
	})
	f.addProof("a validation with the seal's signature", forged, func(p *chain.Finality) {
		p.Validation = f.Certify(p.Validation.Statement)
		p.Validation.Sum = p.Seal.Sum
	})
	f.add("the same validators on another chain", forged, newForge(f.t, "other").compact(0))
}

func (f *forge) inclusions() {
	add := func(name string, leaf []byte, rest []byte) {
		f.add(name, forged, Join(f.finality.Append(nil), append(wire.AppendBytes(nil, leaf), rest...)))
	}
	path := func(index int, sides byte) []byte { return chain.AppendHashes([]byte{sides}, f.tree.Path(index)) }
	add("a refusal passed off as settled", append([]byte{byte(instruction.Settled)}, f.leaves[2][1:]...), path(2, 2))
	add("another ref", bytes.Replace(f.leaves[0], []byte("T-1"), []byte("T-2"), 1), path(0, 0))
	add("another salt", slices.Concat(f.leaves[0][:1], []byte{0xee}, f.leaves[0][2:]), path(0, 0))
	add("another leaf's path", f.leaves[0], path(2, 2))
	add("a wrong side", f.leaves[0], path(0, 1))
	add("more sides than steps", f.leaves[0], path(0, 16))
	add("an inclusion with a byte left over", f.leaves[0], append(path(0, 0), 0))

	// No honest quorum would sign for these.
	leaves := f.leaves
	defer f.fill(leaves...)
	moved := instruction.Progress{Moved: instruction.Movement{Amount: 1_000_000}}
	f.fill(append([]byte{200}, leaves[0][1:]...), append(slices.Clone(leaves[0]), 0), bytes.Replace(leaves[0], []byte("0017"), []byte("0018"), 1), moved.Append(slices.Clone(leaves[5])))
	for i, name := range []string{"an unknown outcome", "a leaf with a byte left over", "an instruction that is not valid", "progress on a kind that has none"} {
		f.add(name, forged, f.compact(i))
	}
}

func (f *forge) files() {
	good, inclusion := string(f.file(f.t, 0)), hex.EncodeToString(f.inclusion(0))
	for _, edit := range []struct {
		name     string
		genuine  bool
		old, new string
	}{
		{"a file with other spacing and escapes", genuine, `"ref": "T-1"`, "\"\\u0072ef\"\r\n:\t\"T\\u002d1\""},
		{"a file with another quantity", forged, `"500"`, `"5000"`},
		{"a file with another time", forged, `.000Z`, `.001Z`},
		{"a file with a number for a string", forged, `"500"`, `500`},
		{"a file without its outcome", forged, `"outcome": "settled",`, ``},
		{"a file with a name twice", forged, `"outcome"`, `"outcome": "expired", "outcome"`},
		{"a file with a name twice, once escaped", forged, `"outcome"`, `"\u006futcome": "expired", "outcome"`},
		{"a file with a note", forged, `"outcome"`, `"note": "paid", "outcome"`},
		{"a file with a name that every object has", forged, `"outcome"`, `"__proto__": "paid", "outcome"`},
		{"a file with a field of another kind", forged, `"outcome"`, `"target": "", "outcome"`},
		{"a file in upper-case hexadecimal", forged, inclusion, strings.ToUpper(inclusion)},
		{"a file with more after it", forged, "\n}", "}{}"},
	} {
		f.cases = append(f.cases, sharedCase{Name: edit.name, Genuine: edit.genuine, File: strings.Replace(good, edit.old, edit.new, 1)})
	}
}

// A careless decoder reads whatever is not text as U+FFFD. These go by their bytes, which a JSON string could not hold.
func (f *forge) spellings() {
	defer f.fill(f.leaves...)
	f.fill(bytes.Replace(f.leaves[0], []byte("T-1"), []byte("\ufffd"), 1))
	good := f.file(f.t, 0)
	add := func(name string, genuine bool, spelling string) {
		f.add("a file with "+name, genuine, bytes.Replace(good, []byte("\ufffd"), []byte(spelling), 1))
	}
	add("the replacement character", genuine, "\ufffd")
	add("the replacement character, escaped", genuine, `\ufffd`)
	add("half of a surrogate pair in its place", forged, `\ud800`)
	add("a byte that is not UTF-8 in its place", forged, "\xff")
	f.add("a file that opens with a byte order mark", forged, append([]byte("\ufeff"), good...))
}

func oneOfEachKind() []instruction.Instruction {
	const bond, most = "XS0000000017", math.MaxUint64
	a, b := instruction.Account{Member: most, ID: `<Client "A"/35 characters in all..>`}, instruction.Account{Member: 0, ID: "300"}
	dated := instruction.Schedule{Traded: 20_822, Due: 1_799_107_200_000, GiveUp: instruction.MaxTime, Wait: true, Partial: true, Priority: instruction.Top,
		Matching: instruction.Matching{CommonRef: "\ufeffDEAL-77", FromClient: strings.Repeat("é", 35) + "/", ToClient: "<b>"}}
	return []instruction.Instruction{
		{Kind: instruction.DVP, Ref: "T-1", Checked: 300, From: a, To: b, ISIN: bond, Quantity: 500, Currency: "EUR", Amount: instruction.MaxQuantity},
		{Kind: instruction.Deliver, Ref: "\ufeffopens with a byte order mark", From: a, To: b, ISIN: bond, Quantity: 1, Currency: "EUR", Amount: 2},
		{Kind: instruction.FOP, Ref: strings.Repeat("𝄞", 35), From: a, To: b, ISIN: "AU0000XVGZA3", Quantity: 1},
		{Kind: instruction.Receive, Ref: `<b>"ref": {1}\`, From: a, To: b, ISIN: bond, Quantity: 1, Currency: "EUR", Amount: 2},
		{Kind: instruction.DVP, Ref: "within one member", From: b, To: b, ISIN: bond, Quantity: 1, Currency: "EUR", Amount: 2},
		{Kind: instruction.Issue, Ref: "I", By: 1, To: b, ISIN: bond, Quantity: 7},
		{Kind: instruction.Fund, Ref: "F", By: 2, To: b, Currency: "USD", Amount: 7},
		{Kind: instruction.Redeem, Ref: "R", By: 1, From: b, ISIN: bond, Quantity: 7},
		{Kind: instruction.Withdraw, Ref: "W", By: 2, From: a, Currency: "USD", Amount: 7},
		{Kind: instruction.Suspend, Ref: "S", By: 1, Subject: 0},
		{Kind: instruction.Reinstate, Ref: "E", By: 1, Subject: most},
		{Kind: instruction.ReplaceKey, Ref: "K", By: 0, Key: ledgertest.Key(0, 1)},
		{Kind: instruction.Open, Ref: "O", To: a, Unsolicited: true},
		{Kind: instruction.Pay, Ref: "P", From: a, To: b, Currency: "USD", Amount: 7},
		{Kind: instruction.Coupon, Ref: "CPN", From: a, ISIN: bond, Quantity: 100, Currency: "USD", Amount: 7, Record: 1_799_107_200_000, Schedule: instruction.Schedule{Wait: true}},
		{Kind: instruction.Repay, Ref: "RPY", From: a, ISIN: bond, Quantity: 1, Currency: "USD", Amount: 100, Subject: 3, OtherOperators: []uint64{0, 77}},
		{Kind: instruction.Interest, Ref: "CPN", By: most, To: b, ISIN: bond, Quantity: 1, Currency: "USD"},
		{Kind: instruction.Principal, Ref: "RPY", By: most, To: b, ISIN: bond, Quantity: 1, Currency: "USD", Amount: 100},
		{Kind: instruction.Cancel, Ref: "C", By: 3, Target: "T-1"},
		{Kind: instruction.Admit, Ref: "A", By: 1, Subject: 9, Key: ledgertest.Key(9, 0), BIC: "ALDRGB2LXXX"},
		{Kind: instruction.Hold, Ref: "H", By: 3, Target: "T-1", TargetSender: new(uint64(0))},
		{Kind: instruction.Release, Ref: "L", By: 3, Target: "T-1"},
		{Kind: instruction.DeliverFree, Ref: "D", From: b, To: a, ISIN: bond, Quantity: 1, Schedule: instruction.Schedule{Hold: true, Matching: instruction.Matching{ToClient: "FUNDZZ22XXX"}}},
		{Kind: instruction.ReceiveFree, Ref: "G", From: b, To: a, ISIN: bond, Quantity: 9, Schedule: dated},
		{Kind: instruction.Amend, Ref: "M", By: 1, Governance: instruction.Governance{Amendment: "\xff\x00"}},
		{Kind: instruction.Petition, Ref: "N", By: instruction.Anyone, Key: ledgertest.Key(instruction.Anyone, 0), Governance: instruction.Governance{Amendment: "\x06"}},
		{Kind: instruction.Retract, Ref: "X", By: 1},
		{Kind: instruction.Appoint, Ref: "Y", By: 1, Subject: 2, Governance: instruction.Governance{Role: instruction.Issuer}},
		{Kind: instruction.Dismiss, Ref: "Z", By: 1, Subject: 2, Governance: instruction.Governance{Role: instruction.CashAgent}},
		{Kind: instruction.Assign, Ref: "U", By: 1, Subject: 2, Governance: instruction.Governance{Asset: bond}},
		{Kind: instruction.AnnounceKey, Ref: "V", By: 1, Subject: 2, Key: ledgertest.Key(2, 1), Governance: instruction.Governance{Version: 1}},
		{Kind: instruction.Object, Ref: "B", By: 2},
		{Kind: instruction.RestoreKey, Ref: "J", By: 1, Subject: 2, Key: ledgertest.Key(2, 1), Governance: instruction.Governance{Version: 1}},
		{Kind: instruction.RevokeKey, Ref: "Q", By: 2, Key: ledgertest.Key(2, 2)},
		{Kind: instruction.Void, Ref: "VOID", By: 2},
		{Kind: instruction.Reserve, Ref: "RSV", By: 2, Target: "T-1", TargetSender: new(uint64(3)), Until: 1_799_107_200_000},
		{Kind: instruction.Register, Ref: "BOND", By: 1, Governance: instruction.Governance{Asset: bond}, BondTerms: &instruction.BondTerms{Currency: "EUR", Maturity: 30_000, Minimum: 100_000, Multiple: 1000}},
		{Kind: instruction.Register, Ref: "CENTS", By: 1, Governance: instruction.Governance{Asset: bond}, BondTerms: &instruction.BondTerms{Currency: "EUR", Minimum: 1, Multiple: 1, FaceDecimals: 2}},
		{Kind: instruction.Register, Ref: "CASH", By: 2, Governance: instruction.Governance{Asset: "CHF"}},
		{Kind: instruction.Admit, Ref: "NAMED", By: 1, Subject: 10, Key: ledgertest.Key(10, 0), SubjectName: "Société Générale"},
		{Kind: instruction.AddHoliday, Ref: "HOL", By: 1, Date: 21_000},
		{Kind: instruction.SetCutOffs, Ref: "CUT", By: 1, Date: 21_000, CutOffs: instruction.CutOffs{DvP: 9*60 + 5, FoP: 18 * 60}},
		{Kind: instruction.Modify, Ref: "MOD", By: 3, Target: "T-1", Change: instruction.Change{Priority: new(instruction.Normal), Partial: new(false)}},
		{Kind: instruction.Deliver, Ref: "REPO", From: a, To: b, ISIN: bond, Quantity: 1, Currency: "EUR", Amount: 2,
			Schedule: instruction.Schedule{Links: instruction.Links{With: "T-1", After: "é", ToColleague: true}, Repo: instruction.Repo{Due: 1_799_107_200_000, Amount: 3}, NoClaims: true}},
		{Kind: instruction.Pledge, Ref: "PLG", From: b, To: b.PledgedTo(most), ISIN: bond, Quantity: 1, Subject: most},
		{Kind: instruction.EndPledge, Ref: "REL", By: 2, From: b.PledgedTo(2), To: b, ISIN: bond, Quantity: 1},
		{Kind: instruction.EndPledge, Ref: "TAKE", By: most, From: b.PledgedTo(most), To: a, Currency: "EUR", Amount: 1},
		{Kind: instruction.ShareCash, Ref: "SHARE", From: b, To: instruction.Account{ID: "CASH"}},
		{Kind: instruction.AskWithdrawal, Ref: "OUT", From: b, To: instruction.Account{Member: 2, ID: instruction.Withdrawals}, Currency: "EUR", Amount: 1},
		{Kind: instruction.Sweep, Ref: "SWEEP", From: b, To: instruction.Account{Member: 2, ID: instruction.Withdrawals}, Currency: "EUR"},
		{Kind: instruction.Total, Ref: "SUM", By: 2, Governance: instruction.Governance{Asset: "EUR"}},
		{Kind: instruction.Claim, Ref: "~claim-0123", From: b, To: a, ISIN: bond, Quantity: 9, Currency: "EUR", Amount: 1, Target: "T-1", TargetSender: new(uint64(0)), Record: 1_799_107_200_000},
		{Kind: instruction.FOP, Ref: "the odd leaf", From: b, To: a, ISIN: bond, Quantity: 1},
	}
}
