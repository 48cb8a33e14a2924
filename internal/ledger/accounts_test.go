package ledger

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Member 2 has 15 positions and a quota of 32, so others can start only one more.
func TestOthersCannotUseUpAMembersRoom(t *testing.T) {
	l := opened()
	l.Limits = state.LimitsOf(&genesis.File{Settlement: genesis.Settlement{MaxPositions: 32}})
	giver, inbox := instruction.Account{Member: 1, ID: "0"}, instruction.Account{Member: 2, ID: "inbox"}
	gift := instruction.Instruction{Kind: instruction.FOP, From: giver, To: inbox, ISIN: ledgertest.Bonds[0], Quantity: 1}
	payment := instruction.Instruction{Kind: instruction.Pay, From: giver, To: inbox, Currency: "USD", Amount: 1}
	own := payment
	own.From.Member = 2
	for i, test := range []struct {
		in   instruction.Instruction
		want instruction.Outcome
	}{
		{gift, instruction.UnknownAccount},
		{instruction.Instruction{Kind: instruction.Open, To: inbox}, instruction.Settled},
		{gift, instruction.NotAccepted},
		{instruction.Instruction{Kind: instruction.Open, To: inbox, Unsolicited: true}, instruction.Settled},
		{gift, instruction.Settled},
		{payment, instruction.LimitReached},
		{gift, instruction.Settled}, // It starts no position.
		{own, instruction.Settled},
	} {
		test.in.Ref, test.in.Expiry = fmt.Sprint(i), 10
		if got := tally(l, Block{Bodies: [][]byte{ledgertest.Body(test.in, nil)}}); got[test.want] != 1 {
			t.Errorf("step %d: got %v, want %v", i, got, test.want)
		}
	}
}

// If an account that takes nothing unsolicited took more of what it holds, a gift of one unit would show what that is.
func TestARefusalDoesNotSayWhatAnAccountHolds(t *testing.T) {
	for _, account := range []string{"A", "B"} {
		d := newDepository(t)
		d.expect("holds settled, empty settled", instruction.Instruction{Kind: instruction.Open, Ref: "holds", To: accountOf(2)},
			instruction.Instruction{Kind: instruction.Open, Ref: "empty", To: instruction.Account{Member: 2, ID: "B"}})
		probes := []instruction.Instruction{gift("gift", 1, 2, 1), sale(instruction.FOP, "dated", 1, 2, 1, 0, instruction.Schedule{Due: d.now + 1500}),
			{Kind: instruction.Issue, Ref: "issue", By: 1, ISIN: bond, Quantity: 1}}
		for i := range probes {
			probes[i].To = instruction.Account{Member: 2, ID: account}
		}
		d.expect("gift not accepted by the account, dated awaiting date, issue not accepted by the account", probes...)
		d.expect("dated not accepted by the account")
	}
}

// BenchmarkMemory weighs a million accounts with three positions each.
func BenchmarkMemory(b *testing.B) {
	const accounts = 1_000_000
	var holdings []Holding
	market, file := ledgertest.NewMarket(accounts), new(genesis.File)
	market.Found(file)
	seatValidators(file)
	market.Holdings(func(account instruction.Account, asset string, quantity uint64) {
		holdings = append(holdings, Holding{account, asset, quantity})
	})
	var opening bytes.Buffer
	file.Opening = must.Get(WriteOpening(&opening, holdings))
	live := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	var l *Ledger
	before := live()
	for b.Loop() {
		l = must.Get(Open(file, bytes.NewReader(opening.Bytes()), int64(opening.Len())))
	}
	b.ReportMetric((live()-before)/(3*accounts), "bytes/position")
	runtime.KeepAlive([]any{l, &opening, market})
}
