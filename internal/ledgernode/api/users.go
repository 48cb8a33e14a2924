package api

import (
	"context"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const usersPerPage = 64

// ListUsers implements the schema.
func (s *Server) ListUsers(ctx context.Context, request *v1.ListUsersRequest) (*v1.ListUsersResponse, error) {
	return listFor(ctx, s, func(id uint64, view ledger.View) (*v1.ListUsersResponse, error) {
		height, members := s.backend.Ledger.Final().Height, s.backend.Ledger.Membership()
		member, _ := members.Member(id)
		_, revoked := members.View(id, member.KeyVersion, 0)
		policy := members.Policy(id)
		response := &v1.ListUsersResponse{Height: height, Roots: uint32(policy.Roots), ApproveFreeDeliveries: policy.ApproveFreeDeliveries, OwnKeyRevoked: revoked != nil}
		for user := range members.Users(id) {
			switch number := user.Key.UserNumber(); {
			case number < request.FromNumber || user.RevokedAt != 0 || !view.ShowsUser(number):
			case len(response.Users) == usersPerPage:
				response.NextNumber = number
				return response, nil
			default:
				response.Users = append(response.Users, &v1.User{Number: number, Key: user.Key[:], Rights: user.Rights.Append(nil), Fields: asMap(receipt.DescribeRights(user.Rights))})
			}
		}
		return response, nil
	})
}
