package replica

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledger"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/refindex"
)

// A block's difference is all that executing it left behind: its nonces, its new
// refs and its changes to the ledger. Taking it over is several times cheaper than
// executing the block. A summary holds the hashes of its pieces, and the running
// hash in Results.State is a chain of summaries. So a validator that knows the
// running hash at one height needs one proof of finality to check the differences
// of all the heights up to that proof's. Such a run of heights is a leg.

// legHeights is the most heights in a leg. Legs end at its multiples and at
// checkpoints, so that whoever took a leg has the proof that the next asker needs.
const legHeights = 16

// refSize is that of a ref in a difference, where its place goes without saying.
const refSize = len(ledger.RefKey{}) + len(ledger.TermsHash{})

func encodeDifference(batches []*mempool.Batch, effects ledger.Effects) []byte {
	var nonces []byte
	for _, b := range batches {
		for _, nonce := range b.Nonces {
			nonces = append(nonces, nonce[:]...)
		}
	}
	out := make([]byte, 0, 2*binary.MaxVarintLen64+len(nonces)+len(effects.Refs)*refSize+len(effects.Changes))
	out = binary.AppendUvarint(wire.AppendBytes(out, nonces), uint64(len(effects.Refs)*refSize))
	for i := range effects.Refs {
		out = append(append(out, effects.Refs[i].Key[:]...), effects.Refs[i].Terms[:]...)
	}
	return append(out, effects.Changes...)
}

// splitDifference takes apart a difference that has been checked.
func splitDifference(difference []byte) (nonces, refs, changes []byte) {
	r := wire.NewReader(difference)
	return r.Bytes(math.MaxInt), r.Bytes(math.MaxInt), r.Take(r.Remaining())
}

// Nonces returns those of the block that a checked difference is of.
func Nonces(difference []byte) (nonces []mempool.Nonce) {
	encoded, _, _ := splitDifference(difference)
	for nonce := range slices.Chunk(encoded, len(mempool.Nonce{})) {
		nonces = append(nonces, mempool.Nonce(nonce))
	}
	return nonces
}

func appendRefs(entries []refindex.Entry, height uint64, refs []byte) []refindex.Entry {
	for leaf := range len(refs) / refSize {
		ref := refs[leaf*refSize:]
		entries = append(entries, refindex.Entry{Key: ledger.RefKey(ref), Terms: ledger.TermsHash(ref[len(ledger.RefKey{}):]), Height: height, Leaf: uint32(leaf)})
	}
	return entries
}

// A Summary commits to what one block did.
type Summary struct {
	outcomes chain.Hash
	// Pieces is the SHA-256 of each piece of the difference.
	Pieces []chain.Hash
}

func summarize(outcomes chain.Hash, difference []byte) Summary {
	summary := Summary{outcomes: outcomes}
	for piece := range slices.Chunk(difference, pieceSize) {
		summary.Pieces = append(summary.Pieces, sha256.Sum256(piece))
	}
	return summary
}

func (s Summary) append(out []byte) []byte {
	return chain.AppendHashes(append(out, s.outcomes[:]...), s.Pieces)
}

// after returns the running hash that follows from the one before the block.
func (s Summary) after(running chain.Hash) chain.Hash {
	return sha256.Sum256(s.append(append([]byte("tidewater/running"), running[:]...)))
}

// An outline is what Results.State at the end of a leg is made from, given the
// running hash before it.
type outline struct {
	vouched   checkpointName
	Summaries []Summary
}

func (o outline) append(out []byte) []byte {
	out = append(binary.BigEndian.AppendUint64(out, o.vouched.height), o.vouched.root[:]...)
	out = binary.AppendUvarint(out, uint64(len(o.Summaries)))
	for _, summary := range o.Summaries {
		out = summary.append(out)
	}
	return out
}

func readOutline(r *wire.Reader) outline {
	o := outline{vouched: checkpointName{r.Uint64(), chain.ReadHash(r)}}
	for range r.Count(legHeights) {
		o.Summaries = append(o.Summaries, Summary{chain.ReadHash(r), chain.ReadHashes(r, maxPieces)})
	}
	return o
}

// A Leg is a run of heights whose differences can be checked.
type Leg struct {
	outline
	Last chain.FinalBlock
	// from and running are the running hashes before and after it.
	from, running chain.Hash
}

// First returns the leg's first height.
func (l *Leg) First() uint64 { return l.Last.Height + 1 - uint64(len(l.Summaries)) }

// follows reports whether the leg's summaries lead from a running hash to its last block's state.
func (l *Leg) follows(running chain.Hash) bool {
	l.from, l.running = running, running
	for _, summary := range l.Summaries {
		l.running = summary.after(l.running)
	}
	claimed := commitment{running: l.running, vouched: l.vouched}
	return claimed.state() == l.Last.Finality.Results().State
}

// legEnd returns the highest height of a leg that begins at first.
func (r *Replica) legEnd(first uint64) uint64 {
	roundUp := func(step uint64) uint64 { return (first + step - 1) / step * step }
	return min(roundUp(legHeights), roundUp(uint64(r.network.Parameters.CheckpointInterval)))
}

