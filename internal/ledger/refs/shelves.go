package refs

import (
	"crypto/sha256"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A key that signs together with the sender's knows the instruction by the sender's ref. It can't use that ref up: T-1 recurs
// between firms, and it signs no Checked of its own. Yet its member's Void of T-1 must stop that instruction, or tell of it.
// So each member has two more sets of pages, which are forgotten as its own are, and which bar none of its own refs.

type shelfNumber uint8

const (
	ownRefs shelfNumber = iota
	// jointRefs are those of the other members' instructions that it has signed together with them.
	jointRefs
	// voidedRefs are those of its Voids.
	voidedRefs
	// operations has a key for each of the operators' instructions, all under one sender, in a page that never fills.
	operations
	shelfCount
)

// PrefetchJoint is Prefetch for NoteJoint.
func (m *Memory) PrefetchJoint(name Name) { m.shelves[jointRefs].find(name.Sender).prefetch(&name.Key) }

// NoteJoint records that an instruction has entered which a member has signed together with its sender. The name is of that
// member, and the sender's ref.
func (m *Memory) NoteJoint(name Name) {
	if s := m.ownOn(jointRefs, name.Sender); !s.keys.has(name.Key) {
		m.enter(s, name, m.block.Height)
	}
}

// MayBeJoint is false only if NoteJoint has never been given the name.
func (m *Memory) MayBeJoint(name Name) bool {
	s := m.shelves[jointRefs].find(name.Sender)
	return s.keys.has(name.Key) || s.mayHaveForgotten(name)
}

// NoteVoid records a member's Void. A repeat renews the time of the page that has it, which would otherwise be forgotten with an
// earlier one. To enter it again would let one key's copies make the table slow.
func (m *Memory) NoteVoid(name Name) {
	s, now := m.ownOn(voidedRefs, name.Sender), uint64(max(m.block.Time, 1))
	number, isRepeat := s.keys.numberOf(name.Key)
	if !isRepeat {
		m.enter(s, name, now)
		return
	}
	for i, end := 0, s.keys.first; i < len(s.full); i++ {
		if end += uint64(s.full[i].count); number < end {
			if !s.ownsFull {
				s.full, s.ownsFull = slices.Clone(s.full), true
			}
			s.full[i].height = now
			return
		}
	}
}

// RemembersVoid reports whether NoteVoid is known to have been given the name.
func (m *Memory) RemembersVoid(name Name) bool {
	return m.shelves[voidedRefs].find(name.Sender).keys.has(name.Key)
}

// IsVoided reports whether NoteVoid is known to have been given the name, or may have been at some time or later.
func (m *Memory) IsVoided(name Name, since int64) bool {
	s := m.shelves[voidedRefs].find(name.Sender)
	return s.keys.has(name.Key) || s.mayHaveForgotten(name) && since <= int64(s.horizon)
}

// NoteOperation records an operation's ref and terms for ever, whoever has sent it. It reports whether they are new.
func (m *Memory) NoteOperation(in instruction.Instruction) (isNew bool) {
	in.By = 0
	sum := sha256.Sum256(in.AppendTerms(nil))
	s, key := m.ownOn(operations, 0), instruction.RefKey(sum[:])
	if s.keys.has(key) {
		return false
	}
	s.keys.add(key)
	s.newest.count++
	return true
}
