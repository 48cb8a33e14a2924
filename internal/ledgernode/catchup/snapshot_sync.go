package catchup

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const (
	// pieceCost is the time to take in one full piece of a checkpoint.
	pieceCost = 15 * time.Millisecond
	// pieceTransfer is the time to fetch one piece, if as many relays want the checkpoint as have it. It takes into
	// account that the relays which are fetching pass pieces on to each other.
	pieceTransfer = 30 * time.Millisecond
	// packing is about how many times smaller a piece is as it travels.
	packing = 2
	// upkeepCost is what a replayed instruction costs after its execution, in checkpoints, indexes and garbage.
	upkeepCost = instructionCost
	// instructionSize is about what an instruction takes in a block.
	instructionSize = 90
	// clockCost is what the settlement clock's work takes for each byte of changes. A night of 500,000 trades changes 10 MB, and takes
	// over 10 s to replay. To import them takes two fifths of that.
	clockCost = time.Microsecond
	// leastSkipped is how many heights are replayed without asking. In a night even a few more take longer than their changes.
	leastSkipped = 2
	// snapshotOverhead is for the syncs and the extra round trip that any snapshot sync takes, however small.
	snapshotOverhead = 150 * time.Millisecond
	// maxPiecesAhead bounds the answers with pieces that are asked for or wait to be staged.
	maxPiecesAhead = 2 * maxAttempts
)

// A snapshotSync takes the ledger straight to a checkpoint, without the blocks before it. It fetches only the rows that
// have changed since the ledger's own last checkpoint, which cost a fraction of the blocks that changed them. After a long
// absence it fetches the pieces of the whole state that it lacks. A checkpoint's manifest is proven by a final block and
// lists the hash of each piece, so any peer may send any piece.
//
// For example, a relay returns at height 100 when 150 is final, and there is a checkpoint every 8 heights. The newest whose
// root is in a header is 144, so the relay asks for its manifest. If weigh finds that quicker than replaying 44 blocks, it
// fetches the changes since 96, and the blocks from 145 on meanwhile. It imports the checkpoint, and replays those blocks.
//
// Each piece is staged, which is to save it on disk under its hash. So pieces from an earlier attempt can be used again,
// even if that attempt was at another checkpoint.
type snapshotSync struct {
	askedAt  time.Time
	requests []*request
	// forced is set if blocks have failed to arrive, whatever the peers claim to hold. The checkpoint is then fetched
	// even if replaying looks quicker. takesOlder is set once the newest checkpoint has been waited for in vain, so
	// that an older checkpoint will do.
	forced, takesOlder bool

	manifest *replica.Manifest // nil until weigh has decided to go ahead
	errand   replica.Errand
	// wanted are the indexes of the pieces that have yet to be asked for, grouped by answer.
	wanted [][]int
	// underWay counts the answers that have been asked for or are being staged, plus one while findWantedPieces is at
	// work.
	underWay int
	// jobs counts those of them that have a job of the Ledger lane.
	jobs int
	// listed says that wanted has been worked out. A failed import clears it, so that damaged pieces are fetched again.
	listed bool
}

// hasWorkInHand reports whether this relay has yet to list the pieces, or to check or stage some. It is then itself that is slow, and
// another checkpoint would take it longer still. A lie is no progress, so it puts off giving up only until it has been checked.
func (s *snapshotSync) hasWorkInHand() bool {
	return s.jobs > 0 || slices.ContainsFunc(s.requests, func(r *request) bool { return !r.ended && r.checking > 0 })
}

