package bucket

import (
	"path"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
)

// An operator deletes other copies once an archive is healthy, and the scrub takes weeks to find a loss. So an archive is
// whole only once it has seen every volume in the store's listing since it started, and has itself read each at some time.

// surveyPause is how often the store's listing is looked at. That takes a request for every thousand volumes.
const surveyPause = 10 * time.Minute

// IsWhole implements replica.Older.
func (r *reader) IsWhole() bool {
	return !r.unchecked.Load() && r.damage.count()+r.books.countDamaged() == 0
}

func (k *Keeper) noteUnchecked() {
	reached, offloaded := k.extent.Load().height, k.config.Store.Offloaded()
	// Volumes that were taken over may be of another fork, until one of this node's own blocks has followed them.
	isUnjoined := reached > k.network.Origin.Height && reached == k.notes.Lacking && k.made == nil && (k.packing == nil || k.packing.height == reached)
	k.unchecked.Store(k.notes.Read < k.notes.Unread || isUnjoined || reached < offloaded || offloaded > 0 && (!k.surveyed || !k.escrowLostAt.IsZero() || k.isOnOtherChain()))
}

// survey notes as damaged the volumes, shards and files that the store doesn't list.
func (k *Keeper) survey() (worked bool, _ error) {
	if k.surveyed && k.config.Now().Before(k.surveyAt) {
		return false, nil
	}
	for level, count := range k.extent.Load().counts {
		if count == 0 {
			break
		}
		names, err := k.vault.Names(folderOf(level))
		if err != nil {
			return false, err
		}
		for number := range count {
			s := shard{level, number}
			if _, found := slices.BinarySearch(names, path.Base(s.name())); !found {
				k.damage.add(s)
			}
		}
	}
	if err := k.surveyFiles(); err != nil {
		return false, err
	}
	k.surveyed, k.surveyAt = k.damage.count() < maxDamaged, k.config.Now().Add(surveyPause)
	return false, nil
}

func (k *Keeper) surveyFiles() error {
	listed := map[replica.FileKind][]string{}
	for _, file := range k.storedFiles() {
		if _, asked := listed[file.Kind]; !asked {
			names, err := k.vault.Names(file.Kind.String())
			if err != nil {
				return err
			}
			listed[file.Kind] = names
		}
		if _, found := slices.BinarySearch(listed[file.Kind], path.Base(nameOf(file))); !found {
			k.noteFile(file, false)
		}
	}
	return nil
}

// readUnread checks the oldest volume that this node has never read.
func (k *Keeper) readUnread() (worked bool, _ error) {
	if k.notes.Read >= k.notes.Unread || k.damage.count() >= maxDamaged {
		return false, nil
	}
	began := time.Now()
	if err := k.scrubVolume(k.notes.Read); err != nil {
		return false, err
	}
	k.notes.Read++
	k.rest(time.Since(began))
	return true, nil
}
