package catchup

import (
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

const (
	// pieceCost is the time to take in one piece of a checkpoint.
	pieceCost = 25 * time.Millisecond
	// pieceTransfer is the time to fetch one piece, if as many relays want the checkpoint as have it. It takes into
	// account that the relays which are fetching pass pieces on to each other.
	pieceTransfer = 30 * time.Millisecond
	// snapshotOverhead is for the syncs and the extra round trip that any snapshot sync takes, however small.
	snapshotOverhead = 150 * time.Millisecond
	// maxPiecesAhead bounds the pieces that are asked for or wait to be staged.
	maxPiecesAhead = 2 * maxAttempts
)

// A snapshotSync takes the ledger straight to a checkpoint, without the blocks before it. Replaying takes longer the
// longer the absence was, and needs blocks that peers may have pruned, while a checkpoint's size doesn't depend on the
// length of the absence. A checkpoint's manifest is proven by a final block and lists the hash of each piece, so any
// peer may send any piece.
//
// For example, a relay returns at height 100 when 1,000 is final, and there is a checkpoint every 32 heights. No header
// has the root of checkpoint 992 yet, so the relay asks for the manifest of 960. If weigh finds that quicker than
// replaying 860 blocks, it fetches the pieces, and the blocks from 961 on meanwhile. It imports the checkpoint, and
// replays those blocks.
//
// Each piece is staged, which is to save it on disk under its hash until the import. So pieces from an earlier attempt
// can be used again, even if that attempt was at another checkpoint.
type snapshotSync struct {
	askedAt  time.Time
	requests []*request
	// forced is set if blocks have failed to arrive, whatever the peers claim to hold. The checkpoint is then fetched
	// even if replaying looks quicker. takesOlder is set once the newest checkpoint has been waited for in vain, so
	// that an older checkpoint will do.
	forced, takesOlder bool

	manifest *replica.Manifest // nil until weigh has decided to go ahead
	// wanted are the indexes of the pieces that have yet to be asked for.
	wanted []int
	// underWay counts the pieces that have been asked for or are being staged, plus one while findWantedPieces is at
	// work.
	underWay int
	// listed says that wanted has been worked out. A failed import clears it, so that damaged pieces are fetched again.
	listed bool
}

func (s *syncSession) advanceSnapshotSync(now time.Time) {
	snapshot, stuck := s.snapshot, !s.working && now.Sub(s.progressAt) >= stuckAfter
	switch {
	case snapshot == nil:
		s.considerSnapshotSync(now, stuck)
	case snapshot.manifest == nil:
		s.awaitManifest(now, stuck)
	case s.working:
	case stuck || s.height() >= snapshot.manifest.Height:
		s.abandonSnapshotSync()
		s.dropBlocks()
		s.progressAt, s.weighed, s.snapshotTook = now, 0, now.Sub(snapshot.askedAt)
	case len(snapshot.wanted) > 0 || snapshot.underWay > 0:
		s.requestPieces(snapshot)
	case !snapshot.listed:
		s.findWantedPieces(snapshot)
	default:
		s.importCheckpoint(snapshot)
	}
}

func (s *syncSession) abandonSnapshotSync() {
	if s.snapshot != nil {
		s.withdrawRequests(s.snapshot)
		s.snapshot = nil
	}
}

func (s *syncSession) withdrawRequests(snapshot *snapshotSync) {
	for _, r := range snapshot.requests {
		s.fetcher.withdraw(r)
	}
}

// considerSnapshotSync asks for a manifest, once for each checkpoint that is far enough ahead.
func (s *syncSession) considerSnapshotSync(now time.Time, stuck bool) {
	interval := s.interval
	newest := (max(s.goal, interval/2) - interval/2) / interval * interval
	if newest <= s.height() && (stuck || s.nextBlockIsGone()) && s.fetcher.claim(offersCheckpoint(s.height()+1)) {
		newest = s.height() + 1 // The checkpoint that is offered was taken under another interval.
	}
	worthWeighing := newest > s.weighed && (newest >= s.height()+interval || s.nextBlockIsGone())
	if newest > s.height() && (stuck || worthWeighing) {
		s.weighed, s.snapshot = newest, &snapshotSync{askedAt: now, forced: stuck}
		s.requestManifest(newest)
	}
}

// nextBlockIsGone reports whether replaying is impossible: peers offer a checkpoint but not the next
// block, or this replica has no opening positions to replay it on.
func (s *syncSession) nextBlockIsGone() bool {
	return s.Replica.IsBlank() || s.fetcher.claim(offersCheckpoint(s.height()+1)) && !s.fetcher.claim(holdsBlock(s.height()+1))
}

// expectsManifest reports whether to put off fetching and replaying blocks until a manifest has come, since a snapshot
// sync would make that work useless. There is no point in waiting if some peer has the next block, and no peer offers
// the newest checkpoint.
func (s *syncSession) expectsManifest() bool {
	return s.snapshot != nil && s.snapshot.manifest == nil && !s.snapshot.takesOlder &&
		(s.fetcher.claim(offersCheckpoint(s.weighed)) || !s.fetcher.claim(holdsBlock(s.height()+1)))
}

func (s *syncSession) awaitManifest(now time.Time, stuck bool) {
	snapshot := s.snapshot
	snapshot.forced = snapshot.forced || stuck
	if !snapshot.takesOlder && now.Sub(snapshot.askedAt) >= newestPatience {
		snapshot.takesOlder = true
		s.requestManifest(s.height() + 1) // The first request stands, since it may be this relay that is slow.
	}
}

func (s *syncSession) requestManifest(least uint64) {
	snapshot := s.snapshot
	snapshot.requests = append(snapshot.requests, s.fetcher.add(&request{
		query: message{kind: askManifest, height: least}, servedBy: offersCheckpoint(least), cost: 2 * proofCost,
		check: func(body []byte) (func(time.Time), error) {
			manifest, err := replica.CheckManifest(s.Network, body)
			if err == nil && manifest.Height < least {
				err = errors.New("it sent an older manifest than was asked for")
			}
			refs := s.Replica.UsedRefs()
			return func(now time.Time) { s.weigh(now, snapshot, manifest, refs) }, err
		},
	}))
}

// weigh decides whether to fetch the checkpoint. It does if no peer delivers the next block, or if a snapshot sync is
// quicker than replaying. It saves executing the instructions, each of which used a ref, and verifying the blocks' proofs.
func (s *syncSession) weigh(now time.Time, snapshot *snapshotSync, manifest *replica.Manifest, heldRefs uint64) {
	s.withdrawRequests(snapshot)
	if manifest.Height <= s.height() {
		s.snapshot = nil
		return
	}
	saved := time.Duration(manifest.Height-s.height())*proofCost + time.Duration(max(manifest.Refs, heldRefs)-heldRefs)*instructionCost
	if !snapshot.forced && !s.nextBlockIsGone() && saved <= s.costOfSnapshotSync(manifest) {
		s.snapshot = nil
		return
	}
	s.Logger.Info("fetching a checkpoint", "height", manifest.Height, "pieces", len(manifest.Pieces))
	snapshot.manifest, s.goal = manifest, max(s.goal, manifest.Height)
	s.skipTo(now, manifest.Height+1)
	s.watchForFork()
	s.findWantedPieces(snapshot)
}

// watchForFork asks for the child of this ledger's final block, and raises the alarm if that has another parent. A
// checkpoint doesn't show whether it descends from that block, so a snapshot sync could otherwise leave one final chain
// for another unnoticed. The sync doesn't wait for the answer, since no peer may have the child any more.
func (s *syncSession) watchForFork() {
	own := s.Replica.Final()
	next := own.Height + 1
	if own.Finality == nil || !s.fetcher.claim(holdsBlock(next)) {
		return
	}
	s.fetcher.withdraw(s.child)
	s.child = s.fetcher.add(&request{
		query: message{kind: askBlocks, height: next, count: 1}, servedBy: holdsBlock(next), cost: proofCost,
		check: func(body []byte) (func(time.Time), error) {
			listed, err := checkBlocks(s.Network, body, next, 1)
			return func(time.Time) {
				child := listed[0].Final
				if fork := chain.FindFork(own.Lineage(), child.Lineage()); child.Parent != own.Hash() && fork != nil && s.Network.AreCredible(fork.Lower, fork.Higher) {
					s.Jobs.Start(job.Job{Lane: job.Ledger, Work: func() error { return fork }})
				}
			}, err
		},
	})
}

// costOfSnapshotSync estimates how long fetching and importing a checkpoint would take. That grows with the number of
// relays that want it for each that has it: if 150 return together and 50 stayed, a piece takes three times
// pieceTransfer. The estimate is never less than the last snapshot sync really took. Otherwise, on a slow link, each
// snapshot sync could leave the relay so far behind that another looks worthwhile.
func (s *syncSession) costOfSnapshotSync(manifest *replica.Manifest) time.Duration {
	serving := s.fetcher.count(offersCheckpoint(manifest.Height))
	crowd := s.fetcher.count(func(h holdings) bool { return h != holdings{} && h.newest < manifest.Height })
	transfer := pieceTransfer * time.Duration(crowd+1) / time.Duration(max(serving, 1))
	return max(snapshotOverhead+time.Duration(len(manifest.Pieces)+s.ExtraPieces)*(pieceCost+transfer), s.snapshotTook)
}

// findWantedPieces lists the pieces that are not staged yet.
func (s *syncSession) findWantedPieces(snapshot *snapshotSync) {
	var wanted []int
	snapshot.underWay++
	s.start(job.Ledger, answerCost, func() error {
		for index, hash := range snapshot.manifest.Pieces {
			if _, err := s.Store.StagedPiece(hash); err != nil {
				wanted = append(wanted, index)
			}
		}
		return s.Store.DiscardPieces(snapshot.manifest.Pieces)
	}, func(now time.Time) {
		snapshot.underWay--
		s.fetcher.random.Shuffle(len(wanted), func(a, b int) { wanted[a], wanted[b] = wanted[b], wanted[a] })
		snapshot.wanted, snapshot.listed, s.progressAt = wanted, true, now
	})
}

func (s *Service) stagedPieces(manifest *replica.Manifest) func(index int) ([]byte, error) {
	return func(index int) ([]byte, error) { return s.Store.StagedPiece(manifest.Pieces[index]) }
}

func (s *syncSession) requestPieces(snapshot *snapshotSync) {
	snapshot.requests = slices.DeleteFunc(snapshot.requests, func(r *request) bool { return r.ended })
	for ; len(snapshot.wanted) > 0 && snapshot.underWay < maxPiecesAhead; snapshot.wanted = snapshot.wanted[1:] {
		snapshot.underWay++
		snapshot.requests = append(snapshot.requests, s.fetcher.add(s.pieceRequest(snapshot, snapshot.wanted[0])))
	}
}

func (s *syncSession) pieceRequest(snapshot *snapshotSync, index int) *request {
	height, hash := snapshot.manifest.Height, snapshot.manifest.Pieces[index]
	query, keeps := message{kind: askState, height: height, index: uint32(index), piece: hash}, offersCheckpoint(height)
	r := &request{query: query, rank: height, cost: answerCost, servedBy: func(h holdings) bool { return keeps(h) || h.staged.has(height, index) }}
	r.check = func(piece []byte) (func(time.Time), error) {
		if sha256.Sum256(piece) != hash {
			return nil, errors.New("it sent a piece that is not the checkpoint's")
		}
		return func(time.Time) { s.stage(snapshot, index, hash, piece) }, nil
	}
	return r
}

func (s *syncSession) stage(snapshot *snapshotSync, index int, hash chain.Hash, piece []byte) {
	s.start(job.Ledger, answerCost, func() error { return s.Store.StagePiece(hash, piece) }, func(now time.Time) {
		snapshot.underWay--
		s.progressAt = now
		if s.snapshot == snapshot {
			s.server.staged.Store(new(s.server.staging().with(snapshot.manifest.Height, index)))
		}
	})
}

func (s *syncSession) importCheckpoint(snapshot *snapshotSync) {
	manifest := snapshot.manifest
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
			s.snapshot, s.snapshotTook = nil, s.progressAt.Sub(snapshot.askedAt)
			s.repairs.stretches = nil // The pass that is under way may take days, and the new gap can't wait.
		}
		snapshot.listed = false
	})
}
