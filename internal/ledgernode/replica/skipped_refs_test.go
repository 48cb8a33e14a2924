package replica

import (
	"errors"
	"testing"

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
