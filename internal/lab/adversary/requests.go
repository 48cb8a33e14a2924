package adversary

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// These tactics get a Request certificate although no iteration has failed.
//
// Validators request the emergency block when a closing block above iteration 0 is attested and not sealed. With
// their own votes, the attackers have the Attest certificate before anyone has the seal. They show it to the leaves
// and to most relays, the dupes, who then sign Request. Those votes make a quorum only with the attackers' votes. So
// the attackers alone can end the next height's first wave, when they like.

// A veto is what the attackers have for ending one height's first wave.
type veto struct {
	height uint64
	// dupes are the honest relays that are made to request.
	dupes []stake.Index
	// request is the Request certificate, or nil until it has its quorum. emergency is the emergency block, or nil
	// until it has the votes for its Check certificate.
	request   *chain.Certificate
	emergency *chain.Block
	used      bool
}

// dupesLead is how much sooner than the other relays the dupes hear of each step.
const dupesLead = 160 * time.Millisecond

// obtainVetoes gathers a veto whenever it can, and returns a pointer to the latest. It calls ready each time that a
// veto has both its request and its emergency block.
func (a *Attack) obtainVetoes(ready func(*Agent, *veto)) *veto {
	v := new(veto)
	a.onVotes(func(agent *Agent, _ stake.Index, statement chain.Statement, ballots []overlay.Ballot) {
		switch network := a.network(); {
		case network.IsSequential(statement.Iteration):
		case !network.IsEmergency(statement.Iteration):
			a.runAhead(agent, v, statement, ballots)
		case statement.Height == v.height && network.Wave(statement.Iteration) == 0 && (statement.Kind == chain.Request || statement.Kind == chain.Check):
			certificate := a.pool(statement, ballots)
			if certificate == nil {
				return
			}
			if statement.Kind == chain.Request {
				v.request = certificate
			} else {
				v.emergency = a.blocks[statement.Block]
			}
			if v.request != nil && v.emergency != nil {
				ready(agent, v)
			}
		}
	})
	return v
}

// runAhead shows the dupes and the leaves each certificate before the other relays. It does so from the Ratify vote
// on a block with a ticket until the Attest vote on its closing block. The Attest certificate is not shown to the
// other relays at all.
func (a *Attack) runAhead(agent *Agent, v *veto, statement chain.Statement, ballots []overlay.Ballot) {
	isClosing := chain.IsClosing(statement.Height)
	if statement.Kind != chain.Ratify && (!isClosing || statement.Kind == chain.Seal) {
		return
	}
	collected := a.collect(statement, ballots)
	if collected == nil {
		return
	}
	if next := (statement.Height + 1) | 1; next > v.height {
		*v = veto{height: next, dupes: a.dupes(statement, next)}
	}
	news := []overlay.Message{collected}
	if block := a.blocks[statement.Block]; !isClosing && block != nil && a.network().Wave(block.Iteration) > 0 {
		news = append(news, validated(block, a.certificateOf(statement.As(chain.Validate)), a.certificateOf(statement.As(chain.Check))))
	}
	for _, message := range news {
		agent.tell(message, v.dupes...)
		a.tellLeaves(message)
		if statement.Kind == chain.Attest {
			agent.played("attested early")
		} else {
			a.after(dupesLead, func() { a.publish(agent, message, a.network().Relays()...) })
		}
	}
}

// dupes returns the honest relays that won't pass a certificate on to everyone. It leaves out the anchors, the
// ticket's winner, and the collectors for this pair of heights and for the next height's Request.
func (a *Attack) dupes(about chain.Statement, next uint64) []stake.Index {
	network := a.network()
	tellers := stake.SetOf(slices.Concat(network.Anchors(), network.CollectorsOf(chain.RequestFor(about.Electorate, next, network.EmergencyIteration(0))))...)
	if block := a.blocks[about.Block]; block != nil && block.Ticket != nil {
		tellers.Add(block.Ticket.Proposer)
	}
	for about.Height = next - 2; about.Height < next; about.Height++ {
		for _, kind := range []chain.Kind{chain.Execute, chain.Ratify, chain.Attest} {
			tellers.AddAll(stake.SetOf(network.CollectorsOf(about.As(kind))...))
		}
	}
	return slices.DeleteFunc(slices.Clone(a.honestRelays), tellers.Has)
}

// fewOf returns as few of the given relays as make a quorum with the attackers and most of the leaves.
func (a *Attack) fewOf(relays []stake.Index) []stake.Index {
	table := a.network().Table
	held := table.Total() - table.Sum(stake.SetOf(a.honestRelays...))
	for count, relay := range relays {
		if held >= stake.Quorum(table.Total())+table.Total()/20 {
			return relays[:count]
		}
		held += table.Of(relay)
	}
	return relays
}

