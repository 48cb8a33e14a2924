package mempool

import (
	"errors"
	"math"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// Every relay must check the signatures of every instruction in a batch, whether or not a block will take the batch
// soon. If more is batched than the relays can check, they spend their time on instructions that won't be in the next
// block, and little or nothing settles.
//
// So relays limit the load that waits for a block to what they can check and execute in a few seconds. This file
// calls that limit the window. A relay takes a submission only if the window has room, and then batches the whole
// submission at its next cut (see cut.go). Other submissions are refused before their signatures are looked at. A
// backlog therefore waits at the desks, where it costs nothing and keeps its order.
const (
	// deskRelays is about how many relays one member's desks use at once.
	deskRelays = 16
	// minBatchers is the fewest relays that roomFor assumes to be making batches at once.
	minBatchers = 4
	// calmBatchers is the most that it assumes while the window is under half full. Members are very uneven, so a relay
	// that has a large member's envelope is no sample of 200 others, and would refuse half of those with blocks to spare.
	// The price is that a flood which begins everywhere at once overshoots the window by more, though not the intake.
	calmBatchers = 64
	// maxOutstanding bounds the bytes of the envelopes that were submitted here and are in no final block yet.
	// Each time that an envelope is submitted, it counts for submissionOverhead more than its size.
	maxOutstanding     = 128 << 20
	submissionOverhead = 160
	// bodyOverhead is what each of its instructions adds: a slice, and perhaps a deadline.
	bodyOverhead = 32
)

// ErrOverloaded means that the relay can't take more instructions for now,
// because too many are waiting or because the chain has stalled.
var ErrOverloaded = errors.New("too many instructions are waiting for a block")

// A speedometer measures how long one kind of work takes for each byte of load. It goes by the clock, and so counts
// whatever else is competing for the processors. Time in which there is no such work doesn't count.
type speedometer struct {
	// load is the bytes that were dealt with, and seconds is how long they took. Both are halved for each
	// speedHalfLife of work, so that recent measurements count most.
	load, seconds float64
}

// newSpeedometer starts from a guess of the load in a second, which the first measurements outweigh.
func newSpeedometer(guess int) speedometer {
	const seconds = 0.05
	return speedometer{load: float64(guess) * seconds, seconds: seconds}
}

func (s *speedometer) add(load int, took time.Duration) {
	seconds := min(took, maxMeasured).Seconds()
	fade := math.Exp2(-seconds / speedHalfLife.Seconds())
	s.load, s.seconds = s.load*fade+float64(load), s.seconds*fade+seconds
}

// Executed tells the pool how long the ledger took to execute a block with these batches. That helps to size the
// window.
func (p *Pool) Executed(batches []*Batch, took time.Duration) {
	load := 0
	for _, batch := range batches {
		load += batch.Load
	}
	if load >= MaxSize { // The time of a smaller block says little about that of each instruction.
		p.executing.add(load, took)
	}
}

// speed is the load that this relay can check and execute in a second.
func (p *Pool) speed() float64 {
	return 1 / (p.checking.seconds/p.checking.load + p.executing.seconds/p.executing.load)
}

// window is the load that honest relays together let wait for a block.
func (p *Pool) window() int {
	return max(int(min(windowTime.Seconds()*p.speed(), float64(p.limits.maxWindow))), p.limits.minWindow)
}

// lines add up the load that waits for a block, in all and for each member. A member's sum is its line.
type lines struct {
	total    int
	byMember map[uint64]int
}

func newLines() lines { return lines{byMember: map[uint64]int{}} }

func (l *lines) add(member uint64, load int) {
	l.total += load
	l.byMember[member] += load
	if l.byMember[member] == 0 {
		delete(l.byMember, member)
	}
}

// Flooding reports whether Submit would refuse these envelopes with ErrOverloaded. It may be called before their
// signatures are checked. An envelope that the relay already has takes no room in the window, so a desk can send
// it again to get the receipt even when the window is full.
func (p *Pool) Flooding(envelopes []instruction.Sealed) bool {
	fresh, size := newLines(), 0
	for _, e := range envelopes {
		size += memoryFor(e)
		if !p.knows(p.held.key(e.Contents)) {
			fresh.add(e.Sender(), e.Load())
		}
	}
	stalled := p.now.Sub(p.chain.finalAt) >= max(stallTime, 5*p.blockInterval())
	if stalled || p.submissions.outstandingBytes+size > maxOutstanding || p.outrunsLinks(fresh) {
		return true
	}
	room := p.roomFor(fresh.total)
	for member, load := range fresh.byMember {
		if !p.isWithinShare(member, load, room.window) && !p.fitsIn(room, member, load) {
			p.submissions.lottery.refused = true
			return true
		}
	}
	return false
}

func memoryFor(e instruction.Sealed) int {
	return e.Size() + bodyOverhead*len(e.Bodies) + submissionOverhead
}

func (p *Pool) knows(k key) bool { return p.batchWith(k) != nil || p.submissions.outstanding[k] != nil }

// isWithinShare reports whether a member, with more load added, would still be within its weighted share of the
// window. Only 1/deskRelays of that share may wait in this relay's own queue and batches.
func (p *Pool) isWithinShare(member uint64, more, window int) bool {
	share, queued := p.shareOf(member, window), p.submissions.queued.byMember[member]+more
	return p.held.ownLines.byMember[member]+queued <= share/deskRelays && p.held.lines.byMember[member]+queued <= share
}

func (p *Pool) shareOf(member uint64, window int) int {
	return int(float64(window) * p.shares.weight(account{holder: member}) / p.shares.total)
}

// room is what a relay reckons to be left of the window, once the batches that are being made have arrived.
type room struct {
	window int
	free   float64
	// batchers is how many relays are assumed to be taking as much load as this relay, at the same
	// time.
	batchers float64
	// part is the fraction of a new submission's load that is counted: see lottery.
	part float64
}

func (p *Pool) roomFor(more int) room {
	all, known := &p.submissions, p.held.lines.total+p.intake.uncheckedBytes
	r := room{window: p.window(), batchers: float64(max(len(p.held.owned), minBatchers))}
	r.part = all.lottery.draw(p.now, p.random, known >= r.window/2)
	if p.held.owned[p.config.Self] == 0 {
		r.batchers = max(r.batchers, float64(len(p.others))/2) // A flood may be beginning everywhere at once.
	}
	if known < r.window/2 {
		r.batchers = min(r.batchers, calmBatchers)
	}
	own := p.held.waitingBytes[quota{source: p.config.Self}]
	if own+all.queued.total >= p.allowance()/2 || p.isHeldToLane() {
		return r // Other relays take only so much from this one, and half is kept for members within their shares.
	}
	// Faulty relays can fill the window with their batches. So a batcher counts at most half a window as used by
	// others, and can always take its part of the other half.
	waiting := min(float64(known), float64(r.window)/2+float64(own)*r.batchers)
	r.free = float64(r.window) - waiting - r.everywhere(all.queued.total, more)
	return r
}

func (r room) everywhere(queued, more int) float64 {
	return (float64(queued) + r.part*float64(more)) * r.batchers
}

// fitsIn reports whether a member that is over its share may add more load. Its waiting load must stay below the free
// room times its weight. This is the "dynamic threshold" by which a network switch shares its buffer: one member
// alone gets half of the window, ten get an eleventh each, and some room is always left.
func (p *Pool) fitsIn(r room, member uint64, more int) bool {
	line := float64(p.held.lines.byMember[member]) + r.everywhere(p.submissions.queued.byMember[member], more)
	return line < p.shares.weight(account{holder: member})*r.free
}
