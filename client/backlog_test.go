package client

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/api/apitest"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// backloggedClient has a suspected relay and a trusted leaf, and its mutex held.
func backloggedClient(t *testing.T, now time.Time) (c *Client, relay, leaf *link) {
	c = &Client{options: Options{Copies: 1}, outbox: outbox{forming: map[route]*parcel{}, parcels: map[uint64]*parcel{}, backlogged: true}}
	c.mutex.Lock()
	t.Cleanup(c.mutex.Unlock)
	for validator, standing := range []standing{responsive, trusted} {
		c.links = append(c.links, &link{
			node: &candidate{relay: validator == 0}, validator: stake.Index(validator), standing: standing, workedAt: now,
			outgoing: make(chan *v1.SettleRequest, windowParcels),
		})
	}
	return c, c.links[0], c.links[1]
}

func (c *Client) submitParcel(t *testing.T) *parcel {
	c.add(&item{ctx: t.Context()}, route{})
	p := c.forming[route{}]
	c.dispatch(p)
	return p
}

func TestABacklogStaysWithABusyRelayUntilItStopsWorking(t *testing.T) {
	now := time.Now()
	c, relay, leaf := backloggedClient(t, now.Add(time.Hour))
	p := c.submitParcel(t)
	if !p.heldBy(relay) || p.heldBy(leaf) {
		t.Fatal("the parcel did not go to the relay alone")
	}
	p.copies[0].spread, relay.standing, relay.workedAt = true, failing, now
	if c.reviewParcels(now.Add(busyPatience / 2)); p.heldBy(leaf) {
		t.Error("the parcel moved as soon as the relay was late")
	}
	if c.reviewParcels(now.Add(busyPatience)); !p.heldBy(leaf) {
		t.Error("the parcel stayed with a relay that had stopped")
	}
}

func TestABacklogWaitsForARelayWithRoomButNotForOneThatRefusesOrCensors(t *testing.T) {
	now := time.Now()
	c, relay, leaf := backloggedClient(t, now.Add(time.Hour))
	relay.inFlight = windowItems
	p := c.submitParcel(t)
	if c.reviewParcels(now); len(p.copies) > 0 {
		t.Fatal("the parcel did not wait for the relay")
	}
	relay.overloaded, relay.pausedUntil = true, now.Add(time.Hour)
	if c.reviewParcels(now); !p.heldBy(leaf) {
		t.Error("the parcel waited for a relay that refuses")
	}
	relay.overloaded, relay.inFlight = false, 0
	p.copies, p.lapses = nil, maxBacklogLapses
	if c.reviewParcels(now); !p.heldBy(leaf) {
		t.Error("a parcel that keeps lapsing went back to the relay")
	}
}

func TestParcelsFillUpWhileRoomIsShort(t *testing.T) {
	now := time.Now()
	c, relay, _ := backloggedClient(t, now.Add(time.Hour))
	relay.inFlight = windowItems
	c.add(&item{ctx: t.Context()}, route{})
	p := c.queue[0]
	c.reviewParcels(p.created.Add(2 * linger))
	if c.add(&item{ctx: t.Context()}, route{}); len(p.items) != 2 || !c.crowded {
		t.Fatal("the parcel was closed with nowhere to go")
	}
	relay.inFlight = 0
	if c.reviewParcels(p.created.Add(3 * linger)); !p.heldBy(relay) {
		t.Error("the parcel was not sent once there was room")
	}
}

func TestANodeThatSendsABacklogsReceiptsIsNotBehind(t *testing.T) {
	t.Parallel()
	chain := apitest.Start(t, 1)
	withheld := make(chan *v1.FinalReceipts, 1)
	node := startLiar(t, chain, 0, lie{response: func(response *v1.SettleResponse) {
		if final := response.GetFinal(); len(final.GetReceipts()) > 0 {
			response.Event = &v1.SettleResponse_Final{Final: &v1.FinalReceipts{Finality: final.Finality}}
			select {
			case withheld <- final:
			default:
			}
		}
	}})
	c := warmClient(t, chain, []Node{node})
	for i := range busyReceipts {
		if err := c.Submit(t.Context(), chain.Transfer(i, 1), func(*receipt.Receipt, error) {}); err != nil {
			t.Fatal(err)
		}
	}
	eventually(t, "the node has them all", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return !slices.ContainsFunc(c.queue, func(p *parcel) bool { return len(p.copies) == 0 || !p.copies[0].spread })
	})
	for range 3 {
		chain.Step()
	}
	eventually(t, "the chain has moved on", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.finalHeight() == 2
	})
	slow, began := new(link), time.Now()
	if answers, err := c.onFinal(slow, <-withheld); err != nil || len(answers) != busyReceipts || slow.lagging(2, began) {
		t.Errorf("%d answers and %v; the node lags: %t", len(answers), err, slow.lagging(2, began))
	}
}
