package mempool

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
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
