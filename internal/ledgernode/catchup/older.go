package catchup

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
)

// maxOlderAnswers is how many answers may wait for the bucket. They have a job queue of their own, so that a bucket which
// is slow delays no peer that is catching up.
const maxOlderAnswers = 8

func (s *server) needsBucket(request message) bool {
	switch request.kind {
	case askBlocks, askBatches, askSignedBatches, askOutcomes:
		return s.Replica.IsInBucket(request.height)
	case askFile:
		return s.Replica.IsFileInBucket(fileOf(request))
	}
	return false
}

func (s *server) serveFromBucket(now time.Time, request queued) {
	if s.older == maxOlderAnswers || s.budget.isSpent(now) {
		s.Peers.Send(request.by, message{kind: busy, id: request.id}.encode())
		return
	}
	s.older++
	var reply []byte
	s.Jobs.Start(job.Job{Lane: job.Bucket, Cost: answerCost, Work: func() error {
		reply = s.reply(request.message).encode()
		return nil
	}, Done: func(now time.Time) {
		s.older--
		s.Peers.Send(request.by, reply)
		s.charge(now, request, len(reply))
	}})
}
