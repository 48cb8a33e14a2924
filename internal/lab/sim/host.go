package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// leastExecution is the least that a block of transfers takes, and half the most.
	leastExecution = 40 * time.Millisecond
	// watchEvery is how often a node asks whether it should catch up.
	watchEvery = time.Second
	// catchUpTime is the longest that fetching and applying final blocks takes.
	catchUpTime = 2 * time.Second
	// askAtOnce is how many relays the pool asks for a batch when the first has failed it.
	askAtOnce = 2
	// spreadTime is what the pool allows for a batch to reach the proposer.
	spreadTime = 400 * time.Millisecond
	// overdueGrace is what it allows for a batch that was passed over to reach a proposer that is secret, and so is not told directly.
	overdueGrace = 700 * time.Millisecond
	// refetchWait is how long a peer that doesn't answer is waited for.
	refetchWait = 250 * time.Millisecond
)

// host is the part of a relay's process that stands in for the pool, the ledger and
// catching up. Its methods are on process.
type host struct {
	final     chain.FinalBlock
	finalHash chain.Hash
	branch    []*chain.Block
	// executed gives the height of each executed block above the final one.
	executed  map[chain.Hash]uint64
	executing bool
	// took is how long the last closing block and the last block of transfers took to execute, by the height's parity.
	took   [2]time.Duration
	wakeAt time.Duration
	// fetching gives the highest height for which each batch is being asked for.
	fetching map[*batch]uint64
	// oldest is the first batch that may not be final here.
	oldest int
	// passes are those of the blocks up to height counted, which was ratified at countedAt.
	passes    []pass
	counted   uint64
	countedAt time.Duration

	// stuckAt is the final height at the last watch, plus one, if more was sealed then.
	stuckAt uint64
}

func newHost(final chain.FinalBlock) host {
	return host{final: final, finalHash: final.Hash(), executed: map[chain.Hash]uint64{}, fetching: map[*batch]uint64{}}
}

func (p *process) Results(block chain.Hash) (chain.Results, bool) {
	if _, executed := p.executed[block]; !executed && block != p.finalHash {
		return chain.Results{}, false
	}
	return p.world.resultsOf(block), true
}

func (p *process) ExecutionTime() time.Duration { return p.took[0] + p.took[1] }

func (p *process) Holds(block *chain.Block) chain.Holding {
	var last time.Duration
	invalid := false
	for _, digest := range block.Batches {
		b := p.world.desks.find(digest)
		if b == nil {
			return chain.Missing
		}
		last, invalid = max(last, b.arrival(p.machine)), invalid || b.invalid
	}
	switch {
	case last > p.world.now:
		p.wake(last)
		return chain.Missing
	case invalid && p.honest():
		return chain.Invalid
	}
	return chain.Held
}

// wake tells the core, at the given time, that the host's answers have changed.
func (p *process) wake(at time.Duration) {
	if at == never || at == p.wakeAt {
		return
	}
	p.wakeAt = at
	p.after(at-p.world.now, func() {
		p.wakeAt = 0
		p.execute()
		p.tick()
	})
}

// waiting returns the valid batches that arrived before a time, and are in
// neither a final block nor one of these.
func (p *process) waiting(before time.Duration, blocks ...*chain.Block) (digests []chain.Hash) {
	desks := &p.world.desks
	desks.mark(blocks)
	for _, b := range p.unsettled() {
		if !b.invalid && !b.finalBy(p.final.Height) && !desks.marked(b) && b.arrival(p.machine) <= before {
			digests = append(digests, b.digest())
		}
	}
	return digests
}

func (p *process) unsettled() []*batch {
	batches := p.world.desks.batches
	for p.oldest < len(batches) && (batches[p.oldest].finalBy(p.final.Height) || batches[p.oldest].invalid) {
		p.oldest++
	}
	return batches[p.oldest:]
}

func (p *process) Select(branch []*chain.Block) []chain.Hash {
	if !p.honest() && p.conduct.censors {
		return nil
	}
	waiting := p.waiting(p.world.now, branch...)
	return waiting[:min(len(waiting), int(p.world.parameters.MaxBlockBatches))]
}

func (p *process) Full(block *chain.Block) bool {
	return len(block.Batches) >= int(p.world.parameters.MaxBlockBatches)
}

// Censors is the pool's rule. A batch is evidence against a proposer only once a block has passed
// it over, unless the candidate is empty. A full block is an excuse only if it is full of the desks' batches.
func (p *process) Censors(candidate *chain.Block, branch []*chain.Block, heldBefore time.Time) bool {
	before := heldBefore.Sub(dawn) - p.skew
	if len(candidate.Batches) > 0 && p.world.network.IsSequential(candidate.Iteration) {
		before = min(before, p.overdueBefore(before))
	} else if len(candidate.Batches) > 0 {
		before = min(before, p.overdueBefore(before-overdueGrace))
	}
	stuffed := slices.ContainsFunc(candidate.Batches, func(digest chain.Hash) bool { return p.world.desks.find(digest).planted })
	return p.honest() && (stuffed || !p.Full(candidate)) && len(p.waiting(before, append(slices.Clip(branch), candidate)...)) > 0
}

// A pass is a block of transfers that was ratified at some time, and should have had the batches from before another.
type pass struct{ at, owedBefore time.Duration }

