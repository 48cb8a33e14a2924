package iso20022

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// To pledge bonds, or to release them, moves them between two sub-balances of their owner's account, which a semt.013 asks
// for. To take them moves them to another member, so that is a sese.023.

const pledged = "PLED"

func isAvailable(balance string) bool { return slices.Contains([]string{"AWAS", "AVAI"}, balance) }

// asSettlement returns what a semt.013 says of its bond, date, priority and links, in the places where a sese.023 has that.
func asSettlement(body *element) *element {
	details := body.at("IntraPosDtls")
	return group("", append(body.all("Lnkgs"), body.at("FinInstrmId"), group("TradDtls/SttlmDt/Dt", details.at("SttlmDt").parts()...),
		group("QtyAndAcctDtls/SttlmQty/Qty", details.at("SttlmQty").parts()...), group("SttlmParams", details.at("Prty")))...)
}

// readPledging reads a semt.013.
func (r *reader) readPledging() {
	body, details := r.body, r.body.at("IntraPosDtls")
	r.body = asSettlement(body)
	r.readDates()
	r.readSecurities()
	r.readHandling()
	r.readLinks()
	r.body = body
	owner, taker := r.Owner, r.Owner
	if body.has("AcctOwnr") {
		owner = r.memberNamed(body.at("AcctOwnr"), "SAFE", "AcctOwnr")
	}
	if id := details.at("SctiesSubBalId"); id.textAt("Id") != "" {
		taker = r.memberNamed(group("", asProprietary(id)), "ICAG", "SctiesSubBalId/Id")
	}
	source := instruction.Account{Member: owner.Member, ID: accountOf(body)}
	switch from, to := details.textAt("BalFr/Tp/Cd"), details.textAt("BalTo/Tp/Cd"); {
	case isAvailable(from) && to == pledged && owner.Member == r.Owner.Member && taker.Member != r.Owner.Member:
		r.in.Kind, r.in.From, r.in.To, r.in.Subject = instruction.Pledge, source, source.PledgedTo(taker.Member), taker.Member
	case from == pledged && isAvailable(to) && owner.Member != r.Owner.Member && taker.Member == r.Owner.Member:
		r.in.Kind, r.in.From, r.in.To, r.in.By = instruction.EndPledge, source.PledgedTo(taker.Member), source, taker.Member
	case len(r.faults) == 0:
		r.fail("SETS", "Move your own bonds from AWAS to PLED, with the taker in SctiesSubBalId. Only the taker can move them back, with the owner in AcctOwnr.")
	}
	r.checkSource(source)
}

// asProprietary returns an id whose issuer is optional as a PrtryId. It is this depository's if it names no issuer or scheme.
func asProprietary(id *element) *element {
	issuer := cmp.Or(id.textAt("Issr", "SchmeNm/Cd", "SchmeNm/Prtry"), memberScheme)
	return group("PrtryId", leaf("Id", id.textAt("Id")), leaf("Issr", issuer))
}

func (r *reader) memberNamed(party *element, code, field string) Party {
	found, isMember := r.find(party)
	if !isMember {
		r.fail(code, "%s must be a member's BIC, or its number with no other issuer than %s.", field, memberScheme)
	}
	return found
}

func (r *reader) checkSource(source instruction.Account) {
	if instruction.CheckAccountID(source.ID) != nil || instruction.IsKeptForPledges(source.ID) {
		r.fail("SAFE", "SfkpgAcct/Id must name the account that the bonds are pledged from.")
	}
}

// safekeeping names an account. A pledge account's identifier may be too long for the Id, which then ends in a digest of it.
func safekeeping(id string) *element {
	if len(id) <= instruction.MaxAccountIDLength {
		return leaf("SfkpgAcct/Id", id)
	}
	digest := sha256.Sum256([]byte(id))
	return group("SfkpgAcct", leaf("Id", fmt.Sprintf("%.18s~%x", id, digest[:8])), leaf("Nm", id))
}

func (r *reader) takesPledged() bool {
	return r.body.textAt("SttlmParams/DlvrgSctiesSubBalTp/Id") == pledged
}

// readTaking turns a free receipt from the sub-balance PLED into the end of that pledge.
func (r *reader) readTaking() {
	if r.in.Kind != instruction.ReceiveFree || r.in.From.Member == r.Owner.Member {
		r.fail("SETS", "Only its taker can move what is pledged, by a free receipt from the owner's account.")
		return
	}
	r.checkSource(r.in.From)
	r.in.Kind, r.in.By, r.in.From = instruction.EndPledge, r.Owner.Member, r.in.From.PledgedTo(r.Owner.Member)
}

func staysWithItsOwner(in *instruction.Instruction) bool {
	return in.Kind.IsPledging() && in.From.Member == in.To.Member
}

// confirmPledging confirms a pledge or a release, to the owner or to the taker.
func (t *trade) confirmPledging(r *receipt.Receipt) Reply {
	from, to, held := "AWAS", pledged, t.in.To
	if t.in.Kind == instruction.EndPledge {
		from, to, held = to, from, t.in.From
	}
	source, taker, _ := held.Pledge()
	return t.reply(PledgeConfirmation,
		group("AddtlParams", partOf(r), t.ownRef()),
		group("AcctOwnr", t.partyNumbered(source.Member).id().parts()...), leaf("SfkpgAcct/Id", source.ID), t.instrument(),
		group("IntraPosDtls", t.quantity("SttldQty", r.Moved().Quantity),
			leaf("SctiesSubBalId/Id", cmp.Or(t.partyNumbered(taker).BIC, strconv.FormatUint(taker, 10))),
			group("SttlmDt", t.moment(time.UnixMilli(int64(r.AsOf())))), leaf("BalFr/Tp/Cd", from), leaf("BalTo/Tp/Cd", to)))
}
