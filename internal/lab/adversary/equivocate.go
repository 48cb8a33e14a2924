package adversary

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// everyCamp is the camp (see Equivocate) of accomplices, and of blocks that can't be hidden from either camp.
const everyCamp = -1

// maxBacked bounds the blocks that an equivocator remembers. Forgetting only repeats some votes.
const maxBacked = 1024

// An equivocator is one agent's part in Equivocate.
type equivocator struct {
	*Agent
	attack *Attack
	// backed is the blocks that it has voted for.
	backed map[chain.Hash]bool
	ambush ambush
	// shown are the accomplices' votes that its engine has had.
	shown consistentVotes
}

// Equivocate tries to fork the chain. It splits the honest validators into two camps: the sides of the
// partition, or else odd and even. Each block belongs to one camp and is hidden from the other. Equivocators
// propose a block to each camp, and sign everything for every block that they hear of. With enough stake, it works.
// Patient ones first wait for their moment: see ambush.go.
func Equivocate(a *Attack) {
	parts := map[*Agent]*equivocator{}
	for _, agent := range a.agents {
		parts[agent] = &equivocator{Agent: agent, attack: a, backed: map[chain.Hash]bool{}, shown: consistentVotes{}}
		a.every(repeatInterval, parts[agent].tendAmbush)
	}
	a.filters = append(a.filters, func(agent *Agent, to stake.Index, sent packet) []byte {
		switch e := parts[agent]; {
		case sent.channel == peer.CatchUp && e.ambush.hidesHistory():
			return nil
		case sent.message != nil && !e.mayShow(to, sent.message):
			agent.played("hid a block")
			return nil
		}
		return sent.payload
	})
	a.listeners = append(a.listeners, func(agent *Agent, from stake.Index, arrived packet) bool {
		return parts[agent].overhear(arrived.message) && !parts[agent].betrays(from, arrived.message)
	})
}

func (p Plot) sides() [][]int {
	if p.Sides == nil {
		return nil
	}
	return p.Sides()
}

func (p Plot) campOf(validator stake.Index) int {
	if p.Accomplices.Has(validator) {
		return everyCamp
	}
	if side := slices.IndexFunc(p.sides(), func(side []int) bool { return slices.Contains(side, int(validator)) }); side >= 0 {
		return side % 2
	}
	return int(validator) % 2
}

// campOfBlock returns the camp that may see a block. It depends on the statement alone, so accomplices agree without
// talking. A block with a ticket belongs to every camp, since the statement doesn't say who won the ticket. So does a
// closing block, which reveals its parent anyway.
func (e *equivocator) campOfBlock(about chain.Statement) int {
	if chain.IsClosing(about.Height) || !e.network().IsSequential(about.Iteration) {
		return everyCamp
	}
	switch camp := e.attack.campOf(e.network().Proposer(about.Height, about.Iteration)); {
	case camp == everyCamp:
		return int(about.Block[0]) % 2
	case e.attack.sides() == nil:
		return everyCamp
	default:
		return camp
	}
}

// blockIn is Subject, for the messages that concern a block.
func blockIn(message overlay.Message) (about chain.Statement, found bool) {
	about, _ = Subject(message)
	return about, about.Block != chain.Hash{}
}

// show sends a message of the equivocator's own to those who may see it.
func (e *equivocator) show(message overlay.Message, to ...stake.Index) {
	e.tell(message, slices.DeleteFunc(slices.Clone(to), func(validator stake.Index) bool { return !e.mayShow(validator, message) })...)
}

// mayShow reports whether a message may go to a validator. It is called for every message that leaves.
func (e *equivocator) mayShow(to stake.Index, message overlay.Message) bool {
	if e.waits() {
		e.springOn(message)
		if e.waits() {
			return true
		}
	}
	switch message.(type) {
	case *overlay.Candidate:
		e.hear(message)
	case *overlay.Forked:
		// Its own engine sees both twins sealed first, and would halt a side before that side has reported its twin.
		return !e.attack.allowsAmbush()
	}
	if overlay.CertificateIn(message) != nil || validatedIn(message) != nil {
		e.repeat(message)
	}
	if e.holdsBack(to, message) {
		return false
	}
	about, found := blockIn(message)
	if !found {
		return true
	}
	theirs, its := e.attack.campOf(to), e.campOfBlock(about)
	return theirs == everyCamp || its == everyCamp || theirs == its
}

