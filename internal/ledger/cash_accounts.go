package ledger

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// CashAccountOf returns the account in which another pays and is paid after the final block, or "" if that is not open.
func (l *Ledger) CashAccountOf(account instruction.Account) string {
	at, _, _ := l.resume(nil)
	defer l.finish(at, nil)
	names, number, isOpen := l.accountsAt(at, account.Member, account.ID)
	if !isOpen {
		return ""
	}
	member, _ := at.Members.Index(account.Member)
	party := state.Party{Member: member, Account: number}
	return names.ID(state.CashAccount(at.CashAccounts.Get([1]uint64{party.Word()})).For(party).Account)
}
