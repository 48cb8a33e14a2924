// Package mempool spreads instructions ahead of the proposals that order them.
//
// An instruction enters at any node. That node offers it to a batcher (a leaf
// does so through a relay), the batcher sends its batch to every relay, and
// each relay checks the signatures and feeds the batch, without them, to its
// leaves. A block then only names batches by digest, so parallel iterations
// cost almost nothing and a dead proposer loses nothing.
//
// Every hop may lose messages, and three things make up for that. The entry
// node keeps an instruction until it is in a final block, and offers it again
// when it must. Relays gossip what they hold, so a batch that one honest relay
// has reaches all. And whoever lacks a batch that a block names fetches it.
//
// The rules live in state, which has no goroutines, clock or I/O of its own.
// Pool gives it those. In the order in which an instruction meets them:
//
//	entry, offer, route   what entered here, and getting it to a batcher
//	turns                 keeping one member's flood out of the others' way
//	cutter                making batches, in time for the next proposer
//	intake, shelf         checking, storing and holding them
//	audience, feed        from a relay to its leaves
//	proposer              what a leaf needs before it proposes
//	block, retire         choosing and judging a block's contents; forgetting them
//	gossip, fetch, serve  repairing losses
//	contact               noticing that a peer has failed
package mempool

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const (
	// MaxSize bounds a batch with its signatures, so that checking one takes about 20 ms.
	MaxSize = 128 << 10
	// maxItemBytes is the room for items in a batch or an offer, each counted by itemSize.
	maxItemBytes = MaxSize - 64
	// minItemSize is that of the shortest body, a Suspend's. It keeps the decoded form
	// of a hostile batch from being many times larger than its bytes.
	minItemSize = 9
	// nonceTag starts an item that is a nonce. No instruction starts with it.
	nonceTag = 0
)

var errWrongSignatures = errors.New("these are not the batch's signatures")

// A Nonce is a returning validator's random number. Seeing it in a ratified
// block proves to that validator that the block is fresh.
type Nonce = [16]byte

// A Batch is a list of items, each an instruction or a nonce. It is never modified.
//
// Desks' signatures are two-thirds of the bytes, and only relays check them. So
// they stand apart, at the end, and the rest holds their hash: a batch has the
// same digest signed, as relays need it, and bare, as everyone else does.
type Batch struct {
	// Digest is the SHA-256 of Data, which is the bare batch.
	Digest chain.Hash
	Data   []byte
	// Size counts the signatures, here or not, so that all agree on a block's size.
	Size int
	// Batcher is only a claim, since nothing proves it.
	Batcher stake.Index
	// Bodies are its instructions without their signatures. Decode doesn't look inside them.
	Bodies [][]byte
	Nonces []Nonce

	signatures []byte
}

// Encode makes a signed batch of items. The batcher and serial serve to give the
// same items a new digest when they are batched again.
func Encode(batcher stake.Index, serial uint64, items [][]byte) []byte {
	return appendBatch(nil, batcher, serial, items)
}

func appendBatch(out []byte, batcher stake.Index, serial uint64, items [][]byte) []byte {
	bodies, signatures := make([][]byte, len(items)), make([]byte, 0, 128*len(items))
	for i, item := range items {
		var own []byte
		if bodies[i], own = split(item); !isNonce(item) {
			signatures = wire.AppendBytes(signatures, own)
		}
	}
	start, hash := len(out), sha256.Sum256(signatures)
	out = binary.BigEndian.AppendUint32(out, 0)
	out = binary.BigEndian.AppendUint32(out, uint32(len(signatures)))
	out = binary.BigEndian.AppendUint32(append(out, hash[:]...), uint32(batcher))
	out = appendItems(binary.BigEndian.AppendUint64(out, serial), bodies)
	binary.BigEndian.PutUint32(out[start:], uint32(len(out)-start))
	return append(out, signatures...)
}

// Bare returns an encoded batch without its signatures.
func Bare(data []byte) []byte {
	size := wire.NewReader(data).Uint32()
	return data[:min(uint64(size), uint64(len(data)))]
}

