//go:build !race

package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Each payer has a purchase open that would take all its cash, so its payments await their turn once a night has put the clock
// behind. The clock's budget and the room are a 512th of the real ones, and payments come four times as fast as that clock can
// carry them out at its best (bug 1441). In the last two networks the night falls due in a stall, so the clock yields to the
// backlog while those payments pile up.
func TestABacklogWaitsAtTheDesksAndNoCoveredTransferIsRefused(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const scale, rate, nightAt, seconds, recoveredAt, stranger, bond = 512, 1600, 6_000, 70, 55_000, 9, "US0378331005"
	for seed, c := range []struct {
		payers  int
		version genesis.Version
		// stallEnds is 0 if there is none.
		stallEnds workload.Millis
	}{{1, genesis.NewestVersion, 0}, {4, genesis.NewestVersion, 0}, {2, genesis.Version4, 0}, {1, genesis.NewestVersion, 17_000}, {4, genesis.NewestVersion, 17_000}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			play := playOf(4, time.Second)
			rows := &play.Workload.Transfers
			add := func(at int, from, to int, terms workload.Terms) {
				terms.From, terms.To = workload.Account{Member: uint64(from), Number: 1}, workload.Account{Member: uint64(to), Number: 1}
				*rows = append(*rows, workload.Transfer{At: workload.Millis(at), Ref: fmt.Sprintf("R%07d", len(*rows)), Terms: terms})
			}
			payment := workload.Terms{Kind: workload.Pay, Currency: "USD", Amount: 1}
			*rows, play.Workload.Holdings = nil, []workload.Holding{{Asset: "USD"}, {Asset: bond}}
			for payer := range c.payers {
				add(0, 10, payer, workload.Terms{Kind: workload.DVP, ISIN: bond, Quantity: 2 * plenty, Currency: "USD", Amount: plenty, GiveUp: 3_600_000})
			}
			for i := range 600 {
				add(i, 5+i%4, 5+(i+1)%4, workload.Terms{Kind: workload.FOP, ISIN: bond, Quantity: plenty + 1, Due: nightAt, GiveUp: nightAt + 1})
			}
			for i := range rate * seconds {
				if add(i*1000/rate, i%c.payers, 11, payment); i%(rate/4) == 0 {
					add(i*1000/rate, stranger, 11, payment)
				}
			}
			slices.SortStableFunc(*rows, func(a, b workload.Transfer) int { return cmp.Compare(a.At, b.At) })
			play.Version, play.Clients, play.Until = c.version, 0, (seconds+10)*time.Second
			if away := []int{0, 1}; c.stallEnds > 0 {
				play.Workload.Faults = []workload.Fault{{At: nightAt - 1_000, Action: workload.Pause, Validators: away}, {At: c.stallEnds, Action: workload.Resume, Validators: away}}
			}
			w := must.Get(play.newWorld(uint64(seed)))
			if w.limits = state.LimitsOf(w.network.Genesis); c.stallEnds > 0 {
				w.limits.Window /= scale
			}
			w.limits.Budget, w.limits.Aside, w.limits.AllAside, w.limits.Open = w.limits.Budget/scale, 4*w.limits.Aside/scale, 4*w.limits.AllAside/scale, 200
			must.Get(w.play.run())
			var refused, late, heldUp int
			var longest time.Duration
			for i, f := range w.play.rows.fates {
				row := (*rows)[i]
				wait := cmp.Or(f.answeredAt, w.now+time.Hour) - w.play.zero - max(row.At, c.stallEnds).Duration()
				if row.Kind != workload.Pay {
					continue
				}
				longest = max(longest, wait)
				switch {
				case f.answeredAt != 0 && f.outcome != instruction.Settled:
					refused++
				case row.From.Member == stranger && wait > promisedWait:
					heldUp++
				case row.At > recoveredAt && wait > promisedWait/2:
					late++
				}
			}
			if t.Logf("the longest wait was %v", longest); longest < promisedWait/2 {
				t.Error("no backlog has built up")
			}
			if refused+late+heldUp > 0 {
				t.Errorf("%d covered payments were refused, %d were slow long after the night, and %d of a stranger's were late", refused, late, heldUp)
			}
		})
	}
}
