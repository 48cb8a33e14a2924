package client

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

type supervisorKey struct{}

// AsSupervisor returns a context in which a supervisor reads other members' positions, statements, books, feeds and open
// trades. Give those calls a Signer that has only the number of the Member to read.
func AsSupervisor(ctx context.Context, supervisor instruction.Signer) context.Context {
	return context.WithValue(ctx, supervisorKey{}, supervisor)
}

// A MemberHolding is how much of an asset all of a member's accounts hold, with what they have pledged or locked.
type MemberHolding struct {
	Member   uint64 `json:"member,string"`
	Quantity uint64 `json:"quantity,string"`
}

// HoldersByMember lists the members that hold an asset, on the word of credible nodes. It is for a bond's issuer, or a
// supervisor.
func (c *Client) HoldersByMember(ctx context.Context, signer instruction.Signer, asset string) ([]MemberHolding, error) {
	listed, _, err := positionPages(signer, func(token []byte) *v1.ListPositionsRequest {
		return &v1.ListPositionsRequest{HoldersOf: asset, PageToken: token}
	}, func(held *v1.Position) (MemberHolding, error) {
		if held.Owner == nil || held.Asset != asset {
			return MemberHolding{}, errors.New("it doesn't list holders")
		}
		return MemberHolding{*held.Owner, held.Quantity}, nil
	}).agreed(ctx, c)
	var all []MemberHolding
	var total uint64
	for _, held := range listed.rows {
		if held.Quantity > math.MaxUint64-total {
			return nil, fmt.Errorf("there is more of %s than can be added up", asset)
		} else if len(all) == 0 || all[len(all)-1].Member != held.Member {
			all = append(all, MemberHolding{Member: held.Member})
		}
		all[len(all)-1].Quantity, total = all[len(all)-1].Quantity+held.Quantity, total+held.Quantity
	}
	return all, err
}

// A Freeze is of an account, or else of a bond.
type Freeze struct {
	Account instruction.Account
	ISIN    string
}

// Frozen lists the frozen accounts of the signer's member and all frozen bonds, on the word of credible nodes. A supervisor
// gets every member's accounts.
func (c *Client) Frozen(ctx context.Context, signer instruction.Signer) ([]Freeze, error) {
	all, _, err := positionPages(signer, func(token []byte) *v1.ListPositionsRequest {
		return &v1.ListPositionsRequest{Frozen: true, PageToken: token}
	}, func(row *v1.Position) (Freeze, error) {
		if (row.Account == "") == (row.Asset == "") {
			return Freeze{}, errors.New("it doesn't list what is frozen")
		}
		return Freeze{instruction.Account{Member: row.GetOwner(), ID: row.Account}, row.Asset}, nil
	}).agreed(ctx, c)
	return all.rows, err
}
