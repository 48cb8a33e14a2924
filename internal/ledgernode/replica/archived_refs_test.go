package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/places"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// lanes runs the jobs of all lanes but one, which it holds back.
type lanesBut struct {
	held          job.Lane
	others, later job.Manual
}

func (l *lanesBut) Start(next job.Job) {
	if next.Lane == l.held {
		l.later.Start(next)
	} else {
		l.others.Start(next)
	}
}

func TestAnIndexThatIsHeldUpDelaysNoCheckpointAndThenReadsNoBlock(t *testing.T) {
	w := newWorld(t)
	links, v := w.validator().lead(5*testInterval), w.validatorWith(store.Options{Archive: true, SegmentSize: 4 << 10})
	jobs := &lanesBut{held: job.Index}
	for _, l := range links {
		must.Get(v.Execute(l.Block, l.batches))
		must.Do(v.Finalize(w.proof(l)))
		v.StartUpkeep(jobs)
		must.Do(jobs.others.Drain(time.Time{}))
	}
	if saved := v.store.Checkpoints(); v.archivedHeight() != 0 || !slices.Contains(saved, 4*testInterval) {
		t.Fatalf("with the index at height %d, it has saved the checkpoints %v", v.archivedHeight(), saved)
	}
	for _, name := range must.Get(v.disk.List("data/chain")) {
		must.Do(v.disk.Remove("data/chain/" + name))
	}
	if must.Do(jobs.later.Drain(time.Time{})); v.archivedHeight()+archivingLag <= v.Final().Height {
		t.Errorf("without the blocks, the index gets to height %d of %d", v.archivedHeight(), v.Final().Height)
	}
}

func TestACrowdedArchiveReadsOldBlocksForItsIndexOnlyNowAndThen(t *testing.T) {
	v := newWorld(t).validatorWith(store.Options{Archive: true})
	v.lead(5 * testInterval)
	v.stop()
	for _, name := range must.Get(v.disk.List("data/archived-refs")) {
		must.Do(v.disk.Remove("data/archived-refs/" + name))
	}
	v.start()
	v.SlowDown(Crowded)
	v.archived.readAt.Store(v.Final().Height)
	if v.lead(crowdedPause - 1); v.archivedHeight() > 0 {
		t.Errorf("it has read %d blocks without a pause", v.archivedHeight())
	}
	if v.lead(1); v.archivedHeight() == 0 {
		t.Error("it never reads any")
	}
}

func TestACrowdedArchivePausesByTheRefsThatItReadsAndNotByTheHeights(t *testing.T) {
	v := newWorld(t).validatorWith(store.Options{Archive: true})
	for range 2 * blocksPerStep {
		v.settle()
	}
	for _, readBefore := range []int{0, entriesPerStep - 1} {
		v.stop()
		for _, name := range must.Get(v.disk.List("data/archived-refs")) {
			must.Do(v.disk.Remove("data/archived-refs/" + name))
		}
		v.start()
		v.SlowDown(Crowded)
		v.archived.readSince = readBefore
		must.Do(v.upkeep())
		if pauses := v.archivedHeight() < v.Final().Height; pauses != (readBefore > 0) {
			t.Errorf("after %d refs, it gets through %d of %d empty heights", readBefore, v.archivedHeight(), v.Final().Height)
		}
	}
}

// indexes reports whether the index has the first ref of one of the leader's blocks.
func (v *validator) indexes(leader *validator, height uint64) bool {
	ref := refsIn(must.Get(leader.readOutcomes(height)))[0]
	return slices.Contains(v.archivedPlaces(ref.Key), placeOf(ref))
}

func TestADamagedIndexIsMadeAgainWhileTheArchiveRuns(t *testing.T) {
	v := newWorld(t).validatorWith(store.Options{Archive: true, RefTableEntries: 32})
	v.lead(3 * testInterval)
	must.Do(v.store.ArchivedRefs().Sync())
	v.disk.Damage("data/archived-refs/log-0", 0)
	if v.indexes(v, 1) || v.store.Err() != nil || v.archivedHeight() > 0 || !v.IsIndexing() {
		t.Fatalf("after the damage it vouches for %d heights, and its store says %v", v.archivedHeight(), v.store.Err())
	}
	if v.lead(1); !v.indexes(v, 1) || v.IsIndexing() {
		t.Errorf("it has only got to height %d", v.archivedHeight())
	}
	if names := must.Get(v.disk.List("data/archived-refs")); strings.Contains(fmt.Sprint(names), "aside") {
		t.Errorf("it keeps %v", names)
	}
}

func TestAnArchiveOwnsUpToAnIndexThatIsBehindItsMemory(t *testing.T) {
	w := newWorld(t)
	links, v := w.validator().lead(5*testInterval), w.validatorWith(store.Options{Archive: true})
	v.places.Index = places.New(1)
	jobs := &lanesBut{held: job.Index}
	for _, l := range links {
		must.Get(v.Execute(l.Block, l.batches))
		must.Do(v.Finalize(w.proof(l)))
		v.StartUpkeep(jobs)
		must.Do(jobs.others.Drain(time.Time{}))
	}
	if !v.IndexLags() || !v.IsIndexing() {
		t.Errorf("it takes itself to be whole, with the refs up to height %d in neither", v.places.Dropped())
	}
	if must.Do(jobs.later.Drain(time.Time{})); v.IndexLags() {
		t.Error("it never catches up")
	}
}
