package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

const (
	// A node is sent no more while it has this much unacknowledged.
	windowParcels = 512
	windowItems   = 8192
	// An overloaded node is left alone for as long as it asks, within these bounds.
	minPause, maxPause = 50 * time.Millisecond, 2 * time.Second
	// maxUsualTrip keeps a node from buying patience by being slow.
	maxUsualTrip = 500 * time.Millisecond
)

// ErrForged means that a node sent something that no honest node would.
var ErrForged = errors.New("the node sent a false answer")

// A link is one Settle stream to one node. The client's mutex guards it.
type link struct {
	node       *candidate
	connection *Connection
	hangUp     context.CancelFunc
	outgoing   chan *v1.SettleRequest
	validator  stake.Index

	dialled  time.Time
	serving  bool // it has acknowledged something
	dropped  bool
	standing standing
	workedAt time.Time // when it was last not failing

	unacknowledged []request
	inFlight       int // instructions in those
	lastSent       time.Time
	lastHeard      time.Time
	shortestTrip   time.Duration
	usualTrip      time.Duration
	overloaded     bool
	pausedUntil    time.Time

	height          uint64 // it has sent all its receipts up to this block
	behindSince     time.Time
	owesSpreadSince time.Time
	// signers are those of its last few proofs of finality, the newest first.
	signers [3]stake.Set
}

type request struct {
	parcel *parcel // nil for a ping
	sent   time.Time
}

func (c *Client) dial(node *candidate, now time.Time) {
	ctx, hangUp := context.WithCancel(c.ctx)
	l := &link{node: node, connection: c.Connect(node.Node), hangUp: hangUp, outgoing: make(chan *v1.SettleRequest, windowParcels), dialled: now}
	node.linked = true
	c.links = append(c.links, l)
	slices.SortFunc(c.links, func(a, b *link) int { return a.node.order - b.node.order })
	l.ping(now)
	// Closing the socket also frees a writer that a paused node has blocked.
	context.AfterFunc(ctx, l.connection.Close)
	c.workers.Go(func() {
		err := c.converse(ctx, l)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.drop(l, err, time.Now())
	})
}

func (c *Client) converse(ctx context.Context, l *link) error {
	stream, err := l.connection.settler.Settle(ctx)
	if err != nil {
		return err
	}
	defer stream.CloseResponse()
	defer l.hangUp()
	c.workers.Go(func() { l.write(ctx, stream) })
	for {
		response, err := stream.Receive()
		if err != nil {
			return err
		}
		var answers []answer
		switch event := response.Event.(type) {
		case *v1.SettleResponse_Acknowledgement:
			answers, err = c.onAcknowledgement(l, event.Acknowledgement)
		case *v1.SettleResponse_Spread:
			c.onSpread(l, event.Spread)
		case *v1.SettleResponse_Final:
			answers, err = c.onFinal(l, event.Final)
		}
		if err != nil {
			return err
		}
		c.deliver(answers)
	}
}

func (l *link) write(ctx context.Context, stream *connect.BidiStreamForClientSimple[v1.SettleRequest, v1.SettleResponse]) {
	defer stream.CloseRequest()
	for {
		select {
		case next := <-l.outgoing:
			if stream.Send(next) != nil {
				return // The reader learns why.
			}
		case <-ctx.Done():
			return
		}
	}
}

// hasRoom lets a node that was overloaded try one parcel before it gets more.
func (l *link) hasRoom(now time.Time) bool {
	if l.overloaded {
		return len(l.unacknowledged) == 0 && now.After(l.pausedUntil)
	}
	return len(l.unacknowledged) < windowParcels && l.inFlight < windowItems && len(l.outgoing) < cap(l.outgoing)
}

func (l *link) send(p *parcel, now time.Time) {
	if l.owesSpreadSince.IsZero() {
		l.owesSpreadSince = now
	}
	l.inFlight += len(p.items)
	l.enqueue(p, p.request(), now)
}

