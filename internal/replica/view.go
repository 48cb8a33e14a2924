package replica

import (
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/chain"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
)

// recentBlocks is how many final blocks' outcomes are kept ready for receipts.
const recentBlocks = 3

// view is what readers see between one final block and the next. It never changes.
type view struct {
	final      chain.FinalBlock
	results    chain.Results
	commitment commitment
	ledger     *ledger.Ledger
	recent     [recentBlocks]*Outcomes
	advanced   chan struct{}
}

func (r *Replica) publish(final chain.FinalBlock, e *execution) {
	next := &view{final: final, results: e.results, commitment: e.commitment, ledger: r.ledger, advanced: make(chan struct{})}
	if last := r.view.Load(); last != nil {
		next.recent = last.recent
		defer close(last.advanced)
	}
	next.recent[final.Height%recentBlocks] = e.outcomes
	r.view.Store(next)
}

// Final returns the newest final block.
func (r *Replica) Final() chain.FinalBlock { return r.view.Load().final }

// Results returns the results of the newest final block.
func (r *Replica) Results() chain.Results { return r.view.Load().results }

// Advanced is closed when the final height next rises. To miss nothing, take it
// before reading.
func (r *Replica) Advanced() <-chan struct{} { return r.view.Load().advanced }

// Key returns a version of a member's key, current or not, if it is final.
func (r *Replica) Key(member, version uint64) (instruction.Key, bool) {
	return r.view.Load().ledger.Key(member, version)
}

// Verifier checks signatures against Key.
func (r *Replica) Verifier() *instruction.Verifier { return r.verifier }

// Member returns a member's final standing.
func (r *Replica) Member(id uint64) (ledger.Member, bool) { return r.view.Load().ledger.Member(id) }

// Positions returns a member's final positions, by account and then asset, and their height.
func (r *Replica) Positions(member uint64) (uint64, []ledger.Holding) {
	return r.view.Load().ledger.Positions(member)
}

// Unmatched returns the instructions that a member has waiting or is asked to
// match, oldest first, and the final height as of which that is so.
func (r *Replica) Unmatched(member uint64) (uint64, [][]byte) {
	return r.view.Load().ledger.Unmatched(member)
}

// Check is a node's door: it gives nil for each instruction that may go into a
// block, and otherwise an error that wraps an *instruction.FieldError. Expired
// instructions and retries pass, so that they get their answer. The signatures of
// those vouched for are not checked again.
func (r *Replica) Check(encoded [][]byte, vouched []bool) []error {
	verdicts := make([]error, len(encoded))
	plausible := make([][]byte, 0, len(encoded))
	var in instruction.Instruction
	for i, data := range encoded {
		if verdicts[i] = in.Parse(data); verdicts[i] == nil {
			verdicts[i] = r.checkParties(&in)
		}
		if verdicts[i] == nil && !vouched[i] {
			plausible = append(plausible, data)
		}
	}
	signatures := r.verifier.VerifyEach(plausible)
	for i := range verdicts {
		if verdicts[i] == nil && !vouched[i] {
			verdicts[i], signatures = signatures[0], signatures[1:]
		}
	}
	return verdicts
}

// checkParties lets a retry through even if its signers have since lost their
// standing: a rejection would suggest that the first one never settled.
func (r *Replica) checkParties(in *instruction.Instruction) error {
	objection := r.view.Load().ledger.CheckParties(in)
	if objection == nil || errors.Is(objection, instruction.ErrUnknownKey) {
		return objection
	}
	if _, answered, err := r.FindTerms(in); answered || err != nil {
		return nil
	}
	return objection
}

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
	return Place{ref.Height, int(ref.Position)}, found, nil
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
