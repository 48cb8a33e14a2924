//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// With a third of stake less one unit away, the rest may hold just two-thirds of every committee's seats.
func TestAQuorumOfStakeConfirmsOnTimeWhateverTheDrawOfSeats(t *testing.T) {
	for _, table := range []struct{ validators, absent int }{{3, 1}, {5, 1}, {12, 4}, {40, 1}, {40, 20}} {
		for _, seats := range []uint32{100, 300, 2048, 4095} {
			t.Run(fmt.Sprintf("%d of %d, %d seats", table.absent, table.validators, seats), func(t *testing.T) {
				t.Parallel()
				play := playOnTheBrink(table.validators, table.absent, workload.Kill)
				play.Parameters.CommitteeSeats = seats
				if got := must.Get(play.Run(uint64(seats))); got.Late+got.Unanswered > 0 || got.Worst >= promisedWait {
					t.Errorf("%d rows are late and %d unanswered, and the worst waits %v", got.Late, got.Unanswered, got.Worst)
				}
			})
		}
	}
}

// An emergency block has no nonces, so a chain of nothing else would never let it in.
func TestAThirdLessOneUnitVotesAgainAfterLosingItsDisk(t *testing.T) {
	t.Parallel()
	play := playOnTheBrink(5, 1, workload.RestartEmptyDisk)
	play.Parameters.CommitteeSeats = 300
	if got := must.Get(play.Run(1)); got.Unanswered > 0 || got.Worst >= promisedWait || got.Returns[0].Votes[0] > 20*time.Second {
		t.Errorf("%d rows are unanswered, the worst waits %v, and the return was %+v", got.Unanswered, got.Worst, got.Returns[0])
	}
}

// playOnTheBrink has a fault strike the first validators, which hold a third of stake less one unit between them.
func playOnTheBrink(validators, absent int, action workload.Action) Play {
	const third = 1_000_000_000
	play := playOf(validators, 40*time.Second)
	for index := range validators {
		share, among, first := uint64(third-1), absent, 0
		if index >= absent {
			share, among, first = 2*third+1, validators-absent, absent
		}
		if play.Workload.Validators[index].Stake = share / uint64(among); index == first {
			play.Workload.Validators[index].Stake += share % uint64(among)
		}
	}
	play.Workload.Faults = []workload.Fault{{At: 2_000, Action: action, Validators: play.Workload.Everyone()[:absent]}}
	return play
}
