package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Manifest describes a checkpoint that a final block vouches for. Each of its
// pieces can come from a different peer, and be checked alone.
type Manifest struct {
	Height uint64
	// Pieces is the SHA-256 of each piece that it lists, and Sizes their lengths. The first Needed are enough for a node
	// that has nothing.
	Pieces []chain.Hash
	Sizes  []int
	Needed int

	file checkpointFile
}

// CheckManifest verifies what another validator's Offer returned, against
// nothing but the genesis.
func CheckManifest(network *chain.Network, data []byte) (*Manifest, error) {
	r := wire.NewReader(data)
	final, witness, summary, d := chain.ReadFinalBlock(r), chain.ReadFinality(r), ReadSummary(r), readDescription(r)
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	claimed := checkpointName{final.Height, d.root(), summary.vouched.holdings}
	if claimed != summary.vouched || summary.state() != witness.Results().State || d.state.Height != final.Height || !d.summary.Describes(final) {
		return nil, errors.New("manifest: its block does not vouch for these pieces")
	}
	if err := errors.Join(final.Verify(network), witness.Verify(network)); err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	needs := d.needs(d.state.Whole())
	m := &Manifest{Height: final.Height, Needed: len(needs), file: checkpointFile{d, final, true}}
	for _, p := range slices.Concat(needs, without(d.pieces(), needs)) {
		m.Pieces, m.Sizes = append(m.Pieces, p.Hash), append(m.Sizes, p.Size)
	}
	return m, nil
}

// ManifestProofs returns the proofs in a manifest that CheckManifest has passed: of its block, and of the one that vouches for it.
func ManifestProofs(data []byte) []*chain.Finality {
	r := wire.NewReader(data)
	return []*chain.Finality{chain.ReadFinalBlock(r).Finality, chain.ReadFinality(r)}
}

// Final returns the checkpoint's block.
func (m *Manifest) Final() chain.FinalBlock { return m.file.final }

// UsedRefs returns how many refs the network has used, up to the final block.
func (r *Replica) UsedRefs() uint64 { return r.view.Load().commitment.usedRefs }

// Offer returns the manifest of the newest checkpoint on this disk that a final block vouches for, if there is one.
func (r *Replica) Offer() ([]byte, bool) {
	w := r.newestWitness()
	f, err := r.readCheckpoint(w.summary.vouched.height)
	if err != nil || f.root() != w.summary.vouched.root {
		return nil, false
	}
	return f.append(w.summary.Append(w.finality.Append(f.final.Append(nil)))), true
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

// An Errand is what it would take to import a checkpoint.
type Errand struct {
	// Whole says that the ledger would be made afresh, and not brought on by the changes since its own last checkpoint.
	Whole bool
	// Lacking are the indexes of the pieces to fetch. Fetched counts their bytes, and Loaded those of all that is to be read.
	Lacking         []int
	Fetched, Loaded int
	// SkippedRefs is how many instructions would not have to be executed.
	SkippedRefs uint64
	// Since is the height of the checkpoint that the changes start from.
	Since uint64
}

// ErrandFor plans for the changes alone, unless whole is set or the checkpoint is too far ahead. It doesn't wait for the disk.
func (r *Replica) ErrandFor(m *Manifest, whole bool) Errand {
	own := &r.view.Load().commitment
	plan, reaches := m.file.state.Since(own.last.height)
	errand := Errand{Since: own.last.height, Whole: whole || !reaches || r.IsBlank(), SkippedRefs: max(m.file.usedRefs, own.usedRefs) - own.usedRefs}
	if errand.Whole {
		plan = m.file.state.Whole()
	}
	needs, read := m.file.needs(plan), map[chain.Hash]bool{}
	for _, p := range needs {
		read[p.Hash] = true
	}
	for index, hash := range m.Pieces {
		if read[hash] && !r.store.HasPiece(hash) {
			errand.Lacking, errand.Fetched = append(errand.Lacking, index), errand.Fetched+m.Sizes[index]
		}
	}
	errand.Loaded = rowlog.SizeOf(needs)
	return errand
}

// PrepareImport cuts the checkpoint that the changes start from, which Import would otherwise have to. At the chain's origin that
// is the whole ledger, so it is best done while the changes are on their way.
func (r *Replica) PrepareImport() { r.view.Load().commitment.last.cut() }

// Resume is as Ledger.Resume. Call it in jobs of its own before a block is executed, until it reports true. A job that took as long
// as a hard night's netting would look like a hang, and could not turn to a newer checkpoint.
func (r *Replica) Resume() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.ledger.Resume()
}

// Import jumps to a checkpoint above the final height, skipping the blocks before it. The store must have been told that its
// pieces are wanted, and given those of an errand. If one is damaged or missing, the replica stays as it was.
func (r *Replica) Import(m *Manifest) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.failure != nil {
		return r.failure
	}
	if final := r.applied[0].block.Height; m.Height <= final {
		return fmt.Errorf("checkpoint %d is not above the final height, %d", m.Height, final)
	}
	// The changes alone are of no use after a restart, unless the checkpoint that they start from is on the disk too.
	var fresh map[chain.Hash][]byte
	if last := r.applied[0].commitment.last; !r.ErrandFor(m, false).Whole {
		if err := r.fail(last.save(r.store)); err != nil {
			return err
		}
		fresh = last.cut()
	}
	start, err := r.advanceTo(m.file)
	if errors.Is(err, store.ErrNotFound) {
		start, err = r.loadWhole(m.file)
	}
	if err != nil {
		return err
	}
	if err := r.fail(r.store.WriteCheckpoint(m.file.stored(), fresh)); err != nil {
		return err
	}
	if !r.store.IsArchive() { // It has skipped the movements that follow the opening books.
		r.dueBooks.drop(r.network.Origin.Height)
	}
	return r.fail(r.adopt(start))
}
