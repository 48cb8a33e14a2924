package mempool

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// maxLot is how many instructions of waiting batches are checked together. Each
// member's key costs the same however often it signed, so a relay that has fallen
// behind checks faster than one that keeps up. A lot takes some tens of milliseconds.
const maxLot = 2048

// An admission is a batch that waits to be checked and stored.
type admission struct {
	*shelved
	digest    chain.Hash
	kept      []byte
	unchecked [][]byte

	fault  error
	stored bool
}

// admissions are shared with the jobs. Each has a job in the lane, which bounds
// them, but the first job to run takes as many as make a lot.
type admissions struct {
	mutex   sync.Mutex
	waiting []*admission
}

// admit checks and stores a batch, then shelves it.
func (s *state) admit(h *shelved) {
	a, w := &admission{shelved: h, digest: h.Digest, kept: h.carry(s.relay)[1:]}, s.wants[h.Digest]
	if s.relay && h.source != s.Self && (w == nil || !w.ratified) {
		a.unchecked = s.unvouched(h.Whole())
	}
	queue := &s.intake.admissions
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if s.startFor(h.source, len(h.payload), s.admitLot) {
		queue.waiting, s.intake.checking[h.Digest] = append(queue.waiting, a), h
	} else {
		s.forgetCollected(h)
	}
}

// admitLot is a job. If a lot fails its check, each batch gets one of its own.
func (s *state) admitLot() (finish func()) {
	lot, unchecked := s.intake.admissions.takeLot()
	sound := len(lot) > 1 && s.Verifier.VerifyAll(unchecked) == nil
	for _, a := range lot {
		if !sound {
			a.fault = s.Verifier.VerifyAll(a.unchecked)
		}
		a.stored = a.fault == nil && s.Store.PutBatch(a.digest, a.kept) == nil
	}
	return func() {
		for _, a := range lot {
			delete(s.intake.checking, a.digest)
			s.forgetCollected(a.shelved)
			if a.stored {
				s.shelve(a.shelved)
			} else {
				s.reject(a.shelved, a.fault)
			}
		}
	}
}

func (q *admissions) takeLot() (lot []*admission, unchecked [][]byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, a := range q.waiting {
		if len(lot) > 0 && len(unchecked)+len(a.unchecked) > maxLot {
			break
		}
		lot, unchecked = append(lot, a), append(unchecked, a.unchecked...)
	}
	q.waiting = slices.Delete(q.waiting, 0, len(lot))
	return lot, unchecked
}

// hasten moves the batches that blocks name to the front, since votes wait for
// them. Those of a ratified block need no check: an honest relay was in its quorum.
func (s *state) hasten() {
	q := &s.intake.admissions
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var named, others []*admission
	for _, a := range q.waiting {
		w := s.wants[a.digest]
		if w == nil || !w.named {
			others = append(others, a)
		} else if named = append(named, a); w.ratified {
			a.unchecked = nil
		}
	}
	q.waiting = append(named, others...)
}

// unvouched leaves out the instructions that were checked when they entered here.
func (s *state) unvouched(instructions [][]byte) [][]byte {
	if len(s.entry.outstanding) == 0 {
		return instructions
	}
	return slices.DeleteFunc(instructions, s.enteredHere)
}

func (s *state) enteredHere(item []byte) bool {
	submission := s.entry.outstanding[s.key(item)]
	return submission != nil && bytes.Equal(submission.item, item)
}
