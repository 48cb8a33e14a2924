package bucket

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/harm"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// inspect returns what `bucket check` finds in the archive's home.
func (a *archive) inspect() (found error) {
	inspector, err := Open(a.Context(), a.bucket, a.Network.Network, a.key).Inspect()
	if err != nil {
		return err
	}
	must.Get(inspector.Expect(a.files, a.directory))
	var height uint64
	for number := range inspector.Volumes() {
		heights, err := inspector.Check(number)
		height, found = max(height, heights.Last), errors.Join(found, err)
	}
	must.Do(inspector.CheckRest(height, func(damage error) { found = errors.Join(found, damage) }))
	return found
}

// lastOfEachKind returns a name for each folder. Checkpoints are left out, since they are no part of the history.
// So are recent blocks, which last only until the next volume: see recent_test.go.
func (w *world) lastOfEachKind() map[string]string {
	last, prefix := map[string]string{}, prefixOf(w.Network.Network)
	for _, name := range must.Get(w.bucket.List(w.Context(), prefix, "", 1<<20)) {
		if kind, _, _ := strings.Cut(name[len(prefix):], "/"); kind != manifestFolder && kind != pieceFolder && kind != recentFolder {
			last[kind] = name[len(prefix):]
		}
	}
	return last
}

// names reports whether a complaint names an object. For a whole folder of checkpoints or their pieces, that word will do.
func names(complaint any, object string) bool {
	if strings.HasSuffix(object, "/") {
		object = "checkpoint"
	}
	return strings.Contains(fmt.Sprint(complaint), object)
}

func TestTheLossOfAllCheckpointsOrPiecesIsFoundAndMended(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	a := filled(t, new(objects.Memory), 24)
	for _, folder := range []string{manifestFolder, pieceFolder} {
		for _, harm := range []string{"missing", "altered"} {
			for _, name := range must.Get(a.keeper.vault.Names(folder)) {
				harms[harm](a.world, folder+"/"+name, "")
			}
			if !names(a.inspect(), folder+"/") {
				t.Errorf("with all %s %s, a check says %v", folder, harm, a.inspect())
			}
			for turn := 0; a.inspect() != nil; turn++ { // Each checkpoint reads only some of the old pieces, at random.
				if turn == 200 {
					t.Fatalf("with all %s %s, it is left with %v", folder, harm, a.inspect())
				}
				a.grow(4, a)
				a.settle()
			}
		}
	}
}

func TestTheLossOfAnyKindOfObjectIsFoundAndMended(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	a := filled(t, new(objects.Memory), 70)
	for _, name := range a.lastOfEachKind() {
		for _, harm := range []string{"missing", "altered"} {
			must.Succeed(t, a.inspect())
			if harms[harm](a.world, name, ""); !names(a.inspect(), name) {
				t.Errorf("with %s %s, a check says %v", name, harm, a.inspect())
			}
			a.keeper.surveyAt = time.Time{}
			a.keeper.forget()
			for number := range a.keeper.Status().Volumes {
				if harm == "altered" {
					must.Do(a.keeper.scrubVolume(number))
				}
			}
			if _ = a.keeper.Settle(); a.inspect() != nil && !a.DoubtsBucket() {
				t.Errorf("the archive counts as whole with %s %s", name, harm)
			}
			a.keeper.escrowLostAt = standingClock().Add(-rotationTime)
			a.heal()
		}
	}
	must.Succeed(t, a.inspect())
	a.expectAllAnswers()
}

func TestAStaleCopyOfTheKeyIsReplacedAndNeverTakenForTheNewest(t *testing.T) {
	t.Parallel()
	a, recovery := filled(t, new(objects.Memory), 8), must.Get(age.GenerateHybridIdentity())
	old, stale, limits := a.keeper.Bucket, a.get(vault.EscrowName), must.Get(a.keeper.Limits())
	must.Do(a.rotate(a.bucket, recovery))
	a.put(vault.EscrowName, stale)
	a.losePower()
	a.world.grow(8, a)
	if err := a.keeper.Settle(); !errors.Is(err, errEscrow) || old.MendSettings(limits) == nil {
		t.Fatalf("the archive says %v, or the stale key has taken the bucket back", err)
	}
	a.keeper.escrowLostAt = standingClock().Add(-rotationTime)
	if a.settle(); must.Get(Recover(t.Context(), a.bucket, a.Network.Network, recovery)) != a.key {
		t.Error("the recovery key gives another key")
	}
	harms["altered"](a.world, settingsName, "")
	must.Succeed(t, Open(t.Context(), a.bucket, a.Network.Network, a.key).MendSettings(limits))
	must.Succeed(t, a.inspect())
}

func TestAnArchiveThatLosesItsNotesAndItsVolumesFetchesWhatItHadDropped(t *testing.T) {
	t.Parallel()
	a := filled(t, new(objects.Memory), 60)
	for number := range a.keeper.Status().Volumes {
		harms["missing"](a.world, shard{0, number}.name(), "")
	}
	must.Do(a.keeper.notes.shelf.Remove(notesName))
	a.losePower()
	if a.settle(); !a.DoubtsBucket() {
		t.Fatal("it counts as whole")
	}
	for len(a.store.Gaps()) > 0 {
		a.askPeers()
		a.settle()
	}
	a.expectAllAnswers()
}

