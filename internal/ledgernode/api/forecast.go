package api

import (
	"context"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

const maxForecastDays, forecastDaysPerPage = 60, 8192

// GetForecast implements the schema. A page reads the member's whole book, so forecasts have a queue of their own.
func (s *Server) GetForecast(ctx context.Context, request *v1.GetForecastRequest) (*v1.GetForecastResponse, error) {
	if request.Days > maxForecastDays {
		return nil, invalid("days", "must be at most %d", maxForecastDays)
	}
	return listIn(ctx, s, s.forecasting, func(member uint64, view ledger.View) (*v1.GetForecastResponse, error) {
		if !view.ShowsAll() { // Any account may share its cash with any other.
			return nil, errOtherAccounts
		}
		page, err := s.backend.Ledger.Forecast(ledger.Listing{Member: member, Account: request.Account, Token: request.PageToken, Limit: forecastDaysPerPage}, int(request.Days), ctx.Err)
		response := &v1.GetForecastResponse{Height: page.Height, Today: page.Today.String(), NextPageToken: page.Next}
		for _, d := range page.Items {
			response.Days = append(response.Days, &v1.ForecastDay{Account: d.Account, Currency: d.Currency, Date: d.Date.String(), Opening: d.Opening.String(),
				TradesIn: d.TradesIn.String(), TradesOut: d.TradesOut.String(), PayoutsIn: d.PayoutsIn.String(), PayoutsOut: d.PayoutsOut.String(), Swept: d.Swept.String(),
				Closing: d.Closing.String(), Shortfall: d.Shortfall.String(), PendingIn: d.PendingIn.String(), PendingOut: d.PendingOut.String()})
		}
		for _, p := range page.Payouts {
			in := p.Terms
			listed := &v1.AnnouncedPayout{Kind: in.Kind.String(), Issuer: in.Sender(), Ref: in.Ref, Isin: in.ISIN, Currency: in.Currency, Amount: in.Amount, Per: in.Quantity,
				PaymentDate: p.PaymentDate.String(), Step: p.Step.String(), YourQuantity: p.Quantity.Big().String(), YourAmount: p.Amount.Big().String()}
			if p.RecordDate != 0 {
				listed.RecordDate = p.RecordDate.String()
			}
			response.Payouts = append(response.Payouts, listed)
		}
		return response, err
	})
}
