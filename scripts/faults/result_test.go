package main

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

func TestAFrozenNetworkHasNotKeptUp(t *testing.T) {
	seen := []record.Observation{{At: 1000, Validator: 0, Status: record.Final, Height: 5}, {At: 1000, Validator: 1, Status: record.Final, Height: 5}}
	for lastRow, want := range map[workload.Millis][]int{2000: nil, 30_000: {0, 1}} {
		var r result
		r.Validators = 2
		if r.findStragglers(seen, lastRow, nil); !slices.Equal(r.stragglers, want) {
			t.Errorf("with rows until %d the stragglers are %v", lastRow, r.stragglers)
		}
	}
}
