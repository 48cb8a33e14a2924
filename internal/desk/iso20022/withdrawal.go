package iso20022

import (
	"cmp"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// readWithdrawal reads a camt.050, which asks the cash agent to pay the owner outside the ledger.
func (r *reader) readWithdrawal() {
	transfer := r.body.at("LqdtyCdtTrf")
	if transfer.has("Dbtr") && !r.isOwner(asParty(transfer.at("Dbtr"))) {
		r.fail("ICAG", "Dbtr must be you.")
	}
	agent := r.memberNamed(asParty(transfer.at("Cdtr")), "ICAG", "Cdtr, which is the cash agent,")
	from := r.cashAccountNamed(transfer.at("DbtrAcct"))
	if instruction.CheckAccountID(from) != nil || instruction.IsKeptForPledges(from) {
		r.fail("CASH", "DbtrAcct must name your account.")
	}
	if transfer.has("CdtrAcct") && r.cashAccountNamed(transfer.at("CdtrAcct")) != instruction.Withdrawals {
		r.fail("CASH", "The agent pays only the account that it knows for you, and the gateway has not been told that CdtrAcct is that.")
	}
	amount := cmp.Or(transfer.at("TrfdAmt/AmtWthCcy"), new(element))
	units, valid := cashIn(amount)
	if !valid || units == 0 || instruction.CheckCurrency(amount.currency) != nil {
		r.fail("DMON", "TrfdAmt/AmtWthCcy must be above zero, and have no more decimals than its currency.")
	}
	for _, path := range []string{"DbtrAcct/Ccy", "CdtrAcct/Ccy"} {
		if cmp.Or(transfer.textAt(path), amount.currency) != amount.currency {
			r.fail("NCRR", "%s is not the amount's currency, and this depository exchanges none.", path)
		}
	}
	if _, valid := parseDated(transfer.textAt("SttlmDt")); transfer.has("SttlmDt") && !valid {
		r.fail("DDAT", "SttlmDt must be a date such as 2027-01-05.")
	}
	r.in.Kind, r.in.Currency, r.in.Amount = instruction.AskWithdrawal, amount.currency, units
	r.in.From, r.in.To = instruction.Account{Member: r.Owner.Member, ID: from}, instruction.Account{Member: agent.Member, ID: instruction.Withdrawals}
}

// asParty returns a financial institution as a settlement message would name it.
func asParty(institution *element) *element {
	number := asProprietary(institution.at("FinInstnId/Othr"))
	return group("Pty/Id", cmp.Or(leaf("AnyBIC", institution.textAt("FinInstnId/BICFI")), number))
}

func (r *reader) cashAccountNamed(account *element) string {
	name := account.textAt("Id/IBAN", "Id/Othr/Id")
	return cmp.Or(r.CashAccounts[name], name)
}

// CheckIsDue refuses a withdrawal that is for a later date than today's, since the ledger would make it at once.
func (m *Message) CheckIsDue(today instruction.Date) Faults {
	if wanted, _ := parseDated(m.body.textAt("LqdtyCdtTrf/SttlmDt")); wanted.date > today {
		return fault("DDAT", "A withdrawal is made at once, so SttlmDt can't be after the business date %v.", today)
	}
	return nil
}

// acknowledge returns the camt.025 for a cash message. Its statuses are proprietary, since ISO's list is not in the schema.
func (m *Message) acknowledge(status string, why Faults) Reply {
	const longest = 140
	handling := list(leaf("ReqHdlg/Sts/Prtry", status))
	if why != nil {
		handling = nil
	}
	for _, f := range why {
		sentence := outsideCharacterSet.ReplaceAllString(f.Sentence, "?")
		handling = append(handling, group("ReqHdlg", leaf("Sts/Prtry", status), leaf("StsRsn/Rsn/Prtry", f.Code), leaf("Desc", sentence[:min(len(sentence), longest)])))
	}
	original := list(leaf("OrgnlMsgId/MsgId", referenceOrNone(cmp.Or(m.body.textAt("MsgHdr/MsgId"), m.otherID))), leaf("OrgnlPmtId/PrtryId", m.TransactionID()))
	return Reply{Kind: WithdrawalReceipt, cause: m, body: list(group("RctDtls", join(original, handling)...))}
}

func (m *Message) answerWithdrawal(outcome instruction.Outcome) Reply {
	// The rest are refusals, which are given by name.
	//exhaustive:ignore
	switch outcome {
	case instruction.Settled:
		return m.acknowledge("SETTLED", nil)
	case instruction.AwaitingApproval, instruction.AwaitingTurn:
		return m.acknowledge("PENDING", Faults{preliminary[outcome]})
	case instruction.ShortOfCash:
		return m.acknowledge("REJECTED", fault("MONY", "Your account is short of the cash. Another try needs a new EndToEndId."))
	}
	return m.acknowledge("REJECTED", fault("OTHR", "The ledger's outcome is '%v'. Another try needs a new EndToEndId.", outcome))
}
