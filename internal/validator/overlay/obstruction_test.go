package overlay

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// readyFor returns the statement that a validator is ready for the change that a closing block names.
func (c *cluster) readyFor(closing string, height uint64) chain.Statement {
	change := c.changes[c.blockNamed(closing).Results.Change]
	must.Do(c.History.Propose(change))
	return chain.ReadyFor(change.Number, change.Hash(), height)
}

func (c *cluster) tellRelays(from stake.Index, message Message) {
	for _, to := range c.Relays() {
		c.post(packet{from: from, to: to, message: message})
	}
}

// Otherwise a few relays, each spoiling a round in turn, could keep their own conviction from ever starting.
func TestAWrongReadyVoteDoesNotSpoilItsRound(t *testing.T) {
	c := newCluster(t)
	c.faulty = stake.SetOf(relayD)
	c.mustPlay("all are ready", "await all attested 4.* within=20s\nchange a=30\nawait abcdef signs ratify 6.0\nstop d\nawait abcef signs ready 6.0")
	wrong := c.Vote(c.readyFor("6.0", 4), relayD).Signature
	c.tellRelays(relayD, &Votes{Statement: c.readyFor("6.0", 6), Ballots: []Ballot{{Signer: relayD, Signature: wrong}}})
	c.mustPlay("the collectors add them up", "run 1s")
	if got := c.validators[relayA].router.Status().Readiness; got.Height != 6 || got.Stake != 90 {
		t.Errorf("%+v", got)
	}
}

// When blocks are full, each opens before the last round's sum is in. A liar's own vote is then always the newest.
func TestANewerSumOfTooFewReadyVotesDoesNotHoldUpAChange(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("no sum has been made", "await all attested 4.* within=20s\ndrop ready\nchange a=30\nawait all signs ready 8.0")
	few, enough := &Roll{c.Certify(c.readyFor("6.0", 8), relayD)}, &Roll{c.Certify(c.readyFor("6.0", 6))}
	for _, relay := range c.validators[:leafE] {
		relay.carryOut(relay.router.Receive(c.now, (relay.self+1)%leafE, few))
		relay.carryOut(relay.router.Receive(c.now, (relay.self+2)%leafE, enough))
	}
	c.mustPlay("it starts", "await all joint within=4s")
}

// Leaves that lack a change can't vote once it has started, and the liars can start it without them.
func TestPeersThatKeepAskingForHandoversDoNotKeepALeafFromTheChange(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("the chain runs", "await all attested 4.* within=20s")
	for _, relay := range c.validators[:leafE] {
		for range 1000 {
			relay.router.allowances.allBulk.ReserveN(c.now, bulkInAll)
		}
	}
	c.mustPlay("the common allowance is always drawn", "change a=30\nawait ef signs ready within=6s")
}

// A flood makes blocks as quick as these, and a sum that waited for late votes would be too old for any proposer.
func TestAChangeStartsWhenBlocksAreQuickerThanTheWaitForLateVotes(t *testing.T) {
	c := newCluster(t, func(file *genesis.File) { file.Parameters.BlockInterval, file.Parameters.IterationTimeout = 200, 1000 })
	c.delay = 50 * time.Millisecond // So each block is late, and opens at once.
	c.mustPlay("it starts", "await all attested 8.* within=20s\nchange a=30\nawait all joint within=4s")
}

// The bound of 360 ms for a round, and so the longest wait, rest on the honest winner of the ticket being sent the votes.
func TestAClosingBlockCannotBeGivenATicket(t *testing.T) {
	c := newUsualCluster(t)
	c.faulty = stake.SetOf(relayD)
	c.mustPlay("a wins with a ticket", "drop propose 5.* from=bcd\nhold execute\nawait all attested 5.*")
	parent := c.blockNamed(fmt.Sprint("5.", c.firstRatified(5)))
	closing := &chain.Block{Header: parent.Closing(c.resultsOfBlock(parent)), Ticket: &chain.Ticket{Proposer: relayD}}
	c.validate(closing) // As d could, were it a collector of that round.
	victim := c.validators[relayB]
	victim.carryOut(victim.router.Receive(c.now, relayD, &Validated{closing}))
	if proposer, known := victim.router.relay.duties.proposerOf(closing.Statement(chain.Ratify), nil); known && proposer != parent.Ticket.Proposer {
		t.Errorf("%s won the ticket, but b sends its votes to %s", nameOf(parent.Ticket.Proposer), nameOf(proposer))
	}
}
