package ledger

import (
	"encoding/binary"
	"math/bits"
)

// pendingRefs holds the refs of the blocks that are not committed: a list, oldest first, and a hash table of slots that
// point into it.
//
// Refs leave a whole block at a time, from the front on Commit and from the back on Undo. Each of those only moves a
// bound of the list, and leaves stale slots in the table. A lookup ignores a slot that points outside the bounds or at
// another key. Once the table is half full it is rebuilt without them.
type pendingRefs struct {
	refs   []Ref
	first  int // the index of the first ref that is not committed
	slots  []pendingSlot
	filled int
}

// pendingSlot is free when its number, the ref's index plus one, is zero.
type pendingSlot struct{ tag, number uint32 }

func (p *pendingRefs) home(key RefKey) (at int, tag uint32) {
	hash := scramble(binary.LittleEndian.Uint64(key[:]))
	home, _ := bits.Mul64(hash, uint64(len(p.slots)))
	return int(home), uint32(hash)
}

func (p *pendingRefs) next(at int) int { return (at + 1) & (len(p.slots) - 1) }

// find returns the newest ref with a key.
func (p *pendingRefs) find(key RefKey) (Ref, bool) {
	if p.filled == 0 {
		return Ref{}, false
	}
	newest := -1
	for at, tag := p.home(key); p.slots[at].number != 0; at = p.next(at) {
		index := int(p.slots[at].number) - 1
		if p.slots[at].tag == tag && index >= p.first && index < len(p.refs) && p.refs[index].Key == key {
			newest = max(newest, index)
		}
	}
	if newest < 0 {
		return Ref{}, false
	}
	return p.refs[newest], true
}

func (p *pendingRefs) add(ref Ref) {
	if 2*p.filled >= len(p.slots) {
		p.rebuild()
	}
	p.refs = append(p.refs, ref)
	p.enter(len(p.refs) - 1)
}

func (p *pendingRefs) enter(index int) {
	at, tag := p.home(p.refs[index].Key)
	for p.slots[at].number != 0 {
		at = p.next(at)
	}
	p.slots[at] = pendingSlot{tag, uint32(index + 1)}
	p.filled++
}

// rebuild drops the committed refs from the list, and makes the hash table afresh without its stale slots. It grows the
// table if needed, and shrinks it after a backlog has gone.
func (p *pendingRefs) rebuild() {
	live := p.refs[p.first:]
	if wanted := 1 << bits.Len(uint(3*len(live)+stride)); wanted > len(p.slots) || 4*wanted < len(p.slots) {
		p.refs, p.slots = make([]Ref, 0, wanted/2), make([]pendingSlot, wanted)
	}
	clear(p.slots)
	p.refs, p.first, p.filled = append(p.refs[:0], live...), 0, 0
	for index := range p.refs {
		p.enter(index)
	}
}

func (p *pendingRefs) newest(count int) []Ref { return p.refs[len(p.refs)-count:] }
func (p *pendingRefs) dropNewest(count int)   { p.refs = p.refs[:len(p.refs)-count] }
func (p *pendingRefs) dropOldest(count int)   { p.first += count }
