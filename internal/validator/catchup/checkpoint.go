package catchup

import (
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/job"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
)

const (
	// pieceCost is the time to take in one piece of a checkpoint.
	pieceCost = 25 * time.Millisecond
	// pieceTransfer is the time to fetch one, if as many relays want it as have it. It allows for their passing it on.
	pieceTransfer = 30 * time.Millisecond
	// jumpOverhead is for the syncs and the extra round trip that any jump takes, however small.
	jumpOverhead = 150 * time.Millisecond
	// maxPiecesAhead bounds the pieces that are asked for or wait to be staged.
	maxPiecesAhead = 2 * maxAttempts
)

// A jump is a move to a checkpoint, from asking for its manifest to importing it. The
// pieces are staged on disk under their hashes, so those of an earlier attempt count too,
// even if it was at another checkpoint. The blocks after it are fetched meanwhile.
type jump struct {
	askedAt  time.Time
	requests []*request
	// forced is set if blocks have failed to arrive, whatever the peers claim to hold.
	forced, settling bool

	manifest *replica.Manifest // nil until the jump is decided on
	// wanted are the indexes of the pieces that have yet to be asked for.
	wanted []int
	// underWay counts the pieces that are asked for or being staged, and any search for more.
	underWay int
	// complete is set once all pieces' hashes are known.
	complete bool
}

func (s *spell) advanceJump(now time.Time) {
	j, stuck := s.jump, !s.working && now.Sub(s.progressAt) >= stuckAfter
	switch {
	case j == nil:
		s.considerJump(now, stuck)
	case j.manifest == nil:
		s.awaitManifest(now, stuck)
	case s.working:
	case stuck || s.height() >= j.manifest.Height:
		s.abandonJump()
		s.dropBlocks()
		s.progressAt, s.weighed, s.jumpTook = now, 0, now.Sub(j.askedAt)
	case len(j.wanted) > 0 || j.underWay > 0:
		s.requestPieces(j)
	case !j.complete:
		s.findWantedPieces(j)
	default:
		s.importCheckpoint(j)
	}
}

func (s *spell) abandonJump() {
	if s.jump != nil {
		s.withdrawRequests(s.jump)
		s.jump = nil
	}
}

func (s *spell) withdrawRequests(j *jump) {
	for _, r := range j.requests {
		s.fetcher.withdraw(r)
	}
}

// considerJump asks for a manifest, once for each checkpoint that is far enough ahead.
func (s *spell) considerJump(now time.Time, stuck bool) {
	interval := s.interval
	newest := (max(s.goal, interval/2) - interval/2) / interval * interval
	worthWeighing := newest > s.weighed && (newest >= s.height()+interval || s.nextBlockIsGone())
	if newest > s.height() && (stuck || worthWeighing) {
		s.weighed, s.jump = newest, &jump{askedAt: now, forced: stuck}
		s.requestManifest(newest)
	}
}

// nextBlockIsGone goes by what the peers say. To a blank replica, it might as well be.
func (s *spell) nextBlockIsGone() bool {
	return s.Replica.IsBlank() || s.fetcher.claim(offersCheckpoint(s.height()+1)) && !s.fetcher.claim(holdsBlock(s.height()+1))
}

// expectsManifest reports whether blocks should wait a moment, since a jump would make their fetching and replaying
// useless. They need not if the peers that have the next block all lack the newest checkpoint.
func (s *spell) expectsManifest() bool {
	return s.jump != nil && s.jump.manifest == nil && !s.jump.settling &&
		(s.fetcher.claim(offersCheckpoint(s.weighed)) || !s.fetcher.claim(holdsBlock(s.height()+1)))
}

func (s *spell) awaitManifest(now time.Time, stuck bool) {
	j := s.jump
	j.forced = j.forced || stuck
	if !j.settling && now.Sub(j.askedAt) >= newestPatience {
		j.settling = true
		s.requestManifest(s.height() + 1) // The first request stands, since it may be this relay that is slow.
	}
}

func (s *spell) requestManifest(least uint64) {
	j := s.jump
	j.requests = append(j.requests, s.fetcher.add(&request{
		query: message{kind: askManifest, height: least}, servedBy: offersCheckpoint(least), cost: 2 * proofCost,
		check: func(body []byte) (func(time.Time), error) {
			manifest, err := replica.CheckManifest(s.Network, body)
			if err == nil && manifest.Height < least {
				err = errors.New("it sent an older manifest than was asked for")
			}
			refs := s.Store.Refs().Len()
			return func(now time.Time) { s.weigh(now, j, manifest, refs) }, err
		},
	}))
}

