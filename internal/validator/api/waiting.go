package api

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
)

// A name is a sender's ref. Instructions with other terms may share it.
type name struct {
	member uint64
	ref    string
}

func nameOf(in *instruction.Instruction) name { return name{in.Sender(), in.Ref} }

// A watch is a pending instruction, and whom to tell of its outcome.
type watch struct {
	name    name
	encoded []byte
	session *session // nil if nobody is to be told
	slot    slot
	since   uint64 // the final height when it came
	open    bool   // the ledger had a step for it when it came
	next    *watch // another of the same name
}

// isAnsweredBy reports whether a leaf answers the watched instruction, and is one
// that the watcher may read.
func (w *watch) isAnsweredBy(executed *instruction.Instruction, body []byte, outcome instruction.Outcome) bool {
	if bytes.HasPrefix(w.encoded, body) {
		return true
	}
	var watched instruction.Instruction
	return executed.Answers(w.encoded, outcome) && watched.Parse(w.encoded) == nil && watched.MayRead(executed)
}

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
	watches   map[name]*watch
	count     int
	bySender  map[uint64]int // only members pass the admission check
	sessions  map[*session]bool
	followers followers
}

func (l *waitingList) add(watches []*watch) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hasEnough := func(w *watch) bool { return l.bySender[w.name.member] >= maxWatchesOfOne }
	if l.count+len(watches) > maxWatches || slices.ContainsFunc(watches, hasEnough) {
		return false
	}
	for _, w := range watches {
		w.next, l.watches[w.name] = l.watches[w.name], w
		l.bySender[w.name.member]++
	}
	l.count += len(watches)
	return true
}

// remove goes through each name once, however many of the watches share it. The session of a watch that is
// for an open instruction follows it from now on, unless a block has ended it since it was looked up.
func (l *waitingList) remove(watches []*watch) {
	unwanted := make(map[*watch]bool, len(watches))
	names := map[name]bool{}
	for _, w := range watches {
		unwanted[w], names[w.name] = true, true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for of := range names {
		l.take(of, func(w *watch) bool {
			if unwanted[w] && w.open && w.session != nil {
				l.followers.add(of, follower{w.session, w.slot})
			}
			return unwanted[w]
		})
	}
}

// take removes each watch of a name for which taken returns true. The mutex is held.
func (l *waitingList) take(of name, taken func(*watch) bool) {
	first := l.watches[of]
	for link := &first; *link != nil; {
		if taken(*link) {
			*link = (*link).next
			l.count--
			l.bySender[of.member]--
		} else {
			link = &(*link).next
		}
	}
	if first == nil {
		delete(l.watches, of)
	} else {
		l.watches[first.name] = first // not under of, whose ref may point into a block
	}
}

func (l *waitingList) has(of name) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.watches[of] != nil
}

func (l *waitingList) join(s *session) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sessions[s] = true
}

// leave keeps the session's watches, since their instructions are still pending.
func (l *waitingList) leave(s *session) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.sessions, s)
}

func (l *waitingList) idle() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.count+l.followers.count == 0 && len(l.sessions) == 0
}

// resolve tells every session of a final block, and of its receipts in it.
func (l *waitingList) resolve(outcomes *replica.Outcomes) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	matches := map[*session][]match{}
	var in instruction.Instruction
	for leaf := 0; leaf < outcomes.Len() && l.count+l.followers.count > 0; leaf++ {
		body, outcome := outcomes.Leaf(leaf)
		if !l.awaits(body) || in.ParseBody(body) != nil || in.Kind.IsProceeds() { // Proceeds have their payout's name, but are for the holder alone.
			continue
		}
		l.followers.tell(&in, outcome, leaf, matches)
		if l.watches[nameOf(&in)] == nil {
			continue
		}
		l.take(nameOf(&in), func(w *watch) bool {
			answered := w.isAnsweredBy(&in, body, outcome)
			if answered && l.sessions[w.session] {
				matches[w.session] = append(matches[w.session], match{w.slot, leaf})
				if !outcome.Ended() {
					l.followers.add(w.name, follower{w.session, w.slot})
				}
			}
			return answered
		})
	}
	for s := range l.sessions {
		s.notify(notice{outcomes: outcomes, matches: matches[s]})
	}
	l.followers.dropEnded()
	if height := outcomes.Final.Height; height%watchLife == 0 {
		for of := range l.watches {
			l.take(of, func(w *watch) bool { return w.since+watchLife < height })
		}
		l.watches = maps.Collect(maps.All(l.watches)) // A map keeps the room that a backlog once took.
	}
}

// awaits spares most leaves their parsing: among many relays, each is asked about few. The mutex is held.
func (l *waitingList) awaits(body []byte) bool {
	var of name
	of.member, of.ref = instruction.NameOf(body)
	return l.watches[of] != nil || l.followers.byName[of] != nil
}

// reset forgets everything, and ends the sessions so that they resend.
func (l *waitingList) reset(cause error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.watches, l.count = map[name]*watch{}, 0
	clear(l.bySender)
	l.followers = newFollowers()
	for s := range l.sessions {
		s.end(cause)
	}
}

// follow resolves each block from next on as it becomes final.
func (s *Server) follow(ctx context.Context, next uint64) {
	for {
		advanced := s.backend.Ledger.Advanced()
		next = s.Resolve(next)
		select {
		case <-advanced:
		case <-ctx.Done():
			return
		}
	}
}

// Resolve tells the sessions of the final blocks from next on, and returns the height after them. Serve sees to that by itself.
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
	if err := s.settling(); err != nil {
		return err
	}
	outcomes, err := s.backend.Ledger.Outcomes(height)
	if err != nil {
		return storeError(height, err)
	}
	s.waiting.resolve(outcomes)
	return nil
}
