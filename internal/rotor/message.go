package rotor

import (
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/batch"
	"github.com/tidewater-clearing/tidewater/internal/chain"
	"github.com/tidewater-clearing/tidewater/internal/wire"
)

const (
	// maxItemBytes is the room for items in a slice or an offer.
	maxItemBytes = batch.MaxSize - 32
	// nonceSize is that of a nonce as an item: a zero, then the nonce. No item is shorter.
	nonceSize = 1 + len(batch.Nonce{})
)

type kind byte

const (
	kindForward kind = iota + 1 // leaf to relay: offer these items to the next proposers
	kindOffer                   // to a proposer, with its rank among them: slice these items
	kindSeed                    // proposer to relay, with the slice's size: pass this shred on
	kindShred                   // relay to everyone, with the slice's size
	kindWant                    // send me this slice
	kindSlice                   // a whole slice, as asked
)

// message has the fields of every kind. Each kind uses few.
type message struct {
	kind   kind
	number int
	items  [][]byte
	digest chain.Hash
	data   []byte
}

func (m message) encode() []byte {
	out := binary.AppendUvarint([]byte{byte(m.kind)}, uint64(m.number))
	if m.kind > kindOffer {
		return wire.AppendBytes(append(out, m.digest[:]...), m.data)
	}
	out = binary.AppendUvarint(out, uint64(len(m.items)))
	for _, item := range m.items {
		out = wire.AppendBytes(out, item)
	}
	return out
}

func decode(payload []byte) (message, error) {
	r := wire.NewReader(payload)
	var first [1]byte
	r.Fill(first[:])
	m, number := message{kind: kind(first[0])}, r.Uvarint()
	switch {
	case m.kind == 0 || m.kind > kindSlice || number > batch.MaxSize:
		r.Fail("unknown kind of message, or too large a number")
	case m.kind > kindOffer:
		r.Fill(m.digest[:])
		m.data = r.Bytes(batch.MaxSize)
	default:
		m.items = make([][]byte, r.Count(min(r.Remaining(), batch.MaxSize)/nonceSize))
		for i := range m.items {
			if m.items[i] = r.Bytes(instruction.MaxSize); len(m.items[i]) < nonceSize {
				r.Fail("an item is too short")
			}
		}
	}
	m.number = int(number)
	return m, r.Finish()
}

func nonceItem(nonce batch.Nonce) []byte { return append([]byte{0}, nonce[:]...) }

func isNonce(item []byte) bool { return len(item) == nonceSize && item[0] == 0 }

// chunks yields runs of items that each fit in a slice or an offer.
func chunks(items [][]byte) func(yield func([][]byte) bool) {
	return func(yield func([][]byte) bool) {
		start, size := 0, 0
		for i, item := range items {
			if size += len(item) + 2; size > maxItemBytes {
				if !yield(items[start:i]) {
					return
				}
				start, size = i, len(item)+2
			}
		}
		if start < len(items) {
			yield(items[start:])
		}
	}
}
