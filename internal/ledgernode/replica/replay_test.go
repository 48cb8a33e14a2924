package replica

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func (v *validator) past(first, last uint64) (blocks []PastBlock) {
	for height := first; height <= last; height++ {
		blocks = append(blocks, must.Get(v.readPastBlock(height)))
	}
	return blocks
}

func TestAReplaySavesNoCheckpointUntilItIsLongOrOver(t *testing.T) {
	const long = maxUnsavedIntervals * testInterval
	w := newWorld(t)
	leader, v := w.validator(), w.validator()
	links := leader.lead(long + 2*testInterval - 1)
	replay := func(first, last uint64, saved ...uint64) {
		t.Helper()
		must.Do(errors.Join(v.Replay(leader.past(first, last)...), v.upkeep()))
		if !slices.Equal(v.store.Checkpoints(), saved) {
			t.Fatalf("at height %d the checkpoints are %v", last, v.store.Checkpoints())
		}
	}
	const vouched = long + testInterval/2
	replay(1, vouched-1)
	replay(vouched-5, vouched+1, long)
	v.losePower()
	replay(vouched+2, long+2*testInterval-2, long)
	v.follow(links)
	if !slices.Equal(v.store.Checkpoints(), []uint64{long, long + testInterval}) {
		t.Fatalf("the checkpoints are %v", v.store.Checkpoints())
	}
	v.agreeWith(leader, links)
}

func TestAReplayChecksTheRootOfEachCheckpoint(t *testing.T) {
	const vouching = testInterval + testInterval/2
	w := newWorld(t)
	leader, v := w.validator(), w.validator()
	links := leader.lead(vouching)
	blocks, forged := leader.past(1, vouching), links[vouching-1]
	last := &blocks[vouching-1]
	last.Summary.vouched.root[0]++
	forged.results.State = last.Summary.state()
	last.Final = w.proof(forged)
	if err := v.Replay(blocks...); !errors.Is(err, ErrDiverged) || len(v.store.Checkpoints()) > 0 {
		t.Fatalf("got %v, and the checkpoints %v", err, v.store.Checkpoints())
	}
}

func TestBlocksBecomeFinalTogetherOrNotAtAll(t *testing.T) {
	w := newWorld(t)
	leader := w.validator()
	links := leader.lead(5)
	for writes, done := 0, false; !done; writes++ {
		v := w.validator()
		var finals []chain.FinalBlock
		for _, l := range links {
			must.Get(v.Execute(l.Block, l.batches))
			finals = append(finals, w.proof(l))
		}
		v.grow(links[1], v.randomInstructions(links[1])) // The ledger is on a fork that loses.
		v.disk.FailAfter(writes, errors.New("the disk is full"))
		done = v.Finalize(finals...) == nil
		v.disk.FailAfter(0, nil)
		told := v.Final().Height
		v.losePower()
		if v.Final().Height < told || v.Final().Height%5 != 0 {
			t.Fatalf("after %d writes it told of height %d, and came up at %d", writes, told, v.Final().Height)
		}
		v.follow(links)
		v.agreeWith(leader, links)
	}
}

func TestRelaysTakeTurnsToSaveACheckpointBetweenTwoPairsVotes(t *testing.T) {
	const height, interval = 32, 16
	for turn, want := range map[float64]uint64{0: 33, 0.33: 33, 0.34: 35, 0.99: 37} {
		r, final := &Replica{saveTurn: turn}, uint64(height)
		for !r.isTurnToSave(&checkpoint{height: height}, final, interval) {
			final++
		}
		if final != want {
			t.Errorf("with the turn %v, it is saved once %d is final, want %d", turn, final, want)
		}
	}
}

func TestACheckpointIsCutBeforeItIsFinalAndMayStillBeUndone(t *testing.T) {
	w := newWorld(t)
	leader := w.validator()
	links := leader.lead(2 * testInterval)
	for _, cutFirst := range []bool{false, true} {
		v := w.validator()
		v.follow(links[:testInterval-2])
		rival := v.grow(v.tip(), v.randomInstructions(v.tip()))
		v.grow(rival, nil)
		if taken := v.uncut.Load(); cutFirst && (v.upkeep() != nil || taken.description == nil) {
			t.Fatal("it waits for the block to be final")
		}
		v.follow(links)
		v.agreeWith(leader, links)
	}
}

func TestADaysBooksWaitForTheSettlementClock(t *testing.T) {
	v := newWorld(t).validator()
	v.lead(1)
	c, tomorrow := v.applied[0].commitment, chain.Header{Height: testInterval, Time: v.Final().Time + 86_400_000}
	for behind, want := range []bool{true, false} {
		c.roots.clock = tomorrow.Time - uint64(behind)
		if v.takeBooksIfDue(&c, v.ledger, &tomorrow); c.past.nextBooks != nil != want {
			t.Errorf("with the clock %d ms behind, taking the books is %v", behind, !want)
		}
	}
}

func TestAReplayEndsWithTheBlockThatBringsEnoughOutcomes(t *testing.T) {
	w := newWorld(t)
	leader, v := w.validator(), w.validator()
	leader.lead(testInterval)
	var outcomes, heights int
	for height := range testInterval / 2 {
		if count := must.Get(leader.Outcomes(uint64(height + 1))).Len(); count > 0 {
			outcomes, heights = outcomes+count, height+1
		}
	}
	if count := must.Get(v.ReplaySome(leader.past(1, testInterval), outcomes)); count != heights || v.Final().Height != uint64(heights) {
		t.Errorf("%d outcomes are in %d blocks, but it took %d and is at height %d", outcomes, heights, count, v.Final().Height)
	}
}

// Each height here is dated an interval after the last, so 6 s are 24 heights.
func TestQuickBlocksMakeNoMoreCheckpointsASecond(t *testing.T) {
	w := newWorldWith(t, func(p *genesis.Parameters) { p.BlockInterval = 250 })
	leader, v := w.validator(), w.validator()
	var links []link
	var vouchedAt []uint64
	for before := uint64(0); len(links) < 62; {
		links = append(links, leader.settle())
		if vouched := leader.view.Load().commitment.vouched.height; vouched != before {
			before, vouchedAt = vouched, append(vouchedAt, vouched, leader.Final().Height)
		}
	}
	if !slices.Equal(vouchedAt, []uint64{8, 20, 32, 44}) {
		t.Errorf("the checkpoints, each with the block that vouches for it, are %v", vouchedAt)
	}
	v.follow(links[:41])
	v.saveCheckpoints()
	v.losePower()
	v.follow(links)
	v.agreeWith(leader, links)
}
