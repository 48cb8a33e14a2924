package engine

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
)

// One rule chooses between twins: the active one gives way once it has had a handicap for a turn, while the other has had
// neither that nor a worse one. So trouble that both share changes nothing, and the one whose addresses are published is
// active whenever both are well.

// A handicap is a reason to prefer a ledger node's twin. The worst comes first.
type handicap int

const (
	// silent: it doesn't answer its validator.
	silent handicap = iota
	// cutOff: it reaches too few peers. The active one goes by its links, and the other by probes.
	cutOff
	// behind: it lacks over mostLag final blocks.
	behind
	// stuck: it doesn't check or execute the next block, whose batches only its twin may get. That shows only in the active one.
	stuck
	// secondBest: desks don't know its address.
	secondBest
	handicaps
)

const (
	// longestSilence is how long the active ledger node may say nothing, though it has been pinged. It gets twice that beside
	// a standby that is behind.
	longestSilence = 3 * time.Second
	// mostLag is how many heights a ledger node may be behind, and still count as current.
	mostLag = 8
	// firstTurn is time to make links or to execute a block. returnTurn is how long the first choice must have been well.
	firstTurn, returnTurn = 3 * time.Second, time.Second
)

// A turn doubles with each change that doesn't help, so that slow work still ends, and a twin that only seems well is tried
// ever less often. It is back at its first length once the handicap has been no more than brief for as long as memory.
type turn struct{ first, longest, memory time.Duration }

// turns has none for silence and lag, which take time to show.
var turns = [handicaps]turn{
	cutOff:     {firstTurn, 4 * firstTurn, 2 * firstTurn},
	stuck:      {firstTurn, 32 * firstTurn, 2 * firstTurn},
	secondBest: {returnTurn, 32 * returnTurn, 20 * returnTurn},
}

// Review applies the rule. Call it several times a second.
func (t *Twins) Review(now time.Time, final uint64) {
	if t.active == nil {
		return
	}
	ours, theirs := t.judgeActive(now, final), t.judgeStandby()
	answers := t.pingStandby()
	isFitter, reason := true, handicaps
	for h := range handicaps {
		isFitter = isFitter && !theirs[h]
		if t.troubles[h].hasLasted(now, ours[h] && isFitter, turns[h]) {
			reason = min(reason, h)
		}
	}
	// Going back can wait for the block in hand.
	if answers && reason < handicaps && (reason != secondBest || !ours[stuck]) {
		t.troubles[reason].prolong(turns[reason])
		if t.active.HandedBack = reason == secondBest; t.active.HandedBack && !ours[cutOff] {
			t.troubles[cutOff].extra = 0 // The last change did help.
			if wasSlowToo := t.troubles[stuck].lastedAt.After(t.active.dialsFrom); !wasSlowToo {
				t.troubles[stuck].extra = 0
			}
		}
		t.Leave(now, t.active)
	}
}

// Woke says that the validator has just been paused for so long. Call it before the next Review. The ledger node was told
// nothing meanwhile, and its answers went unread, so that time doesn't count against it.
func (t *Twins) Woke(now time.Time, pause time.Duration) {
	if t.active == nil {
		return
	}
	t.active.heardAt = timer.Earlier(now, t.active.heardAt.Add(pause))
	for h := range t.troubles {
		t.troubles[h].fineAt = timer.Earlier(now, t.troubles[h].fineAt.Add(pause))
	}
	t.excuseLag(now)
}

// excuseLag is for a validator that may be about to leap ahead. Its ledger node then has to catch up, as after a start.
func (t *Twins) excuseLag(now time.Time) {
	t.active.wasCurrent, t.unsureUntil = false, now.Add(firstTurn)
}

func (t *Twins) judgeActive(now time.Time, final uint64) (has [handicaps]bool) {
	active, state := t.active, t.seats.ledgerState()
	// The silence counts from this ping, since the validator itself may have been frozen. One that is opening its
	// ledger answers none, so it gets as long as the standby has needed.
	isOpen := active.isOpen()
	if !t.seats.Ping() || !isOpen && !t.HasStandby() {
		active.heardAt = now
	}
	silence, lags := now.Sub(active.heardAt), isOpen && active.final+mostLag < final
	if state.stalled {
		t.excuseLag(now)
	}
	active.wasCurrent = active.wasCurrent || isOpen && !lags && !now.Before(t.unsureUntil)
	has[silent] = silence >= 2*longestSilence || silence >= longestSilence && t.HasStandby()
	has[cutOff] = isOpen && state.isolated
	// One that has yet to catch up is left to do so, or the two would keep interrupting each other.
	has[behind] = lags && (active.wasCurrent || t.standby.isOpen() && active.final+mostLag < t.standby.final)
	has[stuck] = isOpen && !lags && !state.isolated && (state.owesVerdict || state.executed < state.ratified && state.executed == t.executed)
	has[secondBest] = active.Unpublished
	t.executed = state.executed
	return has
}

func (t *Twins) judgeStandby() (has [handicaps]bool) {
	standby := t.standby
	if has[silent] = !standby.isOpen(); !has[silent] {
		has[cutOff], has[behind] = standby.isolated, !t.HasStandby()
		has[secondBest] = standby.Unpublished
	}
	return has
}

// pingStandby reports whether it has answered the last ping, and if so sends another.
func (t *Twins) pingStandby() bool {
	if !t.standby.isOpen() || t.standby.owesPong {
		return false
	}
	t.standby.owesPong = true
	t.standby.Send(link.Ping{})
	return true
}

// A trouble times a handicap that only the active ledger node has.
type trouble struct {
	// fineAt is when it was last absent, and lastedAt when it had last gone on for a first turn.
	fineAt, lastedAt time.Time
	// extra is how much longer than the first the present turn is.
	extra time.Duration
}

func (t *trouble) hasLasted(now time.Time, isPresent bool, turn turn) bool {
	if !isPresent {
		if t.fineAt = now; now.Sub(t.lastedAt) >= turn.memory {
			t.extra = 0
		}
	} else if now.Sub(t.fineAt) >= turn.first {
		t.lastedAt = now
	}
	return isPresent && now.Sub(t.fineAt) >= turn.first+t.extra
}

func (t *trouble) prolong(turn turn) {
	t.extra = min(2*(turn.first+t.extra), turn.longest) - turn.first
}
