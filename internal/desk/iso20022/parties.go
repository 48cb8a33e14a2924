package iso20022

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A side names the parts of a message that belong to the deliverer, or to the receiver.
type side struct{ chain, cashParty string }

var (
	deliverers = side{"DlvrgSttlmPties", "Cdtr"}
	receivers  = side{"RcvgSttlmPties", "Dbtr"}
)

// readParties reads both accounts. In a chain of parties the first is the depository's
// own participant, and so a member. The rest are its clients, which are information.
func (r *reader) readParties() {
	own, other, ownAccount, otherAccount := deliverers, receivers, &r.in.From, &r.in.To
	if r.receives {
		own, other, ownAccount, otherAccount = other, own, otherAccount, ownAccount
	}
	r.checkDepository(r.body.at(own.chain))
	r.checkDepository(r.body.at(other.chain))
	*ownAccount, *otherAccount = r.readOwnAccount(r.body.at(own.chain+"/Pty1")), r.readOtherAccount(other)
	if !r.free {
		r.checkCashAccounts(own, ownAccount.ID)
		r.checkCashParties(own, r.Owner.Member)
		r.checkCashParties(other, otherAccount.Member)
	}
}

// checkDepository refuses a chain whose place of settlement, given by its BIC or its country, is not this network.
func (r *reader) checkDepository(chain *element) {
	bic, country := bicOf(chain.at("Dpstry")), chain.textAt("Dpstry/Id/Ctry")
	if bic != "" && !r.isDepository(bic) || country != "" && (r.Network.BIC == "" || country != r.Network.BIC[4:6]) {
		r.fail("DEPT", "The place of settlement in %s is %.11s, but this depository is %s and has no links to others.",
			chain.name, cmp.Or(bic, country), cmp.Or(r.Network.BIC, "one without a BIC"))
	}
}

func namesAccount(holder *element) bool {
	return holder.has("SfkpgAcct") || holder.has("BlckChainAdrOrWllt")
}

func accountOf(holder *element) string { return holder.textAt("SfkpgAcct/Id", "BlckChainAdrOrWllt/Id") }

// readOwnAccount returns the owner's account. first is the first party in the owner's own chain, which may be the owner
// or its client, but not another member.
func (r *reader) readOwnAccount(first *element) instruction.Account {
	details := r.body.at("QtyAndAcctDtls")
	r.checkOwner(details.at("AcctOwnr"), "SAFE")
	id := accountOf(details)
	if r.checkOwner(first, "ICAG") {
		named := cmp.Or(accountOf(first), id)
		id = cmp.Or(id, named)
		if named != id {
			r.fail("SAFE", "Your account is %.35s in QtyAndAcctDtls, but %.35s in your own chain of parties.", id, named)
		}
	}
	if instruction.CheckAccountID(id) != nil {
		r.fail("SAFE", "QtyAndAcctDtls/SfkpgAcct/Id must name your account, in 1 to 35 printable ASCII characters.")
	}
	return instruction.Account{Member: r.Owner.Member, ID: id}
}

// checkOwner reports whether a party's element names the owner. If it names another member, that is a fault with the
// given code.
func (r *reader) checkOwner(party *element, code string) (isOwner bool) {
	found, isMember := r.find(party)
	if isMember && found.Member != r.Owner.Member {
		r.fail(code, "%s on your own side is %v, but this gateway acts for %v.", party.name, found, r.Owner)
	}
	return isMember && found.Member == r.Owner.Member
}

// membersMeant returns each member that the other side's first party may stand for. At the international depositories a
// participant is known by its account's number. So an id that equals a standing account in Settings.TheirAccounts may
// stand for that account's holder.
func (r *reader) membersMeant(first *element) (meant []Party) {
	names := list(first)
	if given := first.at("Id").chosen(); r.isOwnScheme(given.textAt("Issr")) {
		for holder, account := range r.TheirAccounts {
			if account == given.textAt("Id") {
				names = append(names, group("Pty1/PrtryId", leaf("Id", holder), leaf("Issr", memberScheme)))
			}
		}
	}
	for _, name := range names {
		if party, isMember := r.find(name); isMember && !slices.Contains(meant, party) {
			meant = append(meant, party)
		}
	}
	return meant
}

func (r *reader) readOtherAccount(other side) instruction.Account {
	first := r.body.at(other.chain + "/Pty1")
	meant := r.membersMeant(first)
	party := cmp.Or(meant...)
	id := cmp.Or(accountOf(first), r.TheirAccounts[party.BIC], r.TheirAccounts[party.number()])
	switch {
	case first == nil:
		r.fail("ICAG", "%s/Pty1 must name the member on the other side.", other.chain)
	case len(meant) > 1:
		r.fail("ICAG", "%s/Pty1 is %.40s, which is the number or the standing account of several members. Give a BIC.", other.chain, describe(first))
	case len(meant) == 0:
		r.fail("ICAG", "%s/Pty1 is %.40s, which is not a member. Give a member's BIC, or its number with the issuer %s.", other.chain, describe(first), memberScheme)
	case id == "":
		r.fail("SAFE", "%s/Pty1 has no SfkpgAcct, and the gateway has been given no standing account for %v.", other.chain, party)
	case instruction.CheckAccountID(id) != nil:
		r.fail("SAFE", "%s/Pty1/SfkpgAcct/Id must have 1 to 35 printable ASCII characters.", other.chain)
	}
	return instruction.Account{Member: party.Member, ID: id}
}

func cashAccountIn(holder *element) string {
	return holder.textAt("CshAcct/IBAN", "CshAcct/Prtry", "CshAcct/BlckChainCshWllt/Id")
}

func (s *Settings) isNameOf(name, account string) bool {
	return name == account || s.CashAccounts[name] == account
}

// cashAccountOf returns the account in which another pays and is paid. If the ledger can't be asked, it sets r.err.
func (r *reader) cashAccountOf(account string) string {
	if r.CashAccountOf == nil {
		return cmp.Or(r.SharedCash[account], account)
	}
	found, err := r.CashAccountOf(account)
	r.err = cmp.Or(r.err, err)
	return cmp.Or(found, account)
}

// checkCashAccounts refuses a message that names a cash account other than the one in which the cash of its securities
// account will in fact move.
func (r *reader) checkCashAccounts(own side, securities string) {
	for _, holder := range []*element{r.body.at("QtyAndAcctDtls"), r.body.at("CshPties/" + own.cashParty)} {
		name := cashAccountIn(holder)
		if name == "" || instruction.CheckAccountID(securities) != nil {
			continue
		}
		if account := r.cashAccountOf(securities); !r.isNameOf(name, account) {
			r.fail("CASH", "The cash moves in the account %.35s, and the gateway has not been told that %.35s is a name for it.", account, name)
			return
		}
	}
}

// checkCashParties refuses a payer, a payee or a bank from outside a side's chain, since the cash moves between the two
// members. A party without a BIC is accepted, since it can't be told from one of the member's clients.
func (r *reader) checkCashParties(of side, member uint64) {
	for _, role := range []string{of.cashParty, of.cashParty + "Agt"} {
		party := r.body.at("CshPties/" + role)
		bic := bicOf(party)
		inChain := slices.ContainsFunc(r.body.at(of.chain).parts(), func(link *element) bool { return bicOf(link) == bic })
		if bic == "" || inChain || r.isDepository(bic) {
			continue
		}
		if found, isMember := r.find(party); !isMember || found.Member != member {
			r.fail("CASH", "CshPties/%s is %.11s, which is not in %s. Cash moves only between the two members' accounts.", role, bic, of.chain)
		}
	}
}
