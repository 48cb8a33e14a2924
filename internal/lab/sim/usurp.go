package sim

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// This file has the coalition's attacks on a change of the table.

// falsifyTransition has a candidate do the opposite of its rival, so that the two lead to different electorates.
// Leaving a transition out is allowed. For one that is not due, the coalition can only sign by itself.
func (p *process) falsifyTransition(block *chain.Block) {
	w, peers := p.world, p.router.Status().Peers
	parent := w.judge.blocks[block.Parent]
	switch {
	case block.Transition != nil:
		block.Next, block.Transition = block.Electorate, nil
	case block.Electorate.IsJoint() && parent != nil:
		block.Next = chain.Alone(block.Electorate.Epoch())
		block.Transition = &chain.Transition{Certificate: w.coalitionsOwn(parent.Statement(chain.Seal)), Sealed: &parent.Header}
	case peers.Electorate.IsJoint():
		block.Next = peers.Electorate
		block.Transition = &chain.Transition{Certificate: w.coalitionsOwn(peers.Ready(block.Height - 1))}
	default:
		block.Next += 1 + chain.Electorate(w.random.IntN(2))
	}
}

// coalitionsOwn adds up the coalition's votes, which are never a quorum of a table that has taken over.
func (w *world) coalitionsOwn(statement chain.Statement) *chain.Certificate {
	var signatures []bls.Signature
	for member := range w.coalition.members.All() {
		signatures = append(signatures, w.signAs(member, statement))
	}
	sum, _ := w.network.Keys.Add(signatures)
	return &chain.Certificate{Statement: statement, Signers: slices.Clone(w.coalition.members), Sum: sum}
}

// lieAboutChange returns a change that some fork proposed, a handover that lacks its quorums,
// a sum of Ready votes that leaves out the honest, or a false claim to a role and an epoch.
func (p *process) lieAboutChange(height uint64) overlay.Message {
	w, peers := p.world, p.router.Status().Peers
	change := w.ledgers.changes[w.resultsOf(p.finalHash).Change]
	if change == nil {
		progress := consensus.Progress{Epoch: w.random.Uint32N(peers.Electorate.Epoch() + 2)}
		return &overlay.Sync{Progress: progress, Reply: w.chance(0.5), Leaf: w.chance(0.5)}
	}
	switch w.random.IntN(3) {
	case 0:
		return &overlay.Proposed{Change: &epoch.Change{Number: change.Number, Base: change.Base, Amendments: change.Amendments[:1]}}
	case 1:
		header := chain.Header{Height: height, Time: ^uint64(0), Electorate: chain.Jointly(change.Number)}
		return &overlay.Handovers{List: []*epoch.Handover{{Change: change, Header: header, Seal: w.coalitionsOwn(header.Statement(chain.Seal))}}}
	}
	return &overlay.Roll{Votes: w.coalitionsOwn(chain.ReadyFor(change.Number, change.Hash(), height&^1))}
}

// falseReady is the one strategy that needs a change of its own, and all of the attack's length to play out.
const falseReady = "false-ready"

// promoteSlowly has the operators move a fifth of all stake from honest relays to honest leaves, which take as long
// as they may to fetch the ledger. The adversary keeps its share, so 70% of both tables is honest and connected.
func promoteSlowly(a *adversary) {
	stakes := stakesOf(a.finalState().current)
	takers := slices.DeleteFunc(smallest(a.world), func(validator stake.Index) bool {
		return a.network.IsRelay(validator) || !a.machines[validator].honest()
	})
	for i, left := 0, sum(stakes)/5; i < len(a.honestRelays); i++ {
		giver := a.honestRelays[i]
		amount := min(stakes[giver]-1, left)
		stakes[giver] -= amount
		stakes[takers[i%len(takers)]] += amount
		left -= amount
	}
	a.slowLedger = true
	a.petition(a.setStakes(stakes, false))
}

// startAtOnce puts a Ready certificate into each of the adversary's blocks, however bare its quorum is.
func startAtOnce(a *adversary) {
	var ready *chain.Certificate
	a.onHearing = append(a.onHearing, func(_ *process, _ stake.Index, message overlay.Message) {
		if roll, is := message.(*overlay.Roll); is && roll.Votes.Kind == chain.Ready && a.network.Certifies(roll.Votes.Statement, roll.Votes.Signers) {
			ready = roll.Votes
		}
	})
	a.changeBlocks(func(_ *process, block *chain.Block) {
		if ready == nil || block.Transition != nil {
			return
		}
		started := *block
		started.Next, started.Transition = ready.Electorate, &chain.Transition{Certificate: ready}
		if a.network.VerifyTransition(&started) == nil {
			*block = started
		}
	})
}

// desertTheChange signs Ready, and nothing else for the new table.
func desertTheChange(a *adversary) {
	old := a.network.Electorate
	a.dropVotes(func(statement chain.Statement) bool {
		return statement.Kind != chain.Ready && statement.Electorate != old
	})
}
