package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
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
		}, func() engine.Status { return status }, nil)
		if !slices.Equal(reported, []error{crashed}) {
			t.Errorf("reported: %v", reported)
		}
	})
}

func TestAMachineWhoseLedgerNodeHangsEndsAtTheNextLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links, release := make(chan net.Conn, 2), make(chan struct{})
		defer close(release)
		first, second := net.Pipe()
		links <- first
		links <- second
		if err := runForEach(t.Context(), links, func(net.Conn) error { <-release; return nil }); !errors.Is(err, errHangs) {
			t.Errorf("it ends with %v", err)
		}
	})
}
