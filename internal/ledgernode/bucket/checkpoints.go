package bucket

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
)

// The bucket has the newest few checkpoints, for a new observer and for Restore. Each is a manifest, and pieces that it shares with its
// neighbours, so it costs what has changed. A new relay has no use for
// them, since its peers have a newer checkpoint.
const (
	manifestFolder, pieceFolder = "checkpoints", "pieces"
	// A checkpoint goes to the bucket this many times in Limits.Heights, which is about every four minutes.
	checkpointsPerVolume = 16
	keptManifests        = 3
	piecesAtOnce         = 8
)

// pieceName hides a piece's hash, by which the store could test guesses at a small one.
func (b *Bucket) pieceName(hash chain.Hash) string {
	sum := hmac.New(sha256.New, b.namesKey)
	sum.Write(hash[:])
	return fmt.Sprintf("%x", sum.Sum(nil)[:16])
}

// manifests returns the heights of the bucket's checkpoints, newest first.
func (b *Bucket) manifests() (heights []uint64, _ error) {
	names, err := b.vault.Names(manifestFolder)
	for _, name := range slices.Backward(names) {
		if height, err := strconv.ParseUint(name, 10, 64); err == nil {
			heights = append(heights, height)
		}
	}
	return heights, err
}

func (b *Bucket) readManifest(height uint64) (*replica.Manifest, []*chain.Finality, error) {
	object, err := b.vault.Fetch(vault.Numbered(manifestFolder, height))
	if err != nil {
		return nil, nil, err
	}
	manifest, err := replica.CheckManifest(b.network, object.Label)
	if errors.Is(err, chain.ErrUnknownElectorate) {
		return nil, nil, err
	} else if errors.Is(err, chain.ErrGivenUp) {
		return nil, nil, fmt.Errorf("%s is %w: %w", object.Name(), vault.ErrDamaged, err)
	} else if err != nil {
		return nil, nil, falseIn(object.Name(), err)
	}
	return manifest, replica.ManifestProofs(object.Label), nil
}

// giveCheckpoint adds the node's newest checkpoint, unless the bucket has one that will do.
func (k *Keeper) giveCheckpoint() (worked bool, _ error) {
	if k.unfinished != nil {
		return k.finishCheckpoint(k.unfinished)
	}
	offered := k.config.Replica.Offered()
	if offered == 0 || k.willDo(k.checkpoint, offered) || k.isOnOtherChain() {
		return false, nil
	}
	heights, err := k.manifests()
	if err != nil {
		return false, err
	}
	for _, height := range heights[:min(len(heights), 2*keptManifests)] {
		if k.willDo(height, offered) && k.isSound(height) { // A name may be stray, or of a chain that was given up.
			k.checkpoint = min(height, offered) // This node may be behind, and unable to check that one.
			return false, nil
		}
	}
	heights = slices.DeleteFunc(heights, func(height uint64) bool { return height == offered })
	offer, _ := k.config.Replica.Offer()
	manifest, err := replica.CheckManifest(k.network, offer)
	if err != nil { // It has just been replaced, or is being mended.
		return false, nil
	}
	pieces, err := k.vault.Names(pieceFolder)
	if err == nil {
		err = k.givePieces(manifest, pieces)
	}
	if err == nil {
		k.unfinished = &unfinishedCheckpoint{manifest, offer, heights, pieces}
	}
	return err == nil, err
}

// willDo reports whether the bucket's checkpoint makes the one that the node offers needless. It doesn't if it is old, or if
// only the node's would take a restore past blocks that the bucket lacks.
func (k *Keeper) willDo(stored, offered uint64) bool {
	hole := k.recent.cover.Load().hole
	return stored > 0 && stored+k.checkpointPeriod() > offered && (stored >= hole || offered < hole)
}

// An unfinishedCheckpoint has its pieces in the bucket, and lacks its manifest. others and pieces are what the bucket had before.
type unfinishedCheckpoint struct {
	*replica.Manifest
	offer  []byte
	others []uint64
	pieces []string
}

// finishCheckpoint waits until the bucket has the blocks up to the one that vouches for the checkpoint. A ledger that is restored
// from the checkpoint needs that block, to offer it to its peers.
func (k *Keeper) finishCheckpoint(c *unfinishedCheckpoint) (worked bool, _ error) {
	cover := k.recent.cover.Load()
	if c.Height < cover.hole && cover.hole <= k.config.Replica.Offered() { // The node has skipped to a later one.
		k.unfinished = nil
		return true, nil
	} else if witness := replica.ManifestProofs(c.offer)[1].Header(); c.Height < cover.hole || witness.Height > cover.top {
		return false, nil
	}
	k.unfinished = nil
	if err := ignoreRewritten(k.vault.Put(k.vault.Draft(vault.Numbered(manifestFolder, c.Height)).Finish(c.offer))); err != nil {
		return false, err
	}
	k.checkpoint = c.Height
	return true, k.tidyCheckpoints(c.Manifest, c.others, c.pieces)
}

func (k *Keeper) checkpointPeriod() uint64 { return max(k.limits.Heights/checkpointsPerVolume, 1) }

// isSound is false of a checkpoint that the store fails to give. It is true of one that this node is too far behind to check.
func (b *Bucket) isSound(manifest uint64) bool {
	_, _, err := b.readManifest(manifest)
	return err == nil || errors.Is(err, chain.ErrUnknownElectorate)
}

// ignoreRewritten passes over an object that reads back otherwise, since another archive may have put it just then. Nothing
// is dropped on a checkpoint's account.
func ignoreRewritten(err error) error {
	if errors.Is(err, vault.ErrDamaged) {
		return nil
	}
	return err
}

