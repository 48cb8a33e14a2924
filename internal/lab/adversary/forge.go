package adversary

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// Forgers try to make a false block final. Validators take a block's contents and results on the word of
// ledger nodes, so it works once the forgers hold the share of stake that Check and Execute need. That
// is over a third, and every honest ledger node must then raise the alarm.

// forgeTransfer has each forger propose, once, a desk's transfer under a new ref, with the old transfer's signature.
// That would move the assets a second time. Only accomplices are sent the batch. Honest relays get it if they ask.
func forgeTransfer(a *Attack) {
	hoard, done := a.hoardExcept(nil), map[*Agent]bool{} // Every desk may have chosen an accomplice for its relay.
	a.backsForgers = true
	a.selects = func(agent *Agent, _ ledgernode.Host, _ []*chain.Block, waiting []chain.Hash) []chain.Hash {
		if done[agent] {
			return waiting
		}
		for _, envelope := range hoard.instructions {
			sealed, _ := instruction.ReadSealed(envelope)
			if transfer, err := instruction.Decode(sealed.WithoutDispatch().Encode()); err == nil { // Only one that was signed alone decodes.
				transfer.Ref, done[agent] = "forged", true
				agent.played("forged a transfer")
				return append(waiting, agent.plant(a.accomplices(), transfer.Encode()))
			}
		}
		return waiting
	}
}

// falseState is the state that forgers claim, whatever the ledger's.
var falseState = chain.Hash{0xfa, 0x15, 0xe0}

// A forgery is an attempt to close a block with false results.
type forgery struct {
	*Attack
	// marked is the block whose results are to be false. closings are the closing blocks that have been given false
	// results.
	marked   *chain.Block
	closings map[chain.Hash]bool
}

// forgeResults has the forgers propose empty blocks, and sign for false results of any empty block that an accomplice
// proposes. That rule lets them agree without talking.
func forgeResults(a *Attack) {
	f := &forgery{Attack: a, closings: map[chain.Hash]bool{}}
	ProposeEmpty(a)
	a.inspects = func(_ *Agent, block *chain.Block) {
		if proposer, known := a.proposerOf(block); known && len(block.Batches) == 0 && a.Accomplices.Has(proposer) {
			f.marked = block
		}
	}
	a.results, a.listeners = f.falsify, append(a.listeners, f.intercept)
	// Half of the relays must notice without ever seeing the block, unless an honest collector shows it to them.
	a.mute("hid false results", func(_ *Agent, to stake.Index, message overlay.Message) bool {
		block := validatedIn(message)
		return block != nil && f.closings[block.Hash()] && slices.Contains(a.honestRelays, to) && to%2 == 1
	})
}

func (f *forgery) falsify(agent *Agent, block chain.Hash, results chain.Results) chain.Results {
	if f.marked == nil || f.marked.Hash() != block {
		return results
	}
	results.State = falseState
	if closing := f.marked.Closing(results); !f.closings[closing.Hash()] {
		f.closings[closing.Hash()] = true
		agent.played("forged results")
	}
	return results
}

// intercept does a relay's work for a false closing block, and keeps the messages about it from the engine. The
// engine's own ledger disagrees with the block, so the engine would halt on seeing it ratified, and leave the attack
// half done.
func (f *forgery) intercept(agent *Agent, from stake.Index, arrived packet) (keep bool) {
	if statement, ballots := votesIn(arrived.message); len(ballots) > 0 && f.decides(statement) {
		f.joinIn(agent, from, statement, ballots)
		return false
	}
	switch certificate := overlay.CertificateIn(arrived.message); {
	case certificate == nil:
	case f.decides(certificate.Statement):
		agent.tell(arrived.message, LargestLeaves(f.network())...)
		return false
	case f.marked != nil && certificate.Height > f.marked.Height && !f.closings[certificate.Block]:
		f.marked = nil // Too few accomplices joined in. This keeps the engine alive for another try.
	}
	return true
}

func (f *forgery) decides(statement chain.Statement) bool {
	return statement.Kind != chain.Execute && f.closings[statement.Block]
}

// joinIn makes every accomplice a collector. Each accomplice joins in any vote that a leaf has cast, so it doesn't
// matter which of them the leaves happen to have as uplinks.
func (f *forgery) joinIn(agent *Agent, from stake.Index, statement chain.Statement, ballots []overlay.Ballot) {
	network := f.network()
	if !network.IsRelay(from) {
		agent.tell(f.votes(statement, ballots...), f.accomplices()...)
	}
	if slices.ContainsFunc(ballots, func(ballot overlay.Ballot) bool { return !network.IsRelay(ballot.Signer) }) {
		agent.tell(agent.vote(statement), f.accomplices()...)
	}
	certificate := f.pool(statement, ballots)
	if certificate == nil {
		return
	}
	if certificate.Kind == chain.Seal {
		agent.played("sealed false results")
	}
	agent.tell(certified(certificate), network.Table.Largest()...)
}
