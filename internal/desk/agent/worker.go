package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// A worker takes one lock to its end. It keeps next to nothing: each step follows from the log and the ledger, so that a step
// after a crash is like any other.
type worker struct {
	*Agent
	*lock
	log *slog.Logger
	// sawStart says that it has the receipt of the start, which the feed may have yet to show.
	sawStart bool
	// heardAt is the time of the block of its last receipt, which the feed may have yet to show too.
	heardAt uint64
	// isDone says that the ledger no longer has the lock.
	isDone bool
}

// longestPause is between two tries. It bounds how long an answer about a payment that is in doubt lies unread.
const longestPause = 15 * time.Second

func (w *worker) run(ctx context.Context) {
	said := ""
	for wait := time.Second; !w.isDone && ctx.Err() == nil; {
		try, wake := context.WithCancel(ctx)
		w.change(func() { w.wake = wake })
		if err := w.step(try); err != nil && !errors.Is(err, errOvertaken) && try.Err() == nil {
			if err.Error() != said {
				said = err.Error()
				w.log.Warn("the lock stays for now", "why", err)
			}
			pause(try, wait)
			wait = min(2*wait, longestPause)
		}
		wake()
	}
}

func (w *worker) await(d Doubt) { w.change(func() { w.doubt = d }) }

// step takes the next one. It returns nil if there may be another to take at once.
func (w *worker) step(ctx context.Context) error {
	var isStarted, isCovered, isSecond, isOtherStarted bool
	g := w.payments.gap()
	w.change(func() {
		isStarted, isCovered = w.sawStart || w.hasStarted(), g.covers(w.lock, w.restarts)
		if w.isOwn {
			first := w.deals[w.payment.key()]
			isSecond = len(first) == 0 || first[0] != w.lock
			isOtherStarted = isSecond && len(first) > 0 && first[0].hasStarted()
		}
	})
	last, delivered := w.payments.find(w.payment.key())
	if err := w.payments.sync(); err != nil {
		return err
	}
	var e entry
	if last != nil {
		e = *last
	}
	switch isUnknown := last == nil || e.IsStale; {
	case !w.isOwn && (isStarted || isCovered):
		w.await(otherSecrets)
		return errors.New(otherSecrets.Why)
	case !w.isOwn:
		return w.decline(ctx, "the hashes are not this agent's for these terms")
	case isOtherStarted || w.restarts.keep(delivered) || e.Stage == closed:
		return w.decline(ctx, usedHashes)
	case isSecond:
		return errors.New("an earlier lock has the same hashes")
	case e.Stage == refused && !isStarted:
		return w.decline(ctx, "its payment has been refused")
	case isUnknown && (isStarted || e.Stage == ordered):
		return w.search(ctx, last, lostPayment)
	case isUnknown && isCovered:
		return w.search(ctx, last, olderLock)
	case e.Stage.mayHaveMoved() && !isStarted:
		return w.startAgain(ctx, last)
	case e.Stage == ordered:
		return w.pay(ctx, last)
	case e.Stage.isFinal():
		return w.reveal(ctx, last)
	}
	return w.begin(ctx, last, isStarted)
}

const usedHashes = "the hashes have been used for another trade"

// begin takes a payment that is known not to have been ordered up to its order.
func (w *worker) begin(ctx context.Context, last *entry, isStarted bool) (err error) {
	w.await(stillOpen)
	next := entry{Payment: w.dated(w.payment), Finding: Finding{Stage: prepared}}
	if last != nil {
		next.Repeat = last.Repeat
	}
	if isStarted && last.Stage == prepared {
		w.await(notOrdered)
		next.Route = last.Route
	} else if next.Route, err = w.Connector.Route(next.Payment); err != nil && isStarted {
		w.await(notOrdered)
		return err
	} else if err != nil {
		return w.decline(ctx, err.Error())
	}
	if err := w.Connector.Prepare(ctx, next.Payment); err != nil {
		return err
	}
	if last == nil || *last != next {
		if last, err = w.payments.replace(last, next); err != nil {
			return err
		}
	}
	if !isStarted {
		outcome, err := w.send(ctx, instruction.Instruction{Kind: instruction.StartPayment, Ref: w.secrets.startRef(w.side.Deal())})
		if _, isUsed := errors.AsType[*client.RefUsedError](err); isUsed {
			return w.decline(ctx, usedHashes)
		} else if err != nil {
			return err
		} else if outcome != instruction.Settled {
			return w.decline(ctx, outcome.String())
		}
		if w.sawStart = true; w.dated(w.payment).Date != next.Date {
			return nil // The start has outlasted its day, so the payment is prepared again.
		}
	}
	next.Stage = ordered
	_, err = w.payments.replace(last, next)
	return err
}

