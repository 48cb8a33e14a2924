package adversary

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// In a partition, equivocators fork the chain by proposing twins: two blocks of one iteration, one for each side.
// They get only one try at iteration 0, since the first block that they hide from a side leaves that side stuck. So
// patient equivocators behave until one of them is the proposer of iteration 0. Then they hold back every message
// that could end that height in another way, or build on it, until each side has sealed its twin. This is an ambush.
// Neither side has a quorum without the equivocators, and an iteration never closes, so it doesn't matter how slow a
// side is.

const (
	// settlingHeights pass before an ambush, for the partition to reach every validator.
	settlingHeights = 2
	// maxKept bounds each of an ambush's lists.
	maxKept = 4096
	// repeatInterval is how often a side that lagged is offered its twin again.
	repeatInterval = 500 * time.Millisecond
)

type stage int

const (
	lyingInWait stage = iota
	holding
	forked
)

// A letter is a consensus message on its way to one validator.
type letter struct {
	to      stake.Index
	payload string
}

// An ambush is one equivocator's state in that attack. It lasts as long as a partition.
type ambush struct {
	stage stage
	// earliest is the first height at which the ambush may spring. height is the height at which it has sprung.
	earliest, height uint64
	ratified, sealed []chain.Hash
	repeated, held   []letter
}

func keep[Item comparable](items []Item, added Item) []Item {
	if len(items) >= maxKept || slices.Contains(items, added) {
		return items
	}
	return append(items, added)
}

func (p Plot) allowsAmbush() bool { return p.Patient && p.sides() != nil }

// waits reports whether the equivocator is to behave for now.
func (e *equivocator) waits() bool {
	return e.attack.allowsAmbush() && e.ambush.stage == lyingInWait
}

// springOn starts the ambush if a message is this equivocator's candidate for iteration 0, and not as a deputy:
// campOfBlock would show both of a deputy's twins to the first proposer's side.
func (e *equivocator) springOn(message overlay.Message) {
	about, found := blockIn(message)
	if carriesVotes(message) || !found {
		return
	}
	if e.ambush.earliest == 0 {
		e.ambush.earliest = about.Height + settlingHeights
	}
	if about.Height >= e.ambush.earliest && about.Iteration == 0 && e.ownCandidateIn(message) != nil && e.network().Proposer(about.Height, 0) == e.self {
		e.spring(about.Height)
	}
}

// spring starts the ambush at a height, and signals that to the accomplices, ahead of the twins on every link. The
// signal is a Propose vote, which no honest validator sends as a vote.
func (e *equivocator) spring(height uint64) {
	if e.ambush.stage == forked || height <= e.ambush.height {
		return
	}
	e.ambush = ambush{stage: holding, height: height}
	e.tell(e.vote(chain.Statement{Kind: chain.Propose, Height: height}), e.attack.accomplices()...)
	e.played("sprang an ambush")
}

// giveUpIfOvertaken goes back to lying in wait if honest validators build on a higher iteration of the ambushed
// height. That iteration was ratified before the ambush sprang, so the twins came too late.
func (s *ambush) giveUpIfOvertaken(message overlay.Message) {
	about, _ := blockIn(message)
	if s.stage == holding && about.Kind == chain.Ratify && about.Height == s.height+1 && about.ParentIteration > 0 {
		*s = ambush{earliest: s.height + 1, height: s.height}
	}
}

func signalled(message overlay.Message) (height uint64, is bool) {
	statement, ballots := votesIn(message)
	return statement.Height, len(ballots) > 0 && statement.Kind == chain.Propose
}

// holdsBack reports whether a message must wait until the ambush is over, and if so keeps it. That goes for anything
// about a higher iteration or a later height. The equivocator's own Attest and Seal votes for a twin also wait until
// both twins are ratified, since a side that is catching up would be shown the other's seal.
func (e *equivocator) holdsBack(to stake.Index, message overlay.Message) bool {
	about, _ := blockIn(message)
	s := &e.ambush
	early := len(s.ratified) < 2 && about.Kind.Attests() && e.hasOwnBallot(message)
	if s.stage != holding || about.Height < s.height || about.Height == s.height && about.Iteration == 0 && !early {
		return false
	}
	s.held = keep(s.held, letter{to, string(message.Append(nil))})
	return true
}

func (e *equivocator) hasOwnBallot(message overlay.Message) bool {
	_, ballots := votesIn(message)
	return slices.ContainsFunc(ballots, func(ballot overlay.Ballot) bool { return ballot.Signer == e.self })
}

// hidesHistory reports whether to answer nobody who is catching up. That is so while only one twin is sealed, since
// that seal proves its parent final.
func (s *ambush) hidesHistory() bool {
	return len(s.sealed) == 1
}

// repeat notes a twin, a certificate of one or a vote for one, to be sent again and again.
func (e *equivocator) repeat(message overlay.Message) {
	about, found := blockIn(message)
	s := &e.ambush
	if !found || s.stage != holding || about.Height != s.height || about.Iteration != 0 {
		return
	}
	if overlay.CertificateIn(message) != nil && about.Kind.ShowsRatified() {
		s.ratified = keep(s.ratified, about.Block)
		if about.Kind == chain.Seal {
			s.sealed = keep(s.sealed, about.Block)
		}
	}
	isVote := carriesVotes(message)
	plot, camp, payload := e.attack, e.campOfBlock(about), string(message.Append(nil))
	for to := range stake.Index(e.network().Table.Len()) {
		// Accomplices get the votes too: a camp that has no collector depends on them to add those up.
		addsUp := isVote && plot.campOf(to) == everyCamp && to != e.self
		if addsUp || plot.campOf(to) == camp && (!isVote || e.network().IsRelay(to)) {
			s.repeated = keep(s.repeated, letter{to, payload})
		}
	}
}

// tendAmbush repeats and releases messages.
func (e *equivocator) tendAmbush() {
	for _, letter := range e.ambush.due(e.attack.allowsAmbush()) {
		e.validator.Send(peer.Consensus, []byte(letter.payload), letter.to)
	}
}

// due returns what to send now. What was held back follows the twins' seals, once
// there are two or the partition is over.
func (s *ambush) due(partitioned bool) []letter {
	all := slices.Concat(s.repeated, s.held)
	switch {
	case !partitioned:
		*s = ambush{}
	case len(s.sealed) > 1:
		*s = ambush{stage: forked}
	default:
		return all[:len(s.repeated)]
	}
	return all
}
