package catchup

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// maxRepairs is how many repairs are under way at once. It is small because each repair ends in a sync of the disk, and
// votes must not queue behind many of those.
const maxRepairs = 4

// Dozens of relays may have a history to repair just when the chain has no time to spare, and no vote waits for a
// repair. So repairs fetch batches no faster than these rates, in bytes a second. The chain grows by half a megabyte a
// second at 3,000 transfers.
const (
	// gapRate is for blocks that are missing, whose receipts desks must meanwhile get from other relays.
	gapRate = 2 << 20
	// signatureRate is for blocks that lack only desks' signatures.
	signatureRate = 1 << 20
	// On a crowded machine the rates are divided by its slowdown, up to this. Fetching, storing and indexing at the
	// full rate is about half as much work as following the chain, and every relay that has returned does it.
	maxRepairSlowdown = 16
	// Archives are few, and may be fetching what no other will keep. So theirs stay above the chain's growth.
	maxArchiveSlowdown = 4
	// heightCost is charged, as bytes, for verifying and storing a block, however small it is.
	heightCost = 8 << 10
)

var (
	errOtherChain = errors.New("the block is not of this node's chain")
	// errEitherFalse is for an answer that doesn't match a block which may itself be false. It shows no lie.
	errEitherFalse = errors.New("the answer is not of a block that is itself in doubt")
)

// repairs fill in what the history lacks. They run only while the relay is caught up, since nothing waits for them.
// They fetch the blocks that were damaged or skipped by a snapshot sync and, for an archive, desks' signatures.
type repairs struct {
	*Service
	wakeAt time.Time
	// passAt is the earliest time for the next pass over what is missing. scrubAt is the earliest time to start reading
	// the whole history for damage again.
	passAt, scrubAt time.Time
	looking         bool
	// owesLook is for a standby. That has a session for each block, which may be open whenever a look is due.
	owesLook bool
	// failed is set if this pass has given up on a height.
	failed bool
	// skippedTo is the last height of the gaps that the index of refs has been told of.
	skippedTo uint64
	// budget keeps what is fetched to gapRate or signatureRate.
	budget budget
	// slowdown is what those rates are divided by.
	slowdown float64
	// offloaded is what the store had left to its bucket at the last look.
	offloaded uint64

	// lacking are the heights that the last look found to need a block or its signatures.
	lacking []store.Gap
	// stretches are what is left of this pass, in the order in which they are worked on.
	stretches []*stretch
	underWay  []*repair
}

// A repair is of one height, and of the neighbours that come with it.
type repair struct {
	height  uint64
	stretch *stretch
	// passed are the heights that were passed over to get to this one.
	passed *stretch
	// request is the repair's request that is under way, if any, and askedAt is when it was made.
	request *request
	askedAt time.Time

	// onlySignatures is set if the store has the block, and lacks only desks' signatures.
	onlySignatures bool
	// signed says that the batches have desks' signatures, or must have.
	signed bool
	// replaces is set if the store has a block that its child disowns.
	replaces bool
	// inDoubt is set if the block, whether it is the store's or a peer's, may yet prove to be another chain's.
	inDoubt bool
	// fits reports whether a block is of this node's chain, as far as the store can tell yet.
	fits func(chain.FinalBlock) bool

	final    chain.FinalBlock
	batches  [][]byte
	outcomes replica.Assembly

	// wanted is the range that it asks for, and neighbours are the other blocks that have come.
	wanted     heightRange
	neighbours []store.WholeBlock
}

func (r *repair) block() store.WholeBlock {
	return store.WholeBlock{Final: r.final, Batches: r.batches, Outcomes: r.outcomes.Record}
}

// fill takes what the repair lacks from a block that fits it.
func (r *repair) fill(block store.WholeBlock) {
	if r.batches = block.Batches; !r.onlySignatures {
		r.final, r.outcomes.Record = block.Final, block.Outcomes
	}
}

