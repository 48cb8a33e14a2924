package iso20022

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A Background is what a trade's status depends on, beside its receipt.
type Background struct {
	// Previous is the trade's outcome before, or 0 if this is its first.
	Previous instruction.Outcome
	// Modified says that its message's priority and partial indicator may no longer hold. No receipt has the present ones.
	Modified bool
	// Unasked says that no request of the owner's has cancelled it.
	Unasked bool
	// SellersAmount, unless it is 0, settles in place of the buyer's own.
	SellersAmount uint64
	// ClosesRepo says that a claim is what a repayment has left of a repo. Its own terms are like those of a coupon's.
	ClosesRepo bool
}

// Report returns the replies for a receipt of a trade in securities. The source is the message that gave rise to the
// trade, or the zero Message.
func (d *Desk) Report(r *receipt.Receipt, source *Message, background Background) []Reply {
	replies := d.reportSide(r, source, background, false)
	if in := &r.Instruction; in.Kind == instruction.Claim && in.From.Member == in.To.Member { // One outcome is for both accounts.
		for _, reply := range d.reportSide(r, source, background, true) {
			reply.isSecondSide = true
			replies = append(replies, reply)
		}
	}
	return replies
}

// reportSide reports to the owner's side. Where a claim has two, that is the one that is paid, unless toPayer is set.
func (d *Desk) reportSide(r *receipt.Receipt, source *Message, background Background, toPayer bool) []Reply {
	shown := func(in *instruction.Instruction) *trade {
		t := d.trade(in, source)
		t.receives = t.receives || toPayer
		return t
	}
	previous := background.Previous
	if background.SellersAmount != 0 {
		r = new(*r)
		r.Instruction.Amount = background.SellersAmount
	}
	if r.Instruction.Kind == instruction.Claim && previous == 0 {
		notice := []Reply{shown(&asPayment(r).Instruction).announceClaim(r, background.ClosesRepo && !IsProceedsOfLock(&r.Instruction))}
		if background.Previous = instruction.AwaitingLink; r.Outcome.Ended() { // Nothing else would name its trade.
			return append(notice, d.reportSide(r, source, background, toPayer)...)
		}
		return notice
	} else if r.Instruction.Kind == instruction.Claim {
		r, previous = asPayment(r), instruction.AwaitingLink
	}
	t := shown(&r.Instruction)
	if t.isModified = background.Modified; r.Progress.Closing {
		r = statement.AsLeg(r)
		t = t.closingLeg(&r.Instruction)
	}
	if previous.IsPreliminary() {
		previous = 0
	}
	accepted := when(previous == 0, leaf("PrcgSts/AckdAccptd/NoSpcfdRsn", "NORE"))
	wasLocked := r.Instruction.Lock != nil && (previous == instruction.Locked || previous == instruction.BeingPaid)
	switch {
	case r.Outcome.IsPreliminary():
		return []Reply{t.advise(r, reasons("PrcgSts/PdgPrcg", preliminary[r.Outcome]))}
	case isRejection(r, source, previous):
		return []Reply{t.advise(r, reasons("PrcgSts/Rjctd", rejectedAs(r.Outcome)))}
	case r.Outcome == instruction.Repaid && wasLocked:
		return []Reply{t.advise(r, reasons("PrcgSts/Canc", Fault{"CORP", "The lock has ended in favour of the receiver. The bond has been repaid, so a claim brings it the principal in place of the delivery."}))}
	case r.Outcome == instruction.Cancelled && wasLocked:
		return []Reply{t.advise(r, reasons("PrcgSts/Canc", Fault{"CORP", "It has not been paid for. The bond has been repaid, so a claim returns the principal to the deliverer."}))}
	case r.Outcome == instruction.Cancelled && background.Unasked:
		return []Reply{t.advise(r, reasons("PrcgSts/Canc", Fault{"CANS", "The ledger has cancelled what was still to settle, as it does if the key that sent it is revoked."}))}
	case r.Outcome.Refused():
		ended := Fault{"CANS", fmt.Sprintf("The ledger has cancelled what was still to settle, with the outcome '%v'.", r.Outcome)}
		if r.Outcome == instruction.Repaid {
			ended = Fault{"CORP", "The bond has been repaid, which has cancelled what was still to settle."}
		}
		return []Reply{t.advise(r, reasons("PrcgSts/Canc", cmp.Or(cancellations[r.Outcome], ended)))}
	case r.Outcome == instruction.PartlySettled && previous == 0:
		return []Reply{t.advise(beforeItsPart(r), accepted, matched()), t.confirm(r), t.advise(r, matched(), t.pending(r))}
	case r.Outcome == instruction.PartlySettled:
		return []Reply{t.confirm(r), t.advise(r, matched(), t.pending(r))}
	case r.Outcome == instruction.Unmatched:
		return []Reply{t.advise(r, accepted, reasons("MtchgSts/Umtchd", d.whyUnmatched(&r.Instruction)...), t.pending(r))}
	case r.Outcome != instruction.Settled && r.Outcome != instruction.RepoOpened:
		return []Reply{t.advise(r, cmp.Or(t.cancelling(r), accepted), matched(), t.pending(r))}
	case r.Instruction.Sender() == d.Owner.Member && (previous == 0 || previous == instruction.Unmatched):
		return []Reply{t.advise(r, accepted, matched()), t.confirm(r)}
	}
	return []Reply{t.confirm(r)}
}

