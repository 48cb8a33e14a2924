package gateway

import (
	"context"
	"errors"
	"math"
	"sync"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// openedAccounts tells an empty account from one that doesn't exist, which proven positions can't. An account is in the
// opening books, or the member's history shows its opening. That is read only when a query needs it, and then once.
type openedAccounts struct {
	mutex sync.Mutex
	known map[string]bool
	next  receipt.Cursor
}

func (o *openedAccounts) has(ctx context.Context, network Network, signer instruction.Signer, isFounder bool, account string) (bool, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.known == nil && !isFounder { // It has no opening books.
		o.known = map[string]bool{}
	}
	if o.known == nil {
		opening, err := network.Books(ctx, signer, 0, math.MaxUint64)
		if err != nil {
			return false, err
		}
		o.known = map[string]bool{}
		for _, position := range opening.Positions {
			o.known[position.Account] = true
		}
	}
	err := network.Feed(ctx, signer, client.FeedRequest{From: o.next}, func(page *receipt.FeedPage) error {
		for _, r := range page.Outcomes {
			if in := &r.Instruction; in.Kind == instruction.Open && in.To.Member == signer.Member && r.Outcome == instruction.Settled {
				o.known[in.To.ID] = true
			}
		}
		if o.next = page.Next; o.known[account] {
			return errors.New("there is no need to read on")
		}
		return nil
	})
	if o.known[account] {
		return true, nil
	}
	return false, err
}
