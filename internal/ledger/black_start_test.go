package ledger

import (
	"bytes"
	"context"
	"runtime"
	"runtime/pprof"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/hugepages"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A blackStart has a million accounts, and a million trades that are about to fall due.
type blackStart struct {
	crowdedLedger
	holdings []Holding
	accounts []Account
	night    [][]byte
	// bought has some trades whose buyers have none of the bond before the night.
	bought []instruction.Instruction
}

const blackStartDue, backlogRows, backlogBlocks = 1<<40 + 200_000, 300_000, 4

func newBlackStart() *blackStart {
	s := &blackStart{crowdedLedger: crowdedLedger{Market: ledgertest.NewMarket(1_000_000), now: 1 << 40}}
	s.file = &genesis.File{Settlement: genesis.Settlement{MaxOpen: waitingTrades, MaxPositions: genesis.MostPositions}, Version: genesis.NewestVersion}
	s.Holdings(func(account instruction.Account, asset string, _ uint64) {
		s.holdings, s.accounts = append(s.holdings, Holding{account, asset, 1e12}), append(s.accounts, Account{Account: account, Unsolicited: true})
	})
	for len(s.night) < waitingTrades {
		s.addGroup()
	}
	s.Shuffle(len(s.night), func(i, j int) { s.night[i], s.night[j] = s.night[j], s.night[i] })
	var opening bytes.Buffer
	s.file.Opening = must.Get(WriteOpening(&opening, s.holdings, s.accounts...))
	s.Found(s.file)
	s.file.Validators, s.file.Parameters = founding().Validators, founding().Parameters
	s.Ledger = must.Get(Open(s.file, &opening, int64(opening.Len())))
	for ; len(s.night) > 0; s.night = s.night[min(len(s.night), 25_000):] {
		s.pair(s.night[:min(len(s.night), 25_000)])
	}
	s.holdings, s.accounts, s.night = nil, nil, nil
	return s
}

// addGroup makes about six in ten trades funded. The rest are chains and circles of new accounts, or hopeless.
func (s *blackStart) addGroup() {
	in := s.Transfer(instruction.DVP)
	in.Schedule = instruction.Schedule{Due: blackStartDue, GiveUp: blackStartDue + 20_000, Wait: true}
	add := func(to instruction.Account) {
		in.To, in.Ref = to, "N"+strconv.Itoa(len(s.night))
		s.night, in.From = append(s.night, ledgertest.Body(in, nil)), to
	}
	open := func(cash uint64) instruction.Account {
		account := instruction.Account{Member: s.Uint64N(ledgertest.MarketMembers), ID: "N" + strconv.Itoa(len(s.accounts))}
		if s.accounts = append(s.accounts, Account{Account: account, Unsolicited: true}); cash > 0 {
			s.holdings = append(s.holdings, Holding{account, "USD", cash})
		}
		return account
	}
	switch draw := s.IntN(75); {
	case draw < 60:
		add(in.To)
	case draw < 64:
		for range 2 + s.IntN(7) {
			add(open(in.Amount))
		}
		s.bought = append(s.bought, in)
	case draw < 67:
		first := open(0)
		in.From = first
		for range 2 + s.IntN(3) {
			add(open(0))
		}
		add(first)
	default:
		in.From = open(0)
		add(in.To)
	}
}

// rows has each side instruct half of the DvPs. One row in a hundred is an overdraft, and one in a thousand sells what the night brings.
func (s *blackStart) rows(count int) (bodies [][]byte) {
	var otherSides [][]byte
	for range count {
		in := s.Transfer(instruction.DVP)
		if draw := s.IntN(1000); draw == 0 {
			bought := &s.bought[s.IntN(len(s.bought))]
			in.From, in.ISIN, in.Quantity = bought.To, bought.ISIN, 1
		} else if draw <= 10 {
			in.Quantity = 1e15
		}
		if in.Kind == instruction.DVP && s.IntN(2) == 0 {
			in.Kind = instruction.Receive
			otherSides = append(otherSides, ledgertest.Body(in, nil))
			in.Kind, in.Ref = instruction.Deliver, "D"+in.Ref
		}
		if bodies = append(bodies, ledgertest.Body(in, nil)); len(otherSides) == 2000 {
			bodies, otherSides = append(bodies, otherSides...), nil
		}
	}
	return append(bodies, otherSides...)
}

// processorTime includes collecting garbage, and labels the work for a profile.
func processorTime(phase string, work func()) (took time.Duration) {
	used := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Can't fail with these arguments.
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	start := used()
	pprof.Do(context.Background(), pprof.Labels("phase", phase), func(context.Context) { work() })
	return used() - start
}

// BenchmarkBlackStart gives processor times: of a row in large blocks, first calm and then behind a night, of what else a backlog
// takes, and of the night's trades. Run it with -benchtime 1x -cpu 1.
func BenchmarkBlackStart(b *testing.B) {
	hugepages.BackHeap()
	s := newBlackStart()
	report := func(took time.Duration, unit string, each time.Duration, count int) {
		b.ReportMetric(float64(took)/float64(each)/float64(count), unit)
	}
	backlog := func(phase string) {
		var rows, closing time.Duration
		for range backlogBlocks {
			s.now += 5000
			block := Block{Time: s.now, Bodies: s.rows(backlogRows), Valid: true}
			runtime.GC()
			rows += processorTime(phase, func() { s.Apply(block); s.Commit() })
			closing += processorTime(phase+"-closing", func() { s.Apply(Block{Time: s.now}); s.Commit() })
		}
		report(rows, phase+"-µs/row", time.Microsecond, backlogBlocks*backlogRows)
		report(closing, phase+"-closing-ms", time.Millisecond, backlogBlocks)
	}
	backlog("calm")
	s.now = blackStartDue + 20_000
	backlog("behind")

	runtime.GC()
	small := Block{Time: s.now, Bodies: s.rows(1000), Valid: true}
	report(processorTime("small", func() { s.Apply(small) }), "small-block-ms", time.Millisecond, 1)
	report(processorTime("undo", s.Undo), "undo-ms", time.Millisecond, 1)
	discard := func(rowlog.Hash, []byte) {}
	first, second := s.Snapshot(), s.Snapshot()
	saved := first.Save(first.SaveFirst(discard), discard)
	report(processorTime("checkpoint", func() { second.Save(saved, discard) }), "idle-checkpoint-ms", time.Millisecond, 1)
	first.Release()
	second.Release()
	b.ReportMetric(float64(s.tip().Agenda.Len()), "events")

	var night time.Duration
	pairs := 0
	for runtime.GC(); s.Outlook().IsBehind; pairs++ {
		s.now += 2000
		night += processorTime("night", func() { s.Apply(Block{Time: s.now}); s.Commit() })
	}
	report(night, "night-µs/trade", time.Microsecond, waitingTrades)
	b.ReportMetric(float64(pairs), "night-pairs")
	b.ReportMetric(0, "ns/op")
	if open := s.tip().register.Len(); open > 0 {
		b.Errorf("%d trades are still open", open)
	}
}