// isAhead reports whether its range may yet bring the next heights of its stretch.
func (r *repair) isAhead() bool { return r.wanted.count > leastReach }

func (r *repair) span() store.Gap { return store.Gap{First: r.height, Last: r.height} }

// atOnce returns how many repairs may be under way. Each is paid for only once it is whole, so the first ones come at
// full speed whatever their size, just when a relay that has returned starts to be of use.
func (r *repairs) atOnce() int { return max(1, int(math.Round(maxRepairs/r.slowdown))) }

func (r *repairs) advance(now time.Time) {
	for _, each := range slices.Clone(r.underWay) {
		if each.request != nil && now.Sub(each.askedAt) >= stuckAfter {
			r.giveUp(now, each)
		}
	}
	for r.session == nil && len(r.underWay) < r.atOnce() && len(r.stretches) > 0 && !r.budget.isSpent(now) {
		if s := r.stretches[0]; slices.ContainsFunc(r.underWay, func(each *repair) bool { return each.stretch == s && each.isAhead() }) {
			break
		} else if !s.isEmpty() {
			r.beginNext(s)
		} else if len(r.underWay) == 0 {
			r.stretches = r.stretches[1:]
		} else {
			break
		}
	}
	if !now.Before(r.wakeAt) {
		r.wakeAt = now.Add(scrubInterval)
	} else if !r.owesLook {
		return
	}
	if r.owesLook = r.session != nil && r.StandsBy; r.session == nil && !r.looking {
		r.look(now)
	}
}

// look reads a little more of the history for damage, and begins a pass of repairs if one is due.
func (r *repairs) look(now time.Time) {
	if r.passAt.IsZero() { // The first pass waits for peers to say what they hold.
		r.passAt = now.Add(repairRest)
	}
	scrub, idle := !now.Before(r.scrubAt), len(r.stretches)+len(r.underWay) == 0
	var scrubbed bool
	var gaps, unsigned, backedUp []store.Gap
	r.looking = true
	r.start(job.Repair, 0, func() (err error) {
		if scrub {
			scrubbed, err = r.Store.Scrub()
		}
		if err != nil {
			r.Logger.Error("can't read the history", "error", err)
		}
		gaps, unsigned, backedUp = r.Store.Gaps(), r.Store.Unsigned(), heldBy(r.Backup)
		return r.Store.SaveGaps()
	}, func(now time.Time) {
		r.looking, r.lacking = false, slices.Concat(gaps, unsigned)
		if scrubbed {
			r.scrubAt = now.Add(scrubRest)
		}
		r.dropOffloaded()
		isDue := idle && !now.Before(r.passAt)
		r.tellIndex(gaps, r.failed && isDue)
		if isDue {
			r.plan(slices.DeleteFunc(gaps, r.Replica.IsComingFromBucket), unsigned, backedUp)
			r.widenSearch(r.failed && len(r.stretches) > 0 || r.collector.failures > 0)
			r.failed = false
		}
	})
}

// tellIndex has the index of refs pass over a new gap at once, since even a repair that goes well can outlast the refs in
// memory. It must go back for what has come, so during a pass it does that only when enough has.
func (r *repairs) tellIndex(gaps []store.Gap, afterPass bool) {
	if r.Replica.LacksInherited() {
		gaps = append([]store.Gap{{First: 1, Last: r.Network.Origin.Height}}, gaps...)
	}
	var last uint64
	if len(gaps) > 0 {
		last = gaps[len(gaps)-1].Last
	}
	if last > r.skippedTo || afterPass || last <= r.Network.Origin.Height {
		r.skippedTo = last
		r.Replica.IndexAround(gaps)
	} else {
		r.Replica.NoteRepairs(gaps)
	}
}

// dropOffloaded ends the stretches that reach into heights which have just been left to the bucket.
func (r *repairs) dropOffloaded() {
	before := r.offloaded
	r.offloaded = r.Store.Offloaded()
	r.stretches = slices.DeleteFunc(r.stretches, func(s *stretch) bool { return s.First <= r.offloaded && before < min(s.Last, r.offloaded) })
}

