package equation

import (
	"bytes"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/tidewater-clearing/tidewater/internal/protocol/curvelanes"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// An oddPoint is some bytes. If they are a point, that may be so many times the base point, plus one of small order.
type oddPoint struct {
	encoded  [32]byte
	multiple uint64
}

// oddPoints has every point of small order in each of its encodings, some of mixed order, and bytes that are no point.
func oddPoints() (all []oddPoint) {
	for _, multiple := range []uint64{0, 5} {
		for _, torsion := range curve.EIGHT_TORSION {
			point := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, scalar.NewFromUint64(multiple))
			all = append(all, oddPoint{*new(curve.CompressedEdwardsY).SetEdwardsPoint(point.Add(point, torsion)), multiple})
		}
	}
	for _, top := range []byte{0x7f, 0xff} {
		for low := byte(0xec); low <= 0xf0; low++ { // y is from p-1 to p+3.
			all = append(all, oddPoint{encoded: [32]byte(slices.Concat([]byte{low}, bytes.Repeat([]byte{0xff}, 30), []byte{top}))})
		}
	}
	return append(all, oddPoint{encoded: [32]byte{0: 1, 31: 0x80}})
}

// hintsFor returns no hint, some that are nonsense, and both x of the point's y, each with its spare bit too.
func hintsFor(encoded [32]byte) []*Hint {
	hints := []*Hint{nil, {}, {1}, new(Hint(bytes.Repeat([]byte{0xff}, 32)))}
	if point, err := new(edwards25519.Point).SetBytes(encoded[:]); err == nil {
		x, _, _, _ := point.ExtendedCoordinates()
		for _, x := range []*field.Element{x, new(field.Element).Negate(x)} {
			long := Hint(x.Bytes())
			long[31] |= 0x80
			hints = append(hints, new(Hint(x.Bytes())), &long)
		}
	}
	return hints
}

func TestEveryVerdictIsTheLibrarysWhateverTheHint(t *testing.T) {
	defer func(had bool) { curvelanes.Available = had }(curvelanes.Available)
	for _, curvelanes.Available = range slices.Compact([]bool{curvelanes.Available, false}) {
		others, verdicts := withHints(sign(3, 2)), map[bool]int{}
		for _, a := range oddPoints() {
			key, err := NewKey(a.encoded)
			if err != nil {
				continue
			}
			for _, r := range oddPoints() {
				for excess := range uint64(2) {
					s := signed{key: key, message: []byte("m"), signature: append(r.encoded[:], make([]byte, 32)...)}
					challenge := key.Challenge(s.signature, s.message)
					k := must.Get(scalar.NewFromBytesModOrderWide(challenge[:]))
					must.Do(k.Add(k.Mul(k, scalar.NewFromUint64(a.multiple)), scalar.NewFromUint64(r.multiple+excess)).ToBytes(s.signature[32:]))
					want := voi.VerifyWithOptions(a.encoded[:], s.message, s.signature, &voi.Options{Verify: voi.VerifyOptionsZIP_215})
					verdicts[want]++
					for _, s.hint = range hintsFor(r.encoded) {
						if areRight([]signed{s}) != want || areRight(append(others[:3:3], s)) != want {
							t.Fatalf("lanes %t, key %x, signature %x, hint %x: the library says %t", curvelanes.Available, a.encoded, s.signature, s.hint, want)
						}
					}
				}
			}
		}
		if verdicts[true] < 400 || verdicts[false] < 400 {
			t.Errorf("the verdicts are %v", verdicts)
		}
	}
}

// Whoever knew two weights could make two wrong signatures cancel out.
func TestNoWeightComesTwice(t *testing.T) {
	s, seen := sign(1, 1)[0], map[int64]bool{}
	for round := range 200 {
		e := New()
		if round%2 == 0 {
			e = equations.New().(*Equation)
		}
		for range 5 {
			e.Add(s.key, new(s.key.Challenge(s.signature, s.message)), s.signature, nil)
			seen[shortWeight(&e.weights[len(e.weights)-1])] = true
		}
		e.Release()
	}
	if len(seen) != 1000 {
		t.Errorf("1,000 weights of one signature have %d values", len(seen))
	}
}
