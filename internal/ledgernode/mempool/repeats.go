package mempool

import (
	"cmp"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// A relay can't tell a lost answer from one that it has yet to read, so it asks again. On an overloaded machine all answers
// are read late, and each candidate that names a batch would fetch another copy. That adds to the overload, which then
// outlasts its cause. So repeated requests share one ration, in which a large batch counts as several.
const (
	// repeatRate is in small batches a second, and repeatBurst is how many can be saved up.
	repeatRate, repeatBurst = 64, 192
	// smallAnswer is the bytes that one repeat pays for, and answerMemory about how many answers their usual size is a mean of.
	smallAnswer, answerMemory = 8 << 10, 32
	// Once the ration is spent, a batch is asked for after minRepeatGap. For large ones that grows with the time missing.
	minRepeatGap, maxRepeatGap = time.Second, 4 * time.Second
	// maxRemembered bounds the batches whose requests are remembered. It is several full blocks' worth.
	maxRemembered = 32 * maxDigests
)

type repeats struct {
	ration    *rate.Limiter
	asked     map[chain.Hash]asked
	usualSize int
}

type asked struct{ first, last time.Time }

func newRepeats() repeats {
	return repeats{ration: rate.NewLimiter(repeatRate, repeatBurst), asked: map[chain.Hash]asked{}}
}

// price is what one repeated request costs.
func (r *repeats) price() int { return 1 + r.usualSize/smallAnswer }

func (r *repeats) noteAnswer(b *Batch) {
	r.usualSize += (b.Size - r.usualSize) / answerMemory
	delete(r.asked, b.Digest)
}

// timeFor returns how much longer so many answers may take than small ones would.
func (r *repeats) timeFor(answers int) time.Duration {
	return time.Duration(answers*(r.price()-1)*smallAnswer) * time.Second / modestRate
}

// allow reports whether to ask for a batch now, and if so notes that. earned is what its block's fetch has to pay with,
// beside the ration.
func (r *repeats) allow(digest chain.Hash, now time.Time, leastGap time.Duration, earned *int) bool {
	before, gap := r.asked[digest], minRepeatGap
	if r.price() > 1 {
		gap = min(max(gap, before.last.Sub(before.first)), maxRepeatGap)
	}
	switch since := now.Sub(before.last); {
	case since < leastGap:
		return false
	case since >= gap, r.ration.AllowN(now, r.price()):
	case *earned >= r.price():
		*earned -= r.price()
	default:
		return false
	}
	if len(r.asked) >= maxRemembered {
		clear(r.asked)
	}
	r.asked[digest] = asked{cmp.Or(before.first, now), now}
	return true
}
