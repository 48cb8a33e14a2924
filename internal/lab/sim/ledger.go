package sim

import (
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// ledgers stands in for executing blocks. Execution is deterministic, so all machines share the outcome.
// It keeps only what consensus sees of a ledger: the change of the table that is proposed or running.
type ledgers struct {
	after map[chain.Hash]succession
	// changes has all that any fork has proposed.
	changes map[chain.Hash]*epoch.Change
}

// A succession is a ledger's state after some block.
type succession struct {
	// next is nil unless a change is proposed or running.
	current, next *epoch.Epoch
	// number is that of the last change. Rival blocks may give the next one to different changes.
	number uint32
}

// A petition is what the operators put into a batch: amendments to an epoch, or with none a withdrawal.
type petition struct {
	base       *epoch.Epoch
	amendments []*epoch.Amendment
}

func newLedgers(history *epoch.History) ledgers {
	return ledgers{
		after:   map[chain.Hash]succession{history.First().Origin.Hash(): {current: history.Latest()}},
		changes: map[chain.Hash]*epoch.Change{},
	}
}

// resultsOf returns what executing a block gives. If nobody has executed it yet, they name no change.
func (w *world) resultsOf(block chain.Hash) chain.Results {
	results := chain.Results{Outcomes: block, State: block}
	if next := w.ledgers.after[block].next; next != nil {
		results.Change = next.ID
	}
	return results
}

// apply executes a block whose parent has been executed.
func (w *world) apply(block *chain.Block, hash chain.Hash) {
	if _, done := w.ledgers.after[hash]; done {
		return
	}
	state := w.ledgers.after[block.Parent]
	if block.Retires() {
		state.current, state.next = state.next, nil
	}
	for _, digest := range block.Batches {
		switch p := w.desks.find(digest).petition; {
		case p == nil || block.Next.IsJoint() || p.base.ID != state.current.ID:
		case len(p.amendments) == 0:
			state.next = nil
		case state.next == nil:
			state = w.propose(state, p.amendments)
		}
	}
	w.ledgers.after[hash] = state
}

func (w *world) propose(state succession, amendments []*epoch.Amendment) succession {
	change := &epoch.Change{Number: state.number + 1, Base: state.current.ID, Amendments: amendments}
	next, err := state.current.Redo(change)
	if err != nil {
		w.fail("the operators' change is refused: %v", err)
		return state
	}
	w.ledgers.changes[next.ID] = change
	return succession{state.current, next, change.Number}
}

// finalState returns the ledger after the newest final block.
func (w *world) finalState() succession {
	return w.ledgers.after[w.judge.final[len(w.judge.final)-1].Hash()]
}

// Change implements consensus.Host. A relay has only the changes that its own blocks have proposed.
func (p *process) Change(hash chain.Hash) (*epoch.Change, bool) {
	w := p.world
	found := w.resultsOf(p.finalHash).Change == hash
	for block := range p.executed {
		found = found || w.resultsOf(block).Change == hash
	}
	return w.ledgers.changes[hash], found
}
