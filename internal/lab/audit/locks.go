package audit

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"math/big"
	"slices"
)

// These are the rules of docs/specification/locks.md.

const (
	settled, cancelled, notPermitted = "settled", "cancelled", "not permitted"
	locked, beingPaid, returned      = "locked", "being paid", "returned to the seller"
	isLocked, suspended              = "the bonds are locked", "member suspended"
	beingRepaid, repaid              = "the bond is being repaid", "the bond has been repaid"
	cancelRequested                  = "cancellation requested"
	vault                            = "~pledge~lock"
)

// A lock is a trade whose bonds have been locked.
type lock struct {
	// outcome is the seller's step "locked".
	outcome
	// sides has the seller's outcomes and then the buyer's, from that step on.
	sides [2][]outcome
	// requests has the outcomes of those that name either side, from that time on.
	requests []outcome
}

func (l *lock) parties() []string {
	return []string{l.text("from_member"), l.text("to_member"), l.text("agent")}
}

func (f *feeds) findLocks() {
	bySide := map[string]*lock{}
	for _, o := range f.outcomes {
		if o.said() != locked || !o.is("kind", "DELIVER_FREE", "RECEIVE_FREE") || bySide[o.name()] != nil {
			continue
		}
		if o.is("kind", "DELIVER_FREE") {
			f.locks = append(f.locks, &lock{outcome: o})
		}
		// The buyer's step follows the seller's at once, in every feed.
		if last := len(f.locks) - 1; last >= 0 {
			l, all, side := f.locks[last], f.byName[o.name()], slices.Index([]string{"DELIVER_FREE", "RECEIVE_FREE"}, o.text("kind"))
			l.sides[side] = all[slices.IndexFunc(all, func(o outcome) bool { return o.said() == locked }):]
			bySide[o.name()] = l
		}
	}
	for _, o := range f.outcomes {
		l := bySide[cmp.Or(o.text("target_sender"), o.text("sender"))+" "+o.text("target")]
		if l != nil && o.at() >= l.at() && !o.isUntried() && !o.is("kind", "CLAIM") {
			l.requests = append(l.requests, o)
		}
	}
	for _, l := range f.locks {
		f.noteLock(l)
	}
}

func (f *feeds) noteLock(l *lock) {
	for _, o := range l.sides[0] {
		f.set(fact{"ended", l.name()}, o.at(), o.text("outcome") != "")
		if o.said() == beingPaid {
			f.set(fact{"paying", l.name()}, o.at(), true)
		}
	}
	for _, o := range l.requests {
		if o.is("kind", "CANCEL") && (o.said() == cancelRequested || f.endsAWait(o)) {
			f.set(fact{"cancelled by " + o.text("sender"), l.name()}, o.at(), o.said() == cancelRequested)
		}
	}
	for _, o := range f.outcomes {
		member := when(o.is("kind", "CLOSE_OUT"), o.text("subject")) + when(o.is("kind", "REVOKE_KEY"), o.text("sender"))
		if o.said() == settled && o.at() >= l.at() && slices.Contains(l.parties()[:2], member) {
			f.set(fact{"held", l.name()}, o.at(), true)
		}
	}
}

func (l *lock) opensWith(hash string, request outcome) bool {
	secret, _ := hex.DecodeString(request.text("secret"))
	sum := sha256.Sum256(secret)
	return l.text(hash) == hex.EncodeToString(sum[:])
}

// answer is the table of requests.
func (l *lock) answer(request outcome, is func(property, of string) bool) string {
	sender, parties, bond := request.text("sender"), l.parties(), l.text("isin")
	seller, buyer, agent := parties[0], parties[1], parties[2]
	isPaying, isSuspended := is("paying", l.name()), is("suspended", seller) || is("suspended", buyer)
	freeze := freezeOn(is, bond, l.account("from"), l.account("to"))
	ending := cmp.Or(when(is("being repaid", bond), beingRepaid), settled)
	switch {
	case is("ended", l.name()) || !slices.Contains(parties, sender):
		return cmp.Or(when(request.is("kind", "CANCEL"), "nothing to cancel"), "not open")
	case request.is("kind", "START_PAYMENT"):
		return cmp.Or(when(sender != agent, notPermitted), when(isPaying, isLocked), when(isSuspended || is("suspended", agent), suspended),
			freeze, when(is("repaid", bond), repaid), when(is("being repaid", bond), beingRepaid), when(is("held", l.name()), notPermitted), settled)
	case request.is("kind", "UNLOCK") && request.text("secret") == "":
		return cmp.Or(when(sender != seller, notPermitted), when(isSuspended, suspended), freeze, ending)
	case request.is("kind", "UNLOCK") && l.opensWith("deliver_hash", request):
		return cmp.Or(when(!isPaying, notPermitted), ending)
	case request.is("kind", "UNLOCK"):
		return cmp.Or(when(!l.opensWith("return_hash", request), "wrong secret"), ending)
	case isPaying || !request.is("kind", "CANCEL"):
		return isLocked
	}
	hasAsked := func(member string) bool { return member == sender || is("cancelled by "+member, l.name()) }
	if sender == agent || hasAsked(seller) && hasAsked(buyer) {
		return ending
	}
	return cmp.Or(when(is("cancelled by "+sender, l.name()), "cancellation already requested"), cancelRequested)
}

