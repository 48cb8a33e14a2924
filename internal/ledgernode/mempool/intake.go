package mempool

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// verificationSize is the load of waiting batches that is checked together, in one verification. Signatures are
	// cheaper in bulk, so a relay that has fallen behind checks faster than one that keeps up.
	verificationSize = MaxSize
	// busyEnvelopes is how many envelopes must be in memory for it to be worth gathering checks.
	busyEnvelopes = 256
	// maxVerifications bounds the checks under way, and so how long a batch that a vote needs waits behind others.
	maxVerifications = 4
	// checkCost is about what one signature takes, for the simulator.
	checkCost = 15 * time.Microsecond
	// maxBad bounds the digests that are remembered as bad.
	maxBad = 4096
)

var errEmptyBatch = errors.New("a batch has no instructions")

// intake is the way in for other relays' batches. None is held until all its signatures have
// been checked here, whoever has voted for it.
type intake struct {
	waiting       []*arrival
	verifications int
	// timedUpTo is the time up to which checking has been counted in its speedometer: when the verifications under
	// way began, or when a verification last ended if that is later.
	timedUpTo time.Time
	// resumeAt is when to see again whether the relay is catching up, or zero if no batch waits for that.
	resumeAt time.Time
	// gatherUntil is when the waiting batches stop waiting for others, or zero: see gathersChecks.
	gatherUntil time.Time
	// uncheckedBytes is the load of the batches that wait for a check or are being checked. While checking is what
	// holds a network back, that is most of the backlog.
	uncheckedBytes int
	// unchecked finds the unchecked batch that has an envelope. On a busy relay batches wait seconds for their
	// check. Without this index a desk's second copy would be batched again meanwhile, which makes every relay busier
	// still.
	unchecked map[key]*heldBatch
	// unindexed are the batches that have yet to be added to unchecked, oldest first. find adds them when it is
	// called, since most relays have no desks and so never need the index.
	unindexed []*heldBatch
	// bad has the batches that every honest relay would refuse, and why.
	bad map[chain.Hash]error
	// Keys change only with a final block, so a check that has failed would fail again until then. barred has the
	// relays that have sent a batch which failed since the last final block, and premature has those of the batches that
	// were signed with a key which is not known here.
	barred    map[stake.Index]bool
	premature map[chain.Hash]bool

	receivedBytes, duplicateBytes uint64
}

func newIntake() intake {
	return intake{unchecked: map[key]*heldBatch{}, bad: map[chain.Hash]error{}, barred: map[stake.Index]bool{}, premature: map[chain.Hash]bool{}}
}

// An arrival is a batch that is being checked.
type arrival struct {
	*heldBatch
	// turn and then rank order the checks, lowest first: see sortWaiting. They are zero until that has run.
	turn int
	rank float64
	// presumed is the waste that its sender has been charged ahead of the check: see presume.
	presumed float64
	// isOnTrust says that it was taken beyond its lane: see trusts.
	isOnTrust bool

	// fault is why the batch failed its check, or nil. The verification job sets it, and sets the batch's answered
	// too.
	fault error
}

// decode returns nil unless the data is a well-formed batch with its signatures.
func (p *Pool) decode(from stake.Index, data []byte) *Batch {
	p.intake.receivedBytes += uint64(len(data))
	batch, err := Decode(data)
	if err == nil && batch.Count == 0 {
		err = errEmptyBatch
	}
	if err != nil {
		p.config.Peers.Ban(from, "sent a malformed batch: "+err.Error())
		// Anyone can append wrong signatures to a sound batch, so they say nothing against it.
		if !errors.Is(err, errWrongSignatures) {
			p.condemn(sha256.Sum256(Unsigned(data)), err)
		}
		return nil
	}
	if batch.Signed() == nil {
		return nil
	}
	return batch
}

// junkLoad is what bytes count for that are no signed batch, and that no honest relay sends.
func junkLoad(data []byte) int { return instruction.SealWeight * len(data) }

// receiveSingle takes a batch that came in a message of its own.
func (p *Pool) receiveSingle(from stake.Index, k kind, data []byte) {
	batch := p.decode(from, data)
	if batch == nil {
		p.noteVain(from, junkLoad(data))
		p.exceed(from, junkLoad(data))
		return
	}
	if k != kindBatch {
		p.requests.noteAnswer(batch)
	}
	switch fate := p.receiveStraight(from, batch); {
	case k == kindFetched && p.isAnswer(from, batch):
	case k == kindBatch:
		p.chargeUnasked(from, batch, fate)
	case fate != taken:
		p.noteVain(from, batch.Load)
	}
	if from == batch.Batcher {
		p.noteTold(batch.Digest)
	}
	p.startChecks()
}

