package client

import (
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func TestARefThatIsUsedIsNotUnknownBecauseItsReceiptWasGivenUp(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 1)
		chain.Run(testInterval)
		c := warmClient(t, chain, []Node{startLiar(t, chain, 0, lie{status: func(status *v1.InstructionStatus) { status.Stage = v1.Stage_STAGE_FINAL }})})
		c.refs.givenUpBefore = 5
		if status, err := c.Status(testContext(t), ledgertest.Signer(1, 0), "open"); err == nil || !strings.Contains(err.Error(), "the ref is used") {
			t.Errorf("it says %+v, %v", status, err)
		}
	})
}

func TestAHistoryDoesNotPassOverWhatWasGivenUp(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 1)
		chain.Run(testInterval)
		c := warmClient(t, chain, nodesOf(chain))
		migrated := *chain.Genesis
		migrated.Predecessor = &genesis.Predecessor{RefsSince: 2}
		c.mutex.Lock()
		c.options.Genesis = &migrated
		c.mutex.Unlock()
		for _, allowed := range []bool{false, true} {
			if err := c.Feed(testContext(t), payer, FeedRequest{AllowGivenUp: allowed}, func(*receipt.FeedPage) error { return nil }); (err == nil) != allowed {
				t.Errorf("a feed from the start, allowed %t: %v", allowed, err)
			}
		}
		for from := uint64(1); from <= 2; from++ {
			if err := c.History(testContext(t), payer, Cursor{Height: from}, 2, func(*receipt.Receipt, Cursor) error { return nil }); (err == nil) != (from == 2) {
				t.Errorf("from height %d: %v", from, err)
			}
		}
	})
}
