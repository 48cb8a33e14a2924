package engine

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/link/timeline"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A relay has a ledger node, which is another process. Whoever runs the engine starts a ledger node while Status.Relay
// is set, gives its link to Twins, and starts another if it ends or hangs. A ledger node can't change the role that it
// was started for. So when the validator becomes a relay or a leaf the engine closes the link, which ends any ledger
// node that it has.

// A LedgerLink carries notices to the ledger node. Its methods may not block, or call the engine.
type LedgerLink interface {
	Send(link.Notice)
	Close()
}

// ledgerNode is the link to a ledger node, and what has been said on that link.
type ledgerNode struct {
	LedgerLink
	// following is set once the ledger node has opened its ledger. Until then it is told only who is who.
	following bool
	// greeted is set once the link's first notice has been sent. owesPong is set from a Ping until its answer.
	greeted, owesPong bool
	// headway counts its reports of Progress, and isolated and repairing are what the last one said.
	headway             uint64
	isolated, repairing bool
	build               epoch.Build

	// follows is as in link.Table.
	follows     string
	epoch       uint32
	hasFounders bool
	standing    link.Standing
	// correctedAt is when the last Correction was sent, or zero if none stands.
	correctedAt time.Time
}

// attach starts a link to a ledger node, when there is no other.
func (e *Engine) attach(now time.Time, to LedgerLink) {
	attached := &ledgerNode{LedgerLink: to}
	e.ledger = attached
	e.tellTable(now)
	e.afterSaves(now, func(time.Time) { attached.greeted = true })
	e.tellFork()
	e.settle(now)
}

// Ping asks the ledger node for a sign of life. If the last Ping is still unanswered, it sends nothing, and returns
// true.
func (e *Engine) Ping() (unanswered bool) {
	l := e.ledger
	if l == nil || !l.greeted {
		return false
	}
	if unanswered = l.owesPong; !unanswered {
		l.owesPong = true
		l.Send(link.Ping{})
	}
	return unanswered
}

// Headway returns a number that rises whenever the ledger node makes a block final. It is 0 until that node has opened
// its ledger.
func (e *Engine) Headway() uint64 {
	if e.ledger == nil {
		return 0
	}
	return e.ledger.headway
}

// detach ends the link to the ledger node, if there is one. The validator goes on voting.
func (e *Engine) detach(now time.Time) {
	e.closeLedgerLink()
	e.settle(now)
}

func (e *Engine) closeLedgerLink() {
	if e.ledger != nil {
		e.ledger.Close()
		e.ledger, e.toldFinal = nil, max(e.toldFinal, e.ledger.standing.Final)
		e.router.Unlink()
	}
}

// hear takes the reports that have come from the ledger node. It may modify their slice.
func (e *Engine) hear(now time.Time, reports ...link.Report) {
	if e.ledger == nil {
		return
	}
	others := slices.DeleteFunc(reports, func(report link.Report) bool { return report == link.Pong{} })
	if len(others) < len(reports) {
		e.ledger.owesPong = false
	}
	if len(others) == 0 || e.halted() || !e.roster.IsRelay(e.self) {
		return
	}
	for _, report := range others {
		switch report := report.(type) {
		case link.Progress:
			if report.Fresh {
				e.consent.barred = nil
			}
			e.ledger.headway, e.ledger.isolated, e.ledger.repairing = e.ledger.headway+1, report.Isolated, report.Repairing
			e.consent.ledgerFinal, e.consent.hasHeardLedger = report.Final, true
		case link.Barred:
			e.consent.barred = report.Operators
		case link.Build:
			e.ledger.build = report.Build
		case link.Verdict:
			e.steps.Note(e.core.Ratified+1, timeline.Checked, now)
		case link.Forked:
			e.checkFork(report.From, report.Proof)
		}
	}
	if !e.ledger.following {
		e.ledger.following = true
		e.tellOpening()
		for _, proof := range e.Evidence() {
			e.tell(now, link.Caught{Proof: proof})
		}
	}
	e.carryOut(now, e.router.Hear(now, others...))
	e.settle(now)
}

