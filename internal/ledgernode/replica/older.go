package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/histories"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// Older is the history that an archive has left to its bucket. Most of its calls wait for the network, so none is made
// under a lock that newer history needs. If the bucket fails, the error is a gap's.
type Older interface {
	histories.Older
	// Block returns a block that has passed CheckWhole. Expect starts to fetch some, and doesn't wait.
	Block(height uint64) (store.WholeBlock, error)
	Expect(heights ...uint64)
	// Final returns a proven block without its contents.
	Final(height uint64) (chain.FinalBlock, error)
	// IsComing reports whether the bucket is about to be asked for a gap. It never waits.
	IsComing(store.Gap) bool
	// IsWhole reports whether the bucket has been seen to have all that it is relied on for. It never waits.
	IsWhole() bool
	// Places returns where a ref's outcomes may be, newest first. It returns none if it would take too long.
	// searched is the height up to which it has left none out, or 0.
	Places(member uint64, key ledger.RefKey) (_ []Place, searched uint64)
	// MayHaveBooks never waits. OpenBooks fails with store.ErrNotFound if the bucket has no sound file of that day.
	MayHaveBooks(height uint64) bool
	OpenBooks(height uint64) (record.Source, error)
	// DoubtBooks and DoubtHeights say that something which the bucket gave is not what the chain has.
	DoubtBooks(height uint64)
	DoubtHeights(first, last uint64)
}

// reliance is how far Older reaches.
type reliance struct {
	Older
	height uint64
}

// RelyOn says that a bucket has the history up to a height, after which the members' heads are these.
func (r *Replica) RelyOn(older Older, height uint64, heads history.Heads) {
	r.older.Store(&reliance{older, height})
	r.shelves.entries.RelyOn(older, height, heads)
}

// IsInBucket reports whether reading a block would wait for the network. It never waits itself.
func (r *Replica) IsInBucket(height uint64) bool {
	older := r.older.Load()
	return older != nil && r.network.Origin.Height < height && height <= min(older.height, r.store.Offloaded())
}

// HasOffloaded reports whether any block has been left to a bucket.
func (r *Replica) HasOffloaded() bool { return r.store.Offloaded() > 0 }

// FetchFromBucket brings what the bucket has under a ref into the caches, and fails as for a gap unless that is all of it. It asks
// even for a ref that was never used, so that an outage, or a caller that spends its share of lookups, shows nothing of the ref.
func (r *Replica) FetchFromBucket(caller uint64, name refs.Name) error {
	older, offloaded := r.older.Load(), r.store.Offloaded()
	if older == nil {
		return store.ErrMissing
	}
	places, searched := older.Places(caller, name.Key)
	if searched < offloaded {
		return store.ErrMissing
	}
	for _, place := range places {
		if place.Height <= r.network.Origin.Height {
			continue
		} else if _, err := r.ExcerptFor(name.Sender, place.Height, place.Index); store.IsGap(err) {
			return err
		}
	}
	return nil
}

// IsComingFromBucket reports whether it is too soon to ask peers for a gap. It never waits.
func (r *Replica) IsComingFromBucket(gap store.Gap) bool {
	older := r.older.Load()
	return older != nil && older.IsComing(gap)
}

// DoubtsBucket reports whether the node has a bucket that is damaged, or that it has yet to check. It never waits.
func (r *Replica) DoubtsBucket() bool {
	older := r.older.Load()
	return older != nil && !older.IsWhole()
}

// Oldest returns the lowest height whose block the node should be able to give.
func (r *Replica) Oldest() uint64 {
	if r.IsInBucket(r.store.Offloaded()) {
		return r.network.Origin.Height + 1
	}
	return r.store.Oldest()
}

// Offload is store.Store.Offload, for the blocks and all that is made from them.
func (r *Replica) Offload(safe, lacking uint64) error {
	before := r.store.Offloaded()
	if err := r.store.Offload(safe, lacking); err != nil || r.store.Offloaded() == before {
		return err
	}
	return errors.Join(r.shelves.entries.Prune(), r.forgetOffloadedRefs())
}

