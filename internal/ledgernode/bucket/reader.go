package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/histories"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/storage/lru"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
)

const (
	// The caches' sizes.
	headBytes, portionBytes, blockBytes, smallBytes = 24 << 20, 48 << 20, 32 << 20, 1 << 20
	// A feed reads the portions of up to maxAhead volumes ahead, or about aheadBytes of them.
	maxAhead, aheadBytes = 32, 12 << 20
	// maxFetchingAhead bounds all that is being fetched before it is asked for.
	maxFetchingAhead = 64
	// proofBytes is about what a block takes without its contents.
	proofBytes = 4 << 10
	// Anyone may list old blocks, and each costs a request and the check of a proof. So they come at a limited rate.
	finalsPerSecond, finalsAtOnce, finalPatience = 64, 1024, 2 * time.Second
	// maxPassedOver is how many damaged volumes in a row a search steps over.
	maxPassedOver = 8
)

// An extent is what a node takes a bucket to have.
type extent struct {
	counts counts
	ending
}

// A reader is a replica.Older.
type reader struct {
	*Bucket
	extent atomic.Pointer[extent]
	damage damage
	books  booksList
	// unchecked is set while there may be damage that has not been looked for.
	unchecked atomic.Bool
	lookUps
	// The bucket is about to be asked for a gap that starts in this span of heights.
	coming atomic.Pointer[store.Gap]

	volumes   *lru.Cache[uint64, *volume]
	shards    *lru.Cache[shard, *vault.Object]
	portions  *lru.Cache[portionKey, *histories.Portion]
	blocks    *lru.Cache[uint64, store.WholeBlock]
	finals    *lru.Cache[uint64, chain.FinalBlock]
	subtrees  *lru.Cache[subtreeKey, merkle.Hash]
	ahead     chan struct{}
	finalRate *rate.Limiter
}

type portionKey struct {
	volume     uint64
	member     int
	withLeaves bool
}

type subtreeKey struct {
	member int
	history.Subtree
}

func (b *Bucket) newReader() *reader {
	r := &reader{Bucket: b, ahead: make(chan struct{}, maxFetchingAhead), lookUps: newLookUps(), finalRate: rate.NewLimiter(finalsPerSecond, finalsAtOnce),
		volumes: lru.New[uint64, *volume](headBytes), shards: lru.New[shard, *vault.Object](smallBytes), blocks: lru.New[uint64, store.WholeBlock](blockBytes),
		finals:   lru.New[uint64, chain.FinalBlock](smallBytes),
		portions: lru.New[portionKey, *histories.Portion](portionBytes), subtrees: lru.New[subtreeKey, merkle.Hash](smallBytes)}
	r.extent.Store(&extent{ending: b.firstEnding()})
	return r
}

// forget empties the caches, since something in them may be false.
func (r *reader) forget() {
	r.volumes.Clear()
	r.shards.Clear()
	r.portions.Clear()
	r.blocks.Clear()
	r.finals.Clear()
	r.subtrees.Clear()
	r.places.Clear()
}

// noted passes an error on. If that shows a shard or volume to be damaged, it will be mended.
func (r *reader) noted(of shard, err error) error {
	if errors.Is(err, vault.ErrDamaged) {
		r.damage.add(of)
	}
	return err
}

// forDesks says no more than a desk or a peer needs to know. The operator has the rest from the status.
func forDesks(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, vault.ErrDamaged):
		return fmt.Errorf("it is damaged in this archive's bucket, and so %w", store.ErrMissing)
	}
	return fmt.Errorf("this archive's bucket fails just now, so it is %w", store.ErrMissing)
}

func (r *reader) volume(number uint64) (*volume, error) {
	return r.volumes.Get(number, func() (*volume, int, error) {
		v, err := r.openVolume(number)
		if err != nil {
			return nil, 0, r.noted(shard{0, number}, err)
		}
		const positionBytes = 32
		return v, v.Held() + positionBytes*len(v.positions), nil
	})
}

