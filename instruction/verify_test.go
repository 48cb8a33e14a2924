package instruction

import (
	"crypto/sha512"
	"crypto/subtle"
	"encoding/hex"
	"math/big"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tidewater-clearing/tidewater/internal/protocol/curvelanes"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func compress(point *curve.EdwardsPoint) [32]byte {
	return *new(curve.CompressedEdwardsY).SetEdwardsPoint(point)
}

func multiple(n uint64, torsion int) [32]byte {
	point := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, scalar.NewFromUint64(n))
	return compress(point.Add(point, curve.EIGHT_TORSION[torsion]))
}

// crafted signs with the secret 5 and the given nonce, whatever key and r claim to be.
func crafted(key Key, r [32]byte, nonce uint64) Instruction { return craftedBy(5, key, r, nonce) }

func craftedBy(secret uint64, key Key, r [32]byte, nonce uint64) Instruction {
	in := Instruction{Kind: Cancel, Ref: "r", Expiry: 1, By: testMembers, Target: "t", Signatures: []Signature{{Member: testMembers}}}
	challenge := sha512.Sum512(in.Signatures[0].appendMessageFor(slices.Concat(r[:], key[:]), testChain, &in))
	s := must.Get(scalar.NewFromBytesModOrderWide(challenge[:]))
	s.Add(s.Mul(s, scalar.NewFromUint64(secret)), scalar.NewFromUint64(nonce))
	copy(in.Signatures[0].Bytes[:], r[:])
	_ = s.ToBytes(in.Signatures[0].Bytes[32:])
	return in
}

// verifierWith knows the test members' keys, and the one that crafted signatures claim.
func verifierWith(key Key) *Verifier {
	return NewVerifier(testChain, func(member, version uint64) (Key, bool) {
		if member == testMembers {
			return key, true
		}
		return testKeys(member, version)
	})
}

func addToS(in Instruction, amount *big.Int) Instruction {
	in.Signatures = slices.Clone(in.Signatures)
	s := in.Signatures[0].Bytes[32:]
	slices.Reverse(s)
	new(big.Int).Add(new(big.Int).SetBytes(s), amount).FillBytes(s)
	slices.Reverse(s)
	return in
}

func tradesOfMembers(count uint64) (encoded [][]byte) {
	for member := range count {
		in := trade()
		in.From.Member = member
		in = signed(in)
		encoded = append(encoded, in.Encode())
	}
	return encoded
}

// Validators check the same signature alone and in batches of every size, so
// one that got two answers could split them.
func TestBatchAgreesWithSingleChecks(t *testing.T) {
	honest := tradesOfMembers(120)
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	longIdentity := [32]byte(must.Get(hex.DecodeString("eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f")))
	for torsion := range curve.EIGHT_TORSION {
		key := Key(multiple(5, torsion))
		verifier := verifierWith(key)
		good := crafted(key, multiple(9, 0), 9)
		for name, test := range map[string]struct {
			in    Instruction
			valid bool
		}{
			"plain":               {good, true},
			"R of mixed order":    {crafted(key, multiple(9, 7-torsion), 9), true},
			"R of small order":    {crafted(key, multiple(0, torsion), 0), true},
			"R not canonical":     {crafted(key, longIdentity, 0), true},
			"R a negative zero":   {crafted(key, [32]byte{0: 1, 31: 0x80}, 0), true},
			"R off the curve":     {crafted(key, [32]byte{2}, 0), false},
			"R of another nonce":  {crafted(key, multiple(8, torsion), 9), false},
			"s beyond the order":  {addToS(good, order), false},
			"s with its top bit":  {addToS(good, new(big.Int).Lsh(big.NewInt(1), 255)), false},
			"s one more than due": {addToS(good, big.NewInt(1)), false},
		} {
			if err := verifier.Verify(&test.in); (err == nil) != test.valid {
				t.Errorf("%s, torsion %d, alone: %v", name, torsion, err)
			}
			for _, others := range []int{0, 3, len(honest)} {
				if err := verifierWith(key).verifyAll(append([][]byte{test.in.Encode()}, honest[:others]...)); (err == nil) != test.valid {
					t.Errorf("%s, torsion %d, with %d others: %v", name, torsion, others, err)
				}
			}
		}
		over, under := addToS(good, big.NewInt(1)), addToS(good, big.NewInt(-1))
		if verifier.verifyAll([][]byte{over.Encode(), under.Encode()}) == nil {
			t.Error("two wrong signatures cancel out")
		}
	}
}

