package bucket

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
)

// The scrub checks a volume, with the shards and books that go with it, and then rests for scrubPause, or scrubRest times
// as long as that took. At 3,000 transfers a second that is nearly as fast as the bucket grows.
const scrubPause, scrubRest = 30 * time.Second, 20

func (k *Keeper) scrub() (worked bool, _ error) {
	now, began := k.extent.Load(), k.config.Now()
	if began.Before(k.scrubAt) || now.counts[0] == 0 {
		return false, nil
	}
	number := k.notes.Scrubbed % now.counts[0]
	err := k.scrubVolume(number)
	if k.ctx.Err() != nil {
		return false, err
	} else if err != nil { // Mending tries it until it can be read, and the scrub goes on.
		k.damage.add(shard{0, number})
	}
	ended := k.config.Now()
	k.notes.Scrubbed, k.scrubAt = number+1, ended.Add(max(scrubPause, scrubRest*ended.Sub(began)))
	return false, err
}

// scrubVolume returns no error for damage, which it only notes.
func (k *Keeper) scrubVolume(number uint64) error {
	v, err := k.checkVolume(k.limits, number, k.config.Replica.InheritedContents)
	if err == nil {
		err = k.scrubFiles(v)
	}
	for level := 1; level < levels && (err == nil || errors.Is(err, vault.ErrDamaged)) && number < k.extent.Load().counts[level]; level++ {
		err = k.checkMerged(shard{level, number})
	}
	if errors.Is(err, vault.ErrDamaged) {
		return nil
	}
	return err
}

// checkVolume makes a volume again from its own blocks, and compares the two. If inherited can't give the outcomes of one
// from before a migration, it only reads that volume.
func (r *reader) checkVolume(limits Limits, number uint64, inherited func(height uint64) (replica.Contents, error)) (*volume, error) {
	stored, err := r.fetchVolume(number)
	if err != nil {
		return nil, r.noted(shard{0, number}, err)
	}
	before, err := r.endingBefore(number)
	if errors.Is(err, vault.ErrDamaged) {
		return stored, r.noted(shard{0, number}, stored.readAll())
	} else if err != nil {
		return nil, err
	}
	p := r.newPacker(limits, number, before)
	for err == nil && !p.isFull() {
		var block store.WholeBlock
		if !p.isNextInherited() {
			if block, err = stored.block(r.network, p.height+1); err == nil {
				err = p.addBlock(block)
			}
		} else if contents, lacks := inherited(p.height + 1); lacks == nil {
			p.add(nil, nil, contents)
		} else {
			return stored, r.noted(shard{0, number}, stored.readAll())
		}
	}
	if err == nil {
		var made *volume
		if made, _, err = p.finish(); err == nil {
			err = made.compare(r.network, stored)
		}
	}
	return stored, r.noted(shard{0, number}, err)
}

func (v *volume) readAll() (err error) {
	for index := 0; index < v.Len() && err == nil; index++ {
		_, err = v.Frame(index)
	}
	return err
}

func (r *reader) checkMerged(s shard) error {
	made, err := r.merge(s)
	if err != nil {
		return err
	}
	return r.noted(s, r.checkShard(made))
}

// mend tries one of the damaged objects. They take turns, since one may be beyond mending.
func (k *Keeper) mend() (worked bool, err error) {
	damaged, now := k.damage.list(), k.extent.Load()
	if len(damaged) == 0 {
		return false, nil
	}
	s := damaged[k.mendTurn%len(damaged)]
	k.forget() // Another archive may have mended it, or what it is made from.
	switch {
	case s.Number >= now.counts[s.Level]: // It is yet to be made.
	case s.Level > 0:
		if err = k.checkMerged(s); errors.Is(err, vault.ErrDamaged) {
			err = k.putShard(s)
		}
	default:
		err = k.mendVolume(s.Number)
	}
	if err != nil {
		k.mendTurn++
		return false, ignoreAwaited(err)
	}
	if k.damage.remove(s); k.damage.count() == 0 { // Beside a second lost volume, gather had to guess where the first ended.
		k.config.Store.ForgetGaps(store.Gap{Last: min(now.height, k.config.Store.Offloaded())})
	}
	k.mendTurn = 0
	k.forget()
	return true, nil
}