// plan lists the stretches of a pass. What relays have goes first, since they may prune it. What the backup has comes
// next, in stretches of its own, since the search of the rest passes over most heights. Its blocks are taken as they
// are, since each that lacked signatures would otherwise wait for peers that have not even claimed it.
func (r *repairs) plan(gaps, unsigned, backedUp []store.Gap) {
	claimedGaps, otherGaps := r.fetcher.divide(gaps)
	claimedUnsigned, otherUnsigned := r.fetcher.divide(unsigned)
	r.addStretches(claimedGaps, claimedUnsigned)
	for _, part := range overlap(gaps, backedUp) {
		r.stretches = append(r.stretches, &stretch{Gap: part})
	}
	r.addStretches(nil, overlap(unsigned, backedUp))
	r.addStretches(otherGaps, otherUnsigned)
}

// addStretches puts missing blocks before missing signatures. An archive takes a block without its signatures only after
// it has failed to get the block with them.
func (r *repairs) addStretches(gaps, unsigned []store.Gap) {
	for _, part := range gaps {
		if r.Archive {
			r.stretches = append(r.stretches, &stretch{Gap: part, signed: true})
		}
		r.stretches = append(r.stretches, &stretch{Gap: part})
	}
	for _, part := range unsigned {
		r.stretches = append(r.stretches, &stretch{Gap: part, signed: true})
	}
}

// hurry has an archive fetch the signatures of the blocks that it has just replayed. The pass that is under way may last
// longer than relays keep them.
func (r *repairs) hurry(replayed store.Gap) {
	if r.Archive && len(r.stretches) > 0 {
		r.stretches = slices.Insert(r.stretches, 0, &stretch{Gap: replayed, signed: true})
	}
}

func (r *repairs) widenSearch(lacking bool) {
	if r.Lacking != nil {
		r.fetcher.invite(r.Lacking(lacking))
	}
}

func (r *repairs) beginNext(s *stretch) {
	next := &repair{stretch: s, signed: s.signed}
	next.height, next.passed = s.take()
	// A crowded machine asks for less, since votes wait while an answer is checked.
	count := min(s.reach, r.atOnce()*maxBlocksPerAnswer/maxRepairs, int(s.Last+1-s.First)+1)
	next.wanted = heightRange{count: count, signed: s.signed, downwards: s.downwards}
	r.underWay = append(r.underWay, next)
	var needed bool
	network := r.Network
	r.start(job.Repair, answerCost, func() error {
		if needed = r.inspect(next); needed && r.Backup != nil {
			if err := next.takeFrom(r.Backup, network); err != nil {
				r.Logger.Debug("the backup can't give a block", "height", next.height, "error", err)
			}
		}
		return r.Store.Err()
	}, func(now time.Time) {
		if next.outcomes.Record != nil && (next.inDoubt || len(next.batches) == len(next.final.Batches)) {
			next.wanted = heightRange{} // It has all that it needs, or a block that peers may not have.
		}
		if needed {
			r.proceed(now, next)
		} else {
			r.goBack(next)
			r.finish(next)
		}
	})
}

// inspect reports whether a height still needs repair. If the block lacks only signatures, inspect copies its header
// and outcomes from the store, so that only the batches are fetched.
func (r *repairs) inspect(each *repair) (needed bool) {
	each.inDoubt = r.Store.MayReplace(each.height) // Asked first, since a false block may be replaced just after it is read.
	if err := r.Store.Check(each.height); err != nil || !each.signed {
		each.replaces = errors.Is(err, store.ErrDisowned)
		return store.IsGap(err) && r.pin(each)
	}
	if _, err := r.Replica.SignedBatches(each.height); !errors.Is(err, replica.ErrUnsigned) {
		r.Store.MarkSigned(each.span())
		return false
	}
	if each.inDoubt && r.isBelowDisowned(each.height) {
		return false // It is probably false too, and replacing it must not wait for signatures that no peer has.
	}
	final, blockErr := r.Store.Block(each.height)
	outcomes, outcomesErr := r.Store.Outcomes(each.height)
	if blockErr == nil && outcomesErr == nil {
		each.final, each.outcomes.Record, each.onlySignatures = final, outcomes, true
	}
	return r.pin(each)
}

