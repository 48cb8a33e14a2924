// Package state has the ledger's members, assets, accounts and positions, and the ways in which a block may change
// them. It knows nothing of open trades or payouts. Those build on an Update, and hear of its changes as its watchers.
package state

import (
	"crypto/sha256"
	"hash"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// A Version is the state after one block, apart from the positions. Its parts are never changed once their block has
// been executed, so later versions share them.
type Version struct {
	Height   uint64
	Time     int64
	Members  *Members
	Assets   *Assets
	Supplies []Supply // by asset
	Terms    TermsTable
	// Holidays are those that the operators have added, in order.
	Holidays []instruction.Date
	// HolidayHeights says which block added each, from protocol version 3 on. No rule reads it, and it is copied to be changed.
	HolidayHeights map[instruction.Date]uint64
	// CutOffs are the changes that they have made, in order.
	CutOffs []genesis.CutOffChange
	// Pledges is by PledgeKey. CashAccounts has the CashAccount of each account that shares one, by its Word.
	Pledges, CashAccounts AccountTable
	// Clock is the settlement clock's time.
	Clock  int64
	Agenda agenda
}

// A Store is what all versions have in common. Its positions are those of the newest, and are changed in place.
type Store struct {
	Settlement genesis.Settlement
	Calendar   genesis.Calendar
	Books      []*Book // by member index
	leads      leads
	scratch    scratch
}

// scratch is memory that one block hands on to the next.
type scratch struct {
	written []byte
	// spare are undo logs that are no longer needed.
	spare [][]change
	// moreLeaves is how many more leaves than instructions the last block with any instructions had.
	moreLeaves int
	// writesEach is how many positions that block wrote for each instruction.
	writesEach float64
}

// NewStore returns the store of a version that has been opened or restored.
func NewStore(file *genesis.File, first *Version, books []*Book) *Store {
	return &Store{Settlement: file.Settlement, Calendar: file.Calendar(), Books: books, leads: noLeads(&first.Agenda.events)}
}

// Revert takes back the newest block, given its undo log, its version and its parent's.
func (s *Store) Revert(undo *UndoLog, newest, parent *Version) {
	for member, book := range s.Books {
		undo.Revert(uint32(member), book)
	}
	s.leads.revert(&newest.Agenda.events, &parent.Agenda.events)
}

// Resume says that the positions are now those of a version that is not the last block's.
func (s *Store) Resume(at *Version) { s.leads = noLeads(&at.Agenda.events) }

// Recycle empties an undo log that is no longer needed, and keeps its memory for a later block.
func (s *Store) Recycle(undo *UndoLog) {
	const mostSpare, leastWorthKeeping = 8, 1024 // Each checkpoint frees those of several blocks.
	if cap(undo.changes) >= leastWorthKeeping && len(s.scratch.spare) < mostSpare {
		s.scratch.spare = append(s.scratch.spare, undo.changes[:0])
	}
	*undo = UndoLog{}
}

// DuePayouts is what the payouts that are due by a block's time may yet do.
type DuePayouts struct {
	// Debits is what they have yet to take. Any position in one of the Currencies may be credited.
	Debits     map[PositionKey]uint64
	Currencies map[uint64]bool
	// Claiming are those that may have claims to raise, in no order. It only grows during a block.
	Claiming []*instruction.Instruction
}

// A BondWatcher follows who holds the bonds, and may keep one from moving.
type bondWatcher interface {
	IsFrozen(bond uint32) bool
	Due() *DuePayouts
	// IsInPlay reports whether the backlog may act on the payout that has a ref, and Cancel whether it has cancelled one.
	IsInPlay(key instruction.RefKey) bool
	Cancel(key instruction.RefKey) bool
	PositionChanged(at Place, before, after uint64)
	SupplyChanged(asset uint32, before, after Supply)
}

// A CreditWatcher hears of each position that has risen, once the settlement clock has reached that change.
type creditWatcher interface {
	Credited(at Place)
	// Lift is told of whatever may have removed an obstacle.
	Lift(kind Obstacle, subject uint64)
	// NoteEnding is told of each ending that the open trades don't write themselves.
	NoteEnding(key instruction.RefKey, settled bool)
	// ComesTooSoon reports whether a coupon must be refused, since its bond has too many open claims.
	ComesTooSoon(coupon *instruction.Instruction) bool
	// These raise the market claims of a coupon without a record time.
	WeighClaims(coupon *instruction.Instruction)
	AdmitsClaims(coupon *instruction.Instruction) bool
	RaiseNextClaim(coupon *instruction.Instruction, cursor *ClaimsCursor) bool
}

// A ClaimsCursor is how far that has got. It starts as zero.
type ClaimsCursor [2]uint64

// An Update is one block's way to change the state, and collects that block's outcomes.
type Update struct {
	*Version
	*Store
	Limits *Limits
	// Protocol is the version whose rules the block follows. The results of a released version must stay, faults and all.
	Protocol uint32
	// BondWatcher and CreditWatcher must be set before anything is changed.
	BondWatcher   bondWatcher
	CreditWatcher creditWatcher

	Leaves []Leaf
	// Places say where each instruction's first leaf and its ending are among the leaves.
	Places []Ref
	// Source is the index of the instruction that is being executed.
	Source int32

	// OnClock says that the settlement clock is at work, and not an instruction. now is the time of whichever it is.
	// overtaking says that it is an instruction, and that the clock is behind.
	// Belated says that the instruction is from an earlier block, and counts as of that.
	OnClock, Overtaking, Belated bool
	Now                          int64
	Budget                       Budget

	parent    *Version
	undo      *UndoLog
	positions hash.Hash
	// These say which tables the block has copied.
	ownsSupplies, ownsOwners, ownsTerms, ownsHolidays, ownsCutOffs bool
	// offsets counts those of all the zones in CutOffs, once the block owns them.
	offsets  int
	sessions [2]knownSession
	// hours is what Hours has returned at the time hoursAt.
	hours   genesis.Calendar
	hoursAt int64
	// said is where the newest leaves have their Progress, which saves allocating each.
	said []instruction.Progress
}

// Begin starts a block of so many instructions. The block changes next, which must start as a copy of parent with the
// block's height and time, and fills undo.
func (s *Store) Begin(parent, next *Version, undo *UndoLog, limits *Limits, count int) *Update {
	next.Pledges, next.CashAccounts = parent.Pledges.Fork(), parent.CashAccounts.Fork()
	*undo = UndoLog{newest: make([]uint32, len(s.Books))}
	if spare := s.scratch.spare; count > 0 && len(spare) > 0 {
		undo.changes = spare[len(spare)-1]
		s.scratch.spare = slices.Delete(spare, len(spare)-1, len(spare))
	}
	// The recycled slice is too small, or is far too large after a backlog.
	expected := int(min(max(s.scratch.writesEach, 2), 4) * float64(count))
	if room := cap(undo.changes); room < expected+expected/32 || count > 0 && room > 16*max(count, 256) {
		undo.changes = make([]change, 0, expected+expected/4)
	}
	s.scratch.written = s.scratch.written[:0]
	// Instructions may match open trades or let them settle, which takes about as many more leaves as it did last time.
	room := count + min(s.scratch.moreLeaves+count/8, count)
	return &Update{Version: next, Store: s, Limits: limits, parent: parent, undo: undo, positions: sha256.New(),
		Leaves: make([]Leaf, 0, room), Places: make([]Ref, 0, room), Now: next.Time}
}

// End ends a block of so many instructions.
func (u *Update) End(count int) {
	if u.hashWritten(); count > 0 {
		u.scratch.moreLeaves = max(len(u.Leaves)-count, 0)
		u.scratch.writesEach = float64(len(u.undo.changes)) / float64(count)
	}
}

func (u *Update) ParentTime() int64 { return u.parent.Time }

// EnterClock has all that follows happen as of the settlement clock's time.
func (u *Update) EnterClock() { u.Now, u.OnClock, u.Overtaking = u.Clock, true, false }

// SetClock moves the settlement clock on to a time.
func (u *Update) SetClock(time int64) {
	u.Clock = max(u.Clock, time)
	u.Now = u.Clock
}

// LeaveClock has all that follows happen as of the block's time again.
func (u *Update) LeaveClock(behind bool) { u.Now, u.OnClock, u.Overtaking = u.Time, false, behind }
