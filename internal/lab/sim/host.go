package sim

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

const (
	// executionTime is the least that a block takes, and half the most.
	executionTime = 40 * time.Millisecond
	// watchEvery is how often a node asks whether it should catch up or announce its nonce.
	watchEvery = time.Second
	// catchUpTime is the longest that fetching and applying final blocks takes.
	catchUpTime = 2 * time.Second
	// refetchWait is how long a peer that doesn't answer is waited for.
	refetchWait = 250 * time.Millisecond
)

// host is the part of a process that stands in for the pool, the ledger and
// catching up. Its methods are on process.
type host struct {
	final     chain.FinalBlock
	finalHash chain.Hash
	branch    []*chain.Block
	// executed gives the height of each executed block above the final one.
	executed  map[chain.Hash]uint64
	executing bool
	wakeAt    time.Duration
	// fetching gives the highest height for which each batch is being asked for.
	fetching map[*batch]uint64
	// oldest is the first batch that may not be final here.
	oldest int

	// nonce is the batch that carries this process's nonce.
	nonce *batch
	// safeFrom is the height from which the nonce lets it sign, once that is ratified.
	safeFrom uint64
	// stuckAt is the final height at the last watch, plus one, if more was sealed then.
	stuckAt uint64
}

func newHost(final chain.FinalBlock) host {
	return host{final: final, finalHash: final.Hash(), executed: map[chain.Hash]uint64{}, fetching: map[*batch]uint64{}}
}

// resultsOf stands in for executing a block.
func resultsOf(block chain.Hash) chain.Results { return chain.Results{Outcomes: block, State: block} }

func (p *process) Results(block chain.Hash) (chain.Results, bool) {
	if _, executed := p.executed[block]; !executed && block != p.finalHash {
		return chain.Results{}, false
	}
	return resultsOf(block), true
}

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
	case invalid && p.relay && p.honest(): // Leaves check no signatures.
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

func (p *process) Censors(candidate *chain.Block, branch []*chain.Block, heldBefore time.Time) bool {
	return p.honest() && len(candidate.Batches) < int(p.world.parameters.MaxBlockBatches) &&
		len(p.waiting(heldBefore.Sub(epoch)-p.skew, append(slices.Clip(branch), candidate)...)) > 0
}

// fetch gets a block's batches that aren't on their way: from one peer, and then
// from relays at random until the block's height is final.
func (p *process) fetch(block *chain.Block, from *machine) {
	p.world.judge.learn(block)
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
		p.fetchBatch(b, w.anyRelay(), height)
	})
}

func (w *world) anyRelay() *machine { return w.machines[pick(w.random, w.network.Relays()...)] }

// follow takes a new branch to execute.
func (p *process) follow(branch []*chain.Block) {
	p.branch = branch
	for _, block := range branch {
		p.seekNonce(block)
	}
	p.execute()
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
		p.after(executionTime+p.world.upTo(executionTime)+p.world.extraExecution, func() {
			p.executing, p.executed[hash] = false, block.Height
			p.execute()
			p.tick()
		})
	}
}

func (p *process) finalize(final chain.FinalBlock) {
	from := p.final.Height
	p.final, p.finalHash, p.disk.final = final, final.Hash(), final
	p.disk.forget()
	for hash, height := range p.executed {
		if height <= final.Height {
			delete(p.executed, hash)
		}
	}
	if p.honest() {
		p.world.confirm(from, final.Height)
	}
}

func (p *process) seekNonce(block *chain.Block) {
	if p.safeFrom == 0 && p.nonce != nil && slices.Contains(block.Batches, p.nonce.digest()) {
		p.safeFrom = block.Height + 2
		p.after(0, func() { p.carryOut(p.core.NonceRatified(p.clock(), block.Height)) })
	}
}

// watch does a node's chores: catching up, announcing its nonce, and asking for
// batches that it has missed.
func (p *process) watch() {
	w := p.world
	p.after(watchEvery, p.watch)
	status := p.core.Status()
	lagging := status.Sealed > status.Final+1
	if status.Behind || lagging && p.stuckAt == status.Final+1 {
		p.catchUp(w.anyRelay())
		return
	}
	if p.stuckAt = 0; lagging {
		p.stuckAt = status.Final + 1
	}
	if p.safeFrom == 0 && (p.nonce == nil || p.nonce.finalBy(p.final.Height)) && status.Connected {
		p.nonce = w.desks.filling
	}
	for _, b := range p.unsettled() {
		if b.submittedAt+resubmitAfter < w.now && !b.planted && !b.finalBy(p.final.Height) {
			p.fetchBatch(b, w.anyRelay(), p.final.Height+1)
		}
	}
}

func (p *process) catchUp(from *machine) {
	w, final := p.world, from.disk.final
	if final.Height <= p.final.Height || !w.answers(p.machine, from) {
		return
	}
	p.after(w.upTo(catchUpTime), func() {
		if final.Height > p.final.Height {
			w.note("%v catches up from height %d to %d", p, p.final.Height, final.Height)
			p.finalize(final)
			p.execute()
			p.carryOut(p.core.CaughtUp(p.clock(), final))
		}
	})
}