// weigh decides whether to jump to the checkpoint. It does if no peer delivers the next block, or if
// jumping is quicker. A jump must still fetch the refs that were missed, which are nearly as large as
// the instructions. So all that it saves is executing those, and verifying the blocks' proofs.
func (s *spell) weigh(now time.Time, j *jump, manifest *replica.Manifest, heldRefs uint64) {
	s.withdrawRequests(j)
	if manifest.Height <= s.height() {
		s.jump = nil
		return
	}
	saved := time.Duration(manifest.Height-s.height())*proofCost + time.Duration(max(manifest.Refs, heldRefs)-heldRefs)*instructionCost
	if !j.forced && !s.nextBlockIsGone() && saved <= s.costOfJump(manifest) {
		s.jump = nil
		return
	}
	s.Logger.Info("fetching a checkpoint", "height", manifest.Height, "pieces", len(s.Replica.Lacks(manifest)))
	j.manifest, s.goal = manifest, max(s.goal, manifest.Height)
	s.skipTo(now, manifest.Height+1)
	s.findWantedPieces(j)
}

// costOfJump grows with the crowd: when most relays return together, the few that stayed have to serve them all.
// A second jump is taken to be as slow as the first. Otherwise, on a slow link, each could
// leave the relay so far behind that another looks worthwhile.
func (s *spell) costOfJump(manifest *replica.Manifest) time.Duration {
	serving := s.fetcher.count(offersCheckpoint(manifest.Height))
	crowd := s.fetcher.count(func(h holdings) bool { return h != holdings{} && h.newest < manifest.Height })
	transfer := pieceTransfer * time.Duration(crowd+1) / time.Duration(max(serving, 1))
	return max(jumpOverhead+time.Duration(manifest.StatePieces()+s.ExtraPieces)*(pieceCost+transfer), s.jumpTook)
}

// findWantedPieces lists the pieces that are not staged yet. The hashes of the ref log's pieces are
// in the state. So it first asks only for the state, and is called again once that is here.
func (s *spell) findWantedPieces(j *jump) {
	var wanted []int
	var complete bool
	j.underWay++
	s.start(job.Ledger, answerCost, func() error {
		complete = j.manifest.Complete(s.stagedPieces(j.manifest)) == nil
		wanted = slices.DeleteFunc(s.Replica.Lacks(j.manifest), func(index int) bool {
			_, err := s.Store.StagedPiece(j.manifest.Pieces[index])
			return err == nil
		})
		if !complete {
			return s.Store.Err()
		}
		return s.Store.DiscardPieces(j.manifest.Pieces)
	}, func(now time.Time) {
		j.underWay--
		s.fetcher.random.Shuffle(len(wanted), func(a, b int) { wanted[a], wanted[b] = wanted[b], wanted[a] })
		j.wanted, j.complete, s.progressAt = wanted, complete, now
	})
}

func (s *Service) stagedPieces(manifest *replica.Manifest) func(index int) ([]byte, error) {
	return func(index int) ([]byte, error) { return s.Store.StagedPiece(manifest.Pieces[index]) }
}

func (s *spell) requestPieces(j *jump) {
	j.requests = slices.DeleteFunc(j.requests, func(r *request) bool { return r.ended })
	for ; len(j.wanted) > 0 && j.underWay < maxPiecesAhead; j.wanted = j.wanted[1:] {
		j.underWay++
		j.requests = append(j.requests, s.fetcher.add(s.pieceRequest(j, j.wanted[0])))
	}
}

func (s *spell) pieceRequest(j *jump, index int) *request {
	height, hash := j.manifest.Height, j.manifest.Pieces[index]
	query, keeps := message{kind: askState, height: height, index: uint32(index), piece: hash}, offersCheckpoint(height)
	if index >= j.manifest.StatePieces() {
		first, count := j.manifest.RefsIn(index)
		query, keeps = message{kind: askRefs, height: first, count: uint32(count), piece: hash}, func(h holdings) bool { return h.newest >= height }
	}
	r := &request{query: query, rank: height, cost: answerCost, servedBy: func(h holdings) bool { return keeps(h) || h.staged.has(height, index) }}
	r.check = func(piece []byte) (func(time.Time), error) {
		if sha256.Sum256(piece) != hash {
			return nil, errors.New("it sent a piece that is not the checkpoint's")
		}
		return func(time.Time) { s.stage(j, index, hash, piece) }, nil
	}
	return r
}

func (s *spell) stage(j *jump, index int, hash chain.Hash, piece []byte) {
	s.start(job.Ledger, answerCost, func() error { return s.Store.StagePiece(hash, piece) }, func(now time.Time) {
		j.underWay--
		s.progressAt = now
		if s.jump == j {
			s.server.staged.Store(new(s.server.staging().with(j.manifest.Height, index)))
		}
	})
}

func (s *spell) importCheckpoint(j *jump) {
	manifest := j.manifest
	s.change(time.Duration(len(manifest.Pieces))*pieceCost, func() ([]chain.FinalBlock, error) {
		if manifest.Height <= s.height() {
			return nil, nil
		}
		err := s.Replica.Import(manifest, s.stagedPieces(manifest))
		if s.Store.Err() == nil && (errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrNotFound)) {
			return nil, nil // A staged piece has been damaged.
		}
		return []chain.FinalBlock{manifest.Final()}, err
	}, func() {
		if s.height() >= manifest.Height {
			s.jump, s.jumpTook = nil, s.progressAt.Sub(j.askedAt)
		}
		j.complete = false
	})
}
