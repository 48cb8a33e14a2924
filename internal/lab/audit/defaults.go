package audit

import (
	"cmp"
	"slices"
	"strings"
)

// These are the rules of docs/specification/supervision.md.

const accountFrozen, bondFrozen, closedOut = "the account is frozen", "the bond is frozen", "closed out"

// noteOrder notes the facts that an outcome changes.
func (f *feeds) noteOrder(o outcome) {
	at, subject := o.at(), o.text("subject")
	if o.is("kind", "REPAY") && !o.isUntried() {
		from, changes := fact{"being repaid", o.text("isin")}, f.changes[fact{"being repaid", o.text("isin")}]
		if o.text("step") != "" {
			f.set(from, max(at, o.time("record")), true)
		} else if len(f.byName[o.name()]) > 1 {
			f.changes[from] = append(slices.DeleteFunc(changes, func(c turn) bool { return c.at > at }), turn{at, false})
		}
	}
	if o.said() != settled {
		return
	}
	switch kind := o.text("kind"); kind {
	case "REPAY":
		f.set(fact{"repaid", o.text("isin")}, at, true)
	case "SUSPEND", "REINSTATE":
		f.set(fact{"suspended", subject}, at, kind == "SUSPEND")
		for _, mandate := range f.mandates(when(kind == "REINSTATE", subject)) {
			if mandate.at() <= at {
				f.set(fact{"mandate", mandate.name()}, at, false)
			}
		}
	case "APPOINT", "DISMISS":
		if isNamed, _ := f.knows(fact{"named", subject}, at+1); o.is("role", "supervisor") && isNamed != (kind == "APPOINT") {
			f.set(fact{"named", subject}, at, !isNamed)
			if !isNamed {
				f.changes[fact{"in notice", subject}] = []turn{{at - 1, true}, {at + f.roles.KeyRecoveryDelay().Milliseconds(), false}}
			}
		}
	case "FREEZE", "THAW":
		f.set(fact{"frozen", o.account("to")}, at, kind == "FREEZE")
	case "FREEZE_BOND", "THAW_BOND":
		f.set(fact{"frozen", o.text("asset")}, at, kind == "FREEZE_BOND")
	case "MOVE_ACCOUNTS":
		f.set(fact{"mandate", o.name()}, at, true)
	}
}

// mandates returns each MOVE_ACCOUNTS of a member's accounts that has settled, oldest first.
func (f *feeds) mandates(member string) (all []outcome) {
	for _, o := range f.outcomes {
		if o.is("kind", "MOVE_ACCOUNTS") && o.said() == settled && o.is("from_member", member) {
			all = append(all, o)
		}
	}
	return all
}

func (f *feeds) checkOrders(t *Tally) {
	for _, o := range f.outcomes {
		if !o.is("kind", "FREEZE", "THAW", "FREEZE_BOND", "THAW_BOND", "CLOSE_OUT", "MOVE_ACCOUNTS") || o.isUntried() || strings.HasPrefix(o.said(), "unknown ") {
			continue
		}
		sender, defaulter := o.text("sender"), cmp.Or(o.text("from_member"), o.text("subject"))
		f.judge(t, o, o.said(), func(is func(string, string) bool) string {
			return cmp.Or(when(!is("named", sender), "no outcome"), when(is("in notice", sender), "the notice has not run out"), when(is("suspended", sender), notPermitted),
				when(defaulter != "" && !is("suspended", defaulter), "the member is not suspended"), settled)
		})
	}
}

func freezeOn(is func(property, of string) bool, bond string, accounts ...string) string {
	return cmp.Or(when(slices.ContainsFunc(accounts, func(account string) bool { return is("frozen", account) }), accountFrozen), when(is("frozen", bond), bondFrozen))
}

// moves reports whether an outcome has moved anything that a freeze would stop.
func (o outcome) moves() bool {
	switch {
	case o.is("kind", "COUPON", "REPAY"):
		return o.said() == "paying"
	case o.text("agent") != "":
		return o.said() == locked
	case o.is("kind", "INTEREST", "PRINCIPAL") || strings.HasSuffix(o.text("from_account"), vault):
		return false
	}
	return o.text("moved_quantity")+o.text("moved_amount") != "" || o.said() == settled && o.text("quantity")+o.text("amount") != ""
}

// checkFreezes leaves requests about locks to their own rules.
func (f *feeds) checkFreezes(t *Tally) {
	if !slices.ContainsFunc(f.outcomes, func(o outcome) bool { return o.is("kind", "FREEZE", "FREEZE_BOND") }) {
		return
	}
	for _, o := range f.outcomes {
		refusal := when(o.is("outcome", accountFrozen, bondFrozen), o.said())
		if refusal == "" && !o.moves() || o.is("kind", "START_PAYMENT", "UNLOCK") {
			continue
		}
		accounts := []string{o.account("from"), when(o.text("agent") == "", o.account("to"))}
		for _, side := range []string{"from", "to"} {
			accounts = append(accounts, o.text(side+"_member")+"/"+o.text(side+"_cash_account"))
		}
		if source, _, isPledged := strings.Cut(o.account("from"), "~pledge~"); isPledged && (f.beganWithNewDefaults || refusal == accountFrozen) {
			accounts = append(accounts, source)
		}
		bond := when(!o.is("kind", "CLAIM", "COUPON", "REPAY"), o.text("isin"))
		f.judge(t, o, refusal, func(is func(string, string) bool) string { return freezeOn(is, bond, accounts...) })
	}
}