// find returns the first sound volume, of those from low up to high, that a test holds for. That must hold for all later
// ones too. It returns nil if there is none. It bisects at round numbers, so that searches share their first steps.
func (r *reader) find(low, high uint64, holds func(*volume) bool) (found *volume, _ error) {
	for low < high {
		middle := (high - 1) &^ (1<<max(bits.Len64(low^(high-1))-1, 0) - 1)
		v, err := r.volume(middle)
		next := middle + 1
		for ; errors.Is(err, vault.ErrDamaged) && next < min(high, middle+maxPassedOver); next++ {
			v, err = r.volume(next)
		}
		switch {
		case err != nil && (next < high || !errors.Is(err, vault.ErrDamaged)):
			return nil, err
		case err != nil:
			high = middle
		case holds(v):
			found, high = v, middle
		default:
			low = next
		}
	}
	return found, nil
}

var errNoSoundVolume = fmt.Errorf("a volume is %w", vault.ErrDamaged)

func (r *reader) volumeWith(height uint64) (*volume, error) {
	v, err := r.find(0, r.extent.Load().counts[0], func(v *volume) bool { return v.last >= height })
	if err == nil && (v == nil || v.after >= height) {
		return nil, errNoSoundVolume
	}
	return v, err
}

// Block implements replica.Older.
func (r *reader) Block(height uint64) (store.WholeBlock, error) {
	block, err := r.block(height)
	if err == nil && r.blocks.Has(height-1) { // A peer or an observer is reading the chain in order.
		for next := height + 1; next <= min(height+uint64(window(block.Held())), r.extent.Load().height); next++ {
			r.Expect(next)
		}
	}
	return block, forDesks(err)
}

func (r *reader) block(height uint64) (store.WholeBlock, error) {
	return r.blocks.Get(height, func() (store.WholeBlock, int, error) {
		v, err := r.volumeWith(height)
		if err != nil {
			return store.WholeBlock{}, 0, err
		}
		block, err := v.block(r.network, height)
		return block, proofBytes + block.Held(), r.noted(shard{0, v.number}, err)
	})
}

// Final implements replica.Older.
func (r *reader) Final(height uint64) (chain.FinalBlock, error) {
	final, err := r.final(height)
	for next := height + 1; err == nil && r.finals.Has(height-1) && next <= min(height+maxAhead, r.extent.Load().height); next++ {
		if !r.finals.Has(next) {
			r.fetchAhead(func() { _, _ = r.final(next) })
		}
	}
	return final, forDesks(err)
}

func (r *reader) final(height uint64) (chain.FinalBlock, error) {
	return r.finals.Get(height, func() (chain.FinalBlock, int, error) {
		ctx, cancel := context.WithTimeout(r.ctx, finalPatience)
		defer cancel()
		if err := r.finalRate.Wait(ctx); err != nil {
			return chain.FinalBlock{}, 0, err
		}
		v, err := r.volumeWith(height)
		if err != nil {
			return chain.FinalBlock{}, 0, err
		}
		final, err := v.final(r.network, height)
		return final, proofBytes, r.noted(shard{0, v.number}, err)
	})
}

// IsComing implements replica.Older.
func (r *reader) IsComing(gap store.Gap) bool {
	coming := r.coming.Load()
	return coming != nil && coming.First <= gap.First && gap.First <= coming.Last
}

// window returns how many things of a size to fetch ahead.
func window(size int) int { return min(max(aheadBytes/(size+1), 1), maxAhead) }

// Expect implements replica.Older.
func (r *reader) Expect(heights ...uint64) {
	for _, height := range heights {
		if !r.blocks.Has(height) {
			r.fetchAhead(func() { _, _ = r.block(height) })
		}
	}
}

// fetchAhead starts to fill a cache, unless too much is under way. Whoever needs the value meets any error again.
func (r *reader) fetchAhead(fetch func()) {
	select {
	case r.ahead <- struct{}{}:
		go func() {
			fetch()
			<-r.ahead
		}()
	default:
	}
}

// portion returns nil if the member has nothing in the volume.
func (r *reader) portion(key portionKey) (*histories.Portion, error) {
	return r.portions.Get(key, func() (*histories.Portion, int, error) {
		v, err := r.volume(key.volume)
		if err != nil || v.position(key.member).Height <= v.after {
			return nil, 0, err
		}
		count := 1
		if key.withLeaves {
			count++
		}
		frames, err := v.Frames(v.memberFrame(key.member), count)
		if err != nil {
			return nil, 0, r.noted(shard{0, v.number}, err)
		}
		portion, err := histories.ReadPortion(frames[0], append(frames, nil)[1])
		if err != nil {
			return nil, 0, r.noted(shard{0, v.number}, falseIn(v.Name(), err))
		}
		return portion, portion.Size, nil
	})
}

