package ledger

import (
	"iter"
	"slices"
)

// undoLog is the quantities that one block overwrote. Each member's changes are
// chained, newest first, so one book can be taken back without reading the rest.
type undoLog struct {
	changes []change
	newest  []uint32 // by member index; counts from 1, and 0 is none
	// accounts has, by member index, the accounts that the block opened or changed, oldest first.
	accounts map[uint32][]accountChange
	// replacements are the block's changes to open trades, oldest first.
	replacements []replacement
	// passed are the keys that the block's searches for a match took out of the queue: see firstLiveAmong.
	passed []matchKey
}

type accountChange struct {
	account                uint32
	opened, wasUnsolicited bool
}

type change struct {
	account, before uint64
	asset, previous uint32
}

func (u *undoLog) record(member uint32, p position, before uint64) {
	for int(member) >= len(u.newest) {
		u.newest = append(u.newest, 0)
	}
	u.changes = append(u.changes, change{p.account, before, p.asset, u.newest[member]})
	u.newest[member] = uint32(len(u.changes))
}

func (u *undoLog) recordAccount(member uint32, change accountChange) {
	if u.accounts == nil {
		u.accounts = map[uint32][]accountChange{}
	}
	u.accounts[member] = append(u.accounts[member], change)
}

// overwritten yields a member's changes, newest first: each position and what it held before.
func (u *undoLog) overwritten(member uint32) iter.Seq2[position, uint64] {
	return func(yield func(position, uint64) bool) {
		if int(member) >= len(u.newest) {
			return
		}
		for at := u.newest[member]; at != 0; at = u.changes[at-1].previous {
			if c := &u.changes[at-1]; !yield(position{c.account, c.asset}, c.before) {
				return
			}
		}
	}
}

func (u *undoLog) revert(member uint32, b *book) {
	for p, before := range u.overwritten(member) {
		b.set(p, hint{}, before)
	}
	for _, change := range slices.Backward(u.accounts[member]) {
		b.accounts.setUnsolicited(uint64(change.account), change.wasUnsolicited)
		if change.opened {
			b.accounts.removeNewest()
		}
	}
}
