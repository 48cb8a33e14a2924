package mempool

import (
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// These let the test rig's liars read and make messages.

// A Peek is what a message says.
type Peek struct {
	IsPush, IsAnswer, IsRequest, IsCanvass bool
	Digests                                []chain.Hash
	Batches                                [][]byte
}

// PeekAt returns the zero value for a malformed message.
func PeekAt(payload []byte) Peek {
	m, err := decodeMessage(payload)
	if err != nil {
		return Peek{}
	}
	return Peek{m.kind == kindPush, m.kind == kindAnswer, m.kind == kindRequest || m.kind == kindSmallRequest, m.kind == kindCanvass, m.digests, m.batches}
}

// PushOf returns the message that gives a relay some batches, and asks it to pass them on to a group.
func PushOf(group stake.Set, batches ...[]byte) []byte {
	return message{kind: kindPush, group: group, batches: batches}.encode()
}

// AnswerOf returns the message that gives a relay a batch that it has asked for.
func AnswerOf(batch []byte) []byte {
	return message{kind: kindAnswer, batches: [][]byte{batch}}.encode()
}

// OfferOf returns an answer to a canvass. It sorts the slots.
func OfferOf(slots []Slot) []byte { return message{kind: kindOffer, slots: listed(slots)}.encode() }

// ListingOf returns the message that says that its sender has these. It sorts the slots.
func ListingOf(slots []Slot) []byte { return message{kind: kindListing, slots: listed(slots)}.encode() }

// SlotsPerLane returns how many batches may wait in one.
func SlotsPerLane(network *chain.Network) int { return newLimits(network).slots }

// RequestOf returns the message that asks for some batches.
func RequestOf(digests ...chain.Hash) []byte {
	return message{kind: kindRequest, digests: digests}.encode()
}
