package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// One validator sees only the final chain. The other also executes forks that
// lose, runs far ahead of finality, and loses power.
func TestForksAndPowerLossesChangeNoResult(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(4) {
		for _, schedules := range []bool{false, true} {
			t.Run(fmt.Sprint("seed ", seed, " schedules ", schedules), func(t *testing.T) {
				w := newWorld(t)
				w.source = ledgertest.NewSource(seed)
				w.source.Schedules = schedules
				forkAndLosePower(t, w)
			})
		}
	}
}

func forkAndLosePower(t *testing.T, w *world) {
	leader, v := w.validator(), w.validator()
	links := append([]link{w.origin()}, leader.lead(8*testInterval)...)
	var ran []link // since the last power loss
	for executed, final := 0, 0; final < len(links)-1; {
		switch choice := w.source.IntN(20); {
		case choice == 0:
			v.losePower()
			executed, ran = final, nil
		case choice < 5:
			fork := links[final+w.source.IntN(executed-final+1)]
			for range 1 + w.source.IntN(testInterval) {
				fork = v.grow(fork, v.randomInstructions(fork))
				ran = append(ran, fork)
			}
		case choice < 14 && executed < len(links)-1:
			executed++
			ran = append(ran, links[executed])
			if l := links[executed]; must.Get(v.Execute(l.Block, l.batches)) != l.results {
				t.Fatalf("height %d has other results", executed)
			}
		case final < executed:
			final++
			must.Do(errors.Join(v.Finalize(w.proof(links[final])), v.upkeep()))
		}
		if v.Final().Height != uint64(final) || v.Results() != links[final].results {
			t.Fatalf("the final height is %d, want %d", v.Final().Height, final)
		}
		if want := countLineOf(links[final], ran); len(v.executed) != want {
			t.Fatalf("%d blocks are held at height %d, want the final one and its descendants: %d", len(v.executed), final, want)
		}
	}
	v.agreeWith(leader, links)
}

// countLineOf counts a block and its descendants among others, which must come after their parents.
func countLineOf(root link, others []link) int {
	line := map[chain.Hash]bool{root.Hash(): true}
	for _, other := range others {
		if line[other.Parent] {
			line[other.Hash()] = true
		}
	}
	return len(line)
}

func TestCheckpointsFallDueWhileNothingIsFinal(t *testing.T) {
	w := newWorld(t)
	leader, v := w.validator(), w.validator()
	links := leader.lead(3*testInterval - 1)
	for _, l := range links {
		if must.Get(v.Execute(l.Block, l.batches)) != l.results {
			t.Fatalf("height %d has other results", l.Height)
		}
	}
	if saved := v.store.Checkpoints(); len(saved) > 0 {
		t.Fatalf("checkpoints %v were saved before they were final", saved)
	}
	v.follow(links)
	if v.saveCheckpoints(); len(v.store.Checkpoints()) != 2 {
		t.Fatalf("the checkpoints are %v", v.store.Checkpoints())
	}
	v.losePower()
	v.agreeWith(leader, links)
}

func TestEveryLeafProvesItselfAndCanBeFound(t *testing.T) {
	v := newWorld(t).validator()
	links, admitted := v.lead(20), map[uint64]bool{}
	for _, founder := range v.world.Genesis.Members {
		admitted[founder.ID] = true
	}
	for _, l := range links {
		outcomes, parties := must.Get(v.Outcomes(l.Height)), map[uint64][]int{}
		for i := range outcomes.Len() {
			body, outcome := outcomes.Leaf(i)
			if !merkle.Verify(l.results.Outcomes, merkle.Leaf(outcomes.AppendLeaf(nil, i)), i, outcomes.Len(), outcomes.Path(i)) {
				t.Fatalf("leaf %d of height %d has a wrong path", i, l.Height)
			}
			in := must.Get(instruction.DecodeBody(body))
			here, answer := Place{Height: l.Height, Index: i}, v.placeOf(&in)
			first := v.FindUse(nameOf(&in)).Place
			if outcome.Ended() && answer != here {
				t.Fatalf("leaf %d of height %d is found at %v", i, l.Height, answer)
			}
			if first != answer || first == (Place{}) {
				t.Fatalf("the ref of leaf %d of height %d, %v, leads to %v", i, l.Height, outcome, first)
			}
			admitted[in.Subject] = admitted[in.Subject] || in.Kind == instruction.Admit && outcome == instruction.Settled
			for _, member := range ledgertest.Members {
				if in.Concerns(member) && admitted[member] {
					parties[member] = append(parties[member], i)
				}
			}
		}
		for _, member := range ledgertest.Members {
			if !slices.Equal(must.Get(v.Concerning(member, outcomes.Final.Height)), parties[member]) {
				t.Fatalf("member %d is party to %v, not %v", member, parties[member], must.Get(v.Concerning(member, outcomes.Final.Height)))
			}
		}
	}
}

