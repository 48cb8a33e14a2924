package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A lock is an open one that names the agent.
type lock struct {
	// side is the seller's, and body its encoding.
	side instruction.Instruction
	body []byte
	// hasStarted says that the history has shown it as being paid.
	hasStarted bool
	stop       func()
	// isOverdue says that the agent's patience with it is over, and isUndecided that it can't tell what became of its payment.
	isOverdue, isUndecided atomic.Bool
}

func newLock(body []byte, hasStarted bool) *lock {
	l := &lock{body: body, hasStarted: hasStarted, stop: func() {}}
	_ = l.side.ParseBody(body) // It has parsed before.
	return l
}

// A worker takes one lock to its end.
type worker struct {
	*Agent
	*lock
	wasStarted bool
	log        *slog.Logger
}

func (w *worker) run(ctx context.Context) {
	defer time.AfterFunc(w.Patience, w.complain).Stop()
	deal, terms := w.side.Deal(), w.side.Lock
	payment := Payment{w.secrets.paymentID(deal), w.side.To.Member, w.side.From.Member, terms.Currency, terms.Amount, w.side.Schedule.Matching.CommonRef}
	if why := w.begin(ctx, deal, payment); ctx.Err() != nil {
		return
	} else if why != nil {
		w.log.Warn("declining to pay", "why", why)
		w.end(ctx, instruction.Instruction{Kind: instruction.Cancel})
		return
	}
	w.isUndecided.Store(true)
	refusal := w.persist(ctx, "can't tell whether it has been paid, so neither secret is revealed", func() error { return w.Connector.Pay(ctx, payment) })
	if ctx.Err() != nil {
		return
	}
	w.isUndecided.Store(false)
	secret := w.secrets.of(deal, delivers)
	if refusal != nil {
		w.log.Warn("not paid", "why", refusal)
		secret = w.secrets.of(deal, returns)
	}
	w.end(ctx, instruction.Instruction{Kind: instruction.Unlock, Secret: &secret})
}

// begin returns nil once the ledger has taken the agent's word that it pays for this very lock.
func (w *worker) begin(ctx context.Context, deal instruction.Hash, payment Payment) error {
	if w.side.Lock.Hashes != w.secrets.hashes(deal) {
		return Refusal("the hashes are not this agent's for these terms")
	}
	if !w.wasStarted {
		if err := w.persist(ctx, "the payment is not ready", func() error { return w.Connector.Prepare(ctx, payment) }); err != nil {
			return err
		}
	}
	return w.persist(ctx, "the payment has yet to start", func() error {
		outcome, err := w.send(ctx, instruction.Instruction{Kind: instruction.StartPayment, Ref: w.secrets.startRef(deal)})
		if _, isUsed := errors.AsType[*client.RefUsedError](err); isUsed {
			return Refusal("the hashes have been used for another trade")
		} else if err == nil && outcome != instruction.Settled {
			w.Connector.Forget(payment)
			return Refusal(outcome.String())
		}
		return err
	})
}

// end sends a request until the trade has ended. One may be refused for a while, as when the bond is being repaid.
func (w *worker) end(ctx context.Context, request instruction.Instruction) {
	_ = w.persist(ctx, "the lock stays for now", func() error {
		ref, err := w.Network.NewRef(ctx)
		if err != nil {
			return err
		}
		request.Ref = w.Signer.OwnRef(ref)
		switch outcome, err := w.send(ctx, request); {
		case err != nil || outcome == instruction.Settled || outcome == instruction.NotOpen || outcome == instruction.NothingToCancel:
			return err
		case outcome == instruction.IsLocked:
			w.isUndecided.Store(true)
			return errors.New("it is being paid, and not by these secrets: restore those, or have the seller deliver")
		default:
			return errors.New(outcome.String())
		}
	})
}

// persist tries until it gets nil or a Refusal, or ctx ends.
func (w *worker) persist(ctx context.Context, meanwhile string, try func() error) error {
	for wait := time.Second; ; wait = min(2*wait, time.Minute) {
		err := try()
		if _, isRefusal := errors.AsType[Refusal](err); err == nil || isRefusal || ctx.Err() != nil {
			return err
		}
		if w.log.Warn(meanwhile, "why", err); !pause(ctx, wait) {
			return ctx.Err()
		}
	}
}

func (w *worker) complain() {
	if w.isOverdue.Store(true); w.isUndecided.Load() {
		w.log.Error("can't tell whether it has been paid, so neither secret is revealed", "payment", fmt.Sprintf("%x", w.secrets.paymentID(w.side.Deal())))
	} else {
		w.log.Error("the lock is still open")
	}
}

func (w *worker) send(ctx context.Context, request instruction.Instruction) (instruction.Outcome, error) {
	request.By, request.Target, request.TargetSender = w.Signer.Member, w.side.Ref, &w.side.From.Member
	return settle(ctx, w.Network, &request, w.Signer)
}

// settle is Client.Transfer, but shares a signature with the signer's other instructions.
func settle(ctx context.Context, network *client.Client, in *instruction.Instruction, signer instruction.Signer) (outcome instruction.Outcome, _ error) {
	done := make(chan error, 1)
	note := func(ending *receipt.Ending, err error) {
		if err == nil {
			outcome = ending.Outcome
		}
		done <- err
	}
	if err := network.Submit(ctx, in, note, client.SignWith(signer)); err != nil {
		return 0, err
	}
	err := <-done
	return outcome, err
}
