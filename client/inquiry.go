package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// An inquiry asks what has become of an instruction's ref.
type inquiry struct {
	in instruction.Instruction
	// saidUsed means that a relay has called the ref used, and so may have the receipt.
	saidUsed bool
	// heights are those of the blocks that are said or known to have a receipt of the ref, and have yet to be read.
	heights []uint64
	// asked, unless it is 0, says that the inquiry begins with a step, and wants the newest receipt as of that moment.
	asked access.Moment
	// isMoot reports whether the instruction has been answered meanwhile. report is called once, with the findings.
	isMoot func() bool
	report func(error)

	// found is the best receipt so far. checked is the Checked that is proven of the ref.
	found   *receipt.Receipt
	checked uint64
	// pastExpiry says that the history was read to a block after the instruction's expiry.
	pastExpiry bool
	// isOpen says that credible nodes know of nothing later than found, which is a step.
	isOpen bool
	// failure is why this inquiry got no further, though others of its search may have.
	failure error
}

// consider takes a proven receipt of the ref, if it says more than the one found so far. The choice between uses arises
// only from before a migration: the use with our terms comes first, and then the one that moved something.
func (q *inquiry) consider(r *receipt.Receipt) {
	rank := func(r *receipt.Receipt) int {
		return 2*vote(r.Instruction.SameTerms(&q.in)) + vote(r.Outcome.Ended() && (!r.Outcome.Refused() || r.Progress.Total != instruction.Movement{}))
	}
	if old := q.found; old == nil || cmp.Or(rank(r)-rank(old), cmp.Compare(r.Height, old.Height), vote(r.Outcome.Ended())-vote(old.Outcome.Ended())) >= 0 {
		q.found = r
	}
}

// needsNoScan reports whether there is no need to look further in the history.
func (q *inquiry) needsNoScan() bool {
	return q.found != nil && (q.found.Outcome.Ended() || q.isOpen)
}

// A search reads one member's history for some inquiries, by the cheapest way that can answer each.
type search struct {
	*refChecker
	signer instruction.Signer
}

// run reports on every inquiry. The ways through the history go side by side, since one may take minutes.
func (s search) run(ctx context.Context, all []*inquiry) {
	stepped, all := split(all, func(q *inquiry) bool { return q.asked != 0 })
	cosigned, own := split(all, func(q *inquiry) bool { return q.in.Sender() != s.signer.Member })
	var ways sync.WaitGroup
	defer ways.Wait()
	try := func(some []*inquiry, way func() error) {
		if len(some) > 0 {
			ways.Go(func() { report(some, way()) })
		}
	}
	try(stepped, func() error { return s.bringUpToDate(ctx, stepped) })
	try(cosigned, func() error { return s.asCosigner(ctx, cosigned) })

	saidUsed, _ := split(own, func(q *inquiry) bool { return q.saidUsed })
	_ = s.atNodes(ctx, saidUsed) // It is only a shortcut.
	answered, own := split(own, func(q *inquiry) bool { return q.needsNoScan() && q.found.Height > s.migratedAt })
	report(answered, nil)

	madeUp, others := split(own, func(q *inquiry) bool { return MadeUpAt(q.in.Ref) > 0 })
	try(madeUp, func() error {
		start := func(q *inquiry) uint64 { return s.heightOf(MadeUpAt(q.in.Ref)) + 1 }
		return sparingNewer(madeUp, start, func(some []*inquiry) error {
			err := s.scan(ctx, some, start, false)
			if errors.Is(err, ErrSomeAccounts) || errors.Is(err, ErrPruned) { // The cache may have the pruned keys.
				return s.inKeys(ctx, some, s.network.floorNow())
			}
			return err
		})
	})
	try(others, func() error { return s.inKeys(ctx, others, s.network.floorNow()) })
}

// sparingNewer reads for some inquiries together. If the history is pruned, that is the failure only of those that start
// too early, which it finds by halving.
func sparingNewer(all []*inquiry, start func(*inquiry) uint64, read func([]*inquiry) error) error {
	err := read(all)
	if !errors.Is(err, ErrPruned) {
		return err
	}
	older := slices.SortedFunc(slices.Values(all), func(a, b *inquiry) int { return cmp.Compare(start(a), start(b)) })
	if newer := older[len(all)/2:]; start(older[0]) < start(older[len(all)-1]) {
		older = older[:len(all)/2]
		if err := sparingNewer(newer, start, read); err != nil {
			return err
		}
		if !errors.Is(newer[0].failure, ErrPruned) {
			return sparingNewer(older, start, read)
		}
	}
	for _, q := range older {
		q.failure = err
	}
	return nil
}

