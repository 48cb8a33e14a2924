package api

import (
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// The package's timers.
const (
	// slowCaller is how long a caller may take to send a request, once begun, or to read a message. The largest request
	// is a megabyte, which even a slow link carries in that time.
	slowCaller = 10 * time.Second
	// maxWait is the longest that a call may ask to wait for receipts. It outlasts the
	// promised confirmation several times over, and proxies seldom allow more.
	maxWait = time.Minute
	// stuckTime is how long the server may take to match new final blocks with the callers who wait for them, before
	// the node calls itself stalled. Matching usually takes milliseconds, and stuckTime is half of the promised time
	// for a confirmation.
	stuckTime = 5 * time.Second
	// idleTimeout is how long a connection that has no call stays open. It is longer than the usual HTTP clients keep
	// an idle connection, so the client closes first, and never writes to a connection that we have closed.
	idleTimeout = 2 * time.Minute
	// overloadPause is how long an overloaded node asks callers to stay away. Several
	// retries fit in one block interval, so they soon find the room that a block makes.
	overloadPause = 500 * time.Millisecond
	// A full node has desks come back appointmentGap apart, and within longestAppointment, which is enough for 200 members.
	appointmentGap, longestAppointment = 25 * time.Millisecond, 5 * time.Second
	// catchUpPause is how long a node that is behind asks callers to stay away. Catching up takes longer than an
	// overload does to pass.
	catchUpPause = time.Second
	// lagTime is how long a question waits for the ledger to reach a block that the node knows to be final. That usually
	// takes one sync of the disk.
	lagTime = 2 * time.Second
	// feedLife is how long an observer's stream lasts. Ending it frees the place of an observer that has vanished, and
	// gives others a turn.
	feedLife = 3 * time.Minute
	// feedBurst is how far a feed may run ahead of its rate: enough to send an ordinary block at once.
	feedBurst = 500 * time.Millisecond
	// refusalTime is how long an observer whose credential is refused keeps its slot among maxAdmitting.
	refusalTime = 100 * time.Millisecond
	// maxReadCharge is the most time that a feed is charged for one read of the disk. Otherwise, if the
	// relay's process were paused during a read, the observer would be made to wait for that too.
	maxReadCharge = 100 * time.Millisecond
	// forkPause is the least time between two proofs of a fork from one member's observers. A false one can take a second to refute.
	forkPause = time.Minute
)

// What all callers together may have in progress. Each is shared by a limiter.
const (
	// maxConnections is low because a connection can hold 110 KiB of buffers with no request at all.
	maxConnections = 1024
	// Streams, other calls and requests for web pages are bounded apart, so that none starves the others.
	maxStreams = 1024
	maxCalls   = 512
	maxPages   = 64
	// maxHeldBytes bounds the requests being read or worked on, and the answers being
	// made or sent. It counts them as protobuf, and in memory they take a few times that.
	maxHeldBytes = 64 << 20
	// pettyBytes is how much one call or message may hold even when maxHeldBytes are taken.
	pettyBytes = 8 << 10
	// itemBytes is counted for each instruction or ref of a request, however short, for
	// its decoded form and its status.
	itemBytes = 256
)

// What callers may make the node hold outside the limiters: see backlog.go.
const (
	// maxBacklog is for all callers together. It is in places, each of which stands for placeBytes.
	maxBacklog, placeBytes = 2048, 32 << 10
	// handshakeGrowth is how many times its size the worst handshake takes once it is parsed.
	handshakeGrowth = 25
	// An unfinished head of HTTP/1.1 that is longer than ordinaryHeadBytes takes as many places as the worst one needs.
	ordinaryHeadBytes, headPlaces = 1 << 10, 8
	// maxHandshakeBytes is how much of a handshake is read. A browser's takes about 2 KiB, or twice that if it has to
	// try again.
	maxHandshakeBytes = 6 << 10
	// maxUncounted bounds one connection's requests that no limiter counts. Each takes up to 40 KiB.
	maxUncounted = 2
	// maxFramesMeanwhile is how many frames are read during one write. The next write has room to answer them all, so
	// answers to pings never pile up. net/http would queue 10,000, in most of a megabyte.
	maxFramesMeanwhile = 128
)

// What callers' work costs and earns: see budget.go.
const (
	instalment = time.Millisecond
	// budgetBurst is how much is paid at once after a quiet time.
	budgetBurst = 250 * time.Millisecond
	// overdraft is enough for a new connection to prove a member without waiting again.
	overdraft = 8 * time.Millisecond
	// maxCredit bounds what one connection can have earned and not spent.
	maxCredit = 100 * time.Millisecond

	handshakePrice = 3 * time.Millisecond
	// socketPrice is for each read or write, and bytePrice for each byte that arrives or that answers a call.
	socketPrice, bytePrice = 40 * time.Microsecond, 32 * time.Nanosecond
	// requestPrice is for each request, messagePrice for each of a Settle stream, and framePrice for any other frame.
	requestPrice, messagePrice, framePrice = 400 * time.Microsecond, 100 * time.Microsecond, 40 * time.Microsecond
	// pagePrice is added for a route outside the schema, and refusalPrice for a call that fails once it has a place.
	pagePrice, refusalPrice = 2 * time.Millisecond, 4 * time.Millisecond
	// These are for an envelope that is rejected, and for one that is pending or final already. If its signatures are at
	// fault, each costs rejectionPrice.
	rejectionPrice, repeatPrice = time.Millisecond, 50 * time.Microsecond
	// lookUpPrice is added for each instruction of a member's that is not new.
	lookUpPrice = 12 * time.Microsecond
	// A submission with anything new earns submissionWage, and instructionWage for each new instruction.
	submissionWage, instructionWage = 2 * time.Millisecond, 20 * time.Microsecond
	// maxOnTrust is how many envelopes are checked at once for a caller that has neither proved a member nor paid.
	maxOnTrust = 8
)

// Waiting for outcomes.
const (
	// maxAwaited bounds the instructions that waiting calls are about, all together. Each is looked up again after
	// every final block.
	maxAwaited = 16384
	// maxWaitingCalls bounds the calls that wait for outcomes, which leaves room for calls that don't wait.
	maxWaitingCalls = maxCalls / 2
	// maxWatches bounds the instructions that this node knows to be pending, at about 250 bytes each. An envelope counts
	// for at least one in every watchedBytes.
	maxWatches, watchedBytes = 1 << 20, 256
	// maxWatchesOfOne bounds the watches for one member, and maxCommonWatches those that are charged to no member: see
	// watchIndex.hasRoomFor.
	maxWatchesOfOne, maxCommonWatches = maxWatches / 4, maxWatches / 32
	// maxFollowers bounds the open instructions whose endings sessions wait for, at about 150 bytes each.
	// maxFollowersOfOne is the bound for one sender, and lets two desks each follow all that the sender may have open.
	// maxFollowersOfName is the bound for one instruction.
	maxFollowers, maxFollowersOfOne, maxFollowersOfName = 1 << 21, 1 << 18, 8
	// followersSweptPerBlock is how many names are looked at after each block, for followers whose
	// sessions have ended. It takes about a millisecond.
	followersSweptPerBlock = 8192
	// A watch is forgotten after watchLife heights, since an instruction can fail to get any outcome, say if its
	// signer's key is replaced. Clients resend far sooner.
	watchLife = 128
	// namesHeights is for how many heights, at least, an instruction that is not watched counts as pending.
	namesHeights = 8
	// usualWait is how many heights nearly every instruction is answered within. Until then dropBarred spends no time on it.
	usualWait = 2
)

// Limits on one request.
const (
	maxHeaderBytes  = 8 << 10
	maxHeaderFields = 100
	maxRequestBytes = 1 << 20
	// maxRequestItems bounds its refs or envelopes, and maxRequestInstructions what the envelopes hold together.
	maxRequestItems, maxRequestInstructions = 1024, instruction.MaxEnvelopeCount
	// These bound the elements of a request, which are counted before it is decoded. An empty element takes 2 bytes on
	// the wire and 24 in memory, so the limit on bytes is not enough. In JSON we count commas instead, and allow for
	// refs that are all commas.
	maxFields = 2 * maxRequestItems
	maxCommas = maxFields + maxRequestItems*instruction.MaxRefLength
	// maxUnreadBytes is HTTP/2's window: what a connection may send that no handler has
	// read yet. Over a round trip of 100 ms it carries 55,000 instructions a second, and the largest envelope at once.
	maxUnreadBytes = 512 << 10
	// maxFrameBytes is the least that HTTP/2 allows. Each connection keeps a buffer of it.
	maxFrameBytes = 16 << 10
)

// Limits on one answer, or on one message of a stream.
const (
	// maxGRPCBytes is the largest message that gRPC's libraries take by default.
	maxGRPCBytes = 4 << 20

	positionsPerPage = 8192
	tradesPerPage    = 2048
	evidencePerPage  = 256
	blocksPerPage    = 256
	handoversPerPage = 256
	// A page of open trades that is larger on request ends once its bodies have maxTradesBytes, or tradesPerPage have been
	// looked through maxTradesReads times.
	maxTradesBytes, maxTradesReads = 1536 << 10, 64
	// maxPageBytes ends a page of blocks or handovers early, since one proof can have megabytes.
	maxPageBytes = 512 << 10
	// receiptsPerMessage splits a block's receipts into messages. So a desk can verify the first receipts while the
	// rest are on their way, and acknowledgements can be sent in between.
	receiptsPerMessage = 512
	// sharedProofBytes does the same for receipts that share a proof, by the size of their leaves.
	sharedProofBytes = 128 << 10
	// A read of a tail gets up to tailPages, of half a megabyte each, if it starts in a block that is still in memory.
	tailPages = 32
)

// What observers may cost a relay. A member can permit any number of observers, so the limits that end in OfOne apply
// to all of one member's observers together.
const (
	maxFeeds, maxFeedsOfOne = 64, 4
	// resumableHeights is how far behind an observer may be, and still get the blocks up to the one that ended its permit.
	// That is about feedLife, for which a stream that was open then may still be read.
	resumableHeights = 180
	// maxAdmitting bounds the observers whose credentials are checked at once. An observer that is refused keeps its
	// slot for refusalTime, so forged credentials cost a relay at most 16 / 100 ms = 160 checks a second.
	maxAdmitting = 16
	// The rates are in bytes a second. At 3,000 transfers a second the chain grows by 0.43 MiB a second. So all
	// maxFeeds observers can follow it together, and one member's observers can catch up 18 times as fast as it grows.
	feedRate, feedRateOfOne = 32 << 20, 8 << 20
	// messageCost is charged, as bytes, for the work of sending any message, and openingCost for that of admitting an
	// observer.
	messageCost, openingCost = 16 << 10, 256 << 10
	// readingCost is the bytes that a second of reading the disk counts for. It is four times feedRate, so observers
	// use the disk for a quarter of the time at most.
	readingCost = 4 * feedRate
	// feedMessageBytes is the size at which a message is full, and takes no more batches.
	feedMessageBytes = 256 << 10
)

// How far the reader of a stream may fall behind before it loses the stream.
const (
	// maxReports is for WatchBlocks.
	maxReports = 256
	// maxUnsentBlocks is for Settle, which keeps each block's outcomes in memory until
	// it has sent them. Sessions share the blocks, so this bounds all of them together.
	maxUnsentBlocks = 64
	// maxReads is for Settle too: a client has one read of a tail under way for each key.
	maxReads, maxTokenBytes = 4096, 256
	// maxNotices is for Settle too, and bounds all the news that waits to be sent. It is large because after a stall,
	// the pool may report very many submissions as replicated in one go.
	maxNotices = 1 << 16
)