// startAgain is for a payment whose start a restart has undone. A refusal says nothing of the money, so it is sent until it
// settles. The first try uses up the ref that keeps a second lock from starting.
func (w *worker) startAgain(ctx context.Context, last *entry) error {
	w.await(notStarted)
	outcome, err := w.send(ctx, instruction.Instruction{Kind: instruction.StartPayment, Ref: w.secrets.startRef(w.side.Deal())})
	used, isUsed := errors.AsType[*client.RefUsedError](err)
	if isUsed && used.First.Outcome == instruction.Settled && !used.Voided() {
		return w.decline(ctx, usedHashes)
	} else if isUsed || err == nil && outcome != instruction.Settled {
		outcome, err = w.send(ctx, instruction.Instruction{Kind: instruction.StartPayment})
	}
	if w.sawStart = err == nil && outcome == instruction.Settled; w.sawStart || err != nil {
		return err
	}
	if last.Stage == ordered { // If it has been refused meanwhile, the lock needs no start.
		if found, err := w.Connector.Find(ctx, last.Payment); err == nil && found.Stage.isFinal() {
			return w.enter(last, found)
		}
	}
	return fmt.Errorf("the start of its payment is refused: %v", outcome)
}

// search looks in the other system for a payment of which the log may lack the last word.
func (w *worker) search(ctx context.Context, last *entry, d Doubt) error {
	w.await(d)
	next := entry{Payment: w.dated(w.payment), IsStale: true}
	if last != nil {
		next.Repeat = last.Repeat
	}
	if last != nil && last.Route != (Route{}) {
		next = *last
	} else {
		next.Route, _ = w.Connector.Route(next.Payment) // An answer may name it all the same.
		next.Route.Folders = disk.Identity{}            // Nothing shows that it left from these.
	}
	found, err := w.Connector.Find(ctx, next.Payment)
	if err != nil || found.Stage == "" || last != nil && found.Stage == last.Stage {
		return errors.Join(errors.New(d.Why), err)
	}
	if next.mayBeOvertaken(found) {
		w.await(unsureRejection)
		return errors.New(unsureRejection.Why)
	}
	next.Finding, next.IsStale = found, !found.Stage.isFinal()
	_, err = w.payments.replace(last, next)
	return err
}

// mayBeOvertaken reports whether a refusal may be that of a message which another has followed. The folders can have forgotten
// that one too. Without a route the payment may be a message.
func (e *entry) mayBeOvertaken(found Finding) bool {
	return e.IsStale && found.Stage == refused && (e.Route.Books == booksOfFolders || e.Route.Books == "")
}

func (w *worker) pay(ctx context.Context, last *entry) error {
	w.await(unanswered)
	found, err := w.Connector.Pay(ctx, last.Payment)
	if err != nil {
		return fmt.Errorf("%s: %w", unanswered.Why, err)
	}
	return w.enter(last, found)
}

// enter logs what the other system has said of a payment.
func (a *Agent) enter(last *entry, found Finding) error {
	if last.mayBeOvertaken(found) {
		return errors.New(unsureRejection.Why)
	}
	next := *last
	next.Finding, next.IsStale, next.IsUndone = found, false, last.IsUndone && found.Stage != paid
	_, err := a.payments.replace(last, next)
	return err
}

func (w *worker) reveal(ctx context.Context, last *entry) error {
	w.await(stillOpen)
	purpose := returns
	if last.Stage == refused {
		w.log.Warn("not paid", "why", last.Why)
	} else if hasChanged, err := w.recheck(ctx, last); hasChanged || err != nil {
		w.await(unchecked)
		return err
	} else {
		purpose = delivers
	}
	secret := w.secrets.of(w.side.Deal(), purpose)
	return w.end(ctx, instruction.Instruction{Kind: instruction.Unlock, Secret: &secret})
}

// decline cancels a lock for which nothing has been paid. It reveals no secret.
func (w *worker) decline(ctx context.Context, why string) error {
	w.await(stillOpen)
	w.log.Warn("declining to pay", "why", why)
	err := w.end(ctx, instruction.Instruction{Kind: instruction.Cancel})
	var isAlone bool
	w.change(func() { first := w.deals[w.payment.key()]; isAlone = len(first) > 0 && first[0] == w.lock })
	if e, _ := w.payments.find(w.payment.key()); isAlone && e != nil && e.Stage == prepared {
		_ = w.Connector.Forget(e.Payment) // What stays is never sent.
	}
	return err
}

// end sends a request that ends the trade. It may be refused for a while, as when the bond is being repaid.
func (w *worker) end(ctx context.Context, request instruction.Instruction) error {
	switch outcome, err := w.send(ctx, request); {
	case err != nil:
		return err
	case outcome == instruction.Settled:
		w.isDone = true
		return nil
	case outcome == instruction.IsLocked:
		w.await(startedByHand)
		return errors.New(startedByHand.Why)
	default: // If the trade is not open, the feed will say so.
		return errors.New(outcome.String())
	}
}

// send gives a request a new ref, unless it has one.
func (w *worker) send(ctx context.Context, request instruction.Instruction) (instruction.Outcome, error) {
	if request.Ref == "" {
		ref, err := w.Network.NewRef(ctx)
		if err != nil {
			return 0, err
		}
		request.Ref = w.Signer.OwnRef(ref)
	}
	request.By, request.Target, request.TargetSender = w.Signer.Member, w.side.Ref, &w.side.From.Member
	ending, err := w.Network.Settle(ctx, &request, w.Signer)
	if err != nil {
		return 0, err
	}
	w.heardAt = max(w.heardAt, ending.Time)
	return ending.Outcome, nil
}
