package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/google/btree"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// maxLapsesPerBlock keeps a block's outcomes bounded. What is left over can no
// longer match, and lapses in the next blocks.
const maxLapsesPerBlock = 8192

// waiting is one side of a trade. It never changes.
type waiting struct {
	body                 []byte
	key                  RefKey
	terms                TermsHash
	trade                [32]byte
	sender, counterparty uint64
	expiry               int64
	arrival              uint64
	// height and leaf are where its outcome is.
	height uint64
	leaf   uint32
}

// openRef returns the latest leaf of the open instruction that has a ref.
func (r *registry) openRef(sender uint64, key RefKey) (Ref, bool) {
	if r.unmatched.bySender.Len() == 0 {
		return Ref{}, false
	}
	w, found := r.unmatched.bySender.Get(&waiting{sender: sender, key: key})
	if !found {
		return Ref{}, false
	}
	return Ref{Key: key, Terms: w.terms, Height: w.height, Leaf: w.leaf}, true
}

// unmatched is the waiting instructions, in the three orders that they are
// looked for in. The trees copy on write, so a clone costs next to nothing.
type unmatched struct {
	bySender, byTrade, byExpiry *btree.BTreeG[*waiting]
	arrivals                    uint64
}

func newUnmatched() *unmatched {
	const degree = 16
	return &unmatched{
		bySender: btree.NewG(degree, func(a, b *waiting) bool {
			if a.sender != b.sender {
				return a.sender < b.sender
			}
			return bytes.Compare(a.key[:], b.key[:]) < 0
		}),
		byTrade: btree.NewG(degree, func(a, b *waiting) bool {
			if a.counterparty != b.counterparty {
				return a.counterparty < b.counterparty
			}
			order := bytes.Compare(a.trade[:], b.trade[:])
			return order < 0 || order == 0 && a.arrival < b.arrival
		}),
		byExpiry: btree.NewG(degree, func(a, b *waiting) bool {
			return a.expiry < b.expiry || a.expiry == b.expiry && a.arrival < b.arrival
		}),
	}
}

// tradeOf names what the given side of in's trade has to say in order to match.
// The hash is kept whole, because here a collision would settle other terms.
func tradeOf(in *instruction.Instruction, side instruction.Kind) [32]byte {
	var buffer [128]byte
	trade := *in
	trade.Kind, trade.Ref, trade.Stamp = side, "", 0
	return sha256.Sum256(trade.AppendTerms(buffer[:0]))
}

func otherSide(in *instruction.Instruction) (side instruction.Kind, member uint64) {
	if in.Kind == instruction.Deliver {
		return instruction.Receive, in.To.Member
	}
	return instruction.Deliver, in.From.Member
}

func (u *unmatched) add(in *instruction.Instruction, body []byte, height uint64, leaf uint32) {
	_, counterparty := otherSide(in)
	u.arrivals++
	w := &waiting{body: bytes.Clone(body), key: FirstKey(in.Sender(), in.Ref), terms: Terms(in), trade: tradeOf(in, in.Kind),
		sender: in.Sender(), counterparty: counterparty, expiry: in.Expiry, arrival: u.arrivals, height: height, leaf: leaf}
	u.bySender.ReplaceOrInsert(w)
	u.byTrade.ReplaceOrInsert(w)
	u.byExpiry.ReplaceOrInsert(w)
}

// matchFor returns the oldest live instruction that is the other side of in.
func (u *unmatched) matchFor(in *instruction.Instruction, now int64) (match *waiting) {
	side, _ := otherSide(in)
	wanted := &waiting{counterparty: in.Sender(), trade: tradeOf(in, side)}
	u.byTrade.AscendGreaterOrEqual(wanted, func(w *waiting) bool {
		if w.trade == wanted.trade && w.expiry >= now {
			match = w
		}
		return w.trade == wanted.trade && match == nil
	})
	return match
}

