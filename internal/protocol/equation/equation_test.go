package equation

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/curvelanes"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Package instruction has the edge cases of ZIP-215.

type signed struct {
	key                *Key
	message, signature []byte
}

func sign(count, signers int) (all []signed) {
	for signer := range signers {
		public, secret, _ := ed25519.GenerateKey(nil)
		key := must.Get(NewKey([32]byte(public)))
		for i := signer; i < count; i += signers {
			message := fmt.Append(nil, i)
			all = append(all, signed{key, message, ed25519.Sign(secret, message)})
		}
	}
	return all
}

func areRight(all []signed) bool {
	e := New()
	defer e.Release()
	for _, s := range all {
		if !e.Add(s.key, new(s.key.Challenge(s.signature, s.message)), s.signature) {
			return false
		}
	}
	return e.Holds()
}

func TestAnyWrongByteSpoilsAnEquation(t *testing.T) {
	for _, curvelanes.Available = range []bool{false, curvelanes.Available} {
		all := sign(19, 5)
		for i := range ed25519.SignatureSize {
			signature := all[i%len(all)].signature
			if signature[i] ^= 0x80; areRight(all) {
				t.Errorf("byte %d may be wrong, with lanes %v", i, curvelanes.Available)
			}
			if signature[i] ^= 0x80; !areRight(all[:i%(len(all)+1)]) {
				t.Errorf("right signatures fail, with lanes %v", curvelanes.Available)
			}
		}
	}
}

func BenchmarkEquation(b *testing.B) {
	for _, count := range []int{2, 8, 64, 512, 4096} {
		all := sign(count, min(count, 180))
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				areRight(all)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/signature")
		})
	}
}
