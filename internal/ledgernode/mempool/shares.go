package mempool

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// Blocks are shared out by weighted fair queueing. Every envelope that waits in a batch is charged to an account,
// which here is a member or a relay, not an account on the ledger. The envelope stands in that account's line. Its
// rank is the load ahead of it in the line, divided by the account's weight. A batch's rank is the mean of its
// envelopes' ranks, and a block that can't take every batch takes those of the lowest rank. So whoever has little
// waiting goes first, and a flood gets only the room that nobody else wants.
//
// An envelope is charged to its sender, unless it is a replay: it can bring no more outcomes, or is in an
// earlier batch. Any validator can make replays out of members' envelopes, so a replay is charged to the relay that
// sent it. So is a petition, which anyone can sign.
//
// A block takes a batch whole. So a relay never puts a member with a long line in the same batch as a member with a
// short line. Every relay sees every batch, and so all know about how long each line is.
const (
	// replayWeight is the weight of a relay's own account. A member's is 1, unless the genesis says more.
	replayWeight = 1.0 / 8
	// tiers is how many grades a relay sorts members into, by their demand. Each grade has its own batches. The first
	// is for members within their share, and each further tier allows tierRatio times as much as the tier before. The
	// last has no limit.
	tiers, tierRatio = 3, 8
	// ownBatchLoad is the load in one cut from which a member gets batches to itself.
	ownBatchLoad = MaxSize / 4
)

// An account is a member, or a relay for its replays.
type account struct {
	replays bool
	holder  uint64
}

// A charge is the part of one batch that stands in one account's line.
type charge struct {
	account
	// bytes is the load of the account's envelopes in the batch.
	bytes int
}

// shares are the members' weights.
type shares struct {
	weights map[uint64]uint32
	total   float64
}

func newShares(file *genesis.File) shares {
	s := shares{weights: map[uint64]uint32{}}
	for _, member := range file.Members {
		s.weights[member.ID] = member.Weight
		s.total += s.weight(account{holder: member.ID})
	}
	s.total = max(s.total, 1)
	return s
}

func (s shares) weight(a account) float64 {
	if a.replays {
		return replayWeight
	}
	return float64(max(s.weights[a.holder], 1))
}

// An item is what sharing out blocks needs to know of one envelope in a batch. Every candidate's
// batches are charged afresh while a vote waits, so it is read from the envelope only once.
type item struct {
	// payer is the index in the batch's payers of the account that is charged, unless the envelope is a replay.
	// bytes is the envelope's load.
	payer, bytes int32
	// isCopy is false only if the index finds the envelope in this very batch.
	isCopy bool
}

// replayPayer is the place of the relay's own account among a batch's payers.
const replayPayer = 0

// itemize fills in a batch's keys, payers and items.
func (all *heldBatches) itemize(h *heldBatch) {
	h.keys = make([]key, 0, len(h.Envelopes))
	h.payers, h.items = []account{replayPayer: {replays: true, holder: uint64(h.owner)}}, make([]item, 0, len(h.Envelopes))
	places := map[uint64]int32{}
	for _, e := range h.Envelopes {
		sender := e.Sender()
		payer, listed := places[sender]
		if !listed && !instruction.IsPetitioner(sender) {
			payer = int32(len(h.payers))
			places[sender], h.payers = payer, append(h.payers, account{holder: sender})
		}
		h.keys = append(h.keys, all.key(e.Contents))
		h.items = append(h.items, item{payer: payer, bytes: int32(e.Load())})
	}
}

// chargesOf splits a batch's envelopes among the accounts that pay for them. isReplay says which of its
// envelopes are replays.
func (p *Pool) chargesOf(h *heldBatch, isReplay func(index int) bool) []charge {
	charges := make([]charge, 0, len(h.payers))
	places := make([]int, len(h.payers)) // Of each payer's charge, counting from 1.
	for index, item := range h.items {
		payer := item.payer
		if isReplay(index) {
			payer = replayPayer
		}
		if places[payer] == 0 {
			charges = append(charges, charge{account: h.payers[payer]})
			places[payer] = len(charges)
		}
		charges[places[payer]-1].bytes += int(item.bytes)
	}
	return charges
}

// freshBytes adds up what members are charged, and all the charges.
func freshBytes(charges []charge) (fresh, all int) {
	for _, c := range charges {
		if all += c.bytes; !c.replays {
			fresh += c.bytes
		}
	}
	return fresh, all
}

func withoutReplays(charges []charge) []charge {
	return slices.DeleteFunc(slices.Clone(charges), func(c charge) bool { return c.replays })
}

