package peer

import "time"

// The timers. How long a message may wait in a queue is in the table of channels.
const (
	// dialTimeout covers the kernel's first retransmission, after 1 s, and
	// starts afresh before its backoff sets in.
	dialTimeout = 2 * time.Second
	minBackoff  = 50 * time.Millisecond
	maxBackoff  = time.Second
	// maxRefusedBackoff applies when nobody listens at the address. It can be
	// longer, because a validator that starts again dials its own peers.
	maxRefusedBackoff = 3 * time.Second
	// settleTime is how long a connection must last to count as a success, and
	// how long two between the same pair may overlap.
	settleTime = 2 * time.Second
	// acceptPause is the wait after a failed accept, usually for want of file descriptors.
	acceptPause = 50 * time.Millisecond
	// A dialled connection that nobody keeps is closed after between one and two
	// of these without traffic.
	idleTime = time.Minute
	// stuckTimeout is how long data may go unacknowledged before the kernel
	// gives up on the connection. Left alone it would double its wait at each
	// retransmission, and stay silent for as long again as a partition lasted.
	stuckTimeout = 2 * time.Second
	// handshakeTimeout is long because a paused peer's kernel still accepts the
	// connection, and the peer answers the moment it resumes. A dead path is
	// caught sooner, by stuckTimeout.
	handshakeTimeout = 10 * time.Second
	// introductionGap is how often one validator is given an introduction. A leaked key gets no more.
	introductionGap = 500 * time.Millisecond
	// warningGap is how often the log says that callers speak another version.
	warningGap = time.Minute
)
