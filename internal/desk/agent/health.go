package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"
)

// A Doubt is something that the agent can't end by itself. Anyone may read its exported fields, so they tell nothing of a trade.
type Doubt struct {
	Payment string `json:"payment,omitzero"`
	Why     string `json:"why"`
	// Step is what the owner can do to end it.
	Step string `json:"step"`
	// detail is only for the agent's own log.
	detail string
	// isAtOnce says that waiting won't help. Any other doubt about a lock is named only once the agent's patience is over.
	isAtOnce bool
}

const sayFate = "ask the payment system, and make the file decided/ID.paid, decided/ID.refused, or decided/ID.unsent to have it paid now"

var (
	stillOpen  = Doubt{Why: "the lock is still open", Step: "mend the cause that the agent's log gives"}
	notOrdered = Doubt{Why: "its payment has started, and can't be ordered",
		Step: "restore its accounts, or make the file decided/ID.unsent to pay between the present ones, or decided/ID.refused"}
	unanswered    = Doubt{Why: "can't tell whether it has been paid, so neither secret is revealed", Step: sayFate}
	startedByHand = Doubt{Why: "it is being paid, and not by this agent", Step: "have the seller deliver with unlock --unpaid if it has been paid"}
	notStarted    = Doubt{Why: "it may have been paid, but a restart has undone the start of its payment, and the ledger refuses another",
		Step: "have the suspension, freeze or hold lifted, or the seller deliver with unlock --unpaid; if the money goes back, make the file decided/ID.refused"}
	lostPayment     = Doubt{Why: "its payment has started, and the log of payments may lack what became of it", Step: sayFate, isAtOnce: true}
	unsureRejection = Doubt{Why: "an order of it has been rejected, but the log of payments may lack a later one", Step: sayFate, isAtOnce: true}
	olderLock       = Doubt{Why: "it may have been paid for at a time that the log of payments doesn't cover", isAtOnce: true,
		Step: "for each order whose trade has not ended, make the file decided/PAYMENT.paid or .refused, and then make decided/" + restUnsent}
	undoneGap    = Doubt{Why: "a restart may have given up trades that were paid for at a time that the log of payments doesn't cover", Step: olderLock.Step}
	otherSecrets = Doubt{Why: "its hashes are not of these secrets, and it may have been paid for under others", isAtOnce: true,
		Step: "restore " + seedName + "; or have the seller deliver what has been paid for, and make the file decided/" + restUnsent}
	undoneTrade = Doubt{Why: "it may have been paid, and its trade has been given up or returned",
		Step: "have both sides send the trade again, which is then delivered with no second payment; or have them put it right, and make the file decided/ID.closed"}
	undonePayment = Doubt{Why: "its bonds were delivered, and a restart of the other network has given up the payment",
		Step: "have the buyer pay again, and make the file decided/ID.paid"}
	unchecked = Doubt{Why: "a restart of the other network may have given up the payment, and it can't be looked up",
		Step: "restore the payer's key, or look it up and make the file decided/ID.paid or decided/ID.refused"}
	badDecision   = Doubt{Why: "a file in decided can't be acted on", Step: "rename or remove the file that the agent's log names"}
	unclearAnswer = Doubt{Why: "a file in the inbox can't be acted on", Step: "ask the payment system for a clear answer, and take out the file that the agent's log names"}
	cutOff        = Doubt{Why: "no new block has come from the network", Step: "see that the agent reaches its nodes, and that the network moves"}
	catchingUp    = Doubt{Why: "the history has not been read up to the present", Step: "see that the agent reaches its nodes, and an archive if they have pruned that history"}
)

func (d Doubt) of(payment string) Doubt {
	d.Payment, d.Step = payment, strings.ReplaceAll(d.Step, "/ID.", "/"+payment+".")
	return d
}

func (d Doubt) because(err error) Doubt {
	d.detail = err.Error()
	return d
}

// health is the answer of GET /health.
type health struct {
	Working bool `json:"working"`
	Open    int  `json:"open"`
	// Overdue counts the locks that are merely late, and Undecided all other doubts.
	Overdue   int     `json:"overdue"`
	Undecided int     `json:"undecided"`
	Doubts    []Doubt `json:"doubts,omitzero"`
}

// listedDoubts bounds the answer of a public address. The agent's log has them all.
const listedDoubts = 100

// health counts all doubts, and lists those of so many locks.
func (a *Agent) health(listed int) health {
	inbox := a.Connector.Doubts()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isSilent := time.Since(a.heard) > a.Patience
	h := health{Working: a.isWorking && !isSilent, Open: len(a.locks), Doubts: slices.Concat(a.loose, a.unchecked, inbox)}
	h.Undecided = len(h.Doubts)
	for _, l := range a.locks {
		if l.doubt == (Doubt{}) || !l.doubt.isAtOnce && time.Since(time.UnixMilli(int64(l.Since))) <= a.Patience {
			continue
		}
		if listed--; listed >= 0 {
			d := l.doubt.of(l.payment.ID)
			d.detail = fmt.Sprintf("the trade %s of member %d", l.side.Ref, l.side.From.Member)
			h.Doubts = append(h.Doubts, d)
		}
		if l.doubt == stillOpen {
			h.Overdue++
		} else {
			h.Undecided++
		}
	}
	if isSilent && a.isWorking {
		h.Doubts = append(h.Doubts, cutOff)
	} else if isSilent {
		h.Doubts = append(h.Doubts, catchingUp)
	}
	return h
}

func (a *Agent) serveHealth(w http.ResponseWriter, _ *http.Request) {
	h := a.health(listedDoubts)
	slices.SortFunc(h.Doubts, func(d, other Doubt) int { return cmp.Compare(d.Payment, other.Payment) })
	h.Doubts = h.Doubts[:min(len(h.Doubts), listedDoubts)]
	if w.Header().Set("Content-Type", "application/json"); !h.Working || len(h.Doubts) > 0 {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	_ = json.NewEncoder(w).Encode(h) // The caller has gone.
}

// keepWatch logs each doubt once, for as long as it lasts.
func (a *Agent) keepWatch(ctx context.Context) {
	for said := map[Doubt]bool{}; pause(ctx, time.Second); {
		now := map[Doubt]bool{}
		for _, d := range a.health(math.MaxInt).Doubts {
			if now[d] = true; said[d] {
				continue
			}
			if e, _ := a.payments.find(paymentKey(d.Payment[:min(len(d.Payment), keyDigits)])); e != nil && d.detail == "" && e.CommonRef != "" {
				d.detail = fmt.Sprintf("the deal %s, for which member %d pays member %d", e.CommonRef, e.Payer, e.Payee)
			}
			a.Log.Error(d.Why, "payment", d.Payment, "about", d.detail, "step", d.Step)
		}
		said = now
	}
}
