package mempool

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// pendingRounds is how long a batch is kept if no block takes it, which happens only in a flood. A
	// round is a second or more in which a block became final: see roundTime.
	pendingRounds = 16
	// strayRounds is the same for a batch that didn't come from its batcher. Most of those were fetched
	// for candidates that lost, and candidates can name far more than one relay may send.
	strayRounds = 4
	// spentRounds is the same for a batch with nothing fresh, such as one that a proposer has repacked.
	spentRounds = 2
	// finalHeights is how long a final batch stays in memory, for relays that lag.
	finalHeights = 2
	// writeCost is about what writing a batch takes, for the simulator.
	writeCost = 30 * time.Microsecond
)

// A stage is how far a batch has come. It goes back from ordered if its block is replaced.
type stage uint8

const (
	checking stage = iota // its signatures are being checked, so it doesn't count as held
	pending               // it waits for a block
	ordered               // a ratified block names it
	final                 // a final block names it
)

// A heldBatch is a signed batch in memory.
type heldBatch struct {
	*Batch
	// source is the relay that sent the batch, or signed the bundle that it came in. owner is the same relay if that
	// is also the batch's batcher, and otherwise nobody.
	source  stake.Index
	owner   stake.Index
	stage   stage
	keys    []key
	payers  []account
	items   []item
	charges []charge
	// answered marks the envelopes whose instructions all had an outcome, or could get none, when the batch was checked. It
	// is nil at first for a batch that was made here. askedAt is the final height as of which it holds: see verdicts.go.
	answered []bool
	askedAt  uint64
	// isClaimTrue is nil until the signature of its claim has been checked.
	isClaimTrue *bool
	// signedAt is nil until its instructions have been read: see lastSignedAt.
	signedAt *int64
	// spentBelow is an index below which hasNews has found every envelope spent. It is reset when the chain
	// changes.
	spentBelow int

	// replicated says that other relays have it. For this relay's own batches, that is set once enough
	// witnesses have acknowledged it.
	replicated bool
	witnesses  stake.Set

	// watched says that an envelope which a desk submitted here relies on this batch to get into a block.
	watched bool
	// announceBy is when this relay must announce the batch to all the others, or zero if it need not.
	announceBy time.Time
	// toldAt is when it was announced, or came straight from its batcher. Until then, other relays may well lack it.
	toldAt time.Time

	since time.Time
	round uint64
	// namedAt is the height of the highest block that has named it, ratified or not.
	namedAt uint64
	// inspection is the number of the last call of inspect that met this batch. Meeting it twice in one call shows
	// that a block names it twice.
	inspection uint64
	// passes counts the ratified blocks that could have taken it, and didn't.
	passes int
	// forwarded says that this relay has passed it on for its batcher, and forwardedForOther that it has for another relay.
	// cameStraight says that its batcher has sent it here itself.
	forwarded, forwardedForOther, cameStraight bool
}

// A quota names some room that this relay gives another relay's waiting batches. Each relay has one quota for the
// batches that it made and one for those that it passes on, so that passing on a flood can't shut out its own
// batches.
type quota struct {
	source   stake.Index
	passedOn bool
}

func (h *heldBatch) quota() quota { return quota{h.source, h.owner == nobody} }

// A key is a short hash of an envelope's contents. The hash's seed is secret, so nobody can make two keys collide.
// Keys are only ever compared for equality, so the seed has no effect on what a pool does.
type key uint64

// heldBatches is all the batches that a relay has in memory.
type heldBatches struct {
	// byDigest has every batch, checked or not. inOrder has only the checked batches, oldest first.
	byDigest map[chain.Hash]*heldBatch
	inOrder  []*heldBatch
	// index finds the batch that has ordered an envelope, or else the first that had it.
	index map[key]*heldBatch
	seed  maphash.Seed

	// waitingBytes is the cost of the batches in each quota that no block has ordered.
	waitingBytes map[quota]int
	totalWaiting int
	// claimants lists the batches that have each claim, and that no block has ordered.
	claimants map[claim][]*heldBatch
	// owned counts the batches of each owner that has any. So it lists the relays that are making batches.
	owned map[stake.Index]int
	// lines add up the load of the pending batches, without replays. ownLines do the same for this relay's own
	// batches.
	lines, ownLines lines
}