func (l *link) ping(now time.Time) { l.enqueue(nil, &v1.SettleRequest{}, now) }

func (l *link) enqueue(p *parcel, message *v1.SettleRequest, now time.Time) {
	l.unacknowledged, l.lastSent = append(l.unacknowledged, request{p, now}), now
	select {
	case l.outgoing <- message:
	default: // Only a node that acknowledges what it hasn't read gets here.
		l.hangUp()
	}
}

// silent counts receipts as signs of life, since an acknowledgement may be
// queued behind a block's worth of them.
func (l *link) silent(now time.Time) bool {
	limit := 2*l.usualTrip + silenceMargin
	return len(l.unacknowledged) > 0 && now.Sub(l.unacknowledged[0].sent) > limit &&
		(now.Sub(l.lastHeard) > limit || now.Sub(l.unacknowledged[0].sent) > dialTimeout)
}

// missing reports whether none of this node's last few proofs has the other's vote.
func (l *link) missing(other *link) bool {
	return l.standing > failing && !slices.ContainsFunc(l.signers[:], func(signers stake.Set) bool {
		return signers == nil || signers.Has(other.validator)
	})
}

func (l *link) lagging(final uint64, now time.Time) bool {
	return l.height < final && now.Sub(l.behindSince) > l.usualTrip+lagMargin
}

func (c *Client) onAcknowledgement(l *link, acknowledgement *v1.Acknowledgement) ([]answer, error) {
	c.mutex.Lock()
	p, err := c.acknowledge(l, acknowledgement, time.Now())
	c.mutex.Unlock()
	if p == nil || len(acknowledgement.Rejections)+len(acknowledgement.Pruned) == 0 {
		return nil, err
	}
	objections := map[uint32]error{}
	for index, fault := range acknowledgement.Rejections {
		objections[index] = &RejectedError{Field: fault.GetField(), Problem: fault.GetProblem()}
	}
	for _, index := range acknowledgement.Pruned {
		objections[index] = ErrPruned
	}
	return c.onObjections(l, p, objections)
}

// acknowledge returns the parcel that the node has looked at, if any.
func (c *Client) acknowledge(l *link, acknowledgement *v1.Acknowledgement, now time.Time) (*parcel, error) {
	if l.dropped || len(l.unacknowledged) == 0 {
		return nil, fmt.Errorf("%w: an acknowledgement of nothing", ErrForged)
	}
	p, trip := l.unacknowledged[0].parcel, now.Sub(l.unacknowledged[0].sent)
	l.unacknowledged, l.lastHeard = l.unacknowledged[1:], now
	if !l.serving {
		// The first exchange also took the round trips of TCP and TLS.
		l.serving, l.validator, l.behindSince = true, l.connection.validator(), now
		l.shortestTrip, l.usualTrip = trip/3, min(trip/3, maxUsualTrip)
		c.judge(l, now)
		return nil, nil
	}
	l.shortestTrip = min(l.shortestTrip, trip)
	l.usualTrip += (min(trip, maxUsualTrip) - l.usualTrip) / 8
	if p == nil {
		return nil, nil
	}
	l.inFlight -= len(p.items)
	if l.overloaded = acknowledgement.Retry != nil; l.overloaded {
		l.pausedUntil = now.Add(min(max(time.Duration(acknowledgement.Retry.AfterMs)*time.Millisecond, minPause), maxPause))
		p.withdraw(l)
		return nil, nil
	}
	return p, nil
}

func (c *Client) onSpread(l *link, number uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	l.owesSpreadSince = time.Time{}
	if p := c.parcels[number]; p != nil {
		if h := p.copyAt(l); h != nil && !h.spread {
			h.spread, c.lastSpread = true, now
			c.spreadDelay += (min(now.Sub(h.sent), maxHedgeDelay) - c.spreadDelay) / 32
		}
	}
}
