package epoch_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"reflect"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A world has four validators of equal stake, and operators 0, 1 and 2, of whom two must sign.
type world struct{ *chaintest.Network }

func newWorld(t testing.TB, adjustments ...func(*genesis.File)) world {
	return world{chaintest.New(t, []uint64{10, 10, 10, 10}, append(adjustments, func(file *genesis.File) {
		for id := range uint64(4) {
			file.Members = append(file.Members, genesis.Member{ID: id, Key: keyOf(member(id, 0))})
		}
		file.Roles.Operators, file.Roles.OperatorThreshold = []uint64{0, 1, 2}, 2
	})...)}
}

func member(id, version uint64) instruction.Signer {
	return instruction.Signer{Member: id, Secret: ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%016d%016d", id, version))}
}

func keyOf(signer instruction.Signer) genesis.Key {
	return genesis.Key(signer.Secret.Public().(ed25519.PublicKey))
}

func (w world) ordered(terms epoch.Terms) *epoch.Amendment {
	return w.Approve(terms, member(2, 0), member(0, 0))
}

func stakes(amounts ...uint64) *epoch.SetStakes {
	terms := new(epoch.SetStakes)
	for validator, amount := range amounts {
		terms.Stakes = append(terms.Stakes, epoch.Stake{Validator: stake.Index(validator), Amount: amount})
	}
	return terms
}

func (w world) admit(edit func(*epoch.Newcomer)) *epoch.Amendment {
	newcomer := w.Newcomer("newcomer", 7)
	edit(&newcomer)
	return w.ordered(&epoch.SetStakes{Newcomers: []epoch.Newcomer{newcomer}, Stakes: stakes(11).Stakes})
}

// convict has a validator ratify two blocks at one height, one in each of the electorates.
func (w world) convict(culprit stake.Index, first, second chain.Electorate) *epoch.Amendment {
	vote := func(electorate chain.Electorate, block byte) chain.Vote {
		return w.Vote(chain.Statement{Kind: chain.Ratify, Electorate: electorate, Height: 9, Block: chain.Hash{block}}, culprit)
	}
	return must.Get(epoch.NewConvict(w.Network.Network, chain.Evidence{First: vote(first, 1), Second: vote(second, 2)}))
}

func (w world) everyKind() []*epoch.Amendment {
	parameters := w.Parameters
	parameters.Uplinks = 5
	return []*epoch.Amendment{
		w.admit(func(n *epoch.Newcomer) {
			n.Addresses = epoch.Addresses{Peer: "a:1", API: "a:2", Region: "east", Ledger: "a:3"}
		}),
		w.ordered(&epoch.Upgrade{Version: genesis.NewestVersion + 1, Parameters: parameters, Height: 40}),
		w.Rotate(1, "second"),
		w.convict(3, 0, 0),
		w.Approve(&epoch.ReplaceOperatorKey{Member: 1, Key: keyOf(member(1, 1))}, member(1, 0)),
		w.Approve(&epoch.SetOperators{Operators: []epoch.Operator{{Member: 3, Key: keyOf(member(3, 0))}}, Threshold: 1}, member(0, 0), member(1, 1)),
	}
}

func TestEachKindOfAmendmentDoesWhatItSays(t *testing.T) {
	w := newWorld(t)
	first := w.History.Latest()
	before := first.Append(nil)
	next, _ := w.History.Epoch(w.Propose(w.everyKind()...).Number)
	var amounts []uint64
	for _, validator := range next.Validators {
		amounts = append(amounts, validator.Stake)
	}
	rotated := next.Validators[1]
	for what, holds := range map[string]bool{
		"stakes":    reflect.DeepEqual(amounts, []uint64{11, 10, 10, 0, 7}),
		"address":   next.Validators[4].Addresses.API == "a:2",
		"upgrade":   next.Version == genesis.NewestVersion+1 && next.Parameters.Uplinks == 5 && next.Upgrade && next.EarliestHeight == 40,
		"rotation":  rotated.VoteKey == w.Newcomer("second", 0).VoteKey && rotated.FormerKeys[0].Key == first.Validators[1].VoteKey,
		"operators": len(next.Operators) == 1 && next.Operators[0].Member == 3 && next.Threshold == 1,
		"the base":  bytes.Equal(before, first.Append(nil)),
		"encoding":  reflect.DeepEqual(next, epoch.Read(wire.NewReader(next.Append(nil)))),
	} {
		if !holds {
			t.Errorf("wrong: %s", what)
		}
	}
}

type badAmendment struct {
	name      string
	amendment *epoch.Amendment
	want      error
}

func (w world) badTables() []badAmendment {
	taken, cramped := w.Newcomer("validator-2", 0), w.Parameters
	cramped.MaxBlockBatches = genesis.MinBlockBatches - 1
	return []badAmendment{
		{"no proof", w.admit(func(n *epoch.Newcomer) { n.Proof = bls.Sum{} }), epoch.ErrNoProof},
		{"another key's proof", w.admit(func(n *epoch.Newcomer) { n.Proof = taken.Proof }), epoch.ErrNoProof},
		{"a rotation without a proof", w.Rotate(1, "x", func(k *epoch.RotateKeys) { k.Proof = taken.Proof }), epoch.ErrNoProof},
		{"a vote key in use", w.admit(func(n *epoch.Newcomer) { n.VoteKey, n.Proof = taken.VoteKey, taken.Proof }), epoch.ErrKeyUsed},
		{"a network key in use", w.admit(func(n *epoch.Newcomer) { n.NetworkKey = taken.NetworkKey }), epoch.ErrKeyUsed},
		{"a rotation to another's key", w.Rotate(1, "validator-2"), epoch.ErrKeyUsed},
		{"a rotation back to a former key", w.Rotate(0, "validator-0"), epoch.ErrKeyUsed},
		{"one newcomer twice", w.ordered(&epoch.SetStakes{Newcomers: []epoch.Newcomer{w.Newcomer("n", 1), w.Newcomer("n", 1)}}), epoch.ErrKeyUsed},
		{"no network key", w.admit(func(n *epoch.Newcomer) { n.NetworkKey = genesis.Key{} }), epoch.ErrInvalid},
		{"a name that rings the bell", w.admit(func(n *epoch.Newcomer) { n.Name = "\a" }), epoch.ErrInvalid},
		{"an overflowing total", w.ordered(stakes(math.MaxInt64)), epoch.ErrOverflow},
		{"a total that wraps round", w.ordered(stakes(2, math.MaxUint64)), epoch.ErrOverflow},
		{"an empty table", w.ordered(stakes(0, 0, 0, 0)), epoch.ErrEmptyTable},
		{"a stranger's stake", w.ordered(stakes(1, 1, 1, 0, 1)), epoch.ErrInvalid},
		{"stake for a convict", w.ordered(stakes(1, 1, 1, 1)), epoch.ErrInvalid},
		{"a version that falls", w.ordered(&epoch.Upgrade{Parameters: w.Parameters}), epoch.ErrInvalid},
		{"parameters out of range", w.ordered(&epoch.Upgrade{Version: genesis.NewestVersion}), epoch.ErrInvalid},
		{"too few batches in a block", w.ordered(&epoch.Upgrade{Version: genesis.NewestVersion, Parameters: cramped}), epoch.ErrInvalid},
		{"no operators", w.ordered(&epoch.SetOperators{Threshold: 1}), epoch.ErrInvalid},
		{"operators that share a key", w.Approve(&epoch.ReplaceOperatorKey{Member: 0, Key: keyOf(member(2, 0))}, member(0, 0)), epoch.ErrKeyUsed},
	}
}

func (w world) badAuthority(t *testing.T) []badAmendment {
	edited := func(amendment *epoch.Amendment, edit func(*epoch.Amendment)) *epoch.Amendment {
		edit(amendment)
		return amendment
	}
	elsewhere := newWorld(t, func(file *genesis.File) { file.Name = "elsewhere" })
	next, left := w.Newcomer("next", 0), w.Newcomer("validator-0", 0)
	return []badAmendment{
		{"one operator", w.Approve(stakes(1), member(0, 0)), epoch.ErrTooFewSignatures},
		{"one operator and a member", w.Approve(stakes(1), member(0, 0), member(3, 0)), epoch.ErrTooFewSignatures},
		{"an operator's former key", w.Approve(stakes(1), member(0, 0), member(1, 0)), epoch.ErrTooFewSignatures},
		{"one operator twice", edited(w.ordered(stakes(1)), func(a *epoch.Amendment) { a.Approvals[1] = a.Approvals[0] }), epoch.ErrInvalid},
		{"other terms", edited(w.ordered(stakes(1)), func(a *epoch.Amendment) { a.Terms = stakes(2) }), epoch.ErrTooFewSignatures},
		{"another serial", edited(w.ordered(stakes(1)), func(a *epoch.Amendment) { a.Serial++ }), epoch.ErrTooFewSignatures},
		{"another chain", edited(w.ordered(stakes(1)), func(a *epoch.Amendment) { a.Approve(elsewhere.ID, 0, member(0, 0).Secret) }), epoch.ErrTooFewSignatures},
		{"another operator's key replaced", w.Approve(&epoch.ReplaceOperatorKey{Member: 0, Key: keyOf(member(0, 1))}, member(2, 0)), epoch.ErrTooFewSignatures},
		{"another validator's keys", edited(w.Rotate(1, "x"), func(a *epoch.Amendment) { w.Consent(a, w.VoteKeys[2], "x") }), epoch.ErrTooFewSignatures},
		{"a rotation by a former key", edited(w.Rotate(0, "x"), func(a *epoch.Amendment) { w.Consent(a, w.VoteKeys[0], "x") }), epoch.ErrTooFewSignatures},
		{"a copy of another's next vote key", w.Rotate(1, "x", func(k *epoch.RotateKeys) { k.VoteKey, k.Proof = next.VoteKey, next.Proof }), epoch.ErrTooFewSignatures},
		{"a network key that another has left", w.Rotate(1, "x", func(k *epoch.RotateKeys) { k.NetworkKey = left.NetworkKey }), epoch.ErrNoProof},
		{"a convict's rotation", w.Rotate(3, "x"), epoch.ErrInvalid},
		{"one vote twice", edited(w.convict(2, 0, 0), func(a *epoch.Amendment) {
			evidence := &a.Terms.(*epoch.Convict).Evidence
			evidence.Second = evidence.First
		}), epoch.ErrInvalid},
		{"another's votes", edited(w.convict(2, 0, 0), func(a *epoch.Amendment) {
			evidence := &a.Terms.(*epoch.Convict).Evidence
			evidence.First.Signer, evidence.Second.Signer = 1, 1
		}), epoch.ErrInvalid},
	}
}

func TestABadAmendmentGetsItsErrorAndChangesNothing(t *testing.T) {
	w := newWorld(t)
	overtaken := w.ordered(stakes(1))
	done := []*epoch.Amendment{
		w.ordered(stakes(12)), w.Rotate(0, "second"), w.convict(3, 0, 0), w.ordered(&epoch.Upgrade{Version: genesis.NewestVersion, Parameters: w.Parameters}),
		w.Approve(&epoch.ReplaceOperatorKey{Member: 1, Key: keyOf(member(1, 1))}, member(1, 0)),
	}
	w.Change(2, done...)
	cases := append(w.badTables(), w.badAuthority(t)...)
	for _, amendment := range append(done, overtaken) {
		cases = append(cases, badAmendment{fmt.Sprintf("an old %T", amendment.Terms), amendment, epoch.ErrReplay})
	}
	draft := w.History.Latest().Draft(w.History.Scheme(), 2)
	_, before := draft.Finish()
	for _, c := range cases {
		err := draft.Add(c.amendment)
		if _, after := draft.Finish(); !errors.Is(err, c.want) || !reflect.DeepEqual(before, after) {
			t.Fatalf("%s: got %v, and want %v with nothing changed", c.name, err, c.want)
		}
	}
}

func TestAnUpgradeStaysGoodWhileStakesChange(t *testing.T) {
	w := newWorld(t)
	upgrade := w.ordered(&epoch.Upgrade{Version: genesis.NewestVersion + 1, Parameters: w.Parameters})
	w.Change(2, w.ordered(stakes(1)))
	w.Change(6, upgrade)
	w.Change(10, w.ordered(stakes(2)))
	if w.History.Latest().Upgrade || w.History.Current().Version != genesis.NewestVersion+1 {
		t.Errorf("the epoch after an upgrade is %+v", w.History.Latest())
	}
}

func TestReplacingAKeyIsNoEscapeFromEvidence(t *testing.T) {
	w := newWorld(t)
	w.Change(2, w.Rotate(1, "second"))
	w.Change(6, w.Rotate(1, "third"))
	for _, c := range []struct {
		first, second chain.Electorate
		staleSince    uint32
	}{{0, 0, 1}, {0, 1, 1}, {1, 0, 1}, {1, 1, 2}, {1, 2, 2}, {2, 2, 2}, {2, 3, 2}, {3, 2, 2}, {3, 3, 0}, {3, 4, 0}, {4, 4, 0}} {
		terms := w.convict(1, c.first, c.second).Terms.(*epoch.Convict)
		if staleSince, err := w.History.Latest().Convicts(w.History.Scheme(), terms); err != nil || staleSince != c.staleSince {
			t.Errorf("votes in %v and %v: %v, %v", c.first, c.second, staleSince, err)
		}
		if rule, err := terms.Evidence.Verify(w.Network.Network); rule != chain.Once {
			t.Errorf("votes in %v and %v: %v", c.first, c.second, err)
		}
	}
}

func TestAChangeIsBounded(t *testing.T) {
	w := newWorld(t)
	draft := w.History.Latest().Draft(nil, 1)
	for range epoch.MaxAmendments {
		must.Succeed(t, draft.Redo(w.Approve(stakes(1))))
	}
	if err := draft.Redo(w.Approve(stakes(1))); !errors.Is(err, epoch.ErrFull) {
		t.Error(err)
	}
}

func TestAnAmendmentOfALaterVersionIsRefusedByName(t *testing.T) {
	w := newWorld(t)
	handover := w.Change(2, w.ordered(stakes(1)))
	encoded := handover.Append(nil)
	encoded[bytes.Index(encoded, handover.Change.Amendments[0].Append(nil))] = 200
	if _, err := epoch.DecodeHandover(encoded); !errors.Is(err, epoch.ErrUnknownKind) {
		t.Error(err)
	}
}

// Whatever is read has one encoding, and no handover but the genuine one extends a history.
func FuzzHandover(f *testing.F) {
	w := newWorld(f)
	fresh := w.History.Fork()
	genuine := w.Change(2, w.everyKind()...).Append(nil)
	f.Add(genuine)
	f.Fuzz(func(t *testing.T, data []byte) {
		handover, err := epoch.DecodeHandover(data)
		if err != nil {
			return
		}
		if !bytes.Equal(handover.Append(nil), data) {
			t.Fatal("it has two encodings")
		}
		fresh.Fork().Propose(handover.Change)
		if (fresh.Fork().Extend(handover) == nil) != bytes.Equal(data, genuine) {
			t.Fatal("it is judged wrongly")
		}
	})
}

func FuzzEpoch(f *testing.F) {
	w := newWorld(f)
	w.Change(2, w.everyKind()...)
	f.Add(w.History.Latest().Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		if read := epoch.Read(r); r.Finish() == nil && (!bytes.Equal(read.Append(nil), data) || read.Table() == nil) {
			t.Fatal("it has two encodings, or no table")
		}
	})
}
