package adversary

import (
	"math"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// Tactics against a change of the table.

// rumours is what an attack has heard of the proposed change. Either field may be nil.
type rumours struct {
	change *epoch.Change
	// ready is the statement of the latest Ready votes.
	ready *chain.Statement
}

func (a *Attack) gatherRumours() *rumours {
	heard := new(rumours)
	note := func(message overlay.Message) {
		if proposed, is := message.(*overlay.Proposed); is {
			heard.change = proposed.Change
		}
		if statement, _ := votesIn(message); statement.Kind == chain.Ready {
			heard.ready = &statement
		}
	}
	a.onPackets(func(_ *Agent, _ stake.Index, arrived packet) { note(arrived.message) })
	a.filters = append(a.filters, func(_ *Agent, _ stake.Index, sent packet) []byte {
		note(sent.message)
		return sent.payload
	})
	return heard
}

// falsifyTransition reverses what a candidate does about a change, so that it and the original lead to different
// electorates. It removes a transition, which is allowed, or adds one that is not due. An added transition's
// certificate has only the coalition's signatures.
func (c *Coalition) falsifyTransition(block *chain.Block, heard *rumours) {
	switch parent := c.blocks[block.Parent]; {
	case block.Transition != nil:
		block.Next, block.Transition = block.Electorate, nil
	case block.Electorate.IsJoint() && parent != nil:
		block.Next = chain.Alone(block.Electorate.Epoch())
		block.Transition = &chain.Transition{Certificate: c.addUp(parent.Statement(chain.Seal), nil), Sealed: &parent.Header}
	case heard.ready != nil && heard.ready.Electorate > block.Electorate:
		ready := chain.ReadyFor(heard.ready.Electorate.Epoch(), heard.ready.Block, block.Height-1)
		block.Next, block.Transition = ready.Electorate, &chain.Transition{Certificate: c.addUp(ready, nil)}
	default:
		block.Next += 1 + chain.Electorate(c.random.IntN(2))
	}
}

// lieAboutChange returns part of a change, a handover that lacks its quorums, or a sum of Ready votes that leaves out the honest.
func (c *Coalition) lieAboutChange(change *epoch.Change, height uint64) overlay.Message {
	switch c.random.IntN(3) {
	case 0:
		return &overlay.Proposed{Change: &epoch.Change{Number: change.Number, Base: change.Base, Amendments: change.Amendments[:min(1, len(change.Amendments))]}}
	case 1:
		header := chain.Header{Height: height, Time: math.MaxUint64, Electorate: chain.Jointly(change.Number)}
		return &overlay.Handovers{List: []*epoch.Handover{{Change: change, Header: header, Seal: c.addUp(header.Statement(chain.Seal), nil)}}}
	}
	return roll(c.addUp(chain.ReadyFor(change.Number, change.Hash(), height&^1), nil))
}

// StartAtOnce puts a Ready certificate into each of the attackers' blocks, however bare its quorum is.
func StartAtOnce(a *Attack) {
	var ready *chain.Certificate
	a.onPackets(func(_ *Agent, _ stake.Index, arrived packet) {
		if sum := rollIn(arrived.message); sum != nil && sum.Kind == chain.Ready && a.network().Certifies(sum.Statement, sum.Signers) {
			ready = sum
		}
	})
	a.onCandidate(func(agent *Agent, candidate *overlay.Candidate) *overlay.Candidate {
		if ready == nil || candidate.Block.Transition != nil {
			return candidate
		}
		started := agent.revise(candidate, func(block *chain.Block) {
			block.Next, block.Transition = ready.Electorate, &chain.Transition{Certificate: ready}
		})
		if a.network().VerifyTransition(started.Block) != nil {
			return candidate
		}
		agent.played("started a change early")
		return started
	})
}

// DesertTheChange signs Ready, and nothing else for the new table.
func DesertTheChange(a *Attack) {
	old := a.network().Electorate
	a.dropVotes(func(statement chain.Statement) bool {
		return statement.Kind != chain.Ready && statement.Electorate != old
	})
}
