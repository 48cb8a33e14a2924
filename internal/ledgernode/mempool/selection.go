package mempool

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// Anyone can fill a block without giving desks much, and needs no member's key for it: a replay takes up bytes, and a
// copy of one waiting transfer takes up a whole place in the list. So a block may leave transfers out only if it is not
// thin, which means that fresh instructions make up a good part of it.
//
// An honest proposer may be sent the same padding, or may simply have thousands of small batches after a stall. It then
// repacks: it copies the waiting instructions into full batches. Say that 6,000 transfers wait in 3,000 batches. A block
// of 1,024 of those batches would be refused, but seven repacked batches hold every transfer.
const (
	// freshPart is the fraction of a block's capacity that a proposer tries to fill with fresh instructions, by
	// repacking if need be. Other relays insist on leniency times as much.
	freshPart = 1.0 / 2
	// firstRank and rankRatio give the steps by which fairOrder raises the rank. leniency must cover one step.
	firstRank, rankRatio = 1 << 10, 1.25
	// dilutedPart is the fresh part of a large batch below which it is repacked even though the block has room for it.
	dilutedPart = 1.0 / 8
	// wellFilled is the fresh bytes from which a batch is not worth repacking.
	wellFilled = MaxSize * 3 / 4
)

// A selection is the batches of one block, with what they give each account.
type selection struct {
	pool  *Pool
	taken map[*heldBatch]bool
	// lines are the bytes that each member is given. Replays are left out, since repacking drops them.
	lines map[account]int
	// served has every envelope in those batches.
	served map[key]bool
	// load is the batches' total load, and fresh that of the envelopes that are not replays.
	load, fresh int
}

func (p *Pool) newSelection() *selection {
	return &selection{pool: p, taken: map[*heldBatch]bool{}, lines: map[account]int{}, served: map[key]bool{}}
}

func (s *selection) add(h *heldBatch) { s.addCharged(h, s.pool.chargesBeside(h, s.served)) }

// addCharged is add for a caller that has already worked out the batch's charges beside what is served.
func (s *selection) addCharged(h *heldBatch, charges []charge) {
	join(s.lines, withoutReplays(charges))
	fresh, _ := freshBytes(charges)
	for _, k := range h.keys {
		s.served[k] = true
	}
	s.taken[h], s.load, s.fresh = true, s.load+h.Load, s.fresh+fresh
}

// hasRoomFor reports whether the block can take so many more batches, with this load between them.
func (s *selection) hasRoomFor(batches, load int) bool {
	return len(s.taken)+batches <= s.pool.limits.blockBatches && s.load+load <= s.pool.limits.block
}

// hasNews reports whether a batch would add a fresh instruction.
func (s *selection) hasNews(h *heldBatch) bool { return s.pool.hasNews(h, s.served) }

// rank returns a batch's rank beside the block. Its replays can raise that, but never lower it. A flood that is mixed with
// a few replays would otherwise be taken early, and so raise the block's mean rank above the batches that it keeps out.
func (s *selection) rank(charges []charge) float64 {
	rank := s.pool.shares.rank(charges, s.lines)
	if fresh := withoutReplays(charges); len(fresh) > 0 {
		return max(rank, s.pool.shares.rank(fresh, s.lines))
	}
	return rank
}

// isThin reports whether the block has too few fresh instructions: less than fraction times freshPart of its capacity.
func (s *selection) isThin(fraction float64) bool {
	return float64(s.fresh) < fraction*freshPart*s.pool.limits.capacity()
}

// owes returns a function that says whether the block should also have taken a given batch. Other relays judge it with
// leniency as the fraction.
//
// A thin block owes a place to every batch that would add a fresh instruction. Any block owes a place to a batch whose
// rank beside it is below its own mean rank. An honest proposer can take the lowest ranks first, and what it leaves out
// then ranks above all that it takes. A censor that fills its block with one member's 20,000 transfers must thus give
// each other member 7,000. Petitions alone, which anyone can sign, count only if the block has room.
func (s *selection) owes(fraction float64) func(*heldBatch) bool {
	owesFor := s.owesFor(fraction)
	return func(h *heldBatch) bool {
		if !s.hasNews(h) {
			return false
		}
		return owesFor(s.pool.chargesBeside(h, s.served))
	}
}

