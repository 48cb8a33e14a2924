package ledger

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/forecast"
	"github.com/tidewater-clearing/tidewater/internal/ledger/payouts"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A Forecast is a page of a member's cash on the coming days.
type Forecast struct {
	Page[forecast.Day]
	Today instruction.Date
	// Payouts are those that concern the member, whenever they are due. A page has half as many as days.
	Payouts []AnnouncedPayout
}

// An AnnouncedPayout has the dates of a payout. The record date is 0 if it went by the holders as it entered.
type AnnouncedPayout struct {
	*forecast.Payout
	RecordDate, PaymentDate instruction.Date
}

// readAtOnce is how many trades or positions a forecast has in memory.
const readAtOnce = 4096

// Forecast reads all of a member's trades and positions for each page. A token is a listing's, and then the page's first account.
// It gives up once failure returns an error.
func (l *Ledger) Forecast(listing Listing, days int, failure func() error) (Forecast, error) {
	scope, token := forecast.Scope{Days: days, Only: listing.Account, Limit: listing.Limit}, listing.Token
	if len(token) > 0 {
		if split := 1 + int(token[0]); token[0] > 0 && split < len(token) {
			token, scope.From = token[1:split], string(token[split:])
		} else {
			return Forecast{}, errBadToken
		}
	}
	at, start, err := l.resume(token)
	if err != nil {
		return Forecast{}, err
	}
	calendar := l.store.Calendar.With(at.Holidays).WithCutOffs(at.CutOffs)
	reader := forecastReader{Ledger: l, at: at, id: listing.Member, failure: failure, announced: at.payouts.Announced()}
	reader.member, _ = at.Members.Index(listing.Member)
	reader.names, _, _ = l.accountsAt(at, listing.Member, "")
	all := make([]*forecast.Payout, len(reader.announced))
	for i, p := range reader.announced {
		all[i] = &p.Payout
	}
	member := forecast.Member{ID: listing.Member, CashAccount: reader.cashAccount, Supply: reader.supply, Name: func(c state.CashAccount) string { return c.Name(&reader.names) }}
	f := forecast.New(member, calendar, at.Clock, all, scope)
	reader.feed(f)

	items, next := f.Days()
	page := Forecast{Page: Page[forecast.Day]{Height: at.Height, Items: items}, Today: calendar.DateAt(at.Clock)}
	all = slices.DeleteFunc(all, func(p *forecast.Payout) bool { return !p.Concerns })
	all = all[min(start.number, uint64(len(all))):]
	for _, p := range all[:min(len(all), listing.Limit/2)] {
		listed := AnnouncedPayout{Payout: p, PaymentDate: calendar.DateAt(p.Due)}
		if p.Terms.Record != 0 {
			listed.RecordDate = calendar.DateAt(p.Terms.Record - 1)
		}
		page.Payouts = append(page.Payouts, listed)
	}
	if next == "" && len(page.Payouts) == len(all) {
		l.finish(at, nil)
	} else {
		const afterAllAccounts = "\x7f"
		token = l.finish(at, &bookmark{number: start.number + uint64(len(page.Payouts))})
		page.Next = append(append([]byte{byte(len(token))}, token...), cmp.Or(next, afterAllAccounts)...)
	}
	return page, failure()
}

// A forecastReader reads one member's affairs as of one block.
type forecastReader struct {
	*Ledger
	at        *layer
	id        uint64
	member    uint32
	names     state.Directory
	failure   func() error
	announced []*payouts.Announced
}

func (r *forecastReader) cashAccount(id string) string {
	if r.at.CashAccounts.Len() == 0 {
		return id
	}
	_, number, isOpen := r.accountsAt(r.at, r.id, id)
	if shared := state.CashAccount(r.at.CashAccounts.Get([1]uint64{state.Party{Member: r.member, Account: number}.Word()})); isOpen && shared != 0 {
		return shared.Name(&r.names)
	}
	return id
}

// supply tells only a bond's issuer.
func (r *forecastReader) supply(isin string) uint64 {
	if bond := r.at.Assets.Index(state.AssetCode(isin)); bond != state.UnknownAsset && r.at.Assets.Owners[bond] == r.id {
		return r.at.Supplies[bond].Low
	}
	return 0
}

func (r *forecastReader) feed(f *forecast.Forecast) {
	var trades []OpenTrade
	for next := new(bookmark); next != nil && r.failure() == nil; {
		trades, next = r.at.listOpen(trades, Listing{Member: r.id, Limit: readAtOnce}, *next)
		for i := range trades {
			f.AddTrade(&trades[i])
		}
	}
	byBond := map[uint32][]*payouts.Announced{}
	for _, p := range r.announced {
		byBond[p.Bond] = append(byBond[p.Bond], p)
		for account, held := range p.Saved(r.member) {
			f.AddHolder(&p.Payout, r.names.ID(account), held)
		}
	}
	if len(byBond) > 0 {
		r.eachPosition(func(e state.Entry) {
			for _, p := range byBond[e.Asset] {
				if p.GoesByPosition(state.Party{Member: r.member, Account: e.Account}) {
					f.AddHolder(&p.Payout, r.names.ID(e.Account), e.Quantity)
				}
			}
		})
	}
	f.EndHolders()
	assets := map[uint32]string{}
	r.eachPosition(func(e state.Entry) {
		if assets[e.Asset] == "" {
			assets[e.Asset] = state.AssetName(r.at.Assets.Codes[e.Asset])
		}
		if name := assets[e.Asset]; len(name) == len("EUR") {
			f.AddCash(r.names.ID(e.Account), name, e.Quantity)
		}
	})
}

func (r *forecastReader) eachPosition(visit func(state.Entry)) {
	room := new(entryRoom)
	for wanted := (state.Span{End: state.Position{Account: math.MaxUint64, Asset: state.UnknownAsset}}); r.failure() == nil; {
		entries, read := r.entriesAt(r.locked, room, r.at, r.id, wanted, readAtOnce)
		for _, e := range entries {
			visit(e)
		}
		if read == wanted {
			return
		}
		wanted.From = read.End
	}
}
