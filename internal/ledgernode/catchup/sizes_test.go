package catchup

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Honest data that is just over or just under a limit must not look like a lie.

// returnsUnharmed has an empty archive fetch the whole chain from one peer: by a snapshot sync and repairs if there is a checkpoint, or else block by block.
func (c *cluster) returnsUnharmed() {
	c.Helper()
	server, returning := c.nodes[0], c.nodes[3]
	c.follow(len(c.finals), server)
	if server.Replica.Offered() > 0 {
		returning.forgetOpening()
	}
	must.Succeed(c, c.catchUp(returning))
	returning.awaitSignatures()
	for height := uint64(1); height <= returning.height(); height++ {
		if !bytes.Equal(must.Get(returning.Replica.StoredOutcomes(height)), must.Get(server.Replica.StoredOutcomes(height))) {
			c.Errorf("the outcomes of height %d differ", height)
		}
	}
	if returning.banned.Len() > 0 {
		c.Error("it has banned an honest peer")
	}
}

// scheduled makes trades that are due at a time. Their refs take 20 bytes each, and padding more in all.
func scheduled(count, padding int, due int64) (encoded [][]byte) {
	own := instruction.Account{ID: "0"}
	for i := range count {
		ref := fmt.Sprintf("%0*d", 20+(padding+i)/count, i)
		encoded = append(encoded, append(ledgertest.Body(instruction.Instruction{
			Kind: instruction.FOP, Ref: ref, Expiry: 1 << 42, From: own, To: own, ISIN: ledgertest.Bonds[0], Quantity: 1, Schedule: instruction.Schedule{Due: due},
		}, nil), make([]byte, 64)...))
	}
	return encoded
}

// dueTogether adds blocks of trades that all settle in the next closing block, whose record then holds their bodies. It returns that height.
func (c *cluster) dueTogether(trades, padding int) uint64 {
	encoded := scheduled(trades, padding, int64(c.author.Replica.Final().Time)+3*int64(c.network.Parameters.BlockInterval))
	c.extend(encoded[:trades/2])
	c.extend(encoded[trades/2:])
	c.extend(nil)
	c.extend(nil)
	return uint64(len(c.finals))
}

// Each of these makes a chain, and returns the size of something in it. That is under a full answer, and grows by about a byte for each
// of padding. A chain of six blocks has a checkpoint to fetch. Of a block's hundred batches, an answer is to be full with all but the last.
var growingWithPadding = map[string]func(c *cluster, padding int) int{
	"a record": func(c *cluster, padding int) int {
		record := must.Get(c.author.Replica.StoredOutcomes(c.dueTogether(12_500, padding)))
		c.extendTo(6)
		return len(record) - len(replica.Summary{}.Append(nil))
	},
	"the batches of an answer": func(c *cluster, padding int) int {
		c.extend(scheduled(14_000, padding, 0))
		return sizeOfAnswer(c.batches[0][:99], mempool.Unsigned)
	},
	"the signed batches of an answer": func(c *cluster, padding int) int {
		c.extend(scheduled(7_000, padding, 0))
		c.extendTo(6)
		return sizeOfAnswer(c.batches[0][:99], bytes.Clone)
	},
}

func sizeOfAnswer(batches [][]byte, form func([]byte) []byte) (size int) {
	for _, batch := range batches {
		size += len(wire.AppendBytes(nil, form(batch)))
	}
	return size
}

func (c *cluster) extendTo(height int) {
	for len(c.finals) < height {
		c.extend(nil)
	}
}

func TestSizesAroundAFullAnswer(t *testing.T) {
	for name, build := range growingWithPadding {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			padding := 0
			for size := fullAnswer - 1; size <= fullAnswer+1; size, padding = size+1, padding+1 {
				c := foundCluster(t, 4, archive, 4)
				for tries, got := 0, build(c, padding); got != size; tries, got = tries+1, build(c, padding) {
					if padding += size - got; padding < 0 || tries == 8 {
						t.Fatalf("it has %d bytes, and can't be made to have %d", got, size)
					}
					c = foundCluster(t, 4, archive, 4)
				}
				c.returnsUnharmed()
			}
		})
	}
}

func TestCountsOfBlocksAroundAFullListing(t *testing.T) {
	t.Parallel()
	for _, boundary := range []int{maxBlocksPerAnswer, maxReplayBlocks, maxHeightsAhead} {
		for count := boundary - 1; count <= boundary+1; count++ {
			c := foundCluster(t, 4, keeping, never)
			c.extendTo(count)
			c.returnsUnharmed()
		}
	}
}

// A piece ends with the row that takes it to a size, so it can be a row larger than that.
func TestAPieceOfTheLargestRowsIsFetched(t *testing.T) {
	t.Parallel()
	c := foundCluster(t, 4, archive, 4)
	c.extend(scheduled(19_000, 19_000*(instruction.MaxRefLength-20), int64(c.network.Origin.Time)+86_400_000))
	c.extendTo(6)
	c.returnsUnharmed()
	if !slices.ContainsFunc(c.nodes[3].Store.Needs(4), func(hash chain.Hash) bool { return len(must.Get(c.nodes[3].Store.Piece(hash))) >= rowlog.PieceSize }) {
		t.Error("no piece was full")
	}
}