func matched() *element { return group("MtchgSts", &element{name: "Mtchd"}) }

// maxSentence is the length of the schemas' AddtlRsnInf.
const maxSentence = 210

var outsideCharacterSet = regexp.MustCompile(`[^/` + characterSet + `]`)

// reasons returns a status with its reasons, in the characters that both variants allow.
func reasons(status string, faults ...Fault) *element {
	var listed []*element
	for _, f := range faults {
		sentence := outsideCharacterSet.ReplaceAllString(f.Sentence, "?")
		listed = append(listed, group("Rsn", leaf("Cd/Cd", f.Code), leaf("AddtlRsnInf", sentence[:min(len(sentence), maxSentence)])))
	}
	return group(status, listed...)
}

// These give the reason for each refusal. A refused trade is reported as cancelled if it had entered the ledger, and as
// rejected if it had not.
var (
	cancellations = map[instruction.Outcome]Fault{
		instruction.Cancelled:         {"CANI", "The instruction has been cancelled as you asked."},
		instruction.Returned:          {"CANS", "It has not been paid for, and the locked bonds have gone back to the deliverer."},
		instruction.ClosedOut:         {"CANS", "One of the two members is in default, and its open trades have been closed out."},
		instruction.Lapsed:            {"CANS", "The instruction has waited for as long as it could, and has lapsed."},
		instruction.ShortOfSecurities: {"CANS", "The deliverer was short of securities, and one side had not asked to wait."},
		instruction.ShortOfCash:       {"CANS", "The receiver was short of cash, and one side had not asked to wait."},
		instruction.LinkFailed:        {"CANS", "An instruction that it is linked to has ended without settling."},
		instruction.Overflow:          {"CANS", "A position would have grown beyond what the ledger can hold."},
	}
	rejections = map[instruction.Outcome]Fault{
		instruction.Expired:         {"LATE", "The instruction reached the ledger after it had expired."},
		instruction.RefUsed:         {"REFE", "The TxId has been used for another instruction, which is unaffected."},
		instruction.UnknownMember:   {"ICAG", "The other side is not a member."},
		instruction.UnknownAccount:  {"SAFE", "One of the two safekeeping accounts has not been opened."},
		instruction.NotAccepted:     {"SAFE", "The receiving account takes a bond only with its own instruction. Deliver with matching."},
		instruction.UnknownBond:     {"DSEC", "The ISIN is not in the register."},
		instruction.MissedCutOff:    {"LATE", "It came after the cut-off, and may not wait for the next business day."},
		instruction.Repaid:          {"DSEC", "The bond has been repaid."},
		instruction.BeingRepaid:     {"DSEC", "The bond is being repaid."},
		instruction.LinkNotOpen:     {"INVL", "The instruction that it is linked to has already ended, or had not been sent when this one was approved."},
		instruction.NotPermitted:    {"OTHR", "The key is not permitted to do this. It may lack the account, or a link may join its instruction to that of another key."},
		instruction.LinksContradict: {"INVL", "Its links would join over 8 trades, or have one wait for a trade that it settles with."},
		instruction.UnknownCurrency: {"NCRR", "The currency is not in the register."},
		instruction.BelowMinimum:    {"MINO", "The quantity is below the bond's minimum."},
		instruction.NotAMultiple:    {"MUNO", "The quantity is not a multiple of the bond's unit."},
		instruction.MemberSuspended: {"ICAG", "One of the two members is suspended."},
		instruction.AccountFrozen:   {"SAFE", "One of the accounts is frozen."},
		instruction.BondFrozen:      {"DSEC", "The bond is frozen."},
	}
)

