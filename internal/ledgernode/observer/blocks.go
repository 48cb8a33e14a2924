package observer

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// apply hands a block with a true proof of finality to the ledger node, and returns once it is final there. Streams
// deliver blocks in order from the observer's own height, so this is either the next block or a copy of an earlier one.
// The proof covers everything in the block. So if anything in it is wrong, a quorum has signed a false block, and the
// observer raises its alarm.
func (o *Observer) apply(ctx context.Context, block *wholeBlock) error {
	o.applying.Lock()
	defer o.applying.Unlock()
	if ctx.Err() != nil { // The observer is stopping, and the ledger node may not have finished the previous block.
		return ctx.Err()
	}
	switch final := o.replica.Final(); {
	case block.Height <= final.Height:
		if own, err := o.replica.Block(block.Height); err == nil && own.Header != block.Header && o.history.First().AreCredible(block.Seal()) {
			return o.haltForConflict(ctx, own, block.FinalBlock)
		}
		return nil
	case block.Parent != final.Hash():
		return o.haltForConflict(ctx, final, block.FinalBlock)
	}
	for _, batch := range block.batches {
		o.checks.start(batch, block.Height)
	}
	for _, batch := range block.batches {
		if fault := o.checks.verdict(batch, block.Height); fault != nil {
			return o.raiseAlarm(ctx, block.Block, fmt.Errorf("batch %v: %w", batch.Digest, fault))
		}
	}
	if err := o.keepHandover(block.Finality); err != nil {
		return err
	}
	if err := o.makeFinal(ctx, block); err != nil {
		return err
	}
	o.checks.forget(block.Height)
	return o.followRoster()
}

func (o *Observer) makeFinal(ctx context.Context, block *wholeBlock) error {
	caughtUp, done := o.noteBlock(block), make(chan struct{})
	if caughtUp {
		o.relays.forgive()
	}
	proven := &ledgernode.Proven{FinalBlock: block.FinalBlock, Contents: block.batches, ArrivedAt: block.arrivedAt, Fetched: !caughtUp, Done: func() { close(done) }}
	o.config.OnLoop(func(now time.Time) {
		o.tell(now)
		o.node.TakeProven(now, proven)
	})
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// raiseAlarm tells the ledger node that a final block is false. It returns only once the observer has been told to
// stop, so that no other block is applied meanwhile.
func (o *Observer) raiseAlarm(ctx context.Context, block *chain.Block, fault error) error {
	o.config.OnLoop(func(now time.Time) { o.node.FoundFalse(now, block, fault) })
	<-ctx.Done()
	return ctx.Err()
}

// signatureChecks checks the desks' signatures in each batch once, on any free processor, as soon as any relay has sent
// it. A batch's digest covers its signatures, so all copies are alike.
type signatureChecks struct {
	verifier replica.Verifier
	running  sync.WaitGroup
	mutex    sync.Mutex
	byDigest map[chain.Hash]*signatureCheck
	// bytes is what the checks in byDigest count for: see maxEarlyBytes.
	bytes int
}

// maxEarlyBytes bounds the batches that are checked before a final block names them, each with checkBytes for its check.
// Checks are forgotten only as blocks become final, so in a stall a liar could otherwise add to them for ever.
const maxEarlyBytes, checkBytes = 32 << 20, 1 << 10

type signatureCheck struct {
	// height is the height that the stream was waiting for when the batch arrived. The batch's block has that height or
	// the next.
	height uint64
	bytes  int
	done   chan struct{}
	fault  error
}

// startEarly starts the check of a batch that may be in no block, if there is room. If not, the check waits for the block.
func (c *signatureChecks) startEarly(batch *mempool.Batch, height uint64) {
	c.mutex.Lock()
	hasRoom := c.bytes < maxEarlyBytes
	c.mutex.Unlock()
	if hasRoom {
		c.start(batch, height)
	}
}

func (c *signatureChecks) start(batch *mempool.Batch, height uint64) *signatureCheck {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	check := c.byDigest[batch.Digest]
	if check == nil {
		check = &signatureCheck{height: height, bytes: int(batch.Size) + checkBytes, done: make(chan struct{})}
		c.byDigest[batch.Digest], c.bytes = check, c.bytes+check.bytes
		c.running.Go(func() {
			check.fault = c.verify(batch)
			close(check.done)
		})
	}
	return check
}

// verdict returns what is wrong with a batch's signatures, or nil. Call it once the block's parent is final. If the
// check that was started on arrival failed, verdict checks again, since the signer's key may have entered the ledger
// only with the parent.
func (c *signatureChecks) verdict(batch *mempool.Batch, height uint64) error {
	check := c.start(batch, height)
	<-check.done
	if check.fault == nil {
		return nil
	}
	return c.verify(batch)
}

func (c *signatureChecks) verify(batch *mempool.Batch) error {
	opened, err := batch.Open()
	if err != nil {
		return err
	}
	return c.verifier.VerifyEnvelopes(opened...)
}

func (c *signatureChecks) forget(final uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for digest, check := range c.byDigest {
		if check.height < final {
			delete(c.byDigest, digest)
			c.bytes -= check.bytes
		}
	}
}
