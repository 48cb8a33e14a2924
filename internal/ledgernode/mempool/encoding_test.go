package mempool

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

func shortest(kind instruction.Kind) instruction.Instruction {
	in := instruction.Instruction{Kind: kind, Ref: "r", Expiry: 1}
	if kind == instruction.Cancel {
		in.Target = "t"
	}
	in.Sign(chain.Hash{}, instruction.Signer{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))})
	return in
}

func TestTheShortestInstructionOfEachKindCanBeBatched(t *testing.T) {
	w := newStalledWorld(t, 2)
	for _, kind := range []instruction.Kind{instruction.Suspend, instruction.Reinstate, instruction.Cancel} {
		in := shortest(kind)
		if err := in.Validate(); err != nil {
			t.Fatal(err)
		}
		short := &transfer{encoded: in.Encode()}
		short.encoded[len(short.encoded)-1] = sound
		w.relays[0].submit(short)
		w.until(second, "the other relay holds it", func() bool { return w.relays[1].holds(short) })
	}
}

func withSignatures(data, signatures []byte) []byte {
	unsigned, hash := slices.Clone(Unsigned(data)), sha256.Sum256(signatures)
	binary.BigEndian.PutUint32(unsigned[4:], uint32(len(signatures)))
	copy(unsigned[8:], hash[:])
	return append(unsigned, signatures...)
}

func FuzzDecode(f *testing.F) {
	in := shortest(instruction.Cancel)
	signed := Encode(1, 2, [][]byte{in.Encode(), in.Encode()})
	f.Add(signed)
	f.Add(Unsigned(signed))
	// A fuzzer can't get past the signatures' hash, so these come with the right one.
	signatures := signed[len(Unsigned(signed)):]
	f.Add(withSignatures(signed, append(slices.Clone(signatures), 0)))
	f.Add(withSignatures(signed, signatures[:len(signatures)-1]))
	f.Fuzz(func(t *testing.T, data []byte) {
		b, err := Decode(data)
		if err != nil {
			return
		}
		if unsigned, err := Decode(b.Data); err != nil || unsigned.Digest != b.Digest || unsigned.Size != b.Size {
			t.Errorf("%x is another batch without its signatures: %v", data, err)
		}
		respelled := binary.AppendUvarint(slices.Clone(data[:len(Unsigned(Encode(0, 0, nil)))-1]), uint64(len(b.Envelopes)))
		for _, e := range b.Envelopes {
			respelled = wire.AppendBytes(respelled, slices.Concat(e.Dispatch, e.Contents))
		}
		if opened, err := b.Open(); err == nil && len(opened) != len(b.Envelopes) {
			t.Errorf("%x has %d envelopes opened of %d", data, len(opened), len(b.Envelopes))
		}
		if !bytes.HasPrefix(b.Data, respelled) || b.isSigned != (len(b.Data) > len(respelled)) {
			t.Errorf("%x has a second spelling", data)
		}
	})
}

// FuzzMessage hands a relay any payload, from a relay and from a leaf.
func FuzzMessage(f *testing.F) {
	for k := kindPush; k < kindCount; k++ {
		f.Add(message{kind: k, stamp: 1 << 63, slots: []Slot{1, 1 << 30, noSlot}, digests: []chain.Hash{{1}}}.encode())
	}
	in := shortest(instruction.Cancel)
	signed := Encode(1, 0, [][]byte{in.Encode()})
	f.Add(PushOf(stake.SetOf(0, 1, 9), WithSignature(signed, chain.Hash{}, func(m []byte) []byte { return signatureOf(1, m) })))
	f.Add(AnswerOf(signed))
	f.Add(AnswerOf(withSignatures(signed, nil)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if m, err := decodeMessage(payload); err == nil && !bytes.Equal(m.encode(), payload) {
			t.Errorf("%x has a second spelling", payload)
		}
		w := newStalledWorld(t, 2)
		n := w.relays[0]
		n.pool.Answered = func(*instruction.Instruction) bool { return false }
		n.do(func() { n.pool.Receive(w.now, 1, payload) })
		n.do(func() { n.pool.Receive(w.now, 2, payload) })
		w.run(second)
	})
}
