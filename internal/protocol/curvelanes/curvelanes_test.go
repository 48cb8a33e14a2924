package curvelanes

import (
	"bytes"
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(fold))

const limbBound = 1<<limbBits + 1<<15

func source(t testing.TB) *rand.ChaCha8 {
	if !Available {
		t.Skip("this processor lacks AVX-512 IFMA")
	}
	return rand.NewChaCha8([32]byte{})
}

func valueOf(l limbs) *big.Int {
	value := new(big.Int)
	for _, limb := range slices.Backward(l[:]) {
		value.Lsh(value, limbBits).Add(value, new(big.Int).SetUint64(limb))
	}
	return value
}

func (e *element) lane(lane int) limbs {
	return limbs{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]}
}

// Carries go wrong, if they do, where limbs are at their ends. Random numbers would hardly ever find that.
func TestArithmeticIsThatOfBigNumbersAtTheEndsOfEveryLimb(t *testing.T) {
	random := rand.New(source(t))
	draw := func() (e element) {
		for i := range e {
			for lane := range lanes {
				ends := []uint64{0, 1, limbMask - fold, limbMask + 1 - fold, limbMask, limbMask, limbMask + 1, limbBound - 1, limbBound - 1, random.Uint64N(limbBound)}
				e[i][lane] = ends[random.IntN(len(ends))]
			}
		}
		return e
	}
	for range 10_000 {
		a, b := draw(), draw()
		var product, sum, difference element
		multiply(&product, &a, &b)
		sumAndDifference(&sum, &difference, &a, &b)
		for lane := range lanes {
			x, y := valueOf(a.lane(lane)), valueOf(b.lane(lane))
			for got, want := range map[*element]*big.Int{&a: x, &product: new(big.Int).Mul(x, y), &sum: new(big.Int).Add(x, y), &difference: new(big.Int).Sub(x, y)} {
				if valueOf(got.reduced(lane)).Cmp(want.Mod(want, prime)) != 0 || slices.Max(new(got.lane(lane))[:]) >= limbBound {
					t.Fatalf("%x and %x give %x, and not %x", a.lane(lane), b.lane(lane), got.lane(lane), want)
				}
			}
		}
	}
}

// oddEncodings has the points of small order, and each y that is near 0 or p, reduced or not, with both signs.
func oddEncodings() (all [][32]byte) {
	for _, p := range curve.EIGHT_TORSION {
		all = append(all, encode(p))
	}
	for offset := range int64(fold) {
		near := big.NewInt(offset)
		all = append(all, littleEndian(near), littleEndian(new(big.Int).Add(prime, near)), littleEndian(new(big.Int).Sub(prime, near)))
	}
	for _, encoded := range all {
		encoded[31] ^= 0x80
		all = append(all, encoded)
	}
	return all
}

func encode(p *curve.EdwardsPoint) [32]byte {
	return *new(curve.CompressedEdwardsY).SetEdwardsPoint(p)
}

func libraryDecode(encoded [32]byte) (*curve.EdwardsPoint, error) {
	return new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&encoded))
}

func TestBytesDecodeAsInTheLibrary(t *testing.T) {
	random, all := source(t), oddEncodings()
	for range 2000 {
		all = append(all, [32]byte{})
		random.Read(all[len(all)-1][:])
	}
	for i, encoded := range all {
		among := append(slices.Repeat([][32]byte{encode(curve.ED25519_BASEPOINT_POINT)}, i%40), encoded)
		points, valid := decode(among)
		want, err := libraryDecode(encoded)
		if valid != (err == nil) {
			t.Fatalf("%x is valid: %v, but the library says %v", encoded, valid, err)
		} else if !valid {
			continue
		}
		p, lane := points[len(points)-1], i%lanes
		got := littleEndian(valueOf(p.y.reduced(lane)))
		if got[31] |= byte(p.x.reduced(lane)[0] << 7); got != encode(want) {
			t.Fatalf("%x decodes to %x, and not %x", encoded, got, encode(want))
		}
	}
}

func TestASumIsTheLibrarys(t *testing.T) {
	random, odd := source(t), oddEncodings()
	draw := func() ([32]byte, *curve.EdwardsPoint) {
		for {
			var encoded [32]byte
			if random.Read(encoded[:]); encoded[0] < 32 {
				encoded = odd[random.Uint64()%uint64(len(odd))]
			}
			if p, err := libraryDecode(encoded); err == nil {
				return encoded, p
			}
		}
	}
	drawFactor := func(size int) (factor [32]byte) {
		if random.Read(factor[:size]); factor[1] < 32 {
			copy(factor[:], slices.Repeat([]byte{0xff * (factor[1] % 2)}, size))
		}
		factor[31] &= 0x7f
		return factor
	}
	for round := range 200 {
		sum, want := NewSum(), curve.NewEdwardsPoint().Identity()
		include := func(p *curve.EdwardsPoint, factor [32]byte) {
			s, _ := scalar.NewFromBits(factor[:])
			want.Add(want, new(curve.EdwardsPoint).Mul(p, s))
		}
		var encodings [][32]byte
		var factors [][16]byte
		for range round % 70 {
			encoded, p := draw()
			factor := drawFactor(16)
			factor[0] |= 1
			encodings, factors = append(encodings, encoded), append(factors, [16]byte(factor[:]))
			include(p, factor)
		}
		for range round % 9 {
			encoded, p := draw()
			factor := drawFactor(32)
			sum.AddFixed(NewFixed(encoded), factor)
			include(p, factor)
		}
		if !sum.AddEncoded(encodings, factors, nil) || sum.IsSmallOrder() != want.IsSmallOrder() {
			t.Fatalf("round %d: a point is refused, or the sum has the wrong order", round)
		}
		if sum.AddFixed(NewFixed(encode(want.Neg(want))), [32]byte{1}); !sum.IsSmallOrder() {
			t.Fatalf("round %d: the sum is not the library's", round)
		}
	}
}

