package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// The stake table changes, and each change has a handover that proves it to whoever knows the table before. So
// handovers can be taken from anyone. The client asks a node for them when that node hints at a later table: when it
// sends a proof that names such a table, shows a key that the client doesn't know, or says that it is no relay.

// Verifier returns what checks the client's receipts. It has every handover that the client has learned of.
func (c *Client) Verifier() *receipt.Verifier { return c.receipts }

// FetchHandovers asks some nodes, relays first, for handovers that the client lacks. The client does so by itself
// whenever it needs a handover. Call this to bring the file of handovers up to date for verifying receipts offline.
func (c *Client) FetchHandovers(ctx context.Context) (err error) {
	var addresses []string
	c.mutex.Lock()
	for _, relay := range c.candidates {
		addresses = append(addresses, relay.Address)
	}
	c.mutex.Unlock()
	for _, node := range c.options.Nodes {
		for _, address := range append(node.standbys(), node.Address) {
			if !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
		}
	}
	for some := range slices.Chunk(addresses, poolSize) {
		err = c.fetchFromAll(ctx, some)
		if err == nil || ctx.Err() != nil || c.ctx.Err() != nil {
			break
		}
	}
	return cmp.Or(context.Cause(c.ctx), err)
}

// fetchFromAll asks several nodes for handovers at once, and succeeds if any answers. It then waits for the other nodes
// for as long as they bring newer handovers, so that a node which hides the latest gains nothing by being quick.
func (c *Client) fetchFromAll(ctx context.Context, addresses []string) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	failures, answered := make(chan error, len(addresses)), false
	for _, address := range addresses {
		go func() { failures <- c.fetchFromStranger(ctx, address) }()
	}
	for waiting := len(addresses); waiting > 0; {
		had := c.receipts.Epoch()
		select {
		case err = <-failures:
			waiting, answered = waiting-1, answered || err == nil
		case <-time.After(searchDelay):
			if answered && c.receipts.Epoch() == had {
				return nil
			}
		}
	}
	if answered {
		return nil
	}
	return err
}

// FetchHandovers is like Client.FetchHandovers, but asks only this node, which may be a leaf.
func (n *Connection) FetchHandovers(ctx context.Context) error {
	c := n.client
	for {
		had := c.receipts.Epoch()
		page, err := n.listHandovers(ctx, had)
		if err != nil {
			return err
		}
		if err := n.take(ctx, page); errors.Is(err, epoch.ErrUnknownKind) {
			return fmt.Errorf("this client is too old for the chain: %w", err)
		} else if errors.Is(err, errRestartDenied) || err != nil && cmp.Or(ctx.Err(), c.ctx.Err()) != nil {
			return err
		} else if err != nil {
			return fmt.Errorf("%w: %w", ErrForged, err)
		} else if err := c.stopIfRestarted(); err != nil {
			return err
		}
		if !page.More || c.receipts.Epoch() == had {
			return nil
		}
	}
}

func (n *Connection) listHandovers(ctx context.Context, after uint32) (*v1.ListHandoversResponse, error) {
	if simulation := n.client.simulation; simulation != nil {
		return simulation.Handovers(after), nil
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	return n.service().ListHandovers(ctx, &v1.ListHandoversRequest{AfterEpoch: after})
}

// fetchFromStranger fetches handovers without knowing who answers. Nothing else is sent on such a connection.
func (c *Client) fetchFromStranger(ctx context.Context, address string) error {
	n := &Connection{client: c}
	n.ctx, n.close = context.WithCancel(c.ctx)
	defer n.Close()
	base, _, _ := parseAddress(address)
	n.open(base, access.KeyTLS(func(genesis.Key) error { return nil }))
	return n.FetchHandovers(ctx)
}

// awaitHandovers fetches handovers from this node, up to the epoch that a proof needs. It keeps asking for up to
// answerTimeout, because the handover may not exist yet. A handover needs a block that both tables have sealed, but a
// block that both have only attested can prove an earlier block final a moment before that.
func (n *Connection) awaitHandovers(ctx context.Context, missing *receipt.MissingHandoverError) error {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	for n.client.receipts.Epoch() < missing.Need {
		err := n.FetchHandovers(ctx)
		if n.client.receipts.Epoch() >= missing.Need {
			break
		}
		if n.client.simulation != nil { // A simulation's time stands still during this call, so we can't wait.
			return missing
		}
		if err != nil {
			return fmt.Errorf("a proof can't be checked: %w: %w", missing, err)
		}
		select {
		case <-time.After(handoverPause):
		case <-ctx.Done():
		}
	}
	return nil
}

// proven verifies something that a node has sent, with whatever handovers that takes.
func proven[Proof any](ctx context.Context, n *Connection, verify func([]byte) (Proof, error), data []byte) (Proof, error) {
	for {
		known := n.client.receipts.Epoch()
		proof, err := verify(data)
		missing, isMissing := errors.AsType[*receipt.MissingHandoverError](err)
		switch {
		case err == nil && known != n.client.receipts.Epoch():
			continue // The table that signed it may have turned out to be retired.
		case err == nil:
			n.client.noteProof(proof)
			return proof, nil
		case errors.As(err, new(*receipt.UnconfirmedRestartError)):
			return proof, n.client.stopIfRestarted()
		case !isMissing:
			return proof, fmt.Errorf("%w: %w", ErrForged, err)
		}
		if err := n.awaitHandovers(ctx, missing); err != nil {
			return proof, err
		}
	}
}

// pin runs until the client closes, and saves each new handover to the file, so that no later run believes the table
// that the handover retired. saved is the latest epoch that the file has. pin saves once more as the client closes.
func (c *Client) pin(saved uint32) {
	for open := c.options.Handovers != ""; open; {
		open = c.wait(sweepInterval)
		if latest := c.receipts.Epoch(); latest > saved {
			saved = latest
			if err := c.receipts.SaveHandovers(c.options.Handovers); err != nil && c.options.Warn != nil {
				c.options.Warn(fmt.Errorf("the handover to epoch %d was not saved: %w", latest, err))
			}
			c.stopIfRestarted() // The file may have had one.
		}
	}
}

// search runs until the client closes. While no relay is serving, it asks listed nodes at random for handovers. The
// table may have changed so that some nodes which the client takes for leaves are relays by now, and any node can prove
// that.
func (c *Client) search() {
	lastServed := time.Now()
	for c.wait(redialTime) {
		c.mutex.Lock()
		if slices.ContainsFunc(c.links, func(l *link) bool { return l.serving }) {
			lastServed = time.Now()
		}
		c.mutex.Unlock()
		if time.Since(lastServed) > searchDelay {
			ctx, cancel := context.WithTimeout(c.ctx, answerTimeout)
			// If this fails, the next round tries another node.
			c.fetchFromStranger(ctx, c.options.Nodes[rand.IntN(len(c.options.Nodes))].Address)
			cancel()
		}
	}
}

// wait sleeps for a while, and returns false as soon as the client is closed.
func (c *Client) wait(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-c.ctx.Done():
		return false
	}
}
