package gateway

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/receipt"
)

// goBack restarts the network from a height, where it had that ledger.
func (o *office) goBack(to network) {
	height := uint64(len(to.blocks))
	o.ledger, o.blocks = to.ledger, o.blocks[:height]
	for member, history := range o.histories {
		for len(history) > 0 && history[len(history)-1].Height > height {
			history = history[:len(history)-1]
		}
		o.histories[member] = history
	}
	o.restarts = []receipt.Restart{{Epoch: 1000, Common: height - 1, Base: height}}
	o.restart()
	o.gateway.Network = inPages{o.network, 99}
}

func TestAGatewayStopsIfARestartHasUndoneWhatItReported(t *testing.T) {
	for _, keptGifts := range [][]string{{}, {"kept"}, {"kept", "later"}} {
		o := inMemory(t)
		o.gateway.Network = inPages{o.network, 99}
		base := *o.network
		o.offer(o.gift("undone", 1))
		o.run(9)
		o.goBack(base)
		for _, ref := range keptGifts {
			o.offer(o.gift(ref, 1))
		}
		o.step()
		if _, err := o.gateway.turn(t.Context()); err == nil || !strings.Contains(err.Error(), "given up") {
			t.Errorf("with the gifts %v since, it gives %v", keptGifts, err)
		}
	}
}

func TestAGatewayThatLostNothingReadsTheHeightsThatAreUsedAgain(t *testing.T) {
	for _, before := range []int{0, 1} {
		o := inMemory(t)
		o.gateway.Network = inPages{o.network, 99}
		for range before {
			o.offer(o.gift("before", 1))
		}
		o.run(2)
		base := *o.network
		o.run(9)
		o.send("junk", []byte("<junk/>")) // Its refusal has the cursor saved.
		o.run(3)
		o.goBack(base)
		o.offer(o.gift("after", 1))
		before = len(o.received)
		if o.run(3); len(o.received) != before+1 || o.gateway.Health() != nil {
			t.Errorf("it has %d confirmations of %d, and says %v", len(o.received), before+1, o.gateway.Health())
		}
	}
}

// stopped is a client that has met a restart.
type stopped struct{ *network }

func (stopped) Final(context.Context) (*receipt.Block, error) {
	return nil, new(receipt.UnconfirmedRestartError)
}

func TestAGatewayEndsAtARestartThatIsNotConfirmed(t *testing.T) {
	o := inMemory(t)
	o.gateway.Network = stopped{o.network}
	if err := o.gateway.Run(t.Context()); !errors.As(err, new(*receipt.UnconfirmedRestartError)) {
		t.Error(err)
	}
}