// ignoreAwaited passes over what only says that something else must be mended or fetched first.
func ignoreAwaited(err error) error {
	if errors.Is(err, errAwaited) || errors.Is(err, errBelow) {
		return nil
	}
	return err
}

var errBelow = errors.New("the volume before it is damaged too")

// mendVolume makes a volume again, from the disk and from what is sound in it. It has the rest fetched from peers first.
func (k *Keeper) mendVolume(number uint64) error {
	before, err := k.endingBefore(number)
	if errors.Is(err, vault.ErrDamaged) {
		return errBelow
	} else if err != nil {
		return err
	}
	p := &packing{packer: k.newPacker(k.limits, number, before)}
	last, next, err := k.boundOf(number, before.height)
	if err == nil {
		err = k.gather(p, last)
	}
	for began := time.Now(); err == nil && !p.isFull(); began = time.Now() {
		err = k.packNext(p, false)
		k.rest(time.Since(began))
	}
	if errors.Is(err, errOtherChain) { // A peer may have given a block that retired keys have sealed.
		return errors.Join(err, k.config.Store.DropRepaired())
	} else if err != nil {
		return err
	}
	made, end, err := p.finish()
	if err == nil {
		err = k.checkFollows(end, next)
	}
	if err == nil {
		err = k.confirm(made)
	}
	if err == nil {
		k.config.Store.ForgetGaps(store.Gap{First: made.after + 1, Last: min(made.last, k.config.Store.Offloaded())})
	}
	return err
}

// boundOf returns a height that a volume doesn't go beyond, and the volume after it if that is sound.
func (k *Keeper) boundOf(number, after uint64) (last uint64, next *volume, _ error) {
	now := k.extent.Load()
	last = min(after+k.limits.Heights, now.height)
	if number+1 == now.counts[0] {
		return last, nil, nil
	}
	next, err := k.volume(number + 1)
	if errors.Is(err, vault.ErrDamaged) {
		return last, nil, nil
	} else if err != nil {
		return 0, nil, err
	}
	return min(last, next.after), next, nil
}

// gather marks as lost the blocks up to a height that neither the disk nor the volume has.
func (k *Keeper) gather(p *packing, last uint64) error {
	heights := store.Gap{First: max(p.after, k.network.Origin.Height) + 1, Last: last}
	isAsked := func(height uint64) bool {
		return slices.ContainsFunc(k.config.Store.Gaps(), func(gap store.Gap) bool { return gap.First <= height && height <= gap.Last })
	}
	for height := heights.First; height <= heights.Last; height++ {
		if _, err := k.config.Store.Block(height); err == nil || isAsked(height) {
			continue
		}
		if _, err := p.storedBlock(height); errors.Is(err, vault.ErrDamaged) {
			k.config.Store.MarkLost(store.Gap{First: height, Last: height})
		} else if err != nil {
			return err
		}
	}
	return nil
}

// checkFollows makes sure that a volume which was made again ends where the history goes on.
func (k *Keeper) checkFollows(end ending, next *volume) error {
	if now := k.extent.Load(); end.height == now.height && end.block != now.block {
		return errors.Join(errOtherChain, k.config.Store.DropRepaired())
	} else if next == nil || next.last <= k.network.Origin.Height {
		return nil
	}
	first, err := next.final(k.network, end.height+1)
	if err == nil && !end.isBefore(k.network, first) {
		return errors.Join(fmt.Errorf("%w: height %d does not follow the one before it", errOtherChain, end.height+1), k.config.Store.DropRepaired())
	} else if errors.Is(k.noted(shard{0, next.number}, err), vault.ErrDamaged) {
		return nil
	}
	return err
}
