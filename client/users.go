package client

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// Users says who may act for a member. It has no proof, and is the word of credible nodes.
type Users struct {
	Policy        instruction.Policy
	OwnKeyRevoked bool
	// Users are those that have not been revoked, by number. Some may have expired.
	Users []User
}

// A User is a key, and what its member lets it do.
type User struct {
	Key instruction.Key
	instruction.Rights
}

// Users lists the users of the signer's member. A user that is limited to some accounts finds only itself.
func (c *Client) Users(ctx context.Context, signer instruction.Signer) (all Users, _ error) {
	ctx = begun(ctx)
	for next := uint64(instruction.FirstUser); next != 0; {
		from := next // A slow node's call may outlast the page.
		found, err := agreed(ctx, c, func(ctx context.Context, n *Connection) (*v1.ListUsersResponse, uint64, error) {
			return n.users(ctx, signer, from)
		}, func(a, b *v1.ListUsersResponse) bool { return proto.Equal(a, b) })
		if err != nil {
			return Users{}, err
		}
		page := found.answer
		all.Policy, all.OwnKeyRevoked = instruction.Policy{Roots: uint8(page.Roots), ApproveFreeDeliveries: page.ApproveFreeDeliveries}, page.OwnKeyRevoked
		for _, listed := range page.Users {
			r := wire.NewReader(listed.Rights)
			rights := instruction.ReadRights(r)
			if r.Finish() != nil || len(listed.Key) != len(instruction.Key{}) {
				return Users{}, fmt.Errorf("%w: a user is malformed", ErrForged)
			}
			all.Users = append(all.Users, User{instruction.Key(listed.Key), *rights})
		}
		next = page.NextNumber
	}
	return all, nil
}

// users returns a page and its height apart, so that nodes at different heights can agree.
func (n *Connection) users(ctx context.Context, signer instruction.Signer, from uint64) (_ *v1.ListUsersResponse, height uint64, _ error) {
	ctx, err := n.as(ctx, signer)
	if err != nil {
		return nil, 0, err
	}
	page, err := n.service().ListUsers(ctx, &v1.ListUsersRequest{FromNumber: from})
	if err == nil {
		height, page.Height = page.Height, 0
	}
	return page, height, err
}
