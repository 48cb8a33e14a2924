package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
)

// An archive makes every volume itself, from its own blocks, even if another that shares the bucket is sure to. It then
// writes the volume and reads it back, or reads the one that is there and compares the two. Only then do those heights
// count as safe. The exception is a volume of which the disk has nothing: there is then nothing to lose by taking it.

// stepTime is how long the keeper packs blocks before it turns to its other duties.
const stepTime = 200 * time.Millisecond

// packing is a packer with its sources.
type packing struct {
	*packer
	// stored is the bucket's volume, once a block has been needed from it. unstored is why that could not be had.
	stored   *volume
	unstored error
}

type madeVolume struct {
	*volume
	ending ending
}

// errAwaited means that a block is yet to be fetched from peers.
var errAwaited = errors.New("a block or its signatures are yet to be fetched from peers")

func (k *Keeper) advance() (worked bool, _ error) {
	worked, err := k.advanceOnce()
	k.expectGaps(err == nil)
	return worked, ignoreAwaited(err) // The ledger node's own status says what it awaits.
}

// expectGaps says whether peers need not yet be asked for a gap just ahead. A new archive's whole history is one gap.
// If peers began to fill that, each volume would have to be checked against the disk before the next was taken.
func (k *Keeper) expectGaps(expect bool) {
	if !expect {
		k.coming.Store(nil)
		return
	}
	reached := max(k.extent.Load().height, k.network.Origin.Height)
	if k.packing != nil {
		reached = max(reached, k.packing.height)
	}
	k.coming.Store(&store.Gap{First: reached + 1, Last: reached + StandardLimits.Heights})
}

func (k *Keeper) advanceOnce() (worked bool, _ error) {
	now := *k.extent.Load()
	if k.made != nil {
		if err := k.confirm(k.made.volume); err != nil {
			return false, err
		}
		now.counts[0], now.ending, k.made = now.counts[0]+1, k.made.ending, nil
		k.extend(now)
		return true, nil
	}
	if adopted, err := k.adopt(now); adopted || err != nil {
		return adopted, err
	}
	if k.packing == nil {
		k.packing = &packing{packer: k.newPacker(k.limits, now.counts[0], now.ending)}
	}
	return k.packSome()
}

func (k *Keeper) packSome() (worked bool, err error) {
	p, began := k.packing, k.config.Now()
	defer func() { k.rest(k.config.Now().Sub(began)) }()
	for p.unstored = nil; err == nil && !p.isFull() && p.height < k.config.Replica.Final().Height && k.config.Now().Sub(began) < stepTime; {
		err = k.packNext(p, k.config.Store.MayReplace(p.height+1))
		worked = worked || err == nil
	}
	if errors.Is(err, errAwaited) {
		// Blocks that have left the disk are lacking here if both the notes and the newest volumes are lost.
		err = k.gather(p, min(p.after+k.limits.Heights, k.config.Store.Offloaded()))
		p.stored = nil // Another archive may mend it.
		return worked, cmp.Or(err, errAwaited)
	} else if err != nil || !p.isFull() {
		return worked, err
	}
	made := new(madeVolume)
	if made.volume, made.ending, err = p.finish(); err == nil {
		k.made = made
	} else if p.number > 0 {
		k.damage.add(shard{0, p.number - 1})
	}
	k.packing = nil
	return true, err
}

// packNext adds a block from the disk, or else from the bucket's own volume. inDoubt says that the disk's may yet prove false.
func (k *Keeper) packNext(p *packing, inDoubt bool) error {
	height := p.height + 1
	if p.isNextInherited() {
		contents, err := k.config.Replica.InheritedContents(height)
		if err != nil {
			return fmt.Errorf("%w: %w", errAwaited, err)
		}
		p.add(nil, nil, contents)
		return nil
	}
	block, err := k.config.Replica.SignedOnDisk(height)
	if err != nil || inDoubt {
		block, err = p.storedBlock(height)
	}
	if errors.Is(err, vault.ErrDamaged) {
		return fmt.Errorf("%w: height %d", errAwaited, height)
	} else if err != nil {
		return err
	}
	return p.addBlock(block)
}

