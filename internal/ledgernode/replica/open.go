package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/histories"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/versions"
	"github.com/tidewater-clearing/tidewater/internal/storage/lru"
)

// maxOpeningIntervals is how many checkpoint intervals a node may be behind its own store in the usual course of things.
const maxOpeningIntervals = maxUnsavedIntervals + 2

// base is a final state that a replica can go on from.
type base struct {
	final      chain.FinalBlock
	results    chain.Results
	ledger     *ledger.Ledger
	commitment commitment
	// imported is set for a checkpoint that was fetched from other validators.
	imported bool
	// books are those that were taken at this height, if any.
	books *dayBooks
}

// Config is what a replica is made from.
type Config struct {
	Store   *store.Store
	Network *chain.Network
	// Opening is the opening positions. Only Open reads it. If it is nil, the replica has no ledger to start from until
	// it has imported a checkpoint: see IsBlank.
	Opening *io.SectionReader
	Seed    [32]byte
	// Versions are the protocol versions that the replica supports. Nil means those of Released.
	Versions versions.Set
	// Limits, if not zero, replace the ledger's standard limits, which are too large for any test to reach.
	Limits ledger.Limits
	// Mistakes are nil in a sound build.
	Mistakes Mistakes
	// ReplayAll makes Open replay every stored block, however many. It is for a node that can't skip to a checkpoint.
	ReplayAll bool
	// Now, unless it is zero, lets Open tell that the node has been away: see mostReplayedAtOpening.
	Now time.Time
	// MostReplayed, if not zero, replaces mostReplayedAtOpening, which no simulated peak reaches.
	MostReplayed int
	// Beside, unless it is nil, starts some work on another core. That changes how soon a block is executed, and no result.
	Beside func(work func())
	// WhileLoading, unless it is nil, runs the work of making a ledger from its files. Nearly all that this allocates stays.
	WhileLoading func(load func())
	// Log, unless it is nil, is told of the checkpoints that Open can't use.
	Log *slog.Logger
	// NewVerifier, if not nil, stands in for instruction.NewVerifier.
	NewVerifier func(instruction.KeySource) Verifier
}

// A Verifier checks desks' signatures. *instruction.Verifier is the real one, and explains the methods.
type Verifier interface {
	VerifyEnvelopes(all ...*instruction.Envelope) error
}

// Open starts from the newest sound checkpoint, or else from the opening
// positions, and replays the final blocks after it as far as they can be read.
// So after damage it may come up lower than it stopped, and the node must catch
// up before it answers. It leaves a long or busy replay to catching up too, and a night's, since that can skip to
// a peer's checkpoint: the node answers nothing until Open has returned. If sound data can't be used, Open fails and deletes nothing.
func Open(config Config) (*Replica, error) {
	r := &Replica{store: config.Store, network: config.Network, limits: config.Limits, mistakes: config.Mistakes, beside: config.Beside, withoutOpening: config.Opening == nil}
	r.saveTurn, r.versions = rand.New(rand.NewChaCha8(config.Seed)).Float64(), config.Versions
	if r.versions == nil {
		r.versions = versions.Released()
	}
	if r.whileLoading = config.WhileLoading; r.whileLoading == nil {
		r.whileLoading = func(load func()) { load() }
	}
	r.store.CheckOutcomesWith(CheckOutcomes)
	r.store.TellUnsignedWith(isUnsigned)
	r.preview.Store(&Preview{Replaced: make(chan struct{})})
	r.verifier = instruction.NewVerifier(r.network.ID, r.Key)
	if config.NewVerifier != nil {
		r.verifier = config.NewVerifier(r.Key)
	}
	if err := r.open(config.Opening, config.ReplayAll, config.Now, cmp.Or(config.MostReplayed, mostReplayedAtOpening), config.Log); err != nil {
		return nil, fmt.Errorf("opening the ledger: %w", err)
	}
	return r, nil
}

