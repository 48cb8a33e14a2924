package mempool

import (
	"encoding/binary"
	"errors"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// maxDigests bounds the digests in one message.
const maxDigests = 512

// kind is a message's first byte. docs/network.md lists the formats.
type kind byte

const (
	kindBatch           kind = iota + 1 // a signed batch, from its batcher or as requested
	kindInventory                       // I have these batches, and you should too
	kindRequest                         // send me these, now or when you get them
	kindAcknowledgement                 // of your inventory, these had reached me
	kindCount
)

// message has the fields of every kind but kindBatch, whose payload is kept as it came.
type message struct {
	kind kind
	// stamp is the time of an inventory by its sender's clock. The acknowledgement returns it.
	stamp uint64
	// final is the final height of an inventory's sender.
	final   uint64
	digests []chain.Hash
}

func (m message) encode() []byte {
	out := []byte{byte(m.kind)}
	if m.kind != kindRequest {
		out = binary.AppendUvarint(out, m.stamp)
	}
	if m.kind == kindInventory {
		out = binary.AppendUvarint(out, m.final)
	}
	return chain.AppendHashes(out, m.digests)
}

func batchPayload(data []byte) []byte { return append([]byte{byte(kindBatch)}, data...) }

func decodeMessage(payload []byte) (message, error) {
	if len(payload) == 0 || payload[0] == 0 || kind(payload[0]) >= kindCount {
		return message{}, errors.New("unknown kind of mempool message")
	}
	m, r := message{kind: kind(payload[0])}, wire.NewReader(payload[1:])
	if m.kind == kindBatch {
		return m, nil
	}
	if m.kind != kindRequest {
		m.stamp = r.Uvarint()
	}
	if m.kind == kindInventory {
		m.final = r.Uvarint()
	}
	m.digests = chain.ReadHashes(r, maxDigests)
	return m, r.Finish()
}
