package overlay

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// Every wait of the overlay. Most are parts of the core's iteration timeout, and so stretch
// with it on a slow network. The figures are for the default of 600 ms.

// A round takes a small machine that does nothing else about roundWork, for the signatures that are made and
// checked one after the other. Its collector also needs collectingWork for each relay's packet.
const roundWork, collectingWork = 20 * time.Millisecond, 100 * time.Microsecond

// forgeryRest is how long a relay checks no leaf's signature after a leaf has cost it a failed check. It is two
// pairings' time, which leaves half of the relay's time for its own votes.
const forgeryRest = 4 * time.Millisecond

// timeout is what the waits below are parts of.
func (r *Router) timeout() time.Duration { return max(r.core.Timeout(), r.crowdedTimeout()) }

// crowdedTimeout is a timeout that gives the collectors as long as this machine would need for their work just now,
// while it shares its cores with other work. With 200 relays, that matters once the machine runs ten times slower
// than it would by itself. An appeal to the anchors costs about 30 times the packets of a round, so validators that
// took each other's slowness for faults would have time for nothing else.
//
// The core's timeout doesn't stretch like this, or a faulty proposer could use up the extra time.
func (r *Router) crowdedTimeout() time.Duration {
	round := float64(roundWork+collectingWork*time.Duration(len(r.network().Relays()))) * r.slowdown
	return time.Duration(min(round*3/2, float64(r.network().Parameters.MaxIterationTimeout.Duration())))
}

func (r *Router) interval() time.Duration { return r.network().Parameters.BlockInterval.Duration() }

// bundleWait (10 ms) is how long a relay gathers its leaves' votes, so that one packet and one pairing check serve many.
func (r *Router) bundleWait() time.Duration { return r.timeout() / 60 }

// bundleGap (80 ms, and 160 after the third bundle) is the least time between two bundles for one statement. Each costs a
// collector a packet from every relay, and the later ones hold few votes that another uplink hasn't sent already.
func (r *Router) bundleGap(sent int) time.Duration {
	return r.timeout() * 2 / 15 << min(sent/3, 1)
}

// leafTripTime (160 ms) is how long after a relay's own vote its leaves' votes may come, for the bound on a round to
// hold. Votes that come in that time are sent on within lastBundleWait (200 ms) of the relay's own, whatever
// bundleGap says.
func (r *Router) leafTripTime() time.Duration   { return r.timeout() * 4 / 15 }
func (r *Router) lastBundleWait() time.Duration { return r.timeout() / 3 }

// lazyBundleWait (150 ms) is how long a relay gathers its leaves' votes when no desk is waiting for them. It is at
// most a quarter of a block interval, since Ready votes go stale in little more than an interval.
func (r *Router) lazyBundleWait() time.Duration { return min(r.timeout(), r.interval()) / 4 }

// standbyWait (400 ms) is how long a relay holds back its leaves' attestations of a proposed block, which no receipt
// needs. Unless much stake is away, the relays' own votes have made the certificate by then, and the leaves' votes
// are never checked or sent.
func (r *Router) standbyWait() time.Duration { return r.answerWait() }

// answerWait (400 ms) is how long those upstream have to answer a vote: two round trips and some slack.
func (r *Router) answerWait() time.Duration { return r.timeout() * 2 / 3 }

// collectorWait (400 ms) is how long the collectors have, before votes go to the anchors too. Unlike the other waits,
// it doesn't stretch on a slow network. Otherwise faulty collectors could answer just in time, have that taken for a
// slow network, and so earn a longer wait at every height. It does stretch on a crowded machine.
func (r *Router) collectorWait() time.Duration {
	return consensus.CollectorWait(max(r.core.LeastTimeout(), r.crowdedTimeout(), r.core.CrowdedWait()))
}

// beatGap (200 ms) is the least time between two beats of repairs. Leaves' votes are known that long before they are
// due at the anchors, so a beat never makes an appeal late.
func (r *Router) beatGap() time.Duration { return r.collectorWait() / 2 }

// recallWait (1.6 s) is how long a round may lack leaves' votes before a full relay calls back those that it turned
// away. The other relays' appeals and first repeats have come by then.
func (r *Router) recallWait() time.Duration { return r.overdueWait() + r.collectorWait() }

// standingTime (1.2 s) is how long a standing question lasts: see anchors.go. A relay that is still waiting asks
// again before then. It asks less often as a stall goes on, so this time grows by backOff too.
func (r *Router) standingTime() time.Duration { return r.backOff(2 * r.timeout()) }

// firstAnswerWait (900 ms) is for an uplink that may have to be connected first.
func (r *Router) firstAnswerWait() time.Duration { return r.timeout() * 3 / 2 }

// checkInLead (200 ms) is how long before the opening a proposer checks in: one trip and some slack.
func (r *Router) checkInLead() time.Duration { return r.core.Timeout() / 3 }

// rollWait (400 ms) is how long after a quorum the late votes have, before the roll is reported.
func (r *Router) rollWait() time.Duration { return r.timeout() * 2 / 3 }

// pollWait (250 ms) is how long a pollster gathers queries, so that one poll answers all whose clocks jump together.
func (r *Router) pollWait() time.Duration { return r.interval() / 8 }

// askAgainWait (200 ms, then longer) is how long a missing block is waited for, after so many requests.
func (r *Router) askAgainWait(attempts int) time.Duration {
	return r.timeout() / 3 * time.Duration(min(attempts, 5))
}

// overdueWait (1.2 s) is how long after a height's opening something must have been lost.
func (r *Router) overdueWait() time.Duration {
	return r.timeout() + max(r.timeout(), r.core.CrowdedWait())
}

// resendInterval (1 s) is how often a validator repeats itself in a stall, or when it has just started.
func (r *Router) resendInterval() time.Duration { return r.timeout() * 5 / 3 }

// backOff stretches the wait before anything is repeated: not at all in a height's first 2 s, and threefold from 6 s on.
// A height that lasts that long has lost its quorum, or its busiest relays are overloaded, and repeats make that worse.
func (r *Router) backOff(wait time.Duration) time.Duration {
	const most = 3
	age := r.clock.Now.Sub(r.core.Attempt().Opening)
	return time.Duration(float64(wait) * min(max(float64(age)/float64(2*r.resendInterval()), 1), most))
}

// answerGap (900 ms) is the least time between a relay's full answers to one peer. No honest peer asks more often for
// long.
func (r *Router) answerGap() time.Duration { return r.resendInterval() * 9 / 10 }

// keepAliveWait (4 s) is the longest that a leaf stays quiet. Even a leaf that isn't voting must speak, or its
// uplinks would stop serving it.
func (r *Router) keepAliveWait() time.Duration { return 2 * r.interval() }

// subscriptionTime (10 s) is how long a relay serves a leaf that it no longer hears from.
func (r *Router) subscriptionTime() time.Duration { return 5 * max(r.interval(), r.resendInterval()) }

// callingTime (up to 4 s) is the time over which that many leaves spread their calls to one relay. A hundred
// handshakes a second take a seventh of a slow core.
func (r *Router) callingTime(leaves int) time.Duration {
	return min(time.Duration(leaves)*10*time.Millisecond, 2*r.interval())
}
