package bls

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	blst "github.com/supranational/blst/bindings/go"
)

var (
	message  = []byte("ratify")
	everyone = []uint32{0, 1, 2}
)

func signedByThree(t testing.TB) (secrets []*SecretKey, keys *Keys, signatures []Signature) {
	var publics []PublicKey
	for i := range everyone {
		secret := NewSecretKey([32]byte{byte(i)})
		secrets, publics, signatures = append(secrets, secret), append(publics, secret.Public()), append(signatures, secret.Sign(message))
	}
	return secrets, mustKeys(t, publics...), signatures
}

func mustKeys(t testing.TB, publics ...PublicKey) *Keys {
	keys, err := new(Decoder).Keys(publics, nil)
	if err != nil {
		t.Fatal(err)
	}
	return keys
}

func verifiesAsSum(keys *Keys, signers []uint32, message []byte, signatures []Signature) bool {
	sum, ok := keys.Add(signatures)
	return ok && keys.VerifySum(signers, message, sum)
}

// shifted returns signature + plus - minus.
func shifted(signature Signature, plus, minus *blst.P1Affine) Signature {
	var point blst.P1
	point.FromAffine(new(blst.P1Affine).Deserialize(signature[:]))
	return Signature(point.Add(plus).Sub(minus).Serialize())
}

func TestOnlyTheSignersOfTheMessageVerify(t *testing.T) {
	_, keys, signatures := signedByThree(t)
	identity := Signature{0x40}
	for name, test := range map[string]struct {
		signers    []uint32
		message    []byte
		signatures []Signature
		valid      bool
	}{
		"all":                 {everyone, message, signatures, true},
		"one":                 {[]uint32{1}, message, signatures[1:2], true},
		"another message":     {everyone, []byte("attest"), signatures, false},
		"another signer":      {[]uint32{0, 2}, message, signatures[:2], false},
		"a missing signature": {everyone, message, signatures[:2], false},
		"a missing signer":    {everyone[:2], message, signatures, false},
		"a stranger":          {[]uint32{3}, message, signatures[:1], false},
		"nobody":              {nil, message, nil, false},
		"nobody's identity":   {nil, message, []Signature{identity}, false},
		"the identity":        {everyone[:1], message, []Signature{identity}, false},
		"not a point":         {everyone[:2], message, []Signature{signatures[0], {1, 2, 3}}, false},
	} {
		sum, each := verifiesAsSum(keys, test.signers, test.message, test.signatures), keys.VerifyEach(test.signers, test.message, test.signatures)
		if sum != test.valid || each != test.valid {
			t.Errorf("%s: as a sum %t, each %t", name, sum, each)
		}
	}
}

func TestErrorsThatCancelFailVerifyEach(t *testing.T) {
	_, keys, signatures := signedByThree(t)
	offset, none := blst.P1Generator().ToAffine(), new(blst.P1Affine)
	signatures[0], signatures[1] = shifted(signatures[0], offset, none), shifted(signatures[1], none, offset)
	if !verifiesAsSum(keys, everyone, message, signatures) {
		t.Fatal("the errors don't cancel")
	}
	if keys.VerifyEach(everyone, message, signatures) {
		t.Error("two wrong signatures passed")
	}
}

func TestARogueKeyHasNoProof(t *testing.T) {
	victim, attacker := NewSecretKey([32]byte{1}), NewSecretKey([32]byte{2})
	var point blst.P2
	point.FromAffine(new(blst.P2Affine).From(attacker.scalar))
	rogue := PublicKey(point.Sub(new(blst.P2Affine).From(victim.scalar)).Compress())
	if !verifiesAsSum(mustKeys(t, victim.Public(), rogue), []uint32{0, 1}, message, []Signature{attacker.Sign(message)}) {
		t.Fatal("the rogue key would not have forged the victim's vote")
	}
	overRogue := Sum(new(blst.P1Affine).Sign(attacker.scalar, rogue[:], proofDomain).Compress())
	for _, proof := range []Sum{attacker.Prove(), victim.Prove(), overRogue} {
		if rogue.VerifyProof(proof) == nil {
			t.Error("the rogue key passed")
		}
	}
	if (PublicKey{0xc0}).VerifyProof(Sum{0xc0}) == nil {
		t.Error("the identity passed as a key")
	}
}