func (p *packing) storedBlock(height uint64) (store.WholeBlock, error) {
	if p.stored == nil && p.unstored == nil {
		p.stored, p.unstored = p.fetchVolume(p.number)
	}
	if p.unstored != nil {
		return store.WholeBlock{}, p.unstored
	}
	return p.stored.block(p.network, height)
}

// confirm returns nil once the bucket has been seen to hold a volume.
func (k *Keeper) confirm(made *volume) error {
	err := k.compareWithStored(made)
	if !errors.Is(err, vault.ErrDamaged) {
		return err
	} else if !errors.Is(err, vault.ErrMissing) {
		k.config.Log.Warn("replacing an object in the bucket", "reason", err)
	}
	// If it reads back otherwise, another archive may have put it just then.
	if err = k.vault.Put(made.Object); errors.Is(err, vault.ErrDamaged) {
		err = k.compareWithStored(made)
	}
	return err
}

func (k *Keeper) compareWithStored(made *volume) error {
	stored, err := k.fetchVolume(made.number)
	if err != nil {
		return err
	}
	return made.compare(k.network, stored)
}

// lacksUpTo returns the last of the heights in a row, after some height, that the disk doesn't have.
func (k *Keeper) lacksUpTo(after uint64) uint64 {
	origin := k.network.Origin.Height
	if after < origin {
		if _, err := k.config.Replica.InheritedContents(after + 1); err == nil {
			return after
		}
	}
	last := max(after, origin, k.config.Store.Oldest()-1)
	for _, gap := range k.config.Store.Gaps() {
		if gap.First <= last+1 {
			last = max(last, gap.Last)
		}
	}
	return last
}

// adopt passes over the volumes of which the disk has nothing, as a new archive's has not. It checks the last one's ending.
func (k *Keeper) adopt(now extent) (adopted bool, _ error) {
	if k.packing != nil && k.packing.height > now.height { // The packer finishes the volume that it has begun.
		return false, nil
	}
	lacking := k.lacksUpTo(now.height)
	if lacking == now.height {
		return false, nil
	}
	count, err := k.vault.Count(folderOf(0), now.counts[0])
	if err != nil || count == now.counts[0] {
		return false, err
	}
	// All older blocks leave the disk with this step.
	if worked, err := k.rereadNext(0); err != nil || k.reread < now.height {
		return worked, err
	}
	beyond, err := k.find(now.counts[0], count, func(v *volume) bool { return v.last > lacking })
	if err != nil {
		return false, err
	} else if beyond != nil {
		count = beyond.number
	}
	for tried := 0; count > now.counts[0] && tried < maxPassedOver; count, tried = count-1, tried+1 {
		end, err := k.endingOf(count - 1)
		if errors.Is(err, vault.ErrDamaged) {
			continue
		} else if err != nil || end.height <= now.height || end.height > lacking {
			return false, err
		}
		if k.notes.Read == k.notes.Unread {
			k.notes.Read = now.counts[0]
		}
		now.counts[0], now.ending, k.packing, k.notes.Lacking = count, end, nil, end.height
		k.notes.Unread = count
		k.noteUnchecked()
		k.extend(now)
		k.config.Log.Info("the bucket has heights that the disk lacks", "up_to", end.height, "volumes", count)
		return true, k.config.Replica.Offload(end.height, end.height)
	}
	return false, nil
}

func (r *reader) endingOf(number uint64) (ending, error) {
	v, err := r.volume(number)
	if err != nil {
		return ending{}, err
	}
	end, err := v.ending(r.network)
	return end, r.noted(shard{0, number}, err)
}

// endingBefore returns what a volume starts from.
func (r *reader) endingBefore(number uint64) (ending, error) {
	if number == 0 {
		return r.firstEnding(), nil
	}
	return r.endingOf(number - 1)
}
