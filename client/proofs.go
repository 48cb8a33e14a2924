package client

import (
	"bytes"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Each relay has its own proof that a block is final, with other signers, and each takes milliseconds to verify. One is
// enough, so knownProofs has the first that came for each recent block stand in for the rest.
type knownProofs struct {
	mutex    sync.Mutex
	byHeight [512]knownProof
}

type knownProof struct {
	header   chain.Header
	results  chain.Results
	finality []byte
}

// maxKnownProof keeps a liar's long proof from holding up the other relays' receipts.
const maxKnownProof = 16 << 10

// inPlaceOf returns a proof that claims the same as finality. Unless that is finality itself, it has been verified.
func (k *knownProofs) inPlaceOf(finality []byte, verifier *receipt.Verifier) []byte {
	r := wire.NewReader(finality[:min(len(finality), maxKnownProof)])
	claim := chain.ReadFinality(r)
	if r.Finish() != nil {
		return finality
	}
	own := knownProof{*claim.Header(), claim.Results(), finality}
	first := k.swapUnless(own, func(kept knownProof) bool { return kept.header == own.header && kept.results == own.results })
	if bytes.Equal(first, finality) {
		return finality
	}
	if _, err := verifier.VerifyBlock(first); err == nil {
		return first
	}
	return k.swapUnless(own, func(knownProof) bool { return false })
}

// swapUnless keeps a proof, unless the one in its place will do. It returns whichever is kept.
func (k *knownProofs) swapUnless(next knownProof, willDo func(knownProof) bool) []byte {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	kept := &k.byHeight[next.header.Height%uint64(len(k.byHeight))]
	if !willDo(*kept) {
		*kept = next
	}
	return kept.finality
}

// witnessedBlocks are those that the client verified when they were new. Their table was in force then, since none signs
// a block that is dated after its retirement. So they stay true, whoever has that table's keys later.
type witnessedBlocks struct {
	mutex    sync.Mutex
	byHeight [4096]genesis.Hash
}

// witness notes a block that is new, and of the table in force. To a slow clock an old block looks new, so a block from the
// future ends the trust in all that came before it.
func (c *Client) witness(block *receipt.Block, now time.Time) {
	switch {
	case int64(block.Time) > now.UnixMilli()+int64(c.network.Parameters.ClockTolerance):
		c.refs.witnessed.forget()
	case block.Electorate.Epoch() >= c.table.Number && c.isOfThePresent(block, now.UnixMilli()):
		c.refs.witnessed.add(block)
	}
}

func (w *witnessedBlocks) forget() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	clear(w.byHeight[:])
}

func (w *witnessedBlocks) add(block *receipt.Block) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.byHeight[block.Height%uint64(len(w.byHeight))] = block.Digest()
}

func (w *witnessedBlocks) has(block *receipt.Block) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.byHeight[block.Height%uint64(len(w.byHeight))] == block.Digest()
}
