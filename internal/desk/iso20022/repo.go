package iso20022

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A sese.033 is a sese.023 with a closing leg, and other names for three elements. So it is read under a sese.023's names.
var repoSynonyms = map[string]string{"TxTpAndAddtlParams": "SttlmTpAndAddtlParams", "OpngSttlmDt": "SttlmDt", "OpngSttlmAmt": "SttlmAmt"}

func adoptSynonyms(body *element) {
	for _, e := range slices.Concat(body.parts(), body.at("TradDtls").parts()) {
		if e.name == "OpngSttlmDt" { // It has one level less.
			e.children = list(&element{name: "Dt", children: e.children})
		}
		e.name = cmp.Or(repoSynonyms[e.name], e.name)
	}
}

// movementOf returns an instruction's SctiesMvmntTp. For a repo that is the opening leg's.
func movementOf(body *element) string {
	byType := map[string]string{"REPU": "DELI", "SBBK": "DELI", "RVPO": "RECE", "BSBK": "RECE"}
	return cmp.Or(byType[body.textAt("SttlmTpAndAddtlParams/SctiesFincgTxTp")], body.textAt("SttlmTpAndAddtlParams/SctiesMvmntTp"))
}

func (r *reader) readClosingLeg() {
	details, schedule, calendar := r.body.at("SctiesFincgDtls"), &r.in.Schedule, r.Network.Calendar()
	written, valid := datedOf(details.at("TermntnDt/Dt"))
	due, problem := r.dueAt(written)
	switch day := calendar.DateAt(due); {
	case valid && problem != "":
		r.fail("TERM", "TermntnDt %s.", problem)
	case !valid || due <= schedule.Due || due > instruction.MaxTime:
		r.fail("TERM", "TermntnDt must be a date or a time after OpngSttlmDt.")
	case !calendar.IsBusinessDay(day):
		r.faults = append(r.faults, closedDay("TERM", "closing", r.calendar(), day)...)
	}
	amount := cmp.Or(details.at("TermntnTxAmt/Amt"), new(element))
	units, isExact := cashIn(amount)
	if r.in.Currency != "" && (!isExact || units == 0 || amount.currency != r.in.Currency) {
		r.fail("DMON", "TermntnTxAmt must give the closing amount, in the currency of OpngSttlmAmt. The ledger works out no interest.")
	}
	if direction := details.textAt("TermntnTxAmt/CdtDbtInd"); direction == cashDirection(r.receives) {
		r.fail("DMON", "TermntnTxAmt/CdtDbtInd must be %s, since the cash goes back.", cashDirection(!r.receives))
	}
	if schedule.Partial {
		r.fail("SETS", "A repo can't settle in parts.")
	}
	schedule.Repo = instruction.Repo{Due: due, Amount: units}
}

// closingLeg returns the trade for the instruction that statement.AsLeg gives. It repeats nothing of the message, whose parties have changed places.
func (t *trade) closingLeg(leg *instruction.Instruction) *trade {
	closing := *t
	closing.in, closing.receives, closing.source = leg, !t.receives, new(*t.source)
	closing.source.body = nil
	return &closing
}

// NamesClosingLeg reports whether a cancellation gives the direction of a repo's closing leg, and not that of its opening.
func (d *Desk) NamesClosingLeg(request Request, terms *instruction.Instruction, source *Message) bool {
	given := request.message.body.textAt("AcctOwnrTxId/SctiesSttlmTxId/SctiesMvmntTp", "AcctOwnrTxId/SctiesFincgTxId/SctiesMvmntTp")
	return request.Instruction.Kind == instruction.Cancel && terms.Schedule.Repo.Due != 0 && given == pick(d.trade(terms, source).receives, "DELI", "RECE")
}

// financingType says whether the owner is a repo's seller, or its buyer. t is the opening leg.
func (t *trade) financingType() *element {
	return leaf("SctiesFincgTxTp", cmp.Or(t.source.body.textAt("SttlmTpAndAddtlParams/SctiesFincgTxTp"), pick(t.receives, "RVPO", "REPU")))
}

func (t *trade) closingDate() *element { return t.dueDate("TermntnDt", t.in.Schedule.Repo.Due) }

func (t *trade) closingAmount() *element {
	return group("TermntnTxAmt", t.cash(t.in.Schedule.Repo.Amount), leaf("CdtDbtInd", cashDirection(!t.receives)))
}

func (t *trade) financingDetails() *element {
	if t.in.Schedule.Repo.Due == 0 {
		return nil
	}
	return group("SctiesFincgDtls", append(t.returned("SctiesFincgDtls", financingID, closingLegID), t.closingDate(), t.closingAmount())...)
}

// adviseRepo is advise for a repo. The terms are those of the whole, and the direction is that of the leg that is to settle.
func (t *trade) adviseRepo(r *receipt.Receipt, statuses []*element) Reply {
	whole := t.repo
	details := group("TxDtls", join(
		whole.returned("SctiesFincgDtls", financingID, closingLegID), t.account(),
		list(whole.instrument(), whole.quantity("SttlmQty/Qty", t.in.Quantity), whole.amount("OpngSttlmAmt", whole.in.Amount), whole.closingAmount(),
			whole.dueDate("OpngSttlmDt", cmp.Or(whole.in.Schedule.Due, t.Network.Calendar().Start(t.dateAt(int64(r.Time))))), whole.closingDate(), whole.tradeDate(), whole.financingType()),
		t.direction(), list(group("SttlmParams", t.holdIndicator("HldInd", r)), t.chain(deliverers), t.chain(receivers)))...)
	return t.reply(RepoAdvice, join(list(group("TxId", whole.ownRef(), whole.commonReference())), withoutLinkCode(statuses), list(details))...)
}

// withoutLinkCode gives OTHR for the one code of a rejection that a sese.034 lacks.
func withoutLinkCode(statuses []*element) []*element {
	for _, status := range statuses {
		for _, reason := range status.at("Rjctd").all("Rsn") {
			if code := reason.at("Cd/Cd"); code.text == "INVL" {
				code.text = "OTHR"
			}
		}
	}
	return statuses
}

// confirmRepo confirms either leg.
func (t *trade) confirmRepo(r *receipt.Receipt) Reply {
	whole, moved := t.repo, r.Moved()
	return t.reply(RepoConfirmation,
		group("TxIdDtls", join(list(whole.ownRef(), whole.financingType()), t.direction(), list(whole.commonReference()))...),
		group("TradDtls", whole.tradeDate(), t.settlementDate(int64(r.Time)), t.effectiveDate("FctvSttlmDt/Dt", r)),
		whole.instrument(), group("QtyAndAcctDtls", join(list(whole.quantity("SttldQty/Qty", moved.Quantity)), t.account())...),
		whole.financingDetails(), t.chain(deliverers), t.chain(receivers), t.amount("SttldAmt", moved.Amount))
}
