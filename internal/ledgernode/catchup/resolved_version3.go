package catchup

import (
	"errors"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
)

// Release 0.2 resolved a fork with the setting history.forks_resolved_to, which doesn't say which blocks were kept. So a ledger
// from below that height, such as a backup's, is known to be of the kept chain only once a block has followed it.

var errMayBeGivenUp = errors.New("its ledger is from before a fork was resolved, and no block has followed it, so the next start sets it aside")

// disownIfUnproven stops a node that would otherwise skip on from such a ledger, and reports whether it does.
func (s *syncSession) disownIfUnproven() bool {
	forks := s.Network.Directory
	if forks == nil || s.height() != s.opened || s.opened == s.Network.Origin.Height || s.opened > forks.ResolvedTo() {
		return false
	}
	s.descent.isForked = true
	s.Jobs.Start(job.Job{Lane: job.Ledger, Work: func() error { return s.Store.Disown(errMayBeGivenUp) }})
	return true
}
