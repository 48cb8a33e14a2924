package iso20022

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// NotifyCash returns a camt.054 for each of some postings that is of cash.
func (d *Desk) NotifyCash(postings []Posting, source *Message) (replies []Reply) {
	for _, p := range postings {
		if p.IsCash() {
			notification := group("Ntfctn", leaf("Id", p.ID), d.cashAccount(holding{p.Account, p.Asset}), d.cashEntry(p))
			replies = append(replies, Reply{Kind: CashNotification, cause: source, body: list(notification)})
		}
	}
	return replies
}

// CashStatements returns a camt.053 for each currency that an account has held or moved in a period.
func (d *Desk) CashStatements(period *Period) []Reply { return writeAll(d.PlanCashStatements(period)) }

// PlanCashStatements is CashStatements for a caller that writes a few at a time.
func (d *Desk) PlanCashStatements(period *Period) (plan []Planned) {
	closing, entries := period.closingBalances(isCurrency), map[holding][]Posting{}
	for _, p := range period.Postings {
		if book := (holding{p.Account, p.Asset}); p.IsCash() {
			entries[book] = append(entries[book], p)
			closing[book] += 0 // An account that was emptied has a statement too.
		}
	}
	for _, book := range slices.SortedFunc(maps.Keys(closing), func(a, b holding) int {
		return cmp.Or(cmp.Compare(a.account, b.account), cmp.Compare(a.asset, b.asset))
	}) {
		plan = append(plan, func() []Reply { return d.cashStatement(period, book, entries[book], closing[book]) })
	}
	return plan
}

// cashStatement works the opening balance back from the closing one. Where a page breaks off, its balance is intermediate.
func (d *Desk) cashStatement(period *Period, book holding, postings []Posting, closing int64) (replies []Reply) {
	running, all := closing, pages(postings)
	for _, p := range postings {
		running -= p.Quantity
	}
	balance := func(code string, isIntermediate bool) (parts []*element) {
		name := leaf("CdOrPrtry/Cd", code)
		if running > instruction.MaxQuantity { // An amount has 18 digits. No part may be mistaken for the whole.
			name = leaf("CdOrPrtry/Prtry", code+" PART")
		}
		for left := running; parts == nil || left > 0; left -= instruction.MaxQuantity {
			parts = append(parts, group("Bal", join(list(group("Tp", name, when(isIntermediate, leaf("SubTp/Cd", "INTM")))),
				signedCash(book.asset, min(left, instruction.MaxQuantity)), list(leaf("Dt/Dt", d.dateAt(period.To).String())))...))
		}
		return parts
	}
	for index, page := range all {
		if period.skips(len(page)) {
			for _, p := range page {
				running += p.Quantity
			}
			continue
		}
		opening, isLast := balance("OPBD", index > 0), index+1 == len(all)
		var entries []*element
		for _, p := range page {
			entries, running = append(entries, d.cashEntry(p)), running+p.Quantity
		}
		replies = append(replies, Reply{Kind: CashStatement, cause: new(Message), body: list(group("Stmt", join(list(
			leaf("Id", period.ID), group("StmtPgntn", leaf("PgNb", strconv.Itoa(index+1)), leaf("LastPgInd", strconv.FormatBool(isLast))),
			group("FrToDt", leaf("FrDtTm", dateTime(time.UnixMilli(period.From))), leaf("ToDtTm", dateTime(time.UnixMilli(period.To)))),
			d.cashAccount(book)), opening, balance("CLBD", !isLast), entries)...))})
	}
	return replies
}

// maxCashAccountID is a character less than an account's identifier may have.
const maxCashAccountID = 34

func (d *Desk) cashAccount(book holding) *element {
	fits := len(book.account) <= maxCashAccountID
	owner := cmp.Or(leaf("AnyBIC", d.Owner.BIC), group("Othr", leaf("Id", d.Owner.number()), leaf("Issr", memberScheme)))
	return group("Acct", when(fits, leaf("Id/Othr/Id", book.account)), leaf("Ccy", book.asset), when(!fits, leaf("Nm", book.account)),
		group("Ownr/Id/OrgId", owner), leaf("Svcr/FinInstnId/BICFI", d.Network.BIC))
}