// isFollowed reports whether a ledger node is following the chain.
func (e *Engine) isFollowed() bool { return e.ledger != nil && e.ledger.following }

// tell sends notices once the votes that they may carry are on disk.
func (e *Engine) tell(now time.Time, notices ...link.Notice) {
	if len(notices) > 0 && e.isFollowed() {
		e.noteSteps(now, notices)
		e.tellStanding(e.judge())
		e.sendAfterSaves(now, notices...)
	}
}

func (e *Engine) sendAfterSaves(now time.Time, notices ...link.Notice) {
	to := e.ledger
	e.afterSaves(now, func(time.Time) {
		for _, notice := range notices {
			to.Send(notice)
			e.twins.share(notice)
		}
	})
}

func (e *Engine) tellTable(now time.Time) {
	e.tellTableTo(now, e.ledger)
	e.tellTableTo(now, e.standby)
}

func (e *Engine) tellTableTo(now time.Time, l *ledgerNode) {
	r := e.roster
	if l == nil {
		return
	}
	table := link.Table{Self: e.self, Key: r.Shown(e.self, e.keys), Outgoing: r.Outgoing != nil, Follows: l.follows}
	for _, handover := range e.config.History.Handovers(l.epoch, math.MaxInt) {
		if handover.Change.Number <= r.Latest.Number { // The history may have gained more in the background.
			table.Handovers = append(table.Handovers, handover)
		}
	}
	if r.Proposed != nil {
		table.Proposed, _ = e.config.History.Change(r.Proposed.ID)
	}
	if !l.hasFounders {
		table.Founders = e.config.Founders
	}
	l.epoch, l.hasFounders = r.Latest.Number, e.config.Founders != nil
	e.afterSaves(now, func(time.Time) { l.Send(table) })
}

// tellStanding sends the ledger node the validator's status, if that has changed. Unlike other notices it doesn't wait
// for the disk. So the ledger node always hears of a final height from the validator before it gets a certificate from
// which it could find that height final by itself.
func (e *Engine) tellStanding(status Status) {
	if !e.isFollowed() {
		return
	}
	standing := e.standingOf(status)
	if standing == e.ledger.standing {
		return
	}
	e.ledger.standing = standing
	e.ledger.Send(standing)
	if status.Condition == condition.Stalled { // The roll call is usually sent with each final block, and a stall has none.
		e.tellRollCall(e.router.Presence())
	}
}

// repeatStanding shows the ledger node that its validator still runs. Without that it would not know whether its last
// Standing still holds.
func (e *Engine) repeatStanding() {
	if e.isFollowed() {
		e.ledger.Send(e.ledger.standing)
	}
}

func (e *Engine) standingOf(status Status) link.Standing {
	return link.Standing{
		Condition: status.Condition, Reason: status.Reason(), Connected: status.connected, Voting: status.Voting,
		Final: max(status.Target, e.core.Final), NonceAt: e.core.NonceAt, Electorate: status.Electorate.Electorate,
		Present: status.Present, Ready: status.ReadyStake, LowOnStake: status.LowOnStake(),
	}
}

// correctionGap is the least time between two Corrections. They are repeated because one that is slow to be read sets the
// ledger node's time back by as much, until the next.
const correctionGap = 250 * time.Millisecond

// tellCorrection passes on what polls have shown of the time. The core's status must be of this moment.
func (e *Engine) tellCorrection(now time.Time) {
	if !e.isFollowed() {
		return
	}
	switch l, correction := e.ledger, link.Correction(e.core.Correction); {
	case !correction.IsZero() && now.Sub(l.correctedAt) >= correctionGap:
		l.correctedAt = now
		l.Send(correction)
	case correction.IsZero() && !l.correctedAt.IsZero():
		l.correctedAt = time.Time{}
		l.Send(correction)
	}
}

func (e *Engine) tellOpening() {
	if e.isFollowed() {
		e.ledger.Send(link.Opening{At: e.core.NextOpening, Proposer: e.core.Proposer})
	}
}

func (e *Engine) tellRollCall(present stake.Set, height uint64) {
	if e.isFollowed() {
		e.ledger.Send(link.RollCall{Height: height, Present: present})
	}
}