func report(all []*inquiry, err error) {
	for _, q := range all {
		q.report(cmp.Or(err, q.failure))
	}
}

func split(all []*inquiry, belongs func(*inquiry) bool) (in, out []*inquiry) {
	for _, q := range all {
		if belongs(q) {
			in = append(in, q)
		} else {
			out = append(out, q)
		}
	}
	return in, out
}

// atNodes asks nodes for the refs' newest receipts, and reads the entries that those or earlier steps call for.
func (s search) atNodes(ctx context.Context, all []*inquiry) error {
	err := s.fetchReceipts(ctx, all)
	s.askWhetherOpen(ctx, all)
	return err
}

func (s search) fetchReceipts(ctx context.Context, all []*inquiry) error {
	if len(all) == 0 {
		return nil
	}
	if err := s.searches.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.searches.Release(1)
	refs := make([]string, len(all))
	for i, q := range all {
		refs[i], q.isOpen = q.in.Ref, false
	}
	ended := make([]bool, len(all))
	s.network.askForStatuses(ctx, s.signer, refs, func(said []nodeStatus) (enough bool) {
		for i, q := range all {
			ended[i] = ended[i] || said[i].ended()
			if r := said[i].Receipt; r != nil && s.needsEntry(r) {
				q.heights = append(q.heights, r.Height)
			} else if r != nil {
				q.consider(r)
			}
		}
		return !slices.Contains(ended, false)
	})
	return s.readHeights(ctx, all)
}

// inKeys looks for the refs among the member's keys, once those are complete up to a height, and finds the receipts of
// those that are there. Trouble with those is their own failure, since the others are proven unused.
func (s search) inKeys(ctx context.Context, all []*inquiry, height uint64) error {
	keys := s.keysOf(s.signer.Member)
	if err := keys.await(ctx, s.signer, max(height, 1)); err != nil {
		return err
	}
	used, _ := split(all, func(q *inquiry) bool {
		var unusedTo uint64
		if q.heights, unusedTo = keys.find(q.in.RefKey()); len(q.heights) > 0 {
			unusedTo = slices.Min(q.heights) - 1
		}
		q.checked = s.checkedAt(unusedTo)
		return len(q.heights) > 0
	})
	err := s.atNodes(ctx, used)
	_, rest := split(used, func(q *inquiry) bool { return q.needsNoScan() && (err == nil || q.found.Height > s.migratedAt) })
	stepped, unread := split(rest, func(q *inquiry) bool { return q.found != nil && err == nil })
	for _, q := range unread {
		if q.failure = err; err == nil && s.signer.KeyVersion >= instruction.FirstUser {
			q.failure = ErrSomeAccounts
		}
	}
	s.findEndings(ctx, stepped)
	return nil
}

// findEndings reads on from the steps of instructions that the nodes don't call open. A key that may read a step is shown
// its ending too. But if outcomes are withheld, to find no ending doesn't show that there is none.
func (s search) findEndings(ctx context.Context, all []*inquiry) {
	s.scansOf(s.signer).join(ctx, all, s.scanForEndings)
}

func (s search) scanForEndings(ctx context.Context, all []*inquiry) {
	start := func(q *inquiry) uint64 { return q.found.Height }
	_ = sparingNewer(all, start, func(some []*inquiry) error { // Each inquiry gets its own failure.
		err := s.scan(ctx, some, start, false)
		if errors.Is(err, ErrSomeAccounts) {
			err = cmp.Or(s.scan(ctx, some, start, true), err)
		}
		for _, q := range some {
			q.failure = err
		}
		if errors.Is(err, ErrPruned) {
			return err
		}
		return nil
	})
	for _, q := range all {
		if q.found.Outcome.Ended() {
			q.failure = nil
		}
	}
}

// asCosigner looks for instructions under other members' refs. The signer's history has no keys of those, only outcomes.
func (s search) asCosigner(ctx context.Context, all []*inquiry) error {
	_ = s.readHeights(ctx, all) // It is only a shortcut.
	_, rest := split(all, func(q *inquiry) bool {
		return q.found != nil && q.found.Outcome.Ended() && bindsCosigner(q.found, &q.in)
	})
	start := func(q *inquiry) uint64 { return s.heightOf(q.in.Checked) + 1 }
	return sparingNewer(rest, start, func(some []*inquiry) error { return s.scan(ctx, some, start, false) })
}

