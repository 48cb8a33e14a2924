package state

import (
	"iter"
	"slices"
)

// UndoLog is the quantities that one block overwrote, and those that it wrote, for the next checkpoint. Each member's changes are
// chained, newest first, so one book can be taken back without reading the rest.
type UndoLog struct {
	changes []change
	newest  []uint32 // by member index; counts from 1, and 0 is none
	// first is the member with which newest begins. It is 0 but in a frozen copy.
	first uint32
	// accounts has, by member index, the accounts that the block opened or changed, oldest first.
	accounts map[uint32][]accountChange
}

type accountChange struct {
	account                uint32
	opened, wasUnsolicited bool
}

type change struct {
	at            Figure
	before, after uint64
	previous      uint32
}

func (u *UndoLog) record(at Place, before, after uint64) {
	member := at.Member
	for int(member) >= len(u.newest) {
		u.newest = append(u.newest, 0)
	}
	u.changes = append(doubled(u.changes), change{at.Figure(), before, after, u.newest[member]})
	u.newest[member] = uint32(len(u.changes))
}

// doubled gives a full list twice the room. The clock's lists start empty, and by itself a long one grows by a quarter, and so
// leaves four times its size in garbage.
func doubled[T any](list []T) []T {
	if len(list) < cap(list) {
		return list
	}
	return slices.Grow(list, len(list))
}

func (u *UndoLog) recordAccount(member uint32, change accountChange) {
	if u.accounts == nil {
		u.accounts = map[uint32][]accountChange{}
	}
	u.accounts[member] = append(u.accounts[member], change)
}

// Freeze makes a copy of a log fit for one member's Overwritten, however many more changes the original gets.
func (u *UndoLog) Freeze(member uint32) { u.newest, u.first = []uint32{u.newestOf(member)}, member }

func (u *UndoLog) newestOf(member uint32) uint32 {
	if at := member - u.first; at < uint32(len(u.newest)) {
		return u.newest[at]
	}
	return 0
}

// Overwritten yields a member's changes, newest first: each position and what it held before.
func (u *UndoLog) Overwritten(member uint32) iter.Seq2[Position, uint64] {
	return func(yield func(Position, uint64) bool) {
		for at := u.newestOf(member); at != 0; at = u.changes[at-1].previous {
			if c := &u.changes[at-1]; !yield(c.at.Place().Position, c.before) {
				return
			}
		}
	}
}

func (u *UndoLog) Revert(member uint32, b *Book) {
	for p, before := range u.Overwritten(member) {
		b.set(p, before)
	}
	u.RevertAccounts(member, &b.Accounts)
}

func (u *UndoLog) RevertAccounts(member uint32, accounts *Directory) {
	for _, change := range slices.Backward(u.accounts[member]) {
		accounts.SetUnsolicited(uint64(change.account), change.wasUnsolicited)
		if change.opened {
			accounts.removeNewest()
		}
	}
}

// HasWritten reports whether the block wrote any position of a member's.
func (u *UndoLog) HasWritten(member uint32) bool {
	return u.newestOf(member) != 0
}