// isBelowDisowned reports whether the first gap above a height begins with a block that its child disowns.
func (r *repairs) isBelowDisowned(height uint64) bool {
	gaps := r.Store.Gaps()
	above := slices.IndexFunc(gaps, func(gap store.Gap) bool { return gap.First > height })
	return above >= 0 && errors.Is(r.Store.Check(gaps[above].First), store.ErrDisowned)
}

// pin works out which block a repair may take. It returns false if the repair must wait: a block is replaced only on the word
// of a child that is certain, or else one forged block could undo all the repairs below it.
func (r *repairs) pin(each *repair) bool {
	if own, err := r.Store.Block(each.height); err == nil && !each.replaces {
		each.fits = func(final chain.FinalBlock) bool {
			return final.Header == own.Header && final.Finality.Results() == own.Finality.Results()
		}
	} else if child, certain := r.Store.CertainChild(each.height); certain {
		each.fits, each.inDoubt = func(final chain.FinalBlock) bool { return store.IsParent(final, child) }, false
	} else if !each.replaces {
		each.fits = func(chain.FinalBlock) bool { return true }
	}
	return each.fits != nil
}

// proceed asks for the next part that a repair lacks: the header, the batches or the outcomes. If it lacks nothing,
// proceed stores the block.
func (r *repairs) proceed(now time.Time, each *repair) {
	switch {
	case each.final.Block == nil || each.wanted.count > 0:
		r.askForBlock(now, each)
	case len(each.batches) < len(each.final.Batches):
		r.askForBatches(now, each)
	case each.outcomes.Record == nil:
		final, held := each.final, each.outcomes
		r.ask(now, each, message{kind: askOutcomes, index: uint32(held.Next())}, func(body []byte) (func(), error) {
			more, err := held.With(final, body)
			return func() { each.outcomes = more }, err
		})
	default:
		each.request = nil
		r.goBack(each)
		r.charge(now, each)
		if each.stretch.reach = 0; bytesOf(each.block()) <= rangeBytes/leastReach {
			each.stretch.reach = leastReach * (1 + len(each.neighbours))
		}
		r.start(job.Repair, answerCost, func() error { return r.keep(each) }, func(time.Time) {
			if below := each.height - 1; each.replaces && below > 0 { // Its parent is probably false too.
				r.stretches = slices.Insert(r.stretches, 0, &stretch{Gap: store.Gap{First: below, Last: below}, signed: each.stretch.signed})
			}
			r.finish(each)
		})
	}
}

// goBack is called for a height that could be had. Its neighbours probably can too, so it stops the skipping, and turns to
// the heights that were passed over.
func (r *repairs) goBack(each *repair) {
	each.stretch.skip = 0
	if !each.passed.isEmpty() {
		r.stretches = slices.Insert(r.stretches, 0, each.passed)
	}
}

func (r *repairs) charge(now time.Time, each *repair) {
	weight := r.slowdown
	if each.onlySignatures {
		weight *= float64(gapRate) / signatureRate
	}
	for _, block := range append([]store.WholeBlock{each.block()}, each.neighbours...) {
		r.budget.charge(now, int(float64(heightCost+bytesOf(block)-len(block.Outcomes))*weight))
	}
}

func bytesOf(block store.WholeBlock) int {
	bytes := len(block.Final.Append(nil)) + len(block.Outcomes)
	for _, batch := range block.Batches {
		bytes += len(batch)
	}
	return bytes
}