// isRejection reports whether a trade's receipt says that it never entered the ledger. The outcome alone can't tell: a suspension
// both keeps a trade out and ends one that is open. A back office takes a rejection to mean that nothing has moved.
func isRejection(r *receipt.Receipt, source *Message, previous instruction.Outcome) bool {
	_, cancelled := cancellations[r.Outcome]
	return r.Outcome.Refused() && !cancelled && previous == 0 && !mayHaveBeenOpen(r, source)
}

// refusalsAtEntry are outcomes that never end an open trade.
var refusalsAtEntry = []instruction.Outcome{instruction.Expired, instruction.RefUsed, instruction.UnknownMember, instruction.UnknownAccount, instruction.TooManyOpen,
	instruction.UnknownBond, instruction.UnknownCurrency, instruction.BelowMinimum, instruction.NotAMultiple, instruction.LinkNotOpen, instruction.LinksContradict}

// mayHaveBeenOpen reports whether a trade that has ended may have been open before, although the caller saw no step of
// it. If the trade came from one of the caller's own messages, the caller would have seen any step. But any other trade
// may have entered the ledger before the caller began to read receipts.
func mayHaveBeenOpen(r *receipt.Receipt, source *Message) bool {
	canWait := r.Instruction.Scheduled() || r.Instruction.Kind.OneSided()
	return r.Progress.Total.Quantity > 0 || r.Progress.Closing || source.Kind == "" && canWait && !slices.Contains(refusalsAtEntry, r.Outcome)
}

func rejectedAs(outcome instruction.Outcome) Fault {
	why := cmp.Or(rejections[outcome], refusedAs(outcome))
	why.Sentence += " A corrected instruction needs a new TxId."
	return why
}

func refusedAs(outcome instruction.Outcome) Fault {
	return Fault{"OTHR", fmt.Sprintf("The ledger has refused it, with the outcome '%v'.", outcome)}
}

func (t *trade) cancelling(r *receipt.Receipt) *element {
	switch r.Progress.Cancelling {
	case 0:
		return nil
	case t.ownSide():
		return reasons("PrcgSts/PdgCxl", awaitingConsent)
	}
	return leaf("PrcgSts/CxlReqd/AddtlRsnInf", "The other side asks to cancel. The trade may settle until you cancel it too.")
}

var preliminary = map[instruction.Outcome]Fault{
	instruction.AwaitingApproval: {"OTHR", "It awaits the approval of further users, and has no effect until then."},
	instruction.AwaitingTurn:     {"OTHR", "The ledger is working off a backlog, and will then carry it out as of the time when it arrived."},
}

