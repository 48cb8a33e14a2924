package replica

import (
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledger"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/refindex"
)

// Place is where a leaf is.
type Place struct {
	Height uint64
	Index  int
}

// Find returns the latest final leaf of the instruction that used a ref. It
// covers every block up to what Final returned before the call. It never returns
// an expired copy's leaf, which the caller could mistake for the end of a later copy.
func (r *Replica) Find(member uint64, ref string) (Place, bool, error) {
	key := ledger.FirstKey(member, ref)
	return r.findAny(r.Final().Height, ledger.EndingKey(key), key)
}

// FindTerms returns the latest final leaf that answers an instruction: its own,
// or that of the one it is a retry of.
func (r *Replica) FindTerms(in *instruction.Instruction) (Place, bool, error) {
	final, key, terms := r.Final(), ledger.FirstKey(in.Sender(), in.Ref), ledger.Terms(in)
	first, used, err := r.store.Refs().Lookup(key)
	used = used && first.Height <= final.Height
	switch {
	case err != nil:
		return Place{}, false, fmt.Errorf("looking up a ref: %w", err)
	case used && first.Terms == terms:
		return r.findAny(final.Height, ledger.EndingKey(key), key)
	case used:
		return r.findAny(final.Height, ledger.ExpiredKey(key, terms, in.Expiry), ledger.ReuseKey(key, terms))
	case in.Expiry < int64(final.Time):
		return r.findAny(final.Height, ledger.ExpiredKey(key, terms, in.Expiry))
	}
	return Place{}, false, nil
}

// findAny returns the leaf of the first of the keys that has one at a final height.
func (r *Replica) findAny(final uint64, keys ...ledger.RefKey) (Place, bool, error) {
	for _, key := range keys {
		entry, found, err := r.store.Refs().Lookup(key)
		if err != nil {
			return Place{}, false, fmt.Errorf("looking up a ref: %w", err)
		}
		if found && entry.Height <= final {
			return Place{entry.Height, int(entry.Leaf)}, true, nil
		}
	}
	return Place{}, false, nil
}

// Executed returns the block that first uses a ref, if that block has been
// executed but is not final, and is on the fork that the ledger is on.
func (r *Replica) Executed(member uint64, ref string) (chain.Header, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	pending, found := r.ledger.PendingRef(ledger.FirstKey(member, ref))
	if !found {
		return chain.Header{}, false
	}
	return r.applied[pending.Height-r.applied[0].block.Height].block.Header, true
}

// history lets the ledger read the ref index.
type history struct{ index *refindex.Index }

func (h history) LookupAll(keys []ledger.RefKey, found func(int, ledger.Ref)) error {
	return h.index.LookupAll(keys, func(i int, entry refindex.Entry) { found(i, ledger.Ref(entry)) })
}
