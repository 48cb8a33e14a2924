package observer

import "time"

// Every timer of the package.
const (
	// greetingTime is how long a relay has to connect and send its first message: four round trips of 160 ms, and slack.
	greetingTime = 1500 * time.Millisecond
	// handoverTime is how long a validator has to send the handovers that are lacking. What has come by then is kept.
	// A survey ends once it has had no news for that long.
	handoverTime = 5 * time.Second
	// rivalStagger is how long the search for a rival handover waits for one call, before it makes the next as well.
	rivalStagger = 200 * time.Millisecond
	// ancestryTime is how long one relay may keep the others waiting while it sends old headers. Whole pages are kept.
	ancestryTime = 5 * time.Second
	// showTime is how long relays have to take the proof of a fork.
	showTime = 5 * time.Second
	// surveyPause is the pause before a survey calls a relay again, after a call that has failed.
	surveyPause = 200 * time.Millisecond
	// surveyLife is how long an observer that is behind relies on a survey.
	surveyLife = 5 * time.Minute
	// lagMargin is how much longer than a block interval a relay may take over the next block.
	// Heights that need emergency mode take about that much longer.
	lagMargin = 2 * time.Second
	// maxPatienceFactor bounds how many times longer the wait for the next block may grow while no block gets through.
	maxPatienceFactor = 4
	// streamLife bounds how long one relay is followed. Each stream ends after a random time between streamLife and
	// twice that, so an unlucky choice of relays doesn't last.
	streamLife = time.Minute
	// redialPause is the pause after every stream, so that an observer which all relays refuse doesn't flood them with
	// calls.
	redialPause = 100 * time.Millisecond
	// secondChancePause is a further pause before a relay that has failed is tried again. That happens once every relay
	// has failed, as in a stall or when the permit has lapsed.
	secondChancePause = 500 * time.Millisecond
	// doubtPatience is how long the streams that are under way have to bring a shorter proof than a relay has sent twice.
	doubtPatience = 5 * time.Second
	// liarRest is how long a relay is not used after it has sent something provably false.
	liarRest = 10 * time.Minute

	// stallMargin is how much longer than two block intervals there may be no new block before that is called a stall.
	stallMargin = 2 * time.Second
	// staleAge is how old an observer's newest block may be, while relays say that they have newer ones, before the
	// observer says that it is catching up.
	staleAge = 15 * time.Second

	// tellInterval is how often the ledger node is told how things stand, if no block comes.
	tellInterval = 250 * time.Millisecond
	// repairInterval is how often the gaps in the history are looked at.
	repairInterval = time.Second
)