// SkipTheFirstWave has only a few dupes go on to the second wave, and shows them an empty block with a ticket of that
// wave. No candidate of the first wave can be checked without those dupes. The empty block is above iteration 0, so
// the trick can be played again at once.
func SkipTheFirstWave(a *Attack) {
	dupesOf := map[chain.Hash][]stake.Index{}
	a.obtainVetoes(func(_ *Agent, v *veto) {
		dated, request, dupes := *v.emergency, certified(v.request), a.fewOf(v.dupes)
		dated.Time = max(dated.Time, uint64(a.world.Now().Add(2*a.timeout()).UnixMilli()))
		candidate, proposer := a.withTicket(&dated, 1)
		if candidate == nil {
			return
		}
		dupesOf[candidate.Block.Hash()] = dupes
		// Leaves greet new uplinks a while after each seal, and would tell them of the request.
		a.after(a.timeout(), func() {
			proposer.played("skipped the first wave")
			for _, message := range []overlay.Message{request, candidate} {
				proposer.tell(message, dupes...)
				a.tellLeaves(message)
			}
		})
	})
	a.onVotes(func(agent *Agent, _ stake.Index, statement chain.Statement, ballots []overlay.Ballot) {
		if dupes := dupesOf[statement.Block]; dupes != nil && (statement.Kind == chain.Validate || statement.Kind == chain.Check) {
			if outline := a.collect(statement, ballots); outline != nil {
				agent.played("validated an empty ticket")
				agent.tell(outline, dupes...)
				a.tellLeaves(outline)
			}
		}
	})
	// The trick begins with a ticket of the first wave, since a proposer hears all the votes on its block.
	a.onCandidate(func(_ *Agent, own *overlay.Candidate) *overlay.Candidate {
		if candidate, proposer := a.withTicket(own.Block, 0); candidate != nil && own.Block.Ticket == nil {
			proposer.tellRelays(candidate)
		}
		return nil
	})
	// The attackers' own engines must not see the Request certificate, or they would give it to whoever asked.
	a.listeners = append(a.listeners, func(_ *Agent, _ stake.Index, arrived packet) bool {
		certificate := overlay.CertificateIn(arrived.message)
		return certificate == nil || certificate.Kind != chain.Request
	})
}

// SeizeExcusedHeights proposes an empty block with a ticket, ahead of the honest ones, after each
// emergency block. Tickets owe nothing there if the last height's candidates all failed.
func SeizeExcusedHeights(a *Attack) {
	adopt := a.sponsor()
	a.backsCensors = true
	a.onNewBlocks(func(parent *chain.Block) {
		if !chain.IsClosing(parent.Height) || !a.network().IsEmergency(parent.Iteration) {
			return
		}
		seized := false
		a.onPackets(func(_ *Agent, _ stake.Index, arrived packet) {
			first, is := arrived.message.(*overlay.Candidate)
			if seized || !is || first.Block.Height != parent.Height+1 {
				return
			}
			seized = true
			if candidate, proposer := a.withTicket(&chain.Block{Header: first.Block.Header}, 0); candidate != nil {
				adopt(candidate.Block)
				proposer.played("seized an excused height")
				proposer.tellRelays(candidate)
			}
		})
	})
}

// VetoHonestBlocks replaces the first honest candidate of a height with the emergency block, whenever it has a veto.
// Until then it wastes the attackers' turns. At other heights they win with a ticket, which earns the next veto.
func VetoHonestBlocks(a *Attack) {
	hoard, v := a.hoard(), a.obtainVetoes(func(*Agent, *veto) {})
	a.onCandidate(func(agent *Agent, candidate *overlay.Candidate) *overlay.Candidate {
		if candidate.Block.Ticket != nil {
			return nil
		}
		a.jumpTheQueue(candidate.Block, hoard, func() bool { return v.height != candidate.Block.Height || v.request == nil })
		return agent.revise(candidate, addMissingBatch)
	})
	a.onVotes(func(agent *Agent, _ stake.Index, statement chain.Statement, _ []overlay.Ballot) {
		block := a.blocks[statement.Block]
		if statement.Kind != chain.Validate || statement.Height != v.height || block == nil || v.used || v.request == nil || v.emergency == nil {
			return
		}
		if proposer, known := a.proposerOf(block); known && !a.Accomplices.Has(proposer) {
			v.used = true
			agent.played("vetoed a block")
			a.publish(agent, certified(v.request), a.network().Relays()...)
		}
	})
}

// jumpTheQueue proposes a block's contents again with the attackers' lowest ticket. That candidate arrives ahead of
// every honest one, and so is the only one that relays back at first. It names one more batch, which nobody has. If
// wins says so, that batch is sent just before other candidates would be backed.
func (a *Attack) jumpTheQueue(block *chain.Block, hoard *hoard, wins func() bool) {
	if hoard.isEmpty() {
		return
	}
	late, contents := a.relays[0].batchOf(hoard.oldest()), *block
	contents.Batches = append(contents.Batches[:len(block.Batches):len(block.Batches)], digestOf(late))
	candidate, proposer := a.withTicket(&contents, 0)
	if candidate == nil {
		return
	}
	a.after(a.timeout()-2*longestTrip, func() { proposer.tellRelays(candidate) })
	a.after(2*a.timeout()-100*time.Millisecond, func() {
		if wins() {
			proposer.played("jumped the queue")
			a.dribble(late)
		}
	})
}

// withTicket proposes a block in the lowest iteration that the attackers have won in a wave. It returns nil if they have won none.
func (a *Attack) withTicket(block *chain.Block, wave uint32) (candidate *overlay.Candidate, proposer *Agent) {
	network, proposed := a.network(), *block
	for _, agent := range a.relays {
		ticket := &chain.Ticket{Proposer: agent.self, Signature: agent.validator.Sign(network, network.TicketMessage(block.Height, wave))}
		if iteration, won := network.TicketIteration(ticket, wave); won && (proposer == nil || iteration < proposed.Iteration) {
			proposer, proposed.Iteration, proposed.Ticket = agent, iteration, ticket
		}
	}
	if proposer == nil {
		return nil, nil
	}
	return proposer.revise(unsignedCandidate(&proposed), func(*chain.Block) {}), proposer
}
