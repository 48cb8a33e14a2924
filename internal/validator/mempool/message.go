package mempool

import (
	"crypto/sha256"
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
	kindBatch       kind = iota + 1 // a batch: pushed, fed or asked for
	kindOffer                       // get these items into a batch
	kindWant                        // send me these batches, now or when you get them
	kindInventory                   // at this final height, I have these batches
	kindConfirm                     // tell me, with an inventory, which of these reached you
	kindPing                        // are you there?
	kindPong                        // the ping's number, returned
	kindSubscribe                   // feed me, or go on feeding me: with signatures, unless the number is 0
	kindUnsubscribe                 // stop
	kindBeat                        // your feed is alive, and will speak again within this many milliseconds
	kindCount
)

// message has the fields of every kind. Each kind uses few.
type message struct {
	kind    kind
	number  uint64
	digests []chain.Hash
	items   [][]byte

	// A decoded kindBatch has these. The batch is nil if it is malformed, which
	// is the fault of whoever named that digest as much as of the sender.
	payload []byte
	digest  chain.Hash
	batch   *Batch
}

func (k kind) hasNumber() bool {
	return k == kindInventory || k == kindPing || k == kindPong || k == kindSubscribe || k == kindBeat
}

func (k kind) hasDigests() bool { return k == kindWant || k == kindInventory || k == kindConfirm }

// encode is for every kind but kindBatch, whose payload is passed on as it came.
func (m message) encode() []byte {
	out := []byte{byte(m.kind)}
	if m.kind.hasNumber() {
		out = binary.AppendUvarint(out, m.number)
	}
	if m.kind.hasDigests() {
		out = chain.AppendHashes(out, m.digests)
	}
	if m.kind == kindOffer {
		out = appendItems(out, m.items)
	}
	return out
}

func batchPayload(data []byte) []byte { return append([]byte{byte(kindBatch)}, data...) }

func decodeMessage(payload []byte) (message, error) {
	if len(payload) == 0 || payload[0] == 0 || kind(payload[0]) >= kindCount {
		return message{}, errors.New("unknown kind of batch message")
	}
	m, body := message{kind: kind(payload[0])}, payload[1:]
	if m.kind == kindBatch {
		return decodeBatchMessage(payload)
	}
	r := wire.NewReader(body)
	if m.kind.hasNumber() {
		m.number = r.Uvarint()
	}
	if m.kind.hasDigests() {
		m.digests = chain.ReadHashes(r, maxDigests)
	}
	if m.kind == kindOffer {
		m.items = readItems(r)
	}
	return m, r.Finish()
}

// decodeBatchMessage fails only for signatures that the digest doesn't stand for, or
// that are misshapen. Anyone can append such to a sound batch, so they say nothing against it.
func decodeBatchMessage(payload []byte) (message, error) {
	batch, err := Decode(payload[1:])
	if errors.Is(err, errWrongSignatures) {
		return message{}, err
	} else if err != nil {
		return message{kind: kindBatch, payload: payload, digest: sha256.Sum256(Bare(payload[1:]))}, nil
	}
	return message{kind: kindBatch, payload: payload, digest: batch.Digest, batch: batch}, nil
}
