package bucket

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAnArchiveDoubtsItsBucketAndKeepsFetchedBlocksUntilALostVolumeIsBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, new(objects.Memory), 16)
	a := w.newArchive(w.bucket)
	w.grow(330, a) // Repaired blocks are removed 256 at a time.
	a.settle()
	harms["missing"](w, shard{0, 1}.name(), "")
	a.losePower()
	_ = a.keeper.Settle() // What meets the harm may fail.
	if len(a.store.Gaps()) == 0 {
		t.Fatal("the loss goes unnoticed")
	}
	if a.askPeers(); !a.DoubtsBucket() {
		t.Error("it counts as whole before the volume is back")
	}
	a.losePower()
	if a.settle(); a.DoubtsBucket() {
		t.Fatalf("after a restart it lacks %v again", a.store.Gaps())
	}
}

func TestANewArchiveDoubtsItsBucketUntilItHasReadItAll(t *testing.T) {
	t.Parallel()
	first := filled(t, new(objects.Memory), 60)
	harms["altered"](first.world, shard{0, 3}.name(), "")
	a := first.newArchive(first.bucket)
	a.skipToCheckpointOf(first.plain)
	a.world.grow(0, a)
	a.settle()
	a.losePower()
	if a.settle(); !a.DoubtsBucket() {
		t.Fatal("it takes the bucket's word")
	}
	for must.Get(a.keeper.readUnread()) {
	}
	if a.heal(); a.DoubtsBucket() {
		t.Error("it is never whole")
	}
	a.expectSoundBucket()
}

func TestAnArchiveThatTakesOverMoreVolumesReadsEachOnce(t *testing.T) {
	t.Parallel()
	for _, readEarly := range []uint64{2, 6} {
		first := filled(t, new(objects.Memory), 24)
		first.grow(36, first)
		a := first.newArchive(first.bucket)
		a.skipToCheckpointOf(first.plain)
		a.settle()
		var read uint64
		for read < readEarly && must.Get(a.keeper.readUnread()) {
			read++
		}
		first.settle()
		for a.settle(); must.Get(a.keeper.readUnread()); {
			read++
		}
		if volumes := a.keeper.Status().Volumes; read != volumes || volumes < 12 {
			t.Errorf("it has read %d times, for %d volumes", read, volumes)
		}
	}
}
