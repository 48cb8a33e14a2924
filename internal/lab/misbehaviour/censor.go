package misbehaviour

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/api"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// censoringHost proposes empty blocks, and validates those of its accomplices.
type censoringHost struct {
	consensus.Host
	attacker *attacker
}

func (h censoringHost) Select(branch []*chain.Block) []chain.Hash {
	if !h.attacker.is(workload.Censor) {
		return h.Host.Select(branch)
	}
	h.attacker.count("proposed an empty block")
	return nil
}

func (h censoringHost) Censors(candidate *chain.Block, branch []*chain.Block, heldBefore time.Time) bool {
	return !h.attacker.is(workload.Censor) && h.Host.Censors(candidate, branch, heldBefore)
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
