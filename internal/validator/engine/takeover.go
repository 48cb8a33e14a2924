package engine

import (
	"math/rand/v2"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// A standby is given the same blocks as the active ledger node, so a block that is slow is slow on both, and changes nothing.
// The active one gives way only when it is of no use:
//
//	silent    its loop has said nothing, though that answers during any block
//	barred    its build may not vouch, and the standby's may
//	outdone   the standby has finished work that it has not
//	cut off   it reaches too few peers, though its validator does
//	stuck     it has got nowhere for as long as a transfer may wait, and nothing shows why
//
// The last two are tries, since only being active can show whether a machine reaches its peers: two standbys may need each
// other. So their waits grow, and a standby first shows that it can reach the peers' machines at all. With no standby, or one that
// may not vouch, one that hangs for long loses its link, and so starts afresh. See journal/twins.md.

// Waits are counted in reviews, so a time in which the validator itself was frozen counts against nobody.
const (
	// longestSilence (3 s) is for how many reviews the active one may be silent or outdone. It gets twice that beside a
	// standby that is far behind.
	longestSilence = 12
	// longestCut (2 s) is the same for being cut off, once it has had firstLinks (4 s) to make its calls. A standby that is
	// tried gets no more, since the fault may be its own, and the peers only restarting. If it doesn't help, the other's next
	// turn is up to longestRetry (8 s) longer, at random, or relays that need each other would keep changing in step.
	longestCut, firstLinks, longestRetry = 8, 16, 32
	// knockGap (1 s) is how often the standby is asked to knock meanwhile. If nobody answers, it is tried only after
	// longestUnanswered (30 s), in case its peers can call it though it can't call them.
	knockGap, longestUnanswered = 4, 120
	// shortTries is after how many of those the standby gets as long, since it may only be slow to link.
	shortTries = 2
	// triesKept (10 s) is for how long the active one must be in touch before that is forgotten.
	triesKept = 40
	// longestStuck (10 s) is the same for being stuck. It doubles with each try at one height, up to mostDoublings times.
	longestStuck, mostDoublings = 40, 6
	// longestHang (50 s) takes its place if there is no standby. The ledger node may only be slow, and would have to begin again.
	longestHang = 200
)

// conduct is what a validator has seen of one ledger node's work.
type conduct struct {
	// finalAt is the time in its newest final block, and executed the highest height that it has results for.
	finalAt  time.Time
	executed uint64
	pulse    link.Pulse
	isolated bool
	// hasKnocked says that its knocks have been answered, since its twin was last free of trouble.
	hasKnocked bool
	// silentFor counts the reviews since it last said anything, and cutFor those since it was in touch with its peers.
	silentFor, cutFor int
	// hungFor counts those in which it has got nowhere with its jobs. stuckFor counts them, and those in which it has lacked batches,
	// beside a standby that is idle. outdoneFor counts the former beside one that is idle, and has got as far.
	hungFor, stuckFor, outdoneFor int
	// copiesFor counts down the reviews that the standby has to fetch the batches of its last proposal, which no other may have.
	copiesFor int
	// dialsFor counts those since it opened or was made active.
	dialsFor int
}

func (c *conduct) note(report link.Report) {
	c.silentFor = 0
	switch report := report.(type) {
	case link.Pulse:
		c.pulse = report
	case link.Knock:
		c.hasKnocked = true
	case link.Progress:
		c.finalAt, c.isolated = time.UnixMilli(int64(report.Final.Time)), report.Isolated
	case link.Executed:
		c.executed, c.hungFor, c.stuckFor, c.outdoneFor = max(c.executed, report.Height), 0, 0, 0
	case link.Selection:
		c.hungFor, c.stuckFor, c.outdoneFor, c.copiesFor = 0, 0, 0, longestCopy
	case link.Verdict:
		c.hungFor, c.stuckFor, c.outdoneFor = 0, 0, 0
	}
}

// troubleFor counts the reviews for which it has been cut off or stuck.
func (c *conduct) troubleFor() int { return max(c.cutFor, c.stuckFor) }

func (t *Twin) sharesWork() bool { return rule.TwinsShareTheWork.HoldsIn(t.Version) }

// A look is how things stand at one review.
type look struct {
	active, standby *Twin
	// activeOwes and standbyOwes say that the last ping is unanswered. The second is also set if no standby is open.
	activeOwes, standbyOwes bool
	// isInTouch says that the validator has links to as many relays as its ledger node needs.
	isInTouch bool
	ratified  uint64
	// isActiveBarred and isStandbyBarred say that its build may not vouch.
	isActiveBarred, isStandbyBarred bool
	// isUnvouched says that the chain has stalled for want of ledger nodes.
	isUnvouched bool
}

func (l look) isStandbyWithin(lag time.Duration) bool {
	return l.standby.isOpen() && l.active.finalAt.Sub(l.standby.finalAt) <= lag
}

// mayTry reports whether the active one's peers are to be tried from the other machine.
func (l look) mayTry() bool { return l.isInTouch && l.canDesksFollow() }

// mayStandbyBeCutOff reports whether it has yet to show that it reaches the peers' machines. One of release 0.3 can't.
func (l look) mayStandbyBeCutOff() bool {
	return l.standby.isOpen() && l.standby.sharesWork() && !l.standby.hasKnocked
}

func (l look) needsKnock() bool {
	return l.mayStandbyBeCutOff() && l.active.troubleFor() > 0 && l.active.troubleFor()%knockGap == 0
}

// canDesksFollow reports whether desks would reach the standby if it took over. Twins of release 0.3 pass none on.
func (l look) canDesksFollow() bool {
	return l.standby.isOpen() && (l.active.Unpublished || l.active.sharesWork() && l.standby.sharesWork())
}

// isStandbyUseless reports whether only the active one may vouch.
func (l look) isStandbyUseless() bool { return l.isStandbyBarred && !l.isActiveBarred }

// A referee decides when the standby takes over.
type referee struct {
	random *rand.Rand
	// lead is a ratified height that the standby has executed and the active one has not, and leadFor counts the reviews since.
	lead    uint64
	leadFor int
	// labour counts the reviews for which the standby has been at work, since the active one last had nothing left to do.
	labour int
	// extraCut is what is added to longestCut, and inTouchFor counts the reviews since the active one was last cut off.
	extraCut, inTouchFor int
	// isOnTrial says that the active one is being tried, and has done no better yet. triesNext says so of its successor.
	isOnTrial, triesNext bool
	vainTries            int
	// tries counts the takeovers that nothing bore out, of ledger nodes that had got no further than triedAt.
	tries   int
	triedAt uint64
}

// review returns why the active ledger node is to give way, or "".
func (r *referee) review(l look) (reason string) {
	r.count(l)
	active, silence, outdone := l.active, longestSilence, max(longestSilence, r.labour)
	if !l.isStandbyWithin(mostLag) {
		silence *= 2
	}
	if active.executed > r.triedAt {
		r.tries = 0
	}
	doublings := min(r.tries, mostDoublings)
	if !active.sharesWork() { // Its build has no pulse, so a slow block looks like silence.
		silence <<= doublings
	}
	isTryVain := l.mayStandbyBeCutOff() && !r.isOnTrial && active.troubleFor() < longestUnanswered
	switch {
	case (!l.standby.isOpen() || l.isStandbyUseless()) && active.hungFor >= longestHang<<doublings:
		reason = r.try(active, "hung")
	case l.isStandbyUseless():
	case l.standbyOwes:
	case active.silentFor >= silence:
		if reason = "silent"; !active.sharesWork() {
			r.try(active, reason)
		}
	case l.isActiveBarred && !l.isStandbyBarred && (l.canDesksFollow() || l.isUnvouched) && l.isStandbyWithin(readyLag):
		reason = "barred"
	case r.leadFor >= outdone, active.outdoneFor >= outdone:
		reason = "outdone"
	case active.cutFor >= longestCut+r.extraCut && active.dialsFor >= firstLinks+r.extraCut && active.copiesFor == 0 && !isTryVain:
		reason = "cut off"
		r.passTurn()
	case active.stuckFor >= longestStuck<<doublings && (l.activeOwes || !isTryVain):
		reason = r.try(active, "stuck")
		r.passTurn()
	}
	return reason
}

// passTurn sets how long the next active one may be cut off: the shortest time for a standby's first tries, and otherwise more.
func (r *referee) passTurn() {
	if r.extraCut, r.triesNext = 0, !r.isOnTrial; r.isOnTrial {
		r.vainTries++
	}
	if r.isOnTrial || r.vainTries >= shortTries {
		r.extraCut = r.random.IntN(longestRetry)
	}
}

// try notes a change that nothing bears out. Its successor may get a height further, and meet the same slow block.
func (r *referee) try(active *Twin, reason string) string {
	r.tries, r.triedAt = r.tries+1, max(r.triedAt, active.executed+1)
	return reason
}

func (r *referee) count(l look) {
	active := l.active
	active.dialsFor, active.copiesFor = active.dialsFor+1, max(active.copiesFor-1, 0)
	// One that is opening its ledger answers no ping, so it gets as long as the standby has needed.
	active.silentFor = counted(active.silentFor, l.activeOwes && (active.isOpen() || l.isStandbyWithin(mostLag)))
	if !active.isOpen() {
		return
	}
	if !l.activeOwes {
		r.labour = 0
	} else if l.standbyOwes && l.standby.isOpen() {
		r.labour++
	}
	active.hungFor = counted(active.hungFor, l.activeOwes)
	active.outdoneFor = counted(active.outdoneFor, l.activeOwes && !l.standbyOwes && l.standby.sharesWork() && l.standby.executed >= active.executed)
	active.stuckFor = counted(active.stuckFor, !l.standbyOwes && active.sharesWork() && (l.activeOwes || active.pulse.Lacks && l.mayTry()))
	isCutOff := active.isolated || active.pulse.Lacks && active.pulse.HearsNobody
	active.cutFor = counted(active.cutFor, isCutOff && l.mayTry())
	if l.standby != nil && active.troubleFor() == 0 {
		l.standby.hasKnocked = false
	}
	if r.inTouchFor = counted(r.inTouchFor, !isCutOff); r.inTouchFor >= triesKept {
		r.extraCut, r.vainTries = 0, 0
	}
	r.isOnTrial = r.isOnTrial && r.inTouchFor < longestCut
	r.leadFor = counted(r.leadFor, l.standby.isOpen() && active.executed < r.lead)
	if r.leadFor == 0 && l.standby.isOpen() {
		r.lead = min(l.standby.executed, l.ratified)
	}
}

// begin starts the counts afresh for a ledger node that has become the active one.
func (r *referee) begin(active *Twin) {
	r.lead, r.leadFor, r.labour, r.inTouchFor = 0, 0, 0, 0
	r.isOnTrial, r.triesNext = r.triesNext, false
	active.conduct = conduct{finalAt: active.finalAt, executed: active.executed}
}

// counted returns one more review while something holds, and otherwise none.
func counted(reviews int, holds bool) int {
	if holds {
		return reviews + 1
	}
	return 0
}
