package iso20022

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// TransactionID returns an instruction's TxId, which becomes its ref. It is empty if the TxId is missing or too long
// for a ref.
func (m *Message) TransactionID() string {
	id := m.body.textAt("TxId", "LqdtyCdtTrf/LqdtyTrfId/EndToEndId")
	if !isText(id, instruction.MaxRefLength) || id == "NOTPROVIDED" && m.Kind == WithdrawalRequest {
		return ""
	}
	return id
}

// MayHaveLinks is false for most files, and much quicker than to parse them.
func MayHaveLinks(data []byte) bool { return bytes.Contains(data, []byte("Lnkgs")) }

// GlanceAtTxID returns the TxId of what starts as the instruction of a trade, and reads no further. For any other file it
// returns "".
func GlanceAtTxID(data []byte) (id string) {
	roots := []string{definitions[SettlementInstruction].root, definitions[RepoInstruction].root, definitions[PledgeInstruction].root}
	_, _ = parseUntil(data, func(parent, ended *element) bool {
		if ended.name == "TxId" && slices.Contains(roots, parent.name) {
			id = ended.text
		}
		return id != "" || ended.name == "AcctOwnrTxId" // A request may quote an instruction further on.
	})
	return id
}

// ReadInstruction returns the terms of a message whose kind IsInstruction, which still need an expiry and a lock's hashes, or else
// every reason to reject it. An error means that the Directory failed: try again later.
func (d *Desk) ReadInstruction(m *Message) (instruction.Instruction, Faults, error) {
	r := &reader{Desk: d, body: m.body}
	r.in.Ref = m.TransactionID()
	if r.in.Ref == "" {
		r.fail("REFE", "%s must have 1 to %d characters.", pick(m.Kind == WithdrawalRequest, "EndToEndId", "TxId"), instruction.MaxRefLength)
	} else if r.in.Ref == noReference && m.Kind != WithdrawalRequest {
		r.fail("REFE", "The TxId can't be NONREF, since no request could name the trade.")
	}
	r.checkSpelling("REFE", r.in.Ref)
	switch m.Kind {
	case PledgeInstruction:
		r.readPledging()
	case WithdrawalRequest:
		r.readWithdrawal()
	default:
		r.readTrade(m.Kind == RepoInstruction)
		r.readLock()
	}
	r.checkProcessingDate(m)
	if r.screen(string(m.Kind)); r.faults == nil && d.Conceal != nil {
		if fault, is := errors.AsType[*instruction.FieldError](d.Conceal(new(r.in))); is {
			r.fail(pick(strings.HasSuffix(fault.Field, "client"), "ICUS", "SAFE"), "%s: %s.", fault.Field, fault.Problem)
		}
	}
	return r.in, r.faults, r.err
}

func (r *reader) checkSpelling(code, id string) {
	if !norm.NFC.IsNormalString(id) {
		r.fail(code, "The id is not in Unicode's composed form, and in that it would be another. Ask for the status of both before you send it anew.")
	}
}

func (r *reader) readTrade(isRepo bool) {
	r.readKind()
	r.readDates()
	r.readSecurities()
	r.readPayment()
	r.readParties()
	r.readHandling()
	r.readLinks()
	r.checkConditions()
	if isRepo {
		r.readClosingLeg()
	}
	if r.takesPledged() {
		r.readTaking()
		return
	}
	if instruction.IsKeptForPledges(r.in.From.ID) || instruction.IsKeptForPledges(r.in.To.ID) {
		r.fail("SAFE", "A pledge account can't be named. To take what is pledged to you, name the owner's account, and PLED in DlvrgSctiesSubBalTp.")
	}
	r.omitNeedlessMatching()
	r.readMatching()
	r.readOptOut()
}

// A reader goes on after a fault, so that one reply can name them all.
type reader struct {
	*Desk
	body   *element
	in     instruction.Instruction
	faults Faults
	err    error

	receives, free bool
}

func (r *reader) fail(code, format string, arguments ...any) {
	r.faults = append(r.faults, fault(code, format, arguments...)...)
}

func (r *reader) readKind() {
	movement, payment := movementOf(r.body), r.body.textAt("SttlmTpAndAddtlParams/Pmt")
	if movement != "DELI" && movement != "RECE" || payment != "APMT" && payment != "FREE" {
		r.fail("OTHR", "SctiesMvmntTp must be DELI or RECE, and Pmt must be APMT or FREE.")
	}
	r.receives, r.free = movement == "RECE", payment == "FREE"
	switch {
	case r.receives && r.free:
		r.in.Kind = instruction.ReceiveFree
	case r.receives:
		r.in.Kind = instruction.Receive
	case r.free:
		r.in.Kind = instruction.DeliverFree
	default:
		r.in.Kind = instruction.Deliver
	}
}

// quantityIn returns the element that holds the quantity of a SttlmQty. If the message gives both an original and a
// current face amount, it returns the original, since positions are kept in that.
func quantityIn(given *element) *element {
	choice := given.chosen()
	if choice != nil && choice.name == "OrgnlAndCurFace" {
		return choice.at("FaceAmt")
	}
	return choice.chosen()
}

