package iso20022

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Contradictions returns each way in which a request describes another trade than the one that its TxId names. Either
// of the two may be the slip, so such a request must not be carried out. The source is the message that gave rise to the
// trade, or the zero Message. An error means that the Directory failed: try again later.
func (d *Desk) Contradictions(request Request, terms *instruction.Instruction, source *Message) (Faults, error) {
	if terms.Kind == instruction.Claim {
		terms = &asPayment(&receipt.Receipt{Instruction: *terms}).Instruction
	}
	c := comparison{&reader{Desk: d}, d.trade(terms, source)}
	if request.Instruction.ClosingLeg {
		request.SellersAmount = 0
		c.named = c.named.closingLeg(&statement.AsLeg(&receipt.Receipt{Instruction: *terms, Progress: instruction.Progress{Closing: true}}).Instruction)
	}
	body := request.message.body
	c.compareAccount(body)
	c.compareDirection(body.at("AcctOwnrTxId/SctiesSttlmTxId"))
	c.compareReferences(request.details.at("Ref"))
	if details := body.at("TxDtls"); details != nil {
		c.compareSecurities(details, quantityIn(details.at("SttlmQty")), "OTHR")
		c.compareDates(details)
		c.comparePayment(details.at("SttlmAmt"), request.SellersAmount)
		for _, of := range []side{deliverers, receivers} {
			c.checkDepository(details.at(of.chain))
			c.compareParties(of, details.at(of.chain+"/Pty1"), details.at(of.chain+"/Pty2"))
		}
	}
	for _, addition := range request.additions {
		c.compareText("OTHR", "AddtlInf/AcctOwnrTxId", addition.textAt("AcctOwnrTxId"), request.Instruction.Target, noReference)
		c.compareAccount(addition)
		c.compareSecurities(addition, addition.at("Qty").chosen(), "INVM")
		c.compareParties(deliverers, addition.at("DlvrgPty1"), nil)
		c.compareParties(receivers, addition.at("RcvgPty1"), nil)
	}
	return c.faults, c.err
}

// A comparison holds what a request says against its trade. What the request leaves out agrees.
type comparison struct {
	*reader
	named *trade
}

func (c comparison) differs(code, field string, actual any) {
	c.fail(code, "%s does not agree with the trade of that TxId, which has %v. Nothing has been done.", field, actual)
}

// compareText checks that a text is one of those that agree, of which the first is the trade's own.
func (c comparison) compareText(code, field, given string, agreeing ...string) {
	if given != "" && !slices.Contains(agreeing, given) {
		c.differs(code, field, cmp.Or(agreeing[0], "none"))
	}
}

// namesOf returns the ids by which messages name an account. An instruction names a pledge account by the one that it is
// pledged from.
func namesOf(account instruction.Account) []string {
	if source, _, isPledge := account.Pledge(); isPledge {
		return []string{source.ID, account.ID}
	}
	return []string{account.ID}
}

func (c comparison) compareAccount(holder *element) {
	in, id, own := c.named.in, accountOf(holder), c.named.ownSide()
	if in.Kind == instruction.EndPledge { // The taker's instruction names the account that the bonds go to.
		own = instruction.BothSides
	}
	if namesAccount(holder) && !(own&instruction.FromSide != 0 && id == in.From.ID || own&instruction.ToSide != 0 && id == in.To.ID) {
		c.differs("SAFE", "SfkpgAcct", pick(c.named.receives, in.To.ID, in.From.ID))
	}
}

func (c comparison) compareDirection(given *element) {
	for _, actual := range c.named.direction() {
		c.compareText("OTHR", actual.name, given.textAt(actual.name), actual.text)
	}
}

func (c comparison) compareReferences(given *element) {
	if common := c.named.in.Schedule.Matching.CommonRef; common != "" {
		c.compareText("OTHR", "CmonId", given.textAt("CmonId"), common, noReference)
	}
	for _, name := range []string{"TradId", "UnqTxIdr"} {
		var known []string
		for _, id := range c.named.source.body.at("TradDtls").all(name) {
			known = append(known, id.text)
		}
		if known != nil {
			c.compareText("OTHR", name, given.textAt(name), known...)
		}
	}
}

// compareSecurities checks the bond and the quantity. A smaller quantity may mean that the request is for a part alone.
func (c comparison) compareSecurities(holder, quantity *element, code string) {
	in := c.named.in
	c.compareText("OTHR", "ISIN", holder.textAt("FinInstrmId/ISIN"), in.ISIN)
	if quantity == nil {
		return
	}
	decimals, isKnown := c.lastDecimals(in.ISIN)
	isWholeBy := func(decimals int) bool {
		units, valid := unitsOf(quantity, decimals)
		return valid && units == in.Quantity
	}
	isWhole := isWholeBy(decimals)
	// A bond's unit may be unknown, and the caller knows whether the request can wait for it. But some unit must fit.
	for other := 0; !isKnown && other <= instruction.MaxFaceDecimals; other++ {
		isWhole = isWhole || isWholeBy(other)
	}
	if !isWhole {
		c.differs(code, "Qty, which must be the whole,", c.quantityInWords(in.ISIN, in.Quantity))
	}
}

func (c comparison) compareDates(details *element) {
	schedule := c.named.in.Schedule
	if choice := details.at("TradDt/Dt"); choice != nil && schedule.Traded != 0 {
		if traded, valid := datedOf(choice); !valid || traded.date != schedule.Traded {
			c.differs("OTHR", "TradDt", schedule.Traded)
		}
	}
	written, _ := datedOf(c.named.source.body.at("TradDtls/SttlmDt/Dt"))
	if choice := details.at("SttlmDt/Dt"); choice != nil && schedule.Due != 0 && !c.isDue(choice, schedule.Due, written) {
		c.differs("OTHR", "SttlmDt", c.named.settlementDate(0).textAt("Dt/Dt", "Dt/DtTm"))
	}
}

// comparePayment checks an amount, unless the trade is free of payment: its amount is then only a value.
func (c comparison) comparePayment(payment *element, sellers uint64) {
	in, amount := c.named.in, payment.at("Amt")
	if amount == nil || in.Amount == 0 {
		return
	}
	units, valid := cashIn(amount)
	isSellers := sellers != 0 && units == sellers
	if !valid || amount.currency != in.Currency || units != in.Amount && !isSellers {
		c.differs("OTHR", "SttlmAmt", in.Currency+" "+instruction.FormatAmount(in.Currency, in.Amount))
	}
	c.compareText("OTHR", "CdtDbtInd", payment.textAt("CdtDbtInd"), cashDirection(c.named.receives))
}

// compareParties checks the first two parties of a chain. As in an instruction, the owner's own may start with its client.
func (c comparison) compareParties(of side, first, second *element) {
	in := c.named.in
	account, client := in.From, in.Schedule.Matching.FromClient
	if of == receivers {
		account, client = in.To, in.Schedule.Matching.ToClient
	}
	switch meant := c.membersMeant(first); {
	case first == nil, len(meant) == 0 && c.err != nil:
	case slices.ContainsFunc(meant, func(p Party) bool { return p.Member == account.Member }):
		c.compareText("SAFE", first.name+"/SfkpgAcct", accountOf(first), namesOf(account)...)
	case len(meant) > 0 || account.Member != c.Owner.Member:
		c.differs("OTHR", first.name, c.partyNumbered(account.Member))
	case bicOf(first) != "" && !sameInstitution(bicOf(first), c.Owner.BIC):
		second = first
	}
	if client != "" {
		c.compareText("OTHR", "The client in "+of.chain, clientName(second), client)
	}
}
