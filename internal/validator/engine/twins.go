package engine

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A relay may have two ledger nodes, either of which will do. Peers keep one link for each validator, and a relay has
// one lane, so only one of the two is active. The other stands by: it has its ledger open, and fetches each final block
// from the active one. It takes over when that one's link ends, or when it is the fitter: see takeover.go. It then has
// only to dial its peers, and fetch a block or two. The ledger node that it has replaced starts afresh, and stands by.

// A Twin is the link to one of a validator's ledger nodes.
type Twin struct {
	LedgerLink
	// Name is for the log.
	Name string
	// Version is the newest protocol version that it shares with the validator, or 0 if its build doesn't say.
	Version uint32
	// Unpublished says that no peer knows its address.
	Unpublished bool
	// HandedBack is set if its link was ended though nothing was wrong with it.
	HandedBack bool

	// address is where it listens for other ledger nodes, once it has said so.
	address string
	heardAt time.Time
	// dialsFrom is when it opened or was made active, whichever is later.
	dialsFrom time.Time
	// final is its newest final height. wasCurrent is set once it has kept up with the chain as the active one.
	final      uint64
	wasCurrent bool
	// takesOver is set from when it is made active until it says that it is. What it says meanwhile is a standby's.
	takesOver bool
	// isolated and repairing are as in its last link.Progress. owesPong is for the pings that it gets while it stands by.
	isolated, repairing, owesPong bool
}

// isOpen reports whether there is such a ledger node, and it has opened its ledger.
func (t *Twin) isOpen() bool { return t != nil && t.address != "" }

// seats is the part of an Engine that Twins uses.
type seats interface {
	Attach(time.Time, LedgerLink)
	Detach(time.Time)
	Hear(time.Time, ...link.Report)
	Ping() (unanswered bool)
	ledgerState() ledgerState
	isRelay() bool
	proposedRelays() stake.Set
	attachStandby(now time.Time, to LedgerLink, follows string)
	detachStandby()
}

// ledgerState is how the active ledger node fares.
type ledgerState struct {
	// executed is the height that it has executed, and ratified the height that it should.
	executed, ratified uint64
	// isolated and owesVerdict are as in ledgerNode.
	isolated, owesVerdict bool
	// stalled is set while the validator sees no new blocks, which may be because it is cut off itself.
	stalled bool
}

func (e *Engine) ledgerState() ledgerState {
	state := ledgerState{executed: e.router.Executed(), ratified: e.core.Ratified, stalled: e.core.Stalled}
	if e.ledger != nil {
		state.isolated, state.owesVerdict = e.ledger.isolated, e.ledger.owesVerdict
	}
	return state
}

func (e *Engine) isRelay() bool { return e.roster.IsRelay(e.self) }

// proposedRelays returns those of both tables while a change is proposed, and otherwise nil.
func (e *Engine) proposedRelays() stake.Set {
	if e.roster.Proposed == nil {
		return nil
	}
	return stake.SetOf(e.roster.Relays...)
}

// Twins says which of a validator's ledger nodes, of which there are at most two, is the active one. Only the engine's
// loop may call it.
type Twins struct {
	seats           seats
	log             *slog.Logger
	active, standby *Twin
	// executed is as of the last Review.
	executed uint64
	troubles [handicaps]trouble
	// unsureUntil is how long the validator may itself be behind, after a pause or a stall.
	unsureUntil time.Time
	// versions has the Version of each that is expected or has ever listened, by Name. One that is down may come back as it was.
	versions map[string]uint32
	// warnedOf is the last version that the log has said they hold up.
	warnedOf uint32
}

// Twins returns what attaches ledger nodes to the engine. Call it once.
func (e *Engine) Twins() *Twins {
	e.twins = Twins{seats: e, log: e.config.Log, versions: map[string]uint32{}}
	return &e.twins
}

// Expect names ledger nodes that the validator should have. Until one has listened, it counts as of the oldest build.
func (t *Twins) Expect(names ...string) {
	for _, name := range names {
		if _, known := t.versions[name]; !known {
			t.versions[name] = 0
		}
	}
}

// support reports whether all the ledger nodes that run on other machines can execute a protocol version. A leaf's
// execute nothing.
func (t *Twins) support(version uint32) bool {
	for name, newest := range t.versions {
		if cmp.Or(newest, genesis.OldestVersion) < version && t.seats.isRelay() {
			if t.warnedOf != version {
				t.warnedOf = version
				t.log.Warn("not ready for the new version until this ledger node runs a build that supports it", "at", name, "version", version)
			}
			return false
		}
	}
	return true
}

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
	t.active, twin.heardAt, twin.dialsFrom = twin, now, now
	for h := range t.troubles {
		t.troubles[h].fineAt = now
	}
	t.seats.Attach(now, twin.LedgerLink)
}

func (t *Twins) introduce(now time.Time) {
	if t.standby != nil {
		t.seats.attachStandby(now, t.standby.LedgerLink, cmp.Or(t.active.address, link.NotListening))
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
		say := t.log.Warn
		if twin.HandedBack {
			say = t.log.Info
		}
		say("the standby ledger node takes over", "from", twin.Name, "to", next.Name, "final", next.final)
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
			twin.isolated, twin.repairing = report.Isolated, report.Repairing
		case link.Pong:
			twin.owesPong = false
		case link.Listening:
			t.versions[twin.Name], twin.dialsFrom = twin.Version, now
			if twin.address = report.Address; twin == t.active {
				t.introduce(now)
			}
			return true
		}
		return twin.takesOver
	})
	if twin == t.active {
		if _, isRemote := t.versions[twin.Name]; isRemote && !link.IsKnownIn(twin.Version, link.Reach{}) {
			if all := t.seats.proposedRelays(); all != nil { // Its build can't say, so only the validator's links count.
				reports = append(reports, link.Reach{Relays: all})
			}
		}
		t.seats.Hear(now, reports...)
	}
}

// Passage returns the active ledger node's address, and whether peers' calls to the validator are to be passed on to it. One that
// they know gets a turn to make its links directly, since a link keeps its route.
func (t *Twins) Passage(now time.Time) (address string, isOpen bool) {
	if !t.active.isOpen() {
		return "", false
	}
	return t.active.address, t.active.Unpublished || now.Sub(t.active.dialsFrom) >= firstTurn
}

// HasStandby reports whether a second ledger node is ready to take over.
func (t *Twins) HasStandby() bool {
	return t.standby.isOpen() && t.standby.final+mostLag >= t.active.final
}

// HasWholeStandby is HasStandby, but false while an archive's standby lacks some of the history.
func (t *Twins) HasWholeStandby() bool {
	return t.HasStandby() && !t.standby.repairing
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
