//go:build unix

package replica

import (
	"flag"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/hugepages"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

var recordedNetwork = flag.String("recorded", "", "the --data directory of a bench, whose chain BenchmarkRecorded executes again")

// A recording is the chain that the first validator of a bench has left behind.
type recording struct {
	*Replica
	config Config
}

func openRecording(b *testing.B) recording {
	if *recordedNetwork == "" {
		b.Skip("it needs -recorded")
	}
	hugepages.BackHeap()
	file := must.Get(genesis.Load(filepath.Join(*recordedNetwork, "genesis.json")))
	opening := must.Get(os.Open(filepath.Join(*recordedNetwork, "opening.state")))
	saved := must.Get(store.Open(disk.OS{}, filepath.Join(*recordedNetwork, "validators", "0", "ledger"), store.Options{}))
	b.Cleanup(func() { opening.Close(); saved.Close() })
	network := must.Get(epoch.NewHistory(file, chain.BLS())).First()
	return recording{&Replica{store: saved}, Config{Network: network, Beside: inGoroutine, Opening: io.NewSectionReader(opening, 0, must.Get(opening.Stat()).Size())}}
}

// A round is batches that are checked together, as they come from their batchers.
type round [][]byte

// roundsOf gives a block's batches their hints, and gathers them as a pool does.
func roundsOf(block PastBlock, admitting Verifier) (rounds []round) {
	const enough = 2000
	signatures := enough
	for _, held := range block.Contents {
		opened, data := must.Get(held.Open()), slices.Clone(held.Signed())
		for _, e := range opened {
			e.WantHints()
		}
		must.Do(admitting.VerifyEnvelopes(opened...))
		for _, e := range opened {
			data = append(data, e.Hints...)
		}
		if signatures >= enough {
			rounds, signatures = append(rounds, nil), 0
		}
		rounds[len(rounds)-1], signatures = append(rounds[len(rounds)-1], data), signatures+held.Signatures()
	}
	return rounds
}

func (r round) open() (batches []*mempool.Batch, envelopes []*instruction.Envelope) {
	for _, data := range r {
		batch := must.Get(mempool.DecodeHinted(data))
		batches, envelopes = append(batches, batch), append(envelopes, must.Get(batch.Open())...)
	}
	return batches, envelopes
}

// verifier knows the keys of the genesis file, and remembers nothing that the replica has checked.
func (r recording) verifier() Verifier {
	file := r.config.Network.Genesis
	return instruction.NewVerifier(file.ChainID(), func(member, _ uint64) (instruction.Key, bool) {
		at := slices.IndexFunc(file.Members, func(m genesis.Member) bool { return m.ID == member })
		return instruction.Key(file.Members[at].Key), true
	})
}

// BenchmarkRecorded measures what every ledger node does for the instructions of a real run, and fails if any outcome differs
// from that run's. The state's hash may differ, so a recording outlasts a change to checkpoints.
// Run it with GOGC=50 -cpu 1 -benchtime 1x.
func BenchmarkRecorded(b *testing.B) {
	from, spoil, rows := openRecording(b), cacheSpoiler(b), 0
	spent, allocated := map[string]time.Duration{}, uint64(0)
	counts := map[string]int{}
	timed := func(name string, work func()) {
		before, start := heap().TotalAlloc, processTime()
		work()
		spent[name] += processTime() - start
		allocated += heap().TotalAlloc - before
	}
	for b.Loop() {
		from.config.Store = must.Get(store.Open(disk.OS{}, b.TempDir(), store.Options{}))
		v, admitting := &validator{Replica: must.Get(Open(from.config))}, from.verifier()
		for height := uint64(1); height <= from.store.Height(); height++ {
			block := must.Get(from.readPastBlock(height))
			rounds := roundsOf(block, admitting)
			block.Contents = nil
			for _, r := range rounds {
				var batches []*mempool.Batch
				var opened []*instruction.Envelope
				timed("open", func() { batches, opened = r.open() })
				timed("verify", func() { must.Do(v.verifier.VerifyEnvelopes(opened...)) })
				block.Contents = append(block.Contents, batches...)
			}
			for _, held := range block.Contents {
				timed("store", func() { must.Do(v.store.PutBatch(held.Digest, held.Signed())) })
				rows += held.Count
				for name, count := range map[string]int{"batches": 1, "envelopes": len(held.Envelopes), "signatures": held.Signatures(), "size": held.Size, "load": held.Load} {
					counts[name] += count
				}
			}
			spoil()
			began := time.Now()
			timed([]string{"closing", "transfers"}[height%2], func() {
				block.Final.Finality.Headers[1].Results.State = must.Get(v.Execute(block.Final.Block, block.Contents)).State
			})
			spent["until-results"] += time.Since(began)
			timed("finalize", func() { must.Do(v.Finalize(block.Final)) })
			timed("upkeep", func() { must.Do(v.upkeep()) })
		}
		runtime.GC()
		b.ReportMetric(float64(heap().HeapAlloc)/1e6, "live-MB")
		v.stop()
	}
	for name, total := range spent {
		b.ReportMetric(float64(total)/float64(rows), name+"-ns/row")
	}
	for name, count := range counts {
		b.ReportMetric(float64(count)/float64(rows), name+"/row")
	}
	b.ReportMetric(float64(rows), "rows")
	b.ReportMetric(float64(allocated)/float64(rows), "B/row")
}
