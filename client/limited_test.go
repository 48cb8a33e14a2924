package client

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// limitedUser returns a user of member 1's account "1", and the instruction that adds it.
func limitedUser(chain *apitest.Chain) (instruction.Signer, *instruction.Instruction) {
	user := ledgertest.Signer(1, 77)
	user.KeyVersion = user.Public().UserNumber()
	rights := &instruction.Rights{Name: "anna", Role: must.Get(instruction.ParseUserRole("instruct")), Prefix: "R-", Accounts: []string{"1"}, Unlimited: true}
	return user, signedBy(chain, &instruction.Instruction{Kind: instruction.AddUser, Ref: "user", Expiry: 1 << 50, By: 1, Key: user.Public(), Rights: rights}, payer)
}

func fromUsersAccount(chain *apitest.Chain, ref string) *instruction.Instruction {
	in := chain.Transfer(ref, 5)
	in.From.ID, in.Signatures = "1", nil
	return in
}

func TestALimitedUserGetsTheEndingOfAForgottenTrade(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChainWithArchives(t, 4, 1, keeping(0))
		user, add := limitedUser(chain)
		sale, cover := fromUsersAccount(chain, "R-1"), chain.Transfer("T-2", 5)
		sale.Schedule.Wait, cover.To = true, sale.From
		settleDirectly(chain, add)
		settleDirectly(chain, signedBy(chain, sale, user))
		for i := range 20_000 { // Over a page of the feed.
			if chain.Offer(chain.Transfer(fmt.Sprintf("S-%05d", i), 1).Encode()); i%2000 == 0 {
				settleDirectly(chain)
			}
		}
		settleDirectly(chain, signedBy(chain, cover, payer))
		chain.Run(testInterval / 2)
		c := warmClient(t, chain, []Node{startPruned(t, chain, 0, nil), startPruned(t, chain, 1, nil), startPruned(t, chain, 2, nil)})
		if status, err := c.Status(testContext(t), user, "R-1"); err != nil || status.Receipt.Outcome != instruction.Settled {
			t.Errorf("its status is %+v, %v", status, err)
		}
	})
}

func TestARefThatALimitedUserMayNotReadHoldsUpNoOther(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChainWithArchives(t, 4, 1, keeping(0))
		user, add := limitedUser(chain)
		void := &instruction.Instruction{Kind: instruction.Void, Ref: "R-8", By: 1, Expiry: 1 << 50}
		settleDirectly(chain, add, signedBy(chain, void, payer), chain.Transfer("R-9", 1))
		chain.Run(testInterval / 2)
		c := warmClient(t, chain, []Node{startPruned(t, chain, 0, nil), startPruned(t, chain, 1, nil), startPruned(t, chain, 2, nil)})
		var all []*inquiry
		failures := make([]error, 3)
		for i, ref := range []string{"R-7", "R-8", "R-9"} {
			all = append(all, &inquiry{in: *fromUsersAccount(chain, ref), report: func(err error) { failures[i] = err }})
		}
		search{c.refs, user}.run(testContext(t), all)
		if failures[0] != nil || all[0].checked == 0 || failures[1] != nil || all[1].found == nil || !errors.Is(failures[2], ErrSomeAccounts) {
			t.Errorf("a new ref, a void one and one of another account get %v", failures)
		}
	})
}

func TestALimitedUsersReceiptIsProvenAgainAfterAChangeOfTheTable(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		user, add := limitedUser(chain)
		settleDirectly(chain, add)
		settleDirectly(chain, chain.Transfer("T-1", 1), signedBy(chain, fromUsersAccount(chain, "R-1"), user))
		chain.StartChange(chain.Ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 3}}}))
		chain.Run(testInterval / 2)
		c := warmClient(t, chain, nodesOf(chain))
		eventually(t, "the table changes", func() bool { return c.receipts.Epoch() > 0 })
		if status, err := c.Status(testContext(t), user, "R-1"); err != nil || !status.Receipt.IsByHistory() {
			t.Errorf("its status is %+v, %v", status, err)
		}
		if _, err := c.Pledged(testContext(t), user); connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("to list what is pledged to its member gives %v", err)
		}
	})
}

func TestAUserIsTakenForLimitedOnlyOnTheWordOfCredibleNodes(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		user, add := limitedUser(chain)
		settleDirectly(chain, add, chain.Transfer("T-1", 1))
		chain.Run(testInterval / 2)
		for count, want := range map[int]error{1: ErrUnconfirmed, 2: nil} {
			c := warmClient(t, chain, nodesOf(chain)[:count])
			if err := c.Feed(testContext(t), user, FeedRequest{AllowWithheld: true}, func(*receipt.FeedPage) error { return nil }); !errors.Is(err, want) {
				t.Errorf("from %d of 4 nodes: %v", count, err)
			}
		}
	})
}

func (l *liar) ListUsers(ctx context.Context, request *v1.ListUsersRequest) (*v1.ListUsersResponse, error) {
	return l.honest.ListUsers(asCaller(ctx), request)
}

func TestRelaysThatHavePrunedStillSayWhetherAUserIsLimited(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		user, add := limitedUser(chain)
		settleDirectly(chain, add, chain.Transfer("T-1", 1))
		chain.Run(testInterval / 2)
		for _, want := range []error{nil, ErrPruned} {
			pruned := lie{feed: noFeed, any: func(response proto.Message) {
				if said, is := response.(*v1.ListUsersResponse); is && want != nil { // So the archive withholds without a right to.
					said.Users[0].Rights = (&instruction.Rights{Name: "anna", Role: add.Rights.Role}).Append(nil)
				}
			}}
			c := warmClient(t, chain, []Node{nodesOf(chain)[0], startLiar(t, chain, 1, pruned), startLiar(t, chain, 2, pruned)})
			if err := c.Feed(testContext(t), user, FeedRequest{AllowWithheld: true}, func(*receipt.FeedPage) error { return nil }); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}
