package sizing

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestATableIsDoubtedOnlyForWhatItNeeds(t *testing.T) {
	few := genesis.DefaultParameters()
	few.MinimumRelays, few.PreferredRelays = 12, 12
	for want, c := range map[string]struct {
		stakes     []uint64
		parameters genesis.Parameters
		regions    []string
	}{
		"":                                  {[]uint64{30, 30, 5, 35}, genesis.DefaultParameters(), []string{"a", "b", "c", ""}},
		`the region "a" has 35.0%`:          {[]uint64{30, 30, 5, 35}, genesis.DefaultParameters(), []string{"a", "b", "a"}},
		"it needs 282 relays":               {slices.Repeat([]uint64{10}, 400), genesis.DefaultParameters(), nil},
		"12 relays serves about 662 leaves": {append(slices.Repeat([]uint64{1500}, 12), slices.Repeat([]uint64{1}, 1988)...), few, nil},
	} {
		got := Doubts(must.Get(stake.NewTable(c.stakes)), c.parameters, genesis.NewestVersion, c.regions)
		if len(got) != min(len(want), 1) || !strings.Contains(strings.Join(got, ""), want) {
			t.Errorf("want %q, got %q", want, got)
		}
	}
}
