package api

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"
)

// The limiters bound what is in progress, but a refusal is over at once, and the caller can ask for the next. So each
// refusal also puts its address in debt, which time pays off: 1 ms for each rejected instruction.
//
// A desk may share its address with a flooder, so we slow single connections, and never the whole address. Each
// connection has credit for 2,048 rejections, and each accepted instruction restores one. A connection that has no
// credit left is not read while its address owes more than a second. So a flooder soon gets only 1,000 forgeries a
// second checked, and the desk beside it, whose instructions are accepted, is never slowed.
//
// A connection keeps its place among maxConnections until its refusals are paid for, even if it has closed, so a
// flooder can't escape by reconnecting for ever.

// A debt is when an address will have paid for its refusals so far.
type debt struct {
	mutex  sync.Mutex
	paidAt time.Time
}

// An account is one connection's record of refusals. It is no account of the ledger. The mutex of its address's debt
// guards it.
type account struct {
	debt *debt
	// spent is how much of refusalCredit is used up.
	spent int
	// paidAt is when this connection's newest refusal will be paid for. The connection is not read until pausedUntil.
	paidAt      time.Time
	pausedUntil time.Time
}

// charge counts instructions that were accepted and rejected. A call that is served counts as one accepted instruction,
// and a call that is refused as callWeight rejected instructions.
func (a *account) charge(accepted, rejected int) {
	a.debt.mutex.Lock()
	defer a.debt.mutex.Unlock()
	a.spent = min(max(a.spent+rejected-accepted, 0), refusalCredit)
	if rejected == 0 {
		return
	}
	owed := max(time.Until(a.debt.paidAt), 0) + time.Duration(rejected)*rejectionTime
	a.debt.paidAt = time.Now().Add(owed)
	a.paidAt = a.debt.paidAt
	if a.spent == refusalCredit {
		a.pausedUntil = a.paidAt.Add(-refusalBurst)
	}
}

// chargeSubmission charges for a submission's instructions. If none was accepted, it counts as a refused call too.
func (a *account) chargeSubmission(accepted, rejected int) {
	if accepted == 0 {
		rejected += callWeight
	}
	a.charge(accepted, rejected)
}

func (a *account) chargeCall(served bool) {
	if served {
		a.charge(1, 0)
	} else {
		a.charge(0, callWeight)
	}
}

// waits returns for how much longer the connection is not to be read, and for how much longer it keeps its place among
// maxConnections even if it closes.
func (a *account) waits() (pause, unpaid time.Duration) {
	a.debt.mutex.Lock()
	defer a.debt.mutex.Unlock()
	return time.Until(a.pausedUntil), time.Until(a.paidAt)
}

// markServed notes the calls that succeed. Any other call counts as a refusal, in whichever layer it failed. A stream
// is served once it has been sent a message: see holdAndSend.
func markServed(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		callOf(ctx).served.Store(err == nil)
		return response, err
	}
}
