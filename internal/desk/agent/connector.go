package agent

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// A Payment is what a buyer owes a seller for a lock.
type Payment struct {
	// ID is 32 hexadecimal digits. It is the same in every run, and nobody else can work it out.
	ID           string
	Payer, Payee uint64           `json:",omitzero"`
	Currency     string           `json:",omitzero"`
	Amount       uint64           `json:",omitzero"`
	CommonRef    string           `json:",omitzero"`
	Date         instruction.Date `json:",omitzero"`
	Route        Route            `json:",omitzero"`
	// Repeat tells an order that follows the owner's "unsent" from those before it. It is empty for the first.
	Repeat string `json:",omitzero"`
}

// repeatLength is as much as a message's id has room for after the payment's.
const repeatLength = 3

// repeatAfter returns one at random, since a count would begin again with a lost log.
func repeatAfter(last string) string {
	for {
		if next := strings.ToLower(rand.Text()[:repeatLength]); next != last {
			return next
		}
	}
}

// A paymentKey is as much of an ID as the ref of a PAY has, so that the owner can name a payment by either.
type paymentKey string

const keyDigits = 30

func (p *Payment) key() paymentKey { return paymentKey(p.ID[:keyDigits]) }

// A Route says where a payment is made. Once it has started it keeps its route, whatever becomes of the file of accounts.
type Route struct {
	// Books are those in which the payment's ID is used up. In any others it would be made again.
	Books string
	// From and To are the accounts on a second network.
	From, To instruction.Account `json:",omitzero"`
	// Debtor and Creditor are as a message names them. Folders tells the folders that have it from a copy of them.
	Debtor, Creditor Bank          `json:",omitzero"`
	Folders          disk.Identity `json:",omitzero"`
}

// A stage is how far a payment has come.
type stage string

const (
	// unsent is the owner's word that no order has left, or that none which has can be carried out.
	unsent stage = "unsent"
	// prepared has a route, and has not been ordered.
	prepared stage = "prepared"
	// ordered may have left.
	ordered stage = "ordered"
	paid    stage = "paid"
	// refused has not been made, and never will be.
	refused stage = "refused"
	// closed is the owner's word that the two sides have put it right between them.
	closed stage = "closed"
)

func (s stage) isFinal() bool { return s == paid || s == refused || s == closed }

// mayHaveMoved reports whether the seller may have the money, or yet get it.
func (s stage) mayHaveMoved() bool { return s == ordered || s == paid }

// A Finding is what the other system says of a payment. The zero value has no trace of it, which proves nothing.
type Finding struct {
	Stage stage
	// Why is the reason for a refusal.
	Why string `json:",omitzero"`
	// At is its place on a second network.
	At place `json:",omitzero"`
}

// errElsewhere means that a payment was made on a network which the agent no longer reaches.
var errElsewhere = errors.New("it was paid on a network that the agent no longer reaches, and which may have given that up")

// A Connector makes payments in the other system. Its methods are called concurrently. An error always means that it can't tell.
type Connector interface {
	// Route returns the one that the file of accounts now gives. It fails if a side has no account.
	Route(Payment) (Route, error)
	// Prepare comes before the ledger is told that a payment starts, and moves no money.
	Prepare(context.Context, Payment) error
	// Pay makes a payment, unless an earlier call has, and waits until it is paid or refused.
	Pay(context.Context, Payment) (Finding, error)
	// Find looks for a payment, and moves no money.
	Find(context.Context, Payment) (Finding, error)
	// Stands reports whether no restart of the other system can have undone what was found at a place.
	Stands(context.Context, Payment, place) (bool, error)
	// Present returns a place that any later restart of the second network makes unsure, if the payment is on that.
	Present(Payment) place
	// Forget drops what has been prepared of a payment that will never start.
	Forget(Payment) error
	// Decide takes the owner's word on a payment, before the log does.
	Decide(Payment, stage) error
	// Doubts returns what the other system has said that can't be acted on.
	Doubts() []Doubt
}