// bindsCosigner reports whether a receipt with an instruction's terms is an answer for one who has only cosigned it. A
// sender can use its own ref twice, by lying about Checked. So the refusal of a copy with another Checked does not show that
// this copy will fail too.
func bindsCosigner(r *receipt.Receipt, signed *instruction.Instruction) bool {
	return !r.Outcome.Refused() || r.Instruction.Checked == signed.Checked
}

// nearHeights is how far apart two heights may be for all between to be read too.
const nearHeights = 4

// readHeights reads the member's outcomes at the heights of those inquiries that still need them.
func (s search) readHeights(ctx context.Context, all []*inquiry) error {
	var heights []uint64
	for _, q := range all {
		if q.found == nil || q.found.Height <= s.migratedAt || !q.found.Outcome.Ended() && slices.ContainsFunc(q.heights, func(h uint64) bool { return h > q.found.Height }) {
			heights = append(heights, q.heights...)
		}
		q.heights = nil
	}
	slices.Sort(heights)
	for wanted := byKey(all); len(heights) > 0; {
		first, last := heights[0], heights[0]
		for i := 1; i < len(heights) && heights[i] <= last+nearHeights; i++ {
			last = heights[i]
		}
		err := s.read(ctx, wanted, FeedRequest{From: receipt.Cursor{Height: first}, OfThisChain: true, AllowWithheld: true, lastHeight: last}, func(complete receipt.Completeness) bool {
			heights = slices.DeleteFunc(heights, func(height uint64) bool { return height <= complete.Height })
			return complete.Height >= first
		})
		if err != nil || len(heights) > 0 && heights[0] == first { // Only a forged receipt is from beyond the head.
			return err
		}
	}
	return nil
}

// scan reads all the member's outcomes from each inquiry's start, until each has its ending or there are no more.
func (s search) scan(ctx context.Context, all []*inquiry, start func(*inquiry) uint64, allowWithheld bool) error {
	if len(all) == 0 {
		return nil
	}
	first := start(slices.MinFunc(all, func(a, b *inquiry) int { return cmp.Compare(start(a), start(b)) }))
	return s.read(ctx, byKey(all), FeedRequest{From: receipt.Cursor{Height: first}, OfThisChain: true, AllowWithheld: allowWithheld}, func(complete receipt.Completeness) (enough bool) {
		enough = true
		for _, q := range all {
			if q.pastExpiry = int64(complete.Time) > q.in.Expiry; q.found == nil {
				q.checked = s.checkedAt(complete.Height)
			}
			enough = enough && q.found != nil && q.found.Outcome.Ended() && (q.in.Sender() == s.signer.Member || bindsCosigner(q.found, &q.in))
		}
		return enough
	})
}

func byKey(all []*inquiry) map[instruction.RefKey][]*inquiry {
	wanted := make(map[instruction.RefKey][]*inquiry, len(all))
	for _, q := range all {
		key := q.in.RefKey()
		wanted[key] = append(wanted[key], q)
	}
	return wanted
}

// read shows inquiries their outcomes from a height on, until it has read enough or has reached the head.
func (s search) read(ctx context.Context, wanted map[instruction.RefKey][]*inquiry, request FeedRequest, enough func(receipt.Completeness) bool) error {
	request.AllowGivenUp, request.seeksProofs = true, true
	// What it finds has a proof, and what it doesn't is vouched for only up to a height. So it goes on in a stall.
	err := s.network.Feed(AllowStale(ctx), s.signer, request, func(page *receipt.FeedPage) error {
		for _, outcome := range page.Outcomes {
			if outcome.Receipt == nil {
				continue
			}
			in := &outcome.Instruction
			for _, q := range wanted[in.RefKey()] {
				if s.usedRef(outcome.Receipt) && (in.Sender() == s.signer.Member || in.SameTerms(&q.in)) {
					q.consider(outcome.Receipt)
				}
			}
			if own := in.RefOf(s.signer.Member); own != "" && in.Sender() != s.signer.Member {
				for _, q := range wanted[instruction.KeyOfRef(s.signer.Member, own)] {
					q.consider(outcome.Receipt)
				}
			}
		}
		if enough(page.Complete) {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

// usedRef reports whether a receipt is of the instruction that used its ref. A holder's share of a payout bears the
// payout's ref too. And before a migration, neither an expired copy nor other terms that came second used the ref.
func (r *refChecker) usedRef(of *receipt.Receipt) bool {
	return !of.Instruction.Kind.IsProceeds() && of.Outcome != instruction.RefUsed && (of.Outcome != instruction.Expired || of.Height > r.migratedAt)
}