// endsAWait reports whether an outcome is the ending of a CANCEL that had waited for the other side's.
func (f *feeds) endsAWait(o outcome) bool {
	return o.said() != cancelRequested && slices.ContainsFunc(f.byName[o.name()], func(o outcome) bool { return o.said() == cancelRequested })
}

// checkLockRequests leaves out those of the time of the locking, which may have come first, and the endings of those that waited.
func (f *feeds) checkLockRequests(t *Tally) {
	for _, l := range f.locks {
		for _, o := range l.requests {
			if o.at() == l.at() || f.endsAWait(o) {
				continue
			}
			given := cmp.Or(when(o.is("outcome", "limit reached", wouldOverflow), settled), o.said())
			f.judge(t, o, given, func(is func(string, string) bool) string { return l.answer(o, is) })
		}
	}
}

// effectOf returns the step that a request which has settled gives the trade, unless the bond has been repaid.
func (l *lock) effectOf(request outcome) string {
	returns := request.is("kind", "CANCEL") || l.opensWith("return_hash", request)
	return cmp.Or(when(request.is("kind", "START_PAYMENT"), beingPaid), when(returns, returned), settled)
}

func (f *feeds) checkLockSteps(t *Tally) {
	type event struct {
		at   int64
		step string
	}
	inCash := map[string]string{settled: repaid, returned: cancelled}
	for _, l := range f.locks {
		var steps [2][]event
		for side, outcomes := range l.sides {
			for _, o := range outcomes {
				if !o.is("step", locked, cancelRequested) {
					steps[side] = append(steps[side], event{o.at(), o.said()})
				}
			}
		}
		var asked []event
		for _, o := range l.requests {
			effect := event{o.at(), l.effectOf(o)}
			if isRepaid, isInDoubt := f.knows(fact{"repaid", l.text("isin")}, o.at()); isRepaid || isInDoubt && !slices.Contains(steps[0], effect) {
				effect.step = cmp.Or(inCash[effect.step], effect.step)
			}
			if o.said() == settled && (!f.endsAWait(o) || !slices.Contains(steps[0], effect)) {
				asked = append(asked, effect)
			}
		}
		slices.SortStableFunc(asked, func(a, b event) int {
			return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(when(a.step != beingPaid, "last"), when(b.step != beingPaid, "last")))
		})
		if t.fails(!slices.Equal(steps[0], asked) || !slices.Equal(steps[1], asked)) {
			t.example("%v. Its requests give %v, but the seller has had %v, and the buyer %v", l.outcome, asked, steps[0], steps[1])
		}
		if ending := l.sides[0][len(l.sides[0])-1]; ending.is("outcome", repaid, cancelled) {
			f.checkPrincipal(t, l, ending)
		}
	}
}

// checkPrincipal checks that the cash of a repaid bond has gone where the bonds would have.
func (f *feeds) checkPrincipal(t *Tally, l *lock, ending outcome) {
	number := func(o outcome, name string) *big.Int {
		n, _ := new(big.Int).SetString(o.text(name), 10)
		return cmp.Or(n, big.NewInt(1))
	}
	to := l.account(cmp.Or(when(ending.is("outcome", repaid), "to"), "from"))
	var owed, paid []string
	for _, o := range f.outcomes {
		switch {
		case o.said() != settled || o.text("isin") != l.text("isin"):
		case o.is("kind", "REPAY"):
			sum := new(big.Int).Mul(number(l.outcome, "quantity"), number(o, "amount"))
			if sum.Div(sum, number(o, "quantity")); sum.Sign() > 0 {
				owed = append(owed, sum.String()+" to "+to)
			}
		case o.is("kind", "CLAIM") && o.account("from") == l.account("from")+vault && o.text("target") == l.text("ref"):
			paid = append(paid, o.text("moved_amount")+" to "+o.account("to"))
		}
	}
	if t.fails(!slices.Equal(owed, paid)) {
		t.example("%v, and its vault has paid %v in place of %v", ending, paid, owed)
	}
}
