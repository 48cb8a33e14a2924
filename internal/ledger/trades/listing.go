package trades

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

func (t *trade) appendListed(items []state.OpenTrade, member uint32) []state.OpenTrade {
	isShared := !t.matched && (!t.awaitsTurn() || !t.kind.OneSided())
	for _, open := range t.instructions() {
		if (open.Sender == member || isShared) && t.kind != instruction.Cancel {
			items = append(items, state.OpenTrade{Body: open.Body, Step: t.shownStep(), Progress: t.progress(), Lapse: t.lapse,
				SellersBody: t.sellersBodyFor(open.Body), Cash: t.cashAccountsOf(member),
				FirstDue: instruction.Date(t.day), NoClaims: t.extra().noClaims || t.agreed != instruction.BothSides, MayNotSettle: t.kind.OneSided() && !t.matched,
				WaitsForObstacles: t.waitsForObstacles()})
		}
	}
	return items
}

// cashAccountsOf leaves out the counterparty's, which anyone could otherwise learn by sending a side.
func (t *trade) cashAccountsOf(member uint32) (cash [2]state.CashAccount) {
	if t.cash != 0 && t.seller.Member == member {
		cash[0] = t.sellersCash
	}
	if t.cash != 0 && t.buyer.Member == member {
		cash[1] = t.buyersCash
	}
	if t.closing || t.bond == 0 { // The seller's is the To account.
		cash[0], cash[1] = cash[1], cash[0]
	}
	return cash
}

func (t *trade) sellersBodyFor(body []byte) []byte {
	var buyer instruction.Instruction
	if !t.matched || t.closing || buyer.ParseBody(body) != nil || buyer.Kind != instruction.Receive || buyer.Amount == t.whole.Amount {
		return nil
	}
	return t.sides[0].Body
}

// List goes through a member's trades from a number on, for at most limit instructions or one trade, and appends those
// with a wanted counterparty. It also returns the number of the next trade, or 0, and what is left of the limit.
func (r *Register) List(items []state.OpenTrade, member uint32, first uint64, limit int, isWanted func(other uint32) bool) (_ []state.OpenTrade, next uint64, left int) {
	left = limit
	for t := range r.tradesOf(member, first) {
		if left < len(t.instructions()) && left < limit {
			return items, t.number, left
		}
		left -= len(t.instructions())
		if isWanted(t.members[0] ^ t.members[1] ^ member) {
			items = t.appendListed(items, member)
		}
	}
	return items, 0, left
}

// ListNamed is List for the trades of some open instructions. It may list their other sides too.
func (r *Register) ListNamed(member uint32, keys []instruction.RefKey, isWanted func(other uint32) bool) (items []state.OpenTrade) {
	var named []*trade
	for _, key := range keys {
		if t, _ := r.find(key); t != nil && slices.Contains(t.members[:], member) && isWanted(t.members[0]^t.members[1]^member) {
			named = append(named, t)
		}
	}
	slices.SortFunc(named, func(a, b *trade) int { return cmp.Compare(a.number, b.number) })
	for _, t := range slices.CompactFunc(named, (*trade).is) {
		items = t.appendListed(items, member)
	}
	return items
}
