package mempool

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/protocol/footprint"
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

func bodiesFrom(count int, in instruction.Instruction, account string) ([][]byte, footprint.Key) {
	in.Ref, in.From, in.To = "R", instruction.Account{Member: 1, ID: account}, instruction.Account{Member: 2, ID: "A"}
	body, _ := instruction.Split(in.Encode())
	return slices.Repeat([][]byte{body}, count), footprint.Source(&in)
}

var (
	aPayment  = instruction.Instruction{Kind: instruction.Pay, Currency: "USD", Amount: 1}
	aDelivery = instruction.Instruction{Kind: instruction.FOP, ISIN: "US0378331005", Quantity: 1}
)

// makeWait has the next pair of blocks make so many of member 1's wait.
func (r *rations) makeWait(count int, source footprint.Key) {
	next := r.Backlog
	next.Height, next.Members = r.Height+2, map[uint64]ledger.Waiting{1: {Now: r.Members[1].Now + count, Begun: r.Members[1].Begun + count}}
	if count > 0 {
		r.noteDeferred(ledger.Deferrals{1: {Count: count, BySource: map[footprint.Key]int{source: count}}}, lines{})
	}
	r.noteSent([]label{{payer: 1, mayWait: count}})
	r.advance(next)
}

// The member's payments have waited. The backlog could not change its deliveries, which would miss a cut-off at the desk (bug 1596).
func TestARationedMembersDeliveriesThatWouldNotWaitAreTaken(t *testing.T) {
	payments, source := bodiesFrom(50, aPayment, "PAYS")
	deliveries, _ := bodiesFrom(50, aDelivery, "PAYS")
	others, _ := bodiesFrom(50, aPayment, "HOUSE")
	cancels, _ := bodiesFrom(50, instruction.Instruction{Kind: instruction.Cancel, By: 1, Target: "T"}, "")
	for _, room := range []int{250_000, 1 << 20} {
		var r rations
		r.advance(ledger.Backlog{Ration: 8333, Room: room, AllRoom: 4 * room})
		r.makeWait(140_000, source)
		admits := func(bodies [][]byte) bool { return r.admitsBodies(1, bodies, traffic{}, 4) }
		if !admits(deliveries) || !admits(others) || !admits(cancels) {
			t.Errorf("with room for %d, what would not wait is left at the desk", room)
		}
		if admits(payments) || admits(append(deliveries, payments[0])) {
			t.Errorf("with room for %d, more payments are taken", room)
		}
	}
}

func TestAFloodFromEverNewAccountsIsRationedToo(t *testing.T) {
	var r rations
	r.advance(ledger.Backlog{Ration: 8333})
	taken := 0
	const pairs, flood = 100, 50_000
	for pair := range pairs {
		if payments, source := bodiesFrom(flood, aPayment, fmt.Sprint("A", pair)); r.admitsBodies(1, payments, traffic{}, 4) {
			taken += flood
			r.makeWait(flood, source)
		} else {
			r.makeWait(0, 0)
		}
	}
	if taken > pairs*r.Ration+(freeSurprises+2)*flood || taken < pairs*r.Ration/2 {
		t.Errorf("%d have waited in %d pairs", taken, pairs)
	}
}

// Bug 1862. No source is heavy for long, and no member alone makes a ration wait.
func TestAFloodFromManyMembersManyAccountsIsRationedToo(t *testing.T) {
	var r rations
	r.advance(ledger.Backlog{Ration: 8333})
	const pairs, members, each = 60, 32, 3000
	payments, _ := bodiesFrom(each, aPayment, "A")
	taken, begun := 0, map[uint64]ledger.Waiting{}
	for pair := range uint64(pairs) {
		deferred, waiting := ledger.Deferrals{}, maps.Clone(begun)
		for member := range uint64(members) {
			if r.admitsBodies(member, payments, traffic{}, 4) {
				bySource := map[footprint.Key]int{}
				for account := range uint64(200) {
					bySource[footprint.Key(1+pair*200+account)] = each / 200
				}
				d := deferred[member]
				d.Count, d.BySource = each, bySource
				taken, deferred[member], waiting[member] = taken+each, d, ledger.Waiting{Begun: begun[member].Begun + each}
			}
		}
		r.noteDeferred(deferred, lines{})
		r.advance(ledger.Backlog{Height: 2 * (pair + 1), Ration: r.Ration, Members: waiting})
		begun = waiting
	}
	if taken > pairs*r.Ration+(freeSurprises+2)*members*each || taken < pairs*r.Ration/2 {
		t.Errorf("%d have waited in %d pairs", taken, pairs)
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

// A batch counts before it is checked, since an overload's unchecked batches are on their way too.
func TestAForgedBatchTakesAMembersRoomOnlyUntilItIsChecked(t *testing.T) {
	w := newStalledWorld(t, 4)
	n, liar := w.relays[0], w.relays[3]
	n.busyUntil = w.now.Add(second)
	payload, digest := w.batchOf(liar, w.enclose(w.makeUpMany(1, 100)...), w.makeUp(1, forged))
	liar.sendTo(payload, n)
	w.until(second, "it arrives", func() bool { return n.pool.Arrived(digest) != nil })
	before := n.pool.trafficOf(1).own
	if w.run(2 * second); before != 101 || n.pool.trafficOf(1).own != 0 {
		t.Errorf("it counts for %d, and then for %d", before, n.pool.trafficOf(1).own)
	}
	if _, isBarred := n.pool.faults.barredUntil[liar.index]; !isBarred {
		t.Error("its relay may send another")
	}
}