// overhear is told of every message that arrives, and reports whether it is for the engine.
func (e *equivocator) overhear(message overlay.Message) (keep bool) {
	if height, is := signalled(message); is {
		e.spring(height)
		return false
	}
	e.ambush.giveUpIfOvertaken(message)
	if !e.waits() {
		e.hear(message)
		e.certify(message)
	}
	return true
}

// betrays reports whether a message would make the engine shed an accomplice.
func (e *equivocator) betrays(from stake.Index, message overlay.Message) bool {
	return e.attack.Accomplices.Has(from) && !e.shown.admitOwn(from, message)
}

// hear backs a block the first time that it turns up, and matches one of the equivocator's own with a twin.
func (e *equivocator) hear(message overlay.Message) {
	about, found := blockIn(message)
	if carriesVotes(message) || !found {
		return
	}
	e.repeat(message)
	if e.backed[about.Block] {
		return
	}
	e.back(about)
	if candidate := e.ownCandidateIn(message); candidate != nil {
		e.proposeTwins(candidate)
	}
}

func (e *equivocator) ownCandidateIn(message overlay.Message) *overlay.Candidate {
	if candidate, is := message.(*overlay.Candidate); is && candidate.Block.HasItsContents() && e.proposed(candidate.Block) {
		return candidate
	}
	return nil
}

// certify collects the votes on a hidden block for its camp, which may have no collector. The equivocator's
// engine won't do that for both twins, and a relay that passed on other relays' votes would be banned.
func (e *equivocator) certify(message overlay.Message) {
	statement, ballots := votesIn(message)
	if len(ballots) == 0 || !e.isRelay() || e.campOfBlock(statement) == everyCamp {
		return
	}
	if collected := e.collect(statement, ballots); collected != nil {
		e.show(collected, e.network().Relays()...)
	}
}

// back signs every kind of vote for a block at once. Half of the relays also get a vote for a block that doesn't
// exist. They would shed its signer, so in an ambush that vote waits until the fork has been made.
func (e *equivocator) back(about chain.Statement) {
	if len(e.backed) >= maxBacked {
		clear(e.backed)
	}
	e.backed[about.Block] = true
	relays := e.network().Relays()
	kinds := []chain.Kind{chain.Validate, chain.Check, chain.Ratify, chain.Attest, chain.Seal}
	if chain.IsClosing(about.Height) || e.network().IsEmergency(about.Iteration) {
		kinds = kinds[2:] // There is no candidate.
	}
	for _, kind := range kinds {
		vote := e.vote(about.As(kind))
		e.repeat(vote)
		e.show(vote, relays...)
	}
	phantom := about.As(chain.Ratify)
	phantom.Block[1]++
	if vote := e.vote(phantom); e.ambush.stage != holding {
		e.show(vote, everyOther(relays)...)
	} else {
		for _, relay := range everyOther(relays) {
			e.ambush.held = keep(e.ambush.held, letter{relay, string(vote.Append(nil))})
		}
	}
	e.played("signed conflicting votes")
}

// proposeTwins sends a candidate to its camp, and a twin with one batch fewer to the other camp. In an ambush the
// twin keeps all the batches and differs only in its time, since relays might refuse it for censorship.
func (e *equivocator) proposeTwins(candidate *overlay.Candidate) {
	twin := e.revise(candidate, func(twin *chain.Block) {
		if !e.attack.allowsAmbush() {
			twin.Batches = twin.Batches[:max(0, len(twin.Batches)-1)]
			twin.Contents = chain.ContentsHash(twin.Batches, twin.Nonces...)
		}
		for camp := candidate.Block.Hash()[0] % 2; twin.Hash()[0]%2 == camp; {
			twin.Time++
		}
	})
	e.backed[twin.Block.Hash()] = true
	e.show(candidate, e.network().Relays()...)
	e.show(twin, e.network().Relays()...)
	e.back(twin.Block.Statement(chain.Propose))
	e.played("proposed two blocks")
}
