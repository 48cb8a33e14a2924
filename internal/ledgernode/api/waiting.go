package api

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
)

// A name is a sender's ref. Instructions with other terms may share it.
type name struct {
	member uint64
	ref    string
}

func nameOf(in *instruction.Instruction) name { return name{in.Sender(), in.Ref} }

func (n name) keyed() refs.Name { return refs.NameOf(n.member, n.ref) }

// A slot is the place of an instruction among a session's submissions.
type slot struct {
	submission uint64
	index      uint32
}

// A match says which leaf of a block answers a slot.
type match struct {
	slot
	leaf int
}

// waitingList matches each final block against the pending instructions.
//
// An instruction's block may become final just as the instruction arrives. So its
// watch is added first, and only then is it looked up in the ledger. If the block is
// final by then the lookup finds it, and otherwise the watch is there in time.
type waitingList struct {
	mutex     sync.Mutex
	watches   watchIndex
	sessions  map[*session]bool
	followers followers
	// comparisons counts how often a watch has been compared with a leaf, so that tests can bound it.
	comparisons int
}

// add watches an envelope's wanted instructions, and reports whether there was room. If not, they go ahead all the same,
// and their caller gets the receipts by asking again. So whoever fills this list keeps nobody out of the chain.
func (l *waitingList) add(e *watchedEnvelope, wanted func(index int) bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.watches.add(e, wanted)
}

// remove drops watches whose instructions have been answered from the ledger, or turned away. If a block has answered
// one in the meantime, resolve has dealt with it. Sessions become followers of those that are open in the ledger, and
// remove returns the indexes of any for which there is no room.
func (l *waitingList) remove(watches []*watch, isOpen func(index uint32) bool) (unfollowed []uint32) {
	if len(watches) == 0 {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, w := range watches {
		if w.of == nil {
			continue
		}
		if isOpen(w.index) && w.of.session != nil && !l.followers.add(w.name, w.follower()) {
			unfollowed = append(unfollowed, w.index)
		}
		l.watches.remove(w)
	}
	return unfollowed
}

func (l *waitingList) has(of name) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.watches.byName.has(of)
}

func (l *waitingList) join(s *session) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sessions[s] = true
}

// leave forgets a session. It keeps the session's watches, since their instructions are still pending.
func (l *waitingList) leave(s *session) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.sessions, s)
}

// halfClose notes that a session's caller has no more to send. The session goes on until it has had all its receipts.
func (l *waitingList) halfClose(s *session) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s.halfClosed = true
	l.dismissIfAnswered(s)
}

// dismissIfAnswered ends a half-closed session that waits for nothing, after the notices that it has. The mutex is held.
func (l *waitingList) dismissIfAnswered(s *session) {
	if s.halfClosed && l.watches.bySession[s]+l.followers.bySession[s] == 0 {
		s.notify(notice{last: true})
	}
}

// sessionCounts says how many watches, or followers, each session has. It keeps no session that has none.
type sessionCounts map[*session]int

func (c sessionCounts) add(s *session, amount int) {
	if c[s] += amount; c[s] == 0 {
		delete(c, s)
	}
}

func (l *waitingList) idle() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.watches.weight+l.followers.count == 0 && len(l.sessions) == 0
}

// resolve tells every session of a final block, with the receipts in that block that the session waits for.
func (l *waitingList) resolve(outcomes *replica.Outcomes) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	matches := map[*session][]match{}
	var unanswered []follower
	var watches []*watch
	for leaf := 0; leaf < outcomes.Len() && l.watches.weight+l.followers.count > 0; leaf++ {
		later, _ := outcomes.Leaf(min(leaf+12, outcomes.Len()-1)) // The bodies have left the cache since the block was executed.
		prefetch.Slice(later[:min(len(later), 48)])
		body, outcome := outcomes.Leaf(leaf)
		// A holder's proceeds have their payout's sender and ref, but only the holder may see them.
		if instruction.Kind(body[0]).IsProceeds() {
			continue
		}
		var of name
		of.member, of.ref = instruction.NameOf(body)
		l.followers.tell(of, outcome, leaf, matches)
		watches = l.watches.byName.find(watches[:0], of, math.MaxInt)
		for _, w := range slices.Backward(watches) {
			l.comparisons++
			told := w.follower()
			l.watches.remove(w)
			answered := l.sessions[told.session] && w.isAnsweredBy(body)
			if answered {
				matches[told.session] = append(matches[told.session], match{told.slot, leaf})
			}
			if !answered || !outcome.Ended() && !l.followers.add(of, told) {
				unanswered = append(unanswered, told)
			}
		}
	}
	for s := range l.sessions {
		s.notify(notice{outcomes: outcomes, matches: matches[s]})
	}
	l.tellToAskAgain(unanswered)
	l.followers.dropEnded()
}

