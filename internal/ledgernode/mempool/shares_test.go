package mempool

import (
	"sort"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// expectSharesByWeight floods for 6 s after some time, and counts only those.
func expectSharesByWeight(t *testing.T, weight uint32, after time.Duration) {
	w := newWorld(t, 4, smallBlocks, func(f *genesis.File) { f.Members[len(f.Members)-9].Weight = weight })
	for range 24 { // Each offers more than any can have.
		w.flood(flooders[:2], 400, after+6*second, w.relays...)
	}
	w.run(after)
	plain, heavy := w.countOrdered(flooders[0]), w.countOrdered(flooders[1])
	w.run(6 * second)
	plain, heavy = w.countOrdered(flooders[0])-plain, w.countOrdered(flooders[1])-heavy
	if ratio := float64(heavy) / float64(plain) / float64(weight); ratio < 0.8 || ratio > 1.2 {
		t.Errorf("weights of %d and 1 had %d and %d ordered", weight, heavy, plain)
	}
}

func TestInALastingBacklogMembersShareBlocksByWeight(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	expectSharesByWeight(t, 3, 6*second)
	expectSharesByWeight(t, 10, 6*second)
}

func TestAFlooderWithTheGreatestWeightDelaysNoQuietMember(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w := newWorld(t, 4, smallBlocks, func(f *genesis.File) { f.Members[len(f.Members)-9].Weight = 1000 })
	w.load(300, 8*second, w.relays...)
	for range 24 {
		w.flood(flooders[:2], 400, 8*second, w.relays...)
	}
	w.run(14 * second)
	w.expectWithin(w.interval()+slack, w.honest(), inBlock)
}

func TestFromTheStartOfABacklogMembersShareBlocksByWeight(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	expectSharesByWeight(t, 3, 0)
}

// submitBare hands a relay envelopes with no dispatch, in one request.
func (n *node) submitBare(all ...*transfer) {
	var encoded [][]byte
	for _, t := range all {
		encoded = append(encoded, t.encoded)
	}
	n.do(func() { must.Do(n.pool.Submit(n.now, ledgertest.Envelopes(encoded...), nil)) })
}

// largestBare returns an envelope that is about as large as one with no dispatch may be.
func (w *world) largestBare(member uint64) *transfer {
	all := w.makeUpMany(member, 4000)
	count := sort.Search(len(all)-2, func(count int) bool {
		return ledgertest.Envelopes(w.enclose(all[:count+2]...).encoded)[0].Load() > MaxExpressLoad(w.network)
	})
	return w.enclose(all[:count+1]...)
}

func TestEnvelopesWithNoDispatchTakeNoRoomInTheBulkLane(t *testing.T) {
	w := newStalledWorld(t, 12, smallBlocks)
	n := w.relays[0]
	var flood []*transfer
	for range 120 {
		flood = append(flood, w.enclose(w.makeUpMany(1, 300)...))
	}
	n.submitBare(flood...)
	if !n.pool.Room(2, MaxSize) {
		t.Errorf("another member is refused, with %d queued", n.pool.submissions.queued.total)
	}
}

func TestALargeEnvelopeWithNoDispatchGetsPastLightTraffic(t *testing.T) {
	w := newWorld(t, 12, smallBlocks)
	w.load(40, 20*second, w.relays[0])
	w.run(2 * second)
	w.relays[0].submitBare(w.largestBare(flooders[0]))
	if w.run(4 * w.interval()); w.countOrdered(flooders[0]) == 0 {
		t.Error("it starves")
	}
}

func TestOneDispatchOnTwoEnvelopesSpoilsNoBatch(t *testing.T) {
	w := newStalledWorld(t, 12, smallBlocks)
	n := w.relays[0]
	var all []*instruction.Envelope
	for range 3 {
		all = append(all, ledgertest.Envelopes(w.dispatched(w.largestBare(1), n.index))...)
		all[len(all)-1].Dispatch = all[0].Dispatch
	}
	n.do(func() { must.Do(n.pool.Submit(w.now, all, nil)) })
	if w.run(2 * w.interval()); n.pool.lanes.load == 0 || w.relays[1].pool.lanes.load != n.pool.lanes.load {
		t.Errorf("of the %d that it has batched, another relay takes %d", n.pool.lanes.load, w.relays[1].pool.lanes.load)
	}
}

func TestMembersThatFillARelaysMemoryTogetherShutOutNoOther(t *testing.T) {
	w := newStalledWorld(t, 3)
	n := w.relays[0]
	for member := range uint64(30) {
		envelopes := ledgertest.Envelopes(w.dispatched(w.makeUp(member, sound), n.index))
		for n.pool.Submit(w.now, envelopes, func() {}) == nil {
		}
	}
	other := w.enclose(w.makeUpMany(31, 1000)...)
	if n.submit(other); other.refused || n.pool.submissions.memory.total > maxOutstanding+31*assuredMemory {
		t.Errorf("%d bytes are used, and another member was refused: %v", n.pool.submissions.memory.total, other.refused)
	}
}

func TestAMemberThatIsOverParMayStillSendASingleTransfer(t *testing.T) {
	w := newStalledWorld(t, 4, smallBlocks)
	p := w.relays[0].pool
	p.shares.noteTaken(1, 10*leastShare)
	p.shares.noteTaken(2, leastShare)
	p.shares.noteRefused(2)
	p.lanes.load = p.window()
	if single, file := p.Room(1, 1<<10), p.Room(1, 32<<10); !single || file {
		t.Errorf("there is room for a single transfer: %t, and for a file: %t", single, file)
	}
}
