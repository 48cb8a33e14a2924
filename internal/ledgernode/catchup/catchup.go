// Package catchup fetches what a relay has missed while it was away, until it has caught up with the chain. It also
// serves other relays that are catching up.
//
// Only proofs of finality move a returning relay, so it never chooses among forks and trusts no peer. Consensus tells
// it how far the chain has got. It then fetches from many relays at once: final blocks and their batches. It first
// fetches a checkpoint, and skips the blocks before it, if that is quicker or those blocks are gone. Each answer is
// checked as it arrives, so a peer that lies is known at once. Desks' signatures are left out, since the quorum that
// made a block final has already had them verified.
//
// Every block that has been replayed, and every piece of a checkpoint that has been fetched ("staged"), is on disk, so
// after a crash the same procedure simply finds less to do.
//
// The package is a state machine, with no goroutines, clock or randomness of its own:
//
//	fetcher, sources  putting requests to peers until one answers truly
//	doubt             looking for a shorter proof than a peer has sent
//	blocks            listing, fetching and replaying final blocks
//	snapshot_sync     fetching a checkpoint in place of the blocks before it
//	descent           checking first that the checkpoint is of this ledger's chain
//	staging           passing a checkpoint's pieces on to others who are fetching it
//	repair, stretch   filling the gaps in the history, once caught up
//	ranges            fetching small blocks for that, many at a time
//	mender            fetching the pieces that its own checkpoints lack
//	archives          making archives known, and sparing what they have yet to fetch
//	challenge         checking that archives have the history
//	files             fetching days' books and the history from before a migration, for an archive
//	inventory         checking those files, and taking them from a backup
//	server, answers   serving others fairly, within a budget
package catchup

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/custody"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Peers reaches other validators. Neither method may wait.
type Peers interface {
	// Send reports false if the payload was dropped at once.
	Send(to stake.Index, payload []byte) bool
	Ban(peer stake.Index, reason string)
}

// Config connects catching up to the rest of a validator.
type Config struct {
	Network *chain.Network
	Self    stake.Index
	Seed    [32]byte
	Jobs    job.Runner
	Peers   Peers
	Health  *health.View
	Store   *store.Store
	Replica *replica.Replica
	// Backup, if not nil, is an older store of this chain, in which repairs look before they ask any peer.
	Backup *store.Store
	// MayRead reports whether a peer is served. Answers hold every member's affairs, so only relays should be.
	// Anyone may answer, since answers are checked.
	MayRead func(peer stake.Index) bool
	// StandsBy says that Self is a source: the other ledger node of this validator. HasStandby says the same of the active one.
	StandsBy, HasStandby bool
	// Archive says to go back and fetch desks' signatures for the blocks that came without them.
	Archive bool
	// Arrived returns a batch that the mempool has in memory, checked or not, or else nil.
	Arrived func(digest chain.Hash) *mempool.Batch
	// Proven, if not nil, returns a final block that consensus has brought, with its proof.
	Proven func(height uint64) (_ chain.FinalBlock, found bool)
	// Applied is called on the loop with the blocks that catching up has made final, in
	// order. They are on disk. After a snapshot sync, the first is the checkpoint's.
	Applied func(now time.Time, finals []chain.FinalBlock)
	// Lacking, if not nil, is told when a repair fails to get a block, and before each pass of repairs whether one did in
	// the previous pass. It returns further peers that may have the block.
	Lacking func(lacking bool) []stake.Index
	Logger  *slog.Logger
	// ExtraPieces is for the simulator, whose ledger stands for a larger one. In choosing between a snapshot sync and
	// replaying, a whole checkpoint counts as if it had this many more pieces.
	ExtraPieces int
}

// Service does a ledger node's catching up, and serves that of its peers. Only the node's loop may call it.
type Service struct {
	Config
	// noPieces is set while the store is known to keep no fetched pieces. Dropping those also drops the pieces of a
	// checkpoint that is being saved.
	noPieces   bool
	fetcher    *fetcher
	server     *server
	repairs    repairs
	mender     mender
	archives   archives
	challenger challenger
	collector  collector
	inventory  inventory
	// stored is the height up to which the store may have blocks that the replica has yet to replay, after damage.
	stored uint64
	// opened is the replica's height at the start.
	opened uint64
	// interval is the number of heights between checkpoints.
	interval uint64
	// skipsCheckpoints is set if blocks may usually come too quickly for one at every interval.
	skipsCheckpoints bool
	// session is nil while this relay is caught up.
	session *syncSession
}