// Results go back in as operands, in their own places too, so a limb that crept up over a long sum would show.
func FuzzChainsOfArithmeticAreThoseOfBigNumbers(f *testing.F) {
	source(f)
	f.Add(bytes.Repeat([]byte{0xff}, 256))
	f.Add(slices.Concat(make([]byte, 80), bytes.Repeat([]byte{0xff}, 80), []byte("\x00\x1b\x4e\x93\xe4\x27\xb1\xd8")))
	f.Fuzz(func(t *testing.T, data []byte) {
		var got [4]element
		var want [len(got)]*big.Int
		lane, padded := len(data)%lanes, append(slices.Clone(data), make([]byte, 160)...)
		for i := range got {
			for limb := range got[i] {
				got[i][limb][lane] = min(binary.LittleEndian.Uint64(padded[40*i+8*limb:])>>12, limbBound-1)
			}
			want[i] = valueOf(got[i].lane(lane))
		}
		for step, choice := range data {
			a, b, to := choice&3, choice>>2&3, choice>>4&3
			if x, y := want[a], want[b]; choice>>7 == 0 {
				multiply(&got[to], &got[a], &got[b])
				want[to] = new(big.Int).Mul(x, y)
			} else {
				sumAndDifference(&got[to], &got[to^1], &got[a], &got[b])
				want[to], want[to^1] = new(big.Int).Add(x, y), new(big.Int).Sub(x, y)
			}
			for i := range got {
				if valueOf(got[i].reduced(lane)).Cmp(want[i].Mod(want[i], prime)) != 0 || slices.Max(new(got[i].lane(lane))[:]) >= limbBound {
					t.Fatalf("step %d gives %x, and not %x", step, got[i].lane(lane), want[i])
				}
			}
		}
	})
}

// The fuzzer's point and factor come once as fixed ones, and are repeated among the encoded ones, at any places.
func FuzzASumIsTheLibrarys(f *testing.F) {
	source(f)
	for i, encoded := range oddEncodings() {
		f.Add(encoded[:], bytes.Repeat([]byte{byte(-(i % 3))}, 32), uint8(i), uint8(i%5))
	}
	f.Fuzz(func(t *testing.T, writtenPoint, writtenFactor []byte, count, apart uint8) {
		var encoded, factor [32]byte
		copy(encoded[:], writtenPoint)
		copy(factor[:], writtenFactor)
		factor[31] &= 0x7f
		short := [32]byte{}
		copy(short[:16], factor[:])
		short[0] |= 1
		base, own := encode(curve.ED25519_BASEPOINT_POINT), uint64(0)
		encodings := slices.Repeat([][32]byte{base}, 1+int(count))
		for i := int(count); i >= 0; i -= 1 + int(apart) {
			encodings[i], own = encoded, own+1
		}
		sum, fixed := NewSum(), NewFixed(encoded)
		added := sum.AddEncoded(encodings, slices.Repeat([][16]byte{[16]byte(short[:])}, len(encodings)), nil)
		p, err := libraryDecode(encoded)
		if valid := err == nil; added != valid || (fixed != nil) != valid {
			t.Fatalf("%x is added: %v, and fixed: %v, but the library says %v", encoded, added, fixed != nil, err)
		} else if !valid {
			return
		}
		times := func(p *curve.EdwardsPoint, factor [32]byte, repeats uint64) *curve.EdwardsPoint {
			s, _ := scalar.NewFromBits(factor[:])
			return new(curve.EdwardsPoint).Mul(new(curve.EdwardsPoint).Mul(p, s), scalar.NewFromUint64(repeats))
		}
		want := times(curve.ED25519_BASEPOINT_POINT, short, uint64(len(encodings))-own)
		want.Add(want, times(p, short, own)).Add(want, times(p, factor, 1))
		if sum.AddFixed(fixed, factor); sum.IsSmallOrder() != want.IsSmallOrder() {
			t.Fatal("the sum has the wrong order")
		}
		if sum.AddFixed(NewFixed(encode(want.Neg(want))), [32]byte{1}); !sum.IsSmallOrder() {
			t.Fatal("the sum is not the library's")
		}
	})
}

func BenchmarkSum(b *testing.B) {
	random, base := source(b), encode(curve.ED25519_BASEPOINT_POINT)
	sum, fixed, factors := NewSum(), NewFixed(base), make([][16]byte, 64)
	for i := range factors {
		random.Read(factors[i][:])
	}
	points := slices.Repeat([][32]byte{base}, len(factors))
	for name, work := range map[string]func(){
		"64 encoded": func() { sum.AddEncoded(points, factors, nil) },
		"one fixed":  func() { sum.AddFixed(fixed, base) },
		"the end":    func() { sum.IsSmallOrder() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}