// storedLeg joins the stored legs from a height on into one, as long as it can.
func (r *Replica) storedLeg(first uint64) (*Leg, error) {
	leg := new(Leg)
	for next := first; next == first || next <= min(r.legEnd(first), r.store.Height()); next = leg.Last.Height + 1 {
		stored, err := r.store.Leg(next)
		if err != nil && next > first {
			break
		} else if err != nil {
			return nil, err
		}
		reader, wanted := wire.NewReader(stored.Outline), int(stored.Last.Height+1-next)
		o := readOutline(reader)
		if reader.Finish() != nil || len(o.Summaries) < wanted {
			return nil, fmt.Errorf("the outline of height %d: %w", next, store.ErrCorrupt)
		}
		leg.Last, leg.vouched = stored.Last, o.vouched
		leg.Summaries = append(leg.Summaries, o.Summaries[len(o.Summaries)-wanted:]...)
	}
	return leg, nil
}

// OfferLeg describes the leg that begins at a height, for CheckLeg.
func (r *Replica) OfferLeg(first uint64) ([]byte, error) {
	leg, err := r.storedLeg(first)
	if err != nil {
		return nil, err
	}
	return leg.append(leg.Last.Append(nil)), nil
}

// Origin returns a leg without heights that ends at the newest final block.
func (r *Replica) Origin() *Leg {
	view := r.view.Load()
	return &Leg{Last: view.final, running: view.commitment.running}
}

// CheckLeg verifies that what another validator's OfferLeg returned follows a leg.
func (r *Replica) CheckLeg(previous *Leg, data []byte) (*Leg, error) {
	reader, first := wire.NewReader(data), previous.Last.Height+1
	leg := &Leg{Last: chain.ReadFinalBlock(reader), outline: readOutline(reader)}
	switch err := reader.Finish(); {
	case err != nil:
		return nil, fmt.Errorf("leg: %w", err)
	case len(leg.Summaries) == 0 || leg.First() != first || leg.Last.Height > r.legEnd(first):
		return nil, errors.New("leg: these are not the heights that were asked for")
	case !leg.follows(previous.running):
		return nil, errors.New("leg: its block does not vouch for these differences")
	}
	return leg, leg.Last.Verify(r.network)
}

// DifferencePiece returns one of the pieces that a height's summary lists.
func (r *Replica) DifferencePiece(height uint64, index int) ([]byte, error) {
	difference, err := r.store.Difference(height)
	if err != nil {
		return nil, err
	}
	if index < 0 || index*pieceSize >= len(difference) {
		return nil, fmt.Errorf("piece %d of height %d: %w", index, height, store.ErrNotFound)
	}
	return difference[index*pieceSize : min((index+1)*pieceSize, len(difference))], nil
}

// Advance makes a leg final without executing its blocks. It must begin just
// above the final height, and the caller must have checked each difference
// against its summary. It is on disk when this returns.
func (r *Replica) Advance(leg *Leg, differences [][]byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch final := r.applied[0]; {
	case r.failure != nil:
		return r.failure
	case leg.from != final.commitment.running || len(differences) != len(leg.Summaries):
		return fmt.Errorf("the leg from height %d does not follow final height %d", leg.First(), final.block.Height)
	}
	r.undoTo(1)
	if err := r.fail(r.store.AppendLeg(leg.Last, store.Differences{Outline: leg.append(nil), Each: differences})); err != nil {
		return err
	}
	return r.fail(r.advance(leg, differences))
}

func (r *Replica) advance(leg *Leg, differences [][]byte) error {
	e := &execution{block: leg.Last.Block, hash: leg.Last.Hash(), results: leg.Last.Finality.Results(), commitment: r.applied[0].commitment}
	changes := make([][]byte, len(differences))
	var entries []refindex.Entry
	for i, difference := range differences {
		var refs []byte
		_, refs, changes[i] = splitDifference(difference)
		entries = appendRefs(slices.Grow(entries[:0], len(refs)/refSize), leg.First()+uint64(i), refs)
		e.commitment.refs.extend(entries)
		if err := r.store.Refs().Append(entries); err != nil {
			return err
		}
	}
	e.commitment.running = leg.running
	if err := cmp.Or(e.commitment.takeVouched(leg.vouched), r.ledger.Advance(changes)); err != nil {
		return err
	}
	if height := leg.Last.Height; height%uint64(r.network.Parameters.CheckpointInterval) == 0 {
		r.beginCheckpoint(e, true)
		e.commitment.next.final <- leg.Last
	}
	r.applied, r.executed[e.hash] = []*execution{e}, e
	r.dropDeadForks()
	r.publish(leg.Last, e)
	return nil
}

// takeVouched takes the chain's word for a checkpoint's root. If this validator
// has not finished that checkpoint it gives it up, since the next is as good.
func (c *commitment) takeVouched(vouched checkpointName) error {
	job := c.jobAt(vouched.height)
	if c.vouched = vouched; job == nil {
		return nil
	}
	c.next = nil
	select {
	case <-job.hashed:
		if job.err == nil && job.root != vouched.root {
			return fmt.Errorf("%w: checkpoint %d has another root here", ErrDiverged, job.height)
		}
	default:
		job.abandon()
	}
	return nil
}

// replayLeg takes over the next stored leg.
func (r *Replica) replayLeg() error {
	leg, err := r.storedLeg(r.applied[0].block.Height + 1)
	if err != nil {
		return err
	}
	if !leg.follows(r.applied[0].commitment.running) {
		return fmt.Errorf("%w: the stored differences do not lead to height %d", ErrDiverged, leg.Last.Height)
	}
	differences := make([][]byte, len(leg.Summaries))
	for i := range differences {
		if differences[i], err = r.store.Difference(leg.First() + uint64(i)); err != nil {
			return err
		}
	}
	return r.advance(leg, differences)
}
