package instruction

import (
	"strconv"
	"strings"
)

// Pledged bonds lie in an account of their owner's whose identifier names the taker. Only these two kinds may name such
// an account, which is checked with an instruction's form. So no other rule of the ledger can move what is pledged.
const (
	// Pledge moves Quantity of ISIN from From to To, which must be From.PledgedTo(Subject).
	Pledge Kind = iota + 22
	// EndPledge is sent by the taker By. It moves bonds, or the cash that has repaid them, out of the pledge account From.
	// To is the account that they were pledged from, to release them, or one of By's, to take them.
	EndPledge
)

const pledgeSign = "~pledge~"

// PledgedTo returns the account that holds what this one has pledged to a member.
func (a Account) PledgedTo(taker uint64) Account {
	return Account{a.Member, a.ID + pledgeSign + strconv.FormatUint(taker, 10)}
}

// Pledge is the inverse of PledgedTo. For any other account it returns that account, and false.
func (a Account) Pledge() (source Account, taker uint64, isPledge bool) {
	if at := strings.LastIndex(a.ID, pledgeSign); at >= 0 { // The first may begin in a source like A~pledge.
		taker, _ = strconv.ParseUint(a.ID[at+len(pledgeSign):], 10, 64)
		source = Account{a.Member, a.ID[:at]}
		if source.PledgedTo(taker) == a && CheckAccountID(source.ID) == nil && !IsKeptForPledges(source.ID) {
			return source, taker, true
		}
	}
	return a, 0, false
}

// IsKeptForPledges reports whether an identifier is one that no member may open.
func IsKeptForPledges(id string) bool { return strings.Contains(id, pledgeSign) }

// IsPledging reports whether the kind is Pledge or EndPledge.
func (k Kind) IsPledging() bool { return k == Pledge || k == EndPledge }

// validatePledging is for the instructions that are of those kinds, or name an identifier that is kept for pledges.
func (in *Instruction) validatePledging() error {
	source, taker, isPledge := in.From.Pledge()
	switch {
	case in.Kind.IsUnsigned():
	case !in.Kind.IsPledging():
		return invalid("account", "only a %v or an %v may name one that has %q in it", Pledge, EndPledge, pledgeSign)
	case in.Kind == Pledge && (IsKeptForPledges(in.From.ID) || in.To != in.From.PledgedTo(in.Subject)):
		return invalid("to_account", "must be the pledge account of an ordinary one: %s", in.From.PledgedTo(in.Subject).ID)
	case in.Kind == Pledge && in.Subject == in.From.Member:
		return invalid("subject", "a member can't pledge to itself")
	case in.Kind == Pledge:
	case !isPledge || taker != in.By || taker == in.From.Member:
		return invalid("from_account", "must be another member's account that is pledged to member %d", in.By)
	case in.To != source && (in.To.Member != in.By || IsKeptForPledges(in.To.ID)):
		return invalid("to_account", "must be %v, or an ordinary account of the taker's", source)
	}
	return nil
}

// CheckPledgeLength returns why a block of some protocol version gives a valid instruction no outcome for its accounts.
func (in *Instruction) CheckPledgeLength(protocol uint32) error {
	if protocol < 4 && max(len(in.From.ID), len(in.To.ID)) > MaxAccountIDLength {
		return errLongPledgeTooEarly
	}
	return nil
}

var errLongPledgeTooEarly = Malformed.At("from_account", "is too long to pledge from before protocol version 4: move the bonds to an account with a shorter name")

// soleLeg returns the one leg that an EndPledge or a TakeOver has, or both if it doesn't have exactly one.
func (in *Instruction) soleLeg() fields {
	switch noBond, noCash := in.ISIN == "" && in.Quantity == 0, in.Currency == "" && in.Amount == 0; {
	case noCash:
		return hasSecurities
	case noBond:
		return hasCash
	}
	return hasSecurities | hasCash
}

// Taker returns the member to whom a Principal's account is pledged. That member is a party to the outcome too.
func (in *Instruction) Taker() (member uint64, pledged bool) {
	if in.Kind == Principal {
		_, member, pledged = in.To.Pledge()
	}
	return member, pledged
}
