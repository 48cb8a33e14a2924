package agent

import (
	"context"
	"errors"
	"slices"
	"time"
)

// A restart of either network can part a payment from its delivery when the lock is no longer open. No worker sees to those.

// recheck looks again for a payment that a restart of the other network may have given up.
func (a *Agent) recheck(ctx context.Context, last *entry) (hasChanged bool, _ error) {
	if last.At == (place{}) {
		return false, nil
	}
	if stands, err := a.Connector.Stands(ctx, last.Payment, last.At); stands || err != nil {
		return false, err
	} else if last.Why == ownersWord { // It may have been paid by hand, so the lack of its ref would prove nothing.
		return false, errors.New("the owner said that it was paid before the other network was restarted")
	}
	found, err := a.Connector.Find(ctx, last.Payment)
	if err != nil || last.Stage == refused && found.Stage != paid { // The secret that returns may be out, so it is never sent again.
		return false, err
	}
	next := *last
	if next.Finding, next.IsUndone = found, found.Stage != paid; !found.Stage.isFinal() {
		next.Stage = ordered
	}
	_, err = a.payments.replace(last, next)
	return true, err
}

func (a *Agent) recheckAll(ctx context.Context) error {
	var faults []error
	var loose []Doubt
	for _, e := range a.payments.placed() {
		if _, err := a.recheck(ctx, e); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil && !errors.Is(err, errOvertaken) && !errors.Is(err, errElsewhere) {
			faults, loose = append(faults, err), append(loose, unchecked.of(e.ID))
		}
	}
	a.change(func() { a.unchecked = loose })
	return errors.Join(faults[:min(len(faults), 3)]...)
}

// keepReviewing takes the owner's decisions, and names the payments that have parted from their deliveries.
func (a *Agent) keepReviewing(ctx context.Context) {
	for {
		loose := a.takeDecisions()
		if g := a.payments.gap(); !g.HasNewSecrets && g.isReachedBy(a.restarts) {
			loose = append(loose, undoneGap)
		}
		for _, e := range a.parted() {
			if _, delivered := a.payments.find(e.key()); a.restarts.keep(delivered) {
				loose = append(loose, undonePayment.of(e.ID))
			} else {
				loose = append(loose, undoneTrade.of(e.ID))
			}
		}
		if a.change(func() { a.loose = loose }); !pause(ctx, time.Second) {
			return
		}
	}
}

// parted returns the payments with no open lock that may have been made without a delivery, or were undone after one.
func (a *Agent) parted() []*entry {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.DeleteFunc(a.payments.unpaired(a.restarts), func(e *entry) bool { return a.deals[e.key()] != nil })
}

// keepSearching learns the fate of payments that are under way and have no open lock.
func (a *Agent) keepSearching(ctx context.Context) {
	for pause(ctx, longestPause) {
		for _, e := range a.parted() {
			if e.Stage != ordered {
				continue
			}
			if found, err := a.Connector.Find(ctx, e.Payment); err == nil && found.Stage.isFinal() {
				_ = a.enter(e, found) // The next round tries again.
			}
		}
	}
}
