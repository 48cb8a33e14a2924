package consensus

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/link/forest"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// The ledger knows no time but that of its blocks, and a block's proposer chooses that time. A time that is ahead
// would make trades settle early and expire every instruction. A time that is behind would let a sale that was made
// after a record date count as made before it, and pay the coupon to the wrong holder.
//
// So a block's time has two bounds. It may not be ahead of a validator's clock, and it may not be in a day that had
// ended when the validator first saw the block. Both bounds allow for the clock tolerance. The ledger takes record
// times only at a day's end, so the second bound protects record times too.
//
// The lower bound is the day, and not the clock itself, because a block that is merely slow to arrive looks just like
// a backdated block. With the clock as the bound, a network on which every block takes 3 s to reach the leaves would
// refuse them all. With the day, that network loses only the last block of each day. Within the day, and whatever the
// validators' clocks show, a desk is protected by the time in its own signature: see instruction.IsAheadOf.

// dating chooses the time of this validator's blocks, and judges that of others'.
type dating struct {
	*view
	height *height
	count  stallCount

	// waryBelow is the height from which tickets may jump again: see yieldsToSlowClocks.
	waryBelow uint64
	// refusesDates is for Status.
	refusesDates bool
}

// leaveHeight notes how the open height has ended.
func (d *dating) leaveHeight(tip *chain.Certificate) {
	if !chain.IsClosing(d.height.number) { // Any relay with a ticket can have a block refused that the winner would have beaten anyway.
		d.refusesDates = d.height.untimely <= tip.Iteration
	}
	if d.network.IsEmergency(tip.Iteration) {
		d.waryBelow = tip.Height + waryHeights
	}
}

// isMisdated reports whether a block's time forbids a vote for it. It notes those that this validator's clock forbids.
func (d *dating) isMisdated(offer *offer) bool {
	untimely := d.runsAhead(offer.Block) || d.isBackdated(offer)
	if untimely {
		d.height.untimely = min(d.height.untimely, offer.Iteration)
	}
	return untimely || offer.Time < d.forest.TipBlock().Time
}

// runsAhead reports whether a block's time is too far ahead to wait for. A count begins some time after its block was
// dated, so a validator whose clock is behind its count waits for up to an interval more: see isEarly.
func (d *dating) runsAhead(block *chain.Block) bool {
	latest := d.latestTolerated()
	if counted := d.count.reached(); counted > latest {
		latest = counted + uint64(d.network.Parameters.BlockInterval)
	}
	return block.Time > max(d.nextOnGrid(), latest)
}

// openingFor returns when the height opened for a candidate's proposer. A jump that only the count allows shows
// that this validator's clock is slow. It has then waited an interval for a height that right clocks opened at once.
func (d *dating) openingFor(candidate *chain.Block) time.Time {
	if candidate.Time > max(d.nextOnGrid(), d.latestTolerated()) {
		return timer.Earlier(d.height.enteredAt, d.height.pacemaker.opening)
	}
	return d.height.pacemaker.opening
}

func (d *dating) latestTolerated() uint64 {
	return uint64(max(0, d.clocks.Kept().Add(d.network.Parameters.ClockTolerance.Duration()).UnixMilli()))
}

// isEarly reports whether this validator must wait before it ratifies a block, because the block's time is ahead.
//
// A block's time may always be one block interval after its parent's, so that validators with slow clocks accept it.
// But validators with fast clocks open every height at once, so they could add an interval several times a second. So
// a block that is dated ahead of this validator's clock gets its vote no sooner than an interval after the last block
// of transfers was ratified. The chain's time then runs no faster than the true time. A block that adds more than an
// interval gets its vote only once the validator has counted up to its time.
func (d *dating) isEarly(block *chain.Block) bool {
	tolerated := max(d.latestTolerated(), d.count.reached())
	if chain.IsClosing(block.Height) || block.Time <= max(d.forest.TipBlock().Time, tolerated) {
		return false
	}
	d.clock.After(time.Duration(block.Time-tolerated) * time.Millisecond)
	return block.Time > d.nextOnGrid() || !d.clock.Due(d.height.transfersRatifiedAt.Add(d.waits.Interval()))
}

// isBackdated reports whether a block is dated in a day that had ended before the block arrived. Such a block may
// hold instructions that were sent after that day. A block without a proposer holds no instructions, and is never
// refused, so a height can always end whatever the clocks say.
func (d *dating) isBackdated(offer *offer) bool {
	tolerated := offer.sentBy.Add(-d.network.Parameters.ClockTolerance.Duration())
	return d.network.ValidationFor(&offer.Header).Kind == chain.Validate && int64(offer.Time) < d.startOfDay(tolerated)
}

