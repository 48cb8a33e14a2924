package governance

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// ReadPresent is Read once the client has seen a final block that is dated now or later. That state, and any that the
// client reads after it, has all that has happened so far, however far behind its own node was.
func ReadPresent(ctx context.Context, c *client.Client) (*State, error) {
	return ReadSince(ctx, c, time.Now())
}

// ReadSince is ReadPresent for an earlier moment.
func ReadSince(ctx context.Context, c *client.Client, moment time.Time) (*State, error) {
	since := uint64(moment.UnixMilli())
	const askAgain = 100 * time.Millisecond
	for {
		newest, err := c.Final(ctx)
		if err != nil {
			return nil, err
		}
		if newest.Time >= since {
			return Read(ctx, c)
		}
		if err := pause(ctx, askAgain); err != nil {
			return nil, fmt.Errorf("the nodes are behind, or the chain has stalled, or this machine's clock is fast: %w", err)
		}
	}
}

// Accepted returns every amendment that is in force or under way, with those of one track in the order in which they
// take effect.
func (s *State) Accepted() (all []*epoch.Amendment) {
	for _, handover := range s.history.Handovers(0, int(s.Epoch.Number)) {
		if handover.Change.Number <= s.Epoch.Number {
			all = append(all, handover.Change.Steps()...)
		}
	}
	return append(all, s.UnderWay()...)
}

// Rotating reports whether a rotation of the validator is under way.
func (s *State) Rotating(validator stake.Index) bool { return s.rotationOf(validator) != nil }

func (s *State) rotationOf(validator stake.Index) *epoch.Amendment {
	for _, amendment := range s.UnderWay() {
		if keys, rotates := amendment.Terms.(*epoch.RotateKeys); rotates && keys.Validator == validator {
			return amendment
		}
	}
	return nil
}
