package epoch_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// grow returns a chain with more blocks. Chains with different marks are rivals.
func (w world) grow(blocks []*chain.Block, count int, mark byte) []*chain.Block {
	blocks = slices.Clone(blocks)
	if blocks == nil {
		blocks = append(blocks, w.Origin.Block)
	}
	for range count {
		blocks = append(blocks, w.Child(blocks[len(blocks)-1], chain.Results{State: chain.Hash{mark}}))
	}
	return blocks
}

func (w world) restartOf(from *epoch.Epoch, restart *epoch.Restart) []*epoch.Handover {
	signed := w.SignRestart(from, restart, member(0, 0), member(2, 0))
	return []*epoch.Handover{must.Get(epoch.DecodeHandover(signed.Append(nil)))}
}

func TestARestartKeepsOneChainUpToItsBase(t *testing.T) {
	w := newWorld(t)
	common := w.grow(nil, 2, 0)
	kept, rival := w.grow(common, 6, 1), w.grow(common, 6, 2)
	proofs := map[*chain.Block]chain.FinalBlock{}
	for height := 1; height < 8; height++ {
		proofs[kept[height]], proofs[rival[height]] = w.Finalize(kept[height], kept[height+1]), w.Finalize(rival[height], rival[height+1])
	}
	fork := chain.FindFork(proofs[kept[4]].Lineage(), proofs[rival[4]].Lineage())
	must.Succeed(t, fork.Verify(w.Network.Network))

	terms := &epoch.Restart{Base: kept[6].Header, Kept: []chain.Hash{kept[3].Hash(), kept[4].Hash(), kept[5].Hash()}, Stakes: []epoch.Stake{{Validator: 3}}}
	restart := w.restartOf(w.History.Latest(), terms)
	byRestart := chain.Finality{Headers: []chain.Header{kept[5].Header, kept[6].Header}, Validation: kept[5].Validation, Seal: restart[0].Seal}
	if err := byRestart.Verify(w.Network.Network); !errors.Is(err, chain.ErrUnknownElectorate) {
		t.Errorf("a seal without signers, before the restart is known: %v", err)
	}
	if err := w.History.Extend(restart[0]); !errors.Is(err, epoch.ErrRestart) || w.History.Latest().Number != 0 {
		t.Fatalf("Extend took a restart: %v", err)
	}
	must.Succeed(t, w.History.TakeRestart(restart))

	for block, proof := range proofs {
		stays := block.Height <= 6 && block == kept[block.Height]
		if err := proof.Verify(w.Network.Network); stays && err != nil || !stays && !errors.Is(err, chain.ErrGivenUp) {
			t.Errorf("height %d, kept %v: %v", block.Height, stays, err)
		}
	}
	if err := w.VerifyCertificate(proofs[kept[6]].Seal()); !errors.Is(err, chain.ErrGivenUp) {
		t.Errorf("the old table's seal above the base: %v", err)
	}
	if err := fork.Verify(w.Network.Network); !errors.Is(err, chain.ErrForkResolved) {
		t.Errorf("the proof of the fork: %v", err)
	}
	child := w.Child(kept[6], chain.Results{})
	if child.Electorate != chain.Alone(1000) || w.History.Current().Table.Total() != 30 {
		t.Fatalf("%v follows, with a stake of %d", child.Electorate, w.History.Current().Table.Total())
	}
	must.Succeed(t, byRestart.Verify(w.Network.Network))
	must.Succeed(t, w.Finalize(terms.Block(), child).Verify(w.Network.Network))
	if _, err := w.For(chain.Jointly(1000)); err == nil {
		t.Error("the new table votes jointly with the old")
	}
	unsigned := &chain.Certificate{Statement: child.Statement(chain.Seal)}
	if w.VerifyCertificate(unsigned) == nil {
		t.Error("another block than the base is sealed without signers")
	}
}

