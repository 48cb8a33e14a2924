package engine

import (
	"log/slog"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
)

// A relay may have two ledger nodes, either of which will do. Peers keep one link for each validator, and a relay has
// one lane, so only one of the two is active. The other stands by: it has its ledger open, and fetches each final block
// from the active one. It takes over when that one's link ends, or when that one falls silent or behind. It then has
// only to dial its peers, and fetch a block or two. The ledger node that it has replaced starts afresh, and stands by.

const (
	// longestSilence is how long the active ledger node may say nothing, though it has been pinged.
	longestSilence = 3 * time.Second
	// mostLag is how many heights a ledger node may be behind, and still count as current.
	mostLag = 8
)

// A Twin is the link to one of a validator's ledger nodes.
type Twin struct {
	LedgerLink
	// Name is for the log.
	Name string

	// address is where it listens for other ledger nodes, once it has said so.
	address string
	heardAt time.Time
	// final is its newest final height. wasCurrent is set once it has kept up with the chain as the active one.
	final      uint64
	wasCurrent bool
	// takesOver is set from when it is made active until it says that it is. What it says meanwhile is a standby's.
	takesOver bool
}

// seats is the part of an Engine that Twins uses.
type seats interface {
	Attach(time.Time, LedgerLink)
	Detach(time.Time)
	Hear(time.Time, ...link.Report)
	Ping() (unanswered bool)
	attachStandby(now time.Time, to LedgerLink, follows string)
	detachStandby()
}

// Twins says which of a validator's ledger nodes, of which there are at most two, is the active one. Only the engine's
// loop may call it.
type Twins struct {
	seats           seats
	log             *slog.Logger
	active, standby *Twin
}

// Twins returns what attaches ledger nodes to the engine. Call it once.
func (e *Engine) Twins() *Twins { return &Twins{seats: e, log: e.config.Log} }

// Join takes a new link.
func (t *Twins) Join(now time.Time, twin *Twin) {
	if t.active == nil {
		t.activate(now, twin)
		return
	}
	t.standby = twin
	t.introduce(now)
}

func (t *Twins) activate(now time.Time, twin *Twin) {
	t.active, twin.heardAt = twin, now
	t.seats.Attach(now, twin.LedgerLink)
}

func (t *Twins) introduce(now time.Time) {
	if t.standby != nil && t.active.address != "" {
		t.seats.attachStandby(now, t.standby.LedgerLink, t.active.address)
	}
}

// Leave says that a link has ended. It does nothing the second time.
func (t *Twins) Leave(now time.Time, twin *Twin) {
	if twin != t.active && twin != t.standby {
		return
	}
	next := t.standby
	t.standby = nil
	t.seats.detachStandby()
	if twin == next {
		return
	}
	t.active = nil
	t.seats.Detach(now)
	if next != nil {
		t.log.Warn("the standby ledger node takes over", "from", twin.Name, "to", next.Name, "final", next.final)
		next.takesOver = true
		t.activate(now, next)
	}
}

// Hear takes a ledger node's reports, and passes on those of the active one.
func (t *Twins) Hear(now time.Time, twin *Twin, reports ...link.Report) {
	twin.heardAt = now
	reports = slices.DeleteFunc(reports, func(report link.Report) bool {
		switch report := report.(type) {
		case link.Progress:
			twin.final, twin.takesOver = report.Final.Height, twin.takesOver && !report.Fresh
		case link.Listening:
			if twin.address = report.Address; twin == t.active {
				t.introduce(now)
			}
			return true
		}
		return twin.takesOver
	})
	if twin == t.active {
		t.seats.Hear(now, reports...)
	}
}

// Review replaces an active ledger node that is silent or has fallen behind the final height, unless the standby is
// further behind still. One that has yet to catch up is left to do so, or the two would keep interrupting each other.
// Call it several times a second.
func (t *Twins) Review(now time.Time, final uint64) {
	active, standby := t.active, t.standby
	if active == nil {
		return
	}
	if !t.seats.Ping() { // The silence counts from this ping, since the validator itself may have been frozen.
		active.heardAt = now
	}
	isBehind := active.final+mostLag < final
	active.wasCurrent = active.wasCurrent || !isBehind
	if !t.HasStandby() {
		return
	}
	if now.Sub(active.heardAt) >= longestSilence || isBehind && (active.wasCurrent || active.final+mostLag < standby.final) {
		t.Leave(now, active)
	}
}

// HasStandby reports whether a second ledger node is ready to take over.
func (t *Twins) HasStandby() bool {
	return t.standby != nil && t.standby.address != "" && t.standby.final+mostLag >= t.active.final
}

// attachStandby has a second ledger node follow the one at an address. It is told only who is who, and how far the chain is.
func (e *Engine) attachStandby(now time.Time, to LedgerLink, follows string) {
	standby := &ledgerNode{LedgerLink: to, follows: follows}
	e.standby = standby
	e.tellTableTo(now, standby)
	e.afterSaves(now, func(time.Time) {
		standby.greeted = true
		e.tellStandby(e.judge())
	})
	e.settle(now)
}

func (e *Engine) detachStandby() { e.standby = nil }

func (e *Engine) tellStandby(status Status) {
	if l := e.standby; l != nil && l.greeted && l.standing != e.standingOf(status) {
		l.standing = e.standingOf(status)
		l.Send(l.standing)
	}
}
