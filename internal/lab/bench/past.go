package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-clearing/tidewater/receipt"
)

const (
	// spentAtOnce is how many of a machine's spent refs may await their receipts: enough to fill a few blocks.
	spentAtOnce = 100_000
	// spendingPatience is how long the spending may go without a receipt.
	spendingPatience = time.Minute
)

// spendRefs gives the ledger a past before the load starts, so that its memory of refs is full. Each member uses an
// equal part of SpentRefs, on instructions that move nothing, and in its own style: random or counted.
func (d *desk) spendRefs(ctx context.Context) error {
	if d.SpentRefs == 0 || d.joinsLate() {
		return nil
	}
	each, began := d.SpentRefs/max(1, len(d.randomRefs)), time.Now()
	d.display.say("spending %d refs of each member", each)
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	stuck := time.AfterFunc(spendingPatience, func() { fail(fmt.Errorf("no receipt in %v", spendingPatience)) })
	defer stuck.Stop()
	room := semaphore.NewWeighted(spentAtOnce)
	done := func(_ *receipt.Ending, err error) {
		if err != nil {
			fail(err)
		}
		stuck.Reset(spendingPatience)
		room.Release(1)
	}
	for count := 0; count < each && ctx.Err() == nil; count++ {
		for member, number := range d.senderOf {
			if room.Acquire(ctx, 1) != nil {
				break
			}
			in := d.named(overdraftOf(member), spentRef(d.randomRefs[member], began, count))
			d.submit(ctx, d.senders[number].Client, &in, done)
		}
	}
	if room.Acquire(ctx, spentAtOnce) != nil {
		return fmt.Errorf("spending refs: %w", context.Cause(ctx))
	}
	d.display.say("spent them in %v", time.Since(began).Round(time.Second))
	return nil
}

// spentRef makes a ref that no row has, and no earlier run has spent.
func spentRef(random bool, began time.Time, count int) string {
	if random {
		return fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64())
	}
	return fmt.Sprintf("past-%d%09d", began.Unix(), count)
}
