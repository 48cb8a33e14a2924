package client

import (
	"context"
	"fmt"
	"math"
	"slices"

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
	found, err := agreed(ctx, c, func(ctx context.Context, n *Connection, allowance int) ([]MemberHolding, uint64, error) {
		return n.holders(ctx, signer, asset, allowance)
	}, slices.Equal)
	return found.answer, err
}

func (n *Connection) holders(ctx context.Context, signer instruction.Signer, asset string, allowance int) (all []MemberHolding, height uint64, err error) {
	if ctx, err = n.as(ctx, signer); err != nil {
		return nil, 0, err
	}
	var total uint64
	height, err = readPages(allowance, func(token []byte) (page, int, error) {
		response, err := n.service().ListPositions(ctx, &v1.ListPositionsRequest{HoldersOf: asset, PageToken: token})
		for _, held := range response.GetPositions() {
			if held.Owner == nil || held.Asset != asset {
				return nil, 0, fmt.Errorf("%s doesn't list holders", n.name())
			} else if held.Quantity > math.MaxUint64-total {
				return nil, 0, fmt.Errorf("%s lists more than can be added up", n.name())
			}
			if len(all) == 0 || all[len(all)-1].Member != *held.Owner {
				all = append(all, MemberHolding{Member: *held.Owner})
			}
			all[len(all)-1].Quantity, total = all[len(all)-1].Quantity+held.Quantity, total+held.Quantity
		}
		return response, len(all), err
	})
	return all, height, err
}

// A Freeze is of an account, or else of a bond.
type Freeze struct {
	Account instruction.Account
	ISIN    string
}

// Frozen lists the frozen accounts of the signer's member and all frozen bonds, on the word of credible nodes. A supervisor
// gets every member's accounts.
func (c *Client) Frozen(ctx context.Context, signer instruction.Signer) ([]Freeze, error) {
	found, err := agreed(ctx, c, func(ctx context.Context, n *Connection, allowance int) ([]Freeze, uint64, error) {
		return n.frozen(ctx, signer, allowance)
	}, slices.Equal)
	return found.answer, err
}

func (n *Connection) frozen(ctx context.Context, signer instruction.Signer, allowance int) (all []Freeze, height uint64, err error) {
	if ctx, err = n.as(ctx, signer); err != nil {
		return nil, 0, err
	}
	height, err = readPages(allowance, func(token []byte) (page, int, error) {
		response, err := n.service().ListPositions(ctx, &v1.ListPositionsRequest{Frozen: true, PageToken: token})
		for _, row := range response.GetPositions() {
			if (row.Account == "") == (row.Asset == "") {
				return nil, 0, fmt.Errorf("%s doesn't list what is frozen", n.name())
			}
			all = append(all, Freeze{instruction.Account{Member: row.GetOwner(), ID: row.Account}, row.Asset})
		}
		return response, len(all), err
	})
	return all, height, err
}
