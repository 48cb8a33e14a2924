package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

// A validator that catches up can go from relay to leaf and back before its supervisor has looked.
func TestALedgerNodeThatEndsForAChangeOfRoleIsNotReportedAsFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		planned, crashed := errors.New("the link is closed"), errors.New("the disk has failed")
		ends, status := []error{planned, crashed}, engine.Status{Relay: true}
		var reported []error
		s := &supervisor{validator: new(validator)}
		s.log, s.LedgerEnded = slog.New(slog.DiscardHandler), func(err error) { reported = append(reported, err) }
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		s.repeat(ctx, true, func(context.Context, bool) (end error) {
			if len(ends) == 0 {
				stop()
			} else if end, ends = ends[0], ends[1:]; end == planned {
				status.RoleChanges += 2
			}
			return end
		}, func() engine.Status { return status })
		if !slices.Equal(reported, []error{crashed}) {
			t.Errorf("reported: %v", reported)
		}
	})
}
