package engine

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A relay may have two ledger nodes, either of which will do. Peers keep one link for each validator, and a relay has
// one lane, so only one of the two is active. The other stands by: it has its ledger open, is shown the same blocks, and
// fetches their batches from the active one. It takes over when that one's link ends, or when the referee says so, and then has
// only to dial its peers. The ledger node that it has replaced starts afresh, and stands by. Nothing is handed back: while the
// first machine stands by, it passes desks' calls on.

const (
	// Ledger nodes on other machines are reviewed every reviewGap. A child is only told every standingGap that its validator still runs.
	reviewGap, standingGap = 250 * time.Millisecond, time.Second
	// keptWork is how many notices are kept for a standby that has yet to open. Those of the heights that are not final are far fewer.
	keptWork = 64
	// firstCalls (3 s) is for how many reviews a ledger node whose address is published takes only direct calls.
	firstCalls = 12
	// A standby is ready while its newest final block is at most readyLag older than its twin's. It can't catch up from
	// a twin that is silent, so it is hurried in unless it is further behind than mostLag, which takes seconds to fetch.
	readyLag, mostLag = 8 * time.Second, time.Minute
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

	// address and desks are where it listens for other ledger nodes and for desks, once it has said so.
	address, desks string
	conduct
	// takesOver is set from when it is made active until it says that it is. What it says meanwhile is a standby's.
	takesOver bool
	// repairing is as in its last link.Progress. owesPong is for the pings that it gets while it stands by.
	repairing, owesPong bool
	// build is as in its link.Build, if it has sent one.
	build epoch.Build
}

// isOpen reports whether there is such a ledger node, and it has opened its ledger.
func (t *Twin) isOpen() bool { return t != nil && t.address != "" }

// seats is the part of an Engine that Twins uses.
type seats interface {
	attach(time.Time, LedgerLink)
	detach(time.Time)
	hear(time.Time, ...link.Report)
	Ping() (unanswered bool)
	repeatStanding()
	vouchesAlone() bool
	isUnvouched() bool
	outlook(time.Time) (ratified uint64, isInTouch bool)
	isRelay() bool
	proposedRelays() stake.Set
	bars(epoch.Build) bool
	attachStandby(now time.Time, to LedgerLink, follows string)
	detachStandby()
}

func (e *Engine) isRelay() bool { return e.roster.IsRelay(e.self) }

// outlook returns the ratified height, and whether the validator has links to as many relays as its ledger node needs.
func (e *Engine) outlook(now time.Time) (ratified uint64, isInTouch bool) {
	linked := stake.SetOf(e.self)
	for _, relay := range e.roster.Relays {
		if !e.health.HeardAt(relay).IsZero() && e.health.State(relay, now) < health.Broken {
			linked.Add(relay)
		}
	}
	return e.core.Ratified, e.roster.Electorate(e.core.Electorate).CanVouch(linked)
}

func (e *Engine) vouchesAlone() bool {
	return e.roster.Electorate(e.core.Electorate).CanVouch(stake.SetOf(e.self))
}

// isUnvouched reports whether the chain has stalled for want of ledger nodes.
func (e *Engine) isUnvouched() bool { return e.core.Stalled && e.core.Unvouched }

func (e *Engine) bars(build epoch.Build) bool {
	return build.Name != "" && e.roster.Latest.Clears(e.self, build) == epoch.Barred
}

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
	referee         referee
	// work is the last notices that share was given.
	work   []link.Notice
	copies secondCopies
	// isPair is set once a standby is expected or has joined.
	isPair bool
	// reviewAt is zero while there is no ledger node.
	reviewAt time.Time
	// versions has the Version of each that is expected or has ever listened, by Name. One that is down may come back as it was.
	versions map[string]uint32
	// warnedOf is the last version that the log has said they hold up.
	warnedOf uint32
}

// Twins returns what attaches ledger nodes to the engine.
func (e *Engine) Twins() *Twins { return &e.twins }

// Expect names ledger nodes that the validator should have. Until one has listened, it counts as of the oldest build.
func (t *Twins) Expect(names ...string) {
	t.isPair = true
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
	t.standby, t.isPair = twin, true
	t.introduce(now)
}

func (t *Twins) activate(now time.Time, twin *Twin) {
	t.active, t.reviewAt = twin, now.Add(reviewGap)
	t.referee.begin(twin)
	t.copies = secondCopies{}
	t.seats.attach(now, twin.LedgerLink)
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
	t.active, t.reviewAt = nil, time.Time{}
	t.seats.detach(now)
	if next != nil {
		t.log.Warn("the standby ledger node takes over", "from", twin.Name, "to", next.Name)
		next.takesOver = true
		t.activate(now, next)
	}
}

