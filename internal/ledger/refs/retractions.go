package refs

import (
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
)

// A cosigner knows a draft only by its sender's ref, and the ledger doesn't know it at all until it is submitted. So to
// stop it, a member retracts all that it has cosigned under that ref so far. A draft may be kept for ever, and retractions
// can't be. So one that is forgotten becomes its member's floor, which takes back every signature up to its time.

// MaxRetractions is how many refs a member's retractions are kept for.
const MaxRetractions = 4096

type retraction struct {
	// number orders a member's. Its floor has 0, and no key.
	member, number uint64
	key            instruction.RefKey
	// upTo is the latest signing time that it takes back. It never falls from one to the next.
	upTo int64
}

// A retractor sums up one member's retractions.
type retractor struct {
	count  int
	newest retraction
}

type retractions struct {
	inOrder, byRef btree.Tree[[2]uint64, *retraction]
	members        btree.Tree[[1]uint64, retractor]
}

func wordsOf(key instruction.RefKey) [2]uint64 {
	return [2]uint64{binary.BigEndian.Uint64(key[:]), binary.BigEndian.Uint64(key[8:])}
}

func (r *retractions) fork() retractions {
	return retractions{r.inOrder.Fork(), r.byRef.Fork(), r.members.Fork()}
}

func (r *retractions) add(one *retraction) {
	if r.inOrder.Put([2]uint64{one.member, one.number}, one); one.number > 0 {
		r.byRef.Put(wordsOf(one.key), one)
		r.members.Put([1]uint64{one.member}, retractor{r.members.Get([1]uint64{one.member}).count + 1, *one})
	}
}

// Retract takes back what a member has cosigned under a ref up to a time, in Unix milliseconds. Unless it is asked by a key
// that may stop all the member's drafts, it reports false sooner than raise the floor to within a draft's longest life.
func (m *Memory) Retract(member uint64, ref string, upTo int64, mayStopAll bool) bool {
	all, key := &m.retractions, instruction.KeyOfRef(member, ref)
	before, dropped := all.members.Get([1]uint64{member}), all.byRef.Get(wordsOf(key))
	if dropped == nil && before.count == MaxRetractions {
		oldest, _ := all.inOrder.Seek([2]uint64{member, 1})
		if dropped = all.inOrder.Get(oldest); !mayStopAll && dropped.upTo > m.block.Time-LongestReservation.Milliseconds() {
			return false
		}
		all.add(&retraction{member: member, upTo: dropped.upTo})
	}
	if dropped != nil {
		all.inOrder.Remove([2]uint64{member, dropped.number})
		all.byRef.Remove(wordsOf(dropped.key))
		all.members.Put([1]uint64{member}, retractor{count: before.count - 1})
	}
	all.add(&retraction{member, before.newest.number + 1, key, max(upTo, before.newest.upTo)})
	return true
}

// IsRetracted reports whether a cosignature under a ref has been taken back.
func (m *Memory) IsRetracted(signature *instruction.Signature, ref string) bool {
	all := &m.retractions
	reaches := func(r *retraction) bool { return r != nil && signature.SignedAt <= r.upTo }
	of := all.members.Get([1]uint64{signature.Member})
	return of.count > 0 && reaches(&of.newest) &&
		(reaches(all.inOrder.Get([2]uint64{signature.Member})) || reaches(all.byRef.Get(wordsOf(instruction.KeyOfRef(signature.Member, ref)))))
}