// countPasses notes the branch's blocks that have just been ratified.
func (p *process) countPasses(branch []*chain.Block) {
	for _, block := range branch {
		if block.Height <= p.counted || block.Height > p.router.Status().Ratified {
			continue
		}
		if !chain.IsClosing(block.Height) {
			proposed := max(time.UnixMilli(int64(block.Time)).Sub(dawn)-p.skew, p.countedAt)
			p.passes = append(p.passes, pass{p.world.now, min(proposed, p.world.now) - spreadTime})
		}
		p.counted, p.countedAt = block.Height, p.world.now
	}
}

// overdueBefore returns when a batch must have come, to have been overdue by some time.
func (p *process) overdueBefore(by time.Duration) time.Duration {
	for _, pass := range slices.Backward(p.passes) {
		if pass.at < by {
			return pass.owedBefore
		}
	}
	return 0
}

// fetch gets a block's batches that aren't on their way: from one peer, and then
// from relays at random until the block's height is final.
func (p *process) fetch(block *chain.Block, from *machine) {
	for _, digest := range block.Batches {
		if b := p.world.desks.find(digest); b != nil {
			p.fetchBatch(b, from, block.Height)
		}
	}
}

func (p *process) fetchBatch(b *batch, from *machine, height uint64) {
	w := p.world
	if b.arrival(p.machine) != never || height <= p.final.Height {
		return
	}
	if p.fetching[b] != 0 {
		p.fetching[b] = max(p.fetching[b], height)
		return
	}
	if w.answers(p.machine, from) && b.servedBy(from, w.now) {
		b.arrives(p.machine, w.now+2*w.trip(p.machine, from))
		p.wake(b.arrival(p.machine))
		return
	}
	p.fetching[b] = height
	p.after(refetchWait, func() {
		height := p.fetching[b]
		delete(p.fetching, b)
		p.fetchBatch(b, w.likelyHolder(p, b), height)
	})
}

// likelyHolder asks a few relays drawn by stake, as the pool does, and returns one that answers if any does.
func (w *world) likelyHolder(p *process, b *batch) (holder *machine) {
	for range askAtOnce {
		var seed stake.Seed
		binary.BigEndian.PutUint64(seed[:], w.random.Uint64())
		holder = w.machines[w.network.Table.Draw(seed, w.network.Relays())]
		if w.changing && w.chance(0.5) {
			holder = p.anyRelay() // It may be only an earlier table's relays that have the batch.
		}
		if w.answers(p.machine, holder) && b.servedBy(holder, w.now) {
			break
		}
	}
	return holder
}

func (w *world) anyRelay() *machine { return w.machines[pick(w.random, w.network.Relays()...)] }

// follow takes a new branch to execute.
func (p *process) follow(branch []*chain.Block) {
	p.branch = branch
	p.countPasses(branch)
	p.execute()
}

// executionTime is next to nothing for an empty block.
func (w *world) executionTime(block *chain.Block) time.Duration {
	if len(block.Batches) == 0 {
		return step
	}
	return leastExecution + w.upTo(leastExecution) + w.extraExecution
}

// execute starts on the branch's next block, if its contents are here.
func (p *process) execute() {
	for _, block := range p.branch {
		if p.executing {
			return
		}
		hash := block.Hash()
		if _, executed := p.executed[hash]; executed || block.Height <= p.final.Height {
			continue
		}
		if p.Holds(block) == chain.Missing {
			return
		}
		p.executing = true
		took := p.world.executionTime(block)
		p.after(took, func() {
			p.world.apply(block, hash)
			p.executing, p.executed[hash], p.took[block.Height%2] = false, block.Height, took
			p.execute()
			p.tick()
		})
	}
}

func (p *process) finalize(final chain.FinalBlock) {
	p.final, p.finalHash, p.disk.final = final, final.Hash(), final
	p.disk.outlines = !p.relay
	p.disk.forget()
	for hash, height := range p.executed {
		if height <= final.Height {
			delete(p.executed, hash)
		}
	}
	if p.honest() && p.relay {
		p.world.confirm()
	}
}

// watch does a node's chores. A relay's are catching up, and asking for batches that it has missed.
func (p *process) watch() {
	w := p.world
	p.after(watchEvery, p.watch)
	if w.changing {
		p.after(0, p.consult)
	}
	if !p.relay {
		return
	}
	status := p.router.Status()
	lagging := status.Sealed > status.Final+1
	if status.Behind || lagging && p.stuckAt == status.Final+1 {
		p.catchUp()
		return
	}
	p.stuckAt = 0
	if lagging {
		p.stuckAt = status.Final + 1
	}
	for _, b := range p.unsettled() {
		if b.submittedAt+resubmitAfter < w.now && !b.planted && !b.finalBy(p.final.Height) {
			p.fetchBatch(b, p.anyRelay(), p.final.Height+1)
		}
	}
}

// catchUp asks every relay what it holds, as the real one does, and fetches from any that answers and is ahead.
func (p *process) catchUp() {
	w := p.world
	var sources []*machine
	for _, relay := range p.router.Status().Relays {
		if m := w.machines[relay]; m.disk.final.Height > p.final.Height && p.mayFetchFrom(m) {
			sources = append(sources, m)
		}
	}
	if len(sources) == 0 {
		return
	}
	final := pick(w.random, sources...).disk.final
	p.after(w.upTo(catchUpTime), func() {
		if p.relay && final.Height > p.final.Height {
			w.note("%v catches up from height %d to %d", p, p.final.Height, final.Height)
			p.finalize(final)
			p.execute()
			p.carryOut(p.router.CaughtUp(p.clock(), final))
		}
	})
}
