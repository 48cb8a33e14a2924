package replica

import (
	"errors"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestAnArchiveAnswersARetryFromARepairedBlockThoughALaterOneIsMissing(t *testing.T) {
	if openbug.Fails(t, 733, "has been used") {
		return
	}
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
	more, _ := leader.leadTransfers(1)
	archive.follow(more)
	must.Do(archive.upkeep())
	if got := archive.CheckRef(&sent[retried]); !got.Answered {
		t.Errorf("with the gaps %v, the transfer of height %d gets: %v", archive.store.Gaps(), links[retried].Height, got.Rejection)
	}
}