// hasAgreed reports whether a member has agreed to the trade of which this is a step.
func (o outcome) hasAgreed(member string) bool {
	isOfBoth := o.is("kind", "DVP", "CLAIM", "DELIVER", "RECEIVE", "DELIVER_FREE", "RECEIVE_FREE") && o.said() != "unmatched"
	isTrade := isOfBoth || o.said() == "unmatched" || o.is("kind", "FOP", "PAY", "PLEDGE", "END_PLEDGE", "ASK_WITHDRAWAL", "SWEEP")
	return isTrade && !o.isUntried() && o.text("step") != "" && (o.is("sender", member) || isOfBoth && (o.is("from_member", member) || o.is("to_member", member)))
}

// isUnapproved reports whether this is the step of a trade or a withdrawal that a member has signed, and that awaits approval.
func (o outcome) isUnapproved(member string) bool {
	isOfBoth := o.is("kind", "DVP", "REDEEM", "WITHDRAW")
	isOwn := o.is("kind", "FOP", "PAY", "DELIVER", "RECEIVE", "DELIVER_FREE", "RECEIVE_FREE", "PLEDGE", "END_PLEDGE", "ASK_WITHDRAWAL", "SWEEP")
	return o.said() == "awaiting approval" && ((isOwn || isOfBoth) && o.is("sender", member) || isOfBoth && (o.is("from_member", member) || o.is("to_member", member)))
}

func (f *feeds) checkCloseOuts(t *Tally) {
	explained := map[string]bool{}
	for _, order := range f.outcomes {
		if !order.is("kind", "CLOSE_OUT") || order.said() != settled {
			continue
		}
		for name, all := range f.byName {
			if !slices.ContainsFunc(all, func(o outcome) bool { return o.said() == locked && o.at() <= order.at() }) && f.checkClosedOut(t, order, all) {
				explained[name] = true
			}
		}
	}
	for _, o := range f.outcomes {
		if o.said() == closedOut && !o.is("kind", "CANCEL") && t.fails(!explained[o.name()] || o.moves()) {
			t.example("%v, though it has moved something, or no member that had agreed to it was closed out", o)
		}
	}
}

// checkClosedOut takes all the outcomes of one instruction, and reports whether a close-out may have found it open.
func (f *feeds) checkClosedOut(t *Tally, order outcome, all []outcome) bool {
	byTime, member := func(o outcome, at int64) int { return cmp.Compare(o.at(), at) }, order.text("subject")
	first, _ := slices.BinarySearchFunc(all, order.at(), byTime)
	later, _ := slices.BinarySearchFunc(all, order.at()+1, byTime)
	endsUnapproved := f.beganWithNewDefaults || all[len(all)-1].said() == closedOut
	hasAgreed := func(o outcome) bool { return o.hasAgreed(member) || endsUnapproved && o.isUnapproved(member) }
	if first == 0 || !hasAgreed(all[first-1]) {
		return slices.ContainsFunc(all[first:later], hasAgreed)
	}
	// What has the close-out's own time may have come before it, but the member was suspended then. One that is overdue lapses.
	_, isNewlySuspended := f.knows(fact{"suspended", member}, order.at())
	hasMoved := slices.ContainsFunc(all[later:], outcome.moves) || !isNewlySuspended && slices.ContainsFunc(all[first:later], outcome.moves)
	hasEnded := all[later-1].text("outcome") != "" || len(all) == later+1 && all[later].is("outcome", closedOut, lapsed)
	if t.fails(hasMoved || !hasEnded) {
		t.example("%v, and from the close-out of member %s on it has had %v", all[first-1], member, all[first:])
	}
	return true
}

func (f *feeds) checkTakeOvers(t *Tally) {
	for _, o := range f.outcomes {
		if !o.is("kind", "TAKE_OVER") || o.isUntried() {
			continue
		}
		// All other outcomes are those of any plain transfer.
		given := when(o.is("outcome", notPermitted, suspended), o.said())
		f.judge(t, o, given, func(is func(string, string) bool) string {
			successor := ""
			for _, mandate := range f.mandates(o.text("from_member")) {
				prefix, isPattern := strings.CutSuffix(mandate.text("from_account"), "*")
				if (o.is("from_account", prefix) || isPattern && strings.HasPrefix(o.text("from_account"), prefix)) && is("mandate", mandate.name()) {
					successor = mandate.text("subject")
				}
			}
			return cmp.Or(when(!o.is("sender", successor) || !o.is("to_member", successor) || is("named", successor), notPermitted), when(is("suspended", successor), suspended))
		})
	}
}
