package bucket

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// A timedArchive does its duties by a clock that the test moves. Unlike settle, it lists the bucket only when that is due.
type timedArchive struct {
	*archive
	now time.Time
}

func (a *timedArchive) work(length time.Duration) {
	a.keeper.recent.config.Now = func() time.Time { return a.now }
	for end := a.now.Add(length); a.now.Before(end); a.now = a.now.Add(uploadPause) {
		for a.keeper.upload() {
		}
		for _, d := range a.keeper.duties {
			for a.keeper.do(d) {
			}
		}
	}
}

// catchUpUnsigned follows the chain as a node does that has been away: the blocks come first, and their signatures later.
func (a *archive) catchUpUnsigned() {
	for _, b := range a.blocks[a.Final().Height:] {
		var bare []*mempool.Batch
		for _, batch := range b.batches {
			bare = append(bare, must.Get(mempool.Decode(mempool.Unsigned(batch.Signed()))))
		}
		if len(bare) > 0 {
			must.Do(a.store.MarkUnsigned(store.Gap{First: b.final.Height, Last: b.final.Height}))
		}
		must.Get(a.Execute(b.final.Block, bare))
		must.Do(a.Replica.Finalize(b.final))
		a.upkeep()
	}
}

func (a *archive) fetchSignatures() {
	for _, gap := range a.store.Unsigned() {
		for height := gap.First; height <= gap.Last; height++ {
			whole := must.Get(a.plain.SignedOnDisk(height))
			must.Do(a.store.Repair(whole.Final, whole.Batches, whole.Outcomes))
		}
		a.store.MarkSigned(gap)
	}
}

// expectReported restores the bucket, and returns the height that it reaches.
func (a *archive) expectReported(after string) uint64 {
	a.Helper()
	reported := a.keeper.Status().Newest
	b, restored, err := a.restore(a.bucket)
	if err != nil || restored.Final.Height < reported {
		a.Fatalf("after %s it reports height %d, and a restore reaches %d: %v", after, reported, restored.Final.Height, err)
	}
	b.start()
	b.link.intercept(func(_ context.Context, method, _ string) error {
		if method == "put" || method == "delete" {
			return errDown
		}
		return nil
	})
	_ = b.keeper.Settle() // It finds the volumes, and can change nothing.
	if first := b.store.FirstUnsigned(reported); first.First > 0 {
		a.Fatalf("after %s it reports height %d, and a restored ledger awaits the signatures of %v", after, reported, first)
	}
	for height := uint64(1); height <= reported; height++ {
		if got, err := b.SignedBatches(height); err != nil || fmt.Sprint(got) != fmt.Sprint(must.Get(a.plain.SignedBatches(height))) {
			a.Fatalf("after %s it reports height %d, and a restored ledger lacks the signatures of %d: %v", after, reported, height, err)
		}
	}
	return restored.Final.Height
}

func TestARestoreReachesTheReportedHeightWithItsSignatures(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			draw := rand.New(rand.NewPCG(seed, 1486))
			w := newWorld(t, new(objects.Memory), []uint64{32, 1024}[seed%2])
			a := &timedArchive{w.newArchive(w.bucket), standingClock()}
			events := map[string]func(){
				"new blocks":                func() { w.grow(1+draw.IntN(4), a.archive) },
				"blocks without signatures": func() { w.grow(2 + draw.IntN(4)); a.catchUpUnsigned() },
				"their signatures":          func() { a.fetchSignatures() },
				"the skipped blocks":        func() { a.askPeers() },
				"a skip":                    func() { w.grow(10); a.losePower(); a.skipToCheckpointOf(w.plain); w.grow(0, a.archive) },
				"a kill in mid-upload": func() {
					var left atomic.Int64
					left.Store(draw.Int64N(12))
					a.link.intercept(func(context.Context, string, string) error {
						if left.Add(-1) < 0 {
							return errDown
						}
						return nil
					})
					w.grow(4, a.archive)
					a.work(uploadPause)
					a.expectReported("a failure of the store")
					a.losePower()
					a.link.intercept(nil)
				},
			}
			names := slices.Sorted(maps.Keys(events))
			for range 10 {
				name := names[draw.IntN(len(names))]
				events[name]()
				a.work(time.Duration(1+draw.IntN(4)) * uploadPause)
				a.expectReported(name)
			}
			a.askPeers()
			a.fetchSignatures()
			if a.work(2 * gapPause); a.keeper.Status().Newest != a.Final().Height {
				t.Errorf("seconds after it has all up to height %d, it reports %+v", a.Final().Height, a.keeper.Status())
			}
			a.expectReported("all repairs")
		})
	}
}

