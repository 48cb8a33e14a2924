package client

import "time"

// Every timer of the package. journal/failover.md has the measurements.
const (
	// linger is how long a submission waits for more instructions to share its message.
	linger = 4 * time.Millisecond
	// blindGathering is the part of the block interval, 40 ms of 2 s, for which instructions are gathered to be signed together while the next block's time is not known.
	blindGathering = 50
	// longestGathering bounds a gathering behind a backlog, since callers' contexts are not looked at until it ends.
	longestGathering = 2 * time.Second
	// reviewInterval is how often the deadlines below are looked at.
	reviewInterval = 25 * time.Millisecond
	// sweepInterval is how often callers' contexts are looked at, since there may be a million.
	sweepInterval = 250 * time.Millisecond

	// A relay is given two and a half times the usual time to replicate a submission, within these bounds. The lower bound covers
	// the wait for its next batch and a round trip, and is what a desk loses to a relay that is cut off from the others. One that
	// doesn't even acknowledge is given half as long. The upper bound keeps slow relays from raising the usual time without end.
	minReplicationTime, maxReplicationTime = 700 * time.Millisecond, 2 * time.Second
	// lagMargin is how much later than another, beyond its round trip, a relay may
	// send a block's receipts. Relays learn of a seal within about 150 ms of each other.
	lagMargin = 300 * time.Millisecond
	// lagMemory is how long other relays are preferred to one that was later than that: some blocks.
	lagMemory = 5 * time.Second
	// doubtTime is how late an acknowledgement may be, beyond a round trip. After that the client prefers
	// other relays, and pings them to see whether they have failed too.
	doubtTime = 100 * time.Millisecond
	// passMargin is how long before a block is made a submission must be sent, for the block to be
	// expected to hold it. The way through a far relay to a far proposer takes half of it.
	passMargin = 500 * time.Millisecond
	// decisionTime is about the least that a block takes from its making to its receipts, across regions.
	decisionTime = 300 * time.Millisecond
	// nearMargin is how much longer than the shortest a round trip may be, for its relay to count
	// as near. It is well below the difference between regions.
	nearMargin = 25 * time.Millisecond
	// suspicionTime is how long a relay is a last resort after failing to get a submission through.
	suspicionTime = time.Minute
	// An overloaded relay is left alone for as long as it asks, within these bounds.
	minPause, maxPause = 50 * time.Millisecond, 2 * time.Second

	// pingInterval is the longest that a link goes untested. A machine that has lost
	// power closes no socket. minPingInterval takes its place while another link is in doubt, or a group is being gathered for this one.
	pingInterval, minPingInterval = time.Second, 200 * time.Millisecond
	// answerTimeout is how long a node has to connect, or to acknowledge a message.
	answerTimeout = 5 * time.Second
	// redialTime is the longest wait before a relay that failed is tried again, and so
	// the longest that it takes to find one that has come back.
	redialTime = time.Second
	// replaceInterval is the least time between replacing links that are open but no good.
	// In a stall they all are, and the client should not keep redialling.
	replaceInterval = time.Second
	// handoverPause is how long to wait before asking a node again for a handover that is about to be made.
	handoverPause = 100 * time.Millisecond
	// searchDelay is how long no relay may serve before the client asks other nodes whether the table has changed.
	// It is also how long a node has to add to another's answer.
	searchDelay = 2 * time.Second
	// banTime keeps a node away that sent something provably false, or is no relay.
	banTime = 10 * time.Minute

	// renewTime is the least time after which another relay is asked for an open instruction's ending. It is
	// what a desk loses if all that hold it withhold the ending, and only then.
	renewTime = 30 * time.Second

	// queryStagger is how long one node has to answer a query before another is asked too.
	queryStagger = 500 * time.Millisecond
	// queryTimeout is how long any node has, beyond what it was asked to wait.
	queryTimeout = 10 * time.Second
	// witnessPause is how long some witnesses have to connect and answer before more are called.
	witnessPause = time.Second
	// witnessTime is how long witnesses stay connected after they were last needed.
	witnessTime = 30 * time.Second
	// listingTimeout is for all the pages of a listing. A node keeps their height about this long.
	listingTimeout = 30 * time.Second
	// listingPatience is queryStagger for a listing, which may be long.
	listingPatience = 2 * time.Second
	// pollTime is how long each round of Await asks the nodes to wait.
	pollTime = 10 * time.Second
	// tokenLife outlasts any likely difference between the clocks.
	tokenLife = time.Hour
)
