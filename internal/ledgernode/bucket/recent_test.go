package bucket

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// restore returns a stopped archive whose disk has only what the bucket gives.
func (w *world) restore(in objects.Store) (*archive, Restored, error) {
	a := w.newArchive(w.bucket)
	a.stop()
	a.files = disk.NewMemory()
	restored, err := a.restoreFrom(in)
	return a, restored, err
}

func (a *archive) restoreFrom(in objects.Store) (Restored, error) {
	into := must.Get(store.Open(a.files, a.directory, a.options))
	defer into.Close()
	return Open(a.Context(), in, a.Network.Network, a.key).Restore(into, io.NewSectionReader(bytes.NewReader(a.opening), 0, int64(len(a.opening))), func(string) {})
}

func TestTheBucketAloneBringsBackTheNewestBlockAndAllTheHistory(t *testing.T) {
	t.Parallel()
	w := newWorld(t, new(objects.Memory), 16)
	a := w.newArchive(w.bucket)
	for _, heights := range []int{1, 2, 6, 9, 1, 1, 1, 1, 23} {
		w.grow(heights, a)
		a.settle()
		b, restored, err := w.restore(w.bucket)
		if must.Succeed(t, err); restored.Final.Header != a.Final().Header || restored.Beyond > 0 {
			t.Fatalf("at height %d it gives %+v", a.Final().Height, restored)
		}
		b.start()
		if offer, _ := b.Offer(); b.Results() != a.Results() || b.UsedRefs() != a.UsedRefs() {
			t.Fatalf("at height %d it has another ledger", a.Final().Height)
		} else if _, err := replica.CheckManifest(w.Network.Network, offer); err != nil && len(b.store.Checkpoints()) > 0 {
			t.Fatalf("at height %d it has no checkpoint for its peers: %v", a.Final().Height, err)
		}
		if b.upkeep(); a.Final().Height > 40 {
			b.settle()
			w.grow(1, a, b)
			b.settle()
			b.expectAllAnswers()
		}
	}
}

func TestRecentBlocksTakeFewRequestsAndGoOnceAVolumeHasThem(t *testing.T) {
	t.Parallel()
	w := newWorld(t, new(objects.Memory), 16)
	a, b := w.newArchive(w.bucket), w.newArchive(w.bucket)
	for range 30 {
		w.grow(2, a, b)
		a.keeper.recent.uploadAt = standingClock()
		before := a.keeper.Traffic().Requests
		for a.keeper.upload() {
		}
		if requests := a.keeper.Traffic().Requests - before; a.Final().Height > 2 && requests > 3 || a.keeper.Status().Newest != a.Final().Height {
			t.Fatalf("%d requests bring the bucket to %+v", requests, a.keeper.Status())
		}
		a.settle()
		b.settle()
		runs, volumesEnd := must.Get(a.keeper.runs()), a.keeper.Status().Height
		if len(runs) > 8 || slices.ContainsFunc(runs, func(r run) bool { return r.last <= volumesEnd }) {
			t.Fatalf("with volumes up to height %d, the bucket has %v", volumesEnd, runs)
		}
	}
}

// withRuns has blocks in no volume, and in no checkpoint.
func withRuns(t *testing.T) *archive {
	w := foundWorld(t, ledgertest.NewMarket(smallMarket).Holdings, new(objects.Memory), StandardLimits, func(*genesis.File) {})
	w.plain = w.newArchive(nil)
	a := w.newArchive(w.bucket)
	for range 15 {
		w.grow(2, a)
		a.settle()
	}
	return a
}

func TestALostRunIsReportedByARestoreAndPutAgainByItsArchive(t *testing.T) {
	t.Parallel()
	a := withRuns(t)
	runs := must.Get(a.keeper.runs())
	lost := runs[len(runs)-2]
	must.Do(a.keeper.vault.Delete(lost.name()))
	if err := a.inspect(); !names(err, fmt.Sprintf("heights %d to %d", lost.first, lost.last)) {
		t.Errorf("a check says %v", err)
	}
	b, restored, err := a.restore(a.bucket)
	if err != nil || restored.Final.Height != lost.first-1 || restored.Beyond != a.Final().Height {
		t.Errorf("without %v it gives %+v: %v", lost, restored, err)
	}
	a.settle()
	if restored, err = b.restoreFrom(a.bucket); err != nil || restored.Final.Header != a.Final().Header || restored.Beyond > 0 {
		t.Errorf("it then gives %+v: %v", restored, err)
	}
}

