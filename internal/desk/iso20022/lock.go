package iso20022

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// readLock reads a free trade that an agent, the intermediary, pays for outside the ledger. The lock gets no hashes yet.
func (r *reader) readLock() {
	parties := r.body.at("CshPties")
	named := parties.at("Intrmy")
	if named == nil {
		r.checkNamesNoAgent(parties)
		return
	}
	agent, isMember := r.find(named)
	switch {
	case !slices.Contains([]instruction.Kind{instruction.DeliverFree, instruction.ReceiveFree}, r.in.Kind):
		r.fail("CASH", "CshPties/Intrmy names the agent of an outside payment, so the trade must be FREE and matched by both sides.")
	case !isMember || agent.Member == r.in.From.Member || agent.Member == r.in.To.Member:
		r.fail("CASH", "CshPties/Intrmy is %.35s, but the agent of an outside payment must be a third member.", describe(named))
	case r.AgentURL(agent) == "":
		r.fail("CASH", "The gateway has not been told the URL of the agent %v.", agent)
	case len(parties.parts()) > 1 || cashAccountIn(named) != "" || cashAccountIn(r.body.at("QtyAndAcctDtls")) != "":
		r.fail("CASH", "The agent pays between the accounts that it has for the two members, so no other cash party or account can be named.")
	case r.in.From == r.in.To:
		r.fail("SAFE", "A trade with an outside payment must be between two different accounts.")
	case r.in.Schedule.Matching.CommonRef == "":
		r.fail("IIND", "A trade with an outside payment needs a CmonId that is new.")
	case r.in.Schedule.Partial || r.in.Schedule.Links.With != "":
		r.fail("SETS", "A trade with an outside payment can't settle in parts, or WITH another.")
	default:
		currency, amount := r.readAmount()
		r.in.Lock = &instruction.Lock{Agent: agent.Member, Currency: currency, Amount: amount}
	}
}

// checkNamesNoAgent refuses a free trade that names an agent as an allegement does. With no lock it would give the bonds away.
func (r *reader) checkNamesNoAgent(parties *element) {
	for _, party := range parties.parts() {
		third, isMember := r.find(party)
		isThird := isMember && third.Member != r.in.From.Member && third.Member != r.in.To.Member
		if r.free && isThird && (r.body.has("SttlmAmt") || r.AgentURL(third) != "") {
			r.fail("CASH", "CshPties/%s is %v, a third member. If it is the agent of an outside payment, name it as CshPties/Intrmy. If none is due, leave it out.", party.name, third)
		}
	}
}

// AgentURL returns where an agent gives its hashes, or "".
func (s *Settings) AgentURL(agent Party) string {
	return cmp.Or(s.AgentURLs[agent.number()], s.AgentURLs[agent.BIC])
}

// allegedPayment gives the amount, and a lock's agent. A sese.028 has no Intrmy, so that is the debtor's agent.
func (t *trade) allegedPayment() []*element {
	lock := t.in.Lock
	if lock == nil {
		return list(t.amount("SttlmAmt", t.in.Amount))
	}
	agent := t.partyNumbered(lock.Agent)
	amount := &element{name: "Amt", currency: lock.Currency, text: instruction.FormatAmount(lock.Currency, lock.Amount)}
	return list(group("CshPties/DbtrAgt", cmp.Or(leaf("Id/BICFI", agent.BIC), agent.id())),
		group("SttlmAmt", amount, leaf("CdtDbtInd", cashDirection(t.receives))))
}
