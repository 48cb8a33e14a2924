package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// The table lists an operator's key even after the ledger has revoked it, so only nodes with a ledger can tell a true restart
// from a thief's. One node's word must not stop a desk of a sound chain. So the client first asks all relays, and passes over a
// restart that credible nodes lack, unless credible nodes have it too. If too few answer to tell, it stops for its owner to say.

var errRestartDenied = errors.New("nodes with a third of stake have not taken it")

// A restartPoll asks relays whether they have a restart. Callers who ask at once share its questions.
type restartPoll struct {
	running singleflight.Group
	warned  sync.Once
}

// extend adds a node's handovers, up to any restart that credible nodes deny.
func (c *Client) extend(ctx context.Context, list [][]byte) error {
	var handovers []*epoch.Handover
	for i, encoded := range list {
		handover, err := epoch.DecodeHandover(encoded)
		if err != nil || c.simulation != nil { // A simulation's time stands still.
			break
		}
		handovers = append(handovers, handover)
		if change := handover.Change; change.Restart == nil || c.receipts.IsConfirmed(change.Hash()) || c.receipts.History().Knows(change.Hash()) {
			continue
		}
		_ = c.receipts.Extend(list[:i]...) // The newest table says who is credible. Whatever is false fails again below.
		if _, err := c.receipts.History().FindRestart(handovers); err != nil {
			break
		}
		if err := c.restartPoll.check(ctx, c, handover.Change); err != nil {
			return err
		}
	}
	return c.receipts.Extend(list...)
}

// check returns an errRestartDenied if credible nodes deny a restart.
func (p *restartPoll) check(ctx context.Context, c *Client, restart *epoch.Change) error {
	id := restart.Hash()
	select {
	case verdict := <-p.running.DoChan(id.String(), func() (any, error) { return nil, c.pollRelays(restart.Number, id) }):
		return verdict.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (c *Client) pollRelays(number uint32, id genesis.Hash) error {
	ctx, cancel := context.WithTimeout(c.ctx, answerTimeout)
	defer cancel()
	type answer struct {
		from           stake.Index
		isHeard, hasIt bool
	}
	c.mutex.Lock()
	c.followTable(c.now())
	answers := make(chan answer, len(c.candidates))
	for _, relay := range c.candidates {
		go func(node Node) {
			n := c.connectKnown(node)
			defer n.Close()
			page, err := n.listHandovers(ctx, number-1)
			from, isKnown := n.validator()
			answers <- answer{from, err == nil && isKnown, beginsWith(page, id)}
		}(relay.Node)
	}
	c.mutex.Unlock()
	var having, lacking stake.Set
	for range cap(answers) {
		if a := <-answers; a.isHeard && a.hasIt {
			having.Add(a.from)
		} else if a.isHeard {
			lacking.Add(a.from)
		}
		if c.believes(having) {
			return nil
		}
	}
	if !c.believes(lacking) {
		return c.Err()
	}
	err := fmt.Errorf("a node shows the restart %v, but %w. If the operators have announced this very id, run: tidewater restart confirm %[1]v", id, errRestartDenied)
	if c.options.Warn != nil {
		c.restartPoll.warned.Do(func() { c.options.Warn(err) })
	}
	return err
}

func beginsWith(page *v1.ListHandoversResponse, id genesis.Hash) bool {
	if len(page.GetHandovers()) == 0 {
		return false
	}
	first, err := epoch.DecodeHandover(page.Handovers[0].GetProof())
	return err == nil && first.Change.Hash() == id
}