// dropBarred forgets the pending instructions that no block will give an outcome, since their refs' bars have risen, and
// those that have waited for watchLife. Their sessions are told to ask again. It looks at an envelope each time that
// its wait has doubled, so a backlog costs little. The list must have been resolved up to the same final block.
func (l *waitingList) dropBarred(final ledger.FinalRefs) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var dropped []follower
	for _, e := range l.watches.sweep() {
		if final.Height < e.reviewAt {
			continue
		}
		waited, watches := final.Height-e.since, e.watches
		e.reviewAt = e.since + min(2*waited, watchLife)
		for i := range watches {
			if w := &watches[i]; w.of != nil && (waited >= watchLife || final.Check(w.name.keyed(), final.Believed(w.checked)) != nil || hasLostCosigner(final, w.body)) {
				dropped = append(dropped, w.follower())
				l.watches.remove(w)
			}
		}
	}
	l.tellToAskAgain(dropped)
}

// tellToAskAgain tells sessions, once for each submission, that they will hear no more of some instructions. It then
// dismisses those that are done. The mutex is held.
func (l *waitingList) tellToAskAgain(dropped []follower) {
	told := map[follower]bool{}
	for _, whom := range dropped {
		if whom.slot.index = 0; l.sessions[whom.session] && !told[whom] {
			told[whom] = true
			whom.session.notify(notice{submission: whom.slot.submission, askAgain: true})
		}
	}
	for s := range l.sessions {
		l.dismissIfAnswered(s)
	}
}

// reset forgets everything, and ends the sessions so that they resend.
func (l *waitingList) reset(cause error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.watches, l.followers = newWatchIndex(), newFollowers()
	for s := range l.sessions {
		s.end(cause)
	}
}

// follow resolves each block from next on as it becomes final.
func (s *Server) follow(ctx context.Context, next uint64) {
	for {
		advanced := s.backend.Ledger.Advanced()
		s.deliveringSince.Store(new(time.Now()))
		next = s.Resolve(next)
		s.deliveringSince.Store(nil)
		select {
		case <-advanced:
		case <-ctx.Done():
			return
		}
	}
}

// Qualify changes a node's status to stalled if this server has taken over stuckTime to give out a block's receipts.
// The engine knows only that the chain moves, which is of no use to a desk that gets no receipts. Qualify takes no
// lock, since a lock may be what the server is stuck on.
func (s *Server) Qualify(status Status) Status {
	confirming := status.Condition == Healthy || status.Condition == Emergency || status.Condition == Repairing || status.Condition == WrongClock || status.Condition == UnapprovedBuild
	if since := s.deliveringSince.Load(); confirming && since != nil && time.Since(*since) > stuckTime {
		status.Condition, status.Reason = Stalled, "the chain moves, but this node's API is stuck and gives out no receipts; use another node"
	}
	return status
}

// Resolve tells the sessions of the final blocks from next on, and returns the height after them. Serve calls it by
// itself, so only the simulator needs to.
func (s *Server) Resolve(next uint64) uint64 {
	final := s.backend.Ledger.Final().Height
	for ; next <= final && !s.waiting.idle(); next++ {
		if err := s.resolve(next); err != nil {
			s.waiting.reset(err)
			break
		}
	}
	return final + 1
}

func (s *Server) resolve(height uint64) error {
	if err := s.checkSettling(); err != nil {
		return err
	}
	outcomes, err := s.backend.Ledger.Outcomes(height)
	if err != nil {
		return storeError(height, err)
	}
	s.waiting.resolve(outcomes)
	if final := s.backend.Ledger.FinalRefs(); final.Height == height {
		s.waiting.dropBarred(final)
		s.sentinels.review(final)
	}
	return nil
}
