package founding

import (
	"fmt"
	"io"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
)

// Opening is the accounts and positions that a chain starts from. An account that has a holding need not be listed in
// Accounts, unless it is to accept unsolicited bonds.
type Opening struct {
	Accounts []ledger.Account
	Holdings []ledger.Holding
	Units    []ledger.Unit
}

// Encode writes the opening state and returns the hash that genesis needs. It fits the file's quotas to that state.
func (o Opening) Encode(out io.Writer, file *genesis.File) (genesis.Hash, error) {
	members := map[uint64]bool{}
	for _, member := range file.Members {
		members[member.ID] = true
	}
	checkHolder := func(list string, member uint64) error {
		if !members[member] {
			return fmt.Errorf("%s: member: %d is not among the members", list, member)
		} else if slices.Contains(file.Roles.Supervisors, member) {
			return fmt.Errorf("%s: member: %d is a supervisor, and can have no account", list, member)
		}
		return nil
	}
	for _, account := range o.Accounts {
		if err := checkHolder("accounts", account.Member); err != nil {
			return genesis.Hash{}, err
		}
	}
	for _, holding := range o.Holdings {
		if err := checkHolder("holdings", holding.Account.Member); err != nil {
			return genesis.Hash{}, err
		}
	}
	needs := make(chan ledger.Limits, 1)
	go func() { needs <- o.needs() }()
	hash, err := ledger.WriteOpeningWithUnits(out, o.Units, o.Holdings, o.Accounts...)
	if err != nil {
		return hash, fmt.Errorf("holdings: %w", err)
	}
	ledger.FitQuotas(file, <-needs)
	return hash, nil
}

// needs returns the quotas with which every member can double. Others can fill only half of the quota of positions.
func (o Opening) needs() (needed ledger.Limits) {
	accounts, positions, seen := map[uint64]int{}, map[uint64]int{}, make(map[instruction.Account]bool, len(o.Accounts))
	open := func(account instruction.Account) {
		if !seen[account] {
			seen[account] = true
			accounts[account.Member]++
			needed.Accounts = max(needed.Accounts, 2*accounts[account.Member])
		}
	}
	for _, account := range o.Accounts {
		open(account.Account)
	}
	for i, holding := range o.Holdings {
		if i == 0 || holding.Account != o.Holdings[i-1].Account {
			open(holding.Account)
		}
		positions[holding.Account.Member]++
		needed.Positions = max(needed.Positions, 4*positions[holding.Account.Member])
	}
	return needed
}
