package users

import (
	"encoding/binary"
	"math"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A waiter is an instruction that awaits approval. It never changes: a changed copy takes its place.
type waiter struct {
	state.OpenInstruction
	terms *instruction.Instruction
	// number orders waiters by their arrival.
	number  uint64
	lacking []consent
	// tried has the member and the version of each key that has used its approval's ref, up to maxTried.
	tried [][2]uint64
}

// A consent is that of one member that has signed.
type consent struct {
	// signer is the version of the key that signed, and approvers are those of the keys that have approved.
	member, signer uint64
	approvers      []uint64
}

// A queue is the waiters of all members.
type queue struct {
	byRef btree.Tree[[2]uint64, *waiter]
	// byExpiry is by expiry and number, and byMember by each signer's member and number. byKey has that signer's
	// version in between.
	byExpiry, byMember btree.Tree[[2]uint64, *waiter]
	byKey              btree.Tree[[3]uint64, *waiter]
	// byCosignerRef is by the key of each ref that a cosigner has signed under, and number.
	byCosignerRef btree.Tree[[3]uint64, *waiter]
	// releases has the waiting releases, by their sender, their target's key and their number.
	releases btree.Tree[[4]uint64, *waiter]
	// partners has the waiters with a link of the kind with, by that ref's key, their sending user and their number.
	partners btree.Set[[4]uint64]
	// sent counts the waiters by their sender and its key's version, and under allKeys by their sender alone.
	sent     btree.Tree[[2]uint64, int]
	numbered uint64
}

const allKeys = math.MaxUint64

func (q *queue) fork() queue {
	return queue{q.byRef.Fork(), q.byExpiry.Fork(), q.byMember.Fork(), q.byKey.Fork(), q.byCosignerRef.Fork(), q.releases.Fork(), q.partners.Fork(), q.sent.Fork(), q.numbered}
}

func wordsOf(key instruction.RefKey) [2]uint64 {
	return [2]uint64{binary.BigEndian.Uint64(key[:]), binary.BigEndian.Uint64(key[8:])}
}

func (w *waiter) releaseKey() [4]uint64 {
	target := wordsOf(instruction.KeyOfRef(w.terms.TargetName()))
	return [4]uint64{w.terms.By, target[0], target[1], w.number}
}

func (w *waiter) cosignerKey(s instruction.Signature) [3]uint64 {
	ref := wordsOf(instruction.KeyOfRef(s.Member, s.Ref))
	return [3]uint64{ref[0], ref[1], w.number}
}

// usingRef returns the waiter that a member has sent or cosigned under one of its refs, or nil.
func (q *queue) usingRef(key instruction.RefKey) *waiter {
	ref := wordsOf(key)
	if w := q.byRef.Get(ref); w != nil {
		return w
	}
	if first, found := q.byCosignerRef.Seek([3]uint64{ref[0], ref[1]}); found && [2]uint64(first[:]) == ref {
		return q.byCosignerRef.Get(first)
	}
	return nil
}

func (w *waiter) partnerKey() [4]uint64 {
	named := wordsOf(instruction.KeyOfRef(w.terms.Sender(), w.terms.Schedule.With))
	return [4]uint64{named[0], named[1], w.terms.SendingUser(), w.number}
}

// HasPartnerOf reports whether a trade awaits approval that a user has linked to settle with one of its refs.
func (q *queue) HasPartnerOf(key instruction.RefKey, user uint64) bool {
	if q.partners.Len() == 0 {
		return false
	}
	named := wordsOf(key)
	first, found := q.partners.Seek([4]uint64{named[0], named[1], user})
	return found && [3]uint64(first[:]) == [3]uint64{named[0], named[1], user}
}

// file puts a waiter in every index, in place of any earlier copy.
func (q *queue) file(w *waiter) {
	q.byRef.Put(wordsOf(w.Newest.Key), w)
	if w.terms.Kind == instruction.Release {
		q.releases.Put(w.releaseKey(), w)
	}
	if w.terms.Schedule.With != "" {
		q.partners.Add(w.partnerKey())
	}
	q.byExpiry.Put([2]uint64{uint64(w.terms.Expiry), w.number}, w)
	for _, s := range w.terms.Signatures {
		if !w.terms.Kind.IsPayout() || s.Member == w.terms.Sender() { // A payout is listed only for its issuer.
			q.byMember.Put([2]uint64{s.Member, w.number}, w)
		}
		q.byKey.Put([3]uint64{s.Member, s.KeyVersion, w.number}, w)
		if s.Ref != "" {
			q.byCosignerRef.Put(w.cosignerKey(s), w)
		}
	}
}

func (q *queue) add(w *waiter) {
	q.file(w)
	q.count(w, +1)
}

func (q *queue) remove(w *waiter) {
	q.byRef.Remove(wordsOf(w.Newest.Key))
	if w.terms.Kind == instruction.Release {
		q.releases.Remove(w.releaseKey())
	}
	if w.terms.Schedule.With != "" {
		q.partners.Remove(w.partnerKey())
	}
	q.byExpiry.Remove([2]uint64{uint64(w.terms.Expiry), w.number})
	for _, s := range w.terms.Signatures {
		q.byMember.Remove([2]uint64{s.Member, w.number})
		q.byKey.Remove([3]uint64{s.Member, s.KeyVersion, w.number})
		if s.Ref != "" {
			q.byCosignerRef.Remove(w.cosignerKey(s))
		}
	}
	q.count(w, -1)
}

func (q *queue) count(w *waiter, change int) {
	sender := w.terms.Signatures[0]
	for _, key := range [...][2]uint64{{sender.Member, sender.KeyVersion}, {sender.Member, allKeys}} {
		q.sent.Put(key, q.sent.Get(key)+change)
	}
}

// OpenUnder returns the instruction that awaits approval under a ref, or nil.
func (q *queue) OpenUnder(key instruction.RefKey) *state.OpenInstruction {
	if w := q.byRef.Get(wordsOf(key)); w != nil {
		return &w.OpenInstruction
	}
	return nil
}

// AppendListed appends up to limit of the waiting instructions that a member has signed, from a number on. It also
// returns the number of the next, or 0.
func (q *queue) AppendListed(items []state.OpenTrade, member, first uint64, limit int) (_ []state.OpenTrade, next uint64) {
	for key, w := range q.byMember.From([2]uint64{member, first}) {
		if key[0] != member {
			break
		}
		if limit--; limit < 0 {
			return items, w.number
		}
		items = append(items, state.OpenTrade{Body: w.Body, Step: instruction.AwaitingApproval, Lapse: w.terms.Expiry})
	}
	return items, 0
}

// TermsUnder returns the instruction that awaits approval under a ref, or nil. It must not be changed.
func (q *queue) TermsUnder(key instruction.RefKey) *instruction.Instruction {
	if w := q.byRef.Get(wordsOf(key)); w != nil {
		return w.terms
	}
	return nil
}
