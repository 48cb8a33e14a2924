package ledger

import (
	"encoding/binary"
	"maps"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// An instruction that takes a day to collect its signatures would be too old when it arrived, so it is postdated: its
// signing time (the field Stamp) is put in the future. But the ref log forgets an entry one window after its block.
// Suppose that an instruction is dated Friday and settles on Thursday. Its entry could be forgotten before Friday, when
// a copy of it is not yet too old, and the copy would settle again. So a postdated instruction's ref is kept in the
// state until its signing time has come, and is then logged again. Each member has a quota of such refs.

const (
	// MaxPostdated bounds the refs that are kept for one member.
	MaxPostdated = 4096
	// maxPostdatedPetitions is each validator's quota of postdated refs, and is small since there are many more
	// validators than members. Validators need a quota because the blocks' time stands still in a stall, so a petition
	// that is signed during a stall counts as postdated.
	maxPostdatedPetitions = maxTries
)

// ErrTooManyPostdated means that the sender's quota is used up.
var ErrTooManyPostdated error = &instruction.FieldError{Field: "stamp", Problem: "is ahead of the chain, like too many others of this sender's: check the clock"}

// A keptRef is a log entry that the state holds until a signing time has come. It never changes.
type keptRef struct {
	Ref
	sender uint64
	stamp  int64
}

// postdated is the kept refs.
type postdated struct {
	byKey   tree[[2]uint64, *keptRef]
	byStamp tree[[3]uint64, *keptRef]
	counts  map[uint64]int // by sender
}

func newPostdated() *postdated { return &postdated{counts: map[uint64]int{}} }

// wordsOf returns a ref's key as a tree takes it.
func wordsOf(key RefKey) [2]uint64 {
	return [2]uint64{binary.BigEndian.Uint64(key[:8]), binary.BigEndian.Uint64(key[8:])}
}

// stampWords sort the kept refs by signing time, and then by key.
func (kept *keptRef) stampWords() [3]uint64 {
	key := wordsOf(kept.Key)
	return [3]uint64{uint64(kept.stamp), key[0], key[1]}
}

func (p *postdated) find(sender uint64, key RefKey) (*keptRef, bool) {
	if p.counts[sender] == 0 {
		return nil, false
	}
	return p.byKey.find(wordsOf(key))
}

func (p *postdated) add(kept *keptRef) {
	p.byKey.put(wordsOf(kept.Key), kept)
	p.byStamp.put(kept.stampWords(), kept)
	p.counts[kept.sender]++
}

func (p *postdated) remove(kept *keptRef) {
	p.byKey.remove(wordsOf(kept.Key))
	p.byStamp.remove(kept.stampWords())
	p.counts[kept.sender]--
	if p.counts[kept.sender] == 0 {
		delete(p.counts, kept.sender)
	}
}

// ownPostdated returns this block's own copy of the kept refs.
func (x *execution) ownPostdated() *postdated {
	if p := x.memory.postdated; p == x.parent.memory.postdated {
		x.memory.postdated = &postdated{p.byKey.fork(), p.byStamp.fork(), maps.Clone(p.counts)}
	}
	return x.memory.postdated
}

func (m *memory) isPostdated(stamp int64) bool { return stamp >= m.Newest.Edge }

// hasRoomFor reports whether the instruction's ref could be remembered for long enough. It can't be if the instruction
// is dated too far ahead, or its sender's quota of postdated refs is full. The instruction then gets no outcome at all:
// a refusal would promise that it never settles, and the refusal too would have to be remembered.
func (m *memory) hasRoomFor(in *instruction.Instruction) bool {
	return !m.isPostdated(in.Stamp) || in.CheckPostdating(m.Newest.Edge) == nil && m.checkQuota(in) == nil
}

func (m *memory) checkQuota(in *instruction.Instruction) error {
	if !m.isPostdated(in.Stamp) {
		return nil
	}
	quota := MaxPostdated
	if in.Kind == instruction.Petition {
		quota = maxPostdatedPetitions
	}
	if m.postdated.counts[in.Sender()] >= quota {
		return ErrTooManyPostdated
	}
	return nil
}

// CheckQuota tells the admission check whether the sender may postdate one more instruction. It doesn't judge how far ahead
// the signing time is, which takes a real clock: the final block's time may be years old, as at the start of a chain.
func (f FinalRefs) CheckQuota(in *instruction.Instruction) error {
	return f.state.memory.checkQuota(in)
}

// keep holds a ref in the state until a signing time is no longer in the future.
func (x *execution) keep(ref Ref, sender uint64, stamp int64) {
	own := x.ownPostdated()
	if earlier, kept := own.find(sender, ref.Key); kept {
		own.remove(earlier)
		stamp = max(stamp, earlier.stamp)
	}
	own.add(&keptRef{ref, sender, stamp})
}

// followKept updates a kept ref, if there is one, to name its instruction's ending in place of an earlier step.
func (x *execution) followKept(ending Ref) {
	if earlier, kept := x.memory.postdated.byKey.find(wordsOf(ending.Key)); kept {
		x.keep(ending, earlier.sender, earlier.stamp)
	}
}

func (x *execution) releasePostdated() {
	for {
		_, soonest, found := x.memory.postdated.byStamp.first()
		if !found || x.memory.isPostdated(soonest.stamp) {
			return
		}
		x.ownPostdated().remove(soonest)
		x.log(soonest.Ref)
	}
}

func (e encoder) postdated(p *postdated) {
	e.number(p.byKey.size)
	for _, kept := range p.byKey.all() {
		e.Write(kept.Key[:])
		e.Write(kept.Terms[:])
		e.numbers(kept.Height, uint64(kept.Leaf), kept.sender, uint64(kept.stamp))
	}
}

func (d *decoder) postdated() *postdated {
	p := newPostdated()
	for count := d.count(unlimited); count > 0 && d.err == nil; count-- {
		ref := Ref{Key: RefKey(d.take(len(RefKey{})))}
		ref.Terms = TermsHash(d.take(len(TermsHash{})))
		ref.Height, ref.Leaf = d.number(), uint32(d.number())
		kept := &keptRef{ref, d.number(), int64(d.number())}
		if p.byKey.get(wordsOf(kept.Key)) != nil {
			d.fail("a postdated ref is repeated")
		}
		p.add(kept)
	}
	return p
}
