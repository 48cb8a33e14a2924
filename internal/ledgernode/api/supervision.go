package api

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

var errNoHolders = errors.New("only a supervisor, or a bond's issuer once the notice has run since its assignment and since protocol version 4 began, may list holders, and not with a key for some accounts")

// subjectOf returns the member that a call asks to read in place of its caller, or nil.
func subjectOf(call connect.CallInfo) (*uint64, error) {
	text := call.RequestHeader().Get(access.SubjectHeader)
	if text == "" {
		return nil, nil
	}
	member, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return nil, invalid(access.SubjectHeader, "is not a member's number")
	}
	return &member, nil
}

// checkSupervisor fails unless a token may read its subject.
func (s *Server) checkSupervisor(token access.Token) error {
	if view, _ := s.viewOf(token); !view.ShowsAll() {
		return connect.NewError(connect.CodePermissionDenied,
			fmt.Errorf("member %d is not a supervisor whose notice has run, or this key may read only some accounts", token.Member))
	}
	if _, known := s.backend.Ledger.Membership().Member(*token.Subject); !known {
		return invalid(access.SubjectHeader, "%d is not a member", *token.Subject)
	}
	return nil
}

func (s *Server) listHolders(ctx context.Context, request *v1.ListPositionsRequest) (*v1.ListPositionsResponse, error) {
	if request.Account != "" || request.Pledged || instruction.CheckAsset(request.HoldersOf) != nil {
		return nil, invalid("holders_of", "must be an ISIN or a currency, and has no place beside account or pledged")
	}
	// It reads all positions, so it waits with the forecasts, and holds up no listing.
	return listIn(ctx, s, s.forecasting, func(member uint64, view ledger.View) (*v1.ListPositionsResponse, error) {
		if !view.ShowsAll() || !s.maySeeHolders(member, request.HoldersOf) {
			return nil, errNoHolders
		}
		page, err := s.backend.Ledger.ListHolders(ledger.Listing{Token: request.PageToken, Limit: positionsPerPage}, request.HoldersOf)
		return withOwners(page), err
	})
}

// maySeeHolders also has every issuer wait out the notice after protocol version 4 has begun. An assignment before that
// had none, and the ledger can't tell which bonds had one lately.
func (s *Server) maySeeHolders(member uint64, asset string) bool {
	now, notice := s.backend.Now().UnixMilli(), s.backend.Network.Genesis.Roles.KeyRecoveryDelay()
	began, hasBegun := epoch.HistoryOf(s.backend.Network).StartOf(genesis.Version4)
	return hasBegun && now > began+notice.Milliseconds() && s.backend.Ledger.Membership().MaySeeHolders(member, asset, now)
}

func (s *Server) listFrozen(ctx context.Context, request *v1.ListPositionsRequest) (*v1.ListPositionsResponse, error) {
	if request.Account != "" || request.Pledged || request.HoldersOf != "" {
		return nil, invalid("frozen", "has no place beside account, pledged or holders_of")
	}
	token, err := s.caller(ctx)
	if err != nil {
		return nil, err
	}
	return listFor(ctx, s, func(member uint64, view ledger.View) (*v1.ListPositionsResponse, error) {
		seesAll := view.ShowsAll() && s.backend.Ledger.Membership().Supervises(token.Member, s.backend.Now().UnixMilli())
		page, err := s.backend.Ledger.ListFrozen(ledger.Listing{Token: request.PageToken, Limit: positionsPerPage}, func(account instruction.Account) bool {
			return seesAll || account.Member == member && view.ShowsAccount(account)
		})
		response := withOwners(page)
		for _, row := range response.Positions {
			if row.Account == "" {
				row.Owner = nil
			}
		}
		return response, err
	})
}
