package trades

import (
	"encoding/binary"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// The ledger remembers that a ref was used, but not how it ended. A desk that sends a trade and one that is to come after
// it can't know which will enter first. So a trade that settles is remembered for a little while.

// recentTime is how many milliseconds after it settles a trade is remembered. It is the longest wait of a transfer.
const recentTime = 10_000

// A settlement has the first word of a ref's key, plus its sending user, so that only that user's links find it. To collide
// with another's would take 2^64 tries.
type settlement struct {
	word  uint64
	since int64
}

// recent lists them. Successive versions share an array, in which a block only ever writes beyond its parent's.
type recent struct {
	settlements []settlement
	// forgotten counts those that have left the list since the ledger was opened or restored.
	forgotten int
}

// A recentIndex has their times by word. Only a link brings it up to date, so a transfer pays nothing for it.
type recentIndex struct {
	since hashtable.Map[int64]
	// next counts as recent.forgotten does.
	next int
}

// TransferPlainly carries out a plain transfer that no link names.
func (x *Run) TransferPlainly(p *state.Prepared, body []byte) instruction.Outcome {
	if t := x.contestingTransfer(p, body); t != nil {
		return x.enterLater(p, t, state.Lot{})
	}
	return x.notePlain(p, x.Transfer(p, body))
}

func (x *Run) notePlain(p *state.Prepared, outcome instruction.Outcome) instruction.Outcome {
	if outcome == instruction.Settled || outcome == state.Reported { // Only one that settles writes its own leaf.
		x.noteSettlement(p.OwnKey, p.SendingUser(), x.Now)
	}
	return outcome
}

func (x *Run) noteSettlement(key instruction.RefKey, user uint64, since int64) {
	if x.Protocol >= 3 { // Those went by the trade's entry or match, so an old trade was forgotten as it settled.
		since = x.Now
	}
	if r := &x.register.recent; x.Now-since <= recentTime {
		r.settlements = append(withRoom(r.settlements), settlement{wordOf(key) + user, since})
	}
}

// ForgetSettlements goes by the clock, which may yet carry out instructions as of its own time.
func (x *Run) ForgetSettlements() {
	r := &x.register.recent
	for len(r.settlements) > 0 && x.Clock-r.settlements[0].since > recentTime {
		r.settlements, r.forgotten = r.settlements[1:], r.forgotten+1
	}
}

func (x *Run) hasJustSettled(key instruction.RefKey, user uint64) bool {
	r, index := &x.register.recent, &x.queues.recent
	if index.next < r.forgotten || index.since.Len() > 2*len(r.settlements) {
		*index = recentIndex{next: r.forgotten}
	}
	for _, s := range r.settlements[index.next-r.forgotten:] {
		index.since.Set(s.word, s.since)
	}
	index.next = r.forgotten + len(r.settlements)
	return x.Now-index.since.Get(wordOf(key)+user) <= recentTime
}

func (r *recent) encode(e codec.Encoder) {
	e.Number(len(r.settlements))
	e.Grow((8 + 2) * len(r.settlements))
	out, before := e.AvailableBuffer(), int64(0)
	for _, s := range r.settlements {
		out = binary.AppendUvarint(binary.BigEndian.AppendUint64(out, s.word), uint64(s.since^before)) // Times that are near differ in their last bits.
		before = s.since
	}
	e.Write(out)
}

func (r *recent) decode(d *codec.Decoder) {
	var s settlement
	count := d.Count(codec.Unlimited)
	for r.settlements = slices.Grow(r.settlements, count+count/4); count > 0 && d.Err == nil; count-- {
		s.word = binary.BigEndian.Uint64(d.Borrow(8))
		s.since ^= int64(d.Number())
		r.settlements = append(r.settlements, s)
	}
}
