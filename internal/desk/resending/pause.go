package resending

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/book"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A restart that may have lost receipts puts off open trades and payouts, but not new instructions. So a payment that is sent
// again could come before what had funded it, and be refused for good.

const (
	// longestOutage is how long after a restart's draft a desk looks for its pause.
	longestOutage = 7 * 24 * time.Hour
	// mostBlocks is more than a pause has.
	mostBlocks        = 1 << 15
	patienceForBlocks = 3 * time.Second
	// timeToSettle is allowed after the pause for what has been put off.
	timeToSettle = time.Minute
)

// A Pause is the time for which the last restart has put things off. The zero value is ready for one client.
type Pause struct{ end atomic.Int64 }

// PutOffAt returns the time of the last restart that has put things off, in Unix milliseconds, or 0. Each goes by the version of
// its own epoch, which is its base's, whatever the chain has had before or since.
func PutOffAt(history *epoch.History) int64 {
	for _, restart := range slices.Backward(history.Restarts()) {
		if own, _ := history.Epoch(restart.Change.Number); history.Trust(restart).OperatorsAlone && rule.ALossHoldsBackDueTimes.HoldsIn(own.Version) {
			return history.PossibleLossAt(own.Number)
		}
	}
	return 0
}

// endOf returns when the pause ends, or a time long past if there is none.
func (p *Pause) endOf(ctx context.Context, c *client.Client) (time.Time, error) {
	drafted := PutOffAt(c.Verifier().History())
	if end := p.end.Load(); end != 0 || time.Since(time.UnixMilli(drafted)) > longestOutage {
		return time.UnixMilli(end), nil
	}
	var base uint64
	for _, restart := range c.Restarts() {
		if int64(restart.Time) <= drafted {
			base = restart.Base
		}
	}
	newest, err := c.Final(ctx)
	if err != nil {
		return time.Time{}, err
	} else if int64(newest.Time) < drafted { // It has yet to begin.
		return time.Now().Add(epoch.RenewalTime), nil
	}
	began := drafted // That must do if no node shows the first blocks soon.
	if newest.Height < base+mostBlocks {
		ctx, cancel := context.WithTimeout(ctx, patienceForBlocks)
		defer cancel()
		blocks, _ := c.Blocks(ctx, base+1)
		if first := slices.IndexFunc(blocks, func(b *receipt.Block) bool { return int64(b.Time) >= drafted }); first >= 0 {
			began = int64(blocks[first].Time)
		}
	}
	p.end.Store(began + epoch.RenewalTime.Milliseconds())
	return time.UnixMilli(p.end.Load()), nil
}

type position struct{ account, asset string }

// A debtor is a member whose positions some orders would debit at once.
type debtor struct {
	signer instruction.Signer
	// prices is the part of the debits that pays for bonds, which an account may take from another's cash.
	debits, prices sums
}

type sums map[position]uint64

// add stops at the greatest number.
func (s sums) add(at position, units uint64) {
	sum, carry := bits.Add64(s[at], units, 0)
	s[at] = sum | -carry
}

// A leg is what an instruction would put into one account, or else take out of it.
type leg struct {
	account  instruction.Account
	asset    string
	units    uint64
	isCredit bool
}

func legsOf(in *instruction.Instruction) (legs []leg) {
	add := func(way instruction.Way, asset string, units uint64) {
		if way.From != 0 && units > 0 {
			legs = append(legs, leg{in.From, asset, units, way.From > 0})
		}
		if way.To != 0 && units > 0 {
			legs = append(legs, leg{in.To, asset, units, way.To > 0})
		}
	}
	if effect := in.Kind.Effect(); effect.Figures == instruction.AsMoved {
		add(effect.Bonds, in.ISIN, in.Quantity)
		add(effect.Cash, in.Currency, in.Amount)
	}
	return legs
}

