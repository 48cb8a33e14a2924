package client

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// An Asset is a bond or a currency in the register.
type Asset struct {
	// Name is an ISIN or a currency's code.
	Name string
	// Owner is its issuer or cash agent, or nil if it has none.
	Owner *uint64
	// Terms is nil unless it is a bond whose terms have been registered.
	Terms  *instruction.BondTerms
	Repaid bool
}

// Assets lists the register's bonds and currencies, or only the one that is named. The list has no proof, and is the word
// of credible nodes.
func (c *Client) Assets(ctx context.Context, only string) (assets []Asset, _ error) {
	if only != "" && instruction.CheckAsset(only) != nil {
		return nil, instruction.CheckAsset(only)
	}
	ctx = begun(ctx)
	for skip := uint32(0); ; {
		request := &v1.ListAssetsRequest{Asset: only, Skip: skip} // A slow node's call may outlast the page.
		page, err := agreedPage(ctx, c, func(ctx context.Context, n *Connection) (*v1.ListAssetsResponse, error) {
			return n.service().ListAssets(ctx, request)
		})
		if err != nil {
			return nil, err
		}
		for _, listed := range page.Assets {
			asset, err := readAsset(listed)
			if err != nil {
				return nil, err
			}
			assets = append(assets, asset)
		}
		if skip = page.NextSkip; skip == 0 {
			return assets, nil
		}
	}
}

func readAsset(listed *v1.Asset) (_ Asset, err error) {
	asset := Asset{Name: listed.Asset, Owner: listed.Owner, Repaid: listed.Repaid}
	if listed.Currency != "" {
		asset.Terms = &instruction.BondTerms{Currency: listed.Currency, Minimum: listed.Minimum, Multiple: listed.Multiple, FaceDecimals: uint8(listed.FaceDecimals)}
		if listed.Maturity != "" {
			asset.Terms.Maturity, err = instruction.ParseDate(listed.Maturity)
		}
	}
	if err != nil || instruction.CheckAsset(asset.Name) != nil || listed.FaceDecimals > instruction.MaxFaceDecimals {
		return Asset{}, fmt.Errorf("%w: an asset is malformed", ErrForged)
	}
	return asset, nil
}

// A Member is a firm in the register.
type Member struct {
	ID        uint64   `json:"member,string"`
	Name      string   `json:"name"`
	BIC       string   `json:"bic,omitempty"`
	Suspended bool     `json:"suspended,omitempty"`
	Roles     []string `json:"roles,omitempty"`
}

// Members lists the register's members, on the word of credible nodes.
func (c *Client) Members(ctx context.Context) (members []Member, _ error) {
	ctx = begun(ctx)
	for skip := uint32(0); ; {
		request := &v1.ListMembersRequest{Skip: skip}
		page, err := agreedPage(ctx, c, func(ctx context.Context, n *Connection) (*v1.ListMembersResponse, error) {
			return n.service().ListMembers(ctx, request)
		})
		if err != nil {
			return nil, err
		}
		for _, m := range page.Members {
			members = append(members, Member{m.Member, m.Name, m.Bic, m.Suspended, m.Roles})
		}
		if skip = page.NextSkip; skip == 0 {
			return members, nil
		}
	}
}

// Calendar returns the genesis file's calendar, with the holidays that credible nodes say the operators have added,
// and their changes of the cut-offs.
func (c *Client) Calendar(ctx context.Context) (genesis.Calendar, error) {
	page, err := agreedPage(ctx, c, func(ctx context.Context, n *Connection) (*v1.ListHolidaysResponse, error) {
		page, err := n.service().ListHolidays(ctx, new(v1.ListHolidaysRequest))
		if err == nil && len(page.HolidayHeights) != len(page.Holidays) { // A build that runs only version 2 gives none.
			page.HolidayHeights = make([]uint64, len(page.Holidays))
		}
		return page, err
	})
	added := make([]instruction.Date, len(page.GetHolidays()))
	for i, text := range page.GetHolidays() {
		if added[i].UnmarshalText([]byte(text)) != nil {
			return genesis.Calendar{}, fmt.Errorf("%w: a holiday is malformed", ErrForged)
		}
	}
	changes := make([]genesis.CutOffChange, len(page.GetCutOffs()))
	for i, said := range page.GetCutOffs() {
		change := &changes[i]
		var badZone error
		if change.Zone, badZone = genesis.ParseZone(said.Zone); errors.Join(badZone, change.Date.UnmarshalText([]byte(said.Date)), change.DvP.UnmarshalText([]byte(said.Dvp)), change.FoP.UnmarshalText([]byte(said.Fop))) != nil {
			return genesis.Calendar{}, fmt.Errorf("%w: a cut-off is malformed", ErrForged)
		}
	}
	return c.Verifier().Genesis().Calendar().WithAdded(added, page.GetHolidayHeights()).WithCutOffs(changes), err
}

// Parameters returns the network's, as the newest handover that the client knows has left them.
func (c *Client) Parameters() genesis.Parameters { return c.Verifier().History().Latest().Parameters }

// ProtocolVersion returns the network's, by the same handover as Parameters.
func (c *Client) ProtocolVersion() uint32 { return c.Verifier().History().Latest().Version }

// agreedPage returns a page of a list that seldom changes. It clears the page's height, so that nodes at different
// heights can agree.
func agreedPage[Page interface {
	proto.Message
	GetHeight() uint64
}](ctx context.Context, c *Client, ask func(context.Context, *Connection) (Page, error)) (Page, error) {
	found, err := agreed(ctx, c, func(ctx context.Context, n *Connection) (Page, uint64, error) {
		page, err := ask(ctx, n)
		height := page.GetHeight()
		if message := page.ProtoReflect(); err == nil {
			message.Clear(message.Descriptor().Fields().ByName("height"))
		}
		return page, height, err
	}, func(a, b Page) bool { return proto.Equal(a, b) })
	return found.answer, err
}
