package client

import (
	"context"
	"fmt"
	"math/big"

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
	all, _, err := pagedListing[forecastRow]{ask: func(ctx context.Context, n *Connection, token []byte) (none page[forecastRow], _ error) {
		ctx, err := n.as(ctx, signer)
		if err != nil {
			return none, err
		}
		said, err := n.tradePages().GetForecast(ctx, &v1.GetForecastRequest{Days: days, Account: account, PageToken: token})
		if err != nil {
			return none, err
		}
		rows, isValid := forecastRows(said)
		if !isValid {
			return none, fmt.Errorf("%w: a forecast is malformed", ErrForged)
		}
		return page[forecastRow]{height: said.Height, rows: rows, next: said.NextPageToken}, nil
	}}.agreed(ctx, c)
	if err != nil {
		return Forecast{}, err
	}
	f := Forecast{Height: all.height, Days: make([]ForecastDay, 0, len(all.rows)), Payouts: []AnnouncedPayout{}}
	for _, row := range all.rows {
		switch row := row.(type) {
		case instruction.Date:
			f.Today = row
		case ForecastDay:
			f.Days = append(f.Days, row)
		case AnnouncedPayout:
			f.Payouts = append(f.Payouts, row)
		}
	}
	return f, nil
}

// A forecastRow is today's date, a ForecastDay or an AnnouncedPayout.
type forecastRow any

func forecastRows(page *v1.GetForecastResponse) (rows []forecastRow, isValid bool) {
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
	rows = append(rows, date(page.Today))
	for _, d := range page.Days {
		rows = append(rows, ForecastDay{d.Account, d.Currency, date(d.Date), sum(d.Opening), sum(d.TradesIn), sum(d.TradesOut), sum(d.PayoutsIn), sum(d.PayoutsOut),
			sum(d.Swept), sum(d.Closing), sum(d.Shortfall), sum(d.PendingIn), sum(d.PendingOut)})
	}
	for _, p := range page.Payouts {
		listed := AnnouncedPayout{p.Kind, p.Issuer, p.Ref, p.Isin, p.Currency, p.Amount, p.Per, 0, date(p.PaymentDate), p.Step, sum(p.YourQuantity), sum(p.YourAmount)}
		if p.RecordDate != "" {
			listed.RecordDate = date(p.RecordDate)
		}
		rows = append(rows, listed)
	}
	return rows, isValid
}
