package api

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
)

// A submission is the envelopes of one request, and what the admission check has made of them.
type submission struct {
	arrivals []*arrival
	// bodies and verdicts are by index, which counts through the envelopes. One that can't be read has one index, and no body.
	bodies   [][]byte
	verdicts []replica.Verdict
	// unwatched are the indexes that have yet to end, and for which there is no room to note who is owed their receipts.
	unwatched []uint32
	// sentAt is the caller's sending time. heldUntil is what a final block must be dated after, for all to go ahead.
	sentAt    access.Moment
	heldUntil int64

	// session, if not nil, is the Settle stream that the submission came on. It is told what becomes of the submission,
	// under number. unwanted and stepsAfter are as in SettleRequest.
	session    *session
	number     uint64
	unwanted   []byte
	stepsAfter uint64
	// tailsAfter is the request's TailsAfterHeight. isTailed says that the ledger has reached that, so no watch is needed.
	tailsAfter *uint64
	isTailed   bool
}

// tails reports whether the caller reads the outcomes of a block for itself.
func (s *submission) tails(height uint64) bool { return s.tailsAfter != nil && height > *s.tailsAfter }

// An arrival is one envelope of a submission.
type arrival struct {
	sealed instruction.Sealed
	// envelope is nil until it has been opened. fault is what is wrong with it as a whole.
	envelope *instruction.Envelope
	fault    error
	// first is the index of its first instruction.
	first int
	// It has either a watch or the hash of a name for each instruction. doubtful are the places of those that were not
	// plainly new when it was opened.
	watches  []watch
	names    []uint64
	doubtful []int
	// These count its wanted instructions by their verdicts. isCopy says that some were pending here already.
	pending, answered, rejected int
	isCopy                      bool
}

// read tells a request's instructions apart, and has hold claim the memory for them.
func (s *submission) read(encoded [][]byte, hold func(bytes int) error) error {
	if err := checkCount("instructions", len(encoded)); err != nil {
		return err
	}
	s.bodies = make([][]byte, 0, len(encoded))
	for _, data := range encoded {
		if len(data) == 0 && s.session != nil { // It only keeps the others' indexes.
			s.bodies = append(s.bodies, nil)
			continue
		}
		a := &arrival{first: len(s.bodies)}
		if a.sealed, a.fault = instruction.ReadSealed(data); a.fault != nil {
			s.bodies = append(s.bodies, nil)
		}
		s.arrivals, s.bodies = append(s.arrivals, a), append(s.bodies, a.sealed.Bodies...)
		if len(s.bodies) > maxRequestInstructions {
			return invalid("instructions", "the envelopes must hold at most %d together", maxRequestInstructions)
		}
	}
	s.verdicts = make([]replica.Verdict, len(s.bodies))
	return hold(itemBytes * len(s.bodies))
}

func (s *submission) wants(index int) bool {
	return index/8 >= len(s.unwanted) || s.unwanted[index/8]>>(index%8)&1 == 0
}

func (s *submission) isOpen(index uint32) bool {
	return s.verdicts[index].Answered && s.verdicts[index].Place.Open
}

// hasRejections reports whether the answer is one that only a node that is current may give.
func (s *submission) hasRejections() bool {
	return slices.ContainsFunc(s.verdicts, func(v replica.Verdict) bool { return v.Rejection != nil })
}

func (s *submission) isHeldBack() bool {
	return slices.ContainsFunc(s.verdicts, func(v replica.Verdict) bool { return v.Rejection == errHeldBack })
}

// sound returns the arrivals that have no fault so far.
func (s *submission) sound() []*arrival {
	return slices.DeleteFunc(slices.Clone(s.arrivals), func(a *arrival) bool { return a.fault != nil })
}

// rejectFaulty gives an envelope's fault to each of its instructions.
func (s *submission) rejectFaulty() {
	for _, a := range s.arrivals {
		for index := a.first; a.fault != nil && index < a.first+max(len(a.sealed.Bodies), 1); index++ {
			if s.wants(index) {
				s.verdicts[index].Rejection = a.fault
			}
		}
	}
}

// parse returns the instruction with an index. It is zero if that is invalid, since not even its ref is then safe to repeat.
func (s *submission) parse(index int) (in instruction.Instruction) {
	if in.ParseBody(s.bodies[index]) != nil {
		return instruction.Instruction{}
	}
	return in
}

func isPending(v replica.Verdict) bool { return !v.Answered && v.Rejection == nil }

// open is the one time that a new instruction is parsed at the door. isNew must not read the disk.
func (a *arrival) open(isTailed bool, isNew func(*instruction.Instruction) bool) {
	if isTailed {
		a.names = make([]uint64, len(a.sealed.Bodies))
	} else {
		a.watches = make([]watch, len(a.sealed.Bodies))
	}
	a.envelope, a.fault = a.sealed.Open(func(i int, in *instruction.Instruction) {
		if of := nameOf(in); isTailed {
			a.names[i] = of.hash()
		} else {
			a.watches[i] = watch{chainLink: chainLink{hash: of.hash()}, name: of, body: a.sealed.Bodies[i], checked: in.Checked}
		}
		if !isNew(in) {
			a.doubtful = append(a.doubtful, i)
		}
	})
}

func (a *arrival) doubtAll() {
	a.doubtful = make([]int, len(a.sealed.Bodies))
	for i := range a.doubtful {
		a.doubtful[i] = i
	}
}

func (s *submission) count(a *arrival) {
	for index := a.first; index < a.first+len(a.sealed.Bodies); index++ {
		switch verdict := &s.verdicts[index]; {
		case verdict.Answered:
			a.answered++
		case verdict.Rejection != nil:
			a.rejected++
		case s.wants(index):
			a.pending++
		}
	}
}

// forgetVerdicts leaves the submission as it was read.
func (s *submission) forgetVerdicts() {
	clear(s.verdicts)
	for _, a := range s.arrivals {
		if len(a.sealed.Bodies) > 0 {
			*a = arrival{sealed: a.sealed, first: a.first}
		}
	}
}
