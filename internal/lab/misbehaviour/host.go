package misbehaviour

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/api"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// A corruptHost answers consensus's questions about blocks' contents as the behaviour requires.
type corruptHost struct {
	consensus.Host
	attacker *attacker
}

func (h corruptHost) Select(branch []*chain.Block) []chain.Hash {
	switch a := h.attacker; a.plot().Behaviour {
	case workload.Censor:
		return h.fewest(branch)
	case workload.ForgeResults:
		return nil
	case workload.Stuff:
		return a.stuffing()
	case workload.Forge:
		return append(h.Host.Select(branch), a.forgedTransfer()...)
	}
	return h.Host.Select(branch)
}

// fewest returns as few of the oldest batches as honest relays will tolerate. They would
// refuse an empty block at once, and an honest proposer would take its place.
func (h corruptHost) fewest(branch []*chain.Block) []chain.Hash {
	waiting := h.Host.Select(branch)
	for count := range waiting {
		if !h.Host.Censors(&chain.Block{Batches: waiting[:count]}, branch, time.Now()) {
			h.attacker.count("left transfers out")
			return waiting[:count]
		}
	}
	return waiting
}

func (h corruptHost) Censors(candidate *chain.Block, branch []*chain.Block, heldBefore time.Time) bool {
	return !h.attacker.is(workload.Censor) && !h.attacker.is(workload.ForgeResults) && h.Host.Censors(candidate, branch, heldBefore)
}

// Full decides how soon the next height opens. A stuffer wants it late, and a liar in the roll
// call wants it too soon for a check-in, so that relays go by the roll.
func (h corruptHost) Full(block *chain.Block) bool {
	return h.attacker.is(workload.LieInRollCall) || !h.attacker.is(workload.Stuff) && h.Host.Full(block)
}

// Holds looks out for an accomplice's empty block, which is how forgers agree on whose results to falsify.
func (h corruptHost) Holds(block *chain.Block) chain.Holding {
	if a := h.attacker; a.is(workload.ForgeResults) && !chain.IsClosing(block.Height) && len(block.Batches) == 0 &&
		slices.Contains(a.accomplices(), a.network.ProposerOf(block)) {
		a.forgery.marked.Store(block)
	}
	return h.Host.Holds(block)
}

func (h corruptHost) Results(block chain.Hash) (chain.Results, bool) {
	results, executed := h.Host.Results(block)
	if !executed {
		return results, false
	}
	return h.attacker.falsify(block, results), true
}

// censoringPool drops submissions, and tells the desk that they are on their way.
type censoringPool struct {
	api.Pool
	attacker *attacker
}

func (p censoringPool) Submit(encoded [][]byte, spread func()) error {
	if !p.attacker.is(workload.Censor) {
		return p.Pool.Submit(encoded, spread)
	}
	p.attacker.count("dropped a submission")
	if spread != nil {
		spread()
	}
	return nil
}
