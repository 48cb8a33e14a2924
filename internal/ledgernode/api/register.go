package api

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

const assetsPerPage, membersPerPage = 8192, 2048

// listForAnyone makes a page that needs no token. All who ask for such pages count as one member in the queue of listings.
func listForAnyone[Page proto.Message](ctx context.Context, s *Server, list func(*ledger.Membership) Page) (page Page, _ error) {
	if err := s.awaitCurrent(); err != nil {
		return page, err
	}
	release, err := s.listing.take(ctx, instruction.Anyone)
	if err != nil {
		return page, err
	}
	defer release()
	page = list(s.backend.Ledger.Membership())
	return page, hold(ctx, proto.Size(page))
}

// ListAssets implements the schema.
func (s *Server) ListAssets(ctx context.Context, request *v1.ListAssetsRequest) (*v1.ListAssetsResponse, error) {
	if request.Asset != "" && instruction.CheckAsset(request.Asset) != nil {
		return nil, invalid("asset", "is neither an ISIN nor a currency")
	}
	return listForAnyone(ctx, s, func(final *ledger.Membership) *v1.ListAssetsResponse {
		page := &v1.ListAssetsResponse{Height: final.Height()}
		if request.Asset != "" {
			if asset, registered := final.Asset(request.Asset); registered {
				page.Assets = append(page.Assets, listedAsset(asset))
			}
			return page
		}
		for asset := range final.Assets(request.Skip) {
			if len(page.Assets) == assetsPerPage {
				page.NextSkip = request.Skip + assetsPerPage
				break
			}
			page.Assets = append(page.Assets, listedAsset(asset))
		}
		return page
	})
}

func listedAsset(asset ledger.Asset) *v1.Asset {
	listed := &v1.Asset{Asset: asset.Name, Repaid: asset.Repaid}
	if asset.Owner != instruction.Anyone {
		listed.Owner = &asset.Owner
	}
	if terms := asset.Terms; terms != nil {
		listed.FaceDecimals = uint32(terms.FaceDecimals)
		if listed.Currency, listed.Minimum, listed.Multiple = terms.Currency, terms.Minimum, terms.Multiple; terms.Maturity != 0 {
			listed.Maturity = terms.Maturity.String()
		}
	}
	return listed
}

// ListMembers implements the schema.
func (s *Server) ListMembers(ctx context.Context, request *v1.ListMembersRequest) (*v1.ListMembersResponse, error) {
	founders := map[uint64]string{}
	for _, founder := range s.backend.Network.Genesis.Members {
		founders[founder.ID] = founder.Name
	}
	return listForAnyone(ctx, s, func(final *ledger.Membership) *v1.ListMembersResponse {
		page := &v1.ListMembersResponse{Height: final.Height()}
		for m, name := range final.Members(request.Skip) {
			if len(page.Members) == membersPerPage {
				page.NextSkip = request.Skip + membersPerPage
				break
			}
			page.Members = append(page.Members, &v1.Member{Member: m.ID, Name: cmp.Or(name, founders[m.ID]), Bic: m.BIC, Suspended: m.Suspended, Roles: s.rolesOf(m.ID, final)})
		}
		return page
	})
}

func (s *Server) rolesOf(member uint64, final *ledger.Membership) (roles []string) {
	if final.Supervises(member, s.backend.Now().UnixMilli()) {
		roles = append(roles, instruction.Supervisor.String())
	}
	for _, role := range []instruction.Role{instruction.Issuer, instruction.CashAgent} {
		if final.HasRole(member, role) {
			roles = append(roles, role.String())
		}
	}
	if slices.Contains(final.Operators(), member) {
		roles = append(roles, "operator")
	}
	return roles
}

// ListHolidays implements the schema.
func (s *Server) ListHolidays(ctx context.Context, _ *v1.ListHolidaysRequest) (*v1.ListHolidaysResponse, error) {
	return listForAnyone(ctx, s, func(final *ledger.Membership) *v1.ListHolidaysResponse {
		page := &v1.ListHolidaysResponse{Height: final.Height()}
		for _, holiday := range final.Holidays() {
			page.Holidays = append(page.Holidays, holiday.String())
			page.HolidayHeights = append(page.HolidayHeights, final.HolidayHeight(holiday))
		}
		for _, change := range final.CutOffs() {
			page.CutOffs = append(page.CutOffs, &v1.CutOffChange{Date: change.Date.String(), Dvp: change.DvP.String(), Fop: change.FoP.String(), Zone: change.Zone.String()})
		}
		return page
	})
}