func TestARestoreSaysSoIfTheNewestBlocksAreDamaged(t *testing.T) {
	t.Parallel()
	a := withRuns(t)
	runs := must.Get(a.keeper.runs())
	last := runs[len(runs)-1]
	harms["altered"](a.world, last.name(), "")
	if _, restored, err := a.restore(a.bucket); err != nil || restored.Final.Height != last.first-1 || restored.Beyond != last.last {
		t.Errorf("it gives %+v: %v", restored, err)
	}
	if err := a.inspect(); !names(err, last.name()) {
		t.Errorf("a check says %v", err)
	}
}

func TestARestoreThatIsCutShortAtAnyRequestCanBeRunAgain(t *testing.T) {
	t.Parallel()
	a := withRuns(t)
	for allowed, failure := int64(0), errDown; failure != nil; allowed += 2 {
		failing, requests := &link{Store: a.bucket}, new(atomic.Int64)
		failing.intercept(func(context.Context, string, string) error {
			if requests.Add(1) > allowed {
				return errDown
			}
			return nil
		})
		var b *archive
		b, _, failure = a.restore(failing)
		b.files.(*disk.Memory).CutPower()
		if restored, err := b.restoreFrom(a.bucket); err != nil || restored.Final.Header != a.Final().Header {
			t.Fatalf("after %d requests it then gives %+v: %v", allowed, restored, err)
		}
	}
}

func TestTheBucketHasTheHandovers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, new(objects.Memory), 16)
	a, founded := w.newArchive(w.bucket), w.History.Fork()
	for i, name := range []string{"second", "third"} {
		w.Change(uint64(100+10*i), w.Rotate(1, name))
		for a.keeper.upload() {
		}
	}
	harms["altered"](w, handoverFolder+"/"+handoverName(w.History.Handovers(0, 1)[0]), "")
	a.settle()
	a.settle()
	must.Succeed(t, Open(t.Context(), w.bucket, founded.First(), w.key).LearnHandovers())
	if founded.Latest().ID != w.History.Latest().ID {
		t.Errorf("it gives epoch %d", founded.Latest().Number)
	}
}

func TestACheckpointGoesUpAfterItsWitnessThoughNewerOnesKeepComing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, new(objects.Memory), 16)
	a := w.newArchive(w.bucket)
	w.grow(8, a)
	a.keeper.do(a.keeper.duties[0])
	for must.Get(a.keeper.giveCheckpoint()) {
	}
	if heights := must.Get(a.keeper.manifests()); len(heights) > 0 {
		t.Errorf("the bucket has no block, and the checkpoints %v", heights)
	}
	a.keeper.upload()
	w.grow(8, a)
	if must.Get(a.keeper.giveCheckpoint()); len(must.Get(a.keeper.manifests())) == 0 {
		t.Error("it waits for the next block again")
	}
}

func TestBlocksThatAnArchiveHasSkippedGoUpAsSoonAsItHasThem(t *testing.T) {
	t.Parallel()
	w := newWorld(t, new(objects.Memory), 64)
	a, now := w.newArchive(w.bucket), standingClock()
	a.keeper.recent.config.Now = func() time.Time { return now }
	upload := func() {
		for now = now.Add(gapPause); a.keeper.upload(); now = now.Add(uploadPause) {
		}
	}
	w.grow(2, a)
	w.grow(12)
	a.skipToCheckpointOf(w.plain)
	w.grow(1, a)
	upload()
	a.askPeers()
	upload()
	upload()
	if _, restored, err := w.restore(w.bucket); err != nil || restored.Final.Header != a.Final().Header {
		t.Errorf("at height %d the bucket gives %+v: %v", a.Final().Height, restored, err)
	}
}

func TestDamagedRunsAreWrittenAgain(t *testing.T) {
	t.Parallel()
	a := withRuns(t)
	runs := must.Get(a.keeper.runs())
	for _, each := range []run{runs[0], runs[len(runs)-1]} {
		harms["altered"](a.world, each.name(), "")
	}
	a.settle()
	a.settle()
	if _, restored, err := a.restore(a.bucket); err != nil || restored.Final.Header != a.Final().Header {
		t.Errorf("a restore gives %+v: %v", restored, err)
	}
	must.Succeed(t, a.inspect())
}
