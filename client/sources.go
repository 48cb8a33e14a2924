package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// maxSourceDoublings lets a page take two minutes, for a very slow line.
const maxSourceDoublings = 6

var errSourceSilent = errors.New("the node sent nothing in time")

// sources picks the node to read something long and proven from. It needs no agreement, since the reader verifies all
// that it gets. So it reads from one node at a time, and goes on to the next at the first trouble. A node that has pruned
// what is wanted is not asked again, and once the pool has only such nodes, the other relays are called, since any of
// them may keep the archive.
type sources struct {
	client *Client
	// best are the working nodes as of the last choice, in order.
	best []*link
	// tried have failed in this round. lacking have pruned what is wanted, and refused have refused the caller.
	tried, lacking, refused stake.Set
	// overtaken began to answer later than a node that was asked after them, and so are asked last.
	overtaken stake.Set
	// failure is the last trouble of any kind, and refusal the last refusal.
	failure, refusal error
	// wasSlow says that a node has run out of time in this round. Each such round doubles the time allowed.
	wasSlow   bool
	doublings int
}

// read has one node after another tried until read succeeds, or says that its error is final.
func (s *sources) read(ctx context.Context, read func(*Connection) (final bool, _ error)) error {
	for {
		l, err := s.next(ctx)
		if err != nil {
			return err
		}
		if s.try(ctx, l, read) {
			return s.failure
		}
	}
}

// try reads from one node, and reports whether that has ended the read, with s.failure as its result.
func (s *sources) try(ctx context.Context, l *link, read func(*Connection) (final bool, _ error)) (final bool) {
	_, err := refusingNotBelow(s.client.floorNow(), l, func(_ context.Context, n *Connection) (_ struct{}, err error) {
		if final, err = read(n); final {
			s.failure, err = err, nil
		}
		return struct{}{}, err
	})(ctx, l.connection)
	if !final {
		s.note(l.validator, err)
	}
	return final
}

func (s *sources) note(node stake.Index, err error) {
	s.tried.Add(node)
	switch s.failure = err; {
	case connect.CodeOf(err) == connect.CodeNotFound:
		s.lacking.Add(node)
	case isRefusal(err):
		s.refused.Add(node)
		s.refusal = err
	case errors.Is(err, errSourceSilent):
		s.wasSlow = true
	}
}

// noteProgress is called when the reader has moved on. What a node lacked may now be behind it.
func (s *sources) noteProgress() { s.lacking, s.refused = nil, nil }

func (s *sources) next(ctx context.Context) (*link, error) {
	for {
		best, err := s.client.working(ctx)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, errors.Join(err, s.failure)
		}
		l, calling, err := s.choose(best)
		if l != nil || err != nil {
			return l, err
		}
		wait := reviewInterval
		if !calling {
			if s.wasSlow {
				s.doublings = min(s.doublings+1, maxSourceDoublings)
			}
			s.tried, s.wasSlow, wait = slices.Clone(s.lacking), false, lagMargin
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}

// choose returns a node that has not been tried in this round. If there is none, it says whether more are being called.
func (s *sources) choose(best []*link) (_ *link, calling bool, _ error) {
	c := s.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.best = best
	if l := s.untried(nil); l != nil {
		return l, false, nil
	}
	hopeful := slices.ContainsFunc(c.links, func(l *link) bool {
		return l.serving && !s.lacking.Has(l.validator) && !s.refused.Has(l.validator)
	})
	if s.refusal != nil && c.credible(s.refused) {
		return nil, false, s.refusal
	}
	if s.lacking.Len()+s.refused.Len() == 0 {
		return nil, false, nil
	}
	now := time.Now()
	c.callWitnesses(now)
	switch calling = c.mayHearMore(); {
	case calling || hopeful || slices.ContainsFunc(c.candidates, func(n *candidate) bool { return now.Before(n.awaitedUntil) }):
		return nil, calling, nil
	case s.lacking.Len() == 0:
		return nil, false, s.refusal
	}
	return nil, false, fmt.Errorf("%w (%d were asked)", ErrPruned, s.lacking.Len())
}

// untried returns the best node that has yet to be tried in this round, or nil. The client's mutex must be held.
func (s *sources) untried(except stake.Set) (last *link) {
	for _, l := range slices.Concat(s.best, s.client.links) {
		switch {
		case !l.serving || s.tried.Has(l.validator) || except.Has(l.validator):
		case !s.overtaken.Has(l.validator):
			return l
		case last == nil:
			last = l
		}
	}
	return last
}

// spare returns a node to ask beside those that have been, or nil.
func (s *sources) spare(asked stake.Set) *link {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	return s.untried(asked)
}

// allowed is how long one step of a read may take.
func (s *sources) allowed() time.Duration { return listingPatience << s.doublings }

// inTime runs one step of a read, and cancels the read if the step takes too long. wait is how long the node may
// rightly have nothing to say.
func (s *sources) inTime(wait time.Duration, cancel context.CancelFunc, step func() error) error {
	allowed, began := wait+s.allowed(), time.Now()
	timer := time.AfterFunc(allowed, cancel)
	err := step()
	if !timer.Stop() {
		return errSourceSilent
	}
	if err == nil && time.Since(began) < allowed/4 {
		s.doublings = max(s.doublings-1, 0)
	}
	return err
}

// checkHead refuses a proof that rests on a retired stake table. Its keys may have been stolen since, and could prove
// any past at all.
func (c *Client) checkHead(head *receipt.Block) error {
	if newest := c.receipts.Epoch(); head.Electorate.Epoch() < newest {
		return fmt.Errorf("the node's newest block is of %v, but the chain has reached epoch %d", head.Electorate, newest)
	}
	return nil
}
