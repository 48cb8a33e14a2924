package trades

import (
	"math"
	"unsafe"

	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
	"github.com/tidewater-clearing/tidewater/internal/ledger/shortwords"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// Millions of trades may be open, and most of a trade's bytes are zero. So the register and the queues keep each as a record:
// one allocation of about 200 bytes, which has the bodies too and no pointer for the collector to follow. Whoever works on a
// trade unpacks a copy, which takes less time than one miss of the cache.
//
// A record takes a trade as words, and keeps of each only the bytes up to its highest that is not zero:
//
//	form ‖ the words' lengths, two to a byte ‖ the words ‖ the bodies
//
// So a field that is added to a trade needs no code here. The words are in the machine's own order, and never leave its memory.

// A record is a packed trade, and never changes. It begins with its form, and the rest follows that in memory.
type record struct{ form form }

// A form is the count of a record's instructions, or boxed.
type form uint8

const boxed form = 0

// A box is the record of one of the few trades that have pointers.
type box struct {
	record
	flat    *record
	extras  *extras
	request *state.OpenInstruction
}

const (
	// tradeWords are those before a trade's sides. sideWords are a side's after its body, and then that body's length.
	tradeWords = int(unsafe.Offsetof(trade{}.sides)) / 8
	sideWords  = int(unsafe.Sizeof(state.OpenInstruction{})-unsafe.Offsetof(state.OpenInstruction{}.Newest))/8 + 1
	mostWords  = tradeWords + 2*sideWords
	// usualHead covers the bytes before the bodies of nearly all records.
	usualHead = 160
)

// Words are taken in pairs, so this compiles only if both counts are even.
var _ [0]struct{} = [tradeWords%2 + sideWords%2]struct{}{}

// words returns the start of a trade. It has no pointers: see TestARecordLosesNothing.
func (t *trade) words() *[tradeWords]uint64 { return (*[tradeWords]uint64)(unsafe.Pointer(t)) }

func wordsOfSide(side *state.OpenInstruction) *[sideWords - 1]uint64 {
	return (*[sideWords - 1]uint64)(unsafe.Pointer(&side.Newest))
}

// fold takes from some fields what they usually are, so that they pack shorter. A second call undoes the first.
func (t *trade) fold() {
	t.due ^= t.askedDue
	t.lapse ^= t.since
	t.need ^= t.whole.Quantity
	t.members[0] ^= t.seller.Member
	t.members[1] ^= t.buyer.Member
	if t.giveUp == 0 || t.giveUp == math.MaxInt64 {
		t.giveUp ^= math.MaxInt64
	}
}

// pack gives a trade its record, which copies the bodies.
func (t *trade) pack() {
	var words [2 * sideWords]uint64
	sides, bodies := t.instructions(), 0
	for i := range sides {
		*(*[sideWords - 1]uint64)(words[i*sideWords:]) = *wordsOfSide(&sides[i])
		words[(i+1)*sideWords-1], bodies = uint64(len(sides[i].Body)), bodies+len(sides[i].Body)
	}
	var head [1 + mostWords/2 + 8*mostWords]byte
	head[0] = byte(len(sides))
	end := 1 + (tradeWords+len(sides)*sideWords)/2
	t.fold()
	end += shortwords.Write(head[end:], head[1:], t.words()[:])
	t.fold()
	end += shortwords.Write(head[end:], head[1+tradeWords/2:], words[:len(sides)*sideWords])
	data := append(make([]byte, 0, end+max(bodies, shortwords.Overrun)), head[:end]...)
	prefetch.NextAllocations(data)
	for i := range sides {
		data = append(data, sides[i].Body...)
	}
	if t.record = (*record)(unsafe.Pointer(&data[0])); t.extras != nil || t.request != nil {
		t.record = &(&box{record{boxed}, t.record, t.extras, t.request}).record
	}
}

// trade returns a copy of the record's trade. Either may be nil.
func (r *record) trade() *trade {
	if r == nil {
		return nil
	}
	return r.unpack(new(trade))
}

// unpackAny is unpack, but returns nil for nil.
func (r *record) unpackAny(t *trade) *trade {
	if r == nil {
		return nil
	}
	return r.unpack(t)
}

// unpack overwrites a trade, and returns it. Its bodies lie in the record.
func (r *record) unpack(t *trade) *trade {
	if t.record, t.extras, t.request = r, nil, nil; r.form == boxed {
		b := (*box)(unsafe.Pointer(r))
		r, t.extras, t.request = b.flat, b.extras, b.request
	}
	sides := t.sides[:r.form]
	sizes := unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(r), 1)), (tradeWords+len(sides)*sideWords)/2)
	at := shortwords.Read(t.words()[:], sizes, unsafe.Add(unsafe.Pointer(r), 1+len(sizes)))
	var words [2 * sideWords]uint64
	at = shortwords.Read(words[:len(sides)*sideWords], sizes[tradeWords/2:], at)
	t.sides[1] = state.OpenInstruction{}
	t.fold()
	for i, start := 0, uint64(0); i < len(sides); i++ {
		own := words[i*sideWords:][:sideWords]
		*wordsOfSide(&sides[i]) = [sideWords - 1]uint64(own)
		sides[i].Body, start = unsafe.Slice((*byte)(unsafe.Add(at, start)), own[sideWords-1]), start+own[sideWords-1]
	}
	return t
}

// prefetch asks for what unpack will read. The record may be nil.
func (r *record) prefetch() {
	if r != nil {
		prefetch.Bytes(r, usualHead)
	}
}
