package client

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

const (
	// smallEnvelope is the size up to which an envelope finds room in any relay's express lane. A key in an HSM that has
	// just signed one is not asked again for a dispatch.
	smallEnvelope = 1 << 10
	// freshSending is for how long each copy's dispatch gives the time of the first. A later time would keep a desk with a
	// fast clock waiting afresh for each copy, but relays give a dispatch that is much older no room in their bulk lanes.
	freshSending = 10 * time.Second
)

// An outgoing request has yet to get its dispatches. They are signed just before it is written, since a key may be slow.
type outgoing struct {
	*v1.SettleRequest
	network *chain.Network
	relay   stake.Index
	// envelopes are those of its Instructions. newest is the time of the newest block that the client has verified.
	envelopes []*envelope
	newest    int64
	// reader signs the token for connection, if the request is for a tail.
	reader     instruction.Signer
	connection *Connection
}

// dispatcher returns the key that addresses an order's envelope, or nil if there is none, or no need for one.
func (o *order) dispatcher(sealed instruction.Sealed, dispatchers []instruction.Signer) *instruction.Signer {
	if instruction.IsPetitioner(o.sender) {
		return nil
	}
	members := []uint64{o.sender}
	if o.fixed && len(sealed.Bodies) == 1 {
		in, _ := instruction.DecodeBody(sealed.Bodies[0]) // It was valid when it was sealed.
		for _, signature := range in.Signatures {
			members = append(members, signature.Member)
		}
	}
	for _, member := range members {
		isTheirs := func(s instruction.Signer) bool { return s.Member == member }
		if at := slices.IndexFunc(dispatchers, isTheirs); at >= 0 {
			return &dispatchers[at]
		}
		if at := slices.IndexFunc(o.signers, isTheirs); at >= 0 && (o.fixed || o.signers[at].IsInMemory() || sealed.Size() > smallEnvelope) {
			return &o.signers[at]
		}
	}
	return nil
}

// dispatch returns the request as it is sent. An envelope whose dispatcher fails goes as it is, and may still find room.
func (out outgoing) dispatch() *v1.SettleRequest {
	if out.Tail != nil { // Without a token the relay refuses, and the tail goes on elsewhere or breaks off.
		out.Tail.Token, _ = out.connection.recentToken(context.Background(), out.reader)
	}
	for i, e := range out.envelopes {
		if e.dispatcher == nil || out.Instructions[i] == nil {
			continue
		}
		sentAt := e.sentAt
		if out.newest-sentAt > freshSending.Milliseconds() {
			sentAt = out.newest
		}
		if addressed, err := e.dispatcher.Dispatch(out.network.ID, e.encoded, sentAt, uint32(out.relay)); err == nil {
			out.Instructions[i] = addressed
		}
	}
	return out.SettleRequest
}

// address readies a request, which has these envelopes, for a relay.
func (c *Client) address(request *v1.SettleRequest, l *link, envelopes ...*envelope) outgoing {
	out := outgoing{SettleRequest: request, network: c.network, relay: l.validator, envelopes: envelopes}
	if c.newest != nil {
		out.newest = int64(c.newest.Time)
	}
	return out
}
