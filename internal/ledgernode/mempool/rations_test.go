package mempool

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// taken counts a member's instructions that some relay has taken.
func (w *world) taken(member uint64) (count int) {
	seen := map[key]bool{}
	for _, n := range w.relays {
		for k, s := range n.pool.submissions.byKey {
			if s.payer == member && !seen[k] {
				seen[k], count = true, count+len(s.Bodies)
			}
		}
	}
	return count
}

func TestAllRelaysTogetherTakeNoMoreOfAMemberThanItHasRoomToWait(t *testing.T) {
	t.Parallel()
	const room, waiting = 40_000, 5_000
	for _, relays := range []int{1, 4, 16} {
		w := newStalledWorld(t, relays)
		for _, n := range w.relays {
			n.pool.rations.advance(ledger.Backlog{Room: room, AllRoom: 8 * room, Ration: 1 << 20, Members: map[uint64]ledger.Waiting{1: {Now: waiting}}})
		}
		w.every(100*ms, 5*second, func() {
			for _, n := range w.relays {
				n.submit(w.enclose(w.makeUpMany(1, 500)...))
			}
		})
		w.run(5 * second)
		if taken := w.taken(1); taken+waiting > room || taken < room/4 {
			t.Errorf("%d relays have taken %d", relays, taken)
		}
		other := w.enclose(w.makeUpMany(2, 500)...)
		if w.relays[0].submit(other); other.refused {
			t.Errorf("%d relays: another member is refused", relays)
		}
	}
}

func TestAMemberWithNoRoomLeftCanStillHoldAndRevoke(t *testing.T) {
	for _, kind := range instruction.Kinds() {
		isUrgent := kind == instruction.Hold || kind == instruction.Void || kind == instruction.RevokeUser || kind == instruction.RevokeKey || kind == instruction.ReplaceKey
		if counted := countMayWait([][]byte{{byte(kind)}}) > 0; isUrgent && counted || !counted && (kind.IsTrade() || kind == instruction.Release || kind == instruction.Cancel) {
			t.Errorf("%v needs room: %t", kind, counted)
		}
	}
}

func TestOnlyThoseWhoseInstructionsWaitAreRationedAndOnlyUntilTheClockHasCaughtUp(t *testing.T) {
	const flooder, modest, stranger = 1, 2, 3
	var r rations
	r.noteSent([]label{{payer: flooder, mayWait: 50_000}, {payer: modest, mayWait: 10_000}, {payer: stranger, mayWait: 50_000}})
	r.advance(ledger.Backlog{Height: 2, Ration: 1000, Members: map[uint64]ledger.Waiting{flooder: {Now: 50_000, Begun: 50_000}, modest: {Now: 100, Begun: 100}}})
	if r.admits(flooder, 1000, 0, 0) || !r.admits(flooder, 1, 0, 0) || !r.admits(modest, 1000, 20_000, 0) || !r.admits(stranger, 1000, 50_000, 0) {
		t.Errorf("the rations are %+v", r)
	}
	if r.advance(ledger.Backlog{Height: 4, Ration: 1000}); !r.admits(flooder, 1000, 50_000, 0) {
		t.Error("the clock has caught up, and the member is still held")
	}
}

// The member's payments have waited. The backlog could not change its deliveries, which would miss a cut-off at the desk.
func TestARationedMembersDeliveriesThatWouldNotWaitAreTaken(t *testing.T) {
	if openbug.Fails(t, 1596, "the deliveries are left at the desk") {
		return
	}
	const member = 1
	var r rations
	r.noteSent([]label{{payer: member, mayWait: 140_000}})
	r.advance(ledger.Backlog{Height: 2, Ration: 8333, Members: map[uint64]ledger.Waiting{member: {Now: 140_000, Begun: 140_000}}})
	deliveries := slices.Repeat([][]byte{{byte(instruction.FOP)}}, 50)
	if !r.admits(member, countMayWait(deliveries), 0, 0) {
		t.Error("the deliveries are left at the desk")
	}
}

// Nothing becomes final, so all that is taken stays in memory (bug 1446).
func TestRelaysTakeNoMoreThanTheirMemoryHolds(t *testing.T) {
	t.Parallel()
	const load = 2 << 20
	held := func(spare int) int {
		w := newStalledWorld(t, 4)
		for _, n := range w.relays {
			n.pool.SpareMemory = func() int { return spare }
		}
		w.every(100*ms, 4*second, func() {
			for member, n := range w.relays {
				n.submit(w.enclose(w.makeUpMany(uint64(member), 500)...))
			}
		})
		w.run(4 * second)
		return w.relays[0].pool.shelf.comingLoad
	}
	if none, tight, roomy := held(-1), held(load*MemoryPerLoad), held(1<<40); none == 0 || tight > load*3/2 || tight < load/2 || roomy < 2*load {
		t.Errorf("they hold a load of %d with no spare memory, %d with enough for %d, and %d with plenty", none, tight, load, roomy)
	}
}
