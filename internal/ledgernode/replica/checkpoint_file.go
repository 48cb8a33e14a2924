package replica

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A description is a checkpoint without its pieces' bytes. It is the same on every node, and the checkpoint's root is its hash.
type description struct {
	summary  Summary
	usedRefs uint64
	past     []rowlog.Piece
	state    *ledger.Checkpoint
}

func newDescription(c *commitment, past []rowlog.Piece, state *ledger.Checkpoint) *description {
	return &description{c.Summary, c.usedRefs, past, state}
}

func (d *description) append(out []byte) []byte {
	return d.state.Append(rowlog.AppendPieces(wire.AppendUvarints(d.summary.Append(out), d.usedRefs), d.past))
}

func readDescription(r *wire.Reader) *description {
	return &description{ReadSummary(r), r.Uvarint(), rowlog.ReadPieces(r), ledger.ReadCheckpoint(r)}
}

func (d *description) root() chain.Hash {
	return sha256.Sum256(d.append([]byte("tidewater/checkpoint")))
}

func (d *description) name(books []ledger.BookSummary) checkpointName {
	return checkpointName{d.state.Height, d.root(), newHoldingsTree(d.summary.running, books).Root()}
}

// pieces returns all that it lists, each once.
func (d *description) pieces() []rowlog.Piece {
	return without(slices.Concat(d.past, d.state.Pieces()), nil)
}

// needs returns the pieces that a plan reads, each once.
func (d *description) needs(plan ledger.Plan) []rowlog.Piece {
	return without(slices.Concat(d.past, plan.Needs()), nil)
}

// without drops the pieces that are repeated, or among some others.
func without(pieces, others []rowlog.Piece) []rowlog.Piece {
	seen := make(map[chain.Hash]bool, len(pieces))
	for _, p := range others {
		seen[p.Hash] = true
	}
	return slices.DeleteFunc(pieces, func(p rowlog.Piece) bool {
		repeated := seen[p.Hash]
		seen[p.Hash] = true
		return repeated
	})
}

func hashesOf(pieces []rowlog.Piece) []chain.Hash {
	hashes := make([]chain.Hash, len(pieces))
	for i, p := range pieces {
		hashes[i] = p.Hash
	}
	return hashes
}

// A checkpointFile is a description with what differs between nodes: the proof of its block may have other signers.
type checkpointFile struct {
	*description
	final chain.FinalBlock
	// imported says that it was fetched from other nodes.
	imported bool
}

func (f checkpointFile) stored() store.Checkpoint {
	needs, contents := f.needs(f.state.Whole()), f.append(wire.AppendBool(f.final.Append(nil), f.imported))
	return store.Checkpoint{Height: f.final.Height, Needs: hashesOf(needs), Spares: hashesOf(without(f.pieces(), needs)), Contents: contents}
}

// readCheckpoint removes a file that has a wrong checksum. One that the disk could not read stays, since that may pass.
func (r *Replica) readCheckpoint(height uint64) (f checkpointFile, err error) {
	stored, err := r.store.ReadCheckpoint(height)
	if errors.Is(err, store.ErrCorrupt) && !errors.Is(err, store.ErrUnreadable) {
		return f, cmp.Or(r.store.RemoveCheckpoint(height), err)
	} else if err != nil {
		return f, err
	}
	contents := wire.NewReader(stored.Contents)
	f.final, f.imported, f.description = chain.ReadFinalBlock(contents), contents.Bool(), readDescription(contents)
	if err := contents.Finish(); err != nil {
		return f, err
	} else if f.final.Height != height || f.state.Height != height || !f.summary.Describes(f.final) {
		return f, fmt.Errorf("%w: it is not of the block at its height", store.ErrUnusable)
	}
	return f, nil
}

// isLacking reports whether an error says only that a checkpoint, or a piece of it, is damaged or not here.
func isLacking(err error) bool {
	return errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrNotFound)
}

// loadWhole makes a new ledger from a checkpoint.
func (r *Replica) loadWhole(f checkpointFile) (*base, error) {
	return r.load(f, f.state.Whole(), func(from ledger.Source) (*ledger.Ledger, ledger.Saved, error) {
		return ledger.Load(r.network.Genesis, f.state, from)
	})
}

// advanceTo takes the ledger to a checkpoint by the changes since its own last one. The result must be adopted. If the
// checkpoint is too far ahead for that, it fails with store.ErrNotFound.
func (r *Replica) advanceTo(f checkpointFile) (*base, error) {
	last := r.applied[0].commitment.last
	plan, reaches := f.state.Since(last.height)
	if !reaches || r.IsBlank() {
		return nil, store.ErrNotFound
	}
	return r.load(f, plan, func(from ledger.Source) (*ledger.Ledger, ledger.Saved, error) {
		r.undoTo(1)
		saved, err := r.ledger.Advance(last.snapshot, plan, from)
		return r.ledger, saved, err
	})
}

func (r *Replica) load(f checkpointFile, plan ledger.Plan, follow func(ledger.Source) (*ledger.Ledger, ledger.Saved, error)) (*base, error) {
	needs := f.needs(plan)
	if slices.ContainsFunc(needs, func(p rowlog.Piece) bool { return !r.store.HasPiece(p.Hash) }) {
		return nil, store.ErrNotFound
	}
	if r.beside != nil { // After a power cut none is in the cache, and the disk and the cores would take turns.
		r.beside(func() {
			for _, p := range needs {
				r.store.ExpectPiece(p.Hash)
			}
		})
	}
	data, err := rowlog.Join(f.past, r.store.PieceIn)
	if err != nil {
		return nil, err
	}
	past := wire.NewReader(data)
	c := commitment{Summary: f.summary, past: readPast(past), usedRefs: f.usedRefs}
	if err := past.Finish(); err != nil {
		return nil, err
	}
	var loaded *ledger.Ledger
	var saved ledger.Saved
	r.whileLoading(func() { loaded, saved, err = follow(ledger.Source{Fetch: r.store.PieceIn, Beside: r.beside}) })
	if err != nil {
		return nil, err
	}
	c.next = &checkpoint{height: f.final.Height, time: f.final.Time, final: f.final, snapshot: saved.Snapshot, saved: saved, description: f.description, name: f.name(saved.Books)}
	c.next.isCut.Store(true)
	c.last = c.next
	r.takeBooksIfDue(&c, loaded, &f.final.Header)
	return &base{f.final, f.final.Finality.Results(), loaded, c, f.imported, c.past.nextBooks}, nil
}
