package trades

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// An optional matching term is compared only if both sides give it, so no one order of the unmatched trades puts all of
// an instruction's matches together. Nor can the search step through the trades that disagree on an optional term: a
// custodian may have thousands of trades that differ only in the client, and the search must be short, yet never miss a
// match.
//
// So the unmatched trades with the same mandatory terms are grouped by which optional terms they give, and each trade
// has a key for every subset of the terms that it gives: one key if it gives none, and eight if it gives all three. An
// instruction looks once in each group, under the terms that both it and that group give.

// A termSet has a bit for each of the optional terms.
type termSet uint64

const (
	optionalCount         = 3
	allTerms      termSet = 1<<optionalCount - 1
	// digestBits is the length of a digest of optional terms: what is left of a key's 64-bit word beside a termSet. A
	// digest can be forged, but the forger would gain only a match that it could also get by leaving the term
	// out.
	digestBits = 64 - optionalCount
)

// optionalTerms has a digest of each term, or zero for one that is not given.
type optionalTerms [optionalCount]uint64

// fill takes terms that are zero.
func (o *optionalTerms) fill(matching *instruction.Matching) {
	for i, term := range matching.Terms() {
		if term != "" {
			// Turning each differently keeps two equal terms from cancelling out in a combined digest.
			o[i] = max(bits.RotateLeft64(xxhash.Sum64String(term), 21*i)>>optionalCount, 1)
		}
	}
}

func (o *optionalTerms) given() (terms termSet) {
	for i, digest := range o {
		if digest != 0 {
			terms |= 1 << i
		}
	}
	return terms
}

// digest combines the digests of the chosen terms into one. A term that is not given adds nothing to it.
func (o *optionalTerms) digest(terms termSet) (combined uint64) {
	for i, digest := range o {
		if terms&(1<<i) != 0 {
			combined ^= digest
		}
	}
	return combined
}

// A matchKey has five words of mandatory terms, one for a group and a digest, and then the amount and the trade's number.
type matchKey [8]uint64

// matchKey returns the first possible key of one side of this trade.
func (t *trade) matchKey(side instruction.Kind) matchKey {
	return firstKey(side, t.seller, t.buyer, t.bond, t.cash, t.whole.Quantity, t.traded, t.matchedTimes())
}

// firstKey takes the terms that two sides must share, with the kind of one of them.
func firstKey(side instruction.Kind, seller, buyer state.Party, bond, cash, quantity uint64, traded uint32, due int64) matchKey {
	// A party takes 40 bits, a currency 16 and a date 22.
	return matchKey{seller.Word()<<24 | cash<<8 | uint64(side), buyer.Word()<<24 | uint64(traded), bond, quantity, uint64(due)}
}

// matchKeys yields all the keys of an unmatched trade.
func (t *trade) matchKeys(yield func(matchKey) bool) {
	key, group := t.matchKey(t.kind).with(t.whole.Amount, t.number), t.optional.given()
	for subset := range group + 1 {
		if subset&^group == 0 && !yield(key.in(group, t.optional.digest(subset))) {
			return
		}
	}
}

// wanted returns the key under which a trade's other side is in a group, given that side's first possible key.
func (t *trade) wanted(first matchKey, group termSet) matchKey {
	return first.in(group, t.optional.digest(group)).with(t.whole.Amount, 0)
}

// isOtherSideOf reports whether an unmatched trade has the terms that another's other side must, given that side's first key.
func (t *trade) isOtherSideOf(own *trade, first *matchKey) bool {
	if key := t.matchKey(t.kind); (key[0]^first[0])|(key[1]^first[1])|(key[2]^first[2])|(key[3]^first[3])|(key[4]^first[4]) != 0 {
		return false
	}
	group := t.optional.given()
	wanted := own.optional.digest(group)
	for subset := group; ; subset = (subset - 1) & group {
		if found := t.optional.digest(subset) == wanted; found || subset == 0 {
			return found
		}
	}
}

func (k matchKey) mandatory() [5]uint64 { return [5]uint64(k[:5]) }
func (k matchKey) group() termSet       { return termSet(k[5] >> digestBits) }
func (k matchKey) terms() [6]uint64     { return [6]uint64(k[:6]) }
func (k matchKey) amount() uint64       { return k[6] }
func (k matchKey) number() uint64       { return k[7] }

func (k matchKey) in(group termSet, digest uint64) matchKey {
	k[5] = uint64(group)<<digestBits | digest
	return k
}

func (k matchKey) with(amount, number uint64) matchKey {
	k[6], k[7] = amount, number
	return k
}