// chargeUnasked counts a batch against the relay at the other end of the link, unless it was of use.
func (p *Pool) chargeUnasked(from stake.Index, batch *Batch, f fate) {
	if f != taken {
		p.noteVain(from, batch.Load)
	}
	if f == unwanted && from == batch.Batcher {
		p.exceed(from, batch.Load)
	}
}

// A fate is what became of a batch that arrived.
type fate uint8

const (
	taken    fate = iota
	doubtful      // it was taken, but is another's, and seems to be mostly replays
	unwanted      // it is bad, or here already, or beyond its sender's lane
	unlucky       // it came too late, or found no room
)

// receiveStraight is receiveBatch for a batch that came through no forwarder. Anyone can pass a batch on, and be quicker
// than its batcher, so the batcher's own first copy counts as taken if the batch is here already.
func (p *Pool) receiveStraight(from stake.Index, batch *Batch) fate {
	fate := p.receiveBatch(from, batch)
	if h := p.held.byDigest[batch.Digest]; h != nil && from == batch.Batcher && !h.cameStraight {
		h.cameStraight = true
		return taken
	}
	return fate
}

// receiveBatch queues a batch for its check, if a block names it or the relay that answers for it has room.
func (p *Pool) receiveBatch(from stake.Index, batch *Batch) fate {
	if p.intake.bad[batch.Digest] != nil {
		return unwanted
	}
	if p.held.byDigest[batch.Digest] != nil {
		p.intake.duplicateBytes += uint64(batch.Size)
		return unwanted
	}
	height, named := p.noteFetched(from, batch)
	q := quota{from, batch.Batcher != from}
	presumed, isOnTrust := 0.0, !named && p.trusts(q, batch)
	switch {
	case named:
	case !isOnTrust && !p.mayBeOwed(&heldBatch{Batch: batch}) && p.refuses(q, batch.Load):
		return unwanted
	case p.chain.retired[batch.Digest] || !p.hasRoomIn(q) && !p.needsNoRoom(q, batch):
		return unlucky
	case isOnTrust:
		p.lane(q).trusted += laneCost(batch.Load)
	default:
		p.lane(q).use(batch.Load)
		presumed = p.presume(batch)
	}
	a := p.queueCheck(batch, from, height)
	a.isOnTrust = isOnTrust
	if presumed > 0 {
		if q.passedOn {
			return doubtful // It may be the copies that a proposer has just repacked for its block, so it is kept.
		}
		a.presumed = presumed
		p.blame(a.heldBatch, presumed)
	}
	return taken
}

// queueCheck takes in a batch. namedAt is the height of a block that names it, or zero.
func (p *Pool) queueCheck(batch *Batch, source stake.Index, namedAt uint64) *arrival {
	in, h := &p.intake, p.track(batch, source)
	h.namedAt = namedAt
	a := &arrival{heldBatch: h}
	in.waiting, in.uncheckedBytes = append(in.waiting, a), in.uncheckedBytes+h.Load
	in.unindexed = append(in.unindexed, h)
	p.reviewSubmissions(h)
	return a
}

// find returns a batch that has the envelope with this key and is yet to be checked, or else nil.
func (in *intake) find(wanted key) *heldBatch {
	for _, h := range in.unindexed {
		for _, k := range h.keys {
			in.unchecked[k] = h
		}
	}
	in.unindexed = nil
	return in.unchecked[wanted]
}

// endCheck is for a batch that has been checked, or never will be.
func (p *Pool) endCheck(h *heldBatch) {
	in := &p.intake
	in.uncheckedBytes -= h.Load
	if at := slices.Index(in.unindexed, h); at >= 0 {
		in.unindexed = slices.Delete(in.unindexed, at, at+1)
		return
	}
	for _, k := range h.keys {
		delete(in.unchecked, k)
	}
}

// allowance is how many bytes of waiting batches one quota may hold: as many as are still free of the intake limit,
// and never less than the reserve. So a few relays can use much of the room, but however many try, some is left.
func (p *Pool) allowance() int { return max(p.limits.intake-p.held.totalWaiting, p.limits.reserve) }

func (p *Pool) hasRoomIn(q quota) bool {
	return !p.intake.barred[q.source] && p.held.waitingBytes[q] < p.allowance()
}

