package consensus

import (
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// benchDelay is the number of heights after a failure by which every
	// validator has seen it final, so that they all bench its proposer together.
	benchDelay = 3
	// A proposer sits out firstBench heights, twice as many after each further
	// failure, and longestBench at most.
	firstBench   = 8
	longestBench = 128
)

// benched remembers the proposers whose sequential iteration lost to a higher
// one. For a growing while theirs fail at once and get no committee votes, so one
// that checks in and then stays silent, censors or plays for time can't do it
// often. Emergency mode ignores the bench, so it can never stop the chain.
type benched map[stake.Index]bench

type bench struct{ from, heights uint64 }

func (b bench) covers(height uint64) bool { return height >= b.from && height < b.from+b.heights }

func (c *Core) isBenched(iteration uint32) bool {
	parameters := c.network.Parameters
	return parameters.RollCall && iteration < parameters.SequentialIterations &&
		c.benched[c.network.Proposer(c.height.number, iteration)].covers(c.height.number)
}

// judgeProposers learns from a final block. An emergency block blames nobody: it
// shows that the network was at fault.
func (c *Core) judgeProposers(block *chain.Block) {
	if c.network.Wave(block.Iteration) > 0 || c.network.IsEmergency(block.Iteration) {
		return
	}
	for iteration := range min(block.Iteration, c.network.Parameters.SequentialIterations) {
		proposer := c.network.Proposer(block.Height, iteration)
		if last := c.benched[proposer]; block.Height >= last.from+last.heights {
			c.benched[proposer] = bench{block.Height + benchDelay, min(max(firstBench, 2*last.heights), longestBench)}
		}
	}
	delete(c.benched, c.network.Proposer(block.Height, block.Iteration))
}
