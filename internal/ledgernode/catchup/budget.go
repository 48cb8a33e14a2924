package catchup

import (
	"time"

	"golang.org/x/time/rate"
)

// A budget limits work whose size in bytes is known only once it is done.
type budget struct {
	limiter *rate.Limiter
	// freeAt is when the work so far will have been paid for.
	freeAt time.Time
}

// newBudget takes the bytes for a second, and for how long they can be saved up.
func newBudget(bytes int, saved time.Duration) budget {
	return budget{limiter: rate.NewLimiter(rate.Limit(bytes), int(float64(bytes)*saved.Seconds()))}
}

func (b *budget) isSpent(now time.Time) bool { return now.Before(b.freeAt) }

func (b *budget) charge(now time.Time, bytes int) {
	for most := b.limiter.Burst(); bytes > 0; bytes -= most {
		b.freeAt = now.Add(b.limiter.ReserveN(now, min(bytes, most)).DelayFrom(now))
	}
}