// owesFor is owes for a batch that adds something, given its charges beside the block.
func (s *selection) owesFor(fraction float64) func([]charge) bool {
	isThin, hasRoom, limit := s.isThin(fraction), s.hasRoomFor(1, MaxSize), fraction*s.pool.shares.meanRank(s.lines)
	return func(charges []charge) bool {
		fresh, _ := freshBytes(charges)
		return (fresh > 0 || hasRoom) && (isThin || s.rank(charges) <= limit)
	}
}

// Select returns the batches for a block on top of a ratified branch, oldest first. It may make some of them itself.
func (p *Pool) Select(now time.Time, branch []*chain.Block) (digests []chain.Hash) {
	p.now = now
	p.follow(branch)
	if len(branch) > 0 {
		if network, err := p.config.Network.For(branch[len(branch)-1].ChildElectorate()); err == nil {
			p.limits = newLimits(network) // Follow may be yet to come.
		}
	}
	chosen, waiting := p.selectDoubles(), p.leanestFirst()
	if !chosen.fill(waiting) {
		chosen = p.ration()
	} else if lean := p.selectDoubles(); lean.fillLean(waiting) {
		chosen = lean
	}
	for _, h := range p.held.pending() {
		if chosen.taken[h] {
			digests = append(digests, h.Digest)
		}
	}
	return digests
}

// selectDoubles begins a block with the doubles, which excuse it from their batchers' other batches: see claims.go.
// They may have half of its places and a quarter of its bytes.
func (p *Pool) selectDoubles() *selection {
	s := p.newSelection()
	for _, double := range p.doubles() {
		if 2*(len(s.taken)+2) <= p.limits.blockBatches && 4*(s.load+double[0].Load+double[1].Load) <= p.limits.block {
			s.add(double[0])
			s.add(double[1])
		}
	}
	return s
}

// leanestFirst returns the pending batches that have a fresh instruction. Those that hold the least beside their fresh
// instructions come first, and otherwise the oldest. So of two that hold the same instructions, a block takes the better.
func (p *Pool) leanestFirst() []*heldBatch {
	waiting := slices.DeleteFunc(p.held.pending(), func(h *heldBatch) bool { return !p.hasNews(h, nil) })
	eighths := make(map[*heldBatch]int, len(waiting))
	for _, h := range waiting {
		fresh, _ := freshBytes(p.chargesBeside(h, nil))
		eighths[h] = 8 * fresh / h.Load
	}
	return slices.SortedStableFunc(slices.Values(waiting), func(a, b *heldBatch) int { return cmp.Compare(eighths[b], eighths[a]) })
}

// ration chooses a block's batches when more are waiting than fit. It tries them by their places in their members'
// lines, which serves each member's oldest first. If that block could be refused, it takes them in fair order, and if
// that block would be thin, it starts again and repacks.
func (p *Pool) ration() *selection {
	p.sampleWaiting()
	byRank, inTurn := p.shares.byRank(p.held.pending()), p.selectDoubles()
	if inTurn.fill(byRank); !inTurn.isThin(1) && !slices.ContainsFunc(byRank, inTurn.owes(1)) {
		return inTurn
	}
	order, chosen := p.fairOrder(), p.selectDoubles()
	if chosen.fill(order) || !chosen.isThin(1) {
		return chosen
	}
	if chosen = p.selectDoubles(); !chosen.condense(order) {
		chosen.repack(order, chosen.freshLacking())
	}
	chosen.fill(order)
	return chosen
}

// fairOrder returns the batches that add fresh instructions, up to a block of those, by their ranks (see shares.go).
// A batch's rank is taken beside the batches before it, as other relays will take it beside the block: see owes.
func (p *Pool) fairOrder() (order []*heldBatch) {
	s, left := p.selectDoubles(), p.leanestFirst()
	ranks := make(map[*heldBatch]float64, len(left)) // Ranks only rise, so most need not be worked out at each step.
	for limit := float64(firstRank); len(left) > 0 && s.fresh < p.limits.block; limit *= rankRatio {
		left = slices.DeleteFunc(left, func(h *heldBatch) bool {
			if ranks[h] > limit {
				return false
			}
			if !s.hasNews(h) {
				return true
			}
			charges := p.chargesBeside(h, s.served)
			if ranks[h] = s.rank(charges); ranks[h] > limit {
				return false
			}
			s.addCharged(h, charges)
			order = append(order, h)
			return true
		})
	}
	return order
}