// concerning returns what member sent or is asked to match.
func (u *unmatched) concerning(member uint64) []*waiting {
	var found []*waiting
	u.bySender.AscendGreaterOrEqual(&waiting{sender: member}, func(w *waiting) bool {
		if w.sender == member && w.counterparty != member {
			found = append(found, w)
		}
		return w.sender == member
	})
	u.byTrade.AscendGreaterOrEqual(&waiting{counterparty: member}, func(w *waiting) bool {
		if w.counterparty == member {
			found = append(found, w)
		}
		return w.counterparty == member
	})
	return found
}

// all returns every waiting instruction, oldest first.
func (u *unmatched) all() []*waiting {
	found := make([]*waiting, 0, u.bySender.Len())
	u.bySender.Ascend(func(w *waiting) bool {
		found = append(found, w)
		return true
	})
	slices.SortFunc(found, func(a, b *waiting) int { return cmp.Compare(a.arrival, b.arrival) })
	return found
}

// inOrderOfArrival sorts the instructions, and returns their bodies.
func inOrderOfArrival(found []*waiting) [][]byte {
	slices.SortFunc(found, func(a, b *waiting) int { return cmp.Compare(a.arrival, b.arrival) })
	bodies := make([][]byte, len(found))
	for i, w := range found {
		bodies[i] = w.body
	}
	return bodies
}

// ownUnmatched returns this block's own copy of the waiting instructions.
func (x *execution) ownUnmatched() *unmatched {
	if u := x.unmatched; u == x.parent.unmatched {
		x.unmatched = &unmatched{u.bySender.Clone(), u.byTrade.Clone(), u.byExpiry.Clone(), u.arrivals}
	}
	return x.unmatched
}

// match tries the trade at once if its other side is waiting, and both sides
// then end alike. Otherwise the instruction waits.
func (x *execution) match(p *prepared, body []byte) instruction.Outcome {
	if _, _, refusal := x.locateBoth(p); refusal != unrefused {
		return refusal
	}
	if other := x.unmatched.matchFor(&p.Instruction, x.block.Time); other != nil {
		outcome := x.transfer(p)
		x.end(other, outcome)
		return outcome
	}
	sender := x.ownMembers().find(p.Sender())
	if sender.unmatched >= x.ledger.Limits.Unmatched {
		return instruction.TooManyOpen
	}
	sender.unmatched++
	x.ownUnmatched().add(&p.Instruction, body, x.height, uint32(len(x.leaves)))
	return instruction.Unmatched
}

func (x *execution) cancel(p *prepared) instruction.Outcome {
	target, found := x.unmatched.bySender.Get(&waiting{sender: p.By, key: FirstKey(p.By, p.Target)})
	if !found {
		return instruction.NothingToCancel
	}
	x.end(target, instruction.Cancelled)
	return instruction.Settled
}

// cancelAllOf ends all that a member has waiting, oldest first.
func (x *execution) cancelAllOf(member uint64) {
	own := slices.DeleteFunc(x.unmatched.concerning(member), func(w *waiting) bool { return w.sender != member })
	slices.SortFunc(own, func(a, b *waiting) int { return cmp.Compare(a.arrival, b.arrival) })
	for _, w := range own {
		x.end(w, instruction.Cancelled)
	}
}

func (x *execution) lapseUnmatched() {
	for range maxLapsesPerBlock {
		soonest, found := x.unmatched.byExpiry.Min()
		if !found || soonest.expiry >= x.block.Time {
			return
		}
		x.end(soonest, instruction.Lapsed)
	}
}

func (x *execution) end(w *waiting, outcome instruction.Outcome) {
	u := x.ownUnmatched()
	u.bySender.Delete(w)
	u.byTrade.Delete(w)
	u.byExpiry.Delete(w)
	x.ownMembers().find(w.sender).unmatched--
	x.emit(Leaf{Body: w.body, Source: Earlier, Outcome: outcome}, w.key, w.terms)
}
