//go:build unix

package replica

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"strconv"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/hugepages"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// An eve is a market of a million accounts, in which a night's trades are being entered.
type eve struct {
	*ledgertest.Market
	due  int64
	refs int
}

func (e *eve) found(b *testing.B) *world {
	var holdings []ledger.Holding
	var open []ledger.Account
	e.Holdings(func(account instruction.Account, asset string, _ uint64) {
		holdings = append(holdings, ledger.Holding{Account: account, Asset: asset, Quantity: 1e12})
		open = append(open, ledger.Account{Account: account, Unsolicited: true})
	})
	return foundWorld(b, holdings, func(file *genesis.File) {
		e.Found(file)
		file.Settlement.MaxOpen, file.Settlement.MaxPositions = 2_000_000, genesis.MostPositions
	}, open...)
}

// block draws trades, of which half come as two sides.
func (e *eve) block(trades int, due int64) (bodies [][]byte) {
	for range trades {
		in := e.Transfer([]instruction.Kind{instruction.FOP, instruction.DVP, instruction.DVP, instruction.DVP}[e.refs%4])
		in.Ref, in.Schedule = "N"+strconv.Itoa(e.refs), instruction.Schedule{Due: due, Wait: due != 0}
		if e.refs++; e.refs%4 == 0 || e.refs%4 == 3 {
			in.Kind = instruction.Deliver
			bodies = append(bodies, ledgertest.Body(in, nil))
			in.Kind, in.Ref = instruction.Receive, in.Ref+"R"
		}
		bodies = append(bodies, ledgertest.Body(in, nil))
	}
	return bodies
}

// BenchmarkOpeningBeforeANight measures the processor time and the memory that it takes to load a ledger with a million dated trades:
// at a restart, as an import on an empty disk, and then as imports of the night's changes. Run it with -cpu 1 -benchtime 1x.
func BenchmarkOpeningBeforeANight(b *testing.B) {
	const trades, perBlock, rowsPerBlock = 1_000_000, 25_000, 20_000
	hugepages.BackHeap()
	e := &eve{Market: ledgertest.NewMarket(1_000_000)}
	w, n, returning := e.found(b), &deepNode{directory: b.TempDir()}, &deepNode{directory: b.TempDir()}
	timed := func(name string, work func()) {
		runtime.GC()
		defer debug.SetGCPercent(debug.SetGCPercent(-1)) // As a node does.
		start, before := processTime(), heap().TotalAlloc
		work()
		b.ReportMetric((processTime() - start).Seconds(), "cpu-s-to-"+name)
		b.ReportMetric(float64(heap().TotalAlloc-before)/1e6, "MB-to-"+name)
	}
	importing := func(name string) {
		m, _ := n.manifest()
		must.Do(returning.fetch(m, false, n.validator))
		timed(name, func() { must.Do(returning.Import(m)) })
	}
	for b.Loop() {
		n.open(w, true)
		interval := int(w.Parameters.CheckpointInterval)
		e.due = int64(n.tip().Time) + int64(w.child(n.tip(), nil).Time-n.tip().Time)*int64(2*trades/perBlock+3*interval)
		n.play(2*trades/perBlock, func() [][]byte { return e.block(perBlock, e.due) })
		n.play(interval, func() [][]byte { return e.block(rowsPerBlock, 0) })
		n.close()
		timed("restart", func() { n.open(w, true) })
		n.play(interval, func() [][]byte { return nil })
		returning.open(w, false)
		importing("import-whole")
		n.play(interval, func() [][]byte { return nil })
		for round := range 3 {
			n.play(interval, func() [][]byte { return e.block(rowsPerBlock, 0) })
			importing(fmt.Sprint("import-changes-", round+1))
		}
		must.Do(returning.Replay(n.past(returning.Final().Height+1, n.Final().Height)...))
		returning.close()
		n.close()
	}
	b.ReportMetric(0, "ns/op")
}
