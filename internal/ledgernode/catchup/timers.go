package catchup

import "time"

// The timers of a validator that fetches.
const (
	// inquiryInterval is how often a few more peers are asked what they hold. Relays that returned at the same time as
	// we did have blocks to serve within seconds, and this is how we find out.
	inquiryInterval = 500 * time.Millisecond
	// presumedDelivery is how long an untried peer is taken to need for an answer. Each
	// gets a random extra of up to as much again, which spreads returning relays over the servers.
	presumedDelivery = 250 * time.Millisecond
	// A request is overdue, and is put to a second peer as well, after overdueFactor times what answers have lately
	// taken. So if our own link is slow, requests are not repeated for that. minOverdue lets a full answer cross an
	// ocean on a new connection.
	overdueFactor          = 3
	minOverdue, maxOverdue = 1200 * time.Millisecond, 5 * time.Second
	// probeGap is how often a large request that is overdue may be put to a second peer, while this relay's own
	// link or processor may be to blame.
	probeGap = 600 * time.Millisecond
	// behindHandicap is added to the time expected of a peer that is catching up itself. It has few of the blocks
	// and no time to spare, so it is asked only when those that are caught up are all busy or slow.
	behindHandicap = 2 * time.Second
	// answerLifetime is how long we wait for an answer. By then the peer's transport would have dropped it as stale.
	answerLifetime = 10 * time.Second
	// busyRest is how long a peer that said "busy" is left alone: about as long as a server takes to work off its
	// queue.
	busyRest = 250 * time.Millisecond
	// unavailableRest is how long a peer is left alone that lacks what it claimed to hold.
	unavailableRest = time.Second
	// newestPatience is for how long we ask only for the newest checkpoint, before an older one will do. The newest is
	// better because peers may soon remove an older checkpoint.
	newestPatience = 2 * time.Second
	// usualReturn is how long catching up takes at most, unless the machine has no time to spare.
	usualReturn = 6 * time.Second
	// shortAbsence is how far behind a ledger is after a mere restart on a full machine. To replay that is less work than to open it was.
	shortAbsence = 16 * time.Second
	// doubtPatience is how long a long proof waits for a shorter one.
	doubtPatience = 2 * time.Second
	// descentPatience is how long a checkpoint waits for a block that a peer claims to have, and that nobody sends.
	descentPatience = answerLifetime + maxOverdue
	// stuckAfter is how long blocks or pieces may fail to arrive before another way is tried.
	// It outlasts a silent peer or two.
	stuckAfter = 6 * time.Second
	// forgeablePatience is how long a block that retired keys could have sealed waits for more relays to send it. By then
	// any checkpoint has been asked for in its place.
	forgeablePatience = stuckAfter + newestPatience
	// soleSourceTime is how long blocks may fail to arrive before Progressing returns false. While it is true, the
	// mempool stops fetching and checking batches, since catching up brings all that is needed. After this time the
	// mempool starts again.
	soleSourceTime = stuckAfter / 2
)

// The timers of repair.
const (
	// scrubInterval is how often a little more history is read for damage, and the gaps are looked at.
	scrubInterval = time.Second
	// scrubRest is the pause after the whole history has been read for damage. It keeps a short history from being read
	// over and over.
	scrubRest = time.Hour
	// repairRest is the pause after a pass of repairs in which some block could not be had. A peer that has the block
	// may come back meanwhile.
	repairRest = 3 * time.Second
	// pieceScrubInterval is how often one more piece of the newest checkpoint is read for damage.
	pieceScrubInterval = 5 * time.Second
	// mendPatience is for how long checkpoints may lack pieces before those are fetched. After a return the chain has no
	// time to spare, and on a busy one the sweeps soon make them needless.
	mendPatience = 30 * time.Second
)

// The timers by which relays know of archives.
const (
	// announceInterval is how often an archive that needs nothing makes itself known to every relay.
	announceInterval = time.Minute
	// claimLifetime is how long blocks are spared after an archive last said that it needs them. It outlasts a restart.
	claimLifetime = 2 * announceInterval
	// archivePatience is how long a relay counts too few archives before it says so.
	archivePatience = 5 * announceInterval
	// challengePause lies between one challenge and the next. A relay that starts has counted 20 archives in a minute.
	challengePause = time.Second
)

// The timers of a validator that serves.
const (
	// burstTime is how much of the serving rate can be saved up.
	burstTime = 250 * time.Millisecond
	// usageMemory is how long a peer that has had more than its share stays at the back of the queue.
	usageMemory = 10 * time.Second
)
