package client

import (
	"errors"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// The trade is open, and stands in for one whose ending is withheld: the search finds none among what the user may read.
func TestALimitedUserThatFindsNoEndingIsNotToldThatThereIsNone(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		user, add := limitedUser(chain)
		sale := fromUsersAccount(chain, "R-1")
		sale.Schedule.Wait = true
		settleDirectly(chain, add)
		settleDirectly(chain, signedBy(chain, sale, user))
		settleDirectly(chain, chain.Transfer("T-2", 1))
		chain.Run(testInterval / 2)
		c := warmClient(t, chain, []Node{startPruned(t, chain, 0, nil), startPruned(t, chain, 1, nil), startPruned(t, chain, 2, nil)})
		q := &inquiry{in: *sale, found: must.Get(c.Status(testContext(t), user, "R-1")).Receipt}
		if (search{c.refs, user}).findEndings(testContext(t), []*inquiry{q}); !errors.Is(q.failure, ErrSomeAccounts) {
			t.Errorf("it has found %v, and fails with %v", q.found.Outcome, q.failure)
		}
	})
}