// sortWaiting orders the batches that wait to be checked. Batches that a vote waits for go first. The others go by
// the rank (see shares.go) that each would have if nothing else were waiting, which puts a flood's batches last.
// Other unchecked batches don't count towards that rank, since their senders may be forged. So all relays check in
// about the same order.
//
// A batch that a desk here waits for comes no later than right after the batches within their members' fair shares.
// It is not moved ahead of those, since that desk may be the one that floods.
func (p *Pool) sortWaiting() {
	turns := p.turns()
	for _, a := range p.intake.waiting {
		a.turn = cmp.Or(turns[a.Digest], math.MaxInt)
		if a.rank == 0 {
			a.rank = p.shares.rank(p.chargesOf(a.heldBatch, func(int) bool { return false }), nil)
		}
		if a.watched {
			a.rank = min(a.rank, p.fairRank())
		}
	}
	slices.SortStableFunc(p.intake.waiting, func(a, b *arrival) int {
		return cmp.Or(cmp.Compare(a.turn, b.turn), cmp.Compare(a.rank, b.rank))
	})
}

// turns numbers the batches that votes wait for, from 1: those of ratified blocks, and then each
// candidate's, from the lowest iteration. Working on all candidates at once would finish none in time.
func (p *Pool) turns() map[chain.Hash]int {
	blocks := slices.Clone(p.chain.ratified)
	for _, f := range p.fetches {
		if f.block.Height > p.chain.tip {
			blocks = append(blocks, f.block)
		}
	}
	slices.SortStableFunc(blocks, func(a, b *chain.Block) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Iteration, b.Iteration))
	})
	turns := map[chain.Hash]int{}
	for index, block := range slices.Backward(blocks) {
		for _, digest := range block.Batches {
			turns[digest] = index + 1
		}
	}
	return turns
}

// gathersChecks reports whether the waiting batches should wait a moment for others. A signature takes a third less time
// among hundreds than among ten, and a busy network's batchers all cut at about the same times. Nothing waits that a
// vote or this relay's own proposal may need.
func (p *Pool) gathersChecks() bool {
	in := &p.intake
	if in.gatherUntil.IsZero() {
		in.gatherUntil = p.now.Add(gatherTime)
	}
	isBusy := len(p.held.index) >= busyEnvelopes
	isNeeded := p.cutter.proposer == p.config.Self || p.now.Before(p.canvass.endsAt) ||
		slices.ContainsFunc(in.waiting, func(a *arrival) bool { return a.namedAt > p.chain.final })
	if !isBusy || isNeeded || len(in.waiting) == 0 || in.uncheckedBytes >= verificationSize || !p.now.Before(in.gatherUntil) {
		in.gatherUntil = time.Time{}
	}
	return !in.gatherUntil.IsZero()
}

func (p *Pool) startChecks() {
	in := &p.intake
	if p.putsOffChecks() {
		in.gatherUntil = time.Time{}
		return
	}
	if p.gathersChecks() {
		return
	}
	if in.uncheckedBytes > verificationSize && in.verifications < maxVerifications {
		p.sortWaiting()
	}
	for len(in.waiting) > 0 && in.verifications < maxVerifications {
		count, size := 0, 0
		for count < len(in.waiting) && size < verificationSize {
			size += in.waiting[count].Load
			count++
		}
		if size < verificationSize && in.verifications > 0 {
			return // It can grow while the others are checked.
		}
		p.startVerification(slices.Clone(in.waiting[:count]))
		in.waiting = slices.Delete(in.waiting, 0, count)
	}
}

func (p *Pool) startVerification(arrivals []*arrival) {
	signatures, load, finalBefore := 0, 0, p.chain.final
	for _, a := range arrivals {
		signatures, load = signatures+a.Signatures(), load+a.Load
	}
	if p.intake.verifications == 0 {
		p.intake.timedUpTo = p.now
	}
	p.intake.verifications++
	p.config.Jobs.Start(job.Job{
		Lane: job.Check, Cost: time.Duration(signatures) * checkCost,
		Work: func() error {
			verifyTogether(arrivals, p.config.Verifier, p.config.Answered)
			return nil
		},
		Done: func(now time.Time) {
			p.now = now
			p.intake.verifications--
			p.checking.add(load, now.Sub(p.intake.timedUpTo))
			p.intake.timedUpTo = now
			p.finishVerification(arrivals, finalBefore)
		},
	})
}

// verifyTogether runs off the loop. If the joint check fails, each batch gets a check of its own.
func verifyTogether(arrivals []*arrival, verifier Verifier, answered func(*instruction.Instruction) bool) {
	var readable []*arrival
	var toCheck [][]*instruction.Envelope
	for _, a := range arrivals {
		opened, err := a.read(answered)
		if a.fault = err; err == nil {
			readable, toCheck = append(readable, a), append(toCheck, opened)
		}
	}
	if len(toCheck) > 1 && verifier.VerifyEnvelopes(slices.Concat(toCheck...)...) == nil {
		return
	}
	for i, a := range readable {
		a.fault = verifier.VerifyEnvelopes(toCheck[i]...)
	}
}

