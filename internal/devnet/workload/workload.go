// Package workload reads and writes what a test network is founded on and then plays:
// a stake table, opening positions, timed transfers and timed faults.
//
// The file formats are a public interface, described in docs/specification/workloads.md. Reading
// is strict about what cannot be played and lenient about the rest: a transfer
// that no ledger would accept is still a row, to be rejected by the admission check.
package workload

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// Workload is everything that a run plays.
type Workload struct {
	Validators []Validator
	Holdings   []Holding
	Transfers  []Transfer
	Faults     []Fault
}

// Validator is one row of stake.csv. Its number is its place in the list.
type Validator struct {
	Stake  uint64
	Region string
}

// Account names one of a member's accounts.
type Account struct {
	Member uint64
	Number uint64
}

// OnLedger returns the account as the ledger knows it: its identifier is its number in decimal.
func (a Account) OnLedger() instruction.Account {
	return instruction.Account{Member: a.Member, ID: strconv.FormatUint(a.Number, 10)}
}

// AccountOf is the inverse of OnLedger. It fails for an account that no workload could name.
func AccountOf(account instruction.Account) (named Account, ok bool) {
	number, _ := strconv.ParseUint(account.ID, 10, 64)
	named = Account{account.Member, number}
	return named, named.OnLedger() == account
}

// Holding is an opening position. Its asset is an ISIN or a currency.
type Holding struct {
	Account  Account
	Asset    string
	Quantity uint64
}

// Kind says what a transfer moves, and who instructs it.
type Kind string

const (
	// FOP is free of payment, and DVP a delivery versus payment that both members sign.
	FOP Kind = "FOP"
	DVP Kind = "DVP"
	// Pay moves cash alone, from From to To.
	Pay Kind = "PAY"
	// Matched is a delivery versus payment that each side instructs by itself.
	Matched Kind = "MATCHED"
)

// OutOfRange stands for a quantity or amount that is negative or does not fit
// in 64 bits. Like the number it replaces, it is rejected by the admission check.
const OutOfRange = math.MaxUint64

// Transfer is one row of transfers.csv.
type Transfer struct {
	At  Millis
	Ref string
	Terms
	// Expected is the ending that the workload has made certain for the row, or 0 if it doesn't say.
	Expected instruction.Outcome
	// Behind, if not zero, has the row follow the one that is so many lines before it: it is sent only once that row has
	// its answer.
	Behind int
}

// Terms is what a transfer asks for. Two rows with one sender, one ref and
// equal terms are the same instruction, sent twice.
type Terms struct {
	Kind     Kind
	From, To Account
	ISIN     string
	Quantity uint64
	Currency string
	Amount   uint64
	// Due is the time before which the transfer is not to settle. If it is short of securities or cash, it waits until
	// GiveUp. Zero means no such time.
	Due, GiveUp Millis
	Priority    instruction.Priority
	// ClosingAmount, if not zero, makes the row a repo. It opens at once, and at Due the bonds go back for this amount.
	ClosingAmount uint64
}

// Scheduled reports whether the row is told to wait, for its time or for what it lacks.
func (t *Terms) Scheduled() bool { return t.Due != 0 || t.GiveUp != 0 }

// Waits reports whether the row, if it is short when it falls due, waits for what it lacks. It does if GiveUp is later
// than Due.
func (t *Terms) Waits() bool { return t.GiveUp > t.Due }

// MayStayOpen reports whether the row's instruction can have steps before its ending.
func (t *Terms) MayStayOpen() bool {
	return t.Scheduled() || t.Kind == Matched || t.Priority != instruction.Normal
}

// WaitsUntil returns the time up to which the row may go without an ending because it was told to.
func (t *Transfer) WaitsUntil() Millis { return max(t.At, t.Due, t.GiveUp) }

// Millis is a time on the workload's clock, or a span of it, in milliseconds.
type Millis int64

// MillisOf rounds a duration down to whole milliseconds.
func MillisOf(duration time.Duration) Millis { return Millis(duration.Milliseconds()) }

// Duration converts to the standard unit.
func (m Millis) Duration() time.Duration { return time.Duration(m) * time.Millisecond }

// Members returns every member that the workload names, in ascending order.
func (w *Workload) Members() []uint64 {
	named := map[uint64]bool{}
	for _, holding := range w.Holdings {
		named[holding.Account.Member] = true
	}
	for _, transfer := range w.Transfers {
		named[transfer.From.Member], named[transfer.To.Member] = true, true
	}
	for _, fault := range w.Faults {
		for _, member := range fault.Members {
			named[member] = true
		}
	}
	return slices.Sorted(maps.Keys(named))
}

// UnheldAssets returns the valid bonds and currencies that rows name and no holding does, in order.
func (w *Workload) UnheldAssets() []string {
	unheld := map[string]bool{}
	for i := range w.Transfers {
		unheld[w.Transfers[i].ISIN], unheld[w.Transfers[i].Currency] = true, true
	}
	for i := range w.Holdings {
		delete(unheld, w.Holdings[i].Asset)
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(unheld)), func(asset string) bool { return instruction.CheckAsset(asset) != nil })
}

// Accounts returns every account that the workload names, once each.
func (w *Workload) Accounts() []Account {
	numbers := map[uint64][]uint64{}
	name := func(account Account) { numbers[account.Member] = append(numbers[account.Member], account.Number) }
	for i, holding := range w.Holdings {
		if i == 0 || holding.Account != w.Holdings[i-1].Account {
			name(holding.Account)
		}
	}
	for _, transfer := range w.Transfers {
		name(transfer.From)
		name(transfer.To)
	}
	var accounts []Account
	for _, member := range slices.Sorted(maps.Keys(numbers)) {
		slices.Sort(numbers[member])
		for _, number := range slices.Compact(numbers[member]) {
			accounts = append(accounts, Account{member, number})
		}
	}
	return accounts
}

// Regions returns the regions in the order in which they are first named.
func (w *Workload) Regions() []string {
	var regions []string
	for _, validator := range w.Validators {
		if !slices.Contains(regions, validator.Region) {
			regions = append(regions, validator.Region)
		}
	}
	return regions
}

// Stakes returns each validator's stake.
func (w *Workload) Stakes() []uint64 {
	stakes := make([]uint64, len(w.Validators))
	for index, validator := range w.Validators {
		stakes[index] = validator.Stake
	}
	return stakes
}

// LastRow returns the time of the latest transfer.
func (w *Workload) LastRow() Millis {
	var last Millis
	for _, transfer := range w.Transfers {
		last = max(last, transfer.At)
	}
	return last
}

// Grace is how long a run goes on after its LastEnding. Later answers don't count.
const Grace Millis = 30_000

// longestPatience is for how long after its last row a run waits for the rows that are told to wait.
const longestPatience Millis = 10 * 60_000

// LastEnding returns the time by which every row should have been tried for the last time, with any night's
// allowance. It ignores times that are over longestPatience after the last row, since no run waits that long.
func (w *Workload) LastEnding() Millis {
	last := w.LastRow()
	horizon, nights := last+longestPatience, w.Nights()
	for row := range w.Transfers {
		transfer := &w.Transfers[row]
		for _, at := range [...]Millis{transfer.At, transfer.Due, transfer.GiveUp} {
			if at <= horizon && transfer.Scheduled() {
				last = max(last, at+nights.Allowance(at))
			}
		}
	}
	return last
}