// Hear takes a ledger node's reports, and passes on those of the active one.
func (t *Twins) Hear(now time.Time, twin *Twin, reports ...link.Report) {
	reports = slices.DeleteFunc(reports, func(report link.Report) bool {
		twin.note(report)
		switch report := report.(type) {
		case link.Pulse, link.Knock:
			return true
		case link.Serving:
			twin.desks = report.Address
			t.referDesks()
			return true
		case link.Progress:
			twin.repairing = report.Repairing
			twin.takesOver = twin.takesOver && !report.Fresh
		case link.Build:
			twin.build = report.Build
		case link.Verdict:
			if twin == t.standby {
				t.copies.note(report)
			} else if twin == t.active && !twin.takesOver && t.awaitsSecondCopy() {
				return t.copies.holdBack(report)
			}
		case link.Pong:
			twin.owesPong = false
		case link.Listening:
			t.versions[twin.Name], twin.dialsFor = twin.Version, 0
			if twin.address = report.Address; twin == t.active {
				t.introduce(now)
			} else if twin == t.standby && twin.sharesWork() {
				for _, notice := range t.work {
					twin.Send(notice)
				}
				t.referDesks()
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
		t.seats.hear(now, reports...)
	} else if due := t.copies.release(); len(due) > 0 {
		t.seats.hear(now, due...)
	}
}

// awaitsSecondCopy reports whether a block's batches may be on no other machine than the active one, and the standby keeps up.
func (t *Twins) awaitsSecondCopy() bool {
	return t.standby.isOpen() && t.standby.sharesWork() && t.standby.executed+2 >= t.active.executed && t.seats.vouchesAlone()
}

// review runs at reviewAt, and replaces an active ledger node that is of no use.
func (t *Twins) review(now time.Time) {
	if !timer.HasPassed(t.reviewAt, now) {
		return
	}
	t.seats.repeatStanding()
	if !t.isPair && !t.active.isOpen() {
		t.reviewAt = now.Add(standingGap)
		return
	}
	t.reviewAt = now.Add(reviewGap)
	if t.copies.review(); len(t.copies.due) > 0 {
		t.seats.hear(now, t.copies.release()...)
	}
	seen := look{active: t.active, standby: t.standby, activeOwes: t.seats.Ping(), standbyOwes: !t.pingStandby(), isUnvouched: t.seats.isUnvouched()}
	seen.ratified, seen.isInTouch = t.seats.outlook(now)
	seen.isActiveBarred, seen.isStandbyBarred = t.seats.bars(t.active.build), t.standby != nil && t.seats.bars(t.standby.build)
	if reason := t.referee.review(seen); reason != "" {
		t.log.Warn("the active ledger node must give way", "at", t.active.Name, "since_it_is", reason)
		t.Leave(now, t.active)
	} else if seen.needsKnock() {
		t.standby.Send(link.Knock{})
	}
}

// share shows the standby a notice that the active ledger node has been sent, if it is about a block.
func (t *Twins) share(notice link.Notice) {
	switch notice.(type) {
	case link.Validated, link.Certified, link.Check:
		if !t.isPair {
			return
		}
		t.work = append(t.work[max(0, len(t.work)+1-keptWork):], notice)
		if t.standby.isOpen() && t.standby.sharesWork() {
			t.standby.Send(notice)
		}
	}
}

// referDesks tells a first machine that stands by where desks are served.
func (t *Twins) referDesks() {
	if s := t.standby; s.isOpen() && s.sharesWork() && !s.Unpublished && t.active.desks != "" {
		s.Send(link.Serving{Address: t.active.desks})
	}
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

// TwinsStatus is how a validator's ledger nodes stand.
type TwinsStatus struct {
	// Vacant means that none is linked.
	Vacant bool
	// Ready means that a second one could take over now, and vouch. On an archive it has the whole history too.
	Ready bool
	// OnStandby means that the active one is at an address that is not published.
	OnStandby bool
	// Passage is where peers' calls to the validator are to be passed on, or empty. A ledger node that they know first
	// gets some time to make its links directly, since a link keeps its route.
	Passage string
}

func (t *Twins) status() (s TwinsStatus) {
	if t.active == nil {
		return TwinsStatus{Vacant: true}
	}
	s.Ready, s.OnStandby = look{active: t.active, standby: t.standby}.isStandbyWithin(readyLag) && !t.standby.repairing && !t.seats.bars(t.standby.build), t.active.Unpublished
	if t.isPair && (t.active.Unpublished || t.active.dialsFor >= firstCalls) {
		s.Passage = t.active.address
	}
	return s
}

// attachStandby has a second ledger node follow the one at an address. It is told who is who, and how far the chain is.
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
