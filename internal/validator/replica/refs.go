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

// Find returns the latest final leaf of the first instruction that used a ref.
// It covers every block up to what Final returned before the call.
func (r *Replica) Find(member uint64, ref string) (Place, bool, error) {
	return r.find(ledger.FirstKey(member, ref), nil)
}

// FindTerms returns the latest final leaf that answers an instruction: its own,
// or that of the one it is a retry of.
func (r *Replica) FindTerms(in *instruction.Instruction) (Place, bool, error) {
	terms := ledger.Terms(in)
	return r.find(ledger.FirstKey(in.Sender(), in.Ref), &terms)
}

func (r *Replica) find(key ledger.RefKey, terms *ledger.TermsHash) (Place, bool, error) {
	final := r.Final().Height
	lookup := func(key ledger.RefKey) (ledger.Ref, bool, error) {
		entry, found, err := r.store.Refs().Lookup(key)
		return ledger.Ref(entry), found && entry.Height <= final, err
	}
	ref, found, err := lookup(key)
	if found && terms != nil && *terms != ref.Terms {
		ref, found, err = lookup(ledger.ReuseKey(key, *terms))
	} else if found {
		var ending ledger.Ref
		var ended bool
		if ending, ended, err = lookup(ledger.EndingKey(key)); ended {
			ref = ending
		}
	}
	if err != nil {
		return Place{}, false, fmt.Errorf("looking up a ref: %w", err)
	}
	return Place{ref.Height, int(ref.Leaf)}, found, nil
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
