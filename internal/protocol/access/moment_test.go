package access

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

func TestABlockIsFreshUntilItsSuccessorIsDue(t *testing.T) {
	network := &chain.Network{Parameters: genesis.Parameters{BlockInterval: 2000}}
	for _, c := range []struct {
		asked      Moment
		height     uint64
		electorate chain.Electorate
		want       bool
	}{
		{11_999, 7, 0, true}, {12_000, 7, 0, false}, {Whenever, 7, 0, true},
		{9_999, 7, chain.Jointly(1), true}, {10_000, 7, chain.Jointly(1), false}, // The next interval may be shorter.
		{9_999, 0, 0, false}, {Whenever, 0, 0, true},
	} {
		if got := c.asked.IsCoveredBy(c.height, 10_000, c.electorate, network); got != c.want {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}

func TestAHeadersMoment(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_400)
	for header, want := range map[string]Moment{
		"1800000000": 1_800_000_000_400, "1799999999": 1_799_999_999_999, "1800000001": 1_800_000_001_000,
		"1800000000.007": 1_800_000_000_007, "1800000000.123456789": 1_800_000_000_123, "0": Whenever, Whenever.String(): Whenever,
		"1800000000000": -1, "-5": -1, "1e9": -1, "NaN": -1, "1800000000.": -1, " ": -1,
	} {
		if got, err := ParseMoment(header, now); (err != nil) != (want < 0) || err == nil && got != want {
			t.Errorf("%q gives %d, %v", header, got, err)
		}
	}
}
