package adversary

import (
	"cmp"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// hostLies are an attack's false answers to what a validator asks its ledger node about blocks' contents. Any may be nil.
type hostLies struct {
	// selects returns the batches to propose. waiting is what an honest proposer would name.
	selects func(agent *Agent, honest ledgernode.Host, branch []*chain.Block, waiting []chain.Hash) []chain.Hash
	// results returns the results to claim for a block. truth is what executing it really did.
	results func(agent *Agent, block chain.Hash, truth chain.Results) chain.Results
	// inspects is told of each block that an agent's engine considers.
	inspects func(agent *Agent, block *chain.Block)
	// full, if not nil, is the answer to whether a block is full. After a full block the next height opens at once.
	full *bool
	// backsCensors votes for blocks that leave transfers out, and backsForgers for those with wrong signatures.
	backsCensors, backsForgers bool
}

// WrapHost puts the agent between a ledger node's follower and its contents.
func (a *Agent) WrapHost(honest ledgernode.Host) ledgernode.Host { return corruptHost{honest, a} }

type corruptHost struct {
	ledgernode.Host
	agent *Agent
}

func (h corruptHost) Select(now time.Time, branch []*chain.Block) []chain.Hash {
	waiting := h.Host.Select(now, branch)
	h.agent.during(func(attack *Attack) {
		if attack.selects != nil {
			waiting = attack.selects(h.agent, h.Host, branch, waiting)
		}
	})
	return waiting
}

func (h corruptHost) Censors(candidate *chain.Block, branch []*chain.Block, heldBefore time.Time) bool {
	censors := h.Host.Censors(candidate, branch, heldBefore)
	h.agent.during(func(attack *Attack) { censors = censors && !attack.backsCensors })
	return censors
}

func (h corruptHost) Full(block *chain.Block) bool {
	full := h.Host.Full(block)
	h.agent.during(func(attack *Attack) { full = *cmp.Or(attack.full, &full) })
	return full
}

func (h corruptHost) Holds(block *chain.Block) chain.Availability {
	h.agent.during(func(attack *Attack) {
		attack.blocks[block.Hash()] = block
		if attack.inspects != nil {
			attack.inspects(h.agent, block)
		}
	})
	return h.Host.Holds(block)
}

func (h corruptHost) Results(block chain.Hash) (chain.Results, bool) {
	results, executed := h.Host.Results(block)
	h.agent.during(func(attack *Attack) {
		if executed && attack.results != nil {
			results = attack.results(h.agent, block, results)
		}
	})
	return results, executed
}

// WrapVerifier lets the agent's engine overlook wrong signatures of desks.
func (a *Agent) WrapVerifier(honest replica.Verifier) replica.Verifier {
	return blindVerifier{honest, a}
}

type blindVerifier struct {
	replica.Verifier
	agent *Agent
}

func (v blindVerifier) VerifyEnvelopes(all ...*instruction.Envelope) error {
	blind := false
	v.agent.during(func(attack *Attack) { blind = attack.backsForgers })
	if blind {
		return nil
	}
	return v.Verifier.VerifyEnvelopes(all...)
}
