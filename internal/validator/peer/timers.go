package peer

import "time"

// The timers. How long a message may wait in a queue is in the table of channels.
const (
	// dialTimeout covers the kernel's first retransmission, after 1 s, and
	// starts afresh before its backoff sets in.
	dialTimeout = 2 * time.Second
	minBackoff  = 50 * time.Millisecond
	maxBackoff  = time.Second
	// These two apply when nobody listens at the address. They can be
	// longer, because a validator that starts again dials its own peers.
	minRefusedBackoff = time.Second
	maxRefusedBackoff = 3 * time.Second
	// firstDialTurn is how long a dial holds up the next in line, at most. One that is slow to succeed shows that the machines are busy.
	firstDialTurn = time.Second
	// redialTurn is how long a dial that doesn't succeed counts towards maxRedials.
	redialTurn = 2 * time.Second
	// settleTime is how long a connection must last to count as a success, and
	// how long two between the same pair may overlap.
	settleTime = 2 * time.Second
	// acceptPause is the wait after a failed accept, usually for want of file descriptors.
	acceptPause = 50 * time.Millisecond
	// A dialled connection that nobody keeps is closed after between one and two
	// of these without traffic.
	idleTime = time.Minute
	// maxRetransmissionGap caps the kernel's wait before it sends lost data again. Left alone it would
	// double that wait each time, and stay silent for as long again as a partition lasted.
	maxRetransmissionGap = time.Second
	// stuckTimeout is for kernels that have no such cap. They give up on a connection whose data
	// has gone unacknowledged for so long, and it is dialled again.
	stuckTimeout = 2 * time.Second
	// handshakeTimeout is long because a paused peer's kernel still accepts the
	// connection, and the peer answers the moment it resumes.
	handshakeTimeout = 10 * time.Second
	// introductionGap is how often one validator is given an introduction. A leaked key gets no more.
	introductionGap = 500 * time.Millisecond
	// warningGap is how often the log says that callers speak another version.
	warningGap = time.Minute
)