// orFromBucket returns what the store gave, unless it gave an error for a block that has been left to the bucket.
func orFromBucket[T any](r *Replica, height uint64, stored T, err error, take func(store.WholeBlock) T) (T, error) {
	if !isAbsent(err) || !r.IsInBucket(height) {
		return stored, err
	}
	block, err := r.older.Load().Block(height)
	if err != nil {
		return stored, err
	}
	return take(block), nil
}

// wholeBlock reads a final block from the store or the bucket.
func (r *Replica) wholeBlock(height uint64) (store.WholeBlock, error) {
	listing, batches, err := r.readBlock(height)
	stored := store.WholeBlock{Final: listing.Final, Batches: batches, Outcomes: listing.Outcomes}
	return orFromBucket(r, height, stored, err, func(block store.WholeBlock) store.WholeBlock { return block })
}

// ChosenBatches is store.Store.ChosenBatches, for a block of any age.
func (r *Replica) ChosenBatches(height uint64, first, enough int, wanted func(index int) bool) ([][]byte, error) {
	batches, err := r.store.ChosenBatches(height, first, enough, wanted)
	return orFromBucket(r, height, batches, err, func(block store.WholeBlock) [][]byte { return block.ChosenBatches(first, enough, wanted) })
}

// CheckWhole returns an error unless a block of a height is proven final, and has its own record and its own signed batches.
func CheckWhole(network *chain.Network, height uint64, block store.WholeBlock) error {
	if err := errors.Join(block.Final.Verify(network), CheckOutcomes(block.Final, block.Outcomes)); err != nil {
		return err
	}
	if block.Final.Height != height || !slices.EqualFunc(block.Batches, block.Final.Batches, func(data []byte, digest chain.Hash) bool {
		batch, err := mempool.Decode(data)
		return err == nil && batch.Digest == digest && batch.Signed() != nil
	}) {
		return fmt.Errorf("it is not the block of height %d, with its signed batches", height)
	}
	return nil
}

// SignedOnDisk reads a final block with desks' signatures, and never from the bucket. It fails as SignedBatches does.
func (r *Replica) SignedOnDisk(height uint64) (store.WholeBlock, error) {
	listing, batches, err := r.readBlock(height)
	if err == nil {
		batches, err = r.withSignatures(height, batches)
	}
	return store.WholeBlock{Final: listing.Final, Batches: batches, Outcomes: listing.Outcomes}, err
}

// Contents are what the indexes take from a block.
type Contents struct {
	histories.Block
	// Seed is what the salts are made from, if they are. AppendLeaf appends an outcome as it was hashed.
	Seed       []byte
	AppendLeaf func(out []byte, index int) []byte
	Refs       []ledger.Ref
}

// ContentsOf reads a block's outcomes.
func ContentsOf(block store.WholeBlock) (Contents, error) {
	outcomes, err := decodeOutcomes(block.Final, block.Batches, block.Outcomes)
	if err != nil {
		return Contents{}, err
	}
	summary, _ := splitRecord(block.Outcomes)
	refs := refsIn(outcomes)
	return Contents{outcomes.forCutter(&block.Final.Header, summary.roots.clockBefore, refs), outcomes.seed[:len(instruction.Salt{})], outcomes.AppendLeaf, withCosignerRefs(outcomes, refs)}, nil
}

// InheritedContents is ContentsOf for a height from before a migration.
func (r *Replica) InheritedContents(height uint64) (Contents, error) {
	block, err := r.shelves.inherited.Outcomes.Block(height)
	appendLeaf := func(out []byte, index int) []byte { return append(out, block.Outcomes[index].Leaf...) }
	return Contents{block.ForCutter(), nil, appendLeaf, inheritedRefs(block)}, err
}

// HeadsSecret returns what salts the members' heads after a block that has outcomes.
func HeadsSecret(of store.WholeBlock) chain.Hash {
	summary, _ := splitRecord(of.Outcomes)
	return summary.running
}

// AreHeadsAfter reports whether these are the members' heads after a block, given the secret that salts them.
func AreHeadsAfter(block store.WholeBlock, heads history.Heads, secret chain.Hash) bool {
	summary, _ := splitRecord(block.Outcomes)
	return heads.Tree(secret).Root() == summary.roots.heads
}
