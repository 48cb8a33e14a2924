package trades

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"

	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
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
	var words [mostWords]uint64
	t.fold()
	*(*[tradeWords]uint64)(words[:]) = *t.words()
	t.fold()
	sides, count, bodies := t.instructions(), tradeWords, 0
	for i := range sides {
		*(*[sideWords - 1]uint64)(words[count:]) = *wordsOfSide(&sides[i])
		words[count+sideWords-1], count, bodies = uint64(len(sides[i].Body)), count+sideWords, bodies+len(sides[i].Body)
	}
	var head [1 + mostWords/2 + 8*mostWords]byte
	head[0] = byte(len(sides))
	end := 1 + count/2
	for i := range count / 2 {
		a, b := words[2*i], words[2*i+1]
		sizeA, sizeB := (bits.Len64(a)+7)>>3, (bits.Len64(b)+7)>>3
		binary.LittleEndian.PutUint64(head[end:], a)
		binary.LittleEndian.PutUint64(head[end+sizeA:], b)
		head[1+i], end = byte(sizeA|sizeB<<4), end+sizeA+sizeB
	}
	data := append(make([]byte, 0, end+max(bodies, 8)), head[:end]...) // The last word is read as eight bytes too.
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

// unpack overwrites a trade, and returns it. Its bodies lie in the record.
func (r *record) unpack(t *trade) *trade {
	if t.record, t.extras, t.request = r, nil, nil; r.form == boxed {
		b := (*box)(unsafe.Pointer(r))
		r, t.extras, t.request = b.flat, b.extras, b.request
	}
	sides := t.sides[:r.form]
	sizes := unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(r), 1)), (tradeWords+len(sides)*sideWords)/2)
	at := readWords(t.words()[:], sizes, unsafe.Add(unsafe.Pointer(r), 1+len(sizes)))
	var words [2 * sideWords]uint64
	at = readWords(words[:len(sides)*sideWords], sizes[tradeWords/2:], at)
	t.sides[1] = state.OpenInstruction{}
	t.fold()
	for i, start := 0, uint64(0); i < len(sides); i++ {
		own := words[i*sideWords:][:sideWords]
		*wordsOfSide(&sides[i]) = [sideWords - 1]uint64(own)
		sides[i].Body, start = unsafe.Slice((*byte)(unsafe.Add(at, start)), own[sideWords-1]), start+own[sideWords-1]
	}
	return t
}

// masks keep so many of a word's bytes.
var masks = [16]uint64{0, 1<<8 - 1, 1<<16 - 1, 1<<24 - 1, 1<<32 - 1, 1<<40 - 1, 1<<48 - 1, 1<<56 - 1, 1<<64 - 1}

// readWords fills an even number of words, and returns where their bytes end.
func readWords(words []uint64, sizes []byte, at unsafe.Pointer) unsafe.Pointer {
	for i, both := range sizes[:len(words)/2] {
		pair, second := (*[2]uint64)(words[2*i:]), unsafe.Add(at, both&15)
		pair[0] = binary.LittleEndian.Uint64((*[8]byte)(at)[:]) & masks[both&15]
		pair[1] = binary.LittleEndian.Uint64((*[8]byte)(second)[:]) & masks[both>>4]
		at = unsafe.Add(second, both>>4)
	}
	return at
}

// prefetch asks for what unpack will read. The record may be nil.
func (r *record) prefetch() {
	if r != nil {
		prefetch.Bytes(r, usualHead)
	}
}
