// Package agent holds the secrets of trades that are paid outside the ledger. For each lock that names it, it has the payment
// made once, and then reveals the secret that delivers the bonds, or the one that returns them.
//
// The ledger can't remember a payment for it: a restart undoes steps, and undoes no payment in another system. So the agent
// keeps a log, and syncs a line before each step:
//
//  1. prepared, with both accounts. Then START_PAYMENT, after which nobody can cancel the lock.
//  2. ordered. Then the payment, between those accounts and no others, which the Connector makes once under its ID.
//  3. paid or refused. Then UNLOCK, with the secret that follows.
//
// Bonds go back only on evidence: the log shows that nothing was ordered, or the other system has refused for good. Whatever
// else is unclear leaves the lock as it is, and is named with the step that ends it.
package agent

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Options configure an Agent.
type Options struct {
	// Directory has its secrets, its log of payments, and how far it has read.
	Directory string
	Network   Ledger
	Signer    instruction.Signer
	Connector Connector
	// Patience is how long a lock may stay open, or the network be silent, before the agent says so.
	Patience time.Duration
	Log      *slog.Logger
}

// An Agent serves one member of one network.
type Agent struct {
	Options
	secrets  secrets
	store    *store
	payments *paymentLog
	workers  sync.WaitGroup

	mutex sync.Mutex
	next  receipt.Cursor
	// locks are the open ones as of next, by the seller's ref.
	locks map[instruction.RefKey]*lock
	// deals has the locks with the agent's own hashes, by payment. Only the first of each may be paid for.
	deals map[paymentKey][]*lock
	// isWorking is false until the history has been read up to the present.
	isWorking bool
	restarts  restarts
	// head is the newest block of the feed, and heard when it came.
	head  receipt.Block
	heard time.Time
	// loose and unchecked are the doubts that belong to no open lock.
	loose, unchecked []Doubt
}

// Open takes the directory for this process, and makes the secrets if it has none.
func Open(options Options) (*Agent, error) {
	a := &Agent{Options: options, locks: map[instruction.RefKey]*lock{}, deals: map[paymentKey][]*lock{}, heard: time.Now()}
	return a, a.load()
}

// Close frees the directory.
func (a *Agent) Close() error { return errors.Join(a.payments.close(), a.store.turn.Close()) }

// Run sees to the locks until ctx ends, or the history can't be read.
func (a *Agent) Run(ctx context.Context) error {
	working, stop := context.WithCancel(ctx)
	a.workers.Go(func() { a.keepSaving(working) })
	a.workers.Go(func() { a.keepWatch(working) })
	err := a.follow(working)
	stop()
	if a.workers.Wait(); ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, a.save())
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

// persist tries until it succeeds, and reports whether that was before ctx ended.
func (a *Agent) persist(ctx context.Context, meanwhile string, try func() error) bool {
	for wait := time.Second; ; wait = min(2*wait, time.Minute) {
		if err := try(); err == nil || ctx.Err() != nil {
			return err == nil
		} else if a.Log.Warn(meanwhile, "why", err); !pause(ctx, wait) {
			return false
		}
	}
}