var awaitingConsent = Fault{"CONF", "The trade is matched, so it may settle until the other side cancels it too."}

// pending gives the reasons why a trade has not settled. From its settlement date's cut-off on it is failing.
func (t *trade) pending(r *receipt.Receipt) *element {
	var why []Fault
	add := func(applies bool, code, sentence string) {
		if applies {
			why = append(why, Fault{code, sentence})
		}
	}
	now, due := int64(r.AsOf()), t.in.Schedule.Due
	shortOfSecurities := r.Outcome == instruction.AwaitingSecurities || r.Outcome == instruction.PartlySettled || r.Outcome == instruction.FailingForSecurities
	shortOfCash := r.Outcome == instruction.AwaitingCash || r.Outcome == instruction.FailingForCash
	isFailing := r.Outcome.IsFailing() || due != 0 && now >= t.endOfSettlementDate(due)
	delivers, pays := t.ownSide()&instruction.FromSide != 0, t.ownSide()&instruction.ToSide != 0
	if t.in.Kind.IsPledging() {
		delivers = !t.receives
	}
	add(now < due && !isFailing, "FUTU", "The settlement date has not come.")
	add(r.Progress.Held&t.ownSide() != 0, "PREA", "You have put it on hold.")
	add(r.Progress.Held&^t.ownSide() != 0, "PRCY", "The other side has put it on hold.")
	add(r.Outcome == instruction.Locked, "CDLR", "The bonds are locked, and its agent is to start the outside payment.")
	add(r.Outcome == instruction.BeingPaid, "CDLR", "The bonds are locked, and the outside payment has started. It can no longer be cancelled.")
	add(r.Outcome == instruction.AwaitingLink, "LINK", "It waits for an instruction that it is linked to.")
	add(r.Progress.Total.Quantity > 0, "PART", "A part has settled.")
	add(shortOfSecurities && delivers, "LACK", "Your account is short of the securities.")
	add(shortOfSecurities && !delivers, "CLAC", "The other side is short of the securities.")
	add(shortOfCash && pays, "MONY", "Your account is short of the cash.")
	add(shortOfCash && !pays, "CMON", "The other side is short of the cash.")
	add(r.Outcome == instruction.Failing && r.Progress.Held == 0, "CYCL", "It waits for the next business day, or for a suspension, a freeze or a full quota to end.")
	add(why == nil && r.Outcome == instruction.AwaitingDate, pick(isFailing, "CYCL", "FUTU"), "It waits for the next business day.")
	return reasons(pick(isFailing, "SttlmSts/Flng", "SttlmSts/Pdg"), why...)
}

// endOfSettlementDate returns the cut-off of the date on which the trade is due, or else that date's end.
func (t *trade) endOfSettlementDate(due int64) int64 {
	calendar, withCash := t.calendar(), t.in.Amount > 0
	date := calendar.AddBusinessDays(t.dateAt(due), 0)
	if calendar = calendar.AsOf(calendar.Start(date)); calendar.HasCutOff(withCash) {
		return max(due, calendar.CutOff(date, withCash))
	}
	return calendar.Start(date + 1)
}

func (t *trade) holdIndicator(path string, r *receipt.Receipt) *element {
	return when(!r.Outcome.Ended(), leaf(path, strconv.FormatBool(r.Progress.Held&t.ownSide() != 0)))
}

