package bench

import (
	"context"
	"errors"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// heightsPerInterval counts a block of transfers and the block that closes it.
const heightsPerInterval = 2

// heightAt works out which block of transfers was the last to open by a time. Every machine should come to the same
// answer, so it counts block intervals forward from a block that has long been final on all of them. Only relays keep
// such old blocks. If no relay answers, it guesses.
func (r *run) heightAt(ctx context.Context, at workload.Millis) uint64 {
	const relaysToTry = 4
	var final uint64
	down := []int{}
	for _, watcher := range r.watched {
		final = max(final, watcher.finalHeight.Load())
		if !watcher.state().Running || watcher.returning() {
			down = append(down, watcher.number)
		}
	}
	relays := workload.Without(r.relays(r.inForce()), down)
	for _, relay := range relays[:min(len(relays), relaysToTry)] {
		if height, err := r.askHeightAt(ctx, relay, final, at); err == nil {
			return height
		}
	}
	guess := final | 1
	r.display.say("no relay says what the height is, so the roles are those after height %d", guess)
	return guess
}

func (r *run) askHeightAt(ctx context.Context, relay int, final uint64, at workload.Millis) (uint64, error) {
	const lookBack, networkTime = 32, 1500
	ctx, stop := context.WithTimeout(ctx, queryTime)
	defer stop()
	connection := r.client.Connect(r.network.Nodes([]int{relay})[0])
	defer connection.Close()
	listed, err := connection.Service().ListBlocks(ctx, &v1.ListBlocksRequest{FromHeight: max(final, lookBack+1) - lookBack, Limit: 2 * lookBack})
	if err != nil {
		return 0, err
	}
	var height uint64
	then, interval := r.timeOf(at).UnixMilli(), int64(r.chain.Parameters.BlockInterval)
	for _, proven := range listed.Blocks {
		age := then - proven.Block.GetTimeMs()
		if !chain.IsClosing(proven.Block.GetHeight()) && (height == 0 || age > 2*interval+networkTime) {
			height = proven.Block.GetHeight() + heightsPerInterval*uint64(max(0, age/interval))
		}
	}
	if height == 0 {
		return 0, errors.New("no block is final yet")
	}
	return height, nil
}
