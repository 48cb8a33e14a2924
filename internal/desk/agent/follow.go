package agent

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// steps are what the history has shown of a lock.
type steps struct {
	// Body is the seller's side, which stands for the trade, since the buyer's has matched its terms.
	Body []byte
	// Since is the time of the block that locked it, in Unix milliseconds.
	Since           uint64 `json:",omitzero"`
	Locked, Started place  `json:",omitzero"`
}

func (s *steps) hasStarted() bool { return s.Started != place{} }

// A lock is an open one that names the agent. The agent's mutex guards all that changes.
type lock struct {
	steps
	side    instruction.Instruction
	payment Payment
	// isOwn says that its hashes are the agent's for its terms.
	isOwn bool
	// stop ends its worker, and wake has that think again.
	stop, wake func()
	// doubt is what the worker waits for.
	doubt Doubt
}

func (a *Agent) newLock(s steps) (*lock, error) {
	l := &lock{steps: s, stop: func() {}, wake: func() {}}
	if err := l.side.ParseBody(s.Body); err != nil || l.side.Lock == nil {
		return nil, cmp.Or(err, errors.New("a trade has no lock"))
	}
	deal, terms := l.side.Deal(), l.side.Lock
	l.payment = Payment{ID: a.secrets.paymentID(deal), Payer: l.side.To.Member, Payee: l.side.From.Member, Currency: terms.Currency, Amount: terms.Amount,
		CommonRef: l.side.Schedule.Matching.CommonRef}
	l.isOwn, l.Since = terms.Hashes == a.secrets.hashes(deal), cmp.Or(s.Since, uint64(time.Now().UnixMilli()))
	return l, nil
}

// follow first reads up to the present, so that it knows which payments an earlier run may have made.
func (a *Agent) follow(ctx context.Context) error {
	read := func(follow bool) error {
		return a.Network.Feed(ctx, a.Signer, client.FeedRequest{From: a.next, Follow: follow}, func(page *receipt.FeedPage) error { return a.note(ctx, page) })
	}
	err := read(false)
	for ; errors.Is(err, receipt.ErrGivenUp) || errors.Is(err, client.ErrStale); err = read(false) {
		if errors.Is(err, client.ErrStale) {
			if a.Log.Warn("waiting for a block of the present", "why", err); !pause(ctx, time.Second) {
				return err
			}
		} else if a.next.Restarts == len(a.Network.Restarts()) {
			return err
		} else if err := a.rewind(); err != nil {
			return err
		}
	}
	if err != nil {
		return err
	}
	a.restarts = a.Network.Restarts()
	if !a.persist(ctx, "the log of payments can't be written", a.endGap) {
		return ctx.Err()
	}
	a.takeDecisions() // So that no worker acts against one. What is wrong with them is named later.
	a.startWork(ctx)
	return read(true)
}

// rewind goes back to the locks that were open at the last height which the network's restarts are sure to have kept.
func (a *Agent) rewind() error {
	all, open := restarts(a.Network.Restarts()), map[instruction.RefKey]*lock{}
	from := min(a.next.Height, all.firstUnsure(a.next.Restarts))
	if end := a.payments.gap().End; end == 0 || from < end { // The log may lack locks that have ended since.
		from = 0
	}
	isKept, ended := func(p place) bool { return all.keep(p) && p.Height < from }, map[instruction.RefKey]bool{}
	take := func(s steps, end place) {
		l, err := a.newLock(s)
		if err != nil || !isKept(s.Locked) {
			return
		}
		if !isKept(s.Started) {
			l.Started = place{}
		}
		if key := l.side.RefKey(); isKept(end) {
			ended[key] = true
			delete(open, key)
		} else if !ended[key] && (open[key] == nil || l.hasStarted()) {
			open[key] = l
		}
	}
	if err := a.payments.eachEnded(func(e *endedLock) { take(e.steps, e.Ended) }); err != nil {
		return err
	}
	for _, l := range a.locks {
		take(l.steps, place{})
	}
	a.Log.Warn("the network has been restarted, so the history is read again, from an archive if the relays have pruned it", "height", from)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.next, a.locks = receipt.Cursor{Height: from, Restarts: len(all)}, open
	return nil
}