func (t *trade) advise(r *receipt.Receipt, statuses ...*element) Reply {
	if t.repo != nil {
		return t.adviseRepo(r, statuses)
	}
	left := stillToSettle(r)
	parameters := group("SttlmParams", join(
		list(t.holdIndicator("HldInd/Ind", r)),
		t.returned("SttlmParams", condition), list(t.transactionType()), t.unlessModified(partial))...)
	details := group("TxDtls", join(
		t.returned("TradDtls", tradeID, uniqueID), t.returned("SttlmTpAndAddtlParams", corporateAction),
		t.account(), t.returned("TradDtls", placeOfTrade, placeOfClearing),
		list(t.instrument(), t.quantity("SttlmQty/Qty", left.Quantity), t.amount("SttlmAmt", left.Amount), t.settlementDate(int64(r.Time)), t.tradeDate()),
		t.direction(), list(parameters, t.chain(receivers), t.chain(deliverers)), t.returned("TradDtls", narrative))...)
	id := group("TxId", t.ownRef(), t.commonReference())
	return t.reply(StatusAdvice, join(list(id), statuses, list(details))...)
}

// unlessModified repeats a parameter that a request can change.
func (t *trade) unlessModified(parameter part) []*element {
	if t.isModified {
		return nil
	}
	return t.returned("SttlmParams", parameter)
}

// stillToSettle returns the quantity and amount that a status advice gives: what has yet to settle. For a trade that
// has just settled, the advice is sent ahead of the confirmation, so it gives what was left just before.
func stillToSettle(r *receipt.Receipt) instruction.Movement {
	if r.Outcome == instruction.Settled {
		return r.Moved()
	}
	in, total := &r.Instruction, r.Progress.Total
	return instruction.Movement{Quantity: in.Quantity - total.Quantity, Amount: in.Amount - min(in.Amount, total.Amount)}
}

// beforeItsPart is for an advice that is sent ahead of the confirmation of the first part.
func beforeItsPart(r *receipt.Receipt) *receipt.Receipt {
	before, moved := *r, r.Moved()
	before.Progress.Total.Quantity -= moved.Quantity
	before.Progress.Total.Amount -= moved.Amount
	return &before
}

// partOf says whether a confirmation is of a part, and whether of the last.
func partOf(r *receipt.Receipt) *element {
	return cmp.Or(when(r.Outcome != instruction.Settled, leaf("PrtlSttlm", "PAIN")), when(r.Progress.Total.Quantity > r.Moved().Quantity, leaf("PrtlSttlm", "PARC")))
}

func (t *trade) confirm(r *receipt.Receipt) Reply {
	if t.repo != nil {
		return t.confirmRepo(r)
	} else if staysWithItsOwner(t.in) {
		return t.confirmPledging(r)
	}
	moved, total := r.Moved(), r.Progress.Total
	unfinished, inParts := r.Outcome != instruction.Settled, total.Quantity > moved.Quantity
	partialCode := partOf(r)
	quantities := list(t.quantity("SttldQty/Qty", moved.Quantity),
		when(inParts, t.quantity("PrevslySttldQty", total.Quantity-moved.Quantity)),
		when(unfinished, t.quantity("RmngToBeSttldQty", t.in.Quantity-total.Quantity)),
		when(inParts, t.amount("PrevslySttldAmt", total.Amount-moved.Amount)))
	return t.reply(Confirmation,
		group("TxIdDtls", join(list(t.ownRef()), t.direction(), list(t.commonReference()), t.returned("SttlmTpAndAddtlParams", corporateAction))...),
		group("AddtlParams", partialCode),
		group("TradDtls", join(t.returned("TradDtls", tradeID, uniqueID, collateralID, placeOfTrade, placeOfClearing),
			list(t.tradeDate(), t.settlementDate(int64(r.Time)), t.effectiveDate("FctvSttlmDt/Dt", r)),
			t.returned("TradDtls", dealPrice, daysAccrued, tradeCondition, narrative))...),
		t.instrument(),
		group("QtyAndAcctDtls", join(quantities, t.account(), list(t.cashAccountUsed(r)))...),
		group("SttlmParams", join(t.unlessModified(priority), list(t.transactionType()), t.returned("SttlmParams", condition), t.unlessModified(partial))...),
		t.chain(deliverers), t.chain(receivers), t.amount("SttldAmt", moved.Amount),
		// The other amounts are those of the whole trade, and would mislead beside a part.
		when(partialCode == nil, otherAmounts.first(t.source.body, t.restricted)),
		businessParties.first(t.source.body, t.restricted))
}