// A syncSession lasts from learning that this relay is behind until it has caught up.
type syncSession struct {
	*Service
	began time.Time
	from  uint64
	// wasNear says that the ledger has been at most shortAbsence behind, as the session began or since.
	wasNear bool
	// goal is the highest height known to be final.
	goal uint64
	// progressAt is when a block or a piece that was next in line last arrived.
	progressAt time.Time
	// working is set while a job of the Ledger lane is replaying blocks or importing a checkpoint.
	working bool

	blocks   blocks
	snapshot *snapshotSync
	descent  descentCheck
	// weighed is the newest checkpoint that has been considered for a snapshot sync.
	weighed uint64
	// unstored is the last height that was sought in the store in vain.
	unstored uint64
	// snapshotTook is how long the last snapshot sync took, whether or not it succeeded: see costOfSnapshotSync.
	snapshotTook time.Duration
	// whole says to fetch all that the next checkpoint needs, since the changes that would have done could not be had.
	whole bool
}

// New returns a service that is caught up, as far as it knows.
func New(config Config) *Service {
	s := &Service{Config: config, interval: uint64(config.Network.Parameters.CheckpointInterval), stored: config.Store.Height()}
	s.opened = s.height()
	s.fetcher = newFetcher(&s.Config, rand.New(rand.NewChaCha8(config.Seed)))
	s.fetcher.changed = s.Tick
	s.fetcher.inquiry = s.inquiry
	s.server = newServer(&s.Config)
	s.mender = mender{Service: s}
	s.archives = newArchives(s)
	s.challenger = challenger{Service: s, audit: custody.NewAudit()}
	s.collector = collector{Service: s}
	s.inventory = newInventory(s)
	s.repairs = repairs{Service: s, wakeAt: time.Unix(0, 0), slowdown: 1, budget: newBudget(gapRate, scrubInterval)}
	s.repairs.lacking = slices.Concat(s.Store.Gaps(), s.Store.Unsigned()) // An archive's first claim comes before any look.
	return s
}

// Follow says which electorate is in force, and which relays to fetch from.
func (s *Service) Follow(now time.Time, network *chain.Network, relays []stake.Index) {
	s.interval, s.fetcher.table = uint64(network.Parameters.CheckpointInterval), network.Table
	s.skipsCheckpoints = network.Parameters.IsPaced(network.Version)
	s.server.shareWith(len(relays))
	for _, each := range s.fetcher.all {
		if !slices.Contains(relays, each.peer) {
			s.fetcher.link(each.peer, false)
			s.fetcher.inquire(each) // A former relay will go on answering only if it is an archive.
		}
	}
	for _, added := range s.fetcher.follow(relays) {
		s.fetcher.inquire(added)
	}
	s.Tick(now)
}

// Reach says that a height is final, and starts to bring the replica to that height. Catching up never gives up, and
// does no harm if the replica gets there by other means meanwhile.
func (s *Service) Reach(now time.Time, height uint64) {
	if s.session == nil && height > s.height() {
		s.session = &syncSession{Service: s, began: now, from: s.height(), progressAt: now, blocks: newBlocks(s.height() + 1)}
		s.session.noteNearness(now)
		s.Logger.Info("catching up", "from", s.height(), "to", height)
		s.server.behind.Store(true)
		s.fetcher.replies = replyCount{}
		s.fetcher.inquireIfDue(now, holdsBlock(s.height()+1))
		s.session.markUnsignedFromHere()
	}
	if s.session != nil && height > s.session.goal {
		s.session.goal = height
		s.Tick(now)
	}
}

// SlowDown says how many times longer this node's work takes than it would with cores to itself. Only repairs heed it.
func (s *Service) SlowDown(factor float64) {
	if s.repairs.slowdown = min(factor, maxRepairSlowdown); s.Archive {
		s.repairs.slowdown = min(factor, maxArchiveSlowdown)
	}
}

// Active reports whether the replica has yet to reach a height that is known to be final.
func (s *Service) Active() bool { return s.session != nil }

// IsPressing reports whether catching up should go at the usual priority. A snapshot sync should, since it is little work,
// and each second that it takes leaves another to replay. So should a return that has taken longer than usual, and a node that is
// nearly there: with a quarter of its share of a core it would fall further behind.
func (s *Service) IsPressing() bool {
	session := s.session
	return session != nil && (session.wasNear || session.snapshot != nil && !session.snapshot.errand.Whole || session.progressAt.Sub(session.began) >= usualReturn)
}

func (s *syncSession) noteNearness(now time.Time) {
	s.wasNear = s.wasNear || now.Sub(time.UnixMilli(int64(s.Replica.Final().Time))).Abs() < shortAbsence
}

// IsSkipping reports whether the changes up to a checkpoint are on their way. To execute a block meanwhile would only hold them up.
func (s *Service) IsSkipping() bool {
	session := s.session
	return session != nil && session.snapshot != nil && session.snapshot.manifest != nil && !session.snapshot.errand.Whole
}

// Progressing reports whether catching up is active, and blocks or pieces are arriving. It is false if no peer has what
// comes next, as when all relays are equally far behind.
func (s *Service) Progressing(now time.Time) bool {
	if s.session == nil {
		return false
	}
	next := s.height() + 1
	// No peer has had time to say what it holds. But the chain has gone on, so some of them have executed the next block.
	isSureToBeHeld := s.session.goal >= next+4 && now.Sub(s.session.began) < minOverdue
	return s.session.working || isSureToBeHeld || now.Sub(s.session.progressAt) < soleSourceTime && (s.fetcher.claim(holdsBlock(next)) || s.fetcher.claim(offersCheckpoint(next)))
}

