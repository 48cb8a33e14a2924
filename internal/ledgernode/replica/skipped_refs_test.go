package replica

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAnArchiveAnswersARetryFromARepairedBlockThoughALaterOneIsMissing(t *testing.T) {
	w := newForgetfulWorld(t)
	leader, archive := w.validatorWith(archiveOptions), w.validatorWith(archiveOptions)
	links, sent := leader.leadTransfers(6*testInterval + testInterval/2)
	must.Do(archive.importFrom(leader))
	archive.follow(links)
	const retried, missing = 5*testInterval + 1, 5*testInterval + 5
	for i, repaired := range links {
		if i == missing || archive.store.Check(repaired.Height) == nil {
			continue
		}
		listing, batches, err := leader.readBlock(repaired.Height)
		must.Do(errors.Join(err, archive.store.Repair(listing.Final, batches, listing.Outcomes)))
	}
	archive.IndexAround(archive.store.Gaps())
	more, _ := leader.leadTransfers(1)
	archive.follow(more)
	must.Do(archive.upkeep())
	if got := archive.CheckRef(&sent[retried]); !got.Answered {
		t.Errorf("with the gaps %v, the transfer of height %d gets: %v", archive.store.Gaps(), links[retried].Height, got.Rejection)
	}
}

func TestABlockBelowAGapAnswersNoRetryIfRetiredKeysCouldHaveSealedIt(t *testing.T) {
	w := newForgetfulWorld(t)
	leader, archive := w.validatorWith(archiveOptions), w.validatorWith(archiveOptions)
	links, sent := leader.leadTransfers(6*testInterval + testInterval/2)
	must.Do(archive.importFrom(leader))
	archive.follow(links)
	listing, batches, err := leader.readBlock(links[1].Height)
	must.Do(errors.Join(err, archive.store.Repair(listing.Final, batches, listing.Outcomes)))
	more, _ := leader.leadTransfers(1)
	archive.IndexAround(archive.store.Gaps())
	w.RetireKeys(1000)
	archive.follow(more)
	must.Do(archive.upkeep())
	if use := archive.FindUse(nameOf(&sent[1])); use.Height > 0 || !use.Used && use.Forgotten == 0 {
		t.Errorf("it says %+v", use)
	}
}

func TestARepairUnderWayCostsNoLaterRefItsPlace(t *testing.T) {
	w := newWorld(t)
	leader, archive := w.validatorWith(archiveOptions), w.validatorWith(archiveOptions)
	var links []link
	const large = 4 // So many of the first blocks each fill a step of the index.
	for block := range large {
		var bodies [][]byte
		for i := range entriesPerStep {
			bodies = append(bodies, ledgertest.Body(transfer(fmt.Sprintf("large-%d-%04d", block, i)), nil))
		}
		links = append(links, leader.settle(bodies...))
	}
	small, _ := leader.leadTransfers(6*testInterval + testInterval/2 - large)
	links = append(links, small...)
	must.Do(archive.importFrom(leader))
	archive.follow(links)
	grow := func(blocks int) {
		more, _ := leader.leadTransfers(blocks)
		archive.follow(more)
		must.Do(archive.upkeep())
	}
	repair := func(some []link) {
		for _, repaired := range some {
			listing, batches, err := leader.readBlock(repaired.Height)
			must.Do(errors.Join(err, archive.store.Repair(listing.Final, batches, listing.Outcomes)))
		}
		archive.NoteRepairs(archive.store.Gaps())
	}
	archive.IndexAround(archive.store.Gaps())
	grow(archivingLag)
	later := links[len(links)-1].Height
	archive.SlowDown(Crowded)

	repair(links[:3*testInterval])
	if grow(crowdedPause + archivingLag); !archive.indexes(leader, later) {
		t.Fatalf("after a pause the index is at height %d, behind large repaired blocks", archive.archived.height.Load())
	}
	repair(links[3*testInterval : 5*testInterval])
	for range crowdedPause + archivingLag {
		if grow(1); !archive.indexes(leader, later) {
			t.Fatalf("the index has gone back again, to height %d", archive.archived.height.Load())
		}
	}

	archive.SlowDown(1)
	archive.IndexAround(archive.store.Gaps()) // The pass has failed.
	grow(archivingLag)
	for _, height := range []uint64{links[large-1].Height, links[4*testInterval].Height, later} {
		if !archive.indexes(leader, height) {
			t.Errorf("after the pass, with the gaps %v, it lacks the refs of height %d", archive.store.Gaps(), height)
		}
	}
}
