package replica

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/histories"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A restart may give up blocks that a store has as final: those of the other chain of a fork, or those beyond the last that
// any survivor had. The store must then go back before a replica is opened on it. It keeps the blocks and checkpoints that
// both chains share, and so ends up as an old backup of the kept chain would be. A block whose proof no longer verifies goes
// too, and is fetched again.

// RetreatFor returns how far a store must go back, if it has a block or a checkpoint that a restart has given up.
func RetreatFor(s *store.Store, network *chain.Network) (_ store.Retreat, isNeeded bool, _ error) {
	height, err := lastKept(s, network)
	if height == math.MaxUint64 || err != nil {
		return store.Retreat{}, false, err
	}
	shelves := histories.FilesAbove(height)
	shelves[incomingShelf], shelves[skipShelf] = anyFile, anyFile
	var epoch uint32
	for _, cut := range network.Cuts() {
		epoch = cut.Epoch
	}
	return store.Retreat{Height: height, Aside: fmt.Sprint("given-up-", epoch), Shelves: shelves}, true, nil
}

func anyFile(string) bool { return true }

// lastKept returns a height up to which all that a store has is kept, or math.MaxUint64 if that goes for all of it. Blocks in
// a row are one chain, so it need only look at the last before each gap.
func lastKept(s *store.Store, network *chain.Network) (uint64, error) {
	if s.IsDisowned() {
		return network.Origin.Height, nil
	} else if len(network.Cuts()) == 0 {
		return math.MaxUint64, nil
	}
	common, kept := uint64(math.MaxUint64), uint64(math.MaxUint64)
	for _, cut := range network.Cuts() {
		common = min(common, cut.Common())
	}
	ends := []uint64{s.Height()}
	for _, gap := range s.Gaps() {
		ends = append(ends, gap.First-1)
	}
	for _, end := range ends {
		below, err := keptBelow(s, network, end, common)
		if err != nil {
			return 0, err
		}
		kept = min(kept, below)
	}
	for _, height := range s.Checkpoints() {
		if height > kept || !isGivenUp(s, network, height) {
			continue
		} else if height > s.Height() { // The log has gone back already, or has yet to skip to it.
			return min(kept, s.Height()), nil
		}
		return min(common, height-1), nil
	}
	return kept, nil
}

// isGivenUp is false for a checkpoint that can't be read, since that is never loaded either.
func isGivenUp(s *store.Store, network *chain.Network, checkpoint uint64) bool {
	stored, err := s.ReadCheckpoint(checkpoint)
	r := wire.NewReader(stored.Contents)
	final := chain.ReadFinalBlock(r)
	return err == nil && r.Err() == nil && !final.Finality.IsKept(network)
}

// keptBelow goes down from a height to the first block that is kept, and returns its height. It returns math.MaxUint64 if it has
// met none that is given up.
func keptBelow(s *store.Store, network *chain.Network, height, common uint64) (uint64, error) {
	hasMetOne, gaps := false, s.Gaps()
	for ; height > network.Origin.Height && height >= s.Oldest(); height-- {
		if at := slices.IndexFunc(gaps, func(gap store.Gap) bool { return gap.First <= height && height <= gap.Last }); at >= 0 {
			if height <= common {
				break
			}
			height = max(gaps[at].First, common+1)
			continue
		}
		block, err := s.Block(height)
		if err != nil && !store.IsGap(err) && !errors.Is(err, store.ErrPruned) {
			return 0, err
		} else if err == nil && block.Finality.IsKept(network) || err != nil && height <= common {
			break
		}
		hasMetOne = hasMetOne || err == nil
	}
	if !hasMetOne {
		return math.MaxUint64, nil
	} else if height < s.Oldest() {
		return min(height, common), nil
	}
	return height, nil
}
