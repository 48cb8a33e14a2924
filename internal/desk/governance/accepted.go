package governance

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// ReadPresent is Read for a sender, which waits through a stall for as long as its context allows.
func ReadPresent(ctx context.Context, c *client.Client) (*State, error) {
	return ReadSince(ctx, c, time.Now())
}

// ReadSince is ReadPresent for an earlier moment.
func ReadSince(ctx context.Context, c *client.Client, moment time.Time) (*State, error) {
	for {
		if s, err := Read(client.AsOf(ctx, moment), c); !errors.Is(err, client.ErrStale) || ctx.Err() != nil {
			return s, err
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

// HasAccepted reports whether the operators' amendment of a serial is under way or in force, also by a restart that has carried it.
func (s *State) HasAccepted(serial uint64) bool {
	all := slices.Clone(s.UnderWay())
	for _, handover := range s.history.Handovers(0, int(s.Epoch.Number)) {
		if handover.Change.Number <= s.Epoch.Number {
			all = append(all, handover.Change.StepsWithCarried()...)
		}
	}
	return slices.ContainsFunc(all, func(a *epoch.Amendment) bool { return a.Serial == serial && IsOperators(a) })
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