func TestAnUnsoundRestartIsRefused(t *testing.T) {
	w := newWorld(t)
	blocks, from := w.grow(nil, 5, 0), w.History.Latest()
	base := blocks[4].Header
	with := func(halts ...epoch.Halts) []*epoch.Handover {
		return w.restartOf(from, &epoch.Restart{Base: base, Halts: halts})
	}
	forged := w.Halt(epoch.Halt{Height: 4}, 0)
	forged.Signers.Add(1)
	edited, reheaded := with(), with()
	edited[0].Change.Restart.Stakes = []epoch.Stake{{Validator: 1}}
	reheaded[0].Header = blocks[2].Header
	for why, list := range map[string][]*epoch.Handover{
		"it has 1, and needs 2": {w.SignRestart(from, &epoch.Restart{Base: base}, member(0, 0))},
		"has no say":            {w.SignRestart(from, &epoch.Restart{Base: base}, member(0, 0), member(3, 0))},
		"is wrong":              edited,
		"not that of its base":  reheaded,
		"no closing block":      w.restartOf(from, &epoch.Restart{Base: blocks[5].Header}),
		"and height 6":          with(w.Halt(epoch.Halt{Height: 6}, 0)),
		"Halt of epoch 1":       with(w.Halt(epoch.Halt{Epoch: 1, Height: 4}, 0)),
		"halted twice":          with(w.Halt(epoch.Halt{Height: 4}, 0), w.Halt(epoch.Halt{Height: 3}, 0)),
		"wrong signature":       with(forged),
	} {
		if err := w.History.TakeRestart(list); err == nil || !strings.Contains(err.Error(), why) || w.History.Latest() != from {
			t.Errorf("want %q, and got %v", why, err)
		}
	}
}

func TestABaseCoversATipOnlyIfItIsAsGood(t *testing.T) {
	base := &chain.Header{Height: 10, Iteration: 2}
	for halt, covered := range map[epoch.Halt]bool{
		{Height: 9}: true, {Height: 10, Iteration: 2}: true, {Height: 10, Iteration: 3}: true, {Height: 10, Iteration: 1}: false,
		{Height: 11, ParentIteration: 2}: true, {Height: 11, ParentIteration: 3}: false,
		{Height: 11, Iteration: 5, ParentIteration: 1}: false, {Height: 12, Iteration: 9, ParentIteration: 9}: false,
	} {
		if halt.IsCoveredBy(base) != covered {
			t.Errorf("%+v: covered is not %v", halt, covered)
		}
	}
}

func TestARestartSaysWhatItRestsOn(t *testing.T) {
	w := newWorld(t)
	tip := epoch.Halt{Height: 4}
	for want, restart := range map[string]*epoch.Restart{
		"unless over 33.3% of stake has lied":   {Halts: []epoch.Halts{w.Halt(tip, 0, 1), w.Halt(epoch.Halt{}, 2)}},
		"alone, since only 25.0%":               {Halts: []epoch.Halts{w.Halt(tip, 0)}},
		"alone. They declare that it undoes re": {Halts: []epoch.Halts{w.Halt(tip, 0, 1, 2, 3)}, Lost: []epoch.LostBlock{{Height: 5}}},
	} {
		if said := w.History.Latest().TrustIn(restart).String(); !strings.Contains(said, want) {
			t.Errorf("want %q in %q", want, said)
		}
	}
}

// Bug 1496. If every disk is from a backup, nothing shows a loss.
func TestARestartWithTooFewHaltsMayHaveLostReceipts(t *testing.T) {
	for want, halted := range map[int64][]stake.Index{7: {0}, 0: {0, 1, 2}} {
		w := newWorld(t)
		terms := &epoch.Restart{Time: 7, Base: w.grow(nil, 4, 0)[4].Header, Halts: []epoch.Halts{w.Halt(epoch.Halt{Height: 4}, halted...)}}
		must.Succeed(t, w.History.TakeRestart(w.restartOf(w.History.Latest(), terms)))
		if got := w.History.PossibleLossAt(w.History.Latest().Number); got != want || w.History.PossibleLossAt(0) != 0 {
			t.Errorf("with the Halts of %v it is %d", halted, got)
		}
	}
}