func TestNewBlocksCanBeRestoredThoughSkippedOnesAreStillLacking(t *testing.T) {
	t.Parallel()
	w := newWorld(t, new(objects.Memory), 4096)
	a := &timedArchive{w.newArchive(w.bucket), standingClock()}
	w.grow(8, a.archive)
	a.work(gapPause)
	w.grow(20)
	a.skipToCheckpointOf(w.plain)
	w.grow(4, a.archive)
	if a.work(gapPause); a.expectReported("a skip") != a.Final().Height {
		t.Errorf("no checkpoint bridges the gap: the bucket has %v", must.Get(a.keeper.manifests()))
	}
}

func TestAfterARestartTheBucketSoonHasACheckpointOfTheKeptChain(t *testing.T) {
	t.Parallel()
	w := newRestartable(t, 256)
	a := w.newArchive(w.bucket)
	w.grow(10, a)
	w.fork(60, a)
	w.restart(10)
	a.losePower()
	for w.grow(8, a); a.Final().Height < 60; w.grow(8, a) {
		a.settle()
		if manifest, err := a.keeper.FetchCheckpoint(w.newArchive(nil).store); err != nil || manifest.Height+2*a.keeper.checkpointPeriod() < a.Final().Height {
			t.Fatalf("at height %d the bucket has the checkpoints %v: %v", a.Final().Height, must.Get(a.keeper.manifests()), err)
		}
	}
}

func TestACheckpointThatTheStoreFailsToGiveIsNotReliedOn(t *testing.T) {
	t.Parallel()
	w := newRestartable(t, 256)
	a := w.newArchive(w.bucket)
	w.grow(10, a)
	w.fork(60, a)
	w.restart(10)
	a.losePower()
	a.link.intercept(func(_ context.Context, method, name string) error {
		if method == "get" && strings.Contains(name, "/"+manifestFolder+"/") {
			return errDown
		}
		return nil
	})
	w.grow(8, a)
	_ = a.keeper.Settle() // It may report what it can't read.
	a.link.intercept(nil)
	a.settle()
	if manifest, err := a.keeper.FetchCheckpoint(w.newArchive(nil).store); err != nil || manifest == nil {
		t.Fatalf("the bucket has the checkpoints %v: %v", must.Get(a.keeper.manifests()), err)
	}
}

func TestTheBucketGoesOnAfterARestartThoughSomeSignaturesAreLostForGood(t *testing.T) {
	if openbug.Fails(t, 1587, "its volumes reach only height 0") {
		return
	}
	w := newRestartable(t, 16)
	a := w.newArchive(w.bucket)
	w.grow(10)
	a.catchUpUnsigned()
	w.fork(4)
	w.restart(10)
	a.losePower()
	w.grow(40, a)
	if a.settle(); a.keeper.extent.Load().height < 32 {
		t.Errorf("at height %d, its volumes reach only height %d", a.Final().Height, a.keeper.extent.Load().height)
	}
}

func TestACheckNamesWhateverARestoreWouldLack(t *testing.T) {
	t.Parallel()
	for folder, named := range map[string]string{pieceFolder: "checkpoint", manifestFolder: "checkpoint", handoverFolder: "handover"} {
		a := withRuns(t)
		a.Change(1e6, a.Rotate(1, "second"))
		a.settle()
		must.Succeed(t, a.inspect())
		for _, name := range must.Get(a.keeper.vault.Names(folder)) {
			must.Do(a.keeper.vault.Delete(folder + "/" + name))
		}
		if err := a.inspect(); !names(err, named) {
			t.Errorf("without %s/ a check says %v", folder, err)
		}
	}
}
