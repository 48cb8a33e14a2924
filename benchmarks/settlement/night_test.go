package settlement

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/scenario"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// BenchmarkNight plays the dated trades of the scenario night, and fails unless each ends as its workload says.
func BenchmarkNight(b *testing.B) {
	for _, trades := range []int{500_000, 2_000_000} {
		b.Run(fmt.Sprint(trades), func(b *testing.B) {
			recipe := scenario.RecipeFor("night", 1)
			recipe.Dated, recipe.Rate, recipe.Stakes = trades, 1, []uint64{30, 24, 23, 23}
			for b.Loop() {
				playNight(b, must.Get(scenario.Generate(recipe)))
			}
		})
	}
}

func marketFor(w *workload.Workload) *market {
	holdings, accounts := []ledger.Holding{{Account: issuer, Asset: isin(0), Quantity: 1}}, []ledger.Account(nil)
	for _, held := range w.Holdings {
		holdings = append(holdings, ledger.Holding{Account: held.Account.OnLedger(), Asset: held.Asset, Quantity: held.Quantity})
	}
	for _, account := range w.Accounts() {
		accounts = append(accounts, ledger.Account{Account: account.OnLedger(), Unsolicited: true})
	}
	return openMarket(holdings, accounts, defaultQuotas)
}

// datedIn returns the instructions of the rows that have a certain ending, and those endings by the number in the ref.
func datedIn(w *workload.Workload) (instructions []instruction.Instruction, endings []instruction.Outcome) {
	for _, row := range w.Transfers {
		if row.Expected == 0 {
			continue
		}
		row.Ref, endings = numberedRef(len(endings)), append(endings, row.Expected)
		in := row.Instruction(time.UnixMilli(midnight-int64(row.Due)), midnight)
		if instructions = append(instructions, in); row.Kind == workload.Matched {
			instructions = append(instructions, workload.Sending{Serial: workload.Millis(len(endings))}.BuyersSide(in))
		}
	}
	return instructions, endings
}

func playNight(b *testing.B, w *workload.Workload) {
	m := marketFor(w)
	instructions, endings := datedIn(w)
	open, wrong := len(endings), 0
	m.enterForMidnight(b, instructions, open)
	m.playUntil(b, len(endings), func(leaf ledger.Leaf) (done bool) {
		if number, numbered := numberOf(leaf); numbered && leaf.Outcome.Ended() {
			if open--; leaf.Outcome != endings[number] {
				wrong++
			}
		}
		return open == 0
	})
	if m.reportLongest(b); wrong > 0 {
		b.Errorf("%d trades have not ended as the workload says", wrong)
	}
}

// BenchmarkRepoNight is BenchmarkNight for the scenario repo-night, in which 100,000 of 500,000 trades are repos that close.
func BenchmarkRepoNight(b *testing.B) {
	recipe := scenario.RecipeFor("repo-night", 1)
	recipe.Rate, recipe.Stakes = 1, []uint64{30, 24, 23, 23}
	for b.Loop() {
		playNight(b, must.Get(scenario.Generate(recipe)))
	}
}

// Two-fifths of the scenario's night are enough to show it.
func TestANightsTradesEndWithinTenSeconds(t *testing.T) {
	testkit.Slow(t)
	if openbug.Fails(t, 666, "are still open") {
		return
	}
	recipe := scenario.RecipeFor("night", 1)
	recipe.Dated, recipe.Rate, recipe.Stakes = 200_000, 1, []uint64{30, 24, 23, 23}
	w := must.Get(scenario.Generate(recipe))
	m := marketFor(w)
	instructions, endings := datedIn(w)
	m.enter(instructions)
	open := len(endings)
	for m.now = midnight - interval; m.now+interval < midnight+int64(workload.PromisedWait); {
		m.playQuietly(func(leaf ledger.Leaf) (done bool) {
			if _, numbered := numberOf(leaf); numbered && leaf.Outcome.Ended() {
				open--
			}
			return open == 0
		})
	}
	if open > 0 {
		t.Errorf("%d of %d trades are still open", open, len(endings))
	}
}

// BenchmarkBlackStart loads a checkpoint from just before a night of a million, and then executes the transfers of a stall.
func BenchmarkBlackStart(b *testing.B) {
	recipe := scenario.RecipeFor("night", 1)
	recipe.Dated, recipe.Rate, recipe.Stakes = 1_000_000, 1500, []uint64{30, 24, 23, 23}
	w := must.Get(scenario.Generate(recipe))
	m := marketFor(w)
	dated, _ := datedIn(w)
	m.enter(dated)
	m.awaitMidnight()
	var saved bytes.Buffer
	must.Do(m.Snapshot().Write(&saved))
	var transfers []instruction.Instruction
	for _, row := range w.Transfers {
		if in := row.Instruction(time.UnixMilli(midnight), midnight); row.Expected == 0 && row.Kind != workload.Matched {
			transfers = append(transfers, in)
		}
	}
	for height := m.height; b.Loop(); {
		start := time.Now()
		m.Ledger, m.height, m.now = must.Get(ledger.Restore(m.file, height, bytes.NewReader(saved.Bytes()), int64(saved.Len()))), height, midnight+20_000
		b.ReportMetric(time.Since(start).Seconds(), "s-to-load")
		m.longest = [2]time.Duration{}
		m.pair(transfers...)
		b.ReportMetric(m.longest[0].Seconds()*1e6/float64(len(transfers)), "µs/transfer")
		m.reportLongest(b)
	}
}