func TestAnArchiveOnTheBucketOfAnotherForkIsNeverWhole(t *testing.T) {
	t.Parallel()
	other := *filled(t, new(objects.Memory), 12).world
	other.blocks, other.plain = nil, nil
	other.plain = other.newArchive(nil)
	other.grow(60)
	a := other.newArchive(other.bucket)
	a.skipToCheckpointOf(other.plain)
	for range 3 {
		for _ = a.keeper.Settle(); a.keeper.do(a.keeper.duties[len(a.keeper.duties)-1]); {
		}
		if a.askPeers(); !a.DoubtsBucket() {
			t.Fatal("it counts as whole")
		}
	}
}

func TestAVolumeThatTheStoreCannotReadStopsNoScrubAndIsWrittenAgain(t *testing.T) {
	t.Parallel()
	for _, failure := range []error{objects.ErrInternal, errDown} {
		a, rewritten := filled(t, new(objects.Memory), 60), new(atomic.Bool)
		a.settle()
		a.link.intercept(func(_ context.Context, method, name string) error {
			if !strings.HasSuffix(name, shard{0, 0}.name()) || rewritten.Load() {
				return nil
			} else if method != "put" {
				return failure
			}
			rewritten.Store(true)
			return nil
		})
		a.keeper.scrubAt = time.Time{}
		if _ = a.keeper.Settle(); !a.DoubtsBucket() || a.keeper.Status().Scrubbed == 0 {
			t.Fatalf("after %q it has %+v", failure, a.keeper.Status())
		}
		if failure == errDown { // That says nothing of the object.
			a.link.intercept(nil)
		}
		if a.heal(); a.DoubtsBucket() {
			t.Errorf("after %q it is never whole", failure)
		}
	}
}

func TestAnArchiveIsWholeOnceTwoNeighbouringVolumesAreBack(t *testing.T) {
	t.Parallel()
	a := filled(t, new(objects.Memory), 60)
	a.settle()
	a.keeper.limits.Heights *= 4 // Volumes mostly end by their size, well before their limit of heights.
	sound := map[string][]byte{}
	for _, s := range []shard{{0, 0}, {0, 1}} {
		sound[s.name()] = a.get(s.name())
		harms["missing"](a.world, s.name(), "")
		a.keeper.damage.add(s)
	}
	must.Get(a.keeper.mend())
	for name, contents := range sound {
		a.put(name, contents)
	}
	a.settle()
	if a.settle(); a.DoubtsBucket() || len(a.store.Gaps()) > 0 {
		t.Errorf("it has %+v, and lacks %v", a.keeper.Status(), a.store.Gaps())
	}
}

func TestBooksLeaveTheDiskOnlyOnceTheBucketsCopyHasBeenReadAgain(t *testing.T) {
	t.Parallel()
	a := filled(t, new(objects.Memory), 12)
	harms["altered"](a.world, vault.Numbered("books", 0), "")
	a.world.grow(90, a)
	a.settle()
	must.Succeed(t, a.inspect())
}

func TestAnyKindOfObjectThatTheStoreCannotReadIsFound(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	in := &link{Store: new(objects.Memory)}
	a := filled(t, in, 70)
	a.settle()
	last := a.lastOfEachKind()
	if kinds := slices.Sorted(maps.Keys(last)); !slices.Equal(kinds, []string{"books", vault.EscrowName, "refs-1", settingsName, "volumes"}) {
		t.Fatalf("the kinds of object are now %q", kinds)
	}
	for _, name := range append(slices.Collect(maps.Values(last)), manifestFolder+"/", pieceFolder+"/") {
		in.intercept(func(_ context.Context, method, asked string) error {
			if method == "get" && strings.Contains(asked, "/"+name) {
				return objects.ErrInternal
			}
			return nil
		})
		if !names(a.inspect(), name) {
			t.Errorf("with %s unreadable, a check says %v", name, a.inspect())
		}
		a.keeper.forget()
		a.scrubAll()
		isHistory := !strings.HasSuffix(name, "/")
		if _ = a.keeper.Settle(); isHistory && (!a.DoubtsBucket() || !names(a.keeper.Status().Reason(), name)) {
			t.Errorf("with %s unreadable, the archive counts as whole, or says %q", name, a.keeper.Status().Reason())
		}
		in.intercept(nil)
		if a.heal(); a.DoubtsBucket() || a.inspect() != nil {
			t.Errorf("once %s can be read again, it has %+v: %v", name, a.keeper.Status(), a.inspect())
		}
	}
	a.losePower()
	a.expectAllAnswers()
}

// Package catchup tests the kinds of file that every archive has.
func TestAnArchiveNeedsOnlyItsBucketWhateverBefallsItsFilesAboutThat(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	a := filled(t, new(objects.Memory), 64)
	sound := a.files.(*disk.Memory).Backup()
	for how, spoil := range harm.ToFiles {
		for _, path := range []string{"data/bucket/notes", "data/offloaded"} {
			files := sound.Backup()
			spoil(files, path)
			a.files = files
			a.losePower()
			a.settle()
			for must.Get(a.keeper.readUnread()) {
			}
			a.grow(1, a) // Work that waits for a block is tried again at the next.
			a.settle()
			if lacking, failures := a.expectAnswers(); lacking > 0 || a.DoubtsBucket() || a.IsIndexing() || len(a.store.Gaps()) > 0 {
				t.Errorf("with %s %s it has %+v and the gaps %v: %.200v", path, how, a.keeper.Status(), a.store.Gaps(), failures)
			}
		}
	}
}