func transfer(ref string) instruction.Instruction {
	return instruction.Instruction{Kind: instruction.FOP, Ref: ref, Expiry: 1 << 50,
		From: instruction.Account{Member: 1, ID: "0"}, To: instruction.Account{Member: 2, ID: "0"}, ISIN: ledgertest.Bonds[0], Quantity: 1}
}

func TestNothingIsVisibleBeforeItIsFinal(t *testing.T) {
	w := newWorld(t)
	v, in := w.validator(), must.Get(instruction.DecodeBody(ledgertest.Body(transfer("a"), nil)))
	_, before := v.Positions(1)
	advanced := v.Advanced()
	l := v.grow(w.origin(), [][]byte{ledgertest.Body(in, nil)})
	_, during := v.Positions(1)
	if _, err := v.Outcomes(1); !errors.Is(err, store.ErrNotFound) || v.placeOf(&in) != (Place{}) || !slices.Equal(before, during) {
		t.Error("an executed block shows before it is final")
	}
	if header, found := v.Executed(nameOf(&in)); !found || header != l.Header {
		t.Error("the ref is not found in its executed block")
	}
	must.Do(v.Finalize(w.proof(l)))
	<-advanced
	if _, after := v.Positions(1); v.placeOf(&in) != (Place{Height: 1}) || slices.Equal(before, after) {
		t.Error("a final block does not show")
	}
}

func TestDivergenceIsFatal(t *testing.T) {
	w := newWorld(t)
	v := w.validator()
	l := v.grow(w.origin(), nil)
	wrong := l
	wrong.results.State[0]++
	if err := v.Finalize(w.proof(wrong)); !errors.Is(err, ErrDiverged) || v.store.Height() != 0 {
		t.Fatalf("got %v, and stored height %d", err, v.store.Height())
	}
	if _, err := v.Execute(l.Block, nil); !errors.Is(err, ErrDiverged) {
		t.Errorf("the replica carries on: %v", err)
	}

	v.stop()
	reopened := must.Get(store.Open(v.disk, "data", store.Options{}))
	defer reopened.Close()
	final, record := w.recordOfSize(1) // as a build with other rules might have stored it
	must.Do(reopened.Append(store.WholeBlock{Final: final, Outcomes: record}))
	if _, err := w.open(reopened); !errors.Is(err, ErrDiverged) {
		t.Errorf("replaying it: %v", err)
	}
}

func TestMisuseIsRefusedAndHarmless(t *testing.T) {
	w := newWorld(t)
	leader, v := w.validator(), w.validator()
	links := []link{leader.settle(ledgertest.Body(transfer("a"), nil)), leader.settle(ledgertest.Body(transfer("b"), nil))}
	if _, err := v.Execute(links[1].Block, links[1].batches); !errors.Is(err, ErrUnknownParent) {
		t.Errorf("without its parent: %v", err)
	}
	if _, err := v.Execute(links[0].Block, links[1].batches); err == nil {
		t.Error("a block ran with another's batches")
	}
	if v.Finalize(w.proof(links[0])) == nil {
		t.Error("a block that never ran became final")
	}
	v.follow(links)
	v.agreeWith(leader, links)
}

