package replica

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/hashqueue"
)

// The ledger knows that a ref is used, but where its outcome is only while the instruction is open. For the rest a node
// has two shortcuts: the places of recent outcomes in memory, and on an archive an index of all of them on disk. Neither
// decides anything, so either may be incomplete. A desk that gets no receipt from them finds it in its history.

// Place is where a leaf is. The zero value is nowhere.
type Place struct {
	Height uint64
	Index  int
	// Open says that the leaf is a step, and that its instruction's ending is yet to come.
	Open bool
}

func placeOf(ref ledger.Ref) Place { return Place{Height: ref.Height, Index: int(ref.Leaf)} }

func (p Place) compare(other Place) int {
	return cmp.Or(cmp.Compare(p.Height, other.Height), cmp.Compare(p.Index, other.Index))
}

// A Use is what a node knows of a ref, as of a final block.
type Use struct {
	Used bool
	// Place is that of the newest leaf of the instruction that used the ref, or zero if the node can't find it.
	Place
	// Forgotten is, if no use is known, the last height at which there can have been one. It is 0 if there was none.
	Forgotten uint64
}

// FindUse looks a ref up. It covers every block up to what Final returned before the call.
func (r *Replica) FindUse(name refs.Name) Use { return r.findUse(name, true) }

// FindRecentUse is FindUse without asking the bucket. It is for an instruction that is on its way into a block.
func (r *Replica) FindRecentUse(name refs.Name) Use { return r.findUse(name, false) }

func (r *Replica) findUse(name refs.Name, askBucket bool) Use {
	view := r.view.Load()
	index, archived := r.store.ArchivedRefs(), r.archivedHeight() // Read first, so that the search covers at least this much.
	for place := range r.newestLeaves(view, name, askBucket) {
		return Use{Used: true, Place: place}
	}
	switch bar := view.refs.Bar(name); {
	case view.refs.IsUsed(name):
		return Use{Used: true}
	case bar <= archived && len(slices.Collect(r.allPlaces(view, name, false))) == 0 && r.store.Err() == nil && (index == nil || index.Err() == nil):
		return Use{Forgotten: min(bar, r.network.Origin.Height)} // The index begins with this chain.
	default:
		return Use{Forgotten: bar}
	}
}

// FinalRefs returns what the final ledger knows of refs.
func (r *Replica) FinalRefs() ledger.FinalRefs { return r.view.Load().refs }

// newestLeaves yields the place and the body of the newest leaf of each instruction that has used a ref, if it can be
// found. There is more than one only if the sender has signed a false Checked, and then the latest comes first.
func (r *Replica) newestLeaves(view *view, name refs.Name, askBucket bool) iter.Seq2[Place, []byte] {
	return func(yield func(Place, []byte) bool) {
		if view.refs.Check(name, 0) == nil { // Nearly every ref is new, and this spares it the search.
			return
		}
		// A step from before a migration is in no block of this chain.
		body, step := view.refs.Open(name.Key)
		if step.Height > r.network.Origin.Height && !yield(Place{step.Height, int(step.Leaf), true}, body) {
			return
		}
		isFound := step.Height > 0
		for place, leaf := range r.indexedLeaves(view, name, askBucket && step.Height == 0) {
			if isFound = true; !leaf.Outcome.Ended() { // An open instruction is kept under its sender's ref, and this may be a cosigner's.
				key := instruction.KeyOfRef(instruction.NameOf(leaf.Body))
				if body, step := view.refs.Open(key); key != name.Key && bytes.Equal(body, leaf.Body) && !yield(Place{step.Height, int(step.Leaf), true}, body) {
					return
				}
				continue
			}
			if !yield(place, leaf.Body) || r.store.Offloaded() > 0 { // A second use is too rare to ask the bucket for.
				return
			}
		}
		if askBucket && !isFound {
			r.pause.missedRef.Store(new(name.Key))
		}
	}
}

// indexedLeaves yields the first and last leaves under a ref that the shortcuts have and that can be read, newest first.
func (r *Replica) indexedLeaves(view *view, name refs.Name, askBucket bool) iter.Seq2[Place, *ledger.Leaf] {
	return func(yield func(Place, *ledger.Leaf) bool) {
		for place := range r.allPlaces(view, name, askBucket) {
			excerpt, err := r.ExcerptFor(name.Sender, place.Height, place.Index)
			if err != nil {
				continue
			}
			if leaf := excerpt.leaf(place.Index); usesRef(leaf.Body, name) && !yield(place, leaf) {
				return
			}
		}
	}
}