func TestProofsAndVotesHaveSeparateDomains(t *testing.T) {
	secrets, keys, _ := signedByThree(t)
	public, proof := secrets[0].Public(), secrets[0].Prove()
	if err := public.VerifyProof(proof); err != nil {
		t.Fatal(err)
	}
	if vote, _ := keys.Add([]Signature{secrets[0].Sign(public[:])}); public.VerifyProof(vote) == nil {
		t.Error("a vote passed for a proof")
	}
	if keys.VerifySum([]uint32{0}, public[:], proof) {
		t.Error("a proof passed for a vote")
	}
}

// A pairing can't see a point of the cofactor's order, so adding one to a
// signature would make a second valid signature but for the subgroup check.
func TestSignaturesOutsideTheSubgroup(t *testing.T) {
	_, keys, signatures := signedByThree(t)
	// Multiplying by the subgroup's order leaves a point that is wholly outside it, and then by a third
	// of the cofactor either the identity or one of order 3. One random weight in three makes that vanish.
	torsion, small := new(blst.P1Affine), new(blst.P1Affine)
	for compressed := (Sum{0: 0x80, 47: 1}); small.Equals(new(blst.P1Affine)); compressed[47]++ {
		if point := new(blst.P1Affine).Uncompress(compressed[:]); point != nil {
			torsion = times(point, "73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001")
			small = times(torsion, "13242eaac71ca0722eaae38e55558e39")
		}
	}
	sound := signatures[0]
	for _, stray := range []*blst.P1Affine{torsion, small} {
		signatures[0] = shifted(sound, stray, new(blst.P1Affine))
		for _, count := range slices.Repeat([]int{1, 3}, 50) {
			if verifiesAsSum(keys, everyone[:count], message, signatures[:count]) || keys.VerifyEach(everyone[:count], message, signatures[:count]) {
				t.Fatalf("passed among %d", count)
			}
			sum, _ := keys.Add(signatures[:count])
			if claim := (Claim{everyone[:count], message, sum}); keys.VerifySums([]Claim{claim}) || keys.VerifySums([]Claim{claim, claim}) {
				t.Fatalf("passed as a claim of %d", count)
			}
		}
	}
}

// times multiplies by a hexadecimal factor. The library's multiplication assumes the subgroup.
func times(point *blst.P1Affine, hexadecimal string) *blst.P1Affine {
	factor, _ := new(big.Int).SetString(hexadecimal, 16)
	product := new(blst.P1)
	for bit := factor.BitLen() - 1; bit >= 0; bit-- {
		product = product.Add(product)
		if factor.Bit(bit) == 1 {
			product = product.Add(point)
		}
	}
	return product.ToAffine()
}

func TestKeysOutsideTheSubgroup(t *testing.T) {
	key := PublicKey{0x80}
	for new(blst.P2Affine).Uncompress(key[:]) == nil {
		key[95]++
	}
	if err := key.VerifyProof(NewSecretKey([32]byte{}).Prove()); err == nil || err.Error() != "not a BLS12-381 public key" {
		t.Errorf("got %v", err)
	}
}

func TestASecretKeyDoesNotPrint(t *testing.T) {
	if text := fmt.Sprintf("%v %+v", NewSecretKey([32]byte{}), *NewSecretKey([32]byte{})); text != "[secret key] [secret key]" {
		t.Error(text)
	}
}

func FuzzPoints(f *testing.F) {
	secrets, keys, signatures := signedByThree(f)
	public := secrets[0].Public()
	sum, _ := keys.Add(signatures[:1])
	for _, data := range [][]byte{signatures[0][:], sum[:], public[:], {0x40}, {0xc0}} {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		data = slices.Concat(data, make([]byte, len(Signature{})))
		if keys.VerifyEach(everyone[:2], message, []Signature{Signature(data), signatures[1]}) != (Signature(data) == signatures[0]) ||
			keys.VerifySum(everyone[:1], message, Sum(data)) != (Sum(data) == sum) ||
			(PublicKey(data).VerifyProof(secrets[0].Prove()) == nil) != (PublicKey(data) == public) {
			t.Error("something other than the one right encoding verifies")
		}
	})
}

func signedByMany(t testing.TB, count uint32) (keys *Keys, signers []uint32, signatures []Signature) {
	var publics []PublicKey
	for i := range count {
		secret := NewSecretKey([32]byte{byte(i), byte(i >> 8)})
		publics, signers, signatures = append(publics, secret.Public()), append(signers, i), append(signatures, secret.Sign(message))
	}
	return mustKeys(t, publics...), signers, signatures
}