// cashAccountUsed repeats the message's cash account, unless the cash has moved in another. It does if the owner has shared
// the account's cash between the message and the match.
func (t *trade) cashAccountUsed(r *receipt.Receipt) *element {
	details := t.source.body.at("QtyAndAcctDtls")
	used := pick(t.receives, cmp.Or(r.Progress.ToCash, t.in.To.ID), cmp.Or(r.Progress.FromCash, t.in.From.ID))
	if name := cashAccountIn(details); name != "" && t.in.Amount > 0 && !t.isNameOf(name, used) {
		details = group("QtyAndAcctDtls", leaf("CshAcct/Prtry", used))
	}
	return cashAccount.first(details, t.restricted)
}

// OfOutcome gives a confirmation the number of its outcome in the owner's history, as its AcctSvcrTxId. Any gateway gives
// the same, so a back office can tell by it which it has booked. The debit of a claim between own accounts adds a
// letter, or it would pass for a repeat of the credit. Other replies stay as they are.
func (r Reply) OfOutcome(number uint64) Reply {
	if r.Kind.IsConfirmation() {
		ids := r.body[0].children
		at := 1 + slices.Index(ids, r.body[0].at("AcctOwnrTxId"))
		r.body = join(list(group(r.body[0].name, join(ids[:at], list(leaf("AcctSvcrTxId", strconv.FormatUint(number, 10)+pick(r.isSecondSide, "D", ""))), ids[at:])...)), r.body[1:])
	}
	return r
}

func (t *trade) effectiveDate(path string, r *receipt.Receipt) *element {
	return group(path, t.moment(time.UnixMilli(int64(r.AsOf()))))
}

// moment returns the element for a date and time. It gives only the business date if the time would show another, as it
// does after an evening's change of day, and on a test network with short days.
func (d *Desk) moment(at time.Time) *element {
	if d.Network.Settlement.DayLength != 0 || d.dateAt(at.UnixMilli()).String() != at.UTC().Format(time.DateOnly) {
		return leaf("Dt", d.dateAt(at.UnixMilli()).String())
	}
	return leaf("DtTm", dateTime(at))
}

// Allege returns the notice of another member's unmatched instruction against the owner. As
// in the market's practice, its direction is that of the other member's instruction. Any gateway gives it the same TxId.
func (d *Desk) Allege(r *receipt.Receipt) Reply {
	ours := d.trade(&r.Instruction, new(Message))
	theirs := *ours
	theirs.receives = !ours.receives
	return ours.reply(Allegement, append(list(
		leaf("TxId", fmt.Sprintf("%.16x", r.Instruction.RefKey())),
		group("SttlmTpAndAddtlParams", append(theirs.direction(), ours.commonReference())...),
		group("TradDtls", ours.tradeDate(), ours.dateToMatch()),
		ours.instrument(),
		group("QtyAndAcctDtls", join(list(ours.quantity("SttlmQty", ours.in.Quantity)), ours.account())...),
		theirs.financingDetails(),
		group("SttlmParams", leaf("HldInd", strconv.FormatBool(r.Progress.Held != 0)), ours.transactionType(),
			leaf("PrtlSttlmInd", pick(ours.in.Schedule.Partial, "PART", "NPAR"))),
		ours.chain(deliverers), ours.chain(receivers)), theirs.allegedPayment()...)...)
}

// dateToMatch gives the settlement date that the other side must have. The element is mandatory, so for none it has a code.
func (t *trade) dateToMatch() *element {
	if t.in.Schedule.Due == 0 {
		return group("SttlmDt/DtCd/Prtry", leaf("Id", "NONE"), leaf("Issr", memberScheme))
	}
	return t.dueDate("SttlmDt", t.in.Schedule.Due)
}
