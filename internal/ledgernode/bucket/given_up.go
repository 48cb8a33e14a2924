package bucket

import (
	"errors"
	"slices"
	"strconv"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
)

// A bucket may have volumes of a chain that a restart has given up. Their blocks no longer pass any check, so they are never served.
// But what was made from them would be taken for the kept chain's: an index that lacks its refs, and books for days that it
// never had. So an archive clears all that away before it adds anything. The first such volume stays until it is replaced, since
// it may begin with blocks that are kept.

// mayBeGivenUp reports whether a keeper's notes can't be trusted, given the last restart that they know of.
func (k *Keeper) mayBeGivenUp(end ending, known uint32) bool {
	isGivenUp := func(cut chain.Cut) bool { return cut.Epoch > known && !cut.Keeps(end.height, end.block) }
	return end.height > k.config.Store.Height() || slices.ContainsFunc(k.network.Cuts(), isGivenUp)
}

func (k *Keeper) clearGivenUp() error {
	cuts := k.network.Cuts()
	if len(cuts) == 0 || cuts[len(cuts)-1].Epoch == k.notes.Restart {
		return nil
	}
	count, err := k.vault.Count(folderOf(0), 0)
	if err != nil {
		return err
	}
	first, err := k.firstGivenUp(count)
	if err == nil && first != nil {
		k.config.Log.Warn("the bucket has volumes of a chain that was given up, and they will be replaced", "from", first.number, "volumes", count-first.number)
		err = k.clearFrom(first)
	}
	if err == nil {
		k.notes.Restart = cuts[len(cuts)-1].Epoch
	}
	return err
}

// firstGivenUp returns the lowest of the last volumes that end with a block that is given up, or nil.
func (k *Keeper) firstGivenUp(count uint64) (first *volume, _ error) {
	for number, damaged := count, 0; number > 0 && damaged < maxPassedOver; number-- {
		v, err := k.openVolume(number - 1)
		if err == nil && v.last > k.network.Origin.Height {
			_, err = v.final(k.network, v.last)
		}
		switch {
		case errors.Is(err, chain.ErrGivenUp):
			first = v
		case errors.Is(err, vault.ErrDamaged):
			damaged++
		default:
			return first, err
		}
	}
	return first, nil
}

// firstHeightGivenUp searches a volume whose last block is given up. It counts a damaged block as given up too.
func (k *Keeper) firstHeightGivenUp(in *volume) (uint64, error) {
	low, high := max(in.after, k.network.Origin.Height)+1, in.last
	for low < high {
		middle := low + (high-low)/2
		switch _, err := in.final(k.network, middle); {
		case err == nil:
			low = middle + 1
		case isSurelyDamaged(err):
			high = middle
		default:
			return 0, err
		}
	}
	return low, nil
}

// clearFrom removes the books and the shards that rest on a volume's given-up blocks, and then the later volumes. The books of
// its kept blocks stay, since no disk may have those.
func (k *Keeper) clearFrom(first *volume) error {
	height, err := k.firstHeightGivenUp(first)
	if err != nil {
		return err
	} else if err := k.removeFrom(replica.DaysBooks.String(), height); err != nil {
		return err
	}
	number := first.number
	for level := levels - 1; level > 0; level-- {
		if err := k.removeFrom(folderOf(level), number/runSize(level)*runSize(level)); err != nil {
			return err
		}
	}
	return k.removeFrom(folderOf(0), number+1)
}

// removeFrom removes a folder's objects from some number on, the highest first.
func (k *Keeper) removeFrom(folder string, least uint64) error {
	names, err := k.vault.Names(folder)
	for _, name := range slices.Backward(names) {
		if number, malformed := strconv.ParseUint(name, 10, 64); err == nil && malformed == nil && number >= least {
			err = k.vault.Delete(folder + "/" + name)
		}
	}
	return err
}

var errMissedRestart = errors.New("the bucket has a restart of the network that this node has yet to learn from a peer")

// checkNoRestartMissed fails if the bucket proves a restart that this node doesn't know. The node may then be of the chain that was
// given up, and would take the kept chain's objects for damaged or needless.
func (b *Bucket) checkNoRestartMissed() error {
	own := epoch.HistoryOf(b.network)
	names, err := b.vault.Names(handoverFolder)
	if err != nil || len(names) == 0 || names[len(names)-1] < handoverNumber(own.Latest().Number+1) {
		return err
	}
	theirs := own.Fork()
	if err := b.extendHistory(theirs); err != nil {
		return err
	} else if len(theirs.Restarts()) > len(own.Restarts()) {
		return errMissedRestart
	}
	return nil
}
