package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
)

// fileScrubInterval is how often one more of an archive's files is read for damage.
const fileScrubInterval = time.Minute

// A survey looks at so many files in a job. The first makes no pauses, since the archive is not whole until that is over.
const filesPerSurveyStep, surveyPause = 256, 5 * time.Second

// An inventory knows whether an archive has the files that the collector fetches. It reads them for damage, and takes
// from a backup those that are lacking.
type inventory struct {
	*Service
	// lacks says that some file was wanted at the last look.
	lacks bool
	// unread are the files that this pass has yet to read. A copy is in doubt until its first pass is over, which makes no pauses.
	unread          []replica.File
	inDoubt         bool
	lookAt, scrubAt time.Time
	working         bool
	// surveys are what is left of this round of them, and looked is how far the first has come.
	surveys  []store.Survey
	looked   int
	surveyAt time.Time
	// isSurveyed is set once a round has ended.
	isSurveyed bool
	// sought are the files that have been looked for in the backup in vain.
	sought map[replica.File]bool
}

func newInventory(s *Service) inventory {
	held, wanted := s.Replica.Files()
	return inventory{Service: s, lacks: len(wanted) > 0, unread: held, inDoubt: s.Store.IsUnreadCopy(), sought: map[replica.File]bool{}}
}

// MayLackFiles reports whether an archive lacks books or history from before a migration, or has yet to check its copy of them.
func (s *Service) MayLackFiles() bool {
	return s.Archive && (s.inventory.lacks || s.inventory.inDoubt || !s.inventory.isSurveyed)
}

// MayLackHistory reports whether an archive is not known to have all that it takes to answer for the heights up to a final one.
// It never waits.
func (s *Service) MayLackHistory(final uint64) bool {
	// The gaps come first, since a repair marks a block as unsigned before it closes the gap.
	return cmp.Or(s.Store.FirstGap(), s.Store.FirstUnsigned(final)) != store.Gap{} ||
		s.Replica.IsIndexing() || s.Replica.LacksInherited() || s.Replica.DoubtsBucket() || s.MayLackFiles()
}

// advance needs no deadline of its own, since repairs have Tick called every second.
func (v *inventory) advance(now time.Time) {
	if !v.Archive || v.working || now.Before(v.lookAt) {
		return
	}
	held, wanted := v.Replica.Files()
	v.lacks, v.lookAt = len(wanted) > 0, now.Add(scrubInterval/2)
	switch unsought := slices.DeleteFunc(wanted, func(file replica.File) bool { return v.sought[file] }); {
	case !now.Before(v.surveyAt):
		v.survey(now)
	case v.session != nil:
	case v.Backup != nil && len(unsought) > 0:
		v.work(func() { v.sought[unsought[0]] = v.Replica.TakeFileFrom(v.Backup, unsought[0]) != nil }, func() {})
	case len(v.unread) == 0 && v.inDoubt:
		v.work(func() { _ = v.Store.MarkRead() }, func() { v.inDoubt = false }) // If that fails, the next start reads them again.
	case len(v.unread) == 0:
		v.unread, v.scrubAt = held, now.Add(scrubRest)
	case v.inDoubt || !now.Before(v.scrubAt):
		file := v.unread[0]
		v.unread, v.scrubAt = v.unread[1:], now.Add(fileScrubInterval)
		v.work(func() { v.scrub(file, slices.Contains(held, file)) }, func() {})
	}
}

func (v *inventory) survey(now time.Time) {
	v.work(func() {
		if len(v.surveys) == 0 {
			v.surveys = v.Replica.Surveys()
		}
		for left := filesPerSurveyStep; left > 0 && len(v.surveys) > 0; left-- {
			if v.looked++; v.looked > v.surveys[0].Count {
				v.surveys, v.looked = v.surveys[1:], 0
			} else {
				v.surveys[0].Look(v.looked - 1)
			}
		}
	}, func() {
		_, wanted := v.Replica.Files()
		if v.lacks, v.isSurveyed = len(wanted) > 0, v.isSurveyed || len(v.surveys) == 0; v.isSurveyed {
			v.surveyAt = now.Add(surveyPause)
		}
	})
}

func (v *inventory) scrub(file replica.File, isHeld bool) {
	if !isHeld { // It has gone to the bucket, or is known to be damaged.
		return
	}
	if err := v.Replica.ScrubFile(file); err != nil {
		v.Logger.Warn("a file of the history can't be read", "file", file, "error", err)
	}
}

func (v *inventory) work(work, done func()) {
	v.working = true
	v.start(job.Repair, 0, func() error {
		work()
		return v.Store.Err()
	}, func(now time.Time) {
		v.working, v.lookAt = false, now
		done()
	})
}
