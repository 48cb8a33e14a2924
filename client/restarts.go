package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A restart may undo anything that a client has been told, so no client lives through one. One that meets a restart which
// its owner has not confirmed stops for good. One whose owner has confirmed a restart verifies nothing until it has that
// restart, and so has nothing to forget.

// maxRivalBytes bounds what is kept of a node's handovers while its restart is looked for.
const maxRivalBytes = 64 << 20

// stopIfRestarted closes the client if it has a restart that is not confirmed, and returns why.
func (c *Client) stopIfRestarted() error {
	err := c.receipts.CheckConfirmed()
	if err == nil {
		return nil
	}
	if c.ctx.Err() == nil {
		c.cancel(stoppedError{err})
		go c.Close()
	}
	return stoppedError{err}
}

// A stoppedError is an ErrClosed that says only why.
type stoppedError struct{ error }

func (e stoppedError) Unwrap() []error { return []error{e.error, ErrClosed} }

// Done is closed once the client has been closed, or has stopped.
func (c *Client) Done() <-chan struct{} { return c.ctx.Done() }

// Err is nil until then, and afterwards an ErrClosed. If the client has stopped at a restart, it is also a
// *receipt.UnconfirmedRestartError, as is the error of whatever was outstanding. Confirm the restart, and make a new Client.
func (c *Client) Err() error { return context.Cause(c.ctx) }

// Restarts returns those that the client knows of, oldest first. Once it has verified anything, it has all the confirmed ones.
func (c *Client) Restarts() []receipt.Restart { return c.receipts.Restarts() }

func (c *Client) countRestarts() int { return len(c.receipts.History().Cuts()) }

// withRestart has a call tell the node of the client's last restart, so that nothing is sent past one that it has yet to meet.
func (c *Client) withRestart(ctx context.Context) context.Context {
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set(access.RestartHeader, fmt.Sprint(c.receipts.History().Latest().Restarted))
	return ctx
}

// take adds a page of the node's handovers. If they don't follow the client's, a restart may have given those up.
func (n *Connection) take(ctx context.Context, page *v1.ListHandoversResponse) error {
	var list [][]byte
	for _, handover := range page.Handovers {
		list = append(list, handover.GetProof())
	}
	err := n.client.extend(ctx, list)
	if !errors.Is(err, epoch.ErrOtherBase) && !errors.Is(err, epoch.ErrConflict) {
		return err
	}
	if list, failure := n.findRestart(ctx); failure != nil {
		return errors.Join(err, failure)
	} else if list != nil {
		return n.client.extend(ctx, list)
	}
	return err
}

// findRestart returns the handovers that the node has and the client lacks, if they lead to a restart.
func (n *Connection) findRestart(ctx context.Context) (unknown [][]byte, _ error) {
	history := n.client.receipts.History()
	for after, size, more := history.Latest().Restarted, 0, true; more && size < maxRivalBytes; {
		page, err := n.listHandovers(ctx, after)
		if err != nil {
			return nil, err
		}
		for _, listed := range page.Handovers {
			handover, err := epoch.DecodeHandover(listed.GetProof())
			if err != nil || handover.Change.Number <= after {
				return nil, fmt.Errorf("its handovers after epoch %d are malformed or out of order", after)
			}
			if after = handover.Change.Number; history.Knows(handover.Change.Hash()) {
				continue
			}
			if unknown, size = append(unknown, slices.Clone(listed.GetProof())), size+len(listed.GetProof()); handover.Change.Restart != nil {
				return unknown, nil
			}
		}
		more = page.More && len(page.Handovers) > 0
	}
	return nil, nil
}