// endGap notes where the log begins to be whole.
func (a *Agent) endGap() error {
	g := a.payments.gap()
	if g.End != 0 {
		return nil
	}
	g.End = max(a.next.Height, 1)
	return a.payments.add(a.payments.withGap(g))
}

// dated gives a payment the network's business date. That is the date on which its trade locked, unless the agent is late.
func (w *worker) dated(p Payment) Payment {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	p.Date = w.Network.DateAt(max(w.head.Time, w.heardAt))
	return p
}

func (a *Agent) startWork(ctx context.Context) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	inTurn := slices.SortedFunc(maps.Values(a.locks), func(l, other *lock) int {
		return cmp.Or(cmp.Compare(other.Started.Height, l.Started.Height), cmp.Compare(l.Locked.Height, other.Locked.Height))
	})
	for _, l := range inTurn {
		a.start(ctx, l)
	}
	a.isWorking = true
	a.workers.Go(func() { a.keepReviewing(ctx) })
	a.workers.Go(func() { a.keepSearching(ctx) })
	a.workers.Go(func() {
		a.persist(ctx, "payments have yet to be checked against the other network", func() error { return a.recheckAll(ctx) })
	})
	a.Log.Info("working", "open", len(a.locks))
}

// note takes a proven page. Only this goroutine changes which locks are open, and their steps, so it reads those unlocked.
func (a *Agent) note(ctx context.Context, page *receipt.FeedPage) error {
	a.mutex.Lock()
	if page.Head.Height > a.head.Height {
		a.head, a.heard = *page.Head, time.Now()
	}
	a.mutex.Unlock()
	var fresh, ended []*lock
	var lines []line
	for _, o := range page.Outcomes {
		in, at := &o.Instruction, place{o.Height, page.Next.Restarts}
		if in.Kind != instruction.DeliverFree || in.Lock == nil || in.Lock.Agent != a.Signer.Member {
			continue
		}
		switch l := a.locks[in.RefKey()]; {
		case l == nil && o.Outcome == instruction.Locked:
			l, err := a.newLock(steps{Body: in.AppendBody(nil), Since: o.Time, Locked: at})
			if err != nil {
				return err
			}
			fresh = append(fresh, l)
			a.change(func() { a.locks[in.RefKey()] = l })
		case l == nil:
		case o.Outcome == instruction.BeingPaid:
			a.change(func() { l.Started = at })
		case o.Outcome.Ended():
			a.Log.Info(o.Outcome.String(), "seller", in.From.Member, "ref", in.Ref, "height", o.Height, "payment", l.payment.ID)
			end := &endedLock{steps: l.steps, Ended: at}
			if l.isOwn && (o.Outcome == instruction.Settled || o.Outcome == instruction.Repaid) {
				end.Delivered = l.payment.key()
			}
			l.stop()
			ended, lines = append(ended, l), append(lines, line{Ended: end})
		}
	}
	if lines != nil && !a.persist(ctx, "the log of payments can't be written", func() error { return a.payments.add(lines...) }) {
		return ctx.Err()
	}
	next := page.Next
	next.Height = max(next.Height, page.Complete.Height+1) // A page moves only the number on, and a restart goes by heights.
	a.change(func() { a.advance(ctx, next, fresh, ended) })
	return nil
}

func (a *Agent) change(do func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	do()
}

// advance ends a page, once the log has its endings.
func (a *Agent) advance(ctx context.Context, next receipt.Cursor, fresh, ended []*lock) {
	for _, l := range ended {
		key := l.payment.key()
		delete(a.locks, l.side.RefKey())
		if a.deals[key] = slices.DeleteFunc(a.deals[key], func(other *lock) bool { return other == l }); len(a.deals[key]) == 0 {
			delete(a.deals, key)
		}
	}
	for _, l := range fresh {
		if a.isWorking && a.locks[l.side.RefKey()] == l {
			a.start(ctx, l)
		}
	}
	a.next = next
}

func (a *Agent) start(ctx context.Context, l *lock) {
	if key := l.payment.key(); l.isOwn {
		a.deals[key] = append(a.deals[key], l)
	}
	ctx, l.stop = context.WithCancel(ctx)
	l.doubt = stillOpen
	w := worker{Agent: a, lock: l, log: a.Log.With("seller", l.side.From.Member, "ref", l.side.Ref, "payment", l.payment.ID)}
	a.workers.Go(func() { w.run(ctx) })
}
