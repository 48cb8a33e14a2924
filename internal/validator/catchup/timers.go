package catchup

import "time"

// The timers of a validator that fetches.
const (
	// inquiryInterval is how often a few more peers are asked what they hold. Those
	// who came back with us become sources within seconds, and are found this way.
	inquiryInterval = 500 * time.Millisecond
	// presumedDelivery is how long an untried peer is taken to need for an answer. Each
	// gets a random extra of up to as much again, which spreads returning relays over the servers.
	presumedDelivery = 250 * time.Millisecond
	// A request is overdue, and is put to a second peer as well, after overdueFactor times
	// what answers have lately taken. So a slow link of our own doesn't lead to copies.
	// The least lets a full answer cross an ocean on a new connection.
	overdueFactor          = 3
	minOverdue, maxOverdue = 1200 * time.Millisecond, 5 * time.Second
	// probeGap is how often a large request that is overdue may be put to a second peer, while this relay's own
	// link or processor may be to blame.
	probeGap = 600 * time.Millisecond
	// behindHandicap is added to the time expected of a peer that is catching up itself. It has few of the blocks
	// and no time to spare, so it is asked only when those that are caught up are all busy or slow.
	behindHandicap = 2 * time.Second
	// answerLifetime is when the transport would have dropped an answer that is still not here.
	answerLifetime = 10 * time.Second
	// busyRest is about how long a server takes to work off its queue.
	busyRest = 250 * time.Millisecond
	// unavailableRest is for a peer that lacks what it claimed to hold.
	unavailableRest = time.Second
	// newestPatience is how long only the newest checkpoint will do. An older one may be pruned soon.
	newestPatience = 2 * time.Second
	// stuckAfter is how long blocks or pieces may fail to arrive before another way is tried.
	// It outlasts a silent peer or two.
	stuckAfter = 6 * time.Second
	// soleSourceTime is how long blocks may fail to arrive before Progressing says so. The mempool, which
	// rests while catching up brings all that is needed, then goes back to fetching and checking batches.
	soleSourceTime = stuckAfter / 2
)

// The timers of repair.
const (
	// scrubInterval is how often a little more history is read for damage, and the gaps are looked at.
	scrubInterval = time.Second
	// scrubRest keeps a short history from being read over and over.
	scrubRest = time.Hour
	// repairRest follows a pass in which something could not be had. A peer that has it may come back.
	repairRest = 3 * time.Second
)

// The timers of a validator that serves.
const (
	// burstTime is how much of the serving rate can be saved up.
	burstTime = 250 * time.Millisecond
	// usageMemory is how long a peer that has had more than its share stays at the back of the queue.
	usageMemory = 10 * time.Second
)
