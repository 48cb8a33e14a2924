// Package nonces gets the nonces of validators that have just started into a block, which lets those validators vote
// again (see consensus/admission.go).
//
// A leaf gives its nonce to its uplinks. Once in each block interval, a relay lists the nonces that are waiting, its
// own among them, and sends the list's digest to those who may propose. Proposers put the digests into their blocks. So
// 1,600 validators that return together add one hash for each relay to a block, and no backlog of transfers can hold
// them up.
//
// A faulty proposer could leave the digests out, and so keep validators from voting. So a relay refuses the second
// block in a row that lacks its own digest. A relay that has just restarted may not vote yet, so it can't refuse. If
// its digest is left out, it sends its nonce to the other relays, which put the nonce in their own lists and can
// refuse on its behalf.
//
// An observer's nonce has a digest to itself, so the observer finds it in the block with no list. A relay announces one
// for each block, beside its list, so neither kind can crowd out the other.
package nonces

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// maxLists is how many of its own lists of nonces a relay watches the chain for.
	maxLists = 4
	// MaxListed bounds the validators in one list of nonces, since each of them is sent the whole list. A validator
	// that doesn't fit has other uplinks, or waits for the next block.
	MaxListed = 256
	// lifetime is the number of heights for which proposers keep offering a digest.
	lifetime = 2
	// maxObservers bounds the observers whose nonces wait at a relay. One that doesn't fit is offered again.
	maxObservers = 64
)

// A Digest stands for a list of nonces, and asks for a place in the block of a height.
type Digest struct {
	Height uint64
	Digest chain.Hash
	// OfObserver is set if it is of one observer's nonce.
	OfObserver bool
}

// A List is some nonces whose digest has been sent out. The first is the relay's own, and the rest are those of Owners.
type List struct {
	Nonces []chain.Nonce
	Owners []stake.Index
	digest chain.Hash
}

// A Book is what one relay knows of nonces and digests.
type Book struct {
	self stake.Index
	// waiting has the nonces that others have given this relay.
	waiting map[stake.Index]chain.Nonce
	// readmittedAt is the last height at which each validator was readmitted here.
	readmittedAt map[stake.Index]uint64
	lists        []List
	// digests has the last digest that each relay sent, and observerDigests the last for an observer.
	digests, observerDigests map[stake.Index]Digest
	// observers are the nonces of this relay's observers, oldest first.
	observers []link.ObserverNonce
}

// NewBook returns a relay's empty book.
func NewBook(self stake.Index) *Book {
	return &Book{
		self: self, waiting: map[stake.Index]chain.Nonce{}, readmittedAt: map[stake.Index]uint64{},
		digests: map[stake.Index]Digest{}, observerDigests: map[stake.Index]Digest{},
	}
}

// Add keeps a validator's nonce for the next list.
func (b *Book) Add(owner stake.Index, nonce chain.Nonce) { b.waiting[owner] = nonce }

// Remove undoes Add.
func (b *Book) Remove(owner stake.Index) { delete(b.waiting, owner) }

// IsEmpty reports whether no other validator's nonce is waiting.
func (b *Book) IsEmpty() bool { return len(b.waiting) == 0 }

// Attempts counts the lists that have been made since a block last had one, up to a few.
func (b *Book) Attempts() int { return len(b.lists) }

// HasListed reports whether the last list was made for a height.
func (b *Book) HasListed(height uint64) bool { return b.digests[b.self].Height == height }

// List lists the relay's own nonce and those that are waiting, in the given order. But validators that were readmitted
// here most recently go last. Otherwise faulty leaves could ask again and again, and crowd the others out.
func (b *Book) List(height uint64, own chain.Nonce, order func(a, b stake.Index) int) Digest {
	owners := slices.SortedFunc(maps.Keys(b.waiting), func(one, other stake.Index) int {
		return cmp.Or(cmp.Compare(b.readmittedAt[one], b.readmittedAt[other]), order(one, other))
	})
	added := List{Nonces: []chain.Nonce{own}, Owners: owners[:min(len(owners), MaxListed)]}
	for _, owner := range added.Owners {
		added.Nonces = append(added.Nonces, b.waiting[owner])
	}
	added.digest = chain.NoncesHash(added.Nonces)
	b.lists = append(b.lists[max(0, len(b.lists)+1-maxLists):], added)
	b.digests[b.self] = Digest{Height: height, Digest: added.digest}
	return b.digests[b.self]
}

// AddObserver takes one nonce at a time for each member, so no member can keep another's observer waiting for long.
func (b *Book) AddObserver(added link.ObserverNonce) {
	if len(b.observers) < maxObservers && !slices.ContainsFunc(b.observers, func(o link.ObserverNonce) bool { return o.Member == added.Member }) {
		b.observers = append(b.observers, added)
	}
}

// NextObserver returns the digest of the observer whose turn it is, once in a pair of heights.
func (b *Book) NextObserver(height uint64) (_ Digest, due bool) {
	if len(b.observers) == 0 || b.observerDigests[b.self].Height|1 == height|1 {
		return Digest{}, false
	}
	announced := Digest{height, chain.NoncesHash([]chain.Nonce{b.observers[0].Nonce}), true}
	b.observers, b.observerDigests[b.self] = b.observers[1:], announced
	return announced, true
}

// Note takes another relay's digest.
func (b *Book) Note(from stake.Index, sent Digest) {
	if sent.OfObserver {
		b.observerDigests[from] = sent
	} else {
		b.digests[from] = sent
	}
}

// For returns the digests of these relays that belong in the block of a height.
func (b *Book) For(height uint64, relays []stake.Index) (digests []chain.Hash) {
	for _, byRelay := range []map[stake.Index]Digest{b.digests, b.observerDigests} {
		for _, relay := range relays {
			if sent, has := byRelay[relay]; has && sent.Height <= height && sent.Height+lifetime >= height {
				digests = append(digests, sent.Digest)
			}
		}
	}
	return digests[:min(len(digests), chain.MaxBlockNonces)]
}

// IsOmittedBy reports whether a candidate has none of this relay's digests, although this is at least the second that
// has been waiting. Other relays' digests don't count, since this relay can't know that the proposer was sent those.
func (b *Book) IsOmittedBy(candidate *chain.Block) bool {
	return len(b.lists) > 1 && b.HasListed(candidate.Height) && b.find(candidate) < 0
}

func (b *Book) find(block *chain.Block) int {
	return slices.IndexFunc(b.lists, func(list List) bool { return slices.Contains(block.Nonces, list.digest) })
}

// Take returns the list whose digest is in a ratified block. Its nonces then wait no more. If an owner's proof is lost,
// or is for an earlier start, it asks again.
func (b *Book) Take(ratified *chain.Block) (_ List, found bool) {
	place := b.find(ratified)
	if place < 0 {
		return List{}, false
	}
	included := b.lists[place]
	b.lists = b.lists[place+1:]
	for _, owner := range included.Owners {
		b.readmittedAt[owner] = ratified.Height
		b.Remove(owner)
	}
	return included, true
}