// Bug 1834. The base's own proof runs on to a table that the restart drops. No store may take that for damage.
func TestAProofThatRestsOnADroppedTableIsOfTheLostChain(t *testing.T) {
	w := newWorld(t)
	blocks, from := w.grow(nil, 5, 0), w.History.Latest()
	w.Propose(w.Approve(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: 2}}}, member(0, 0), member(1, 0)))
	starting := w.Child(blocks[5], chain.Results{})
	starting.Next = chain.Jointly(1)
	joint := w.Child(starting, chain.Results{})
	last := w.Child(joint, chain.Results{})
	proof := w.Finalize(joint, last).Finality
	proof.Headers, proof.Validation = []chain.Header{blocks[4].Header, blocks[5].Header, starting.Header, joint.Header, last.Header}, blocks[4].Validation
	must.Succeed(t, proof.Verify(w.History.First()))
	must.Succeed(t, w.History.TakeRestart(w.restartOf(from, &epoch.Restart{Base: blocks[4].Header})))
	if err := proof.Verify(w.History.First()); !errors.Is(err, chain.ErrGivenUp) || proof.Fate(w.History.First()) != chain.Unproven {
		t.Errorf("it gives %v", err)
	}
}

func TestATableIsRestartedOnlyOnce(t *testing.T) {
	w := newWorld(t)
	blocks, from := w.grow(nil, 4, 0), w.History.Latest()
	terms := epoch.Restart{Base: blocks[4].Header}
	first, second := w.restartOf(from, new(terms)), w.restartOf(from, &epoch.Restart{Base: blocks[2].Header})
	otherSigners := w.SignRestart(from, new(terms), member(0, 0), member(1, 0))
	must.Succeed(t, w.History.TakeRestart(first))
	must.Succeed(t, w.History.Extend(otherSigners))
	if err := w.History.TakeRestart(second); !errors.Is(err, epoch.ErrSecondRestart) || w.History.Latest().ID != first[0].Change.Hash() {
		t.Fatalf("a second restart: %v", err)
	}
	// The new table may be restarted in its turn, even from a lower base.
	must.Succeed(t, w.History.TakeRestart(w.restartOf(w.History.Latest(), &epoch.Restart{Base: blocks[2].Header})))
	if w.Keeps(&blocks[4].Header) || w.ElectorateAfter(&blocks[2].Header) != chain.Alone(2000) || len(w.History.Restarts()) != 2 {
		t.Error("the second restart is not in force")
	}
}

func TestARestartGivesUpLaterHandoversOnlyIfTheirOperatorsAgree(t *testing.T) {
	w := newWorld(t)
	blocks, from := w.grow(nil, 4, 0), w.History.Latest()
	restart := w.restartOf(from, &epoch.Restart{Base: blocks[4].Header})
	givenUp := w.Change(9, w.ordered(stakes(20)))
	if found, err := w.History.FindRestart(restart); found != restart[0] || err != nil {
		t.Fatalf("the same operators: %v", err)
	}
	w.Change(15, w.ordered(&epoch.SetOperators{Operators: []epoch.Operator{{Member: 3, Key: keyOf(member(3, 0))}}, Threshold: 1}))
	if found, err := w.History.FindRestart(restart); found != restart[0] || !errors.Is(err, epoch.ErrRetiredOperators) {
		t.Fatalf("operators who have been replaced: %v", err)
	}
	must.Succeed(t, w.History.TakeRestart(restart))
	if err := w.History.Extend(givenUp); !errors.Is(err, epoch.ErrGivenUp) || len(w.History.Handovers(0, 9)) != 1 {
		t.Errorf("the handover that was given up: %v", err)
	}
}

func TestARestartLeadsAwayFromARivalHandover(t *testing.T) {
	kept, other := newWorld(t), newWorld(t)
	handover := kept.Change(5, kept.ordered(stakes(20)))
	other.Change(5, other.ordered(stakes(30)))
	list := append([]*epoch.Handover{handover}, kept.restartOf(kept.History.Latest(), &epoch.Restart{Base: kept.Header(chain.Alone(1), 12)})...)
	must.Succeed(t, other.History.TakeRestart(list))
	if got := other.History.Latest(); got.Number != 1000 || got.Validators[0].Stake != 20 {
		t.Errorf("epoch %d, with a stake of %d", got.Number, got.Validators[0].Stake)
	}
}

