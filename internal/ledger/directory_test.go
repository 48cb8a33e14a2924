package ledger

import (
	"bufio"
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// The directory grows and shrinks by turns, so accounts are removed from tables that have been rebuilt.
func TestDirectoryAgreesWithList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var subject directory
	var reference []string
	for step := range 40_000 {
		id := fmt.Sprint(random.IntN(1000))
		want := slices.Index(reference, id)
		if got, open := subject.find(id); open != (want >= 0) || open && (got != uint64(want) || subject.id(got) != id) {
			t.Fatalf("step %d: %s is account %d, %v, not %d", step, id, got, open, want)
		}
		if len(reference) > 0 && random.IntN(10) < []int{1, 8}[step/2000%2] {
			subject.removeNewest()
			reference = reference[:len(reference)-1]
		} else if _, added := subject.add(id); added {
			reference = append(reference, id)
		}
	}
}

// The identifiers have few characters and every length, so that they share anything from nothing to all.
func TestADirectoryComesBackFromItsEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	var subject directory
	var reference []Account
	for step := range 600 {
		id := strings.Repeat("~", random.IntN(instruction.MaxAccountIDLength)) + []string{"~", "!", "0"}[random.IntN(3)]
		if len(reference) > 0 && random.IntN(4) == 0 {
			subject.removeNewest()
			reference = reference[:len(reference)-1]
		} else if account, added := subject.add(id); added {
			reference = append(reference, Account{instruction.Account{ID: id}, random.IntN(2) == 0})
			subject.setUnsolicited(account, reference[account].Unsolicited)
		}
		encoded := encodeDirectory(&subject)
		var restored directory
		d := newDecoder(bytes.NewReader(encoded), int64(len(encoded)))
		d.accounts(&restored)
		if err := d.finish(); err != nil || restored.size() != len(reference) || !bytes.Equal(encodeDirectory(&restored), encoded) {
			t.Fatalf("step %d: %d of %d accounts came back, or as other bytes: %v", step, restored.size(), len(reference), err)
		}
		for want, account := range reference {
			if got, open := restored.find(account.ID); !open || got != uint64(want) || restored.takesUnsolicited(got) != account.Unsolicited {
				t.Fatalf("step %d: account %d, %+v, came back wrong", step, want, account)
			}
		}
	}
}

func encodeDirectory(d *directory) []byte {
	var out bytes.Buffer
	e := encoder{bufio.NewWriter(&out)}
	e.accounts(d)
	must.Do(e.Flush())
	return out.Bytes()
}

// Member 2 has 15 positions and a quota of 32, so others can start only one more.
func TestOthersCannotUseUpAMembersRoom(t *testing.T) {
	l := opened()
	l.Limits = limitsOf(&genesis.File{Settlement: genesis.Settlement{MaxPositions: 32}})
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

func FuzzDirectory(f *testing.F) {
	var seed directory
	for _, id := range []string{"1", "10", "11", "custody/a", "custody/b", "custody", "c", "7", "70"} {
		seed.add(id)
	}
	f.Add(encodeDirectory(&seed))
	f.Fuzz(func(t *testing.T, data []byte) {
		var read directory
		d := newDecoder(bytes.NewReader(data), int64(len(data)))
		d.accounts(&read)
		for account := range uint64(read.size()) {
			if found, open := read.find(read.id(account)); !open || found != account {
				t.Fatalf("account %d is not found by its identifier", account)
			}
		}
	})
}
