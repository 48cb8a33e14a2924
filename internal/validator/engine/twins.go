package engine

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/link"
)

// A relay may have two ledger nodes, either of which will do. Peers keep one link for each validator, and a relay has
// one lane, so only one of the two is active. The other stands by: it has its ledger open, and fetches each final block
// from the active one. It takes over when that one's link ends, or when that one falls silent or behind. It then has
// only to dial its peers, and fetch a block or two. The ledger node that it has replaced starts afresh, and stands by.
//
// Either may be stuck where the other would not be. Only the one that was active has the batches of the newest blocks, and
// only the one at the published address can be called. So while the active one is stuck, they take ever longer turns.

const (
	// longestSilence is how long the active ledger node may say nothing, though it has been pinged.
	longestSilence = 3 * time.Second
	// mostLag is how many heights a ledger node may be behind, and still count as current.
	mostLag = 8
	// firstTurn is how long the active ledger node may be stuck. That doubles with each turn that doesn't help, so that slow
	// work still ends: at most mostDoublings times for a block, and dialDoublings times for making links.
	firstTurn, mostDoublings, dialDoublings = 3 * time.Second, 5, 2
)

// A Twin is the link to one of a validator's ledger nodes.
type Twin struct {
	LedgerLink
	// Name is for the log.
	Name string
	// Version is the newest protocol version that it shares with the validator, or 0 if its build doesn't say.
	Version uint32
	// Unpublished says that no peer knows its address.
	Unpublished bool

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
	ledgerState() ledgerState
	attachStandby(now time.Time, to LedgerLink, follows string)
	detachStandby()
}

// ledgerState is how the active ledger node fares.
type ledgerState struct {
	// executed is the height that it has executed, and ratified the height that it should.
	executed, ratified uint64
	// isolated is as in link.Progress.
	isolated bool
}

func (e *Engine) ledgerState() ledgerState {
	return ledgerState{executed: e.router.Executed(), ratified: e.core.Ratified, isolated: e.ledger != nil && e.ledger.isolated}
}

// Twins says which of a validator's ledger nodes, of which there are at most two, is the active one. Only the engine's
// loop may call it.
type Twins struct {
	seats           seats
	log             *slog.Logger
	active, standby *Twin
	// executed is as of the last Review.
	executed uint64
	// cutOff and stuck time the active one's isolation, and its failure to execute the next block.
	cutOff, stuck trouble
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

// support reports whether all the ledger nodes that run on other machines can execute a protocol version.
func (t *Twins) support(version uint32) bool {
	for name, newest := range t.versions {
		if cmp.Or(newest, genesis.OldestVersion) < version {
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
	t.active, twin.heardAt, t.cutOff.fineAt, t.stuck.fineAt = twin, now, now, now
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
			t.versions[twin.Name] = twin.Version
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

// Review replaces an active ledger node that is silent or cut off, by any standby, which can then catch up from its
// peers. One that is only stuck or behind gives way to a standby that is no further behind. One that has yet to catch up is
// left to do so, or the two would keep interrupting each other.
// Call it several times a second.
func (t *Twins) Review(now time.Time, final uint64) {
	active, standby := t.active, t.standby
	if active == nil {
		return
	}
	// The silence counts from this ping, since the validator itself may have been frozen. One that is opening its
	// ledger answers none, so it gets as long as the standby has needed.
	isOpen := active.address != ""
	if !t.seats.Ping() || !isOpen && !t.HasStandby() {
		active.heardAt = now
	}
	isBehind := isOpen && active.final+mostLag < final
	active.wasCurrent = active.wasCurrent || isOpen && !isBehind
	state, doublings := t.seats.ledgerState(), dialDoublings
	if active.Unpublished { // Desks can't call it, and its peers may be on their standbys too.
		doublings = 0
	}
	lacksBlock := isOpen && !isBehind && !state.isolated && state.executed < state.ratified && state.executed == t.executed
	t.executed = state.executed
	isCutOff, isStuck := t.cutOff.hasLastedATurn(now, isOpen && state.isolated, doublings), t.stuck.hasLastedATurn(now, lacksBlock, mostDoublings)
	switch silence := now.Sub(active.heardAt); {
	case standby == nil || standby.address == "":
	case isCutOff:
		t.cutOff.turns++
		t.Leave(now, active)
	case silence >= 2*longestSilence:
		t.Leave(now, active)
	case !t.HasStandby():
	case isStuck:
		t.stuck.turns++
		t.Leave(now, active)
	case silence >= longestSilence, isBehind && (active.wasCurrent || active.final+mostLag < standby.final):
		t.Leave(now, active)
	}
}

// A trouble is one way in which the active ledger node can fail where its twin may not.
type trouble struct {
	// fineAt is when it was last absent, and lastedAt when it had last gone on for a firstTurn.
	fineAt, lastedAt time.Time
	// turns counts those that it has ended. They are forgotten once it has been no more than brief for two firstTurns.
	turns int
}

func (t *trouble) hasLastedATurn(now time.Time, isPresent bool, doublings int) bool {
	if !isPresent {
		if t.fineAt = now; now.Sub(t.lastedAt) >= 2*firstTurn {
			t.turns = 0
		}
	} else if now.Sub(t.fineAt) >= firstTurn {
		t.lastedAt = now
	}
	return now.Sub(t.fineAt) >= firstTurn<<min(t.turns, doublings)
}

// HiddenAddress returns the active ledger node's, if no peer knows that and there is no twin to go back to.
func (t *Twins) HiddenAddress() string {
	if t.active == nil || !t.active.Unpublished || t.HasStandby() {
		return ""
	}
	return t.active.address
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
