package equation

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"github.com/tidewater-clearing/tidewater/internal/protocol/curvelanes"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Package instruction has the edge cases of ZIP-215.

type signed struct {
	key                *Key
	message, signature []byte
	hint               *Hint
}

func sign(count, signers int) (all []signed) {
	for signer := range signers {
		public, secret, _ := ed25519.GenerateKey(nil)
		key := must.Get(NewKey([32]byte(public)))
		for i := signer; i < count; i += signers {
			message := fmt.Append(nil, i)
			all = append(all, signed{key, message, ed25519.Sign(secret, message), nil})
		}
	}
	return all
}

func areRight(all []signed) bool { return check(all, (*Equation).Holds) }

func withHints(all []signed) []signed {
	all = slices.Clone(all)
	for i := range all {
		all[i].hint = new(Hint)
	}
	check(all, (*Equation).HoldsAndHints)
	return all
}

func check(all []signed, holds func(*Equation) bool) bool {
	e := New()
	defer e.Release()
	for _, s := range all {
		if !e.Add(s.key, new(s.key.Challenge(s.signature, s.message)), s.signature, s.hint) {
			return false
		}
	}
	return holds(e)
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

func withoutLanes(t *testing.T) {
	had := curvelanes.Available
	t.Cleanup(func() { curvelanes.Available = had })
	curvelanes.Available = false
}

func TestHintsAreTheSameWithTheLanesAndWithout(t *testing.T) {
	hinted := withHints(sign(19, 5))
	withoutLanes(t)
	for _, s := range append(hinted, withHints(sign(19, 5))...) {
		if x, _, _, _ := must.Get(new(edwards25519.Point).SetBytes(s.signature[:32])).ExtendedCoordinates(); *s.hint != Hint(x.Bytes()) {
			t.Errorf("the hint is %x, and not %x", *s.hint, x.Bytes())
		}
	}
}

// The seeds have the other x of the same y, and points that can be written in two ways.
func FuzzAHintChangesNoPoint(f *testing.F) {
	for _, s := range withHints(sign(8, 1)) {
		other := new(field.Element).Negate(must.Get(new(field.Element).SetBytes(s.hint[:]))).Bytes()
		for _, hint := range [][]byte{s.hint[:], other, s.signature[32:], {}} {
			f.Add(s.signature[:32], hint)
			f.Add([]byte{2}, hint)
		}
	}
	prime := slices.Concat([]byte{0xed}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})
	for _, identity := range [][]byte{{1}, {0: 1, 31: 0x80}, append([]byte{0xee}, prime[1:]...)} {
		for _, hint := range [][]byte{{}, {1}, {31: 0x80}, prime} {
			f.Add(identity, hint)
		}
	}
	f.Fuzz(func(t *testing.T, written, hinted []byte) {
		var encoded, hint [32]byte
		copy(encoded[:], written)
		copy(hint[:], hinted)
		var got edwards25519.Point
		want, err := new(edwards25519.Point).SetBytes(encoded[:])
		if valid := decode(&got, &encoded, &hint); valid != (err == nil) || valid && got.Equal(want) != 1 {
			t.Errorf("with the hint it is valid: %t, and without: %v", valid, err)
		}
	})
}

func TestDigitsAddUpToTheirFactor(t *testing.T) {
	for width := 2; width <= 13; width++ {
		for _, factor := range []int64{0, 1, -1, math.MaxInt64, math.MinInt64, 0x5555555555555555, rand.Int64(), -rand.Int64()} {
			total := new(big.Int)
			for shift := 0; shift < factorBits; shift += width {
				d := digit(factor, shift, width)
				if total.Add(total, new(big.Int).Lsh(big.NewInt(d), uint(shift))); max(d, -d) > 1<<(width-1) {
					t.Errorf("%d has the digit %d of %d bits", factor, d, width)
				}
			}
			if total.Cmp(big.NewInt(factor)) != 0 {
				t.Errorf("the digits of %d, of %d bits, add up to %v", factor, width, total)
			}
		}
	}
}

func TestAFaultShowsAtEveryWidth(t *testing.T) {
	withoutLanes(t)
	all := withHints(sign(4096, 400))
	for count := 1; count <= len(all); count *= 2 {
		s := all[rand.N(count)].signature
		if s[32] ^= 1; areRight(all[:count]) {
			t.Errorf("a fault passes among %d", count)
		}
		if s[32] ^= 1; !areRight(all[:count]) {
			t.Errorf("%d right signatures fail", count)
		}
	}
}

func BenchmarkEquation(b *testing.B) {
	for _, count := range []int{2, 8, 64, 256, 1024, 4096} {
		plain := sign(count, min(count, 180))
		for i, all := range [][]signed{plain, withHints(plain)} {
			b.Run(fmt.Sprint(count, []string{"", "-hinted"}[i]), func(b *testing.B) {
				for b.Loop() {
					areRight(all)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/signature")
			})
		}
	}
}
