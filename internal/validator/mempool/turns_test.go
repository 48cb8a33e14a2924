package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

const flooder = 7

// itemsOf makes up instructions of one member's.
func (w *world) itemsOf(member uint64, count int) (items [][]byte) {
	for range count {
		item, _ := w.item(sound)
		body, signatures := split(item)
		in := instruction.Instruction{Kind: instruction.FOP, Ref: string(body[2:10]), From: instruction.Account{Member: member}, Signatures: make([]instruction.Signature, 1)}
		items = append(items, append(in.AppendBody(nil), signatures[64:]...))
	}
	return items
}

// flood submits all that the nodes will take, and returns how much that is.
func (w *world) flood(duration time.Duration, entries ...*node) (taken *int) {
	taken, end := new(int), w.now.Add(duration)
	for _, n := range entries {
		var parcel [][]byte
		var next func()
		next = func() {
			if parcel == nil {
				parcel = w.itemsOf(flooder, 1024)
			}
			n.do(func(s *state) {
				if s.submit(parcel, nil) == nil {
					*taken, parcel = *taken+len(parcel), nil
				}
			})
			if w.now.Before(end) {
				w.after(50*ms, next)
			}
		}
		next()
	}
	return taken
}

// Nothing becomes final at first, as when validators can't keep up.
func TestOneMembersFloodWaitsWhileOthersGoPast(t *testing.T) {
	w := newWorld(t, 4, 2)
	w.load(100, second, w.nodes...)
	w.run(second)
	w.stalled = true
	w.flood(8*second, w.nodes...)
	w.run(6 * second)
	for _, n := range w.nodes {
		honest := w.submit(n)
		w.until(second, "another member's instruction is batched", func() bool { return !honest.refused && !honest.batched.IsZero() })
	}
	w.run(2 * second)
	if pending := w.relays[0].state.turns.pending[flooder]; pending < usualAllowance/2 || pending > usualAllowance*3/2 {
		t.Errorf("the flooder has %d instructions in batches", pending)
	}

	w.stalled = false
	w.until(2*time.Minute, "all that was taken is final", func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *node) bool { return len(n.state.entry.outstanding) > 0 })
	})
	w.run(40 * second)
	for _, n := range w.nodes {
		if left := n.state.turns; left.total != 0 || len(left.pending)+len(left.inFlight)+len(left.heldBack) > 0 {
			t.Errorf("validator %d still counts %+v", n.index, left)
		}
	}
}

func TestAMemberAloneIsNotHeldBack(t *testing.T) {
	w := newWorld(t, 4, 0)
	w.stalled = true
	w.flood(3*second, w.relays...)
	w.run(3 * second)
	if pending := w.relays[0].state.turns.pending[flooder]; pending < 2*usualAllowance {
		t.Errorf("it has only %d instructions in batches", pending)
	}
}

func TestTheAllowanceGrowsWhileBlocksArePromptAndHalvesWhenOneIsLate(t *testing.T) {
	w := newWorld(t, 4, 0)
	turns := &w.relays[0].state.turns
	w.load(10, second, w.relays...)
	w.flood(12*second, w.relays...)
	w.run(12 * second)
	grown := turns.allowance
	w.stalled = true
	w.run(2 * w.interval())
	w.stalled = false
	if grown < 2*usualAllowance {
		t.Errorf("it grew only to %d", grown)
	}
	before := turns.allowance
	w.until(2*w.interval(), "it halves", func() bool { return turns.allowance == before/2 })
}

// A faulty relay can batch a member's old instructions again, and so use up its room.
func TestReplaysDoNotShutAMemberOut(t *testing.T) {
	w := newWorld(t, 4, 0)
	w.stalled = true
	w.submit(w.relays[1])
	for replays := range slices.Chunk(w.itemsOf(flooder, 2*usualAllowance), 1024) {
		w.relays[0].do(func(s *state) { s.pushToRelays(batchPayload(Encode(s.Self, 0, replays))) })
		w.run(10 * ms)
	}
	w.run(second)
	victim, fresh := w.relays[2], w.itemsOf(flooder, 4*trickle)
	victim.do(func(s *state) { s.submit(fresh, nil) })
	if w.run(10 * ms); len(victim.state.turns.heldBack) == 0 {
		t.Fatal("the replays are too few to show anything")
	}
	w.until(3*second, "its own are batched", func() bool { return victim.state.vouches(fresh[0]) && victim.state.entry.unbatchedBytes == 0 })
}
