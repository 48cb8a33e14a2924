package client

import (
	"context"
	"errors"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// HearsOfFork reports whether any node says that the operators have given up a chain after a fork. A node knows that only from
// its settings. So it asks every connected one, and enough to be credible if so many answer. Neither answer has a proof.
func (c *Client) HearsOfFork(ctx context.Context) (isSaid bool, _ error) {
	var heard stake.Set
	ask := func(ctx context.Context, n *Connection) (bool, error) {
		network, err := n.Status(ctx)
		return network.GetForksResolvedTo() > 0, err
	}
	hear := func(from stake.Index, saysSo bool) need {
		heard.Add(from)
		if isSaid = saysSo; isSaid {
			return needNothing
		} else if c.believes(heard) {
			return needConnected
		}
		return needWitnesses
	}
	err := (&canvass[bool]{timeout: queryTimeout, everyone: true, ask: ask, hear: hear}).run(ctx, c)
	if errors.Is(err, ErrUnconfirmed) && heard.Len() > 0 {
		err = ctx.Err()
	}
	return isSaid, err
}
