package bucket

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// failToRead has the store answer 500 for all that is in a folder.
func (l *link) failToRead(folder string) {
	l.intercept(func(_ context.Context, method, name string) error {
		if method == "get" && strings.Contains(name, "/"+folder+"/") {
			return objects.ErrInternal
		}
		return nil
	})
}

func TestACheckpointThatTheStoreFailsToReadIsRemovedOnlyForItsAge(t *testing.T) {
	t.Parallel()
	a := filled(t, new(objects.Memory), 8)
	sound := must.Get(a.keeper.manifests())[0]
	manifest, _, _ := a.keeper.readManifest(sound)
	a.link.failToRead(manifestFolder)
	for newer := 1; newer <= keptManifests; newer++ {
		a.grow(4, a)
		_ = a.keeper.Settle() // It may report what it can't read.
		if heights := must.Get(a.keeper.manifests()); slices.Contains(heights, sound) != (newer < keptManifests) {
			t.Fatalf("with %d newer ones than %d, the bucket has %v", newer, sound, heights)
		} else if newer < keptManifests {
			must.Succeed(t, a.keeper.fetchPieces(manifest, a.newArchive(nil).store))
		}
	}
}

func TestANewObserverRemovesNoPieceThatTheStoreFailsToRead(t *testing.T) {
	t.Parallel()
	first := filled(t, new(objects.Memory), 8)
	a := first.newArchive(first.bucket)
	a.link.failToRead(pieceFolder)
	if _, err := a.keeper.FetchCheckpoint(a.store); err == nil {
		t.Fatal("it has a checkpoint without its pieces")
	}
	a.link.intercept(nil)
	manifest, err := a.keeper.FetchCheckpoint(a.store)
	must.Succeed(t, err)
	must.Succeed(t, a.Import(manifest))
}

func TestAnArchiveGivesItsBucketACheckpointOfWhichItHasFetchedOnlyWhatItNeeded(t *testing.T) {
	t.Parallel()
	w := newWorld(t, new(objects.Memory), 4)
	w.grow(40)
	a := w.newArchive(w.bucket)
	offer, _ := w.plain.Offer()
	manifest := must.Get(replica.CheckManifest(w.Network.Network, offer))
	if manifest.Needed == len(manifest.Pieces) {
		t.Fatal("the checkpoint has no spare piece")
	}
	must.Do(a.store.WantPieces(manifest.Pieces))
	for _, hash := range manifest.Pieces[:manifest.Needed] {
		must.Do(a.store.PutPiece(hash, must.Get(w.plain.store.Piece(hash))))
	}
	must.Do(a.Import(manifest))
	w.grow(0, a)
	a.settle()
	newcomer := w.newArchive(w.bucket)
	must.Succeed(t, newcomer.Import(must.Get(newcomer.keeper.FetchCheckpoint(newcomer.store))))
	if w.grow(8, newcomer); newcomer.Results() != w.plain.Results() {
		t.Error("the ledger from that checkpoint differs")
	}
}
