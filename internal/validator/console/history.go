package console

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

const (
	// maxFinal is ten minutes of heights, at two in each 2 s interval, so that whoever comes to look after an incident still sees it.
	maxFinal    = 600
	maxAttested = 32
)

// Measures are what a node sees of a block as it becomes final.
type Measures struct {
	Outcomes     int
	StakePresent uint64
	// The waits run from a batch reaching this node until now. They are zero for a block without instructions.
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
	Replaced     []uint32 `json:"replaced,omitempty"`
	FinalAt      int64    `json:"final_at_ms"`
	Outcomes     int      `json:"outcomes"`
	StakePresent uint64   `json:"stake_present,string"`
	LongestWait  int64    `json:"longest_wait_ms"`
	MeanWait     int64    `json:"mean_wait_ms"`
}

// history holds the newest blocks, oldest first. Those that the node fetched in bulk are not among them.
type history struct {
	mutex    sync.Mutex
	attested []attestedBlock
	final    []finalBlock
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
func (h *history) Finalized(header chain.Header, measures Measures) {
	block := finalBlock{
		attestedBlock: attestedBlock{header.Height, header.Iteration, header.Hash()},
		FinalAt:       time.Now().UnixMilli(), Outcomes: measures.Outcomes, StakePresent: measures.StakePresent,
		LongestWait: measures.LongestWait.Milliseconds(), MeanWait: measures.MeanWait.Milliseconds(),
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, rival := range h.attested {
		if rival.Height == block.Height && rival.Hash != block.Hash {
			block.Replaced = append(block.Replaced, rival.Iteration)
		}
	}
	h.attested = slices.DeleteFunc(h.attested, func(old attestedBlock) bool { return old.Height <= block.Height })
	h.final = append(newest(h.final, maxFinal-1), block)
}

func newest[Block any](blocks []Block, count int) []Block { return blocks[max(0, len(blocks)-count):] }

func (h *history) blocks(after uint64) ([]attestedBlock, []finalBlock) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.attested), slices.DeleteFunc(slices.Clone(h.final), func(old finalBlock) bool { return old.Height <= after })
}
