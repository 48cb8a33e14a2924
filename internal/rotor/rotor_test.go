package rotor

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/stake"
)

func TestAnyHalfOfTheShredsRebuildsASlice(t *testing.T) {
	data := make([]byte, 10_007)
	rand.Read(data)
	digest := sha256.Sum256(data)
	for _, relays := range []int{1, 2, 7, 8, 130} {
		c, err := newCode(make([]stake.Index, relays))
		if err != nil {
			t.Fatal(err)
		}
		for first := range c.relays {
			keep := func(count int) [][]byte {
				all, kept := c.split(data), make([][]byte, len(c.relays))
				for i := range count {
					place := (first + i) % len(all)
					kept[place] = all[place]
				}
				return kept
			}
			forged := keep(c.needed)
			forged[first][0]++
			if !bytes.Equal(c.join(keep(c.needed), len(data), digest), data) {
				t.Errorf("%d relays: the half from %d is not enough", relays, first)
			}
			if c.join(keep(c.needed-1), len(data), digest) != nil || c.join(forged, len(data), digest) != nil {
				t.Errorf("%d relays: too few shreds, or a forged one, made a slice", relays)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(message{kind: kindOffer, number: 1, items: [][]byte{make([]byte, nonceSize)}}.encode())
	f.Add(message{kind: kindShred, number: 9, data: []byte("shred")}.encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if m, err := decode(payload); err == nil && !bytes.Equal(m.encode(), payload) {
			t.Errorf("%x has another encoding", payload)
		}
	})
}
