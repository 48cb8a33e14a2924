package agent

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
)

// The owner decides what the agent can't, by the name of a file in this folder: a payment, a dot and a stage.
const (
	decidedName = "decided"
	// restUnsent says that no payment which the log lacks has been ordered, but those that the ledger shows as started.
	restUnsent = "rest.unsent"
	// ownersWord is the reason of each stage that the owner has decided.
	ownersWord = "the owner says so"
)

var decisionName = regexp.MustCompile(`^(?:lock)?([0-9a-f]{30}(?:[0-9a-f]{2})?)\.(paid|refused|unsent|closed)$`)

func isUnsent(name string) bool { return strings.HasSuffix(plainName(name), "."+string(unsent)) }

func (a *Agent) listDecisions() (names []string, _ error) {
	files, err := os.ReadDir(a.path(decidedName))
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), ".") {
			names = append(names, file.Name())
		}
	}
	return names, err
}

// takeDecisions returns a doubt for each file that it can't take. A word that lets payments be made comes last, and only if all
// before it has been understood.
func (a *Agent) takeDecisions() (doubts []Doubt) {
	names, err := a.listDecisions()
	if err != nil {
		return []Doubt{badDecision.because(err)}
	}
	said := map[paymentKey]int{}
	for _, name := range names {
		if parts := decisionName.FindStringSubmatch(plainName(name)); parts != nil {
			said[paymentKey(parts[1][:keyDigits])]++
		}
	}
	for _, name := range names {
		parts := decisionName.FindStringSubmatch(plainName(name))
		switch {
		case name == restUnsent:
			continue
		case parts == nil:
			err = errors.New("it is not a payment's ID and then .paid, .refused, .unsent or .closed")
		case said[paymentKey(parts[1][:keyDigits])] > 1:
			err = errors.New("another file names the same payment")
		default:
			err = a.decide(name, parts[1], stage(parts[2]))
		}
		if err != nil {
			doubts = append(doubts, badDecision.because(fmt.Errorf("%s: %w", a.path(decidedName, name), err)))
		}
	}
	if doubts == nil && slices.Contains(names, restUnsent) {
		if err := a.vouchForRest(); err != nil {
			return []Doubt{badDecision.because(err)}
		}
	}
	return doubts
}

// decide takes one word. A file that says unsent goes before it counts, since it would pay twice if it counted twice.
func (a *Agent) decide(name, id string, word stage) error {
	next := entry{Payment: Payment{ID: id}}
	last, _ := a.payments.find(next.key())
	a.change(func() {
		if open := a.deals[next.key()]; open != nil {
			next.Payment = open[0].payment
		}
	})
	if last != nil && last.Route != (Route{}) {
		next.Payment = last.Payment
	}
	next.Finding = Finding{Stage: word, Why: ownersWord}
	if word == paid {
		next.At = a.Connector.Present(next.Payment)
	} else if word == unsent {
		next.Repeat = repeatAfter(next.Repeat)
	}
	if word == unsent && last != nil && last.Stage.isFinal() {
		return fmt.Errorf("the log has it as %s", last.Stage)
	} else if err := a.Connector.Decide(next.Payment, word); err != nil {
		return err
	}
	if word == unsent {
		if err := a.dropDecision(name); err != nil {
			return err
		}
	}
	if _, err := a.payments.replace(last, next); err != nil {
		return err
	}
	a.Log.Warn("the owner has decided", "payment", next.ID, "as", word)
	a.change(func() {
		for _, l := range a.deals[next.key()] {
			l.wake()
		}
	})
	if word == unsent {
		return nil
	}
	return a.dropDecision(name)
}

func (a *Agent) vouchForRest() error {
	if err := a.dropDecision(restUnsent); err != nil {
		return err
	}
	g := a.payments.gap()
	g.HoldsOlder, g.Restarts = false, len(a.restarts)
	if err := a.payments.add(a.payments.withGap(g)); err != nil {
		return err
	}
	a.Log.Warn("the owner has decided that no other payment has been ordered")
	a.change(func() {
		for _, l := range a.locks {
			if l.doubt.isAtOnce {
				l.wake()
			}
		}
	})
	return nil
}

func (a *Agent) dropDecision(name string) error { return removeAll(a.path(decidedName, name)) }

// dropOldDecisions is for a directory that may be from a backup. What was unsent then may have been sent since.
func (a *Agent) dropOldDecisions() error {
	names, err := a.listDecisions()
	for _, name := range names {
		if err == nil && isUnsent(name) {
			a.Log.Warn("dropping a decision that may be out of date: make it again if it still holds", "file", a.path(decidedName, name))
			err = a.dropDecision(name)
		}
	}
	return err
}