// reviewDates gives the blocks that a wrong clock made look backdated another chance, once that clock has been set right
// or corrected. They arrived before now, so they are no newer than now can be.
func (d *dating) reviewDates() {
	latest := d.clocks.Time().Latest
	for _, offers := range []offers{d.height.candidates, d.height.validated} {
		for _, offer := range offers {
			if latest.Before(offer.sentBy) {
				offer.sentBy, offer.refused = latest, offer.refused && offer.chosen // Only its header can bar one that isn't chosen.
			}
		}
	}
}

func (d *dating) startOfDay(at time.Time) int64 {
	calendar := d.network.Genesis.Calendar()
	return calendar.Start(calendar.DateAt(at.UnixMilli()))
}

// blockTime returns the time for a new block. That is usually one gap after its parent's, however
// late the block is. The next height then opens on time, and no transfer is delayed twice.
//
// There are four exceptions. After a stall the time jumps to one gap before the clock. A full block
// is dated a gap back, so that the next opens at once and a backlog drains. No block is dated yesterday.
// And a block is dated as late as its instructions need, as far as the clock allows. Slow clocks may refuse that too, so
// once a lower ticket has had its try, the odd iterations keep to the timetable even then, and some block can win.
func (d *dating) blockTime(iteration uint32, selection *link.Selection) uint64 {
	now := d.clocks.Time().Earliest
	latest := now.UnixMilli()
	gap := d.waits.Gap().Milliseconds()
	overdue := latest - gap
	if selection.Full {
		latest = overdue
	}
	dated := max(int64(d.forest.TipBlock().Time), min(int64(d.nextOnGrid()), latest), d.startOfDay(now))
	reach := max(int64(d.nextOnGrid()), now.UnixMilli())
	paced := min(int64(d.forest.TipBlock().Time)+gap, latest)
	switch {
	case !d.yieldsToSlowClocks(iteration):
		dated = max(dated, overdue, paced)
	case iteration%2 == 1 && slices.ContainsFunc(d.height.candidates, isTicketBelow(iteration)):
		reach = int64(d.nextOnGrid())
	case d.height.number >= d.waryBelow: // Nothing yet suggests a slow clock, and an earlier date would hurry the next block.
		dated = max(dated, paced)
	}
	return uint64(max(dated, min(int64(selection.NeededTime), reach)))
}

// nextOnGrid is the tip's time plus one block interval. It is the latest time that validators accept however slow
// their clocks are.
func (d *dating) nextOnGrid() uint64 {
	return d.forest.TipBlock().Time + uint64(d.network.Parameters.BlockInterval)
}

// yieldsToSlowClocks reports whether a candidate that is late should go no further than its contents need,
// and not jump towards the clock. Validators with slow clocks refuse a jump, so while the quorum needs such
// a validator, only empty blocks could win. So there is no jump just after an emergency block, nor in the odd
// iterations of emergency mode. The even ones yield too, but only for waryHeights after an emergency block: if no ticket
// ever jumped, a chain that stays in emergency mode would fall behind, and nothing would fall due on time.
//
// A stall also leads to emergency mode and emergency blocks, whatever the clocks say. Without a jump, instructions
// that were sent during the stall would be dated from before it. So in a stall, and at the height after a stall,
// every candidate jumps.
func (d *dating) yieldsToSlowClocks(iteration uint32) bool {
	if d.height.mustJump() {
		return false
	}
	return d.network.IsEmergency(d.forest.TipBlock().Iteration) ||
		!d.network.IsSequential(iteration) && (iteration%2 == 1 || d.height.number < d.waryBelow)
}

// waryHeights is enough for what waited through a stall to settle.
const waryHeights = 8

// isMisplaced reports whether the header of a child of the tip forbids a vote: it claims the wrong parent iteration
// or electorate, or is misdated. That is all that a validator can tell by itself. For the block's contents and
// results it has the ledger nodes' certificate.
func (d *dating) isMisplaced(block *offer) bool {
	// The Lock rule goes by the iteration that the block claims for its parent.
	if block.ParentIteration != forest.PlaceOf(d.forest.Tip()).Iteration || block.Electorate != d.height.electorate {
		return true
	}
	return !chain.IsClosing(block.Height) && d.isMisdated(block)
}