func (r *Replica) open(opening *io.SectionReader, replayAll bool, now time.Time, mostReplayed int, log *slog.Logger) (err error) {
	r.calendar, r.olderBooks = r.network.Genesis.Calendar(), lru.New[[2]uint64, histories.BooksPage](maxOlderBooksBytes)
	if r.shelves, err = openShelves(r.store, r.network.Genesis, r.network.Origin.Height, r.readForCutter); err != nil {
		return err
	}
	checkpoints, ceiling := r.store.Checkpoints(), uint64(math.MaxUint64)
	if height, found := r.checkpointForRestart(checkpoints); found {
		ceiling, replayAll = height, true
	}
	start, err := r.newestBase(opening, ceiling)
	if err != nil {
		return err
	}
	for next := start; next != nil; {
		if start, err = next, r.adopt(next); err == nil {
			next, err = r.newestThat(r.advanceTo, ceiling)
		}
		if err != nil {
			return err
		}
	}
	if newest := slices.Max(append(checkpoints, 0)); log != nil && ceiling == math.MaxUint64 && start.final.Height < newest {
		log.Warn("the newest checkpoint is damaged or lacks a piece, so the ledger starts from an older state", "checkpoint", newest, "from", start.final.Height)
	}
	if err := r.resumeArchiving(); err != nil {
		return err
	}
	if r.store.Height() <= start.final.Height || !replayAll && r.store.Height() > start.replayLimit(checkpoints) {
		return nil
	}
	newest, err := r.store.Block(r.store.Height())
	if err != nil && !isAbsent(err) {
		return err
	}
	mayPutOff := !replayAll && err == nil
	wasAway := len(checkpoints) > 0 && mayPutOff && now.After(time.UnixMilli(int64(newest.Time)).Add(leastAbsence))
	for left := mostReplayed; ; {
		block, found, err := r.nextStored()
		if !found {
			return err
		}
		for _, batch := range block.Contents {
			left -= batch.Count
		}
		if wasAway && left < 0 || mayPutOff && r.ledger.IsInNight() {
			r.putOff = newest
			return nil
		}
		if _, err := r.replay([]PastBlock{block}, stored, 0); err != nil {
			return err
		}
	}
}

// checkpointForRestart returns an older checkpoint to open from, if the newest would leave nothing to offer after a restart.
//
// Peers take a checkpoint only with a later block that vouches for it, and only executing that block gives its summary. Say that
// the disk has 510 and 546, and the chain has stalled at 548. The blocks from 546 on vouch for 528, which was never saved. This
// may be the only ledger, and then no block follows until peers have one. So it replays from 510.
func (r *Replica) checkpointForRestart(held []uint64) (height uint64, found bool) {
	cuts := r.network.Cuts()
	if len(cuts) == 0 || r.store.Height() > cuts[len(cuts)-1].Base.Height || len(held) < 2 {
		return 0, false
	}
	older, newest := held[len(held)-2], held[len(held)-1]
	if file, err := r.readCheckpoint(newest); err != nil || slices.Contains(held, file.summary.vouched.height) {
		return 0, false
	}
	for between := older + 1; between <= newest; between++ {
		if _, _, err := r.readBlock(between); err != nil {
			return 0, false
		}
	}
	return older, true
}

// A node that has been away for leastAbsence will skip to a peer's checkpoint, so it replays only as many instructions as take a
// tenth of a second. After a peak it would spend seconds on its own blocks, beside its neighbours' live ones.
const leastAbsence, mostReplayedAtOpening = 12 * time.Second, 1 << 14

// PutOff returns the height up to which Open would have replayed, if it has left that to catching up, and otherwise 0.
func (r *Replica) PutOff() uint64 {
	if r.putOff.Finality == nil {
		return 0
	}
	return r.putOff.Height
}

// NewestHeld is Final, or else the last of the blocks that Open has put off.
func (r *Replica) NewestHeld() chain.FinalBlock {
	if final := r.Final(); final.Height >= r.PutOff() {
		return final
	}
	return r.putOff
}

// replayLimit returns the highest height that Open replays up to, given the checkpoints that were on disk. If none of them
// had to be passed over the disk may be sound, and the node must come up where it stopped. That can be much further on,
// if the machine was too busy to save checkpoints, or a long run of unsealed blocks became final at once.
func (b *base) replayLimit(checkpoints []uint64) uint64 {
	limit := b.final.Height + maxOpeningIntervals*uint64(b.ledger.Membership().Succession().Epoch.Parameters.CheckpointInterval)
	if len(checkpoints) == 0 || slices.Max(checkpoints) == b.final.Height {
		limit += maxSpeculativeBlocks
	}
	return limit
}

// ReplayStored replays the next final block from the store, and returns it. It reports false if the store can't give that.
func (r *Replica) ReplayStored() (final chain.FinalBlock, replayed bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	block, found, err := r.nextStored()
	if found {
		_, err = r.replay([]PastBlock{block}, stored, 0)
	}
	return block.Final, found, err
}

func (r *Replica) nextStored() (block PastBlock, found bool, err error) {
	height := r.Final().Height + 1
	if r.IsBlank() || height > r.store.Height() {
		return block, false, nil
	}
	if block, err = r.readPastBlock(height); store.IsGap(err) || errors.Is(err, store.ErrPruned) {
		return PastBlock{}, false, nil
	}
	return block, err == nil, err
}

func (r *Replica) readPastBlock(height uint64) (PastBlock, error) {
	listing, encoded, err := r.readBlock(height)
	if err != nil {
		return PastBlock{}, err
	}
	block := pastBlockOf(listing)
	block.Contents, err = decodeBatches(encoded)
	return block, err
}

func (r *Replica) readBlock(height uint64) (store.Listing, [][]byte, error) {
	listing, err := r.store.Listing(height)
	if err != nil {
		return listing, nil, err
	}
	batches, err := listing.Batches(0, len(listing.Final.Batches))
	return listing, batches, err
}

