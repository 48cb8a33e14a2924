package replica

import (
	"errors"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func (v *validator) restartWithoutChores() {
	v.losePower()
	v.PutOffChores(true)
	must.Do(v.upkeep())
}

func TestRefsThatArePutOffAreRecalledAsFarBackAsOneIsMissed(t *testing.T) {
	relay := newWorld(t).validator()
	_, sent := relay.leadTransfers(entriesPerStep/perBlock + 3*testInterval)
	relay.restartWithoutChores()
	unread := relay.places.unread.Load()
	relay.CheckRef(&sent[len(sent)-1])
	if must.Succeed(t, relay.upkeep()); unread == 0 || relay.places.unread.Load() != unread {
		t.Fatal("it recalls refs that nobody has missed")
	}
	for _, retry := range []int{int(unread) - 2, 0} {
		if got := relay.CheckRef(&sent[retry]); got.Answered || got.Rejection == nil {
			t.Errorf("before its ref is recalled, retry %d gets %+v", retry, got)
		}
		must.Succeed(t, relay.upkeep())
		if !relay.CheckRef(&sent[retry]).Answered || relay.recallingDue() != (retry > 0) {
			t.Errorf("after retry %d, the blocks up to %d are unread", retry, relay.places.unread.Load())
		}
	}
}

// An authorisation takes the leaves of an instruction's approvals, and would silently lack any that had not been recalled.
func TestAReaderThatWantsAllRefsWaitsUntilTheyAreRecalled(t *testing.T) {
	relay := newWorld(t).validator()
	_, sent := relay.leadTransfers(3 * testInterval)
	if relay.restartWithoutChores(); !relay.WantAllRefs() {
		t.Fatal("it need not wait")
	}
	if must.Succeed(t, relay.upkeep()); relay.WantAllRefs() || !relay.CheckRef(&sent[0]).Answered {
		t.Error("it waits in vain")
	}
}

func TestHistoriesThatArePutOffAreMendedOnceAReaderMeetsTheHole(t *testing.T) {
	relay := newWorld(t).validator()
	relay.lead(3 * testInterval)
	relay.saveCheckpoints()
	relay.restartWithoutChores()
	if _, _, err := relay.readFeed(ledgertest.Members[0], receipt.Keys); !errors.Is(err, store.ErrMissing) {
		t.Fatalf("with its hole, the feed gives %v", err)
	}
	must.Succeed(t, relay.upkeep())
	relay.requireFeeds(relay)
}

func TestAHoleIsNotPutOffUntilItsBlocksArePruned(t *testing.T) {
	const kept = 8 * testInterval
	relay := newWorld(t).validatorWith(store.Options{KeepHeights: kept})
	relay.leadTransfers(2 * testInterval)
	if relay.restartWithoutChores(); !relay.shelves.entries.HasHoles() {
		t.Fatal("it has no hole")
	}
	if relay.leadTransfers(kept / 2); relay.shelves.entries.HasHoles() {
		t.Error("it has left the hole")
	}
	relay.requireFeeds(relay)
}

func TestAnArchivesIndexWaitsUnlessARefIsMissedOrItsQueueFills(t *testing.T) {
	for name, resume := range map[string]func(*validator){
		"the pause ends":  func(v *validator) { v.PutOffChores(false) },
		"a ref is missed": func(v *validator) { v.pause.missedRef.Store(new(ledger.RefKey)) },
		"its queue fills": func(v *validator) { v.archived.queue.count += maxQueuedRefs / 2 },
	} {
		archive := newWorld(t).validatorWith(store.Options{Archive: true})
		archive.PutOffChores(true)
		if archive.leadTransfers(3 * testInterval); archive.archivedHeight() > 0 || len(archive.store.Checkpoints()) == 0 {
			t.Fatalf("it has indexed %d heights, and saved the checkpoints %v", archive.archivedHeight(), archive.store.Checkpoints())
		}
		resume(archive)
		if must.Succeed(t, archive.upkeep()); archive.archivedHeight() != archive.Final().Height {
			t.Errorf("%s, and it indexes %d heights", name, archive.archivedHeight())
		}
	}
}
