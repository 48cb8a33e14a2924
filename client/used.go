package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A Use is what nodes know of a ref's past. If it is zero they can't say, and the ref must not be taken for new.
type Use struct {
	// By is the instruction that has used the ref, from a verified receipt.
	By *instruction.Instruction
	// NewUntil is set if a node has searched far enough back and found no use. That is only its word. A stamp up to
	// this time is safe however stale the node is: the ledger can't forget a later use before such a stamp is too old.
	NewUntil time.Time
}

// Known reports whether the ref has been shown to be used, or to be new.
func (u Use) Known() bool { return u.By != nil || !u.NewUntil.IsZero() }

func (u Use) merge(other Use) Use {
	u.By = cmp.Or(u.By, other.By)
	if other.NewUntil.After(u.NewUntil) {
		u.NewUntil = other.NewUntil
	}
	return u
}

// Uses looks up the signer's refs. It is for a desk that may have sent them before, but has no note of their stamps.
//
// The desk vouches that none was sent before since, which is the zero time if it can't say. A ref counts as new only if a
// connected node remembers that far back. On a network that has ever forgotten a ref, only an archive remembers everything.
func (c *Client) Uses(ctx context.Context, signer instruction.Signer, refs []string, since time.Time) (map[string]Use, error) {
	const refsPerCall, callsAtOnce = 1024, 4
	var mutex sync.Mutex
	uses := map[string]Use{}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(callsAtOnce)
	for some := range slices.Chunk(refs, refsPerCall) {
		calls.Go(func() error {
			found, err := c.askForUses(ctx, signer, some, since)
			for ; err != nil && !isRefusal(err); found, err = c.askForUses(ctx, signer, some, since) {
				if err := pause(ctx, err); err != nil {
					return err
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(uses, found)
			return err
		})
	}
	return uses, calls.Wait()
}

// askForUses asks every connected node, and fails only if all do. Once every ref is known, the others have a moment more.
func (c *Client) askForUses(ctx context.Context, signer instruction.Signer, refs []string, since time.Time) (map[string]Use, error) {
	links, err := c.working(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	replies := askAll(links, func(n *Connection) (map[string]Use, error) { return n.uses(ctx, signer, refs, since) })
	uses := map[string]Use{}
	var failures []error
	for range links {
		next := <-replies
		if next.err != nil {
			failures = append(failures, next.err)
			continue
		}
		for ref, use := range next.answer {
			uses[ref] = uses[ref].merge(use)
		}
		if !slices.ContainsFunc(refs, func(ref string) bool { return !uses[ref].Known() }) {
			defer time.AfterFunc(queryStagger, cancel).Stop()
		}
	}
	if len(failures) == len(links) {
		return nil, c.sharedFailure(links, failures)
	}
	return uses, nil
}

func (n *Connection) uses(ctx context.Context, signer instruction.Signer, refs []string, since time.Time) (map[string]Use, error) {
	ctx, err := n.as(ctx, signer)
	if err != nil {
		return nil, err
	}
	response, err := n.service.GetStatus(ctx, &v1.GetStatusRequest{Refs: refs})
	if err != nil {
		return nil, err
	}
	uses := map[string]Use{}
	for _, status := range response.Statuses {
		proof := status.Receipt
		if len(proof) == 0 {
			proof = status.StepReceipt
		}
		if searched := status.Unused; searched != nil && searched.SinceMs <= max(since.UnixMilli(), 0) {
			uses[status.Ref] = Use{NewUntil: time.UnixMilli(max(searched.UntilMs-1, int64(n.client.options.Genesis.Time), 1))}
		}
		if len(proof) == 0 {
			continue
		}
		r, err := proven(ctx, n, n.client.receipts.Verify, proof)
		if err != nil {
			return nil, err
		}
		in := &r.Instruction
		if in.Sender() != signer.Member || r.Outcome == instruction.RefUsed || r.Outcome == instruction.Expired {
			return nil, fmt.Errorf("%w: the receipt is not of the instruction that used the ref", ErrForged)
		}
		uses[in.Ref] = Use{By: in}
	}
	return uses, nil
}