func TestARestartCompletesAChangeThatWasRunning(t *testing.T) {
	w := newWorld(t)
	from, late := w.History.Latest(), w.History.Fork()
	change := w.halfAndHalf()
	base := w.Header(chain.Jointly(1), 8)
	ratified := w.Certify(base.Statement(chain.Ratify))
	if err := late.TakeRestart(w.restartOf(from, &epoch.Restart{Base: base})); err == nil {
		t.Error("a restart has left out the change that its base is voted under")
	}
	restart := w.restartOf(from, &epoch.Restart{Base: base, Started: change, Stakes: []epoch.Stake{{Validator: 5}}})
	must.Succeed(t, late.Recall(restart[0]))
	must.Succeed(t, late.First().VerifyCertificate(ratified))
	latest := late.Latest()
	if latest.Table().Total() != 30 || latest.Validators[4].Stake != 10 || len(late.Handovers(0, 9)) != 1 {
		t.Errorf("the new table has a stake of %d", latest.Table().Total())
	}
	if read := epoch.Read(wire.NewReader(latest.Append(nil))); read.Restarted != 1000 || read.ID != latest.ID {
		t.Errorf("the epoch reads back as restarted in %d", read.Restarted)
	}
}

func TestVotesOnEitherSideOfARestartAreNoEvidence(t *testing.T) {
	w := newWorld(t)
	old := w.grow(nil, 3, 0)
	w.Restart([]chain.Header{old[2].Header}, member(0, 0), member(1, 0))
	again, rival := w.Child(old[2], chain.Results{}), w.Child(old[2], chain.Results{State: chain.Hash{1}})
	for other, convicts := range map[*chain.Block]bool{old[3]: false, rival: true} {
		evidence := chain.Evidence{First: w.Vote(other.Statement(chain.Ratify), 1), Second: w.Vote(again.Statement(chain.Ratify), 1)}
		_, err := evidence.Verify(w.Network.Network)
		refusal := w.History.Latest().Draft(w.History.Scheme(), 1001).Add(must.Get(epoch.NewConvict(w.Network.Network, evidence)))
		if (err == nil) != convicts || (refusal == nil) != convicts {
			t.Errorf("should convict: %v. Got %v, and %v", convicts, err, refusal)
		}
	}
}

// Bugs 1564 and 1565.
func TestWhichBarredOperatorsSignaturesCount(t *testing.T) {
	w := newWorld(t)
	listed, present := keyOf(member(0, 0)), keyOf(member(0, 1))
	for name, c := range map[string]struct {
		entry    epoch.BarredOperator
		endorser int
		// hasOther gives the list a second operator, with a threshold of 1.
		hasOther, counts bool
	}{
		"a replaced key alone":                {entry: epoch.BarredOperator{Present: present}},
		"a replaced key, with the new one":    {entry: epoch.BarredOperator{Present: present}, endorser: 1, counts: true},
		"a replaced key, with a stranger":     {entry: epoch.BarredOperator{Present: present}, endorser: 2},
		"a revoked key":                       {endorser: 1},
		"suspended, with both keys":           {entry: epoch.BarredOperator{Present: present, IsSuspended: true, AsOf: 5}, endorser: 1},
		"suspended, and since the only one":   {entry: epoch.BarredOperator{Present: listed, IsSuspended: true, AsOf: 4}, counts: true},
		"suspended, and since left in a list": {entry: epoch.BarredOperator{Present: listed, IsSuspended: true, AsOf: 4}, hasOther: true},
	} {
		signers := &epoch.Epoch{Chain: w.ID, Operators: []epoch.Operator{{Key: listed}}, Threshold: 1, Serial: 5}
		if c.hasOther {
			signers.Operators = append(signers.Operators, epoch.Operator{Member: 1, Key: keyOf(member(1, 0))})
		}
		signed := w.SignRestart(w.History.Latest(), &epoch.Restart{Base: w.grow(nil, 2, 0)[2].Header}, member(0, 0))
		if c.entry.Listed = listed; c.endorser > 0 {
			must.Do(signed.Change.Endorse(w.ID, 0, member(0, uint64(c.endorser)).Secret))
		}
		if err := (epoch.BarredOperators{c.entry}).Check(signers, must.Get(epoch.DecodeHandover(signed.Append(nil))).Change); (err == nil) != c.counts {
			t.Errorf("%s: %v", name, err)
		}
	}
}
