package bucket

import (
	"io/fs"
	"os"
	"strings"
	"testing"

	"filippo.io/age"

	"github.com/tidewater-clearing/tidewater/internal/format1/recording"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// replay executes the blocks that another archive has beyond this one's.
func (a *archive) replay(from *archive) {
	for height := a.Final().Height + 1; height <= from.Final().Height; height++ {
		var batches []*mempool.Batch
		for _, data := range must.Get(from.SignedBatches(height)) {
			batches = append(batches, must.Get(mempool.Decode(data)))
		}
		final := must.Get(from.Block(height))
		if results := must.Get(a.Execute(final.Block, batches)); results != final.Finality.Results() {
			a.Fatalf("height %d now has other results", height)
		}
		must.Do(a.Replica.Finalize(final))
		a.upkeep()
	}
}

// If this fails, mend the code: never change the recording.
func TestTheRecordedBucketAndBacklogOfVersion2ReplayAndGoOn(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	dir := recording.UnpackBucket(t)
	w, stored := worldOf(t, dir+"/devnet"), os.DirFS(dir+"/bucket")
	must.Do(fs.WalkDir(stored, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return w.bucket.Put(t.Context(), name, must.Get(fs.ReadFile(stored, name)))
	}))
	recovery := must.Get(age.ParseIdentities(strings.NewReader(string(must.Get(os.ReadFile(dir + "/recovery.txt"))))))
	w.key = must.Get(Recover(t.Context(), w.bucket, w.Network.Network, recovery...))
	a := &archive{world: w, files: disk.OS{}, directory: dir + "/devnet/validators/1/ledger", options: store.Options{Archive: true, KeepHeights: 64}, link: &link{Store: w.bucket}}
	a.start()
	defer a.stop()
	must.Succeed(t, a.inspect())
	if use := a.FindUse(refs.NameOf(2, "first")); !a.IsInBucket(use.Height) || !a.SettlementClock().Behind {
		t.Fatalf("its first transfer is %+v, and its clock %+v", use, a.SettlementClock())
	}
	fromGenesis, fromCheckpoint := w.newArchive(nil), w.newArchive(w.bucket)
	must.Succeed(t, fromCheckpoint.Import(must.Get(fromCheckpoint.keeper.FetchCheckpoint(fromCheckpoint.store))))

	volumes := a.keeper.Status().Volumes
	a.addEmptyBlocks(32)
	for a.settle(); must.Get(a.keeper.readUnread()); {
	}
	open := must.Get(a.ListOpenTrades(ledger.Listing{Member: 2, Limit: 1})).Items
	if a.settle(); len(open) > 0 || a.SettlementClock().Behind || a.DoubtsBucket() || a.keeper.Status().Volumes == volumes {
		t.Errorf("it is left with %v open, the clock %+v and the bucket %+v", open, a.SettlementClock(), a.keeper.Status())
	}
	fromGenesis.replay(a)
	fromCheckpoint.replay(a)
}
