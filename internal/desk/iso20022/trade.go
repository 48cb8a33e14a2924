package iso20022

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A trade is an instruction as the owner's messages show it: the ledger's terms, with the
// information from the message that gave rise to it, if there was one.
type trade struct {
	*Desk
	in         *instruction.Instruction
	source     *Message
	receives   bool
	restricted bool
	isModified bool
	// repo is the opening leg, if the trade is either leg of a repo.
	repo *trade
}

func (d *Desk) trade(in *instruction.Instruction, source *Message) *trade {
	t := &trade{Desk: d, in: in, source: source}
	t.receives = in.From.Member != d.Owner.Member || in.Kind.Receives() && in.Sender() == d.Owner.Member ||
		movementOf(source.body) == "RECE"
	t.restricted = source.restricted && t.fitsRestricted()
	if in.Schedule.Repo.Due != 0 {
		t.repo = t
	}
	return t
}

// fitsRestricted reports whether the trade's ref, accounts and numbers fit the restricted variant. It leaves a digit
// spare, since the trade settles at the seller's amount, which may be a little more than the buyer's.
func (t *trade) fitsRestricted() bool {
	return isRestrictedReference(t.in.Ref) && restrictedLine.MatchString(t.in.From.ID+t.in.To.ID) &&
		len(strconv.FormatUint(max(t.in.Quantity, t.in.Amount), 10)) < restrictedDigits
}

func isRestrictedReference(text string) bool { return reference(&element{text: text}, true) != nil }

func (t *trade) reply(kind Kind, body ...*element) Reply {
	return Reply{Kind: kind, restricted: t.restricted, body: body, cause: t.source}
}

// returned copies pieces of information from a group of the source.
func (t *trade) returned(path string, parts ...part) (copies []*element) {
	for _, p := range parts {
		copies = append(copies, p.from(t.source.body.at(path), t.restricted)...)
	}
	return copies
}

// join lets single elements and lists of them stand side by side in a group.
func join(lists ...[]*element) []*element  { return slices.Concat(lists...) }
func list(elements ...*element) []*element { return elements }

// ownRef returns the element for the owner's reference. It is NONREF for an instruction that another member sent.
// A market claim has the same for both sides.
func (t *trade) ownRef() *element {
	return leaf("AcctOwnrTxId", pick(t.in.Sender() == t.Owner.Member || t.in.Kind == instruction.Claim, t.in.Ref, noReference))
}

// ownSide is both sides for one instruction that moves bonds between the owner's accounts.
func (t *trade) ownSide() instruction.Sides {
	switch {
	case t.in.Kind.IsPledging() && t.in.Sender() == t.Owner.Member:
		return instruction.FromSide
	case t.in.Kind.IsPledging():
		return instruction.ToSide
	case t.in.From.Member == t.in.To.Member && !t.in.Kind.OneSided():
		return instruction.BothSides
	case t.receives:
		return instruction.ToSide
	}
	return instruction.FromSide
}

// direction says which way the securities move, and whether they are paid for.
func (t *trade) direction() []*element {
	return list(leaf("SctiesMvmntTp", pick(t.receives, "RECE", "DELI")), leaf("Pmt", pick(t.in.Amount > 0, "APMT", "FREE")))
}

// account names the owner and its account.
func (t *trade) account() []*element {
	own := t.in.From
	if t.receives {
		own = t.in.To
	}
	return list(group("AcctOwnr", t.partyNumbered(own.Member).id()), safekeeping(own.ID))
}

func (t *trade) instrument() *element {
	return group("FinInstrmId", join(list(leaf("ISIN", t.in.ISIN)), t.returned("FinInstrmId", otherID, description))...)
}

// quantity returns the element for a quantity. It is a face amount, unless the source message counted in units.
func (t *trade) quantity(path string, units uint64) *element {
	if given := quantityIn(t.source.body.at("QtyAndAcctDtls/SttlmQty")); given != nil && given.name != "FaceAmt" {
		return leaf(path+"/"+given.name, strconv.FormatUint(units, 10))
	}
	return t.quantityAt(path, t.in.ISIN, units)
}

// amount returns the element for an amount of cash, or nil for a free delivery.
func (t *trade) amount(name string, units uint64) *element {
	return when(t.in.Amount > 0, group(name, t.cash(units), leaf("CdtDbtInd", cashDirection(t.receives))))
}

func (t *trade) cash(units uint64) *element {
	return &element{name: "Amt", currency: t.in.Currency, text: instruction.FormatAmount(t.in.Currency, units)}
}

func (t *trade) tradeDate() *element {
	return when(t.in.Schedule.Traded != 0, leaf("TradDt/Dt/Dt", t.in.Schedule.Traded.String()))
}

// settlementDate returns the element for the settlement date. For an instruction that has none, it gives the date at
// the time now.
func (t *trade) settlementDate(now int64) *element {
	return t.dueDate("SttlmDt", cmp.Or(t.in.Schedule.Due, t.Network.Calendar().Start(t.dateAt(now))))
}

// dueDate gives a date for the start of one, and otherwise the time.
func (d *Desk) dueDate(name string, due int64) *element {
	if d.Network.Settlement.DayLength == 0 && !d.Network.Calendar().IsEndOfDay(due) {
		return leaf(name+"/Dt/DtTm", dateTime(time.UnixMilli(due)))
	}
	return leaf(name+"/Dt/Dt", d.dateAt(due).String())
}

// dateAt returns the network's date at a time. It keeps the date within the years that a message can hold, since
// another member may have chosen the time.
func (d *Desk) dateAt(time int64) instruction.Date {
	return min(max(d.Network.Calendar().DateAt(time), 0), instruction.MaxDate)
}

// transactionType returns the type of transaction that the source message gave, or else UKWN (unknown). A reply must
// have one, but the ledger doesn't keep it.
func (t *trade) transactionType() *element {
	if t.in.Kind == instruction.Claim {
		return leaf("SctiesTxTp/Cd", "CLAI")
	}
	unknown := group("SctiesTxTp/Prtry", leaf("Id", "UKWN"), leaf("Issr", memberScheme))
	return cmp.Or(transactionType.first(t.source.body.at("SttlmParams"), t.restricted), unknown)
}

// chain names the depository, the member and its account, and then the clients.
func (t *trade) chain(of side) *element {
	account := t.in.From
	if of == receivers {
		account = t.in.To
	}
	processing := processingID.first(t.source.body.at(of.chain+"/Pty1"), t.restricted)
	if sender := t.in.Sender(); sender == account.Member && sender != t.Owner.Member && t.in.Kind != instruction.Claim {
		processing = leaf("PrcgId", t.in.Ref)
	}
	first := group("Pty1", t.partyNumbered(account.Member).id(), safekeeping(account.ID), processing)
	return group(of.chain, join(list(leaf("Dpstry/Id/AnyBIC", t.Network.BIC), first), t.clients(of))...)
}
