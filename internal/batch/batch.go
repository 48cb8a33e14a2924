// Package batch spreads instructions ahead of the proposals that order them.
//
// An instruction enters at any node. That node offers it to a batcher (a leaf
// does so through a relay), the batcher sends its batch to every relay, and
// each relay checks the signatures and feeds the batch to its leaves. A block
// then only names batches by digest, so parallel iterations cost almost
// nothing and a dead proposer loses nothing.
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
//	cutter                making batches, in time for the next proposer
//	intake, shelf         checking, storing and holding them
//	audience, feed        from a relay to its leaves
//	block, retire         choosing and judging a block's contents; forgetting them
//	gossip, fetch, serve  repairing losses
//	contact               noticing that a peer has failed
package batch

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/chain"
	"github.com/tidewater-clearing/tidewater/internal/stake"
	"github.com/tidewater-clearing/tidewater/internal/wire"
)

const (
	// MaxSize bounds an encoded batch, so that checking one takes about 20 ms.
	MaxSize = 128 << 10
	// maxItemBytes is the room for items in a batch or an offer, each counted by itemSize.
	maxItemBytes = MaxSize - 32
	// minItemSize is that of a nonce. It keeps the decoded form of a hostile
	// batch from being many times larger than its bytes.
	minItemSize = 1 + len(Nonce{})
	// nonceTag starts an item that is a nonce. No instruction starts with it.
	nonceTag = 0
)

// A Nonce is a returning validator's random number. Seeing it in a ratified
// block proves to that validator that the block is fresh.
type Nonce = [16]byte

// A Batch is a list of items, each an instruction or a nonce. It is never
// modified, and its slices point into Data.
type Batch struct {
	// Digest is the SHA-256 of Data.
	Digest chain.Hash
	Data   []byte
	// Batcher is only a claim, since batches are not signed.
	Batcher stake.Index
	// Instructions are encoded, and Decode doesn't look inside them.
	Instructions [][]byte
	Nonces       []Nonce
}

// Encode makes a batch of items. The batcher and serial serve to give the same
// items a new digest when they are batched again.
func Encode(batcher stake.Index, serial uint64, items [][]byte) []byte {
	return appendBatch(nil, batcher, serial, items)
}

func appendBatch(out []byte, batcher stake.Index, serial uint64, items [][]byte) []byte {
	out = binary.BigEndian.AppendUint32(out, uint32(batcher))
	return appendItems(binary.BigEndian.AppendUint64(out, serial), items)
}

// Decode reads a batch, which then shares data.
func Decode(data []byte) (*Batch, error) {
	if len(data) > MaxSize {
		return nil, fmt.Errorf("a batch of %d bytes is over the limit of %d", len(data), MaxSize)
	}
	r := wire.NewReader(data)
	b := &Batch{Data: data, Batcher: stake.Index(r.Uint32())}
	r.Uint64()
	items := readItems(r)
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("batch: %w", err)
	}
	b.Instructions = items[:0]
	for _, item := range items {
		if isNonce(item) {
			b.Nonces = append(b.Nonces, Nonce(item[1:]))
		} else {
			b.Instructions = append(b.Instructions, item)
		}
	}
	b.Digest = sha256.Sum256(data)
	return b, nil
}

// items yields the instructions, then the nonces as items.
func (b *Batch) items(yield func([]byte) bool) {
	for _, item := range b.Instructions {
		if !yield(item) {
			return
		}
	}
	for _, nonce := range b.Nonces {
		if !yield(nonceItem(nonce)) {
			return
		}
	}
}

func nonceItem(nonce Nonce) []byte { return append([]byte{nonceTag}, nonce[:]...) }

func isNonce(item []byte) bool { return len(item) == minItemSize && item[0] == nonceTag }

// itemSize is the most that an item takes with its length before it.
func itemSize(item []byte) int { return len(item) + 2 }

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
