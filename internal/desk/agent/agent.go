// Package agent holds the secrets of trades that are paid outside the ledger. For each lock that names it, it has the payment
// made once, and then reveals the secret that delivers the bonds, or the one that returns them.
//
// It may be killed at any moment, since it decides nothing that it would have to remember. Each step is under a name that
// follows from the trade's terms, and has the same answer however often it is taken:
//
//  1. START_PAYMENT, under a ref that the ledger lets it use once. So one pair of hashes is paid for once.
//  2. The payment, which the Connector makes once under its ID.
//  3. UNLOCK, with the secret that follows from the payment's fate.
package agent

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A Payment is what a buyer owes a seller for a lock.
type Payment struct {
	// ID is the same in every run, and nobody else can foresee it.
	ID           [16]byte
	Payer, Payee uint64
	Currency     string
	Amount       uint64
	CommonRef    string
}

// A Refusal says that a payment has not been made, and never will be.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// A Connector makes payments in the other system. Its methods are called concurrently.
type Connector interface {
	// Prepare comes before the ledger is told that a payment starts, and moves no money.
	Prepare(context.Context, Payment) error
	// Pay makes a payment, unless an earlier call has, in any run. It returns nil once that is final, or else a Refusal. Any
	// other error means that it can't tell.
	Pay(context.Context, Payment) error
	// Forget says that a prepared payment will never start.
	Forget(Payment)
	// Books names, by member, the books in which its payments' IDs are used up. In any others Pay would pay again.
	Books() map[uint64]string
}

// Options configure an Agent.
type Options struct {
	// Directory has its secrets, and how far it has read.
	Directory string
	Network   *client.Client
	Signer    instruction.Signer
	Connector Connector
	// Patience is how long a lock may stay open before the agent says so.
	Patience time.Duration
	Log      *slog.Logger
}

// An Agent serves one member of one network.
type Agent struct {
	Options
	secrets secrets
	store   *store
	workers sync.WaitGroup

	mutex sync.Mutex
	next  receipt.Cursor
	// locks are the open ones as of next, by the seller's ref.
	locks map[instruction.RefKey]*lock
	// isWorking is false until the history has been read up to the present.
	isWorking bool
}

// Open takes the directory for this process, and makes the secrets if it has none.
func Open(options Options) (*Agent, error) {
	a := &Agent{Options: options, locks: map[instruction.RefKey]*lock{}}
	return a, a.load()
}

// Close frees the directory.
func (a *Agent) Close() error { return a.store.close() }

// Run sees to the locks until ctx ends, or the history can't be read.
func (a *Agent) Run(ctx context.Context) error {
	working, stop := context.WithCancel(ctx)
	a.workers.Go(func() { a.keepSaving(working) })
	err := a.follow(working)
	stop()
	if a.workers.Wait(); ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, a.save())
}

// follow first reads up to the present, so that it knows which payments an earlier run may have made.
func (a *Agent) follow(ctx context.Context) error {
	read := func(follow bool) error {
		return a.Network.Feed(ctx, a.Signer, client.FeedRequest{From: a.next, Follow: follow}, func(page *receipt.FeedPage) error {
			a.note(ctx, page)
			return nil
		})
	}
	err := read(false)
	if errors.Is(err, receipt.ErrGivenUp) { // A restart may have undone steps of any lock, and each is safe to take again.
		a.Log.Warn("the network has been restarted, so the history is read again")
		a.mutex.Lock()
		a.next, a.locks = receipt.Cursor{}, map[instruction.RefKey]*lock{}
		a.mutex.Unlock()
		err = read(false)
	}
	for ; errors.Is(err, client.ErrStale) && pause(ctx, time.Second); err = read(false) {
		a.Log.Warn("waiting for a block of the present", "why", err)
	}
	if err != nil {
		return err
	}
	if err := a.keepToBooks(); err != nil {
		return err
	}
	a.mutex.Lock()
	for _, l := range a.locks {
		a.start(ctx, l)
	}
	a.isWorking = true
	a.Log.Info("working", "open", len(a.locks))
	a.mutex.Unlock()
	return read(true)
}

// note takes a proven page. The seller's outcome stands for the trade, since the buyer's side has matched its terms.
func (a *Agent) note(ctx context.Context, page *receipt.FeedPage) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, o := range page.Outcomes {
		in := &o.Instruction
		if in.Kind != instruction.DeliverFree || in.Lock == nil || in.Lock.Agent != a.Signer.Member {
			continue
		}
		switch key := in.RefKey(); {
		case o.Outcome == instruction.Locked:
			if a.locks[key] = newLock(in.AppendBody(nil), false); a.isWorking {
				a.start(ctx, a.locks[key])
			}
		case a.locks[key] == nil:
		case o.Outcome == instruction.BeingPaid:
			a.locks[key].hasStarted = true
		case o.Outcome.Ended():
			a.Log.Info(o.Outcome.String(), "seller", in.From.Member, "ref", in.Ref, "height", o.Height)
			a.locks[key].stop()
			delete(a.locks, key)
		}
	}
	a.next = page.Next
}

func (a *Agent) start(ctx context.Context, l *lock) {
	ctx, l.stop = context.WithCancel(ctx)
	w := worker{Agent: a, lock: l, wasStarted: l.hasStarted, log: a.Log.With("seller", l.side.From.Member, "ref", l.side.Ref)}
	a.workers.Go(func() { w.run(ctx) })
}

func (a *Agent) keepSaving(ctx context.Context) {
	for pause(ctx, 5*time.Second) {
		if err := a.save(); err != nil {
			a.Log.Warn("the next start will read more of the history", "why", err)
		}
	}
}

// pause reports whether the time has passed before ctx ended.
func pause(ctx context.Context, wait time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(wait):
		return true
	}
}
