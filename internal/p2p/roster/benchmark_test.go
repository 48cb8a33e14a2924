package roster

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Every start reads all the handovers, and every step of a change makes a new directory on the loop.
func BenchmarkWith2000Validators(b *testing.B) {
	const handovers = 20
	n := chaintest.New(b, must.Get(stake.Generate("solana", 2000, 1)), ledgertest.Found)
	files, log := disk.NewMemory(), slog.New(slog.DiscardHandler)
	saved := must.Get(OpenHandovers(files, "/data", n.History, log))
	for step := range uint64(handovers) {
		n.Change(10*step+10, n.Rotate(stake.Index(step), fmt.Sprint("key ", step)))
	}
	must.Do(saved.Save())
	b.Run("start", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			history := must.Get(epoch.NewHistory(n.Genesis, chain.BLS()))
			b.StartTimer()
			must.Get(OpenHandovers(files, "/data", history, log))
		}
		b.ReportMetric(b.Elapsed().Seconds()*1000/float64(b.N*handovers), "ms/handover")
	})
	b.Run("directory", func(b *testing.B) {
		r, keys := New(n.History, make([]epoch.Addresses, 2000)), []Key{keyOf(n, "key 0")}
		for b.Loop() {
			r.Directory(0, keys)
		}
	})
}
