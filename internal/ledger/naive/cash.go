package naive

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// This file is docs/specification/cash.md.

// cashAccounts are those of an instruction's From and To.
type cashAccounts [2]instruction.Account

func (n *Ledger) cashAccountOf(account instruction.Account) instruction.Account {
	return cmp.Or(n.sharedCash[account], account)
}

func (n *Ledger) cashAccountsOf(in instruction.Instruction) cashAccounts {
	if slices.Contains([]instruction.Kind{instruction.DVP, instruction.Deliver, instruction.Receive, instruction.Claim}, in.Kind) {
		return cashAccounts{n.cashAccountOf(in.From), n.cashAccountOf(in.To)}
	}
	return cashAccounts{in.From, in.To}
}

// nameIn has an outcome that moves cash name the accounts that are not the instruction's own.
func (c cashAccounts) nameIn(progress *instruction.Progress, in *instruction.Instruction) {
	if progress.Moved.Amount > 0 && c[0] != in.From {
		progress.FromCash = c[0].ID
	}
	if progress.Moved.Amount > 0 && c[1] != in.To {
		progress.ToCash = c[1].ID
	}
}

// settlePlain tries an instruction once.
func (n *Ledger) settlePlain(in instruction.Instruction) instruction.Outcome {
	cash := n.cashAccountsOf(in)
	outcome := n.settle(in, cash)
	if outcome == instruction.Settled && in.Kind.IsTrade() {
		n.settled[sending{nameOf(in), userOf(in)}] = n.now
	}
	if outcome != instruction.Settled || cash == (cashAccounts{in.From, in.To}) {
		return outcome
	}
	moved := instruction.Movement{Quantity: in.Quantity, Amount: in.Amount}
	progress := instruction.Progress{Moved: moved, Total: moved}
	cash.nameIn(&progress, &in)
	n.Leaves = append(n.Leaves, Leaf{string(in.AppendBody(nil)), outcome, progress})
	return reported
}

func (n *Ledger) isAgentOf(in instruction.Instruction) bool {
	return n.owners[in.Currency] == in.To.Member && slices.Contains(n.roles.CashAgents, in.To.Member)
}

// withdraw follows the check of both members.
func (n *Ledger) withdraw(in instruction.Instruction) instruction.Outcome {
	switch {
	case !n.isOpen(in.From):
		return instruction.UnknownAccount
	case !n.isRegistered(in.Currency):
		return instruction.UnknownCurrency
	case !n.isAgentOf(in):
		return instruction.NotPermitted
	case n.openIfNew(in) != 0:
		return instruction.LimitReached
	case in.Kind == instruction.AskWithdrawal:
		return n.settlePlain(in)
	case n.isNamedByALink(nameOf(in)):
		return instruction.LinksContradict
	}
	t, _ := n.tradeOf(in, links{})
	if !n.fits(t, false, n.limits.Open, n.limits.Unagreed) {
		return instruction.TooManyOpen
	}
	t.step, t.rolledTo = instruction.Standing, n.nextSweepDay(t)
	n.trades = append(n.trades, t)
	n.step(t, t.step)
	return reported
}

func (t *trade) isSweep() bool { return t.terms().Kind == instruction.Sweep }

func (n *Ledger) nextSweepDay(t *trade) instruction.Date {
	calendar := n.hours()
	from := max(n.now, t.due)
	day := calendar.DateAt(from)
	for !calendar.IsBusinessDay(day) || calendar.Start(day) <= n.now && calendar.CutOff(day, true) <= from {
		day++
	}
	return day
}

func (n *Ledger) sweepCash(t *trade) {
	request := *t.terms()
	held := n.positions[position{request.From, request.Currency}]
	request.Amount, t.rolledTo = min(held-min(held, request.Amount), 1e18-1), n.nextSweepDay(t)
	switch moved := (instruction.Movement{Amount: request.Amount}); {
	case !n.isAgentOf(request):
		n.step(t, instruction.NotPermitted)
	case t.progress.Held != 0 || t.due > n.now || n.isOnHoliday(n.now) || n.suspended(t) || request.Amount == 0:
	case n.settle(request, t.cash) == instruction.Settled:
		n.Leaves = append(n.Leaves, Leaf{string(t.terms().AppendBody(nil)), instruction.Swept, instruction.Progress{Moved: moved, Total: moved}})
	}
}

func (n *Ledger) total(in instruction.Instruction) instruction.Outcome {
	supply, isBond := n.supplyOf(in.Asset), len(in.Asset) > 3
	switch {
	case !n.isRegistered(in.Asset) && isBond:
		return instruction.UnknownBond
	case !n.isRegistered(in.Asset):
		return instruction.UnknownCurrency
	case n.owners[in.Asset] != in.By && !n.supervises(in.By):
		return instruction.NotPermitted
	case !supply.IsInt64():
		return instruction.Overflow
	}
	total := instruction.Movement{Amount: supply.Uint64()}
	if isBond {
		total = instruction.Movement{Quantity: supply.Uint64()}
	}
	n.Leaves = append(n.Leaves, Leaf{string(in.AppendBody(nil)), instruction.Settled, instruction.Progress{Total: total}})
	n.giveNotice(in, false)
	return reported
}
