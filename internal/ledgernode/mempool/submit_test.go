package mempool

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// makeUpWith makes an instruction, and lets a test change it.
func (w *world) makeUpWith(change func(*instruction.Instruction)) *transfer {
	made := w.makeUp(1, sound)
	in := must.Get(instruction.Decode(made.encoded))
	change(&in)
	made.encoded = in.Encode()
	return made
}

func TestWhatIsTooLateByTheClockIsBatchedOnlyOnceTheChainAgrees(t *testing.T) {
	deadline, tomorrow := epoch.Add(5*second).UnixMilli(), epoch.Add(24*time.Hour).UnixMilli()
	for name, change := range map[string]func(*instruction.Instruction){
		"an expiry": func(in *instruction.Instruction) { in.Expiry = deadline },
		"a give up": func(in *instruction.Instruction) {
			in.Expiry, in.Schedule = tomorrow, instruction.Schedule{Wait: true, GiveUp: deadline}
		},
	} {
		w := newStalledWorld(t, 3)
		n := w.relays[0]
		w.run(10 * second)
		late, timely := w.makeUpWith(change), w.makeUpWith(func(in *instruction.Instruction) { in.Expiry = tomorrow })
		n.submit(late)
		n.submit(timely)
		for height, dated := range []int64{deadline - 1, deadline, deadline + 1} {
			block := w.blockOf(uint64(height + 1))
			block.Time = uint64(dated)
			n.do(func() { n.finalize(block) })
			if w.run(second); w.relays[1].holds(late) != (dated > deadline) || !w.relays[1].holds(timely) {
				t.Errorf("with the chain %d ms past %s, it is batched: %t", dated-deadline, name, w.relays[1].holds(late))
			}
		}
	}
}

// The first relay's clock may be fast.
func TestWhatOneRelayHoldsBackIsReplicatedOnceAnotherBatchesIt(t *testing.T) {
	w := newStalledWorld(t, 3)
	w.run(10 * second)
	late := w.makeUpWith(func(in *instruction.Instruction) { in.Expiry = epoch.Add(5 * second).UnixMilli() })
	w.relays[0].submit(late)
	if w.run(second); !late.replicated.IsZero() {
		t.Fatal("the desk is told that other relays have it, and so won't turn to one")
	}
	payload, _ := w.batchOf(w.relays[1], late)
	w.relays[1].sendTo(payload, w.relays...)
	w.until(second, "the desk is told", func() bool { return !late.replicated.IsZero() })
}

func TestARelayJudgesADeadlineByItsCorrectedClock(t *testing.T) {
	for _, slowBy := range []time.Duration{-time.Minute, time.Minute} {
		w := newStalledWorld(t, 3)
		w.run(2 * time.Minute)
		w.everywhere(func(n *node) {
			block := w.blockOf(1)
			block.Time = uint64(epoch.UnixMilli())
			n.finalize(block)
		})
		w.relays[0].slowBy = slowBy
		sent := w.makeUpWith(func(in *instruction.Instruction) { in.Expiry = w.now.Add(slowBy / 2).UnixMilli() })
		w.relays[0].submit(sent)
		if w.run(second); w.relays[1].holds(sent) != (slowBy < 0) {
			t.Errorf("with a clock that is slow by %v, it is batched: %t", slowBy, w.relays[1].holds(sent))
		}
	}
}

// staggered returns an envelope of member 1's, whose first instruction expires at some time, and each other a second later.
func (w *world) staggered(first time.Time, count int) *transfer {
	var all []*transfer
	for i := range count {
		all = append(all, w.makeUpWith(func(in *instruction.Instruction) { in.Expiry = first.Add(time.Duration(i) * second).UnixMilli() }))
	}
	return w.enclose(all...)
}

func TestAnEnvelopeIsNotHeldBackForDeadlinesThatPassAfterItCame(t *testing.T) {
	w := newStalledWorld(t, 3)
	w.run(10 * second)
	n, sent := w.relays[0], w.staggered(epoch.Add(8500*ms), 60)
	n.submit(sent)
	for height, dated := range []time.Duration{9500 * ms, 9501 * ms} {
		w.run(3 * second)
		n.submit(sent) // A repeat is no new arrival.
		block := w.blockOf(uint64(height + 1))
		block.Time = uint64(epoch.Add(dated).UnixMilli())
		n.do(func() { n.finalize(block) })
		w.run(second)
		if isBatched := len(w.relays[1].pool.shelf.byEnvelope) > 0; isBatched != (height == 1) {
			t.Errorf("with the chain at %v, it is batched: %t", dated, isBatched)
		}
	}
}

func TestWhatIsHeldBackCountsAgainstItsSenderAlone(t *testing.T) {
	w := newStalledWorld(t, 3)
	w.run(10 * second)
	n := w.relays[0]
	for sent := new(transfer); !sent.refused; n.submit(sent) {
		if sent = w.staggered(epoch.Add(5*second), 1000); n.pool.submissions.instructions > 20_000 {
			t.Fatal("the relay holds back more than a cut takes")
		}
	}
	for member := range uint64(3) {
		timely := w.makeUp(member, sound)
		n.submit(timely)
		if w.run(second); !w.relays[1].holds(timely) {
			t.Errorf("member %d's transfer is not batched", member)
		}
	}
}

func TestOneMembersRepeatsLeaveMemoryForOthers(t *testing.T) {
	w := newStalledWorld(t, 3)
	w.run(10 * second)
	n, held := w.relays[0], w.staggered(epoch.Add(5*second), 2)
	envelopes := ledgertest.Envelopes(w.dispatched(held, n.index))
	for n.pool.Submit(w.now, envelopes, func() {}) == nil {
	}
	other := w.enclose(w.makeUpMany(2, 100)...)
	if n.submit(other); other.refused {
		t.Error("another member is refused")
	}
}
