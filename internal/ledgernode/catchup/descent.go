package catchup

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// A descentCheck finds out whether the peers' chain descends from this ledger's final block, by asking for that block's
// child. A checkpoint doesn't show that. So a ledger that took one first could leave one final chain for another, and its
// own chain might then be nowhere to be had.
type descentCheck struct {
	request *request
	askedAt time.Time
	// isForked says that the node is about to stop, since its ledger is or may be of another chain.
	isForked bool
}

// checkDescent starts the check, if it has not started and some peer has the child. It reports whether the ledger may skip.
// A peer that only claims to have the child can put that off by descentPatience.
func (s *syncSession) checkDescent(now time.Time) (maySkip bool) {
	own, check := s.Replica.NewestHeld(), &s.descent
	isHeld := own.Finality != nil && s.fetcher.claim(holdsBlock(own.Height+1))
	if isHeld && (check.request == nil || check.request.query.height != own.Height+1) {
		s.fetcher.withdraw(check.request)
		check.request, check.askedAt = s.fetcher.add(s.childRequest(own)), now
	}
	switch r := check.request; {
	case check.isForked:
		return false
	case r != nil && r.ended:
		return true
	case r != nil && (r.checking > 0 || r.doubt != nil):
		return false
	}
	return (!isHeld || now.Sub(check.askedAt) >= descentPatience) && !s.disownIfUnproven()
}

func (s *syncSession) childRequest(own chain.FinalBlock) *request {
	next := own.Height + 1
	return &request{
		query: message{kind: askBlocks, height: next, count: 1}, servedBy: holdsBlock(next), cost: proofCost,
		check: func(body []byte) (func(time.Time), error) {
			listed, err := checkBlocks(s.Network, body, next, 1)
			return func(time.Time) { s.compareChild(own, listed[0].Final) }, err
		},
	}
}

func (s *syncSession) compareChild(own, child chain.FinalBlock) {
	if fork := chain.FindFork(own.Lineage(), child.Lineage()); child.Parent != own.Hash() && !s.disownIfUnproven() && fork != nil && s.Network.AreCredible(fork.Lower, fork.Higher) {
		s.descent.isForked = true
		s.Jobs.Start(job.Job{Lane: job.Ledger, Work: func() error { return fork }})
	}
}
