package mempool

import (
	"math"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// The timers. None of them judges a peer, and none decides what is safe.
const (
	// cutSpacing is the mean time between a relay's batches, while few relays are making any.
	// Shorter would cost packets; longer would leave more to resend when the relay fails.
	cutSpacing = 250 * time.Millisecond
	// aimMargin is how early the last batch should reach the proposer, which has yet to
	// check it, and may think that the height opens a little sooner.
	aimMargin = 30 * time.Millisecond
	// gatherTime is the longest that a batch waits for others to be checked with.
	gatherTime = 25 * time.Millisecond
	// inventoryInterval is how often a relay lists the batches that it wants others to have,
	// unless a new batch makes it do so sooner.
	inventoryInterval = 500 * time.Millisecond
	// windowTime is how much work relays let wait for a block. It must cover a block interval and a little
	// more, or the window would hold back relays that can keep up.
	windowTime = 5 * time.Second
	// oddsInterval is how often a relay changes its odds of taking a submission: see lottery.go. It is time enough for what
	// the others have taken to be cut and to arrive.
	oddsInterval = time.Second
	// speedHalfLife is how much of some work it takes for a measurement of its speed to count half.
	speedHalfLife = 500 * time.Millisecond
	// maxMeasured is the longest that one job is believed to have taken. The process may have been paused.
	maxMeasured = 2 * time.Second
	// forwardTime is how much later than here a batch may reach another relay of the region, through another forwarder.
	// After that, a forwarder lists it for recentTime, in which a relay gets at least one bundle from a busy network.
	forwardTime, recentTime = 150 * time.Millisecond, 600 * time.Millisecond
	// excuseTime is how long a relay is spared from forwarding, after it has connected or been found behind.
	excuseTime = 30 * time.Second
	// standbyPingInterval is how long a relay that is next in turn as a forwarder may be silent before it is pinged.
	standbyPingInterval = time.Second
	// minRequestGap spaces out the requests for a batch that many relays list at once.
	// It is far below a round trip, so one that lists a batch and withholds it delays nobody.
	minRequestGap = 20 * time.Millisecond
	// maxRequestGap is the time between requests for one batch once the limit on repeats is used up: see requests.go.
	maxRequestGap = time.Second
	// replicationTime is ample for a batch to reach the proposer. One that came later than
	// this before a block's time was not passed over by that block.
	replicationTime = 400 * time.Millisecond
	// longestRoundTrip is between the regions that are furthest apart.
	longestRoundTrip = 160 * time.Millisecond
	// minFetchWait covers a round trip between regions. The wait before a block's batches
	// are asked for again doubles from it up to maxFetchWait, or congestion would feed itself.
	minFetchWait, maxFetchWait = 200 * time.Millisecond, 2 * time.Second
	// congestionPoll is how often the kernel is asked about the links, at most.
	congestionPoll = 250 * time.Millisecond
	// After a slow batch, the room in a cut doubles in paceDoubling, and has no limit after paceLifetime: see pace.go.
	paceDoubling, paceLifetime = 3 * time.Second, 15 * time.Second
	// These bound the time between requests for one batch while the links are congested.
	leastCongestedGap, mostCongestedGap = 2 * time.Second, 8 * time.Second
	// quickTurnaround is the longest that a trivial job takes on a relay with processor time to spare.
	quickTurnaround = 20 * time.Millisecond
	// catchUpPoll is how soon checks and fetches go on once catching up has ended, or is stuck.
	catchUpPoll = 50 * time.Millisecond
	// requestLifetime is how long a request waits for a batch to arrive here. The asker has gone elsewhere by then.
	requestLifetime = maxFetchWait
	// answerTime is how long an answer is awaited at least. It is far above what the queues on its way can add up to.
	answerTime = 30 * time.Second
	// roundTime is the least that a round lasts. Batches age in rounds, and a round ends with a final
	// block, so nothing expires during a stall, nor all at once when many blocks become final together.
	roundTime = time.Second
	// maxWasteTime is the longest that a relay stays wasteful once it has stopped sending replays: see lanes.go.
	maxWasteTime = 30 * time.Second
	// warningInterval is how often a relay is told that it is wasteful.
	warningInterval = time.Second
	// stopGrace is ample for a relay to hear that it must stop, and for what it had sent by then to be read.
	stopGrace = time.Second
	// queryInterval is how often a relay whose tab is full asks whether it still is, if it has something to send.
	queryInterval = 250 * time.Millisecond
	// maxUnread is the longest that a relay's link is left unread for one message.
	maxUnread = 2 * time.Second
	// stallTime without a final block makes a relay turn submissions away, so that a stall
	// of any length leaves the relays no more than this much traffic to work off.
	stallTime = 30 * time.Second
)

// limits are the bounds that follow from the parameters. blockBatches is the most batches in a block. The others are
// in bytes of load (see Batch.Load), and block is the most load in a block.
type limits struct {
	blockBatches, block int
	// minWindow and maxWindow bound what honest relays together let wait for a block: see admission.go.
	minWindow, maxWindow int
	// intake bounds the waiting batches that a relay takes from others unasked. It is well above the window, which
	// relays overshoot when a flood begins everywhere at once.
	intake int
	// reserve is the room that each quota always has, even when the intake is used up.
	reserve int
	// relaysStake is what lanes are shares of.
	relaysStake uint64
	// interval and clockTolerance bound a block's time: see dating.go.
	interval, clockTolerance time.Duration
}

func newLimits(network *chain.Network) limits {
	block := int(network.Parameters.MaxBlockBytes)
	l := limits{blockBatches: int(network.Parameters.MaxBlockBatches), block: block, minWindow: max(block/16, MaxSize), maxWindow: 3 * block, intake: 12 * block}
	l.reserve = 2 * l.intake / max(len(network.Relays()), 32)
	l.relaysStake = network.Table.Sum(stake.SetOf(network.Relays()...))
	l.interval, l.clockTolerance = network.Parameters.BlockInterval.Duration(), network.Parameters.ClockTolerance.Duration()
	return l
}

// limitsIn returns the limits under a block's electorate, so that every relay judges the block alike, even just as
// the parameters change. A relay that lacks that electorate's handovers gets the widest limits. It can't vote yet
// anyway, and must not decide that a block which it once ratified is too large.
func (p *Pool) limitsIn(electorate chain.Electorate) limits {
	if network, err := p.config.Network.For(electorate); err == nil {
		return newLimits(network)
	}
	return limits{blockBatches: genesis.MaxBlockBatchesLimit, block: math.MaxInt32}
}

// cost is the part of a block that a batch uses up, by its load or by its place in the list.
func (l limits) cost(b *Batch) int { return max(b.Load, l.block/l.blockBatches) }

// capacity is the most load that a block can have, by either of its limits.
func (l limits) capacity() float64 { return float64(min(l.block, l.blockBatches*MaxSize)) }
