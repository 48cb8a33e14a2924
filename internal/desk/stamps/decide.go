package stamps

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
)

// The ledger forgets refs, so two instructions under one ref can both settle, if the second's signing time is not too
// old by the time that the first is forgotten. One rule prevents that, whoever signs them, on whatever machine:
//
//	A signing time is never later than the time until which the ref has been shown to be unused.
//
// Say that nodes have found no use of T-1 until 10:00, and it is signed with 10:00. Any other use of T-1, whether it
// has happened meanwhile or is yet to come, is in a later block. The ledger forgets that block only when its horizon
// has passed 10:00, and then our instruction is too old. If the other instruction keeps the rule too, the same holds
// the other way round. It makes no difference how far behind the nodes were, or how long a signed copy lies about.

var (
	// ErrMayBeUsed means that no credible nodes could show a ref to be new.
	ErrMayBeUsed = errors.New("no node that can be believed remembers enough to show that it is new, and with a new stamp it could settle twice")
	// ErrBehind means that a ref has been shown to be unused only until some time ago. That passes once the nodes, and
	// the chain's time, have caught up with the desk's clock.
	ErrBehind = errors.New("the nodes that remember enough are behind, or the chain has stalled, or this machine's clock is fast")
	// ErrPostdated means that a signing time is in the future, until which no node can show a ref to be unused.
	ErrPostdated = errors.New("its stamp is in the future, so it could settle twice if the ref is also sent in some other way")
)

// A Request asks for a ref's signing time.
type Request struct {
	// Began is when the desk first asked, and Now is the present, both by the desk's clock.
	Began, Now time.Time
	// NewSince is the desk's word that the ref was not signed before this time. If that has yet to come, the ref waits
	// for it: to sign any sooner would make the word false for a later run.
	NewSince time.Time
	// Wanted is the only signing time that will do, such as that of a draft which others have signed. It is 0 if any
	// will do.
	Wanted int64
	// Exclusive is the desk's word that the ref is sent in no other way until Wanted. It takes over from the nodes'
	// word, which ends at the present.
	Exclusive bool
}

// Decide gives a ref its signing time, from what is known of its past. The commands and the gateway have no other
// source of one. A ref that has been used keeps the signing time that it had.
//
// A new ref must have been shown to be unused until the request began, though an earlier signing time would be safe in
// itself. That is for the sake of a later run, which may say that nothing was signed before some time, and then ask
// only nodes that remember back to that time. If the chain's time were an hour behind the desk's clock, what is signed
// at 10:00 would get into a block of 9:00, and a node that remembers everything since 9:30 would not know of it.
func Decide(use client.StampedUse, r Request) (stamp int64, _ error) {
	until, now := use.NewUntil.UnixMilli(), r.Now.UnixMilli()
	switch {
	case use.By != nil:
		return use.By.Stamp, nil
	case !use.Known():
		return 0, ErrMayBeUsed
	case until < max(r.Began.UnixMilli(), r.NewSince.UnixMilli(), min(r.Wanted, now)):
		return 0, fmt.Errorf("it is shown to be new only until %s: %w", use.NewUntil.UTC().Format(time.RFC3339), ErrBehind)
	case r.Wanted == 0:
		return min(now, until), nil
	case r.Wanted > until && !r.Exclusive:
		return 0, ErrPostdated
	}
	return r.Wanted, nil
}

// MadeUp is what is known of a ref that its sender has just made up, and that nobody else can guess.
func MadeUp(now time.Time) client.StampedUse { return client.StampedUse{NewUntil: now} }