func (r *Replica) newestBase(opening *io.SectionReader, ceiling uint64) (*base, error) {
	for _, highest := range slices.Compact([]uint64{ceiling, math.MaxUint64}) { // Those below the ceiling may be damaged.
		if start, err := r.newestThat(r.loadWhole, highest); start != nil || err != nil {
			return start, err
		}
	}
	start, err := r.loadOpening(opening)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrOpening, err)
	}
	return start, nil
}

// ErrOpening means that there is no checkpoint, and the opening positions are damaged or another chain's.
var ErrOpening = errors.New("it has no state to start from")

// newestThat returns the newest stored checkpoint, up to a height, that can be loaded in some way, or nil.
func (r *Replica) newestThat(load func(checkpointFile) (*base, error), ceiling uint64) (*base, error) {
	for _, height := range slices.Backward(r.store.Checkpoints()) {
		if r.ledger != nil && height <= r.Final().Height {
			break
		} else if height > ceiling {
			continue
		}
		var start *base
		file, err := r.readCheckpoint(height)
		if err == nil {
			start, err = load(file)
		}
		if err == nil {
			err = r.checkChain(start)
		}
		if err == nil {
			return start, nil
		} else if !isLacking(err) {
			return nil, fmt.Errorf("checkpoint %d can't be loaded, and has been left as it is: %w", height, err)
		}
	}
	return nil, r.store.Err()
}

// IsBlank reports whether the replica has had no state to start from. It can't execute any block.
func (r *Replica) IsBlank() bool { return r.withoutOpening && r.Final().Finality == nil }

func (r *Replica) loadOpening(opening *io.SectionReader) (*base, error) {
	file := *r.network.Genesis
	if opening == nil {
		var nothing bytes.Buffer
		file.Predecessor = nil
		file.Opening, _ = ledger.WriteOpening(&nothing, nil) // A buffer takes everything.
		opening = io.NewSectionReader(bytes.NewReader(nothing.Bytes()), 0, int64(nothing.Len()))
	}
	inherited, opening, err := readOriginPast(&file, opening)
	if err != nil {
		return nil, err
	}
	var opened *ledger.Ledger
	r.whileLoading(func() { opened, err = ledger.Open(&file, opening, opening.Size()) })
	if err != nil {
		return nil, err
	}
	hash := r.network.Genesis.Opening
	start := &base{final: r.network.Origin, results: chain.Results{State: hash}, ledger: opened, commitment: commitment{Summary: Summary{running: hash}}}
	start.commitment.last = &checkpoint{height: start.final.Height, snapshot: opened.Snapshot()}
	start.begin(inherited)
	return start, nil
}

// checkChain finds out whether a stored checkpoint is from another chain's data directory, which checksums don't show.
func (r *Replica) checkChain(start *base) error {
	// The block can't be verified if handovers have been lost, and then we rely on the chain id in the state.
	if err := start.final.Verify(r.network); err != nil && !errors.Is(err, chain.ErrUnknownElectorate) {
		return fmt.Errorf("it is not of this chain: %w", err)
	}
	within := start.ledger.Membership().Succession().Epoch
	if within.Chain != r.network.ID {
		return errors.New("it is not of this chain")
	}
	return r.versions.Check(within.Version)
}

// levelStore raises the store's height to that of a checkpoint, if the checkpoint is ahead. An imported checkpoint is
// meant to skip the blocks before it, so the store skips them, even if a crash came between the import and now. A
// checkpoint that we made ourselves shows that we once had those blocks, so the store marks them as a gap to be
// repaired.
func (r *Replica) levelStore(start *base) error {
	switch height := start.final.Height; {
	case r.store.Height() >= height:
		return nil
	case start.imported:
		return r.store.SkipTo(height)
	default:
		return r.store.LeaveGapTo(height)
	}
}

// adopt makes start the final state.
func (r *Replica) adopt(start *base) error {
	if err := r.levelStore(start); err != nil {
		return err
	}
	r.limits, r.scheduled = cmp.Or(r.limits, start.ledger.Limits), start.final.Height
	start.ledger.Limits = r.limits
	if history := epoch.HistoryOf(r.network); history != nil {
		start.ledger.Scheme = history.Scheme()
	}
	if start.ledger == r.ledger {
		for _, passed := range r.held {
			passed.snapshot.Release()
		}
	}
	r.held, r.unsaved = []*checkpoint{start.commitment.last}, nil
	e := &execution{block: start.final.Block, hash: start.final.Hash(), results: start.results, commitment: start.commitment}
	r.ledger, r.applied, r.executed = start.ledger, []*execution{e}, map[chain.Hash]*execution{e.hash: e}
	r.places = newRecentRefs(start.final.Height)
	r.cutter = histories.NewCutter(start.commitment.past.heads)
	r.shelves.entries.Resume(start.final.Height, start.commitment.past.heads)
	r.publish(start.final, e)
	r.scheduleBooks(start.books)
	return nil
}
