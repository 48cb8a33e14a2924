package clocks

import (
	"fmt"
	"sync"
	"time"
)

// A Steady gives a node a clock that doesn't jump, and says when that clock can't be trusted.
//
// A block may be dated as late as its voters' clocks allow, and the chain's time never goes back. So if a time source
// that most validators share were two days fast for one moment, every instruction would expire for two days. And one
// that showed a needed validator another date would have it refuse every block.
//
// A running process can see such a jump, since the machine's monotonic clock doesn't move with its wall clock. It then
// counts on from the last time before the jump. But a jump may also be a wrong clock being put right, and a node that
// kept to the old time would then be wrong for good. So it takes the new time in four cases:
//
//   - No final block has ever fitted the old time, as when a machine sets its clock just after the node has started.
//   - The machine was suspended, which stops the monotonic clock.
//   - A final block is ahead of the old time, and nearer the new. One that is behind shows nothing: it may just be old.
//   - The jump has lasted. If a quorum's clocks were wrong together, the chain fits their old time for ever.
//
// Until then either time may be right. So consensus reads the machine's clock too, and refuses a block of a day that
// has ended by either.

// The timers.
const (
	// maxStep is the largest jump that is followed at once. It is the default clock tolerance.
	maxStep = 2 * time.Second
	// leastDoubt is how long a larger jump must last to be followed. One forward must also last as long as it is large,
	// since the chain's time can't be taken back. So clocks that were wrong for an hour cost at most an hour.
	leastDoubt = 5 * time.Minute
	// usualAge is the oldest that a block is when it becomes final, while the chain keeps its promise.
	usualAge = 10 * time.Second
	// farAge is an age that takes more than a slow network to explain. The first blocks after a stall are older, so it
	// counts only once every block has been that old for usualAge.
	farAge = 30 * time.Second
)

// A Steady is safe for concurrent use.
type Steady struct {
	read func() time.Time
	// suspended returns how long the machine has been suspended in all.
	suspended func() time.Duration

	mutex sync.Mutex
	// anchor is the last reading of the machine's clock that was believed.
	anchor time.Time
	// borneOut is set once a final block has fitted this clock.
	borneOut bool
	// jumpedAt is when the present jump was first seen, or zero. slept is what suspended returned last.
	jumpedAt time.Time
	slept    time.Duration
	// finalAt is when the last five blocks became final.
	finalAt []time.Time
	// lead is how far the last final block was dated ahead of this clock, and far is set if that is too far, either way.
	lead time.Duration
	far  bool
	// oldSince is when final blocks began to be older than farAge, or zero.
	oldSince time.Time
}

// NewSteady returns a clock that starts at the machine's time. Times from read must have a monotonic reading, as those of
// time.Now do, or no jump can be seen.
func NewSteady(read func() time.Time, suspended func() time.Duration) *Steady {
	return &Steady{read: read, suspended: suspended, anchor: read(), slept: suspended()}
}

// Now returns the machine's time, less any jump that is still in doubt.
func (c *Steady) Now() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, _ := c.look()
	return now
}

// look returns the steady time, and how far the machine's clock has jumped from it.
func (c *Steady) look() (now time.Time, jump time.Duration) {
	machine := c.read()
	now = c.anchor.Add(machine.Sub(c.anchor))
	if jump = machine.Round(0).Sub(now); jump.Abs() > maxStep && c.doubts(jump, now) {
		return now, jump
	}
	c.anchor, c.jumpedAt = machine, time.Time{}
	return machine, 0
}

func (c *Steady) doubts(jump time.Duration, now time.Time) bool {
	if c.jumpedAt.IsZero() {
		c.jumpedAt = now
	}
	before := c.slept
	c.slept = c.suspended()
	woke := 0 < jump && jump <= c.slept-before+maxStep
	// A time that is taken only because it has lasted has yet to be borne out, so it can still be put right at once.
	c.borneOut = c.borneOut && now.Sub(c.jumpedAt) < max(leastDoubt, jump)
	return c.borneOut && !woke
}

// Compare takes the time of a block that has just become final. tolerated is how far ahead of a right clock that may be.
func (c *Steady) Compare(dated time.Time, tolerated time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, jump := c.look()
	c.lead = dated.Sub(now)
	if c.lead > tolerated && (c.lead-jump).Abs() < c.lead {
		c.anchor, c.lead = c.read(), c.lead-jump
	}
	c.borneOut = c.borneOut || -usualAge <= c.lead && c.lead <= tolerated
	// A block is also old if it has been slow to become final, but then so have the last two pairs.
	c.finalAt = append(c.finalAt[max(len(c.finalAt)-4, 0):], now)
	if delay := max(now.Sub(c.finalAt[0])-2*tolerated, 0); c.lead >= -farAge-delay {
		c.oldSince = time.Time{}
	} else if c.oldSince.IsZero() {
		c.oldSince = now
	}
	c.far = c.lead > tolerated || !c.oldSince.IsZero() && now.Sub(c.oldSince) >= usualAge
}

// Jump says in words how the machine's clock has jumped, or is empty if the node goes by that clock.
func (c *Steady) Jump() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, jump := c.look()
	if jump == 0 {
		return ""
	}
	return fmt.Sprintf("the machine's clock has jumped %s, and this node keeps to the old time: set the clock right, or restart the node if it is right now",
		inWords(jump, "forward", "back"))
}

// Gap says in words how far the chain's time is from this clock, or is empty if they are near.
func (c *Steady) Gap() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.far {
		return ""
	}
	return fmt.Sprintf("the chain's time is %s this node's clock, so one of them is wrong", inWords(c.lead, "ahead of", "behind"))
}

func inWords(offset time.Duration, positive, negative string) string {
	if offset < 0 {
		positive = negative
	}
	return fmt.Sprint(offset.Abs().Round(time.Second), " ", positive)
}
