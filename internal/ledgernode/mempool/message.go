package mempool

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const (
	// These bound the lists in one message.
	maxDigests, maxListed, maxPushed = 512, 2 * genesis.MaxBlockBatchesLimit, 256
	// maxPushSize bounds the batches in one message, and leaves room for the rest.
	maxPushSize = 3 * MaxSize / 2
)

// kind is a message's first byte. docs/specification/network.md lists the formats.
type kind byte

const (
	kindPush            kind = iota + 1 // take these batches, and pass them on to the group
	kindAcknowledgement                 // I have these of yours
	kindListing                         // I have these, and you should too
	kindCanvass                         // I am about to propose, and have these
	kindOffer                           // your canvass lacks these
	kindRequest                         // send me these, now or when you get them
	kindAnswer                          // as requested
	kindStop                            // push nothing to me for a while
	kindSmallRequest                    // send me as many of these as are few bytes together
	kindCount
)

// A message has all these fields, whatever its kind. Most are empty.
type message struct {
	kind kind
	// stamp, unless it is 0, asks for an acknowledgement, which returns it. It is a time by its sender's clock.
	stamp   uint64
	group   stake.Set
	slots   []Slot // in rising order
	digests []chain.Hash
	batches [][]byte
}

func (m message) encode() []byte {
	size := 32 + len(m.group) + 2*len(m.slots) + len(chain.Hash{})*len(m.digests)
	for _, batch := range m.batches {
		size += binary.MaxVarintLen32 + len(batch)
	}
	out := m.group.Append(binary.AppendUvarint(append(make([]byte, 0, size), byte(m.kind)), m.stamp))
	out = binary.AppendUvarint(out, uint64(len(m.slots)))
	var last Slot
	for _, slot := range m.slots {
		out, last = binary.AppendUvarint(out, uint64(slot-last)), slot
	}
	out = binary.AppendUvarint(chain.AppendHashes(out, m.digests), uint64(len(m.batches)))
	for _, batch := range m.batches {
		out = wire.AppendBytes(out, batch)
	}
	return out
}

func decodeMessage(payload []byte) (message, error) {
	if len(payload) == 0 || payload[0] == 0 || kind(payload[0]) >= kindCount {
		return message{}, errors.New("unknown kind of mempool message")
	}
	r := wire.NewReader(payload[1:])
	m := message{kind: kind(payload[0]), stamp: r.Uvarint(), group: stake.ReadSet(r)}
	m.slots = make([]Slot, r.Count(min(maxListed, r.Remaining())))
	var last Slot
	for i := range m.slots {
		if m.slots[i] = last + Slot(r.Uvarint()); i > 0 && m.slots[i] <= last {
			r.Fail("slots are out of order")
		}
		last = m.slots[i]
	}
	m.digests = chain.ReadHashes(r, maxDigests)
	for range r.Count(maxPushed) {
		m.batches = append(m.batches, r.Bytes(MaxSize))
	}
	return m, r.Finish()
}

// slotsOf returns the slots of some batches, as a message lists them.
func slotsOf(batches []*heldBatch) []Slot {
	slots := make([]Slot, len(batches))
	for i, h := range batches {
		slots[i] = h.slot
	}
	return listed(slots)
}

func listed(slots []Slot) []Slot {
	slices.Sort(slots)
	slots = slices.Compact(slots)
	return slots[:min(len(slots), maxListed)]
}

// inMessages parts batches into as many as one message holds.
func inMessages(batches []*heldBatch) (parts [][]*heldBatch) {
	for len(batches) > 0 {
		count, size := 1, len(batches[0].forRelays())
		for ; count < min(len(batches), maxPushed) && size+len(batches[count].forRelays()) <= maxPushSize; count++ {
			size += len(batches[count].forRelays())
		}
		parts, batches = append(parts, batches[:count]), batches[count:]
	}
	return parts
}

func signedOf(batches []*heldBatch) [][]byte {
	encoded := make([][]byte, len(batches))
	for i, h := range batches {
		encoded[i] = h.forRelays()
	}
	return encoded
}
