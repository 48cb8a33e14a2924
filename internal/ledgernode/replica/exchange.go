package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Manifest describes a checkpoint that a final block vouches for. Each of its
// pieces can come from a different peer, and be checked alone.
type Manifest struct {
	Height uint64
	// Pieces is the SHA-256 of each piece of the state.
	Pieces []chain.Hash
	// Refs is how many refs the network had used by then.
	Refs uint64

	final chain.FinalBlock
}

// CheckManifest verifies what another validator's Offer returned, against
// nothing but the genesis.
func CheckManifest(network *chain.Network, data []byte) (*Manifest, error) {
	r := wire.NewReader(data)
	final, witness, summary := chain.ReadFinalBlock(r), chain.ReadFinality(r), ReadSummary(r)
	statePieces, refs := chain.ReadHashes(r, maxPieces), r.Uint64()
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	claimed := checkpointName{final.Height, checkpointRoot(statePieces, refs), summary.vouched.holdings}
	if claimed != summary.vouched || summary.state() != witness.Results().State {
		return nil, errors.New("manifest: its block does not vouch for these pieces")
	}
	if err := errors.Join(final.Verify(network), witness.Verify(network)); err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	return &Manifest{Height: final.Height, Pieces: statePieces, Refs: refs, final: final}, nil
}

// ManifestProofs returns the proofs in a manifest that CheckManifest has passed: of its block, and of the one that vouches for it.
func ManifestProofs(data []byte) []*chain.Finality {
	r := wire.NewReader(data)
	return []*chain.Finality{chain.ReadFinalBlock(r).Finality, chain.ReadFinality(r)}
}

// Final returns the checkpoint's block.
func (m *Manifest) Final() chain.FinalBlock { return m.final }

// UsedRefs returns how many refs the network has used, up to the final block.
func (r *Replica) UsedRefs() uint64 { return r.view.Load().commitment.usedRefs }

// offer is what a checkpoint's manifest is made from. It is only worked out on demand.
type offer struct {
	final       chain.FinalBlock
	statePieces []chain.Hash
	refs        uint64
}

// offers has at most one entry for each checkpoint in the store.
type offers struct {
	mutex    sync.Mutex
	byHeight map[uint64]*offer
}

// Offer returns the manifest of the newest checkpoint on this disk that a final block vouches for, if there is one.
func (r *Replica) Offer() ([]byte, bool) {
	w := r.newestWitness()
	o, err := r.offerOf(w.summary.vouched.height)
	if err != nil {
		return nil, false
	}
	out := w.summary.Append(w.finality.Append(o.final.Append(nil)))
	return binary.BigEndian.AppendUint64(chain.AppendHashes(out, o.statePieces), o.refs), true
}

// Offered returns the height of the checkpoint that Offer would describe, or 0.
func (r *Replica) Offered() uint64 { return r.newestWitness().summary.vouched.height }

// newestWitness returns the newest remembered final block that vouches for a checkpoint on our disk, or the zero value
// if there is none. It needn't be the newest final block: on a machine that is slow to save, each checkpoint reaches
// the disk only after the chain has vouched for the next checkpoint.
func (r *Replica) newestWitness() witness {
	held := r.store.Checkpoints()
	for _, w := range slices.Backward(r.view.Load().witnesses) {
		if slices.Contains(held, w.summary.vouched.height) {
			return w
		}
	}
	return witness{}
}

func (r *Replica) offerOf(height uint64) (*offer, error) {
	r.offers.mutex.Lock()
	defer r.offers.mutex.Unlock()
	held := r.store.Checkpoints()
	maps.DeleteFunc(r.offers.byHeight, func(height uint64, _ *offer) bool { return !slices.Contains(held, height) })
	if !slices.Contains(held, height) {
		return nil, fmt.Errorf("checkpoint %d: %w", height, store.ErrNotFound)
	}
	if o := r.offers.byHeight[height]; o != nil {
		return o, nil
	}
	o, err := r.readOffer(height)
	if err != nil {
		return nil, errors.Join(err, r.discardIfCorrupt(height, err))
	}
	r.offers.byHeight[height] = o
	return o, nil
}

