// Package trades keeps the open trades, and settles them: when an instruction enters, matches or releases one, and in the
// moments of the settlement clock. docs/specification/lifecycle.md and docs/specification/settlement.md state its rules.
package trades

import (
	"iter"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// Rest is what open trades need to know of the rest of the ledger.
type Rest interface {
	// IsTaken reports whether a ref is known to be used, by anything but an instruction that awaits approval.
	IsTaken(sender uint64, ref string) bool
	// Believed returns the height that a Checked stands for on this chain.
	Believed(checked uint64) uint64
	// IsUpgraded reports whether protocol version 2 has ended. The block that ends it still has the old rules.
	IsUpgraded() bool
	// HasLimits reports whether a key is that of a user with limits.
	HasLimits(member, version uint64) bool
	// CouponsOf yields a bond's open coupons, oldest first.
	CouponsOf(bond uint32) iter.Seq[*instruction.Instruction]
	// UnreachedCouponsOf yields those of them that have no record time, and that the clock has yet to reach.
	UnreachedCouponsOf(bond uint32) iter.Seq[*instruction.Instruction]
	// IsPayoutDue reports whether a payout is due by some time, and has yet to take its cash from a position.
	IsPayoutDue(from state.PositionKey, time int64, onClock bool) bool
}

// A Run is one block's work for open trades.
type Run struct {
	*state.Update
	register *Register
	queues   *Queues
	log      *UndoLog
	rest     Rest
	// signed is memory for reading who has signed an open instruction.
	signed instruction.Instruction
	// otherSide is memory for matchFor.
	otherSide trade
	firstDay  firstDay
	// transfer is memory for contestingTransfer.
	transfer trade
	// These three are memory for the trades of one step: see unpacked.
	wanted []uint64
	room   []trade
	some   []*trade
	// tally is memory for a slice's sums.
	tally tally
	// cleared counts the dead sides that the block's instructions have ended.
	cleared int
	// extraWork is what they have been charged by chargeExtra.
	extraWork int
	// claimsBounds is by member and currency, so that a block goes through the payouts only once for each.
	claimsBounds map[[2]uint64]claimsBound
}

// A UndoLog is what it takes to undo one block's changes to the queues.
type UndoLog struct {
	// replacements are the block's changes to open trades, oldest first.
	replacements []replacement
	// passed are the keys that the block's searches for a match took out of the queue: see firstLiveAmong.
	passed []matchKey
	// deferred is by member index, and may be shorter than the members: see Deferred.
	deferred []Deferral
}

// Begin starts a block, which changes its own fork of the register, and the queues.
func Begin(u *state.Update, r *Register, q *Queues, log *UndoLog, rest Rest) *Run {
	q.register, q.pressure.heedsHeldLocks = r, rule.HeldLocksMayEnd.HoldsIn(u.Protocol)
	return &Run{Update: u, register: r, queues: q, log: log, rest: rest}
}