// read opens a batch's envelopes, and sets its answered and signedAt.
func (h *heldBatch) read(isAnswered func(*instruction.Instruction) bool) ([]*instruction.Envelope, error) {
	opened, err := h.Open()
	h.signedAt = new(int64)
	for _, e := range opened {
		*h.signedAt = max(*h.signedAt, e.SignedAt)
	}
	h.ask(isAnswered)
	return opened, err
}

// finishVerification holds or rejects each batch that was checked. finalBefore was the final height when the check
// began.
func (p *Pool) finishVerification(arrivals []*arrival, finalBefore uint64) {
	awaited := false
	for _, a := range arrivals {
		p.endCheck(a.heldBatch)
		if a.fault != nil {
			p.reject(a, finalBefore)
			continue
		}
		a.replicated, a.askedAt = true, finalBefore
		p.hold(a.heldBatch)
		p.save(a.heldBatch)
		p.weigh(a)
		// A ratified block's batch that was dropped for an unknown key may have come again unasked.
		awaited = awaited || a.namedAt > p.chain.final || a.stage == ordered
	}
	p.startChecks()
	if awaited {
		p.config.Changed(p.now)
	}
}

// reject drops a batch that failed its check. Usually every relay would find the same fault, so the batch is
// remembered as bad and its sender is banned.
//
// The exception is a signing key that this relay doesn't know, since this relay may only be behind. Then nobody is
// banned, and the batch is fetched again if a block names it. But if that block is ratified and its parent was final
// here before the check, this relay knew every key that the voters did, and the batch is bad.
//
// Either way the batch frees its room, so its sender could keep the checks busy with more like it. The sender is
// therefore barred until the next final block, which an honest sender has had already. So is whoever
// offered the batch. The sender's other batches are dropped, but for those that a block names or this relay's own
// candidate may owe a place.
func (p *Pool) reject(a *arrival, finalBefore uint64) {
	p.discard(a)
	knowsEveryKey := slices.ContainsFunc(p.chain.ratified, func(block *chain.Block) bool {
		return block.Height <= finalBefore+1 && slices.Contains(block.Batches, a.Digest)
	})
	if knowsEveryKey || !errors.Is(a.fault, instruction.ErrUnknownKey) {
		if a.source != nobody {
			p.config.Peers.Ban(a.source, "sent a bad batch: "+a.fault.Error())
		}
		p.condemn(a.Digest, a.fault)
	} else if finalBefore < p.chain.final {
		return // The key may have come during the check.
	} else {
		p.intake.premature[a.Digest] = true
	}
	p.intake.barred[a.source] = true
	for relay := range p.canvass.holders[a.Digest].All() {
		p.intake.barred[relay] = true
	}
	p.dropWaiting(func(other *arrival) bool {
		return other.source == a.source && other.namedAt <= p.chain.final && !p.isOffered(other.Digest)
	})
}

// dropWaiting forgets the batches that doomed picks, among those whose checks have not begun.
func (p *Pool) dropWaiting(doomed func(*arrival) bool) {
	p.intake.waiting = slices.DeleteFunc(p.intake.waiting, func(a *arrival) bool {
		if !doomed(a) {
			return false
		}
		p.endCheck(a.heldBatch)
		p.discard(a)
		return true
	})
}

// discard forgets a batch that will not be held, and queues again the submissions that relied on it. A fetch that needs
// it looks in the store again, which may have the only copy.
func (p *Pool) discard(a *arrival) {
	p.untrack(a.heldBatch)
	p.giveUpOn(a.heldBatch, anyMember)
	for _, f := range p.fetches {
		f.searchedStore = f.searchedStore && !slices.Contains(f.block.Batches, a.Digest)
	}
}

// awaitsKey reports whether a candidate can't be held before the next final block. A ratified block's batch is always
// tried again, since that is how a forgery in it is found: see reject.
func (p *Pool) awaitsKey(block *chain.Block) bool {
	return slices.ContainsFunc(block.Batches, func(digest chain.Hash) bool { return p.intake.premature[digest] && !p.chain.ordered[digest] })
}

func (p *Pool) condemn(digest chain.Hash, fault error) {
	if len(p.intake.bad) >= maxBad {
		clear(p.intake.bad)
	}
	p.intake.bad[digest] = fault
	p.alarmIfForged()
	p.config.Changed(p.now)
}