func (r *reader) findPortion(member int, isBeyond func(histories.Position) bool, withLeaves bool) (*histories.Portion, uint64, error) {
	v, err := r.find(0, r.extent.Load().counts[0], func(v *volume) bool { return isBeyond(v.position(member)) })
	if v == nil {
		return nil, 0, cmp.Or(err, errNoSoundVolume)
	}
	portion, err := r.portion(portionKey{v.number, member, withLeaves})
	if err == nil && (portion == nil || isBeyond(portion.Opening())) {
		err = errNoSoundVolume
	}
	return portion, v.number, err
}

// Portion implements histories.Older.
func (r *reader) Portion(member int, isBeyond func(histories.Position) bool, withLeaves bool) (*histories.Portion, error) {
	portion, number, err := r.findPortion(member, isBeyond, withLeaves)
	if err != nil {
		return nil, forDesks(err)
	}
	for next := number + 1; next < min(number+1+uint64(window(portion.Size)), r.extent.Load().counts[0]); next++ {
		if key := (portionKey{next, member, withLeaves}); !r.portions.Has(key) {
			r.fetchAhead(func() { _, _ = r.portion(key) })
		}
	}
	return portion, nil
}

// Subtrees implements histories.Older.
func (r *reader) Subtrees(member int, subtrees []history.Subtree) ([]merkle.Hash, error) {
	hashes := make([]merkle.Hash, len(subtrees))
	var reading errgroup.Group
	for i, subtree := range subtrees {
		reading.Go(func() (err error) {
			hashes[i], err = r.subtrees.Get(subtreeKey{member, subtree}, func() (merkle.Hash, int, error) {
				hash, err := r.subtree(member, subtree)
				return hash, 0, err
			})
			return err
		})
	}
	return hashes, forDesks(reading.Wait())
}

func (r *reader) subtree(member int, subtree history.Subtree) (merkle.Hash, error) {
	portion, _, err := r.findPortion(member, func(p histories.Position) bool { return p.Entries >= subtree.End }, false)
	if err != nil {
		return merkle.Hash{}, err
	}
	if hash, found := portion.HashOf(subtree); found {
		return hash, nil
	}
	return merkle.Hash{}, errNoSoundVolume
}

// DoubtHeights implements replica.Older. A false hash may also be from a later volume, which the scrub will come to.
func (r *reader) DoubtHeights(first, last uint64) {
	for height := first; height <= min(last, r.extent.Load().height); {
		v, err := r.volumeWith(height)
		if err != nil {
			break
		}
		r.damage.add(shard{0, v.number})
		height = v.last + 1
	}
	r.forget()
}

// entriesOf reads some pages of a shard or a volume.
func (r *reader) entriesOf(s shard, firstPage, pages int) ([]refEntry, error) {
	object, err := r.openShard(s)
	if err != nil {
		return nil, r.noted(s, err)
	}
	entries, err := readPages(object, firstPage, pages)
	return entries, r.noted(s, err)
}

func (r *reader) openShard(s shard) (*vault.Object, error) {
	if s.Level == 0 {
		v, err := r.volume(s.Number)
		if err != nil {
			return nil, err
		}
		return v.Object, nil
	}
	return r.shards.Get(s, func() (*vault.Object, int, error) {
		const guess = 1 << 10
		object, err := r.vault.Open(s.name(), guess)
		if err != nil {
			return nil, 0, err
		}
		return object, object.Held(), nil
	})
}

// damage is the volumes and shards that are known or thought to be damaged.
type damage struct {
	mutex  sync.Mutex
	shards map[shard]bool
}

// maxDamaged bounds the memory that an emptied bucket takes. The scrub finds the rest later.
const maxDamaged = 1024

func (d *damage) add(shards ...shard) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.shards == nil {
		d.shards = map[shard]bool{}
	}
	for _, s := range shards[:min(len(shards), maxDamaged-len(d.shards))] {
		d.shards[s] = true
	}
}

func (d *damage) remove(s shard) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.shards, s)
}

func (d *damage) count() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.shards)
}

// list puts each after those that it is made from.
func (d *damage) list() []shard {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.SortedFunc(maps.Keys(d.shards), func(a, b shard) int { return cmp.Or(cmp.Compare(a.Level, b.Level), cmp.Compare(a.Number, b.Number)) })
}