func usesRef(body []byte, name refs.Name) bool {
	sender, ref := instruction.NameOf(body)
	return sender == name.Sender && ref == name.Ref ||
		slices.ContainsFunc(instruction.CosignersWithRefs(body), func(s instruction.Signature) bool { return s.Member == name.Sender && s.Ref == name.Ref })
}

// allPlaces yields a ref's places, newest first: those in memory, then those in an archive's index, and then those in its
// bucket. Each is asked only if the caller wants more, so a retry of a recent instruction waits for no disk.
func (r *Replica) allPlaces(view *view, name refs.Name, askBucket bool) iter.Seq[Place] {
	return func(yield func(Place) bool) {
		var seen []Place
		yieldOlder := func(places []Place) bool {
			slices.SortFunc(places, func(a, b Place) int { return b.compare(a) })
			for _, place := range places {
				if place.Height <= view.final.Height && !slices.Contains(seen, place) { // An index can be ahead of the view.
					if seen = append(seen, place); !yield(place) {
						return false
					}
				}
			}
			return true
		}
		if !yieldOlder(placesOf(view.places.Find(name.Key))) || !yieldOlder(r.archivedPlaces(name.Key)) {
			return
		}
		if older := r.older.Load(); askBucket && older != nil && r.store.Offloaded() > 0 && view.refs.Check(name, 0) != nil {
			places, _ := older.Places(name.Sender, name.Key)
			yieldOlder(slices.Clone(places))
		}
	}
}

func placesOf(refs []ledger.Ref) (places []Place) {
	for _, ref := range refs {
		places = append(places, placeOf(ref))
	}
	return places
}

func (r *Replica) archivedPlaces(key ledger.RefKey) (found []Place) {
	if index := r.store.ArchivedRefs(); index != nil {
		entries, _ := index.Lookup(key, index.First(), index.Len()) // The index keeps the error.
		for _, entry := range entries {
			found = append(found, placeOf(refOf(entry)))
		}
	}
	return found
}

// refsIn returns what the ledger gave as Effects.Refs when it executed a block.
func refsIn(outcomes *Outcomes) (found []ledger.Ref) {
	if outcomes.refs != nil {
		return outcomes.refs
	}
	found = make([]ledger.Ref, 0, outcomes.Len())
	hashes, digests := hashqueue.New(), new([64]hashqueue.Digest)
	defer hashes.Close()
	for index := 0; index < outcomes.Len(); {
		first := len(found)
		for ; index < outcomes.Len() && len(found)-first < len(digests); index++ {
			if leaf := outcomes.leaf(index); leaf.IsFirstOrLast() {
				sender, ref := instruction.NameOf(leaf.Body)
				instruction.QueueKeyOfRef(hashes, &digests[len(found)-first], sender, ref)
				found = append(found, ledger.Ref{Height: outcomes.Final.Height, Leaf: uint32(index)})
			}
		}
		hashes.Flush()
		for i := range found[first:] {
			found[first+i].Key = instruction.RefKey(digests[i][:])
		}
	}
	return found
}

// indexedRefs returns all the refs by which a block's leaves are to be found, in the leaves' order.
func indexedRefs(outcomes *Outcomes) []ledger.Ref {
	if outcomes.lacksCosignerRefs {
		return refsIn(outcomes)
	}
	return withCosignerRefs(outcomes, refsIn(outcomes))
}

// withCosignerRefs adds to each sender's ref those of its cosigners. Nearly every block has none, and then it copies nothing.
func withCosignerRefs(outcomes *Outcomes, senders []ledger.Ref) []ledger.Ref {
	var all []ledger.Ref
	copied := 0
	for i, ref := range senders {
		for _, cosigner := range instruction.CosignersWithRefs(outcomes.leaf(int(ref.Leaf)).Body) {
			ref.Key = instruction.KeyOfRef(cosigner.Member, cosigner.Ref)
			all, copied = append(append(all, senders[copied:i+1]...), ref), i+1
		}
	}
	if all == nil {
		return senders
	}
	return append(all, senders[copied:]...)
}

// Executed returns the block that uses a ref, if that block has been
// executed but is not final, and is on the fork that the ledger is on.
func (r *Replica) Executed(name refs.Name) (chain.Header, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	height, found := r.ledger.PendingUse(name)
	if !found {
		return chain.Header{}, false
	}
	return r.applied[height-r.applied[0].block.Height].block.Header, true
}
