package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/refindex"
)

// Place is where a leaf is.
type Place struct {
	Height uint64
	Index  int
	// Open says that the leaf is a step, and that its instruction's ending is yet to come.
	Open bool
}

func placeOf(ref ledger.Ref) Place { return Place{Height: ref.Height, Index: int(ref.Leaf)} }

// FindEver returns the latest final leaf of the instruction that has used a ref, if the ledger remembers it or this is
// an archive. It covers every block up to what Final returned before the call. It never returns the outcome Expired.
// That outcome belongs to one late copy of an instruction, and a copy with a later expiry may still settle.
func (r *Replica) FindEver(member uint64, ref string) (Place, bool, error) {
	return r.finder(true).latest(member, ledger.FirstKey(member, ref))
}

// A Span is the stretch of the chain that a search for a ref has covered. Both ends are times: the Edge of a
// ledger.Mark. Since is 0 if the search went back to the genesis.
type Span struct{ Since, Until int64 }

// Search is like FindEver, but looks among forgotten refs only if forgottenToo is set. It also returns the span that it
// searched, which tells the caller how much "not found" means.
func (r *Replica) Search(member uint64, ref string, forgottenToo bool) (Place, bool, Span, error) {
	f := r.finder(forgottenToo)
	searched := r.spanOf(f)
	place, found, err := f.latest(member, ledger.FirstKey(member, ref))
	return place, found, searched, err
}

// SearchNth is like Search among forgotten refs too, but returns the latest leaf of the ref's nth use, from 1 for the
// oldest that it finds.
func (r *Replica) SearchNth(member uint64, ref string, nth uint32) (Place, bool, Span, error) {
	f := r.finder(true)
	searched := r.spanOf(f)
	leaves, err := f.uses(member, ledger.FirstKey(member, ref))
	// A ref has one use at a time, so the leaves of each are together, with its latest first.
	uses := slices.CompactFunc(leaves, func(a, b ledger.Ref) bool { return a.Terms == b.Terms })
	if uint64(nth) > uint64(len(uses)) {
		return Place{}, false, searched, err
	}
	return f.placeOfUse(uses[len(uses)-int(nth)]), true, searched, nil
}

// spanOf returns the stretch of the chain that a finder covers from now on.
func (r *Replica) spanOf(f finder) Span {
	if f.archived != nil && r.hasArchived(f.view) {
		return Span{0, f.refs.Newest.Edge}
	}
	return Span{f.refs.Forgotten.Edge, f.refs.Newest.Edge}
}

// FindTerms returns the latest final leaf that answers an instruction: its own, or that of the original if the
// instruction is a retry. If the instruction is too old, only an archive is sure to find the leaf.
func (r *Replica) FindTerms(in *instruction.Instruction) (Place, bool, error) {
	return r.finderFor(in).answer(in)
}

// TooOld reports whether the ledger can no longer carry an instruction out, nor say whether it has.
func (r *Replica) TooOld(in *instruction.Instruction) bool {
	return r.view.Load().refs.TooOld(in.Stamp)
}

// IsDoneWith reports whether executing an instruction would do nothing: it has had its outcome, is too old, or its
// signers may not speak for it. Whoever overheard such an instruction can send it again for ever. A key that is not
// known here doesn't count, since the next block may bring it.
func (r *Replica) IsDoneWith(in *instruction.Instruction) bool {
	view := r.view.Load()
	if fault := view.members.Authorise(in); view.refs.TooOld(in.Stamp) || fault != nil && !errors.Is(fault, instruction.ErrUnknownKey) {
		return true
	}
	_, found, _ := r.FindTerms(in) // The error can be ignored: a failing disk soon stops the node.
	return found
}

// A finder looks refs up as of one final block.
type finder struct {
	*view
	log *refindex.Index
	// archived is nil unless forgotten refs are to be searched too.
	archived *refindex.Index
}

func (r *Replica) finder(forgottenToo bool) finder {
	f := finder{view: r.view.Load(), log: r.store.Refs()}
	if forgottenToo {
		f.archived = r.store.ArchivedRefs()
	}
	return f
}

// finderFor returns a finder for an instruction's ref. The archive's index is searched only if the instruction is too
// old, which saves that search for every new instruction.
func (r *Replica) finderFor(in *instruction.Instruction) finder {
	f := r.finder(false)
	if f.refs.TooOld(in.Stamp) {
		f.archived = r.store.ArchivedRefs()
	}
	return f
}