// fill takes in turn the batches that add a fresh instruction, until one doesn't fit. It reports whether all did.
func (s *selection) fill(batches []*heldBatch) bool {
	for _, h := range batches {
		if !s.hasNews(h) {
			continue
		}
		if !s.hasRoomFor(1, h.Load) {
			return false
		}
		s.add(h)
	}
	return true
}

// fillLean is fill for batches that are known to fit. It repacks what a large batch adds if that is very little, since other
// relays may have dropped the batch, and would have to fetch and check a thousand replays for the sake of one transfer.
func (s *selection) fillLean(batches []*heldBatch) bool {
	var diluted []*heldBatch
	for _, h := range batches {
		if !s.hasNews(h) {
			continue
		}
		charges := s.pool.chargesBeside(h, s.served)
		if fresh, all := freshBytes(charges); h.Load > smallBatch && float64(fresh) < dilutedPart*float64(all) {
			diluted = append(diluted, h)
		} else {
			s.addCharged(h, charges)
		}
	}
	s.repack(diluted, s.freshLacking())
	return s.hasRoomFor(0, 0) && s.fill(diluted)
}

func (s *selection) freshLacking() int { return int(freshPart*s.pool.limits.capacity()) - s.fresh }

// condense fills a block that lacks only places in its list. It takes the largest batches as they are, and repacks just
// the smallest. 256 relays fill the list in three seconds, and most of their bytes are in a few batches that every relay
// has. To repack those too would send the whole backlog round again, once for each candidate of a height that is slow already.
//
// It reports false, and takes nothing, if the batches are too full of replays or are all tiny.
func (s *selection) condense(order []*heldBatch) bool {
	limits, all := s.pool.limits, s.pool.selectDoubles()
	var wanted []*heldBatch
	for _, h := range order {
		if all.load+h.Load > int(limits.capacity())*7/8 {
			break
		}
		all.add(h)
		wanted = append(wanted, h)
	}
	if len(wanted) < len(order) && all.isThin(1) {
		return false
	}
	slices.SortStableFunc(wanted, func(a, b *heldBatch) int { return b.Load - a.Load })
	spare, rest := limits.blockBatches/16, 0
	kept := max(0, min(len(wanted), limits.blockBatches-spare-len(s.taken)))
	for _, h := range wanted[kept:] {
		rest += h.Load
	}
	if rest > min(all.load/2, spare*MaxSize/2) {
		return false
	}
	s.fill(wanted[:kept])
	s.repack(wanted[kept:], rest)
	return true
}

// repack puts these batches' fresh instructions in new batches, which it takes, and sends to the other relays. They
// name no batcher, since they are all copies, and would make this relay's own lane look wasteful.
func (s *selection) repack(from []*heldBatch, wanted int) {
	var batches []*Batch
	load := 0
	for news := s.newsToRepack(from, wanted); len(news) > 0; {
		count := Fitting(news)
		batch := s.pool.makeBatch(nobody, news[:count], nil)
		if load += batch.Load; !s.hasRoomFor(len(batches)+1, load) {
			break
		}
		batches, news = append(batches, batch), news[count:]
	}
	for _, h := range s.pool.publish(batches, s.pool.now) {
		s.add(h)
	}
}

// newsToRepack returns fresh instructions that the block lacks, from one batch after another, until they make up
// the wanted load. It takes a batch that is well filled as it is, and repacks no petitions.
func (s *selection) newsToRepack(from []*heldBatch, wanted int) (news []instruction.Sealed) {
	listed := map[key]bool{}
	for _, h := range from {
		if wanted <= 0 {
			break
		}
		fresh, _ := freshBytes(s.pool.chargesBeside(h, listed))
		if wanted -= fresh; fresh == 0 {
			continue
		}
		if fresh >= wellFilled && s.hasRoomFor(1, h.Load) {
			s.add(h)
		}
		for index, k := range h.keys {
			if h.items[index].payer != replayPayer && !listed[k] && !s.served[k] && !s.pool.isSpent(h, index) {
				news = append(news, h.Envelopes[index])
			}
			listed[k] = true
		}
	}
	return news
}
