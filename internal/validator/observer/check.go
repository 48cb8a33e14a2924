package observer

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
)

var errHalted = errors.New("this observer has halted")

// apply checks a block that has a true proof of finality, and makes it final here. Streams deliver
// in order from the observer's own height, so it is the next block or a copy of an earlier one.
// A quorum has signed all that can be wrong with it, so whatever is wrong is an alarm.
func (o *Observer) apply(block *wholeBlock) error {
	o.applying.Lock()
	defer o.applying.Unlock()
	if o.Alarm() != "" {
		return errHalted
	}
	if block.Height <= o.replica.Final().Height {
		if own, err := o.replica.Block(block.Height); err == nil && own.Header != block.Header {
			return o.raiseAlarm(block, errors.New("another block of this height is final too"))
		}
		return nil
	}
	if fault := o.check(block); fault != nil {
		return o.raiseAlarm(block, fault)
	}
	if err := o.keepHandover(block.Finality); err != nil {
		return err
	}
	_, err := o.replica.Execute(block.Block, block.batches)
	if err == nil {
		err = o.replica.Finalize(block.FinalBlock) // It compares the results before it shows them.
	}
	if errors.Is(err, replica.ErrDiverged) {
		return o.raiseAlarm(block, err)
	}
	if err != nil {
		return err
	}
	o.checks.forget(block.Height)
	o.announce(block)
	return o.followRoster()
}

// check looks at all but the results of executing the block.
func (o *Observer) check(block *wholeBlock) error {
	switch parent := o.replica.Final(); {
	case block.Parent != parent.Hash():
		return errors.New("it does not follow the final block before it")
	case block.Results != o.replica.Results():
		return fmt.Errorf("it gives its parent the results %+v, and here they are %+v", block.Results, o.replica.Results())
	case block.Time < parent.Time:
		return errors.New("its time is before its parent's")
	}
	for _, batch := range block.batches {
		if fault := o.checks.verdict(batch, block.Height); fault != nil {
			return fmt.Errorf("batch %v: %w", batch.Digest, fault)
		}
	}
	return o.checkElectorate(block)
}

func (o *Observer) announce(block *wholeBlock) {
	final := ledgernode.Final{FinalBlock: block.FinalBlock, Fetched: !o.noteBlock(block)}
	if !final.Fetched {
		o.relays.forgive()
	}
	if outcomes, err := o.replica.Outcomes(block.Height); err == nil && outcomes.Len() > 0 { // Only the console and the metrics show it.
		final.Outcomes, final.LongestWait = outcomes.Tally(), time.Since(block.arrivedAt)
		final.MeanWait = final.LongestWait
	}
	o.config.Finalized(final)
}

// raiseAlarm halts the observer, and returns why it can't go on.
func (o *Observer) raiseAlarm(block *wholeBlock, fault error) error {
	reason := fmt.Sprintf("final block %d.%d (%v): %v", block.Height, block.Iteration, block.Hash(), fault)
	o.mutex.Lock()
	o.alarm = reason
	o.mutex.Unlock()
	o.config.Log.Error("ALARM: a final block is false, and this observer has halted", "reason", reason)
	defer close(o.halted)
	if err := ledgernode.WriteAlarm(o.config.Files, o.config.Data, reason); err != nil {
		return err
	}
	return errHalted
}

// signatureChecks has each batch checked once, on any free processor, as soon as any relay has sent it.
// A batch's digest covers its signatures, so all copies are alike.
type signatureChecks struct {
	verifier replica.Verifier
	running  sync.WaitGroup
	mutex    sync.Mutex
	byDigest map[chain.Hash]*signatureCheck
}

type signatureCheck struct {
	// height is the lowest that its block can have. It has that or the next.
	height uint64
	done   chan struct{}
	fault  error
}

func (c *signatureChecks) start(batch *mempool.Batch, height uint64) *signatureCheck {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	check := c.byDigest[batch.Digest]
	if check == nil {
		check = &signatureCheck{height: height, done: make(chan struct{})}
		c.byDigest[batch.Digest] = check
		c.running.Go(func() {
			check.fault = c.verify(batch)
			close(check.done)
		})
	}
	return check
}

// verdict is for when the block's parent is final. An earlier check that failed may only have lacked a key that the parent brought in.
func (c *signatureChecks) verdict(batch *mempool.Batch, height uint64) error {
	check := c.start(batch, height)
	<-check.done
	if check.fault == nil {
		return nil
	}
	return c.verify(batch)
}

func (c *signatureChecks) verify(batch *mempool.Batch) error {
	toCheck, err := batch.ToCheck()
	if err != nil {
		return err
	}
	return c.verifier.VerifyAll(toCheck)
}

func (c *signatureChecks) forget(final uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.byDigest, func(_ chain.Hash, check *signatureCheck) bool { return check.height < final })
}