func signedCash(currency string, amount int64) []*element {
	size := &element{name: "Amt", currency: currency, text: instruction.FormatAmount(currency, uint64(max(amount, -amount)))}
	return list(size, leaf("CdtDbtInd", pick(amount < 0, "DBIT", "CRDT")))
}

// cashEntry is the same in a notification and in a statement.
func (d *Desk) cashEntry(p Posting) *element {
	in, _ := instruction.DecodeBody(p.Body) // Can't fail: Postings encoded it.
	t := &trade{Desk: d, in: &in, source: new(Message)}
	counterparty := group("RltdPties/"+pick(p.Quantity < 0, "Cdtr", "Dbtr")+"/Agt", d.partyNumbered(p.Counterparty).institution())
	details := group("NtryDtls/TxDtls", join(
		list(group("Refs", t.ownRef(), leaf("AcctSvcrTxId", strconv.FormatUint(p.Outcome, 10)), when(in.Sender() != d.Owner.Member, leaf("PrcgId", in.Ref)))),
		signedCash(p.Asset, p.Quantity),
		list(when(!in.Kind.IsPayout(), counterparty), when(p.Securities > 0, d.quantityAt("RltdQties/Qty", in.ISIN, p.Securities)), leaf("FinInstrmId/ISIN", in.ISIN),
			safekeeping(p.SecuritiesAccount)))...)
	return group("Ntry", join(signedCash(p.Asset, p.Quantity), list(
		leaf("Sts/Cd", "BOOK"), group("BookgDt", d.moment(time.UnixMilli(p.Time))), leaf("ValDt/Dt", d.dateAt(p.Time).String()),
		leaf("AcctSvcrRef", p.ID), bankTransactionCode(&in, p.Quantity < 0), details))...)
}

// bankTransactionCode gives ISO's domain, family and sub-family of an entry, and the ledger's own kind.
func bankTransactionCode(in *instruction.Instruction, isDebit bool) *element {
	code := [3]string{"SECU", "SETT", "TRAD"}
	if in.Schedule.Repo.Due != 0 {
		code[2] = "REPU"
	}
	switch transfer := pick(isDebit, "ICDT", "RCDT"); in.Kind {
	case instruction.Coupon, instruction.Interest, instruction.Claim:
		code = [3]string{"SECU", "CUST", pick(IsProceedsOfLock(in), "REDM", "INTR")}
	case instruction.Repay, instruction.Principal:
		code = [3]string{"SECU", "CUST", "REDM"}
	case instruction.Pay, instruction.EndPledge, instruction.TakeOver:
		code = [3]string{"PMNT", transfer, "BOOK"}
	case instruction.Fund, instruction.Withdraw, instruction.AskWithdrawal, instruction.Sweep:
		code = [3]string{"PMNT", transfer, "FICT"}
	case instruction.ShareCash, instruction.Total, instruction.AddHoliday, instruction.SetCutOffs, instruction.Freeze, instruction.Thaw,
		instruction.FreezeBond, instruction.ThawBond, instruction.CloseOut, instruction.MoveAccounts, instruction.Amend, instruction.Petition,
		instruction.Retract, instruction.Appoint, instruction.Dismiss, instruction.Assign, instruction.AnnounceKey, instruction.Object,
		instruction.RestoreKey, instruction.RevokeKey, instruction.FOP, instruction.DVP, instruction.Deliver, instruction.Receive,
		instruction.Cancel, instruction.Issue, instruction.Redeem, instruction.Admit, instruction.Suspend, instruction.Reinstate,
		instruction.ReplaceKey, instruction.DeliverFree, instruction.ReceiveFree, instruction.Hold, instruction.Release, instruction.Void,
		instruction.Reserve, instruction.Modify, instruction.StartPayment, instruction.Unlock, instruction.Open, instruction.Pledge,
		instruction.Register, instruction.Approve, instruction.AddUser, instruction.RevokeUser, instruction.SetPolicy:
	}
	return group("BkTxCd", group("Domn", leaf("Cd", code[0]), group("Fmly", leaf("Cd", code[1]), leaf("SubFmlyCd", code[2]))),
		group("Prtry", leaf("Cd", in.Kind.String()), leaf("Issr", memberScheme)))
}
