//go:build unix

package replica

import (
	"flag"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

var onlyRestart = flag.Bool("only-restart", false, "end BenchmarkReturnToRecording after the restart")

// BenchmarkReturnToRecording measures the work of each phase of a return, with the ledger that -recorded gives: a restart, and
// an empty disk with the opening positions and without. Run it with -cpu 2 -benchtime 1x.
func BenchmarkReturnToRecording(b *testing.B) {
	from := openRecording(b)
	config := from.config
	config.WhileLoading = func(load func()) {
		defer debug.SetGCPercent(debug.SetGCPercent(-1))
		load()
	}
	timed := func(name string, work func()) {
		began, start, before := time.Now(), processTime(), heap().TotalAlloc
		work()
		b.Logf("%-24s %5.2f s, %5.2f of a core, %5d MB allocated", name, time.Since(began).Seconds(), (processTime() - start).Seconds(), (heap().TotalAlloc-before)/1e6)
	}
	for b.Loop() {
		var server *Replica
		config.Store = from.store
		timed("restart", func() { server = must.Get(Open(config)) })
		runtime.GC()
		timed("a collection", runtime.GC)
		b.ReportMetric(float64(heap().HeapAlloc)/1e6, "live-MB")
		offer, _ := server.Offer()
		m := must.Get(CheckManifest(config.Network, offer))
		for _, kind := range []string{"opening", "blank"} {
			if *onlyRestart {
				break
			}
			debug.FreeOSMemory()
			if config.Store = must.Get(store.Open(disk.OS{}, b.TempDir(), store.Options{})); kind == "blank" {
				config.Opening = nil
			}
			var r *Replica
			timed(kind+": open", func() { r = must.Get(Open(config)) })
			errand, answers, sent := r.ErrandFor(m, false), map[int][]byte{}, 0
			timed(kind+": serve", func() {
				for _, index := range errand.Lacking {
					answer, _, err := from.store.AppendPackedPiece(nil, m.Pieces[index])
					answers[index], sent = wire.NewReader(must.Get(answer, err)).Bytes(len(answer)), sent+len(answer)
				}
			})
			timed(kind+": check and stage", func() {
				for index, packed := range answers {
					if store.IsPackedPiece(packed, m.Pieces[index]) {
						must.Do(r.store.PutPackedPiece(m.Pieces[index], packed))
					}
				}
				if !errand.Whole {
					r.PrepareImport()
				}
			})
			timed(kind+": import", func() { must.Do(r.Import(m)) })
			b.ReportMetric(float64(errand.Fetched)/1e6, kind+"-MB")
			b.ReportMetric(float64(sent)/1e6, kind+"-packed-MB")
			must.Do(r.store.Close())
		}
	}
}
