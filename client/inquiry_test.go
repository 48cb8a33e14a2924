package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// prunedHistory has an empty history from height 50 to 100.
type prunedHistory struct {
	historySource
	ctx context.Context
}

func (h prunedHistory) floorNow() uint64          { return 100 }
func (h prunedHistory) lifetime() context.Context { return h.ctx }

func (prunedHistory) Feed(_ context.Context, _ instruction.Signer, request FeedRequest, each func(*receipt.FeedPage) error) error {
	if request.From.Height < 50 {
		return ErrPruned
	}
	return each(&receipt.FeedPage{Complete: receipt.Completeness{Height: 100}})
}

func TestAMadeUpRefWhoseBlocksArePrunedFailsNoOther(t *testing.T) {
	var all []*inquiry
	for _, height := range []uint64{90, 7, 49, 48, 90, 60, 7} {
		q := &inquiry{in: instruction.Instruction{Kind: instruction.Void, By: payer.Member, Ref: fmt.Sprint("~", height, ".", strings.Repeat("A", 21), len(all))}}
		q.report = func(err error) {
			if height < 49 && !errors.Is(err, ErrPruned) || height >= 49 && (err != nil || q.checked != 100) {
				t.Errorf("that of height %d is checked up to %d: %v", height, q.checked, err)
			}
		}
		all = append(all, q)
	}
	search{&refChecker{network: prunedHistory{ctx: t.Context()}, keys: map[uint64]*usedKeys{}}, payer}.run(t.Context(), all)
}
