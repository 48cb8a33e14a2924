package trades

import "github.com/tidewater-clearing/tidewater/internal/ledger/state"

// A covered trade is refused if it would overflow a position, or start one beyond its member's quota. Far from those limits
// no order of events can meet them. So whatever could change a count that may be near its limit, up or down, awaits its
// turn, and the clock never sees a later change that matters.

// contestsLimits reports whether a trade is such a one.
func (x *Run) contestsLimits(t *trade) bool {
	for leg := range t.moving {
		isCash, isVast := leg.from.Asset == t.cash, x.maySupplyExceed(leg.from.Asset, leg.quantity, state.VastPosition)
		contests := func(key state.PositionKey, debit, credit uint64) bool {
			isNearQuota := x.isNearQuota(key.Member)
			if !isNearQuota && !isVast {
				return false
			}
			held, r := x.Balance(key), x.reachOn(key, isCash)
			return isNearQuota && held-min(held, debit) <= r.byTrades+r.byOthers || isVast && held+r.brought > state.VastPosition-credit
		}
		if contests(leg.from, leg.quantity, 0) || contests(leg.to, 0, leg.quantity) {
			return true
		}
	}
	return false
}

// maySupplyExceed reports whether the backlog and some quantity more could take an asset's supply over a limit.
func (x *Run) maySupplyExceed(asset, more, limit uint64) bool {
	return x.SupplyOf(x.Assets.Index(asset)).Plus(capped(x.queues.debts.unmade.Get(asset))).Plus(more).Exceeds(limit)
}

// isNearQuota reports whether the backlog and one more trade could take a member past half of its quota of positions,
// which is the first of its limits.
func (x *Run) isNearQuota(member uint32) bool {
	if _, found := x.queues.firstObstructed(obstructedKey{uint64(state.FullQuota), uint64(member)}); found {
		return true
	}
	const legs = 2
	d := &x.queues.debts
	risks, currencies := d.risksOf(member), len(x.BondWatcher.Due().Currencies)
	most := legs + currencies*x.Books[member].Accounts.Size() + d.swept.Len()
	if currencies > 0 || len(x.register.repayments) > 0 {
		most += risks.repos
	}
	fits := func(growth int) bool { return x.HasRoomForUnsolicited(member, growth) && x.HasRoom(member, growth) }
	if fits(most + 2*legs*risks.trades) { // That spares most members a look at the pressure.
		return false
	}
	return !fits(most + x.queues.countCredited(member, x.Now))
}
