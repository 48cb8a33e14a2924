package mempool

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

const (
	// verificationSize is the load of waiting batches that is checked together. Each check pays for each key in it, which
	// for 180 members is as much as for 400 signatures.
	verificationSize = 4 * MaxSize
	// mostSignatures ends one sooner. More would gain little, and a forger could waste more.
	mostSignatures = 2000
	// verificationTime makes that less on a very slow machine, whose validator must not take one long check for a hang.
	verificationTime = 500 * time.Millisecond
	// maxVerifications bounds the checks under way, and so how long a batch that a vote needs waits behind others.
	maxVerifications = 4
	// gathering is how long a small check waits for more batches, unless a block needs it. A round of cuts comes from all
	// regions in that time.
	gathering = longestRoundTrip
	// fewToGather is how many relays must be busy for that to be worth the wait.
	fewToGather = 4
	// checkCost is about what one signature takes, for the simulator.
	checkCost = 15 * time.Microsecond
)

// A checker checks the signatures in other relays' batches. None is held until that has been done here, whoever has voted
// for it.
//
// It checks nothing while the relay is catching up. Nearly all that arrives meanwhile is final before the relay has caught
// up, and checking it would cost several times as much as replaying it.
type checker struct {
	*surroundings
	// turns numbers the batches that votes wait for, from 1. done gets the results, and the final height from before the
	// check.
	turns func() map[chain.Hash]int
	done  func(results []*check, finalBefore uint64)

	waiting     []*check
	waitingLoad int
	// verifications are the checks under way, and verifyingLoad is theirs.
	verifications, verifyingLoad int
	// gatherUntil is when the oldest that waits has waited long enough for others.
	gatherUntil time.Time
	// resumeAt is when to call start again, or zero if the end of a check will do that.
	resumeAt time.Time
	// restedAt is when checks were last put off for catching up. busySince is when there last were none to do.
	restedAt, busySince time.Time
	speed               speedometer
	// timedUpTo is the time up to which checking has been counted in speed.
	timedUpTo time.Time
}

// A check is one batch's. The job sets signedAt and fault.
type check struct {
	*heldBatch
	// depth is the load that was ahead of it in its lane, so that a flood is checked last.
	depth int
	// turn is what turns last gave it, or else the highest number.
	turn     int
	signedAt []int64
	fault    error
}

func (c *checker) add(h *heldBatch, depth int) {
	if c.uncheckedLoad() == 0 {
		c.busySince = c.now
	}
	if len(c.waiting) == 0 {
		c.gatherUntil = c.now.Add(gathering)
	}
	c.waiting, c.waitingLoad = append(c.waiting, &check{heldBatch: h, depth: depth}), c.waitingLoad+h.Load
}

func (c *checker) uncheckedLoad() int { return c.waitingLoad + c.verifyingLoad }

// hasLaggedFor reports whether batches have been queueing for so long without a break.
func (c *checker) hasLaggedFor(length time.Duration) bool {
	return c.uncheckedLoad() > 0 && c.now.Sub(c.busySince) > length
}

// drop forgets the batches that doomed picks, among those whose checks have not begun.
func (c *checker) drop(doomed func(*heldBatch) bool) {
	c.waiting = slices.DeleteFunc(c.waiting, func(waiting *check) bool {
		if !doomed(waiting.heldBatch) {
			return false
		}
		c.waitingLoad -= waiting.Load
		return true
	})
}

// hurry is start, without waiting for more batches.
func (c *checker) hurry() {
	c.gatherUntil = c.now
	c.start()
}

// start begins as many checks as it may.
func (c *checker) start() {
	if c.resumeAt = (time.Time{}); len(c.waiting) > 0 && c.CatchingUp(c.now) {
		c.resumeAt, c.restedAt = c.now.Add(catchUpPoll), c.now
		return
	}
	isAwaited := func(waiting *check) bool { return waiting.namedAt > 0 || waiting.isOffered }
	if len(c.waiting) > 0 && c.waitingLoad < verificationSize && c.now.Before(c.gatherUntil) && !slices.ContainsFunc(c.waiting, isAwaited) {
		c.resumeAt = c.gatherUntil
		return
	}
	if c.waitingLoad > MaxSize && c.hasRoom() {
		turns := c.turns()
		for _, waiting := range c.waiting {
			waiting.turn = cmp.Or(turns[waiting.Digest], math.MaxInt)
		}
		slices.SortStableFunc(c.waiting, func(a, b *check) int { return cmp.Or(cmp.Compare(a.turn, b.turn), cmp.Compare(a.depth, b.depth)) })
	}
	for len(c.waiting) > 0 && c.hasRoom() {
		count, load, signatures, enough := 0, 0, 0, min(verificationSize, max(verificationTime.Seconds()/c.speed.secondsPerByte(), 1))
		for ; count < len(c.waiting) && float64(load) < enough && signatures < mostSignatures; count++ {
			load, signatures = load+c.waiting[count].Load, signatures+c.waiting[count].Signatures()
		}
		checks := slices.Clone(c.waiting[:count])
		c.waiting, c.waitingLoad = slices.Delete(c.waiting, 0, count), c.waitingLoad-load
		c.verify(checks, load, signatures)
	}
}

// hasRoom reports whether another check may begin. A small one can grow while another is under way.
func (c *checker) hasRoom() bool {
	return c.verifications == 0 || c.verifications < maxVerifications && c.waitingLoad >= verificationSize
}

func (c *checker) verify(checks []*check, load, signatures int) {
	finalBefore, verifier := c.Final, c.Verifier
	c.verifyingLoad += load
	if c.verifications++; c.verifications == 1 {
		c.timedUpTo = c.now
	}
	c.Jobs.Start(job.Job{
		Lane: job.Check, Cost: time.Duration(signatures) * checkCost,
		Work: func() error {
			verifyTogether(checks, verifier)
			return nil
		},
		Done: func(now time.Time) {
			c.speed.add(load, now.Sub(c.timedUpTo))
			c.now, c.timedUpTo, c.verifications, c.verifyingLoad = now, now, c.verifications-1, c.verifyingLoad-load
			c.done(checks, finalBefore)
			c.start()
		},
	})
}

// verifyTogether runs off the loop.
func verifyTogether(checks []*check, verifier Verifier) {
	var readable []*check
	var toCheck [][]*instruction.Envelope
	for _, c := range checks {
		opened, err := c.Open()
		if c.fault = err; err == nil {
			readable, toCheck = append(readable, c), append(toCheck, opened)
		}
		for _, e := range opened {
			c.signedAt = append(c.signedAt, e.SignedAt)
		}
	}
	faults := instruction.FindFaults(len(toCheck), func(from, to int) error { return verifier.VerifyEnvelopes(slices.Concat(toCheck[from:to]...)...) })
	for i, c := range readable {
		c.fault = faults[i]
	}
}
