package client

import "time"

// Most of what desks cost a relay goes by their messages, and not by the instructions in those. And a client that finds
// blocks or relays late sends more messages: envelopes twice as often, further copies of each, and pings five times as
// often. So relays that a backlog had made late could stay late for good, under a load that they had carried before.
//
// A client therefore measures how long its submissions queue at the relays that it uses, and spaces its envelopes and
// pings to match. That changes no judgement of a relay, so a liar that is slow on purpose is left as soon as ever.
const (
	// queueingSamples is about how many acknowledgements make the mean, so one slow relay counts for little.
	queueingSamples = 6
	// The spacing is spacingFactor times what that mean is over doubtTime.
	spacingFactor = 6
)

// queueing is the mean wait for the acknowledgement of a submission, beyond a round trip.
type queueing struct{ mean fading }

func (q *queueing) note(delay time.Duration, now time.Time) {
	mean := q.mean.at(now, queueingMemory)
	q.mean = fading{mean + (float64(min(delay, time.Second))-mean)/queueingSamples, now}
}

// spacing is the least time between a member's small envelopes, and is added to that between pings. It is usually zero.
func (q *queueing) spacing(now time.Time) time.Duration {
	return min(max(spacingFactor*(time.Duration(q.mean.at(now, queueingMemory))-doubtTime), 0), longestGathering)
}
