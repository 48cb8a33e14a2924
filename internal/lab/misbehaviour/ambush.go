package misbehaviour

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

// A partition gives equivocators one try at iteration 0, since the first block that
// they hide strands a side. So patient ones behave until one of them is to propose it.
// Then they hold back all that could end that height otherwise, or build on it, until
// each side has sealed its twin. Neither side has a quorum without them and an
// iteration never closes, so it doesn't matter how slow a side is.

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

// An ambush lasts as long as a partition.
type ambush struct {
	mutex sync.Mutex
	ambushState
}

type ambushState struct {
	stage stage
	// earliest is the first height that will do, and height the one that is held.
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

func (p Plot) allowsAmbush() bool { return p.Patient && p.Sides != nil }

// waits reports whether the attacker is to behave for now.
func (a *attacker) waits() bool {
	a.ambush.mutex.Lock()
	defer a.ambush.mutex.Unlock()
	return a.plot().allowsAmbush() && a.ambush.stage == lyingInWait
}

// springOn starts the ambush if a message is this attacker's candidate for iteration 0.
func (a *attacker) springOn(message overlay.Message) {
	about, found := subject(message)
	if _, hearsay := message.(*overlay.Votes); hearsay || !found {
		return
	}
	a.ambush.mutex.Lock()
	if a.ambush.earliest == 0 {
		a.ambush.earliest = about.Height + settlingHeights
	}
	due := about.Height >= a.ambush.earliest
	a.ambush.mutex.Unlock()
	if due && about.Iteration == 0 && a.isOwnCandidate(message) {
		a.spring(about.Height)
	}
}

// spring signals to the accomplices, ahead of the twins on every link. The signal
// is a vote of a kind that no honest validator sends.
func (a *attacker) spring(height uint64) {
	a.ambush.mutex.Lock()
	fresh := a.ambush.stage != forked && height > a.ambush.height
	if fresh {
		a.ambush.ambushState = ambushState{stage: holding, height: height}
	}
	a.ambush.mutex.Unlock()
	if !fresh {
		return
	}
	a.tell(a.vote(chain.Statement{Kind: chain.Propose, Height: height}), a.accomplices()...)
	a.count("sprang an ambush")
}

// giveUpIfOvertaken lies in wait again if honest validators build on a higher iteration of the
// height that is held. That was ratified before the ambush sprang, so the twins came too late.
func (s *ambush) giveUpIfOvertaken(message overlay.Message) {
	about, _ := subject(message)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stage == holding && about.Kind == chain.Ratify && about.Height == s.height+1 && about.ParentIteration > 0 {
		s.ambushState = ambushState{earliest: s.height + 1, height: s.height}
	}
}

func signalled(message overlay.Message) (height uint64, is bool) {
	if votes, is := message.(*overlay.Votes); is && votes.Statement.Kind == chain.Propose {
		return votes.Statement.Height, true
	}
	return 0, false
}

// holdsBack keeps for later a message that goes beyond the twins. Neither is sealed
// before both are ratified: a side that is catching up would be shown that seal.
func (a *attacker) holdsBack(to stake.Index, message overlay.Message) bool {
	about, _ := subject(message)
	a.ambush.mutex.Lock()
	defer a.ambush.mutex.Unlock()
	s := &a.ambush.ambushState
	early := len(s.ratified) < 2 && about.Kind.Attests() && a.hasOwnBallot(message)
	if s.stage != holding || about.Height < s.height || about.Height == s.height && about.Iteration == 0 && !early {
		return false
	}
	s.held = keep(s.held, letter{to, string(message.Append(nil))})
	return true
}

func (a *attacker) hasOwnBallot(message overlay.Message) bool {
	votes, is := message.(*overlay.Votes)
	return is && slices.ContainsFunc(votes.Ballots, func(ballot overlay.Ballot) bool { return ballot.Signer == a.self })
}

// hidesHistory is true while only one twin is sealed, since that seal proves its parent final.
func (s *ambush) hidesHistory() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.sealed) == 1
}

// repeat notes a twin, a certificate of one or a vote for one, to be sent again and again.
func (a *attacker) repeat(message overlay.Message) {
	about, found := subject(message)
	a.ambush.mutex.Lock()
	defer a.ambush.mutex.Unlock()
	s := &a.ambush.ambushState
	if !found || s.stage != holding || about.Height != s.height || about.Iteration != 0 {
		return
	}
	if _, certified := message.(*overlay.Certified); certified && about.Kind.ShowsRatified() {
		s.ratified = keep(s.ratified, about.Block)
		if about.Kind == chain.Seal {
			s.sealed = keep(s.sealed, about.Block)
		}
	}
	_, isVote := message.(*overlay.Votes)
	plot, camp, payload := a.plot(), a.campOfBlock(about), string(message.Append(nil))
	for to := range stake.Index(a.network.Table.Len()) {
		// Accomplices get the votes too: a camp that has no collector depends on them to add those up.
		addsUp := isVote && plot.campOf(to) == everyCamp && to != a.self
		if addsUp || plot.campOf(to) == camp && (!isVote || a.network.IsRelay(to)) {
			s.repeated = keep(s.repeated, letter{to, payload})
		}
	}
}

// tendAmbush repeats and releases messages until ctx ends.
func (a *attacker) tendAmbush(ctx context.Context) {
	for ticks := time.Tick(repeatInterval); ; {
		select {
		case <-ticks:
			for _, letter := range a.ambush.due(a.plot().allowsAmbush()) {
				a.transport.Send(letter.to, peer.Consensus, []byte(letter.payload))
			}
		case <-ctx.Done():
			return
		}
	}
}

// due returns what to send now. What was held back follows the twins' seals, once
// there are two or the partition is over.
func (s *ambush) due(partitioned bool) []letter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	all := slices.Concat(s.repeated, s.held)
	switch {
	case !partitioned:
		s.ambushState = ambushState{}
	case len(s.sealed) > 1:
		s.ambushState = ambushState{stage: forked}
	default:
		return all[:len(s.repeated)]
	}
	return all
}
