package mempool

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A Slot is a batch's place in a lane. From the top, its bits are the round in which the batch was cut, the relay, whether
// the lane is the bulk one, and an index that starts from 0 in each round. A round is the number of blocks of transfers
// that had been ratified, so a relay needs no counter on disk.
//
// Relays speak of slots, and not of digests. An honest relay signs one batch for a slot. If another signs several, any
// of them fills it, so there is no fork to prove or to punish.
type Slot uint64

const (
	// noSlot is that of a batch which its batcher has not signed. A block may name it, but none need.
	noSlot = ^Slot(0)

	bulkBit  = 1 << 7
	maxRound = 1<<39 - 1
)

// NewSlot puts a slot together. The index must be below 128.
func NewSlot(round uint64, relay stake.Index, isBulk bool, index int) Slot {
	slot := Slot(round<<24 | uint64(relay)<<8 | uint64(index))
	if isBulk {
		slot |= bulkBit
	}
	return slot
}

// RoundAfter returns the round that a ratified height begins, or continues.
func RoundAfter(height uint64) uint64 { return (height + 1) / 2 }

func (s Slot) round() uint64      { return uint64(s >> 24) }
func (s Slot) relay() stake.Index { return stake.Index(uint16(s >> 8)) }
func (s Slot) isBulk() bool       { return s&bulkBit != 0 }
func (s Slot) index() int         { return int(s & (bulkBit - 1)) }
func (s Slot) lane() laneID       { return laneID{s.relay(), s.isBulk()} }

// Serial is what a batch in this slot has beside its batcher.
func (s Slot) Serial() uint64 { return s.round()<<8 | uint64(uint8(s)) }

// A laneID names one of a relay's two lanes.
type laneID struct {
	relay  stake.Index
	isBulk bool
}

// claimedSlot returns the slot that a batch says that it has. Its signature has yet to be checked.
func (b *Batch) claimedSlot() Slot {
	if !b.isSigned || b.serial>>8 > maxRound || b.Batcher >= stake.MaxValidators {
		return noSlot
	}
	return Slot(b.serial>>8<<24 | uint64(b.Batcher)<<8 | b.serial&0xff)
}

// WithSignature adds its batcher's signature to an encoded batch that has none.
func WithSignature(data []byte, chainID chain.Hash, sign func(message []byte) []byte) []byte {
	size := len(Unsigned(data))
	out := slices.Concat(data[:size], make([]byte, ed25519.SignatureSize), data[size:])
	binary.BigEndian.PutUint32(out, uint32(size+ed25519.SignatureSize))
	copy(out[size:], sign(batchStatement(chainID, sha256.Sum256(out[:size]))))
	return out
}

func batchStatement(chainID, signed chain.Hash) []byte {
	return slices.Concat([]byte("tidewater/batch\x00"), chainID[:], signed[:])
}

// signatureOf takes a batch that claims a slot.
func (s *surroundings) signatureOf(b *Batch) Signature {
	return Signature{b.Batcher, batchStatement(s.Network.ID, b.signedHash), b.Data[len(b.Data)-ed25519.SignatureSize:]}
}

// provenSlot returns a batch's slot if its batcher has signed it, and otherwise noSlot.
func (s *surroundings) provenSlot(b *Batch) Slot {
	if slot := b.claimedSlot(); slot != noSlot && s.Roster.Verify(s.signatureOf(b)) {
		return slot
	}
	return noSlot
}

// proveTogether returns a provenSlot that checks all of some batches at once, when it is first asked about one of them.
// A forwarder's message has a whole group's. If any is wrong, each is checked alone when its turn comes.
func (s *surroundings) proveTogether(batches []*Batch) func(*Batch) Slot {
	allSigned := sync.OnceValue(func() bool {
		var signatures []Signature
		for _, b := range batches {
			if b.claimedSlot() != noSlot {
				signatures = append(signatures, s.signatureOf(b))
			}
		}
		return len(signatures) > 1 && s.Roster.Verify(signatures...)
	})
	return func(b *Batch) Slot {
		if slices.Contains(batches, b) && allSigned() {
			return b.claimedSlot()
		}
		return s.provenSlot(b)
	}
}