func TestAdmissionCheck(t *testing.T) {
	w := newWorld(t)
	v := w.validator()
	sign := func(in instruction.Instruction, member, version uint64) []byte {
		in.Sign(w.ID, ledgertest.Signer(member, version))
		return in.Encode()
	}
	replacement := instruction.Instruction{Kind: instruction.ReplaceKey, Ref: "key", Expiry: 1 << 50, By: 1, Key: ledgertest.Key(1, 1)}
	v.settle(sign(transfer("old"), 1, 0), sign(replacement, 1, 0))
	stranger, expired := transfer("a"), transfer("a")
	stranger.To.Member, expired.Expiry = 99, 1
	cases := []struct {
		name, field string
		encoded     []byte
	}{
		{"the new key", "", sign(transfer("a"), 1, 1)},
		{"rubbish", "kind", []byte{200}},
		{"a retry with the old key", "", sign(transfer("old"), 1, 0)},
		{"a new ref with the old key", "signatures", sign(transfer("a"), 1, 0)},
		{"a key from the future", "signatures", sign(transfer("a"), 1, 2)},
		{"a forgery", "signatures", append(ledgertest.Body(transfer("a"), map[uint64]uint64{1: 1}), make([]byte, 64)...)},
		{"an unknown member", "to_member", sign(stranger, 1, 1)},
		{"expired", "", sign(expired, 1, 1)},
		{"one operator", "signatures", sign(instruction.Instruction{Kind: instruction.Suspend, Ref: "s", Expiry: 1, Subject: 2}, 0, 0)},
	}
	var all [][]byte
	for _, c := range cases {
		all = append(all, c.encoded)
	}
	for i, verdict := range v.checkAll(all) {
		fault, rejected := errors.AsType[*instruction.FieldError](verdict)
		if want := cases[i].field; (verdict == nil) != (want == "") || verdict != nil && (!rejected || fault.Field != want) {
			t.Errorf("%s: got %v, want a fault in %q", cases[i].name, verdict, want)
		}
	}
}

func TestWhatCanGetNoOutcomeIsDoneWith(t *testing.T) {
	w := newWorld(t)
	v := w.validator()
	sign := func(in instruction.Instruction, member, version uint64) *instruction.Instruction {
		in.Sign(w.ID, ledgertest.Signer(member, version))
		return &in
	}
	replacement := instruction.Instruction{Kind: instruction.ReplaceKey, Ref: "key", Expiry: 1 << 50, By: 1, Key: ledgertest.Key(1, 1)}
	v.settle(sign(replacement, 1, 0).Encode(), sign(transfer("settled"), 1, 1).Encode())
	for name, c := range map[string]struct {
		*instruction.Instruction
		done bool
	}{
		"a new transfer":           {sign(transfer("new"), 1, 1), false},
		"a key that may yet come":  {sign(transfer("new"), 1, 2), false},
		"a settled transfer":       {sign(transfer("settled"), 1, 1), true},
		"a key that was replaced":  {sign(transfer("new"), 1, 0), true},
		"an operator stripped off": {sign(instruction.Instruction{Kind: instruction.Suspend, Ref: "s", Expiry: 1 << 50, Subject: 2}, 0, 0), true},
	} {
		if v.IsDoneWith(c.Instruction) != c.done {
			t.Errorf("%s: whether the ledger is done with it should be %t", name, c.done)
		}
	}
}