// rank returns the rank that a batch with these charges would have, if it joined the ends of these
// lines.
func (s shares) rank(charges []charge, lines map[account]int) float64 {
	sum, bytes := 0.0, 0
	for _, c := range charges {
		sum += float64(c.bytes*(lines[c.account]+c.bytes/2)) / s.weight(c.account)
		bytes += c.bytes
	}
	return sum / float64(bytes)
}

func join(lines map[account]int, charges []charge) {
	for _, c := range charges {
		lines[c.account] += c.bytes
	}
}

// fairRank is the rank up to which a batch is within its members' fair shares. All such batches fit in
// one block: their bytes add up to at most twice this rank times the sum of all weights.
func (p *Pool) fairRank() float64 {
	return float64(p.limits.block) / 2 / (p.shares.total + replayWeight*float64(len(p.others)+2))
}

// byRank returns the batches sorted by rank, lowest first. They must be given in the order of their arrival.
func (s shares) byRank(batches []*heldBatch) []*heldBatch {
	lines, ranks := map[account]int{}, make(map[*heldBatch]float64, len(batches))
	for _, h := range batches {
		ranks[h] = s.rank(h.charges, lines)
		join(lines, h.charges)
	}
	return slices.SortedStableFunc(slices.Values(batches), func(a, b *heldBatch) int { return cmp.Compare(ranks[a], ranks[b]) })
}

// meanRank returns the mean rank of the members' bytes in a block that gives them these lines. One member that has the
// whole block makes that half a block, and n members with equal parts make it half of one part.
func (s shares) meanRank(lines map[account]int) float64 {
	sum, bytes := 0, 1 // Whole numbers add up the same in any order.
	for a, line := range lines {
		sum, bytes = sum+line*line/int(2*s.weight(a)), bytes+line
	}
	return float64(sum) / float64(bytes)
}

// A class says which envelopes may share a batch.
type class struct {
	tier int
	// again marks envelopes that are being batched a second time. They may count as this relay's replays, and
	// would worsen the rank of any batch that they shared.
	// wronged marks those of them that a block has left out only because of their batch.
	again, wronged bool
	// alone is set for a member that has queued ownBatchLoad or more, and member then names it. It gets batches to
	// itself, so that blocks can give it just its share.
	alone  bool
	member uint64
}

// numbersKept is how many of a batcher's numbers a class must leave free. Half are kept from the members that get batches
// to themselves, since those may be flooding. And a censor need never take the batches of a member with whose transfers
// it fills its blocks, so those can hold any numbers that they get. The last are therefore for the wronged alone.
func (c class) numbersKept() int {
	switch {
	case c.wronged && c.alone:
		return spareClaims / 2
	case c.wronged:
		return 0
	case c.alone:
		return MaxClaims / 2
	}
	return spareClaims
}

// takeQueue takes all but the overdue and the early out of the queue, until their load fills the room. It returns them class by class,
// each in the order of arrival. Lower tiers come first.
func (p *Pool) takeQueue(room int) (classes []class, byClass map[class][]instruction.Sealed) {
	all, classOf := &p.submissions, map[uint64]class{}
	for member, load := range all.queued.byMember {
		classOf[member] = class{tier: p.tier(member)}
		if load >= ownBatchLoad {
			classOf[member] = class{tier: p.tier(member), alone: true, member: member}
		}
	}
	byClass = map[class][]instruction.Sealed{}
	queue := all.queue
	all.queue, all.queued = nil, newLines()
	for _, s := range queue {
		s.isQueued = false
		if s.batch != nil || all.outstanding[s.key] != s {
			continue
		}
		if room <= 0 || p.isOverdue(s) || p.isEarly(s) {
			all.push(s)
			continue
		}
		room -= s.load
		own := classOf[s.sender]
		own.again = s.letDown
		own.wronged, s.wronged = s.wronged, false
		if byClass[own] == nil {
			classes = append(classes, own)
		}
		byClass[own] = append(byClass[own], s.Sealed)
	}
	slices.SortStableFunc(classes, func(a, b class) int { return a.tier - b.tier })
	return classes, byClass
}

// tier decides which kind of batch takes a member's envelopes, by how far its demand exceeds its
// share. It supposes that each of the member's other relays has as much waiting as this one.
// So a flood is kept apart from its first batch on, before other relays' batches show it.
func (p *Pool) tier(member uint64) (tier int) {
	here := p.held.ownLines.byMember[member] + p.submissions.queued.byMember[member]
	demand := max(p.held.lines.byMember[member], min(len(p.others)+1, deskRelays)*here)
	for limit := p.shareOf(member, p.limits.maxWindow); demand > limit && tier < tiers-1; limit *= tierRatio {
		tier++
	}
	return tier
}
