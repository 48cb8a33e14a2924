package mempool

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// maxDigests bounds the digests in one message, and maxBundled the batches.
const maxDigests, maxBundled = 512, 16

// kind is a message's first byte. docs/network.md lists the formats.
type kind byte

const (
	kindBatch           kind = iota + 1 // a signed batch, which was not asked for
	kindInventory                       // I have these batches, and you should too
	kindRequest                         // send me these, now or when you get them
	kindAcknowledgement                 // of your inventory, these had reached me
	kindBundle                          // a batcher's signed batches, to a forwarder or from one
	kindAnnouncement                    // as an inventory, but to every relay, and not acknowledged
	kindCanvass                         // I am about to propose, and have these
	kindOffer                           // your canvass lacks these
	kindWarning                         // too much of what you send is replays
	kindStop                            // I have dropped your batches, so only announce them for a while
	kindAnswer                          // a signed batch that was listed, and then asked for
	kindFetched                         // a signed batch that a block or a canvass asked for
	kindQuery                           // I have put so much on your tab: how much have you read in vain?
	kindStatement                       // as of that query, this much
	kindCount
)

// isBatch reports whether a message of this kind is a batch and no more.
func (k kind) isBatch() bool { return k == kindBatch || k == kindAnswer || k == kindFetched }

// message has the fields of every kind that is not just a batch.
type message struct {
	kind kind
	// stamp is the time of an inventory or a bundle by its sender's clock. The acknowledgement returns it. In
	// kindStop it is a length of time, and in a query or a statement a number of bytes.
	stamp uint64
	// final is the final height of its sender.
	final   uint64
	digests []chain.Hash
	// claims has, in an offer, the claims of the first digests' batches. The other batches have none.
	claims []claim
	bundle bundle
	// fingerprints take the place of digests in a canvass, whose stamp is their salt.
	fingerprints []uint64
	// wasListed says of a request that no block or canvass waits for it, so that its answers go on the tab.
	wasListed bool
	// vain is a statement's count.
	vain uint64
}

// A bundle is batches that their batcher has signed for, so that another relay can pass them on.
type bundle struct {
	// group is whom to pass it on to. It is empty once that has been done.
	group   stake.Set
	batcher stake.Index
	// height is the batcher's final height.
	height    uint64
	signature []byte
	batches   [][]byte
}

func (m message) encode() []byte {
	out := []byte{byte(m.kind)}
	if m.kind != kindRequest {
		out = binary.AppendUvarint(binary.AppendUvarint(out, m.stamp), m.final)
	}
	if m.kind == kindCanvass {
		out = binary.AppendUvarint(out, uint64(len(m.fingerprints)))
		for _, fingerprint := range m.fingerprints {
			out = binary.BigEndian.AppendUint64(out, fingerprint)
		}
		return out
	}
	out = chain.AppendHashes(out, m.digests)
	if m.kind == kindRequest {
		out = wire.AppendBool(out, m.wasListed)
	}
	if m.kind == kindStatement {
		out = binary.AppendUvarint(out, m.vain)
	}
	for _, c := range m.claims {
		out = append(binary.BigEndian.AppendUint32(out, uint32(c.batcher)), c.number)
	}
	if m.kind == kindBundle {
		out = m.bundle.append(out)
	}
	return out
}

func (b bundle) append(out []byte) []byte {
	out = binary.AppendUvarint(binary.BigEndian.AppendUint32(b.group.Append(out), uint32(b.batcher)), b.height)
	out = binary.AppendUvarint(wire.AppendBytes(out, b.signature), uint64(len(b.batches)))
	for _, batch := range b.batches {
		out = wire.AppendBytes(out, batch)
	}
	return out
}

func readBundle(r *wire.Reader) bundle {
	b := bundle{group: stake.ReadSet(r), batcher: stake.Index(r.Uint32()), height: r.Uvarint(), signature: r.Bytes(ed25519.SignatureSize)}
	for range r.Count(maxBundled) {
		b.batches = append(b.batches, r.Bytes(MaxSize))
	}
	return b
}

func (k kind) payload(batch []byte) []byte { return append([]byte{byte(k)}, batch...) }

func batchPayload(batch []byte) []byte { return kindBatch.payload(batch) }

func decodeMessage(payload []byte) (message, error) {
	if len(payload) == 0 || payload[0] == 0 || kind(payload[0]) >= kindCount {
		return message{}, errors.New("unknown kind of mempool message")
	}
	m, r := message{kind: kind(payload[0])}, wire.NewReader(payload[1:])
	if m.kind.isBatch() {
		return m, nil
	}
	if m.kind != kindRequest {
		m.stamp, m.final = r.Uvarint(), r.Uvarint()
	}
	if m.kind == kindCanvass {
		for range r.Count(maxCanvassed) {
			m.fingerprints = append(m.fingerprints, r.Uint64())
		}
		return m, r.Finish()
	}
	m.digests = chain.ReadHashes(r, maxDigests)
	m.wasListed = m.kind == kindRequest && r.Bool()
	if m.kind == kindStatement {
		m.vain = r.Uvarint()
	}
	for m.kind == kindOffer && len(m.claims) < len(m.digests) && r.Remaining() > 0 {
		m.claims = append(m.claims, claim{stake.Index(r.Uint32()), r.Byte()})
	}
	if m.kind == kindBundle {
		m.bundle = readBundle(r)
	}
	return m, r.Finish()
}

// BatchesIn returns the encoded batches that a message carries, if any.
func BatchesIn(payload []byte) [][]byte {
	m, err := decodeMessage(payload)
	if err == nil && m.kind.isBatch() {
		return [][]byte{payload[1:]}
	}
	return m.bundle.batches
}
