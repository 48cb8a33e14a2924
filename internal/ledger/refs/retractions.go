package refs

import (
	"encoding/binary"
	"math"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
)

// A cosigner knows a draft only by its sender's ref, and the ledger doesn't know it at all until it is submitted. So to
// stop it, a member retracts all that it has cosigned under that ref so far. A draft may be kept for ever, and retractions
// can't be. The oldest that is kept therefore stands for all before it: it takes back every earlier signature.

// MaxRetractions is how many of a member's retractions count for only their own refs.
const MaxRetractions = 4096

type retraction struct {
	// number counts the member's earlier ones, and version is the key that made it.
	member, number, version uint64
	key                     instruction.RefKey
	// upTo is the latest signing time that it takes back. It never falls from one to the next.
	upTo int64
}

type retractions struct {
	inOrder btree.Tree[[2]uint64, *retraction]
	// byRef has each key's newest for a ref.
	byRef btree.Tree[[4]uint64, *retraction]
}

func (r *retraction) inByRef() [4]uint64 {
	return [4]uint64{binary.BigEndian.Uint64(r.key[:]), binary.BigEndian.Uint64(r.key[8:]), r.version}
}

func (r *retractions) fork() retractions { return retractions{r.inOrder.Fork(), r.byRef.Fork()} }

func (r *retractions) add(one *retraction) {
	r.inOrder.Put([2]uint64{one.member, one.number}, one)
	r.byRef.Put(one.inByRef(), one)
}

// ends returns a member's newest, and the one that stands for those which are forgotten. Either may be nil.
func (r *retractions) ends(member uint64) (newest, floor *retraction) {
	for _, last := range r.inOrder.DownFrom([2]uint64{member, math.MaxUint64}) {
		if last.member != member {
			break
		}
		return last, r.inOrder.Get([2]uint64{member, last.number - MaxRetractions})
	}
	return nil, nil
}

// Retract notes that a key takes back what its member has cosigned under a ref up to a time, in Unix milliseconds.
func (m *Memory) Retract(by *instruction.Signature, ref string, upTo int64) {
	all, made := &m.retractions, &retraction{member: by.Member, version: by.KeyVersion, key: instruction.KeyOfRef(by.Member, ref), upTo: upTo}
	newest, floor := all.ends(by.Member)
	if newest != nil {
		made.number, made.upTo = newest.number+1, max(upTo, newest.upTo)
	}
	if floor != nil {
		if all.inOrder.Remove([2]uint64{floor.member, floor.number}); all.byRef.Get(floor.inByRef()) == floor {
			all.byRef.Remove(floor.inByRef())
		}
	}
	all.add(made)
}

// IsRetracted reports whether a cosignature under a ref has been taken back, by a key for which mayCancel holds.
func (m *Memory) IsRetracted(signature *instruction.Signature, ref string, mayCancel func(version uint64) bool) bool {
	newest, floor := m.retractions.ends(signature.Member)
	if newest == nil || signature.SignedAt > newest.upTo {
		return false
	}
	if floor != nil && signature.SignedAt > instruction.SentLater && signature.SignedAt <= floor.upTo {
		return true
	}
	sought := retraction{key: instruction.KeyOfRef(signature.Member, ref)}
	for _, one := range m.retractions.byRef.From(sought.inByRef()) {
		if one.key != sought.key {
			break
		}
		if signature.SignedAt <= one.upTo && mayCancel(one.version) {
			return true
		}
	}
	return false
}
