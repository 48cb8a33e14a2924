package client

import (
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A Forecast is a member's cash on the coming days, if no instruction comes and nothing fails.
type Forecast struct {
	Height uint64           `json:"final_height"`
	Today  instruction.Date `json:"today"`
	// Days are by account, currency and date. One on which nothing is due to move in an account is left out.
	Days []ForecastDay `json:"days"`
	// Payouts are the open ones of the bonds that the member issues, holds or is due to hold, whenever they are due.
	Payouts []AnnouncedPayout `json:"payouts"`
}

// A Sum is a whole number in decimal, which may be negative or outgrow 64 bits. Cash is in minor units.
type Sum string

// Big returns the sum as a number.
func (s Sum) Big() *big.Int {
	number, _ := new(big.Int).SetString(string(s), 10)
	return number
}

// A ForecastDay is one date of one cash account. forecast.proto explains each figure.
type ForecastDay struct {
	Account    string           `json:"account"`
	Currency   string           `json:"currency"`
	Date       instruction.Date `json:"date"`
	Opening    Sum              `json:"opening"`
	TradesIn   Sum              `json:"trades_in"`
	TradesOut  Sum              `json:"trades_out"`
	PayoutsIn  Sum              `json:"payouts_in"`
	PayoutsOut Sum              `json:"payouts_out"`
	Swept      Sum              `json:"swept"`
	Closing    Sum              `json:"closing"`
	Shortfall  Sum              `json:"shortfall"`
	PendingIn  Sum              `json:"pending_in"`
	PendingOut Sum              `json:"pending_out"`
}

// An AnnouncedPayout pays Amount of Currency for every Per of a bond.
type AnnouncedPayout struct {
	Kind        string           `json:"kind"`
	Issuer      uint64           `json:"issuer,string"`
	Ref         string           `json:"ref"`
	ISIN        string           `json:"isin"`
	Currency    string           `json:"currency"`
	Amount      uint64           `json:"amount,string"`
	Per         uint64           `json:"per,string"`
	RecordDate  instruction.Date `json:"record_date,omitzero"`
	PaymentDate instruction.Date `json:"payment_date"`
	Step        string           `json:"step"`
	// YourQuantity is what the member has yet to be paid for, and YourAmount what it will get.
	YourQuantity Sum `json:"your_quantity"`
	YourAmount   Sum `json:"your_amount"`
}

// Forecast covers today and so many business days after it, for one cash account or else for all. It is the word of credible
// nodes. A user that is limited to some accounts is refused.
func (c *Client) Forecast(ctx context.Context, signer instruction.Signer, days uint32, account string) (Forecast, error) {
	found, err := agreed(ctx, c, func(ctx context.Context, n *Connection, allowance int) (f Forecast, _ uint64, err error) {
		if ctx, err = n.as(ctx, signer); err != nil {
			return f, 0, err
		}
		f.Days, f.Payouts = []ForecastDay{}, []AnnouncedPayout{}
		f.Height, err = readPages(allowance, func(token []byte) (page, int, error) {
			said, err := n.tradePages().GetForecast(ctx, &v1.GetForecastRequest{Days: days, Account: account, PageToken: token})
			if err == nil && !f.add(said) {
				err = fmt.Errorf("%w: a forecast is malformed", ErrForged)
			}
			return said, len(f.Days), err
		})
		return f, f.Height, err
	}, func(a, b Forecast) bool {
		return a.Today == b.Today && slices.Equal(a.Days, b.Days) && slices.Equal(a.Payouts, b.Payouts)
	})
	return found.answer, err
}

func (f *Forecast) add(page *v1.GetForecastResponse) (isValid bool) {
	isValid = true
	date := func(text string) instruction.Date {
		date, err := instruction.ParseDate(text)
		isValid = isValid && err == nil
		return date
	}
	sum := func(text string) Sum {
		isValid = isValid && len(text) < 64 && Sum(text).Big() != nil
		return Sum(text)
	}
	f.Today = date(page.Today)
	for _, d := range page.Days {
		f.Days = append(f.Days, ForecastDay{d.Account, d.Currency, date(d.Date), sum(d.Opening), sum(d.TradesIn), sum(d.TradesOut), sum(d.PayoutsIn), sum(d.PayoutsOut),
			sum(d.Swept), sum(d.Closing), sum(d.Shortfall), sum(d.PendingIn), sum(d.PendingOut)})
	}
	for _, p := range page.Payouts {
		listed := AnnouncedPayout{p.Kind, p.Issuer, p.Ref, p.Isin, p.Currency, p.Amount, p.Per, 0, date(p.PaymentDate), p.Step, sum(p.YourQuantity), sum(p.YourAmount)}
		if p.RecordDate != "" {
			listed.RecordDate = date(p.RecordDate)
		}
		f.Payouts = append(f.Payouts, listed)
	}
	return isValid
}
