package payouts

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// Register is the set of payouts that have not ended.
type Register struct {
	byKey  map[instruction.RefKey]*payout
	byBond map[uint32][]instruction.RefKey
	counts map[uint32]int // by the payer's member
	// byIssuer is by that member and the payout's number.
	byIssuer btree.Tree[[2]uint64, instruction.RefKey]
	// bySigner has those that are not paying, by each signer's id, its key's version and the payout's number.
	bySigner btree.Tree[[3]uint64, instruction.RefKey]
	// numbered is how many payouts there have ever been.
	numbered uint64
	// outlook is nil if it is out of date. Only execution uses it.
	outlook *outlook
}

func NewRegister() *Register {
	return &Register{byKey: map[instruction.RefKey]*payout{}, byBond: map[uint32][]instruction.RefKey{}, counts: map[uint32]int{}}
}

func (all *Register) add(p *payout) {
	all.byKey[p.Newest.Key], all.byBond[p.bond] = p, append(slices.Clip(all.byBond[p.bond]), p.Newest.Key)
	all.counts[p.payer.Member]++
	all.byIssuer.Put([2]uint64{uint64(p.payer.Member), p.number}, p.Newest.Key)
	for i := 0; i < len(p.terms.Signatures) && p.step != instruction.Paying; i++ {
		all.bySigner.Put(p.signerKey(i), p.Newest.Key)
	}
	all.outlook = nil
}

func (all *Register) remove(p *payout) {
	delete(all.byKey, p.Newest.Key)
	all.byBond[p.bond] = slices.DeleteFunc(slices.Clone(all.byBond[p.bond]), func(key instruction.RefKey) bool { return key == p.Newest.Key })
	if len(all.byBond[p.bond]) == 0 {
		delete(all.byBond, p.bond)
	}
	all.counts[p.payer.Member]--
	all.byIssuer.Remove([2]uint64{uint64(p.payer.Member), p.number})
	all.forgetSigners(p)
}

func (p *payout) signerKey(signer int) [3]uint64 {
	return [3]uint64{p.terms.Signatures[signer].Member, p.terms.Signatures[signer].KeyVersion, p.number}
}

func (all *Register) forgetSigners(p *payout) {
	for i := range p.terms.Signatures {
		all.bySigner.Remove(p.signerKey(i))
	}
}

// signedWith returns the payouts that are not paying, and that a member has signed with the keys from one version to another,
// oldest first.
func (all *Register) signedWith(id, first, last uint64) (found []*payout) {
	for at, key := range all.bySigner.From([3]uint64{id, first}) {
		if at[0] != id || at[1] > last {
			break
		}
		found = append(found, all.byKey[key])
	}
	slices.SortFunc(found, byAge)
	return slices.Compact(found)
}

// of yields an issuer's payouts, from a number on.
func (all *Register) of(issuer uint32, first uint64) iter.Seq[*payout] {
	return func(yield func(*payout) bool) {
		for at, key := range all.byIssuer.From([2]uint64{uint64(issuer), first}) {
			if at[0] != uint64(issuer) || !yield(all.byKey[key]) {
				return
			}
		}
	}
}

// where returns the wanted payouts, oldest first.
func (all *Register) where(wanted func(*payout) bool) (found []*payout) {
	for _, p := range all.byKey {
		if wanted(p) {
			found = append(found, p)
		}
	}
	slices.SortFunc(found, byAge)
	return found
}

func byAge(a, b *payout) int { return cmp.Compare(a.number, b.number) }

// CouponsOf yields the terms of a bond's open coupons, oldest first. They must not be changed.
func (all *Register) CouponsOf(bond uint32) iter.Seq[*instruction.Instruction] {
	return func(yield func(*instruction.Instruction) bool) {
		for _, key := range all.byBond[bond] {
			if terms := &all.byKey[key].terms; terms.Kind == instruction.Coupon && !yield(terms) {
				return
			}
		}
	}
}

// UnreachedCouponsOf yields those of them that have no record time, and whose claims the clock has yet to raise.
func (all *Register) UnreachedCouponsOf(bond uint32) iter.Seq[*instruction.Instruction] {
	return func(yield func(*instruction.Instruction) bool) {
		for _, key := range all.byBond[bond] {
			if p := all.byKey[key]; p.hasClaimsToCome() && !yield(&p.terms) {
				return
			}
		}
	}
}

func (p *payout) hasClaimsToCome() bool { return p.claiming || p.deferred && p.isUndatedCoupon() }

func (p *payout) isUndatedCoupon() bool {
	return p.terms.Kind == instruction.Coupon && p.terms.Record == 0
}

// OpenUnder returns the instruction of the payout that has a ref, or nil.
func (all *Register) OpenUnder(key instruction.RefKey) *state.OpenInstruction {
	if p := all.byKey[key]; p != nil {
		return &p.OpenInstruction
	}
	return nil
}

// AppendListed appends at most so many of a member's payouts, from a number on. It also returns the number of the next, or 0.
func (all *Register) AppendListed(items []state.OpenTrade, member uint32, first uint64, room int) (_ []state.OpenTrade, next uint64) {
	for p := range all.of(member, first) {
		if room--; room < 0 {
			return items, p.number
		}
		items = append(items, state.OpenTrade{Body: p.Body, Step: p.step, Lapse: p.lapse})
	}
	return items, 0
}

// Len counts the open payouts.
func (all *Register) Len() int { return len(all.byKey) }

// Saved counts the quantities that are kept for record times, which are most of the register's memory.
func (all *Register) Saved() (count int) {
	for _, p := range all.byKey {
		count += p.saved.Len()
	}
	return count
}
