package client

import "time"

// A pace says how quick the network is at present, and so how patient to be with a relay.
//
// A copy that reaches a relay before the first relay's batch does is put in a batch again, which goes to every relay. So
// on a network that is slow because it is full, impatience makes it slower still.
type pace struct {
	// usualReplication is the smoothed time from sending a first copy to hearing that it is replicated.
	usualReplication time.Duration
	// slowestReplication is about the longest of late, up to longestCut. Relays make few batches when many are busy, and
	// how long one takes then depends on how near its next is.
	slowestReplication time.Duration
	// congested says that the relays have had no room for a busy member within congestionMemory, last at backloggedAt.
	congested    bool
	backloggedAt time.Time
	// lateness is how much later than the block interval the last block came, or the next is already.
	lateness time.Duration
	// backOff is zero unless the chain has stalled, and then grows with the stall. Gatherings stay for that long, and so
	// long passes between tries. Otherwise the end of a stall would find thousands of tiny envelopes, each at every relay.
	backOff time.Duration
}

func (p *pace) review(f *frontier, interval time.Duration, now time.Time) {
	p.congested = now.Sub(p.backloggedAt) < congestionMemory
	if f.blocks > 1 {
		p.lateness = max(f.gap, now.Sub(f.learnedAt)) - interval
		p.backOff = min(max(now.Sub(f.learnedAt)-interval-stallTime, 0)/2, longestBackOff)
	}
}

// noteReplication takes a sample. One relay's delay counts for little, unless blocks are late too, or other relays have
// done no better. A member sends only a few envelopes for each block, so that must tell soon. It takes several slow relays
// to raise the usual time beyond maxReplicationTime.
func (p *pace) noteReplication(took time.Duration, othersLate int) {
	p.slowestReplication = max(min(took, longestCut), p.slowestReplication*31/32)
	most := max(maxReplicationTime, p.usualReplication)
	if othersLate >= 2 {
		most = answerTimeout
	}
	switch change := min(took, most) - p.usualReplication; {
	case change < 0:
		p.usualReplication += change / 8
	case othersLate > 0 || p.lateness > lagMargin:
		p.usualReplication += change / 4
	default:
		p.usualReplication += change / 32
	}
}

// replicationTime is how long a relay is given to replicate a submission.
func (p *pace) replicationTime() time.Duration {
	if p.congested {
		return answerTimeout
	}
	return min(max(p.usualReplication*5/2, p.slowestReplication*5/4, minReplicationTime), max(maxReplicationTime, p.usualReplication*3/2))
}

// isSlow reports whether batches may take so long to spread that a spare copy would do harm.
func (p *pace) isSlow() bool {
	return p.congested || p.usualReplication > minReplicationTime || p.lateness > lateBlockTime
}

// leastBacklog is what the best relay is taken to have waiting, though it may happen to hold nothing of ours.
func (p *pace) leastBacklog(f *frontier) time.Duration {
	switch {
	case p.congested:
		return f.gap
	case p.usualReplication > minReplicationTime:
		return max(p.usualReplication/2, min(p.lateness, f.gap))
	}
	return 0
}