// Receive takes a peer's message.
func (s *Service) Receive(now time.Time, from stake.Index, payload []byte) {
	m, err := decodeMessage(payload)
	switch {
	case err != nil:
		s.Peers.Ban(from, "catch-up: "+err.Error())
	case m.kind.isRequest():
		s.fetcher.welcome(from)
		s.archives.hear(now, from, m)
		s.server.receive(now, from, m)
	default:
		s.fetcher.receive(now, from, m)
		s.challenger.receive(now, from, m)
		s.collector.receive(now, from, m)
		s.Tick(now)
	}
}

// Link says that the connection to a peer was made, or broke.
func (s *Service) Link(now time.Time, peer stake.Index, up bool) {
	s.fetcher.link(peer, up)
	s.Tick(now)
}

// Tick does whatever has become possible or due.
func (s *Service) Tick(now time.Time) {
	s.fetcher.settleAll(now)
	if s.session != nil {
		s.session.advance(now)
	}
	s.repairs.advance(now)
	s.mender.advance(now)
	s.archives.advance(now)
	s.inventory.advance(now)
	s.collector.advance(now)
	s.fetcher.dispatch(now)
	s.server.serveNext(now)
}

// Deadline returns when Tick is next due.
func (s *Service) Deadline() time.Time {
	return timer.FirstDeadline(s.repairs.wakeAt, s.fetcher.wakeAt, s.server.wakeAt)
}

func (s *Service) height() uint64 { return s.Replica.Final().Height }

// start runs a job, and then whatever its end has made possible.
func (s *Service) start(lane job.Lane, cost time.Duration, work func() error, done func(now time.Time)) {
	s.Jobs.Start(job.Job{Lane: lane, Cost: cost, Work: work, Done: func(now time.Time) {
		done(now)
		s.Tick(now)
	}})
}

// advance takes the session's next steps, or ends it if the goal is reached. It needs no timer of its own. A session
// always has a job or a request under way, and while there is a request, the fetcher's timer for asking peers what they
// hold keeps Tick coming.
func (s *syncSession) advance(now time.Time) {
	if !s.working {
		s.skipTo(now, s.height()+1)
		if s.height() >= s.goal {
			s.end(now)
			return
		}
	}
	s.advanceSnapshotSync(now)
	s.listProven()
	switch {
	case s.expectsManifest(), s.isOvertaken():
	case s.hasNextStored():
		s.replayStored()
	default:
		s.replayWhatIsWhole()
		s.requestBlocks()
	}
}

func (s *syncSession) end(now time.Time) {
	s.abandonSnapshotSync()
	s.dropBlocks()
	s.fetcher.withdraw(s.descent.request)
	s.Service.session = nil
	s.repairs.hurry(store.Gap{First: s.from + 1, Last: s.height()})
	s.server.staged.Store(nil)
	s.server.behind.Store(false)
	s.Logger.Info("caught up", "from", s.from, "to", s.height(), "took", now.Sub(s.began), "replies", s.fetcher.replies)
	noPieces := s.noPieces
	s.noPieces = true
	s.Jobs.Start(job.Job{Lane: job.Ledger, Work: func() error {
		// The store may be ahead of the ledger, with blocks that were in doubt before this session.
		s.Store.MarkSigned(store.Gap{First: s.Store.Height() + 1, Last: store.EndOfTime})
		if noPieces {
			return nil
		}
		return s.Store.WantPieces(nil)
	}})
}

// markUnsignedFromHere has an archive note on disk, before it stores any block, that every height from here
// on may lack desks' signatures. The mark is cut back to the heights that were really fetched when the
// session ends or, after a crash, at the next start.
func (s *syncSession) markUnsignedFromHere() {
	if s.Archive {
		s.Jobs.Start(job.Job{Lane: job.Ledger, Work: func() error {
			return s.Store.MarkUnsigned(store.Gap{First: s.height() + 1, Last: store.EndOfTime})
		}})
	}
}

// change runs a job that replays blocks or imports a checkpoint, and reports the blocks that the job made final. Only
// one such job runs at a time.
func (s *syncSession) change(cost time.Duration, work func() ([]chain.FinalBlock, error), done func()) {
	s.working = true
	var finals []chain.FinalBlock
	s.start(job.Ledger, cost, func() (err error) {
		finals, err = work()
		return err
	}, func(now time.Time) {
		s.working, s.progressAt = false, now
		s.noteNearness(now)
		done()
		s.Replica.StartUpkeep(s.Jobs)
		// advance comes before Applied, so that if these blocks were the last, Active is already false when Applied is
		// called.
		s.advance(now)
		if len(finals) > 0 {
			s.Applied(now, finals)
		}
	})
}