func (s *syncSession) advanceSnapshotSync(now time.Time) {
	snapshot := s.snapshot
	stuck := !s.working && now.Sub(s.progressAt) >= stuckAfter && (snapshot == nil || !snapshot.hasWorkInHand())
	switch {
	case snapshot == nil:
		s.considerSnapshotSync(now, stuck)
	case snapshot.manifest == nil:
		s.awaitManifest(now, stuck)
	case s.working:
	case stuck || s.height() >= snapshot.manifest.Height:
		s.Logger.Info("gave up on a checkpoint", "height", snapshot.manifest.Height, "stuck", stuck, "answers_left", len(snapshot.wanted)+snapshot.underWay)
		s.abandonSnapshotSync()
		s.dropBlocks()
		s.progressAt, s.weighed, s.snapshotTook, s.whole = now, 0, now.Sub(snapshot.askedAt), stuck && !s.whole
	case len(snapshot.wanted) > 0 || snapshot.underWay > 0:
		s.requestPieces(snapshot)
	case !snapshot.listed:
		s.findWantedPieces(snapshot)
	case !s.checkDescent(now):
		s.progressAt = now // The checkpoint is not to blame for this wait.
	default:
		s.importCheckpoint(now, snapshot)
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

// newestVouched returns the height of the newest checkpoint that a final block should vouch for.
// A chain of quick blocks skips most checkpoints, so there it goes by what peers offer.
func (s *syncSession) newestVouched() uint64 {
	newest := (max(s.goal, s.interval/2) - s.interval/2) / s.interval * s.interval
	if s.skipsCheckpoints {
		return min(newest, s.fetcher.newestCheckpoint())
	}
	return newest
}

// isOvertaken reports whether there is a newer checkpoint than the one that is being fetched. The blocks between the two
// will probably be skipped too, so they are not fetched yet.
func (s *syncSession) isOvertaken() bool {
	return s.snapshot != nil && s.snapshot.manifest != nil && s.newestVouched() > s.snapshot.manifest.Height
}

// considerSnapshotSync asks for a manifest, once for each checkpoint that is far enough ahead.
func (s *syncSession) considerSnapshotSync(now time.Time, stuck bool) {
	// Consensus may bring it every block, and it then gets no replies that tell of a checkpoint.
	if s.Replica.IsBlank() || s.skipsCheckpoints && s.goal > s.height()+nearGoal {
		s.fetcher.inquireIfDue(now, offersCheckpoint(s.height()+1))
	}
	newest := s.newestVouched()
	if newest <= s.height() && (stuck || s.nextBlockIsGone()) && s.fetcher.claim(offersCheckpoint(s.height()+1)) {
		newest = s.height() + 1 // The checkpoint that is offered was taken under another interval.
	}
	worthWeighing := newest > s.weighed && (newest > s.height()+leastSkipped || s.nextBlockIsGone())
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
	snapshot, whole := s.snapshot, s.whole
	snapshot.requests = append(snapshot.requests, s.fetcher.add(&request{
		query: message{kind: askManifest, height: least}, servedBy: offersCheckpoint(least), cost: 2 * proofCost,
		check: func(body []byte) (func(time.Time), error) {
			manifest, err := replica.CheckManifest(s.Network, body)
			if err != nil || manifest.Height < least {
				return nil, cmp.Or(err, errors.New("it sent an older manifest than was asked for"))
			}
			errand := s.Replica.ErrandFor(manifest, whole)
			return func(now time.Time) { s.weigh(now, snapshot, manifest, errand) }, nil
		},
	}))
}

// weigh decides whether to fetch the checkpoint. It does if no peer delivers the next block, or if a snapshot sync is
// quicker than replaying.
func (s *syncSession) weigh(now time.Time, snapshot *snapshotSync, manifest *replica.Manifest, errand replica.Errand) {
	s.withdrawRequests(snapshot)
	if manifest.Height <= s.height() {
		s.snapshot = nil
		return
	}
	if !snapshot.forced && !s.nextBlockIsGone() && s.costOfReplay(manifest, errand) <= s.costOfSnapshotSync(manifest, errand) {
		s.snapshot = nil
		return
	}
	s.Logger.Info("fetching a checkpoint", "height", manifest.Height, "pieces", len(errand.Lacking), "bytes", errand.Fetched, "whole", errand.Whole)
	snapshot.manifest, snapshot.errand, s.goal = manifest, errand, max(s.goal, manifest.Height)
	s.skipTo(now, manifest.Height+1)
	s.checkDescent(now)
	s.findWantedPieces(snapshot)
	if !errand.Whole { // The import waits for this, so it is no chore.
		s.start(job.Ledger, 0, func() error { s.Replica.PrepareImport(); return nil }, func(time.Time) {})
	}
}

// transferTime estimates how long a full answer takes to fetch. That grows with the number of relays that are behind a
// checkpoint for each that has it: if 150 return together and 50 stayed, it takes three times pieceTransfer.
func (s *syncSession) transferTime(manifest *replica.Manifest) time.Duration {
	serving := s.fetcher.count(offersCheckpoint(manifest.Height))
	crowd := s.fetcher.count(func(h holdings) bool { return h != holdings{} && h.newest < manifest.Height })
	return pieceTransfer * time.Duration(crowd+1) / time.Duration(max(serving, 1))
}

// costOfReplay estimates how long it would take to verify the blocks up to a checkpoint, and to fetch and execute their
// instructions, each of which used a ref, and to do the settlement clock's work at those heights.
func (s *syncSession) costOfReplay(manifest *replica.Manifest, errand replica.Errand) time.Duration {
	work := time.Duration(manifest.Height-s.height())*proofCost + time.Duration(errand.SkippedRefs)*(instructionCost+upkeepCost)
	if since := min(errand.Since, s.height()); manifest.Height > since {
		work += clockWorkIn(errand) * time.Duration(manifest.Height-s.height()) / time.Duration(manifest.Height-since)
	}
	return work + forBytes(int(errand.SkippedRefs)*instructionSize, s.transferTime(manifest))
}

// clockWorkIn estimates the clock's work since the ledger's own checkpoint, by the changes that no instruction explains.
func clockWorkIn(errand replica.Errand) time.Duration {
	if errand.Whole {
		return 0
	}
	return time.Duration(max(errand.Fetched-int(errand.SkippedRefs)*instructionSize, 0)) * clockCost
}

// costOfSnapshotSync estimates how long fetching and importing a checkpoint would take. For a whole one that is never less
// than the last snapshot sync really took. Otherwise, on a slow link, each could leave the relay so far behind that another
// looks worthwhile. Changes are smaller than their blocks, and so worthwhile on any link.
func (s *syncSession) costOfSnapshotSync(manifest *replica.Manifest, errand replica.Errand) time.Duration {
	fetched, loaded, least := errand.Fetched, errand.Loaded, time.Duration(0)
	if errand.Whole {
		fetched, loaded, least = fetched+s.ExtraPieces*fullAnswer, loaded+s.ExtraPieces*fullAnswer, s.snapshotTook
	}
	return max(snapshotOverhead+clockWorkIn(errand)*2/5+forBytes(loaded, pieceCost)+forBytes(fetched/packing, s.transferTime(manifest)), least)
}

// forBytes returns what so many bytes take, given the time for a full piece.
func forBytes(bytes int, piece time.Duration) time.Duration {
	return time.Duration(float64(piece) * float64(bytes) / fullAnswer)
}

// findWantedPieces lists the pieces that are not staged yet.
func (s *syncSession) findWantedPieces(snapshot *snapshotSync) {
	var errand replica.Errand
	whole := s.whole
	s.noPieces = false
	snapshot.underWay++
	snapshot.jobs++
	s.start(job.Ledger, answerCost, func() error {
		err := s.Store.WantPieces(snapshot.manifest.Pieces)
		errand = s.Replica.ErrandFor(snapshot.manifest, whole)
		return err
	}, func(now time.Time) {
		snapshot.underWay--
		snapshot.jobs--
		wanted := inAnswers(snapshot.manifest, errand.Lacking)
		s.fetcher.random.Shuffle(len(wanted), func(a, b int) { wanted[a], wanted[b] = wanted[b], wanted[a] })
		snapshot.wanted, snapshot.listed, s.progressAt = wanted, true, now
	})
}

func (s *syncSession) requestPieces(snapshot *snapshotSync) {
	snapshot.requests = slices.DeleteFunc(snapshot.requests, func(r *request) bool { return r.ended })
	for ; len(snapshot.wanted) > 0 && snapshot.underWay < maxPiecesAhead; snapshot.wanted = snapshot.wanted[1:] {
		snapshot.underWay++
		snapshot.requests = append(snapshot.requests, s.fetcher.add(s.piecesRequest(snapshot, snapshot.wanted[0])))
	}
}

// inAnswers groups pieces, by their indexes, into as many as fit in an answer.
func inAnswers(manifest *replica.Manifest, indexes []int) (groups [][]int) {
	for len(indexes) > 0 {
		count, size := 1, manifest.Sizes[indexes[0]]
		for ; count < min(len(indexes), maxPiecesPerAnswer); count++ {
			if size += binary.MaxVarintLen32 + manifest.Sizes[indexes[count]]; size > fullAnswer {
				break
			}
		}
		groups, indexes = append(groups, indexes[:count]), indexes[count:]
	}
	return groups
}

func (s *syncSession) piecesRequest(snapshot *snapshotSync, indexes []int) *request {
	height, hashes := snapshot.manifest.Height, make([]chain.Hash, len(indexes))
	for i, index := range indexes {
		hashes[i] = snapshot.manifest.Pieces[index]
	}
	r := requestPieces(hashes, func(pieces [][]byte) {
		if len(pieces) < len(indexes) {
			snapshot.wanted = append(snapshot.wanted, indexes[len(pieces):])
		}
		s.stage(snapshot, indexes[:len(pieces)], pieces)
	})
	r.query.height, r.query.bulk, r.rank = height, snapshot.errand.Fetched > bulkBytes, height
	r.servedBy = func(h holdings) bool { return h.checkpoint >= height || h.staged.has(height, indexes[0]) }
	return r
}

// requestPieces gives accept those of the first pieces that have come, packed.
func requestPieces(hashes []chain.Hash, accept func(pieces [][]byte)) *request {
	r := &request{query: message{kind: askState, pieces: hashes}, cost: answerCost}
	r.check = func(body []byte) (func(time.Time), error) {
		pieces, err := decodeList(body, len(hashes), func(r *wire.Reader) []byte { return r.Bytes(len(body)) })
		if err != nil || !slices.EqualFunc(pieces, hashes[:len(pieces)], store.IsPackedPiece) {
			return nil, errors.New("it sent a piece that is not the checkpoint's")
		}
		return func(time.Time) { accept(pieces) }, nil
	}
	return r
}

func (s *syncSession) stage(snapshot *snapshotSync, indexes []int, pieces [][]byte) {
	snapshot.jobs++
	s.start(job.Ledger, answerCost, func() (err error) {
		for i := 0; i < len(pieces) && err == nil; i++ {
			err = s.Store.PutPackedPiece(snapshot.manifest.Pieces[indexes[i]], pieces[i])
		}
		return err
	}, func(now time.Time) {
		snapshot.underWay--
		snapshot.jobs--
		s.progressAt = now
		for _, index := range indexes {
			if s.snapshot == snapshot {
				s.server.staged.Store(new(s.server.staging().with(snapshot.manifest.Height, index)))
			}
		}
	})
}

func (s *syncSession) importCheckpoint(now time.Time, snapshot *snapshotSync) {
	manifest := snapshot.manifest
	s.Logger.Info("fetched a checkpoint", "height", manifest.Height, "took", now.Sub(snapshot.askedAt), "replies", s.fetcher.replies, "delivery", s.fetcher.delivery)
	s.change(forBytes(snapshot.errand.Loaded, pieceCost), func() ([]chain.FinalBlock, error) {
		if manifest.Height <= s.height() {
			return nil, nil
		}
		err := s.Replica.Import(manifest)
		if s.Store.Err() == nil && (errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrNotFound)) {
			return nil, nil // A staged piece has been damaged.
		}
		return []chain.FinalBlock{manifest.Final()}, err
	}, func() {
		if s.height() >= manifest.Height {
			s.Logger.Info("imported a checkpoint", "height", manifest.Height, "took", s.progressAt.Sub(now))
			s.snapshot, s.snapshotTook, s.whole = nil, s.progressAt.Sub(snapshot.askedAt), false
			s.repairs.stretches = nil // The pass that is under way may take days, and the new gap can't wait.
		}
		snapshot.listed = false
	})
}
