package replica

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// The outcomes of the last recentBlocks final blocks are kept ready for receipts. Every other block is empty, so those are
// three that hold transfers. If blocks come quickly, more are kept: those of the last recentTime, up to maxRecentBlocks.
const (
	recentBlocks, maxRecentBlocks = 6, 64
	recentTime                    = 6 * time.Second
)

// view is what readers see between one final block and the next. It never changes.
type view struct {
	final      chain.FinalBlock
	results    chain.Results
	commitment commitment
	// ledger is the one live ledger, which may have moved past this view. So its answers come with their own heights.
	ledger  *ledger.Ledger
	refs    ledger.FinalRefs
	places  *recentRefs
	members *ledger.Membership
	recent  []*Outcomes // the newest last
	// witnesses vouch for the last few checkpoints, oldest first.
	witnesses []witness
	advanced  chan struct{}
}

// keptWitnesses is how many checkpoints' witnesses are remembered. So a checkpoint that reaches the disk up to that
// many checkpoint intervals late can still be offered to peers, and so can the last one before a replay that saves none.
const keptWitnesses = maxOpeningIntervals + 1

// A witness is a final block whose summary names a checkpoint.
type witness struct {
	finality *chain.Finality
	summary  Summary
}

func (r *Replica) publish(final chain.FinalBlock, e *execution) {
	next := &view{final: final, results: e.results, commitment: e.commitment, ledger: r.ledger, refs: r.ledger.FinalRefs(), places: r.places, members: r.ledger.Membership(), advanced: make(chan struct{})}
	if last := r.view.Load(); last != nil {
		next.recent, next.witnesses = last.recent, last.witnesses
		defer close(last.advanced)
	}
	if known, vouched := next.witnesses, e.commitment.vouched; vouched.height > 0 && (len(known) == 0 || known[len(known)-1].summary.vouched != vouched) {
		next.witnesses = append(slices.Clip(known[max(0, len(known)+1-keptWitnesses):]), witness{final.Finality, e.commitment.Summary})
	}
	if e.outcomes != nil {
		kept := min(max(int(2*recentTime/next.members.Succession().Epoch.Parameters.BlockInterval.Duration()), recentBlocks), maxRecentBlocks)
		next.recent = slices.Concat(next.recent[max(0, len(next.recent)+1-kept):], []*Outcomes{e.outcomes})
	}
	r.view.Store(next)
}

// A Preview is the batches of the last block that was executed and was not empty. That block may never become final.
type Preview struct {
	Height  uint64
	Batches []*mempool.Batch
	// Replaced is closed when there is a newer preview.
	Replaced chan struct{}
}

func (r *Replica) publishPreview(height uint64, batches []*mempool.Batch) {
	if len(batches) > 0 {
		close(r.preview.Swap(&Preview{height, batches, make(chan struct{})}).Replaced)
	}
}

// Preview returns the newest preview.
func (r *Replica) Preview() *Preview { return r.preview.Load() }

// Final returns the newest final block.
func (r *Replica) Final() chain.FinalBlock { return r.view.Load().final }

// Results returns the results of the newest final block.
func (r *Replica) Results() chain.Results { return r.view.Load().results }

// Advanced is closed when the final height next rises. To miss nothing, take it
// before reading.
func (r *Replica) Advanced() <-chan struct{} { return r.view.Load().advanced }

// Key returns a version of a member's key, current or not, if it is final.
func (r *Replica) Key(member, version uint64) (instruction.Key, bool) {
	return r.view.Load().members.Key(member, version)
}

// Verifier checks signatures against Key.
func (r *Replica) Verifier() Verifier { return r.verifier }

// Member returns a member as the final ledger has it.
func (r *Replica) Member(id uint64) (ledger.Member, bool) { return r.view.Load().members.Member(id) }

// StandingEnded returns the final height at which a member replaced a version of its key, or was suspended.
func (r *Replica) StandingEnded(member, version uint64) (height uint64, ended bool) {
	return r.view.Load().members.StandingEnded(member, version)
}

// MemberWithBIC returns the member that has a BIC, as the final ledger has it.
func (r *Replica) MemberWithBIC(bic string) (ledger.Member, bool) {
	return r.view.Load().members.MemberWithBIC(bic)
}

// Succession returns the final ledger's epoch, and the change to it that is proposed or running.
func (r *Replica) Succession() *ledger.Succession { return r.view.Load().members.Succession() }

// Governance returns who governs the final ledger, and what is under way.
func (r *Replica) Governance() ledger.Governance { return r.view.Load().members.Governance() }

// SettlementClock returns where the clock stands after the final block.
func (r *Replica) SettlementClock() ledger.Clock { return r.view.Load().members.Clock() }

// Positions returns a member's final positions, by account and then asset, and their height.
func (r *Replica) Positions(member uint64) (uint64, []ledger.Holding) {
	return r.view.Load().ledger.Positions(member)
}

// ListPositions returns one page of a member's final positions.
func (r *Replica) ListPositions(listing ledger.Listing) (ledger.Page[ledger.Holding], error) {
	return r.view.Load().ledger.ListPositions(listing)
}

// Forecast returns one page of a member's cash on the coming days.
func (r *Replica) Forecast(listing ledger.Listing, days int, failure func() error) (ledger.Forecast, error) {
	return r.view.Load().ledger.Forecast(listing, days, failure)
}

// ListOpenTrades returns one page of a member's open trades, oldest first.
func (r *Replica) ListOpenTrades(listing ledger.Listing) (ledger.Page[ledger.OpenTrade], error) {
	return r.view.Load().ledger.ListOpenTrades(listing)
}

// CashAccountOf is the ledger's.
func (r *Replica) CashAccountOf(account instruction.Account) string {
	return r.view.Load().ledger.CashAccountOf(account)
}

// ListHolders lists how much of an asset each member holds.
func (r *Replica) ListHolders(listing ledger.Listing, asset string) (ledger.Page[ledger.Holding], error) {
	return r.view.Load().ledger.ListHolders(listing, asset)
}

// ListFrozen lists the frozen bonds, and the frozen accounts that a reader may see.
func (r *Replica) ListFrozen(listing ledger.Listing, shows func(instruction.Account) bool) (ledger.Page[ledger.Holding], error) {
	return r.view.Load().ledger.ListFrozen(listing, shows)
}

// ListPledged lists what is pledged to a member.
func (r *Replica) ListPledged(listing ledger.Listing) (ledger.Page[ledger.Holding], error) {
	return r.view.Load().ledger.ListPledged(listing)
}
