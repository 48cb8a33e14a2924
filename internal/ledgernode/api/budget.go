package api

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"
)

// The limiters bound what is in progress, but most work is over at once, and the caller can ask for more. So all that a
// connection makes the node do has a price, from its handshake to each frame and refusal: see limits.go. A price is
// about four times the processor time, and all connections together can pay one second in each second. So however many
// call, they get about a quarter of a core, or up to 0.44 with calls that find no place.
//
// A connection that owes more than its overdraft is not read. It pays in instalments, for which addresses, parties and
// connections take turns. With 900 connections of a stranger waiting, a desk at another address, or one that has
// proved a member, waits for one instalment of 1 ms. A newcomer at the stranger's own address waits for 900.
//
// New instructions are what the node is for, and the pool rations them. They earn more than they cost, so a desk that is
// at work pays nothing.

// A budget is the time that one listener's connections share.
type budget struct {
	turns *queue
	clock *rate.Limiter // in instalments
	// All debts are forgiven once lifetime has ended.
	lifetime context.Context
	end      context.CancelFunc
}

func newBudget() *budget {
	b := &budget{turns: newQueue(1), clock: rate.NewLimiter(rate.Every(instalment), int(budgetBurst/instalment))}
	b.lifetime, b.end = context.WithCancel(context.Background())
	return b
}

// pay waits for a party's turn, and then until the price has been paid.
func (b *budget) pay(by party, price time.Duration) {
	_ = b.turns.do(b.lifetime, by, func() { _ = b.clock.WaitN(b.lifetime, int(price/instalment)) })
}

// An account is what one connection owes. It is no account of the ledger.
type account struct {
	// budget is nil in the simulator, where all is free.
	budget *budget
	party  func() party

	mutex sync.Mutex
	// owed is negative if the connection has credit.
	owed time.Duration
	// paid is closed after the next instalment. It is nil unless payOff is running.
	paid chan struct{}
}

// charge adds to what is owed, or takes from it if the price is negative. It never waits.
func (a *account) charge(price time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.owed = max(a.owed+price, -maxCredit); a.owed >= instalment && a.paid == nil && a.budget != nil {
		a.paid = make(chan struct{})
		go a.payOff()
	}
}

// payOff goes on even if the connection has closed, or hanging up would clear a debt.
func (a *account) payOff() {
	for owing := true; owing; {
		a.budget.pay(a.party(), instalment)
		a.mutex.Lock()
		a.owed -= instalment
		close(a.paid)
		if a.paid, owing = nil, a.owed >= instalment; owing {
			a.paid = make(chan struct{})
		}
		a.mutex.Unlock()
	}
}

// isOverdrawn reports whether the connection is not being read until it has paid.
func (a *account) isOverdrawn() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.owed >= overdraft
}

// await waits until less than limit is owed. It reports false if done is closed first.
func (a *account) await(limit time.Duration, done <-chan struct{}) bool {
	for {
		a.mutex.Lock()
		owed, paid := a.owed, a.paid
		a.mutex.Unlock()
		if owed < limit || paid == nil {
			return true
		}
		select {
		case <-paid:
		case <-done:
			return false
		}
	}
}

// submissionPrice is for a submission that has been judged. Envelopes that prove no member have been charged already.
func submissionPrice(sent *submission) (price time.Duration) {
	once := refusalPrice
	for _, a := range sent.arrivals {
		if a.fault != nil {
			continue
		}
		switch isNew := a.pending > 0 && !a.isCopy; {
		case isNew:
			price, once = price-time.Duration(a.pending)*instructionWage+time.Duration(a.answered+a.rejected)*lookUpPrice, -submissionWage
		case a.pending+a.answered > 0:
			price, once = price+repeatPrice+time.Duration(a.answered+a.rejected)*lookUpPrice, min(once, 0)
		default:
			price += rejectionPrice + time.Duration(a.rejected)*lookUpPrice
		}
	}
	return price + once
}

// markServed notes the calls that succeed. Any other call that its caller awaits counts as a refusal, in whichever layer
// it failed. A stream is served once it has been sent a message: see holdAndSend.
func markServed(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		callOf(ctx).served.Store(err == nil)
		return response, err
	}
}