// discardIfCorrupt removes a checkpoint if reading it has shown a wrong checksum. One that the disk could not read stays,
// since that may pass.
func (r *Replica) discardIfCorrupt(checkpoint uint64, readError error) error {
	if errors.Is(readError, store.ErrCorrupt) && !errors.Is(readError, store.ErrUnreadable) {
		return r.store.RemoveCheckpoint(checkpoint)
	}
	return nil
}

func (r *Replica) readOffer(height uint64) (*offer, error) {
	file, err := openCheckpoint(r.store, height)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	hasher := newPieceHasher()
	c, err := readSection(io.TeeReader(file.state, hasher), file.state.Size(), readCommitment)
	if err == nil {
		_, err = io.Copy(hasher, file.state)
	}
	return &offer{file.final, hasher.pieces(), c.usedRefs}, err
}

// StatePiece returns one of the pieces of a checkpoint's state.
func (r *Replica) StatePiece(height uint64, index int) ([]byte, error) {
	piece, err := r.readStatePiece(height, int64(index)*pieceSize)
	return piece, errors.Join(err, r.discardIfCorrupt(height, err))
}

func (r *Replica) readStatePiece(height uint64, offset int64) ([]byte, error) {
	file, err := openCheckpoint(r.store, height)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if offset < 0 || offset >= file.state.Size() {
		return nil, fmt.Errorf("offset %d of checkpoint %d: %w", offset, height, store.ErrNotFound)
	}
	piece := make([]byte, min(pieceSize, file.state.Size()-offset))
	_, err = io.ReadFull(io.NewSectionReader(file.state, offset, int64(len(piece))), piece)
	return piece, err
}

// Import jumps to a checkpoint above the final height, skipping the blocks before it.
// It may ask for a piece more than once. If a piece is wrong or can't be had, the replica stays as it
// was.
func (r *Replica) Import(m *Manifest, piece func(index int) ([]byte, error)) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.failure != nil {
		return r.failure
	}
	if final := r.applied[0].block.Height; m.Height <= final {
		return fmt.Errorf("checkpoint %d is not above the final height, %d", m.Height, final)
	}
	source := pieceSource{m, piece}
	start, err := r.readState(m.final, &stateReader{source: source}, int64(len(m.Pieces))*pieceSize)
	if err != nil {
		return err
	}
	start.imported = true
	if err := r.saveImported(source); err != nil {
		return err
	}
	r.giveUpUnsaved()
	return r.fail(r.adopt(start))
}

func (r *Replica) saveImported(source pieceSource) error {
	return writeCheckpoint(r.store, checkpointHeader{source.final, true}, func(out io.Writer) error {
		_, err := io.Copy(out, &stateReader{source: source})
		return err
	})
}

// pieceSource fetches a manifest's pieces and checks their hashes. They were checked on arrival, but may have waited on
// disk since.
type pieceSource struct {
	*Manifest
	fetch func(index int) ([]byte, error)
}

func (s pieceSource) get(index int) ([]byte, error) {
	data, err := s.fetch(index)
	if err == nil && sha256.Sum256(data) != s.Pieces[index] {
		return nil, fmt.Errorf("piece %d of checkpoint %d: %w", index, s.Height, store.ErrCorrupt)
	}
	return data, err
}

// stateReader joins the pieces of a checkpoint's state.
type stateReader struct {
	source pieceSource
	next   int
	rest   []byte
}

func (r *stateReader) Read(into []byte) (read int, err error) {
	if len(r.rest) == 0 {
		if r.next == len(r.source.Pieces) {
			return 0, io.EOF
		}
		if r.rest, err = r.source.get(r.next); err != nil {
			return 0, err
		}
		r.next++
	}
	read = copy(into, r.rest)
	r.rest = r.rest[read:]
	return read, nil
}
