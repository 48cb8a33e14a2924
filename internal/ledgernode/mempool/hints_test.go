package mempool

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestHintsReachEveryRelayFromVersion4AndNoDisk(t *testing.T) {
	hint := bytes.Repeat([]byte{7}, 32)
	for version, want := range map[genesis.Version][]byte{genesis.Version3: nil, genesis.Version4: hint} {
		w := newStalledWorld(t, 40, func(file *genesis.File) { file.Version = version })
		sent, n := w.makeUp(1, sound), w.relays[0]
		envelopes := ledgertest.Envelopes(sent.encoded)
		envelopes[0].Hints = hint
		n.do(func() { must.Succeed(t, n.pool.Submit(n.now, envelopes, func() {})) })
		w.until(5*second, "all have stored it", func() bool {
			return !slices.ContainsFunc(w.relays, func(n *node) bool { return len(n.disk) == 0 })
		})
		for _, n := range w.relays {
			for digest, stored := range n.disk {
				if got := n.pool.Get(digest).Envelopes[0].Hints; !bytes.Equal(got, want) || must.Get(Decode(stored)).Digest != digest {
					t.Errorf("in version %v, relay %d has the hints %x", version, n.index, got)
				}
			}
		}
	}
}

func TestOnlyAMessageMayHaveHintsAndOnlyAllOfThem(t *testing.T) {
	in := shortest(instruction.Cancel)
	signed := Encode(1, 2, [][]byte{in.Encode(), in.Encode()})
	for extra := range 100 {
		data := append(slices.Clone(signed), make([]byte, extra)...)
		b, err := DecodeHinted(data)
		if (err == nil) != (extra == 0 || extra == 64) || err == nil && !bytes.Equal(b.Signed(), signed) {
			t.Errorf("with %d more bytes: %v", extra, err)
		}
		if _, err := Decode(data); (err == nil) != (extra == 0) {
			t.Errorf("Decode, with %d more bytes: %v", extra, err)
		}
	}
}

// Bug 1011. An older build reads batches with Decode, and bans the sender of one that fails.
func TestInVersion3ARelayPassesOnNoHintsThoughAPeerHasSentSome(t *testing.T) {
	w := newStalledWorld(t, 3, func(file *genesis.File) { file.Version = genesis.Version3 })
	faulty, honest, older := w.relays[0], w.relays[1], w.relays[2]
	got := 0
	w.lose = func(from, to stake.Index, payload []byte) bool {
		for _, data := range PeekAt(payload).Batches {
			if from == honest.index {
				got++
				if _, err := Decode(data); err != nil {
					t.Errorf("relay %d would ban it: %v", to, err)
				}
			}
		}
		return false
	}
	batch := must.Get(Decode(w.signedBatch(faulty.nextSlot(), w.makeUp(1, sound).encoded)))
	hinted := appendHints(batch.Signed(), batch.Envelopes)
	faulty.sendTo(message{kind: kindPush, group: stake.SetOf(older.index), batches: [][]byte{hinted}}.encode(), honest)
	w.run(second)
	older.sendTo(message{kind: kindRequest, digests: []chain.Hash{batch.Digest}}.encode(), honest)
	if w.run(second); got < 2 {
		t.Errorf("it has sent the batch %d times, and not as a forwarder and on request", got)
	}
}