func (r *reader) readSecurities() {
	r.in.ISIN = r.body.textAt("FinInstrmId/ISIN")
	if r.in.ISIN == "" {
		r.fail("DSEC", "FinInstrmId has no ISIN, and bonds are known here by nothing else.")
	} else if instruction.CheckISIN(r.in.ISIN) != nil {
		r.fail("DSEC", "The ISIN %.16s is malformed, or has the wrong check digit.", r.in.ISIN)
	}
	quantity := quantityIn(r.body.at("QtyAndAcctDtls/SttlmQty"))
	if !isQuantity(quantity) {
		r.fail("DQUA", "SttlmQty must be one FaceAmt or Unit. An amortised value alone does not say how much is to move.")
		return
	}
	decimals := 0
	if quantity.name == "FaceAmt" {
		var err error
		if decimals, err = r.faceDecimals(r.Register, r.in.ISIN); errors.Is(err, ErrNoSuchBond) { // It might be by the time that this arrives.
			r.fail("DSEC", "The bond %s is not in the register.", r.in.ISIN)
		} else {
			r.err = cmp.Or(r.err, err)
		}
	}
	units, valid := unitsOf(quantity, decimals)
	if !valid || units == 0 {
		least := instruction.FormatDecimal(1, decimals)
		r.fail("DQUA", "The quantity %.24s must be above zero, of at most 18 digits, and a multiple of %s.", quantity.text, least)
	}
	r.in.Quantity = units
}

func isQuantity(e *element) bool {
	return e != nil && slices.Contains([]string{"FaceAmt", "Unit", "DgtlTknUnit"}, e.name)
}

// unitsOf returns a quantity of a bond with so many face decimals in the ledger's units.
func unitsOf(quantity *element, decimals int) (units uint64, valid bool) {
	if !isQuantity(quantity) {
		return 0, false
	}
	if quantity.name != "FaceAmt" {
		decimals = 0
	}
	return instruction.ParseDecimal(quantity.text, decimals)
}

// readPayment reads the currency and the amount. It ignores the amount of a free delivery, which is only information,
// such as the bonds' value for a tax.
func (r *reader) readPayment() {
	if !r.free {
		r.in.Currency, r.in.Amount = r.readAmount()
	}
}

func (r *reader) readAmount() (currency string, units uint64) {
	amount := r.body.at("SttlmAmt/Amt")
	switch {
	case amount == nil:
		r.fail("DMON", "An instruction against payment needs a SttlmAmt.")
		return "", 0
	case instruction.CheckCurrency(amount.currency) != nil:
		r.fail("NCRR", "The settlement currency must be three capital letters.")
		return "", 0
	}
	units, valid := cashIn(amount)
	if !valid || units == 0 {
		r.fail("DMON", "The amount %.24s must be above zero, of at most 18 digits, and a multiple of %s %s.",
			amount.text, amount.currency, instruction.FormatAmount(amount.currency, 1))
	}
	if r.body.textAt("SttlmAmt/CdtDbtInd") != cashDirection(r.receives) {
		r.fail("DMON", "CdtDbtInd must be %s, since the cash always moves against the securities.", cashDirection(r.receives))
	}
	return amount.currency, units
}

// cashIn returns an amount in its currency's units. It is an xs:decimal, so zeros at its end mean nothing.
func cashIn(amount *element) (units uint64, valid bool) {
	return instruction.ParseDecimal(amount.text, instruction.Decimals(amount.currency))
}

func cashDirection(receives bool) string { return pick(receives, "DBIT", "CRDT") }

// indicator reads an xs:boolean.
func indicator(text string) (value, valid bool) {
	value = text == "true" || text == "1"
	return value, value || text == "false" || text == "0"
}

// readHandling reads the hold, the priority and the partial indicator.
func (r *reader) readHandling() {
	parameters, schedule := r.body.at("SttlmParams"), &r.in.Schedule
	schedule.Wait = true
	if hold := parameters.at("HldInd"); hold != nil {
		schedule.Hold = r.readHold(hold, "OTHR")
	}
	schedule.Priority, schedule.Partial = priorityIn(parameters), r.readPartial(parameters)
}

func priorityIn(holder *element) instruction.Priority {
	return map[string]instruction.Priority{"0001": instruction.Top, "0002": instruction.Top, "0003": instruction.High}[holder.textAt("Prty/Nmrc")]
}

// readPartial takes PARQ and PARC for PART. They allow parts above the depository's thresholds, which here are the bond's.
func (r *reader) readPartial(holder *element) (allowed bool) {
	partial := holder.textAt("PrtlSttlmInd")
	if allowed = slices.Contains([]string{"PART", "PARQ", "PARC"}, partial); !allowed && partial != "NPAR" && partial != "" {
		r.fail("SETS", "PrtlSttlmInd must be PART, PARQ, PARC or NPAR.")
	}
	return allowed
}

// omitNeedlessMatching turns one side of a trade into a whole FOP or DVP, if the message says that no other side will
// follow. It says so with the condition DLWM (delivery without matching), or by marking a transfer between the member's
// own accounts as already matched.
func (r *reader) omitNeedlessMatching() {
	internal := r.in.From.Member == r.in.To.Member
	alreadyMatched := internal && r.body.textAt("TradDtls/MtchgSts/Cd") == "MACH"
	switch withoutMatching := r.hasCondition("DLWM"); {
	case len(r.faults) > 0 || !alreadyMatched && !withoutMatching:
	case r.free && (internal || !r.receives):
		r.in.Kind = instruction.FOP
	case internal:
		r.in.Kind = instruction.DVP
	default:
		r.fail("SETS", "Only a free delivery can settle without matching (DLWM). Anything else needs the other side's instruction.")
	}
}

// find returns the member that a party's element names, as identify does. If the Directory fails, find keeps the error
// in r.err, to be returned once the whole message has been read.
func (r *reader) find(party *element) (_ Party, isMember bool) {
	found, err := r.identify(party)
	if err != nil && !errors.Is(err, ErrNoSuchParty) {
		r.err = err
	}
	return found, err == nil
}

// describe names a party's element in a sentence.
func describe(party *element) string {
	proprietary := strings.TrimSpace(party.textAt("Id/PrtryId/Issr") + " " + party.textAt("Id/PrtryId/Id"))
	return cmp.Or(bicOf(party), proprietary, party.textAt("Id/NmAndAdr/Nm"), "a party without a name")
}
