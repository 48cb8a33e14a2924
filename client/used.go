package client

import (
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

// UsedBy returns the instructions that have used any of the signer's refs. It is for a desk
// that may have sent them before, but has no note of their stamps.
//
// Each comes from a verified receipt. That a ref is absent is only the word of the connected nodes, and
// only an archive knows refs that the ledger has forgotten. Nodes that refuse the signer's key add nothing.
func (c *Client) UsedBy(ctx context.Context, signer instruction.Signer, refs []string) (map[string]*instruction.Instruction, error) {
	const refsPerCall, callsAtOnce = 1024, 4
	var mutex sync.Mutex
	users := map[string]*instruction.Instruction{}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(callsAtOnce)
	for some := range slices.Chunk(refs, refsPerCall) {
		calls.Go(func() error {
			found, err := c.askForUsers(ctx, signer, some)
			for ; err != nil && !isRefusal(err); found, err = c.askForUsers(ctx, signer, some) {
				if err := pause(ctx, err); err != nil {
					return err
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(users, found)
			return nil
		})
	}
	return users, calls.Wait()
}

// askForUsers asks every connected node, and fails only if all do. Once one has answered, the others have a moment more.
func (c *Client) askForUsers(ctx context.Context, signer instruction.Signer, refs []string) (map[string]*instruction.Instruction, error) {
	links, err := c.working(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	replies := askAll(links, func(n *Connection) (map[string]*instruction.Instruction, error) { return n.users(ctx, signer, refs) })
	users := map[string]*instruction.Instruction{}
	var failures []error
	for range links {
		if next := <-replies; next.err != nil {
			failures = append(failures, next.err)
		} else {
			maps.Copy(users, next.answer)
			defer time.AfterFunc(queryStagger, cancel).Stop()
		}
	}
	if len(failures) == len(links) {
		return nil, c.sharedFailure(links, failures)
	}
	return users, nil
}

func (n *Connection) users(ctx context.Context, signer instruction.Signer, refs []string) (map[string]*instruction.Instruction, error) {
	ctx, err := n.as(ctx, signer)
	if err != nil {
		return nil, err
	}
	response, err := n.service.GetStatus(ctx, &v1.GetStatusRequest{Refs: refs})
	if err != nil {
		return nil, err
	}
	users := map[string]*instruction.Instruction{}
	for _, status := range response.Statuses {
		proof := status.Receipt
		if len(proof) == 0 {
			proof = status.StepReceipt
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
		users[in.Ref] = in
	}
	return users, nil
}
