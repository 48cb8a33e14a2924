//go:build !race

package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// The night and the payments are those of the test of bug 1441. Meanwhile their payer sends what wouldn't wait, through the client
// that has the backlog and through another (bug 1596).
func TestARationedAccountDelaysNothingElseOfItsMembers(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const scale, rate, nightAt, seconds, payer, bond, onTime = 512, 1600, 6_000, 16, 0, "US0378331005", 4 * time.Second
	for seed, version := range []genesis.Version{genesis.NewestVersion, genesis.NewestVersion, genesis.Version4} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play := playOf(4, time.Second)
			rows := &play.Workload.Transfers
			row := func(at, from, to int, terms workload.Terms) workload.Transfer {
				terms.From, terms.To = workload.Account{Member: uint64(from), Number: 1}, workload.Account{Member: uint64(to), Number: 1}
				return workload.Transfer{At: workload.Millis(at), Ref: fmt.Sprintf("R%07d", len(*rows)), Terms: terms}
			}
			*rows, play.Workload.Holdings = nil, []workload.Holding{{Asset: "USD"}, {Asset: bond}}
			*rows = append(*rows, row(0, 10, payer, workload.Terms{Kind: workload.DVP, ISIN: bond, Quantity: 2 * plenty, Currency: "USD", Amount: plenty, GiveUp: 3_600_000}))
			for i := range 600 {
				*rows = append(*rows, row(i, 5+i%4, 5+(i+1)%4, workload.Terms{Kind: workload.FOP, ISIN: bond, Quantity: plenty + 1, Due: nightAt, GiveUp: nightAt + 1}))
			}
			for i := range rate * seconds {
				*rows = append(*rows, row(i*1000/rate, payer, 11, workload.Terms{Kind: workload.Pay, Currency: "USD", Amount: 1}))
			}
			slices.SortStableFunc(*rows, func(a, b workload.Transfer) int { return cmp.Compare(a.At, b.At) })
			play.Version, play.Clients, play.Until = version, 0, (seconds+40)*time.Second
			w := must.Get(play.newWorld(uint64(seed)))
			w.limits = state.LimitsOf(w.network.Genesis)
			w.limits.Budget, w.limits.Aside, w.limits.AllAside = w.limits.Budget/scale, 16*w.limits.Aside/scale, 16*w.limits.AllAside/scale

			faults, unanswered, refs := map[string]int{}, 0, 0
			// send expects an outcome within a limit, if that is not 0. It returns the ref.
			send := func(what string, desk uint64, in instruction.Instruction, want instruction.Outcome, limit time.Duration, then func(*receipt.Receipt)) string {
				refs, unanswered = refs+1, unanswered+1
				in.Ref = fmt.Sprint("X", refs)
				sent := w.now
				must.Succeed(t, w.play.rows.clients[desk].SubmitForFirst(t.Context(), &in, func(r *receipt.Receipt, err error) {
					switch unanswered--; {
					case err != nil:
						faults[fmt.Sprint(what, ": ", err)]++
					case r.Outcome != want:
						faults[fmt.Sprint(what, ": ", r.Outcome)]++
					case limit > 0 && w.now-sent > limit:
						faults[what+": late"]++
					case then != nil:
						then(r)
					}
				}, client.SignWith(w.play.rows.signers[payer])))
				return in.Ref
			}
			transfer := func(terms workload.Terms) instruction.Instruction {
				return w.play.rows.instruction(new(row(0, payer, 11, terms)))
			}
			request := func(kind instruction.Kind, target string) instruction.Instruction {
				return instruction.Instruction{Kind: kind, By: payer, Target: target}
			}
			dated := workload.Terms{Kind: workload.FOP, ISIN: bond, Quantity: 1, Due: 3_000_000, GiveUp: 3_600_000}
			round := func(holds int) {
				for range 50 {
					send("a delivery", payer, transfer(workload.Terms{Kind: workload.FOP, ISIN: bond, Quantity: 1}), instruction.Settled, onTime, nil)
					send("a delivery by another client", 10, transfer(workload.Terms{Kind: workload.FOP, ISIN: bond, Quantity: 1}), instruction.Settled, onTime, nil)
				}
				send("a trade", payer, transfer(dated), instruction.AwaitingDate, onTime, func(r *receipt.Receipt) {
					for range holds {
						send("a hold that follows its trade's answer", payer, request(instruction.Hold, r.Instruction.Ref), instruction.Settled, onTime, nil)
					}
				})
				send("a trade", payer, transfer(dated), instruction.AwaitingDate, onTime, func(r *receipt.Receipt) {
					send("a cancellation", payer, request(instruction.Cancel, r.Instruction.Ref), instruction.Settled, onTime, nil)
				})
				ref := send("a trade", payer, transfer(dated), instruction.AwaitingDate, onTime, nil)
				send("a hold right behind its trade", payer, request(instruction.Hold, ref), instruction.Settled, 2*onTime, nil)
				ref = send("a rationed trade", payer, transfer(workload.Terms{Kind: workload.Pay, Currency: "USD", Amount: 1, Due: dated.Due, GiveUp: dated.GiveUp}), instruction.AwaitingDate, 0, nil)
				send("a hold behind a rationed trade", payer, request(instruction.Hold, ref), instruction.Settled, 0, nil)
			}
			w.play.atZero = func() {
				for i := range 12 {
					at := w.play.zero + nightAt*time.Millisecond + time.Duration(i)*700*time.Millisecond + time.Duration(w.random.IntN(700))*time.Millisecond
					w.at(at, func() { round(1 + i/11*1500) })
				}
			}
			must.Get(w.play.run())
			var longest time.Duration
			for i, f := range w.play.rows.fates {
				if row := (*rows)[i]; row.Kind == workload.Pay {
					if longest = max(longest, f.answeredAt-w.play.zero-row.At.Duration()); f.outcome != instruction.Settled {
						faults[fmt.Sprint("a payment: ", f.outcome)]++
					}
				}
			}
			if t.Logf("the longest wait was %v", longest); longest < onTime*3/2 || refs < 1500 {
				t.Errorf("no backlog has built up, or only %d were sent beside it", refs)
			}
			if len(faults) > 0 || unanswered > 0 {
				t.Errorf("%d are unanswered, and there are these faults: %v", unanswered, faults)
			}
		})
	}
}
