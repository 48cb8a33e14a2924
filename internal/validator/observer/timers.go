package observer

import "time"

// Every timer of the package.
const (
	// greetingTime is how long a relay has to connect and send its first message: four round trips of 160 ms, and slack.
	greetingTime = 1500 * time.Millisecond
	// handoverTime is how long a validator has to send the handovers that are lacking. What has come by then is kept.
	handoverTime = 5 * time.Second
	// lagMargin is how much longer than a block interval a relay may take over the next block.
	// Heights that need emergency mode take about that much longer.
	lagMargin = 2 * time.Second
	// maxPatienceFactor bounds how far that wait grows while no block gets through.
	maxPatienceFactor = 4
	// A stream ends after between one and two of streamLife, so that no choice of relays lasts.
	streamLife = time.Minute
	// redialPause follows every stream, so that a search among relays that refuse is not a flood.
	redialPause = 100 * time.Millisecond
	// secondChancePause is added once every relay has failed, as in a stall or when the permit has lapsed.
	secondChancePause = 500 * time.Millisecond
	// liarRest is how long a relay is left alone that has sent something provably false.
	liarRest = 10 * time.Minute

	// stallMargin is how much longer than two block intervals there may be no new block before that is called a stall.
	stallMargin = 2 * time.Second
	// staleAge is how old its newest block may be before an observer that knows of newer ones says that it is catching up.
	staleAge = 15 * time.Second

	// tellInterval is how often the ledger node is told how things stand, if no block comes.
	tellInterval = 250 * time.Millisecond
	// repairInterval is how often the gaps in the history are looked at.
	repairInterval = time.Second
)