// The ledger commits a block a moment before the replica shows it. If a new key showed first, an observer's stream would end
// a block early, and the retry of a transfer that settled in that very block would be rejected, as if it never had.
func TestAMemberIsNeverAheadOfTheFinalBlock(t *testing.T) {
	const bic = "AAAADEFFXXX"
	w := newWorld(t)
	v := w.validator()
	before, settled := v.view.Load(), ledgertest.Body(transfer("settled"), nil)
	retry := transfer("settled")
	retry.Sign(w.ID, ledgertest.Signer(1, 0))
	replacement := instruction.Instruction{Kind: instruction.ReplaceKey, Ref: "key", Expiry: 1 << 50, By: 1, Key: ledgertest.Key(1, 1)}
	replacement.Sign(w.ID, ledgertest.Signer(1, 0))
	admission := instruction.Instruction{Kind: instruction.Admit, Ref: "admit", Expiry: 1 << 50, Subject: 5, Key: ledgertest.Key(5, 0), BIC: bic}
	admission.Sign(w.ID, ledgertest.Signer(0, 0))
	admission.Sign(w.ID, ledgertest.Signer(3, 0))
	v.settle(settled, admission.Encode(), replacement.Encode())
	for _, shown := range []bool{true, false} {
		member, _ := v.Member(1)
		_, hasKey := v.Key(1, 1)
		_, hasBIC := v.MemberWithBIC(bic)
		_, found, err := v.FindKey(1, 1)
		for what, seen := range map[string]bool{
			"Member": member.KeyVersion == 1, "Key": hasKey, "MemberWithBIC": hasBIC, "FindKey": found || err != nil, "Governance": v.Governance().Height == 1,
		} {
			if seen != shown {
				t.Errorf("at height %d, %s shows height 1: %t", v.Final().Height, what, seen)
			}
		}
		if err := v.checkAll([][]byte{retry.Encode()})[0]; err != nil {
			t.Errorf("at height %d the retry is rejected: %v", v.Final().Height, err)
		}
		v.view.Store(before)
	}
}

// manyLeaves settles a block of several batches and groups, in which some
// instructions have no leaf and some leaves are of an earlier block's.
func (v *validator) manyLeaves(draws int) link {
	v.lead(3)
	sender, _ := v.Member(1)
	var instructions [][]byte
	for draw := range draws {
		// Member 1 must keep its key, or its transfers would have no leaves.
		instructions = append(instructions, slices.DeleteFunc(v.randomInstructions(v.tip()), func(body []byte) bool {
			return body[0] == byte(instruction.ReplaceKey)
		})...)
		for i := range 8 {
			instructions = append(instructions, ledgertest.Body(transfer(fmt.Sprint(draw, "/", i)), map[uint64]uint64{1: sender.KeyVersion}))
		}
	}
	return v.settle(instructions...)
}

func TestOldBlockGivesTheSameReceiptsWholeOrInPart(t *testing.T) {
	v := newWorld(t).validator()
	l := v.manyLeaves(60)
	fresh := must.Get(v.Outcomes(l.Height))
	v.lead(recentBlocks)
	whole := must.Get(v.Outcomes(l.Height))
	if len(l.batches) < 3 || len(fresh.groups) < 5 || whole == fresh {
		t.Fatalf("%d batches and %d groups, or a block still in memory, test too little", len(l.batches), len(fresh.groups))
	}
	for i := range fresh.Len() {
		want, wantOutcome := fresh.Leaf(i)
		for _, e := range []*Excerpt{&whole.Excerpt, must.Get(v.Excerpt(l.Height, i, 0))} {
			got, outcome := e.Leaf(i)
			if !bytes.Equal(got, want) || outcome != wantOutcome ||
				!merkle.Verify(l.results.Outcomes, merkle.Leaf(e.AppendLeaf(nil, i)), i, e.Len(), e.Path(i)) {
				t.Fatalf("leaf %d reads back wrong", i)
			}
		}
	}
	if _, err := v.Excerpt(l.Height, fresh.Len()); err == nil {
		t.Error("there is a leaf after the last")
	}
}

func FuzzDecodeOutcomes(f *testing.F) {
	v := newWorld(f).validator()
	l := v.manyLeaves(6)
	final, want := v.Final(), must.Get(v.Outcomes(l.Height))
	record := must.Get(v.store.Outcomes(l.Height))
	for i := range record {
		changed := bytes.Clone(record)
		changed[i] ^= 1
		f.Add(changed)
	}
	f.Fuzz(func(t *testing.T, record []byte) {
		got, err := decodeOutcomes(final, dataOf(l.batches), record)
		if err != nil {
			return
		}
		for i := range max(got.Len(), want.Len()) {
			gotLeaf, gotOutcome := got.Leaf(i)
			if wantLeaf, wantOutcome := want.Leaf(i); !bytes.Equal(gotLeaf, wantLeaf) || gotOutcome != wantOutcome {
				t.Fatalf("leaf %d was forged", i)
			}
		}
	})
}