func newHeldBatches() heldBatches {
	return heldBatches{
		byDigest: map[chain.Hash]*heldBatch{}, index: map[key]*heldBatch{}, seed: maphash.MakeSeed(),
		waitingBytes: map[quota]int{}, claimants: map[claim][]*heldBatch{}, owned: map[stake.Index]int{}, lines: newLines(), ownLines: newLines(),
	}
}

func (all *heldBatches) key(data []byte) key { return key(maphash.Bytes(all.seed, data)) }

// pending returns the batches that a new block could name, oldest first.
func (all *heldBatches) pending() (batches []*heldBatch) {
	for _, h := range all.inOrder {
		if h.stage == pending {
			batches = append(batches, h)
		}
	}
	return batches
}

// checked returns nil unless the batch is in memory and its signatures have been checked.
func (all *heldBatches) checked(digest chain.Hash) *heldBatch {
	if h := all.byDigest[digest]; h != nil && h.stage != checking {
		return h
	}
	return nil
}

// Get returns a checked batch, or nil if it is not in memory. Once Holds has found a block's batches held, they stay
// in memory until its height is final.
func (p *Pool) Get(digest chain.Hash) *Batch {
	if h := p.held.checked(digest); h != nil {
		return h.Batch
	}
	return nil
}

// has reports whether a batch is here, checked or not, or has lately become final.
func (p *Pool) has(digest chain.Hash) bool {
	return p.held.byDigest[digest] != nil || p.chain.retired[digest]
}

// batchWith returns a batch, checked or not, that has the envelope with this key, or else nil.
func (p *Pool) batchWith(k key) *heldBatch {
	return cmp.Or(p.held.index[k], p.intake.find(k))
}

// track starts to count a batch against the relay that sent it.
func (p *Pool) track(batch *Batch, source stake.Index) *heldBatch {
	h := &heldBatch{Batch: batch, source: source, owner: nobody}
	if batch.Batcher == source {
		h.owner = source
	}
	p.held.itemize(h)
	p.held.byDigest[h.Digest] = h
	p.count(h, +1)
	return h
}

func (p *Pool) untrack(h *heldBatch) {
	delete(p.held.byDigest, h.Digest)
	p.count(h, -1)
}

func (p *Pool) setStage(h *heldBatch, to stage) {
	p.count(h, -1)
	h.stage = to
	p.count(h, +1)
	if to < ordered || !slices.ContainsFunc(h.charges, func(c charge) bool { return c.replays }) {
		return
	}
	// A block has ordered this batch, and some of its envelopes came first in other batches that still wait. Those
	// other copies are now the replays, so their batches are charged afresh. Otherwise this relay would fill its next
	// block with them, and the other relays would refuse that block.
	changed := map[*heldBatch]bool{}
	for _, k := range h.keys {
		if first := p.held.index[k]; first != nil && first.stage < ordered {
			p.held.index[k] = h
			changed[first], changed[h] = true, true
		}
	}
	for batch := range changed {
		p.recharge(batch)
	}
}

// recharge works out a batch's charges again. An envelope counts as a replay if it is answered, comes twice in
// the batch, or is found by the index in another batch.
func (p *Pool) recharge(h *heldBatch) {
	seen := make(map[key]bool, len(h.keys))
	for index, k := range h.keys {
		h.items[index].isCopy = p.held.index[k] != h || seen[k]
		seen[k] = true
	}
	p.count(h, -1)
	h.charges = p.chargesOf(h, h.isReplay)
	p.count(h, +1)
}

func (h *heldBatch) isAnswered(index int) bool { return h.answered != nil && h.answered[index] }

func (h *heldBatch) isReplay(index int) bool { return h.items[index].isCopy || h.isAnswered(index) }

func (p *Pool) count(h *heldBatch, sign int) {
	all := &p.held
	if h.stage < ordered {
		all.waitingBytes[h.quota()] += sign * p.limits.cost(h.Batch)
		all.listClaimant(h, sign > 0)
		all.totalWaiting += sign * p.limits.cost(h.Batch)
	}
	for _, c := range h.charges {
		if h.stage == pending && !c.replays {
			all.lines.add(c.holder, sign*c.bytes)
			if h.owner == p.config.Self {
				all.ownLines.add(c.holder, sign*c.bytes)
			}
		}
	}
	all.owned[h.owner] += sign
	if all.owned[h.owner] == 0 {
		delete(all.owned, h.owner)
	}
}