// Decode reads a batch, signed or bare, which then shares data.
func Decode(data []byte) (*Batch, error) {
	bare := Bare(data)
	r := wire.NewReader(bare)
	bareSize, signaturesSize, hash := uint64(r.Uint32()), uint64(r.Uint32()), chain.ReadHash(r)
	if bareSize != uint64(len(bare)) || bareSize+signaturesSize > MaxSize {
		return nil, fmt.Errorf("a batch is cut short, or over the limit of %d bytes", MaxSize)
	}
	b := &Batch{Data: bare, Size: int(bareSize + signaturesSize), Batcher: stake.Index(r.Uint32()), signatures: data[len(bare):]}
	r.Uint64()
	b.takeItems(readItems(r))
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("batch: %w", err)
	}
	if len(b.signatures) > 0 && (!b.signed() || sha256.Sum256(b.signatures) != hash || !b.signaturesFit()) {
		return nil, errWrongSignatures
	}
	b.Digest = sha256.Sum256(bare)
	return b, nil
}

func (b *Batch) takeItems(items [][]byte) {
	b.Bodies = items[:0]
	for _, item := range items {
		if isNonce(item) {
			b.Nonces = append(b.Nonces, Nonce(item[1:]))
		} else {
			b.Bodies = append(b.Bodies, item)
		}
	}
}

func (b *Batch) signed() bool { return len(b.Data)+len(b.signatures) == b.Size }

// signaturesFit reports whether there is an entry for each instruction, and no padding.
func (b *Batch) signaturesFit() bool {
	r := wire.NewReader(b.signatures)
	for range b.Bodies {
		r.Bytes(instruction.MaxSize)
	}
	return r.Finish() == nil
}

// items yields each instruction's body and its signatures, if they are here. Then
// it yields the nonces as items.
func (b *Batch) items(yield func(body, signatures []byte) bool) {
	r := wire.NewReader(b.signatures)
	for _, body := range b.Bodies {
		if !yield(body, r.Bytes(instruction.MaxSize)) {
			return
		}
	}
	for _, nonce := range b.Nonces {
		if !yield(nonceItem(nonce), nil) {
			return
		}
	}
}

// Whole puts a signed batch's instructions together again. A batcher that split
// one in the wrong place gains nothing: no other part of it reads as a body.
func (b *Batch) Whole() [][]byte {
	whole, buffer := make([][]byte, 0, len(b.Bodies)), make([]byte, 0, b.Size)
	for body, signatures := range b.items {
		if !isNonce(body) {
			start := len(buffer)
			buffer = append(append(buffer, body...), signatures...)
			whole = append(whole, buffer[start:len(buffer):len(buffer)])
		}
	}
	return whole
}

func split(item []byte) (body, signatures []byte) {
	if isNonce(item) {
		return item, nil
	}
	return instruction.Split(item)
}

func nonceItem(nonce Nonce) []byte { return append([]byte{nonceTag}, nonce[:]...) }

func isNonce(item []byte) bool { return len(item) == 1+len(Nonce{}) && item[0] == nonceTag }

// itemSize is the most that an item takes, with a length before each of its parts.
func itemSize(item []byte) int { return len(item) + 4 }

// fitting returns how many of the first items fit in one batch or offer.
func fitting(items [][]byte) int {
	size := 0
	for count, item := range items {
		if size += itemSize(item); size > maxItemBytes {
			return count
		}
	}
	return len(items)
}

func appendItems(out []byte, items [][]byte) []byte {
	out = binary.AppendUvarint(out, uint64(len(items)))
	for _, item := range items {
		out = wire.AppendBytes(out, item)
	}
	return out
}

func readItems(r *wire.Reader) [][]byte {
	items := make([][]byte, r.Count(min(r.Remaining(), MaxSize)/minItemSize))
	for i := range items {
		if items[i] = r.Bytes(instruction.MaxSize); len(items[i]) < minItemSize {
			r.Fail("an item is too short")
			return nil
		}
	}
	return items
}
