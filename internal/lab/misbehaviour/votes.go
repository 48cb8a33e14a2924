package misbehaviour

import (
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

// dropOutgoingVotes keeps back the attacker's own votes and its leaves'. In all else it
// looks healthy, so its leaves stay, and every quorum needs nearly all honest stake.
func (a *attacker) dropOutgoingVotes(_ stake.Index, channel peer.Channel, payload []byte) []byte {
	if _, is := consensusMessage(channel, payload).(*overlay.Votes); is {
		a.count("dropped votes")
		return nil
	}
	return payload
}

// dropIncomingVotes makes it useless as a collector. A leaf's must reach the node, which would otherwise stop serving that leaf.
func (a *attacker) dropIncomingVotes(from stake.Index, channel peer.Channel, payload []byte) (keep bool) {
	_, is := consensusMessage(channel, payload).(*overlay.Votes)
	return !is || !a.network.IsRelay(from)
}

// A tally adds up the votes for one statement, behind the node's back. It starts afresh at a higher height.
type tally struct {
	mutex      sync.Mutex
	statement  chain.Statement
	signers    stake.Set
	signatures []bls.Signature
	done       bool
}

// add leaves out some signers, and returns a certificate when the others first make a quorum.
func (t *tally) add(network *chain.Network, votes *overlay.Votes, without []stake.Index) *chain.Certificate {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if votes.Statement.Height > t.statement.Height {
		t.statement, t.signers, t.signatures, t.done = votes.Statement, nil, nil, false
	}
	if votes.Statement != t.statement || t.done {
		return nil
	}
	for _, ballot := range votes.Ballots {
		if !t.signers.Has(ballot.Signer) && !slices.Contains(without, ballot.Signer) {
			t.signers.Add(ballot.Signer)
			t.signatures = append(t.signatures, ballot.Signature)
		}
	}
	if !network.Certifies(t.statement, t.signers) {
		return nil
	}
	t.done = true
	sum, _ := network.Keys.Add(t.signatures)
	return &chain.Certificate{Statement: t.statement, Signers: t.signers, Sum: sum}
}

// tallies has one for each of the latest statements.
type tallies struct {
	mutex       sync.Mutex
	byStatement map[chain.Statement]*tally
}

func (t *tallies) of(statement chain.Statement) *tally {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byStatement == nil || len(t.byStatement) >= maxBlocks {
		t.byStatement = map[chain.Statement]*tally{}
	}
	if t.byStatement[statement] == nil {
		t.byStatement[statement] = &tally{statement: statement}
	}
	return t.byStatement[statement]
}

// callFalseRoll has a collector report a bare quorum as present, without the next height's
// proposers and collectors. That is ready before any honest roll, which waits for late votes.
func (a *attacker) callFalseRoll(_ stake.Index, channel peer.Channel, payload []byte) (keep bool) {
	votes, is := consensusMessage(channel, payload).(*overlay.Votes)
	if !is || !answersRollCall(votes.Statement) {
		return true
	}
	next, parameters := votes.Statement.Height+1, a.network.Parameters
	var slandered []stake.Index
	for iteration := range parameters.SequentialIterations {
		slandered = append(slandered, a.network.Proposer(next, iteration))
	}
	for _, collector := range a.network.Collectors(next)[:min(len(a.network.Relays()), int(parameters.Collectors))] {
		if rest := a.network.Table.Total() - a.network.Table.Sum(stake.SetOf(append(slandered, collector)...)); rest >= stake.Quorum(a.network.Table.Total()) {
			slandered = append(slandered, collector)
		}
	}
	if roll := a.roll.add(a.network, votes, slandered); roll != nil {
		a.count("called a false roll")
		a.tell(&overlay.Roll{Votes: roll}, a.network.Relays()...)
	}
	return true
}

func answersRollCall(statement chain.Statement) bool {
	return chain.IsClosing(statement.Height) && (statement.Kind == chain.Attest || statement.Kind == chain.Seal && statement.Iteration == 0)
}

// hideTrueRoll lets out only the roll that the attacker made up. It also checks in for the
// wrong height, and so is taken for absent until its candidate turns up after all.
func (a *attacker) hideTrueRoll(_ stake.Index, channel peer.Channel, payload []byte) []byte {
	switch message := consensusMessage(channel, payload).(type) {
	case *overlay.Roll:
		if !a.roll.made(message.Votes) {
			return nil
		}
	case *overlay.CheckIn:
		message.Height += 2
		return message.Append(nil)
	}
	return payload
}

func (t *tally) made(certificate *chain.Certificate) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return certificate.Statement == t.statement && t.signers.HasAll(certificate.Signers)
}
