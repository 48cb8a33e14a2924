package api

import (
	"context"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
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

// add keeps the watches for which there is room, and marks the others as unwatched. Their instructions go ahead all the
// same, and their callers get the receipts by asking again. So whoever fills this list keeps nobody out of the chain.
func (l *waitingList) add(watches []*watch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, w := range watches {
		if w.unwatched = !l.watches.hasRoomFor(w); !w.unwatched {
			l.watches.add(w)
		}
	}
}

// remove drops watches whose instructions have been answered from the ledger, or turned away. If the instruction is
// still open in the ledger, the watch's session becomes a follower. If a block has answered the watch in the meantime,
// resolve has dealt with it, and nothing is done here.
func (l *waitingList) remove(watches []*watch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, w := range watches {
		if l.watches.remove(w) && w.open && w.session != nil {
			w.unwatched = !l.followers.add(w.name, follower{w.session, w.slot})
		}
	}
}

func (l *waitingList) has(of name) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.watches.byName[of] > 0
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
	return l.watches.count+l.followers.count == 0 && len(l.sessions) == 0
}

// resolve tells every session of a final block, with the receipts in that block that the session waits for.
func (l *waitingList) resolve(outcomes *replica.Outcomes) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	matches, tried := map[*session][]match{}, map[string]bool{}
	var in instruction.Instruction
	var unfollowed []*watch
	for leaf := 0; leaf < outcomes.Len() && l.watches.count+l.followers.count > 0; leaf++ {
		body, outcome := outcomes.Leaf(leaf)
		// A holder's proceeds have their payout's sender and ref, but only the holder may see them.
		if !l.awaits(body) || in.ParseBody(body) != nil || in.Kind.IsProceeds() {
			continue
		}
		l.followers.tell(&in, outcome, leaf, matches)
		for _, w := range l.takeAnswered(&in, body, tried) {
			if l.sessions[w.session] {
				matches[w.session] = append(matches[w.session], match{w.slot, leaf})
				if !outcome.Ended() && !l.followers.add(w.name, follower{w.session, w.slot}) {
					unfollowed = append(unfollowed, w)
				}
			}
		}
	}
	for s := range l.sessions {
		s.notify(notice{outcomes: outcomes, matches: matches[s]})
	}
	l.tellToAskAgain(unfollowed)
	l.followers.dropEnded()
	if height := outcomes.Final.Height; height%watchLife == 0 && height > 0 {
		var forgotten []*watch
		l.watches, forgotten = l.watches.since(height - watchLife)
		l.tellToAskAgain(forgotten)
	}
	for s := range l.sessions {
		l.dismissIfAnswered(s)
	}
}

// dropBarred forgets the pending instructions that can no longer use their refs, because other terms have, or their bars
// have risen. No block will give them an outcome, so their sessions are told to ask again. The list must have been
// resolved up to the same final block.
func (l *waitingList) dropBarred(final ledger.FinalRefs) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tellToAskAgain(l.watches.take(func(w *watch) bool {
		return w.since+usualWait < final.Height && final.Check(w.name.keyed(), w.checked) != nil
	}))
}

// usualWait is how many heights nearly every instruction is answered within. Until then dropBarred spends no time on it.
const usualWait = 2

// tellToAskAgain tells sessions, once for each submission, that they will hear no more of some instructions. The mutex is held.
func (l *waitingList) tellToAskAgain(dropped []*watch) {
	told := map[follower]bool{}
	for _, w := range dropped {
		if whom := (follower{w.session, slot{submission: w.slot.submission}}); l.sessions[w.session] && !told[whom] {
			told[whom] = true
			w.session.notify(notice{submission: w.slot.submission, askAgain: true})
		}
	}
}

// takeAnswered removes and returns the watches that an outcome answers. It leaves any watch whose signers may not read
// that outcome, and then notes the body in tried, so as not to compare them again. A trade can have thousands of steps
// in a block, all with the same body, and those watches would otherwise be compared with every step. The mutex is held.
func (l *waitingList) takeAnswered(in *instruction.Instruction, body []byte, tried map[string]bool) (answered []*watch) {
	if tried[string(body)] {
		return nil
	}
	group := l.watches.byTerms[string(in.TermsIn(body))]
	l.comparisons += len(group)
	for _, w := range group {
		if w.mayRead(in, body) {
			answered = append(answered, w)
		}
	}
	if len(answered) < len(group) {
		tried[string(body)] = true
	}
	for _, w := range answered {
		l.watches.remove(w)
	}
	return answered
}

// awaits reports whether anyone is waiting for an outcome under this body's sender and ref. It is cheaper than parsing the
// body, and mostly says no, since each of many relays is asked about few of a block's instructions. The mutex is held.
func (l *waitingList) awaits(body []byte) bool {
	var of name
	of.member, of.ref = instruction.NameOf(body)
	return l.watches.byName[of] > 0 || l.followers.byName[of] != nil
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
	confirming := status.Condition == Healthy || status.Condition == Emergency || status.Condition == Repairing || status.Condition == WrongClock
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
	}
	return nil
}
