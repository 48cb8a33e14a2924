package peer

import "time"

// The timers. How long a message may wait in a queue is in the table of channels.
const (
	// dialTimeout is long enough for the kernel's first retransmission, after 1 s. After that the kernel would wait
	// ever longer, so we give up and dial afresh.
	dialTimeout = 2 * time.Second
	minBackoff  = 50 * time.Millisecond
	maxBackoff  = time.Second
	// These two apply when nobody listens at the address. They can be
	// longer, because a validator that starts again dials its own peers.
	minRefusedBackoff = time.Second
	maxRefusedBackoff = 3 * time.Second
	// firstDialTurn is the longest that a first dial keeps its place among maxFirstDials. It keeps the place while it
	// is under way, since a slow handshake shows that the machines are busy.
	firstDialTurn = time.Second
	// redialTurn is how long a dial that doesn't succeed counts towards maxRedials.
	redialTurn = 2 * time.Second
	// settleTime is how long a connection must last to count as a success, and for how long two connections between the
	// same two validators may overlap.
	settleTime = 2 * time.Second
	// callGap is how often a peer may make a link, over time. An honest one whose connections keep breaking backs off
	// to twice that or more.
	callGap = maxBackoff / 4
	// strangerGap is how often a caller without a pass is answered, over time. That takes about a tenth of a core.
	strangerGap = 4 * time.Millisecond
	// heldCallTime is how long after a ban the peer is left to finish the call that it has waiting, before it is dialled.
	heldCallTime = 300 * time.Millisecond
	// acceptPause is the wait after a failed accept, usually for want of file descriptors.
	acceptPause = 50 * time.Millisecond
	// idleTime is how often a dialled connection is checked for traffic, if its peer is not one to Keep. It is closed
	// after a whole idleTime with no traffic, and so between one and two idleTimes after its last message.
	idleTime = time.Minute
	// keepAliveGap is how often the kernel probes an idle connection. Most of a relay's hundreds are idle, and with Go's
	// 15 s they would exchange a hundred packets a second. It is under the four minutes after which some firewalls forget one.
	keepAliveGap = 3 * time.Minute
	// maxRetransmissionGap caps the kernel's wait before it sends lost data again. Left alone, the kernel doubles that
	// wait each time, so after a partition of a minute it could stay silent for up to another minute.
	maxRetransmissionGap = time.Second
	// stuckTimeout is for kernels that have no such cap. They give up on a connection whose data
	// has gone unacknowledged for so long, and it is dialled again.
	stuckTimeout = 2 * time.Second
	// pulseGap is how often connections are checked for silence. One that has owed an answer for nodTime nods, and one that
	// has awaited an answer for silenceTime is doubted. The difference is ample for a round trip.
	pulseGap    = 500 * time.Millisecond
	nodTime     = 3 * pulseGap
	silenceTime = 5 * pulseGap
	// A node that gets a second call gives itself readingTime to find a question on the old connection, and then gives the
	// caller hangUpTime to hear the nod and hang up.
	readingTime, hangUpTime = 100 * time.Millisecond, 400 * time.Millisecond
	// waryTime is for how long every write asks for a nod, once a silent connection has been replaced.
	waryTime = time.Minute
	// deafTime is how long all of a node's links must be quiet, for every write to ask until one of them is heard. With
	// less, that would happen between any two pairs of blocks.
	deafTime = 4 * pulseGap
	// deafSilenceTime can take the place of silenceTime then: see patience.
	deafSilenceTime = 2 * pulseGap
	// handshakeTimeout is long because a paused peer's kernel still accepts the
	// connection, and the peer answers the moment it resumes.
	handshakeTimeout = 10 * time.Second
	// introductionGap is the least time between two introductions for one validator. So whoever holds a leaked key
	// can't ask more often either.
	introductionGap = 500 * time.Millisecond
	// warningGap is how often the log says that callers speak another version, or that connections go silent.
	warningGap = time.Minute
	// banWarningGap is how often the log tells of a ban, over time. Hundreds of leaves can each earn one every few seconds.
	banWarningGap = 5 * time.Second
)
