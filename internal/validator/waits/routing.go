package waits

import (
	"slices"
	"time"
)

// ForgeryRest is how long a relay checks no leaf's signature after a leaf has cost it a failed check. It is two
// pairings' time, which leaves half of the relay's time for its own votes.
const ForgeryRest = 4 * time.Millisecond

// Bundle (10 ms) is how long a relay gathers its leaves' votes, so that one packet and one pairing check serve many.
func (t *Table) Bundle() time.Duration { return t.patience / 60 }

// NearLeaves (60 ms) is the longest that a relay waits for the last votes of the leaves that it leads in its own region.
func (t *Table) NearLeaves() time.Duration { return t.timeout / 10 }

// BundleGap (80 ms, and 160 after the third bundle) is the least time between two bundles for one statement. Each costs a
// collector a packet from every relay, and the later ones hold few votes that another uplink hasn't sent already.
func (t *Table) BundleGap(sent int) time.Duration {
	return t.patience * 2 / 15 << min(sent/3, 1)
}

// LeafTrip (160 ms) is how long after a relay's own vote its leaves' votes may come, for the bound on a round to
// hold. Votes that come in that time are sent on within LastBundle (200 ms) of the relay's own, whatever
// BundleGap says.
func (t *Table) LeafTrip() time.Duration   { return t.patience * 4 / 15 }
func (t *Table) LastBundle() time.Duration { return t.patience / 3 }

// LazyBundle (150 ms) is how long a relay gathers its leaves' votes when no desk is waiting for them. It is at
// most a quarter of the gap, since Ready votes go stale in little more than a gap.
func (t *Table) LazyBundle() time.Duration { return min(t.patience, t.Gap()) / 4 }

// Standby (400 ms) is how long a relay holds back its leaves' attestations of a proposed block, which no receipt
// needs. Unless much stake is away, the relays' own votes have made the certificate by then, and the leaves' votes
// are never checked or sent.
func (t *Table) Standby() time.Duration { return t.Answer() }

// Answer (400 ms) is how long those upstream have to answer a vote: two round trips and some slack.
func (t *Table) Answer() time.Duration { return t.patience * 2 / 3 }

// SealsAnswer (733 ms) is how long after one uplink has delivered a seal the others must. Relays of release 0.2 keep it
// back for half of that.
func (t *Table) SealsAnswer() time.Duration { return t.Answer() * 11 / 6 }

// Waking (200 to 400 ms) is how long a round may take before a relay wakes the leaves for which it rests. It is a third more
// than the slowest of the last rounds. So it is short before an outage, and long while rounds are slow for other reasons.
func (t *Table) Waking() time.Duration {
	return min(max(slices.Max(t.rounds[:])*4/3, t.collectors/2), t.collectors)
}

// Committee (200 ms) is how long after backing a candidate a relay shows it to the leaves for which it rests. Their votes
// then validate it within its Timeout.
func (t *Table) Committee() time.Duration { return max(t.timeout, t.crowded) / 3 }

// Tidings (1.5 s) is the least time between two seals that a lead sends, or two rolls that name the same relays. No
// receipt waits for either, so quicker blocks needn't bring more of them.
func (t *Table) Tidings() time.Duration { return 1500 * time.Millisecond }

// Resting (8 s) is how often a leaf asks an uplink that rests for a sign of life.
func (t *Table) Resting() time.Duration { return 8 * time.Second }

// SharesCores reports whether this validator waits for a core about as long as it works.
func (t *Table) SharesCores() bool { return t.slowdown >= 2 }

// Collectors (400 ms) is how long the collectors have, before votes go to the anchors too.
func (t *Table) Collectors() time.Duration { return t.collectors }

// IsStretched reports whether any wait for a round is longer than the genesis has it, or would be but for a lull. The relays
// are then many, the rounds slow or the machine crowded, and the bound on a round doesn't hold.
func (t *Table) IsStretched() bool { return t.isStretched }

// Sampling (200 ms) is how often a relay that shares its cores looks at them during a round.
func (t *Table) Sampling() time.Duration { return t.parameters.IterationTimeout.Duration() / 3 }

// SlowRound (800 ms) is longer than faulty collectors can make a round last.
func (t *Table) SlowRound() time.Duration { return 4 * t.Sampling() }

// Jam (10 s) is how long a machine counts as crowded after its cores were busy throughout a slow round.
func (t *Table) Jam() time.Duration { return 5 * t.LongestGap() }