func (r *repairs) askForBlock(now time.Time, each *repair) {
	wanted, network := each.wanted, r.Network
	query := message{kind: askBlocks, count: 1, index: wanted.encode()}
	r.ask(now, each, query, func(body []byte) (func(), error) {
		listing, rest := splitRange(query, body)
		listed, err := checkBlocks(network, listing, each.height, 1)
		if err != nil {
			return nil, err
		} else if !each.fits(listed[0].Final) {
			return nil, errOtherChain
		}
		blocks, err := checkRange(network, wanted, listed[0].Final, rest)
		return func() {
			if each.wanted = (heightRange{}); len(blocks) > 0 {
				each.fill(blocks[0])
				each.neighbours = blocks[1:]
			} else if !each.onlySignatures {
				each.final = listed[0].Final
			}
			for _, block := range each.neighbours {
				each.stretch.drop(block.Final.Height)
			}
		}, err
	})
	each.request.cost *= time.Duration(max(wanted.count, 1))
}

func (r *repairs) askForBatches(now time.Time, each *repair) {
	digests, signed := each.final.Batches[len(each.batches):], each.signed
	query := message{kind: askBatches, index: uint32(len(each.batches)), count: uint32(len(digests))}
	if signed {
		query.kind = askSignedBatches
	}
	r.ask(now, each, query, func(body []byte) (func(), error) {
		// A batch's digest covers the hash of its signatures, and decoding checks them against that.
		encoded, batches, err := checkBatches(body, digests)
		if signed && slices.ContainsFunc(batches, func(batch *mempool.Batch) bool { return batch.Signed() == nil }) {
			err = errors.New("it left out the signatures")
		}
		return func() { each.batches = append(each.batches, encoded...) }, err
	})
}

func (r *repairs) ask(now time.Time, each *repair, query message, check func(body []byte) (accept func(), err error)) {
	query.height, query.patient = each.height, true
	each.askedAt, each.request = now, r.fetcher.add(&request{
		query: query, rank: math.MaxUint64, servedBy: holdsBlock(each.height), cost: proofCost,
		check: func(body []byte) (func(time.Time), error) {
			accept, err := check(body)
			if err != nil && each.inDoubt && query.kind != askBlocks {
				err = errEitherFalse
			}
			return func(now time.Time) {
				accept()
				r.proceed(now, each)
			}, err
		},
	})
}

// keep stores a repair's block and those of its neighbours that are needed, all with one sync.
func (r *repairs) keep(each *repair) error {
	blocks, spans := []store.WholeBlock{each.block()}, []store.Gap{each.span()}
	for _, block := range each.neighbours {
		if next := (&repair{height: block.Final.Height, signed: each.signed}); r.inspect(next) && next.fits(block.Final) {
			next.fill(block)
			blocks, spans = append(blocks, next.block()), append(spans, next.span())
		}
	}
	if r.Archive && !each.signed {
		if err := r.Store.MarkUnsigned(spans...); err != nil {
			return err
		}
	}
	if err := r.Store.RepairAll(blocks); err != nil {
		return err
	}
	for _, span := range spans {
		if each.signed {
			r.Store.MarkSigned(span)
		}
		r.Logger.Debug("repaired a block", "height", span.First, "signed", each.signed)
	}
	return nil
}

func (r *repairs) giveUp(now time.Time, each *repair) {
	if each.stretch.skip == 0 {
		r.Logger.Warn("no peer delivers a block that the history lacks", "height", each.height, "with_signatures", each.signed)
		r.widenSearch(true)
	}
	r.fetcher.withdraw(each.request)
	each.stretch.reach = 0
	each.stretch.skip, r.passAt, r.failed = min(2*each.stretch.skip+1, store.EndOfTime), now.Add(repairRest), true
	r.finish(each)
}

func (r *repairs) finish(each *repair) {
	r.underWay = slices.DeleteFunc(r.underWay, func(other *repair) bool { return other == each })
}