func (k *Keeper) givePieces(of *replica.Manifest, there []string) error {
	var giving errgroup.Group
	giving.SetLimit(piecesAtOnce)
	for i, hash := range of.Pieces {
		_, found := slices.BinarySearch(there, k.pieceName(hash))
		isLackingSpare := i >= of.Needed && !k.config.Store.HasPiece(hash) // A node that has skipped blocks never gets those.
		if isLackingSpare || found && rand.IntN(len(of.Pieces)) >= piecesAtOnce {
			continue
		}
		giving.Go(func() error {
			if found { // A few of those are read each time, so that damage doesn't last.
				if _, err := k.readPiece(hash, of.Sizes[i]); !errors.Is(err, vault.ErrDamaged) {
					return err
				}
			}
			piece, err := k.config.Store.Piece(hash)
			if err != nil {
				return err
			}
			return ignoreRewritten(k.vault.Put(k.vault.Draft(pieceFolder + "/" + k.pieceName(hash)).Finish(piece)))
		})
	}
	return giving.Wait()
}

// tidyCheckpoints removes the old manifests, and the pieces that no other lists. It does that only the second time that it
// finds a piece unlisted, since another archive may be about to list it.
func (k *Keeper) tidyCheckpoints(newest *replica.Manifest, others []uint64, pieces []string) error {
	kept, err := k.tidyManifests(others)
	if err != nil {
		return err
	}
	listed, unlisted := map[string]bool{}, map[string]bool{}
	for _, manifest := range append(kept, newest) {
		for _, hash := range manifest.Pieces {
			listed[k.pieceName(hash)] = true
		}
	}
	var removing errgroup.Group
	removing.SetLimit(piecesAtOnce)
	for _, name := range pieces {
		if unlisted[name] = !listed[name]; unlisted[name] && k.unlisted[name] {
			removing.Go(func() error { return k.vault.Delete(pieceFolder + "/" + name) })
		}
	}
	k.unlisted = unlisted
	return removing.Wait()
}

// tidyManifests returns those that stay beside a new one. It fails if any of them can't be read, and so may list any piece.
func (k *Keeper) tidyManifests(heights []uint64) (kept []*replica.Manifest, failure error) {
	for _, height := range heights {
		if len(kept) < keptManifests-1 {
			if manifest, _, err := k.readManifest(height); !isSurelyDamaged(err) {
				kept, failure = append(kept, manifest), cmp.Or(failure, err)
				continue
			}
		}
		if err := k.vault.Delete(vault.Numbered(manifestFolder, height)); err != nil {
			return nil, err
		}
	}
	return kept, failure
}

func isSurelyDamaged(err error) bool {
	return errors.Is(err, vault.ErrDamaged) && !errors.Is(err, vault.ErrUnreadable)
}

// FetchCheckpoint puts the pieces of the bucket's newest sound checkpoint in a store, as wanted ones, and returns its
// manifest. That is nil if the bucket has none.
func (b *Bucket) FetchCheckpoint(into *store.Store) (*replica.Manifest, error) {
	return b.fetchCheckpoint(into, false)
}

// fetchCheckpoint takes one that retired keys have sealed only if the later blocks will be checked against it at once.
func (b *Bucket) fetchCheckpoint(into *store.Store, takesRetired bool) (_ *replica.Manifest, failures error) {
	heights, err := b.manifests()
	if err != nil {
		return nil, err
	}
	for _, height := range heights[:min(len(heights), 2*keptManifests)] {
		manifest, proofs, err := b.readManifest(height)
		if err == nil && !takesRetired && slices.ContainsFunc(proofs, func(proof *chain.Finality) bool { return b.network.HasRetired(proof.Seal.Electorate) }) {
			err = fmt.Errorf("checkpoint %d is sealed by keys that have retired", height)
		}
		if err == nil {
			err = b.fetchPieces(manifest, into)
		}
		if err == nil {
			return manifest, nil
		} else if failures = cmp.Or(failures, err); !errors.Is(err, vault.ErrDamaged) {
			break
		}
	}
	return nil, failures
}

func (b *Bucket) fetchPieces(of *replica.Manifest, into *store.Store) error {
	if err := into.WantPieces(of.Pieces); err != nil {
		return err
	}
	var damage atomic.Pointer[error]
	fetching, ctx := errgroup.WithContext(b.ctx)
	fetching.SetLimit(piecesAtOnce)
	for i, hash := range of.Pieces[:of.Needed] {
		fetching.Go(func() error {
			if into.HasPiece(hash) || ctx.Err() != nil {
				return ctx.Err()
			}
			piece, err := b.readPiece(hash, of.Sizes[i])
			if isSurelyDamaged(err) { // An archive then puts it again, with its next checkpoint.
				damage.Store(&err)
				return b.vault.Delete(pieceFolder + "/" + b.pieceName(hash))
			} else if err != nil {
				return err
			}
			return into.PutPiece(hash, piece)
		})
	}
	if err := fetching.Wait(); err != nil || damage.Load() == nil {
		return err
	}
	return *damage.Load()
}

func (b *Bucket) readPiece(hash chain.Hash, size int) ([]byte, error) {
	const overhead = 1 << 10
	object, err := b.vault.Open(pieceFolder+"/"+b.pieceName(hash), size+overhead)
	if err != nil {
		return nil, err
	} else if sha256.Sum256(object.Label) != hash {
		return nil, falseIn(object.Name(), errors.New("it has another hash"))
	}
	return object.Label, nil
}