// The way of multiplying changes with the number of terms, so faults go all through batches of each size.
func TestAFaultIsFoundAnywhereInABatch(t *testing.T) {
	key := Key(multiple(5, 0))
	verifier := NewVerifier(testChain, func(uint64, uint64) (Key, bool) { return key, true })
	var all []Instruction
	var encoded [][]byte
	for nonce := range uint64(900) {
		all = append(all, crafted(key, multiple(nonce+1, 0), nonce+1))
		encoded = append(encoded, all[nonce].Encode())
	}
	for _, size := range []int{130, 300, 600, 900} {
		if err := verifier.verifyAll(encoded[:size]); err != nil {
			t.Errorf("%d good signatures: %v", size, err)
		}
		for _, at := range []int{64, 65, 127, 128, size - 1} {
			batch := slices.Clone(encoded[:size])
			over, under := addToS(all[at], big.NewInt(1)), addToS(all[at-64], big.NewInt(-1))
			batch[at] = over.Encode()
			if verifier.verifyAll(batch) == nil {
				t.Errorf("a fault at %d of %d passes", at, size)
			}
			batch[at-64] = under.Encode()
			if verifier.verifyAll(batch) == nil {
				t.Errorf("faults at %d and %d of %d cancel out", at-64, at, size)
			}
		}
	}
}

// Random bytes are never a right signature. So the fuzzer picks how a key and a nonce are written, gets
// the signature that would be right if they were multiples of the base point, and may then damage it.
func FuzzBatchAgreesWithSingleCheck(f *testing.F) {
	longIdentity := must.Get(hex.DecodeString("eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"))
	writings := func(n uint64) [][]byte {
		plain, mixed := multiple(n, 0), multiple(n, 3)
		return [][]byte{plain[:], mixed[:]}
	}
	// In these the secret or the nonce is zero. The last is not a point at all.
	small := append(writings(0), longIdentity, []byte{0: 1, 31: 0x80}, []byte{2})
	for secret, keys := range map[uint64][][]byte{0: small, 5: writings(5)} {
		for nonce, rs := range map[uint64][][]byte{0: small, 9: writings(9)} {
			for _, key := range keys {
				for _, r := range rs {
					f.Add(key, secret, r, nonce, []byte{})
					f.Add(key, secret, r, nonce, []byte{32: 1})
				}
			}
		}
	}
	honest := tradesOfMembers(2)
	hasLanes := curvelanes.Available
	f.Fuzz(func(t *testing.T, writtenKey []byte, secret uint64, writtenR []byte, nonce uint64, damage []byte) {
		var key, r [32]byte
		copy(key[:], writtenKey)
		copy(r[:], writtenR)
		in := craftedBy(secret, key, r, nonce)
		subtle.XORBytes(in.Signatures[0].Bytes[:], in.Signatures[0].Bytes[:], damage)
		verifier := verifierWith(key)
		alone, encoded := verifier.Verify(&in), in.Encode()
		for _, curvelanes.Available = range []bool{false, hasLanes} {
			for _, batch := range [][][]byte{{encoded}, {honest[0], encoded, honest[1], encoded}} {
				if err := verifierWith(key).verifyAll(batch); (err == nil) != (alone == nil) {
					t.Errorf("alone: %v; in a batch of %d, with lanes %v: %v", alone, len(batch), curvelanes.Available, err)
				}
			}
		}
	})
}

func TestEmptyBatchPasses(t *testing.T) {
	if err := NewVerifier(testChain, testKeys).verifyAll(nil); err != nil {
		t.Error(err)
	}
}

// Nodes with and without the lanes must agree on every signature.
func TestTheLibrarysEquationGivesTheSameVerdicts(t *testing.T) {
	defer func(had bool) { curvelanes.Available = had }(curvelanes.Available)
	curvelanes.Available = false
	t.Run("edge cases", TestBatchAgreesWithSingleChecks)
	t.Run("faults", TestAFaultIsFoundAnywhereInABatch)
}