// The library changes its way of multiplying at 32 points.
func TestAWrongSignatureIsFoundAnywhereInALot(t *testing.T) {
	keys, signers, signatures := signedByMany(t, 41)
	for _, count := range []int{2, 31, 32, 40} {
		if !keys.VerifyEach(signers[:count], message, signatures[:count]) {
			t.Errorf("%d right signatures fail", count)
		}
		for _, at := range []int{0, count / 2, count - 1} {
			lot := slices.Clone(signatures[:count])
			lot[at] = signatures[40]
			if keys.VerifyEach(signers[:count], message, lot) {
				t.Errorf("a wrong signature at %d of %d passes", at, count)
			}
		}
	}
}

func BenchmarkSign(b *testing.B) {
	secret := NewSecretKey([32]byte{})
	for b.Loop() {
		secret.Sign(message)
	}
}

func BenchmarkAddAHundred(b *testing.B) {
	keys, _, signatures := signedByMany(b, 100)
	for b.Loop() {
		keys.Add(signatures)
	}
}

func BenchmarkVerifyEach(b *testing.B) {
	keys, signers, signatures := signedByMany(b, 128)
	for _, count := range []int{1, 4, 16, 31, 128} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				if !keys.VerifyEach(signers[:count], message, signatures[:count]) {
					b.Fatal("a wrong signature")
				}
			}
		})
	}
}

func BenchmarkVerifySum(b *testing.B) {
	keys, signers, signatures := signedByMany(b, 2000)
	for _, count := range []int{100, 1000, 1400, 1900} {
		sum, _ := keys.Add(signatures[:count])
		b.Run(fmt.Sprint(count, " of 2000"), func(b *testing.B) {
			for b.Loop() {
				if !keys.VerifySum(signers[:count], message, sum) {
					b.Fatal("a wrong sum")
				}
			}
		})
	}
}

// An outage's certificates lack the same 600 signers, and each lacks another 100 of its own.
func BenchmarkVerifySumInAnOutage(b *testing.B) {
	keys, signers, signatures := signedByMany(b, 2000)
	random := rand.New(rand.NewPCG(1, 1))
	sets, sums := make([][]uint32, 4*recentSums), make([]Sum, 4*recentSums)
	for i := range sets {
		sets[i], sums[i] = drawSigners(keys, signers[:1400], signatures, random, 1300)
	}
	for i := 0; b.Loop(); i++ {
		if !keys.VerifySum(sets[i%len(sets)], message, sums[i%len(sets)]) {
			b.Fatal("a wrong sum")
		}
	}
}

func drawSigners(keys *Keys, among []uint32, signatures []Signature, random *rand.Rand, count int) (drawn []uint32, sum Sum) {
	var theirs []Signature
	for _, i := range slices.Sorted(slices.Values(random.Perm(len(among))[:count])) {
		drawn, theirs = append(drawn, among[i]), append(theirs, signatures[among[i]])
	}
	sum, _ = keys.Add(theirs)
	return drawn, sum
}

func TestASumIsJudgedAloneWhateverWasCheckedBeforeIt(t *testing.T) {
	keys, signers, signatures := signedByMany(t, 200)
	random := rand.New(rand.NewPCG(1, 1))
	for range 60 {
		among := signers[:[]int{130, 140, 200}[random.IntN(3)]]
		drawn, sum := drawSigners(keys, among, signatures, random, len(among)-1-random.IntN(20))
		for try := range 2 {
			if !keys.VerifySum(drawn, message, sum) {
				t.Fatalf("the sum of %v fails at try %d", drawn, try)
			}
		}
		if keys.VerifySum(drawn[1:], message, sum) || keys.VerifySum(among, message, sum) || keys.VerifySum(append(drawn, drawn[0]), message, sum) {
			t.Fatalf("the sum of %v passes for that of others", drawn)
		}
	}
}

