package console

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// maxFinal is ten minutes of heights, at two in each 2 s interval, so that whoever comes to look after an incident still sees it.
	maxFinal    = 600
	maxAttested = 32
	// maxProven is how many blocks are kept with their certificates. A leaf can't read older blocks from its disk, so
	// it shows only these.
	maxProven = 64
)

// Measures are what a node sees of a block as it becomes final. A leaf has none.
type Measures struct {
	Settled, Refused int
	// Present is who answered the last roll call.
	Present stake.Set
	// LongestWait and MeanWait measure the time from when the block's batches reached this node until the block became
	// final. They are zero for a block without instructions.
	LongestWait, MeanWait time.Duration
}

type attestedBlock struct {
	Height    uint64     `json:"height"`
	Iteration uint32     `json:"iteration"`
	Hash      chain.Hash `json:"hash"`
}

type finalBlock struct {
	attestedBlock
	// Replaced lists the other iterations of this height that the node had reported as attested.
	Replaced []uint32 `json:"replaced,omitempty"`
	// Proposer is nil for a closing or emergency block.
	Proposer *stake.Index `json:"proposer,omitempty"`
	FinalAt  int64        `json:"final_at_ms"`
	Settled  int          `json:"settled"`
	Refused  int          `json:"refused"`
	// SharePresent is the share of stake that answered the last roll call, by the table that was in force then.
	SharePresent float64 `json:"share_present"`
	LongestWait  int64   `json:"longest_wait_ms"`
	MeanWait     int64   `json:"mean_wait_ms"`
	present      stake.Set
	table        *stake.Table
}

// history holds the newest blocks, oldest first. Blocks that the node fetched in bulk, while catching up, are not among
// them.
type history struct {
	mutex    sync.Mutex
	attested []attestedBlock
	final    []finalBlock
	proven   []chain.FinalBlock
}

// Attested records that this very block has an attestation.
func (h *history) Attested(statement chain.Statement) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	block := attestedBlock{statement.Height, statement.Iteration, statement.Block}
	if last := len(h.final) - 1; (last < 0 || block.Height > h.final[last].Height) && !slices.Contains(h.attested, block) {
		h.attested = append(newest(h.attested, maxAttested-1), block)
	}
}

// Finalized records that a block has just become final on disk.
func (c *Console) Finalized(final chain.FinalBlock, measures Measures) {
	table := c.epochs.Current().Table
	block := finalBlock{
		attestedBlock: attestedBlock{final.Height, final.Iteration, final.Hash()}, Proposer: proposerOf(c.node.Network, final.Block),
		FinalAt: time.Now().UnixMilli(), Settled: measures.Settled, Refused: measures.Refused,
		SharePresent: float64(table.Sum(measures.Present)) / float64(table.Total()), present: measures.Present, table: table,
		LongestWait: measures.LongestWait.Milliseconds(), MeanWait: measures.MeanWait.Milliseconds(),
	}
	c.add(block, final)
	c.hashes.addNewest(block.Height, block.Hash)
}

func (h *history) add(block finalBlock, proven chain.FinalBlock) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, rival := range h.attested {
		if rival.Height == block.Height && rival.Hash != block.Hash {
			block.Replaced = append(block.Replaced, rival.Iteration)
		}
	}
	h.attested = slices.DeleteFunc(h.attested, func(old attestedBlock) bool { return old.Height <= block.Height })
	h.final = append(newest(h.final, maxFinal-1), block)
	h.proven = append(newest(h.proven, maxProven-1), proven)
}

func newest[Block any](blocks []Block, count int) []Block { return blocks[max(0, len(blocks)-count):] }

func (h *history) blocks(after uint64) ([]attestedBlock, []finalBlock) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.attested), slices.DeleteFunc(slices.Clone(h.final), func(old finalBlock) bool { return old.Height <= after })
}

func (h *history) provenAt(height uint64) (chain.FinalBlock, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	at := slices.IndexFunc(h.proven, func(block chain.FinalBlock) bool { return block.Height == height })
	if at < 0 {
		return chain.FinalBlock{}, false
	}
	return h.proven[at], true
}