func (all *heldBatches) listClaimant(h *heldBatch, isListed bool) {
	if h.claim == noClaim {
		return
	}
	listed := slices.DeleteFunc(all.claimants[h.claim], func(other *heldBatch) bool { return other == h })
	if isListed {
		listed = append(listed, h)
	}
	if all.claimants[h.claim] = listed; len(listed) == 0 {
		delete(all.claimants, h.claim)
	}
}

// giveBackRoom now and then copies the index, since a map keeps the room that a backlog once took.
func (all *heldBatches) giveBackRoom(height uint64) {
	const interval, quickToCopy = 128, 1 << 16
	if height%interval == 0 && len(all.index) <= quickToCopy {
		all.index = maps.Collect(maps.All(all.index))
	}
}

// hold takes a batch whose signatures are sound.
func (p *Pool) hold(h *heldBatch) {
	all := &p.held
	h.since, h.round = p.now, p.chain.round
	for place, k := range h.keys {
		_, isCopy := all.index[k]
		// Indexing an envelope that is answered would make its older copies here look fresh again: see isSpent.
		if !isCopy && !h.isAnswered(place) {
			all.index[k] = h
		}
		h.items[place].isCopy = isCopy
	}
	h.charges = p.chargesOf(h, h.isReplay)
	all.inOrder = append(all.inOrder, h)
	p.setStage(h, p.chain.stageOf(h.Digest))
	p.reviewSubmissions(h)
	p.answerEarlyRequests(h)
}

func (p *Pool) save(h *heldBatch) {
	started := p.now
	p.config.Jobs.Start(job.Job{
		Lane: job.Contents, Cost: writeCost,
		Work: func() error { return p.config.Store.PutBatch(h.Digest, h.Signed()) },
		Done: func(now time.Time) { p.turnaround += (min(now.Sub(started), maxMeasured) - p.turnaround) / 8 },
	})
}

// forget drops the batches that doomed picks, but keeps any that is named by a block which may yet
// become final.
func (p *Pool) forget(doomed func(*heldBatch) bool) {
	all, gone, orphans := &p.held, map[*heldBatch]bool{}, map[key]bool{}
	for _, h := range all.inOrder {
		if h.namedAt <= p.chain.final && doomed(h) {
			gone[h] = true
		}
	}
	all.inOrder = slices.DeleteFunc(all.inOrder, func(h *heldBatch) bool {
		if !gone[h] {
			return false
		}
		if h.stage == pending && h.owner == p.config.Self && h.claim != noClaim && p.hasNews(h, nil) {
			p.cutter.lapsed[h.claim.number] = h.keys
		}
		p.untrack(h)
		for _, k := range h.keys {
			if all.index[k] == h {
				delete(all.index, k)
				if h.stage != final {
					orphans[k] = true
				}
			}
		}
		if h.stage != final {
			p.giveUpOn(h, anyMember)
		}
		return true
	})
	p.adopt(orphans)
}

// adopt indexes the remaining copies of envelopes whose first batch has been forgotten before a block took it. They
// would otherwise pass for replays, and be skipped.
func (p *Pool) adopt(orphans map[key]bool) {
	if len(orphans) == 0 {
		return
	}
	for _, h := range p.held.pending() {
		adopts := false
		for index, k := range h.keys {
			if orphans[k] && !h.isAnswered(index) {
				p.held.index[k], adopts = cmp.Or(p.held.index[k], h), true
			}
		}
		if adopts {
			h.spentBelow = 0
			p.recharge(h)
		}
	}
}

func (p *Pool) hasExpired(h *heldBatch) bool {
	switch {
	case h.stage == final:
		return p.chain.final >= h.namedAt+finalHeights
	case !p.hasNews(h, nil):
		return p.chain.round > h.round+spentRounds
	case h.owner == nobody:
		return p.chain.round > h.round+strayRounds
	default:
		return p.chain.round > h.round+pendingRounds
	}
}

// Ages says for how long the instructions in these batches have been held here.
func (p *Pool) Ages(now time.Time, digests []chain.Hash) (oldest, mean time.Duration) {
	var milliseconds, count int64
	for _, digest := range digests {
		if h := p.held.checked(digest); h != nil {
			age := now.Sub(h.since)
			oldest = max(oldest, age)
			milliseconds += age.Milliseconds() * int64(h.Count)
			count += int64(h.Count)
		}
	}
	return oldest, time.Duration(milliseconds/max(count, 1)) * time.Millisecond
}