// Check fails during the pause if orders that can't wait would overdraw a position, while something that would bring its member
// that asset is put off.
func (p *Pause) Check(ctx context.Context, c *client.Client, orders []Order) error {
	if len(c.Restarts()) == 0 {
		return nil
	}
	orders = slices.DeleteFunc(slices.Clone(orders), func(o Order) bool {
		return o.Schedule.Wait || o.Schedule.Hold || !slices.ContainsFunc(legsOf(o.Instruction), func(l leg) bool { return !l.isCredit })
	})
	if len(orders) == 0 {
		return nil
	}
	end, err := p.endOf(ctx, c)
	if err != nil || time.Since(end) > timeToSettle {
		return err
	}
	orders, err = newAmong(ctx, c, slices.DeleteFunc(orders, func(o Order) bool { return o.Schedule.Due >= end.UnixMilli() }))
	if isBarred(err) {
		return nil
	}
	for _, d := range debtorsOf(orders) {
		if failure := d.check(ctx, c, end); !isBarred(failure) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

// debtorsOf leaves out the members whose keys are not at hand.
func debtorsOf(orders []Order) map[uint64]*debtor {
	debtors := map[uint64]*debtor{}
	for _, o := range orders {
		for _, l := range legsOf(o.Instruction) {
			signer, isAtHand := o.signerFor(l.account.Member)
			if l.isCredit || !isAtHand {
				continue
			}
			if debtors[signer.Member] == nil {
				debtors[signer.Member] = &debtor{signer, sums{}, sums{}}
			}
			d, at := debtors[signer.Member], position{l.account.ID, l.asset}
			if d.debits.add(at, l.units); o.Quantity > 0 && instruction.IsCurrency(l.asset) {
				d.prices.add(at, l.units)
			}
		}
	}
	return debtors
}

func (d *debtor) check(ctx context.Context, c *client.Client, end time.Time) error {
	statement, err := c.Positions(ctx, d.signer)
	if err != nil {
		return err
	}
	held := sums{}
	for _, p := range statement.Positions {
		held[position{p.Account, p.Asset}] = p.Quantity
	}
	short := func() []position {
		return slices.DeleteFunc(slices.Collect(maps.Keys(d.debits)), func(at position) bool { return d.debits[at] <= held[at] })
	}
	if len(short()) == 0 {
		return nil
	}
	putOff, err := d.putOffCredits(ctx, c, end)
	if err != nil {
		return err
	}
	for _, at := range short() {
		if price := d.prices[at]; price > 0 && putOff[at.asset] != "" {
			shared, err := c.CashAccount(ctx, d.signer, at.account)
			if err != nil {
				return err
			}
			d.debits[at] -= price
			d.debits.add(position{cmp.Or(shared, at.account), at.asset}, price)
		}
	}
	for _, at := range short() {
		if ref := putOff[at.asset]; ref != "" {
			return fmt.Errorf("account %q is short of %s, and the restart has put off %q, which would bring you some. What can't wait would be refused for good, "+
				"so fund the account, or send it again once that has settled, from %s on", at.account, at.asset, ref, end.Add(time.Second).UTC().Format(time.RFC3339))
		}
	}
	return nil
}

// putOffCredits returns, by asset, the ref of a trade or a payout that would bring the member some, and only awaits the pause's end.
func (d *debtor) putOffCredits(ctx context.Context, c *client.Client, end time.Time) (map[string]string, error) {
	const patience = time.Hour // ctx has the caller's own limit.
	open, err := book.Read(ctx, c, d.signer, client.TradeFilter{}, patience)
	if err != nil {
		return nil, err
	}
	defer open.Close()
	refs := map[string]string{}
	err = open.Each(func(t *client.OpenTrade) error {
		in, due := &t.Instruction, t.Instruction.Schedule.Due
		if t.Progress.Closing {
			due = in.Schedule.Repo.Due
		}
		for _, l := range legsOf(in) {
			if t.Step == instruction.AwaitingDate && due <= end.UnixMilli() && l.account.Member == d.signer.Member && l.isCredit != t.Progress.Closing {
				refs[l.asset] = in.Ref
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	forecast, err := c.Forecast(ctx, d.signer, 0, "")
	if err != nil && !isBarred(err) {
		return nil, err
	}
	for _, payout := range forecast.Payouts {
		if payout.Step == instruction.AwaitingDate.String() && payout.PaymentDate <= forecast.Today && payout.YourAmount.Big().Sign() > 0 {
			refs[payout.Currency] = payout.Ref
		}
	}
	return refs, nil
}
