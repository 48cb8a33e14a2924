package api

import (
	"context"
	"errors"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
)

type floodedPool struct{ Pool }

func (floodedPool) Flooding([]instruction.Sealed) bool { return true }

// The server has no ledger to check signatures with, so it must not get that far.
func TestAFloodIsTurnedAwayBeforeItsSignaturesAreChecked(t *testing.T) {
	if err := New(Backend{Pool: floodedPool{}}).admit(context.WithValue(t.Context(), connectionKey{}, new(connection)), &submission{arrivals: []*arrival{{}}}); !errors.Is(err, errFlooding) {
		t.Errorf("got %v", err)
	}
}