// BeatGap (200 ms) is the least time between two beats of repairs. Leaves' votes are known that long before they are
// due at the anchors, so a beat never makes an appeal late.
func (t *Table) BeatGap() time.Duration { return t.Collectors() / 2 }

// Recall (1.6 s) is how long a round may lack leaves' votes before a full relay calls back those that it turned
// away. The other relays' appeals and first repeats have come by then.
func (t *Table) Recall() time.Duration { return t.Overdue() + t.Collectors() }

// Question (600 ms, and more in an old height) is the least time between the standing questions of a relay's appeals.
func (t *Table) Question(age time.Duration) time.Duration { return t.backOff(t.patience, age) }

// Standing (1.2 s, likewise) is how long a standing question lasts. A relay that is still waiting asks again before then.
func (t *Table) Standing(age time.Duration) time.Duration { return t.backOff(2*t.patience, age) }

// FirstAnswer (900 ms) is for an uplink that may have to be connected first.
func (t *Table) FirstAnswer() time.Duration { return t.patience * 3 / 2 }

// CheckInLead (200 ms) is how long before the opening a proposer checks in: one trip and some slack.
func (t *Table) CheckInLead() time.Duration { return t.timeout / 3 }

// Gathering (100 ms, and twice as long after each bundle of a height) is how long a gatherer waits for more digests of nonces.
// The first bundle comes about when the height opens.
func (t *Table) Gathering(sent int) time.Duration { return t.CheckInLead() / 2 << min(sent, 4) }

// Claim (240 ms) is how long after checking in a deputy may propose: a round trip, and the time to write to every relay.
func (t *Table) Claim() time.Duration { return t.timeout * 2 / 5 }

// Roll (400 ms) is how long after a quorum the late votes have, before the roll is reported.
func (t *Table) Roll() time.Duration { return t.patience * 2 / 3 }

// Poll (250 ms) is how long a pollster gathers queries, so that one poll answers all whose clocks jump together.
func (t *Table) Poll() time.Duration { return t.LongestGap() / 8 }

// AskAgain (200 ms, then longer) is how long a missing block is waited for, after so many requests.
func (t *Table) AskAgain(attempts int) time.Duration {
	return t.patience / 3 * time.Duration(min(attempts, 5))
}

// Overdue (1.2 s) is how long after a height's opening something must have been lost.
func (t *Table) Overdue() time.Duration {
	if t.cores.Lull {
		return 2 * t.patience
	}
	return t.patience + max(t.patience, t.crowded)
}

// Greeting (1 s) is how often a validator that has just started repeats itself.
func (t *Table) Greeting() time.Duration { return t.patience * 5 / 3 }

// Repeat (1 s, and more in an old height) is how often a validator repeats itself in a stall.
func (t *Table) Repeat(age time.Duration) time.Duration { return t.backOff(t.Greeting(), age) }

// backOff stretches the wait before anything is repeated: not at all in a height's first 2 s, and threefold from 6 s on.
// A height that lasts that long has lost its quorum, or its busiest relays are overloaded, and repeats make that worse.
func (t *Table) backOff(wait, age time.Duration) time.Duration {
	const most = 3
	return scale(wait, min(max(float64(age)/float64(2*t.Greeting()), 1), most))
}

// AnswerGap (900 ms) is the least time between a relay's full answers to one peer. No honest peer asks more often for
// long.
func (t *Table) AnswerGap() time.Duration { return t.Greeting() * 9 / 10 }

// KeepAlive (4 s) is the longest that a leaf stays quiet. Even a leaf that isn't voting must speak, or its
// uplinks would stop serving it.
func (t *Table) KeepAlive() time.Duration { return 2 * t.LongestGap() }

// Subscription (10 s) is how long a relay serves a leaf that it no longer hears from.
func (t *Table) Subscription() time.Duration { return 5 * max(t.LongestGap(), t.Greeting()) }

// Spared (30 s) is for how long others do a relay's collecting, after it has said that it is full.
func (t *Table) Spared() time.Duration { return 15 * t.LongestGap() }

// Calling (up to 8 s) is the time over which that many leaves spread their calls to one relay. Fifty
// handshakes a second take a seventh of a slow core, with their packets.
func (t *Table) Calling(leaves int) time.Duration {
	return min(time.Duration(leaves)*20*time.Millisecond, 4*t.LongestGap())
}