// A validator may replace its key with the negative of the old one. That must not upset anyone else's count.
func TestKeysThatAddUpToNothingSignNothingAlone(t *testing.T) {
	secrets, _, signatures := signedByThree(t)
	const signFlag = 0x20
	negative := secrets[0].Public()
	negative[0] ^= signFlag
	keys, err := new(Decoder).Keys([]PublicKey{secrets[0].Public(), secrets[1].Public(), secrets[2].Public()}, map[uint32]PublicKey{0: negative})
	if err != nil {
		t.Fatal(err)
	}
	if keys.VerifySum(everyone[:1], message, Sum{0xc0}) || keys.VerifyEach(everyone[:1], message, []Signature{{0x40}}) {
		t.Error("the identity verifies")
	}
	for _, signature := range []Signature{{0x40}, signatures[0]} {
		if keys.VerifyEach(everyone, message, []Signature{signature, signatures[1], signatures[2]}) {
			t.Error("the identity verifies among others")
		}
	}
	if !verifiesAsSum(keys, everyone[1:], message, signatures[1:]) {
		t.Error("the others' sum does not verify")
	}
}

func claimsByThree(t testing.TB) (*Keys, []Claim) {
	secrets, keys, _ := signedByThree(t)
	var claims []Claim
	for count := 3; count > 0; count-- {
		claim, signatures := Claim{Signers: everyone[:count], Message: fmt.Append(nil, count)}, []Signature{}
		for _, secret := range secrets[:count] {
			signatures = append(signatures, secret.Sign(claim.Message))
		}
		claim.Sum, _ = keys.Add(signatures)
		claims = append(claims, claim)
	}
	return keys, claims
}

// claimsByOne are of two messages, as a ticket and a proposal are.
func claimsByOne(t testing.TB) (*Keys, []Claim) {
	secrets, keys, _ := signedByThree(t)
	claims := []Claim{{Signers: everyone[:1], Message: []byte("ticket")}, {Signers: everyone[:1], Message: []byte("proposal")}}
	for i, claim := range claims {
		claims[i].Sum, _ = keys.Add([]Signature{secrets[0].Sign(claim.Message)})
	}
	return keys, claims
}

func TestOneSignersSignaturesThatAreCheckedTogetherMustEachBeRight(t *testing.T) {
	keys, claims := claimsByOne(t)
	_, others := claimsByThree(t)
	if !keys.VerifySums(claims) || !keys.VerifySums(slices.Concat(claims, others, claims)) {
		t.Error("true claims fail")
	}
	for _, sums := range [][2]int{{1, 0}, {0, 0}, {1, 1}} {
		spoilt := slices.Clone(claims)
		if spoilt[0].Sum, spoilt[1].Sum = claims[sums[0]].Sum, claims[sums[1]].Sum; keys.VerifySums(spoilt) {
			t.Errorf("they pass with the signatures %v", sums)
		}
	}
}

func BenchmarkTicketAndProposal(b *testing.B) {
	keys, claims := claimsByOne(b)
	b.Run("apart", func(b *testing.B) {
		for b.Loop() {
			for _, claim := range claims {
				keys.VerifySum(claim.Signers, claim.Message, claim.Sum)
			}
		}
	})
	b.Run("together", func(b *testing.B) {
		for b.Loop() {
			keys.VerifySums(claims)
		}
	})
}

func TestSumsThatAreCheckedTogetherMustEachBeRight(t *testing.T) {
	keys, claims := claimsByThree(t)
	if !keys.VerifySums(claims) || !keys.VerifySums(claims[:1]) || keys.VerifySums(nil) {
		t.Fatal("true claims fail, or none pass")
	}
	for i := range claims {
		next := (i + 1) % len(claims)
		for name, spoil := range map[string]func(all []Claim){
			"another message":  func(all []Claim) { all[i].Message = message },
			"other signers":    func(all []Claim) { all[i].Signers = all[next].Signers },
			"no signers":       func(all []Claim) { all[i].Signers = nil },
			"the identity":     func(all []Claim) { all[i].Sum = Sum{0xc0} },
			"errors that undo": func(all []Claim) { all[i].Sum, all[next].Sum = all[next].Sum, all[i].Sum },
		} {
			spoilt := slices.Clone(claims)
			if spoil(spoilt); keys.VerifySums(spoilt) {
				t.Errorf("claim %d passes with %s", i, name)
			}
		}
	}
}

func BenchmarkVerifySums(b *testing.B) {
	keys, claims := claimsByThree(b)
	for count := 1; count <= len(claims); count++ {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				if !keys.VerifySums(claims[:count]) {
					b.Fatal("a wrong sum")
				}
			}
		})
	}
}
