package client

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
)

// Every timer of the package. journal/failover.md has the measurements.
const (
	// linger is how long an instruction that could leave at once waits for others to share its message.
	linger = 4 * time.Millisecond
	// blindGathering is how long instructions are gathered before the client has seen a block.
	blindGathering = 40 * time.Millisecond
	// cutTime is how long before its batch must leave a relay needs an envelope. With long gaps, the envelopes are larger and
	// to miss a block costs more, so it is half as long again. farthestTrip is the longest round trip allowed for.
	cutTime, farthestTrip = 80 * time.Millisecond, 200 * time.Millisecond
	// With an interval under pacedInterval the gap can vary, and envelopes then leave at least shortestDeparture apart.
	pacedInterval, shortestDeparture = 2 * time.Second, 125 * time.Millisecond
	// longestGap is the most that the client expects between two blocks, unless the configured interval is longer.
	longestGap = 4 * time.Second
	// slowGathering is how long instructions wait to share an envelope while blocks are further apart than that, and relays have room.
	slowGathering = 2 * time.Second
	// overloadedWait is how old an instruction must be to hold its sender's later ones up.
	overloadedWait = 7 * time.Second
	// contextCheck is how often a gathering that waits behind a backlog looks whether a caller has given up.
	contextCheck = 2 * time.Second
	// An instruction whose deadline is within nearDeadline shares an envelope only with those whose deadlines are within
	// deadlineGrain of its own: see class.
	nearDeadline, deadlineGrain = 10 * time.Second, 100 * time.Millisecond
	// reviewInterval is how often the deadlines below are looked at.
	reviewInterval = 25 * time.Millisecond
	// calmReview is the least time between two reviews of the links, while none owes an answer.
	calmReview = 5 * reviewInterval / 2
	// freshnessPoll is how often a read that waits for a fresh block looks for one.
	freshnessPoll = 5 * time.Millisecond
	// clockMemory is for how long a node that has gone still has a say in whether a block is fresh.
	clockMemory = 30 * time.Second
	// slackMemory is for about how long the client makes allowance for having been held up itself.
	slackMemory = time.Second
	// sweepInterval is how often the client looks for inquiries that nobody needs any more, and for handovers to save.
	sweepInterval = 250 * time.Millisecond

	// minReplicationTime is the least that a relay is given to replicate a submission, and so what a desk loses to one that is
	// cut off from the others. Beyond slowReplication the network counts as slow, and relays may be later with blocks too.
	minReplicationTime, slowReplication = 700 * time.Millisecond, 2 * time.Second
	// spreadTime is how long a relay in good health may take to replicate, once it has cut its batch.
	spreadTime = 250 * time.Millisecond
	// congestionMemory is as long as a full block can take on relays that are short of cores.
	congestionMemory = 10 * time.Second
	// stallTime is how late a block must be for the chain to count as stalled. longestBackOff bounds the waits in a stall.
	stallTime, longestBackOff = 2 * time.Second, 5 * time.Second
	// lagMargin is how late a relay may be with a block's receipts, beyond its round trip, once another relay has shown
	// that the block is final. Relays learn of a seal within about 150 ms of each other.
	lagMargin = 300 * time.Millisecond
	// levelTime is how far behind the others a relay may be and still take envelopes. At twice that it loses a feed.
	levelTime = 2 * time.Second
	// delayMemory is for about how long a late acknowledgement or a late page counts against a relay.
	delayMemory = 8 * time.Second
	// returnTime is how long a relay that has been away may still be short of time and of links, once it has caught up.
	returnTime = 15 * time.Second
	// silenceTime is the longest that a relay may owe an acknowledgement and send nothing, beyond a round trip. One that
	// is only busy says so meanwhile.
	silenceTime = 250 * time.Millisecond
	// A relay that is asked for a tail has between these times, beyond a round trip, before another is asked too.
	minTailPatience, maxTailPatience = 150 * time.Millisecond, time.Second
	// tailTimeout is how long a tail may get no page of a block that has been shown, before it breaks off.
	tailTimeout = 10 * time.Second
	// doubtTime is how late an acknowledgement may be, beyond a round trip. After that the client prefers
	// other relays, and pings them to see whether they have failed too.
	doubtTime = 100 * time.Millisecond
	// passMargin is how long before a block is made a submission must be sent, for the block to be
	// expected to hold it. The way through a far relay to a far proposer takes half of it.
	passMargin = 500 * time.Millisecond
	// decisionTime is about the shortest time from when a block is made until its receipts arrive, in a network that
	// spans regions. Beyond slowDecision it counts as slow, and beyond overloadedDecision as overloaded.
	decisionTime, slowDecision, overloadedDecision = 300 * time.Millisecond, 1500 * time.Millisecond, 4 * time.Second
	// nearMargin says which relays count as near: those whose round trip is at most this much longer than the shortest.
	// It is well below the difference between regions.
	nearMargin = 25 * time.Millisecond
	// probeMargin is how much longer than two blocks the oldest submission waits for a probe.
	probeMargin = 3 * time.Second
	// faultMemory is for about how long a fault counts against a relay. suspicionTime is how long other failures are remembered.
	faultMemory, suspicionTime = 30 * time.Second, time.Minute
	// liarMemory is for how long a relay that was caught is a last resort. longestSpread is the most that a batch is given to
	// reach a seconder, once it is said to be replicated.
	liarMemory, longestSpread = 10 * time.Minute, time.Second
	// A relay that is full is asked at most each roomInterval whether it has room, and counts as nearly full for pressureMemory.
	roomInterval, pressureMemory = 250 * time.Millisecond, 5 * time.Second
	// An overloaded relay is left alone for as long as it asks, within these bounds.
	minPause, maxPause = 50 * time.Millisecond, 5 * time.Second

	// pingInterval is the longest that a link goes untested. Pings are needed because a machine that has lost power
	// closes no socket. minPingInterval is used instead while some relay is later than doubtTime with an
	// acknowledgement, and inUsePingInterval for a link that has an envelope to replicate, or will probably get the next.
	pingInterval, minPingInterval, inUsePingInterval = 3 * time.Second, 200 * time.Millisecond, 140 * time.Millisecond
	// promptUpload is about how long requests may queue for a narrow line: see uplink.go.
	promptUpload = time.Second
	// answerTimeout is how long a node has to connect, or to acknowledge a message while it sends nothing else.
	answerTimeout = 5 * time.Second
	// greetingTimeout is how long the client goes on with a handshake, although another relay stands in after answerTimeout.
	// It also bounds the wait for a busy relay's acknowledgement. If it began again instead, machines that are too busy to finish in time would only get busier.
	greetingTimeout = access.HandshakeTime
	// redialTime is the longest wait before a relay that failed is tried again, and so
	// the longest that it takes to find one that has come back.
	redialTime = time.Second
	// refusalRest is the longest that a relay which is catching up is left alone, while half of the pool serves. Each call costs
	// it a handshake, and a large relay is in most desks' pools.
	refusalRest = 5 * time.Second
	// redialGap is the least time between two such tries, while other relays serve.
	redialGap = 150 * time.Millisecond
	// askAgainTime is how long a relay keeps a copy that it has said must be sent again, or that it was too far behind to reject.
	askAgainTime = 500 * time.Millisecond
	// inquiryTime is how long an inquiry has to explain a rejection, before the whole envelope goes to another relay.
	inquiryTime = 500 * time.Millisecond
	// earlyTime is how long the client goes on sending an instruction that is ahead of the relays' clocks or chain.
	earlyTime = 30 * time.Second
	// singleFileTime is for how long a member sends one envelope at a time, once an instruction has been barred twice.
	singleFileTime = time.Minute
	// followTime is how long the client follows a member's keys after it last needed them.
	followTime = 10 * time.Minute
	// replaceInterval is the least time between two replacements of relays that are connected but doing badly. In a
	// stall every relay looks bad, and the client should not keep redialling.
	replaceInterval = time.Second
	// handoverPause is how long to wait before asking a node again for a handover that is about to be made.
	handoverPause = 100 * time.Millisecond
	// searchDelay is how long no relay may serve before the client asks other nodes whether the table has changed. It
	// is also how long FetchHandovers waits, once one node has answered, for another to bring newer handovers.
	searchDelay = 2 * time.Second
	// droughtTime is how long blocks may bring no receipt at all before the desk is warned.
	droughtTime = 15 * time.Second
	// banTime keeps a node away that sent something provably false, or is no relay.
	banTime = 10 * time.Minute

	// renewTime is how long a relay holds an open instruction before the client may move that copy to another relay. It
	// delays a desk only if every relay that holds the instruction withholds its ending.
	renewTime = 30 * time.Second

	// patiencePerItem is how long a relay that is late keeps its open instructions, for each one that the client has,
	// up to answerTimeout. A relay that is silent too keeps them a quarter as long.
	patiencePerItem = 200 * time.Microsecond
	// freshTime is how long after it opened a trade is likeliest to end, as when its other side is on the way.
	freshTime = 15 * time.Second
	// widenTime is how long an open instruction waits for its ending before one more relay gets a copy, while all that
	// have one may be liars. With liars in 40% of the pool, under one trade in a thousand needs a ninth copy.
	widenTime = time.Second

	// queryStagger is how long one node has to answer a query before another is asked too.
	queryStagger = 500 * time.Millisecond
	// queryTimeout is how long any node has to answer a query, beyond any time that the query asks it to wait.
	queryTimeout = 10 * time.Second
	// witnessPause is how long some witnesses have to connect and answer before more are called.
	witnessPause = time.Second
	// witnessTime is how long witnesses stay connected after they were last needed.
	witnessTime = 30 * time.Second
	// listingTimeout is the time allowed for a page of a listing. A node waits about this long to be asked for the next.
	listingTimeout = 30 * time.Second
	// statementTimeout is the time allowed for all the pages of a statement, each of which has listingTimeout. The
	// longest statement has 1,024. A node that drags them out holds nothing up, since others are asked meanwhile.
	statementTimeout = 15 * time.Minute
	// listingPatience takes the place of queryStagger for a listing, which may take long to send.
	listingPatience = 2 * time.Second
	// pollTime is how long each round of Await asks the nodes to wait.
	pollTime = 10 * time.Second
	// tokenLife outlasts any likely difference between the clocks, even for a token that is tokenReuse old.
	tokenLife, tokenReuse = time.Hour, 5 * time.Minute
)