func (f finder) answer(in *instruction.Instruction) (Place, bool, error) {
	key, expired := ledger.FirstKey(in.Sender(), in.Ref), in.Expiry < int64(f.final.Time)
	uses, err := f.uses(in.Sender(), key)
	// Nearly every instruction is new, and this saves hashing its terms and looking for refusals.
	if len(uses) == 0 && !expired {
		return Place{}, false, err
	}
	terms := ledger.Terms(in)
	if at := slices.IndexFunc(uses, func(use ledger.Ref) bool { return use.Terms == terms }); at >= 0 {
		return f.placeOfUse(uses[at]), true, nil
	}
	var refusals []ledger.RefKey
	if expired {
		refusals = append(refusals, ledger.ExpiredKey(key, terms, in.Expiry))
	}
	if len(uses) > 0 {
		refusals = append(refusals, ledger.ReuseKey(key, terms))
	}
	for i := 0; i < len(refusals) && err == nil; i++ {
		var logged []ledger.Ref
		logged, err = f.logged(f.refs.Held(in.Sender(), refusals[i]), refusals[i])
		if len(logged) > 0 {
			return placeOf(logged[0]), true, nil
		}
	}
	return Place{}, false, err
}

func (f finder) latest(member uint64, key ledger.RefKey) (Place, bool, error) {
	uses, err := f.uses(member, key)
	if len(uses) == 0 {
		return Place{}, false, err
	}
	return f.placeOfUse(uses[0]), true, nil
}

func (f finder) placeOfUse(use ledger.Ref) Place {
	return Place{use.Height, int(use.Leaf), f.refs.IsNewestStep(use)}
}

// uses returns the known leaves of the instructions that have used a ref, newest first. A leaf may be there twice.
func (f finder) uses(member uint64, key ledger.RefKey) ([]ledger.Ref, error) {
	uses, err := f.logged(f.refs.Held(member, key), key)
	slices.SortStableFunc(uses, func(a, b ledger.Ref) int { return byPlace(b, a) })
	return uses, err
}

func byPlace(a, b ledger.Ref) int { return placeOf(a).compare(placeOf(b)) }

func (p Place) compare(other Place) int {
	return cmp.Or(cmp.Compare(p.Height, other.Height), cmp.Compare(p.Index, other.Index))
}

// logged appends to refs the entries under a key, from the ref log and, if it is to be searched, the archive's index.
func (f finder) logged(refs []ledger.Ref, key ledger.RefKey) ([]ledger.Ref, error) {
	entries, err := f.log.Lookup(key, f.refs.Forgotten.Refs, f.refs.Newest.Refs)
	if err == nil && f.archived != nil {
		var older []refindex.Entry
		older, err = f.archived.Lookup(key, 0, f.archived.Len())
		entries = append(entries, older...)
	}
	if err != nil {
		return nil, fmt.Errorf("looking up a ref: %w", err)
	}
	for _, entry := range entries {
		if entry.Height <= f.final.Height { // The archive's index can be ahead of a ledger that is being rebuilt.
			refs = append(refs, refOf(entry, 0))
		}
	}
	return refs, nil
}

// Executed returns the block that first uses a ref, if that block has been
// executed but is not final, and is on the fork that the ledger is on.
func (r *Replica) Executed(member uint64, ref string) (chain.Header, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	pending, found := r.ledger.PendingRef(ledger.FirstKey(member, ref))
	final := r.applied[0].block.Height
	// A pending entry can name a final leaf: that is logged again when its ref is tried with other terms.
	if !found || pending.Height <= final {
		return chain.Header{}, false
	}
	return r.applied[pending.Height-final].block.Header, true
}

// history lets the ledger read the part of the ref log that the final block remembers.
type history struct {
	index *refindex.Index
	ledger.Remembered
}

func (h history) LookupAll(keys []ledger.RefKey, found func(int, ledger.Ref)) error {
	return h.index.LookupAll(keys, h.Forgotten.Refs, h.Newest.Refs, func(i int, number uint64, entry refindex.Entry) { found(i, refOf(entry, number)) })
}

func refOf(entry refindex.Entry, number uint64) ledger.Ref {
	return ledger.Ref{Key: entry.Key, Terms: entry.Terms, Height: entry.Height, Leaf: entry.Leaf, Number: number}
}

func entryOf(ref ledger.Ref) refindex.Entry {
	return refindex.Entry{Key: ref.Key, Terms: ref.Terms, Height: ref.Height, Leaf: ref.Leaf}
}
