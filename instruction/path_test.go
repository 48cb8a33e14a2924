package instruction

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/equation"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func opened(drafts []Draft) *Envelope { return must.Get(seal(drafts...).Open(nil)) }

func TestEachInstructionOfAnEnvelopeCanBeShownAlone(t *testing.T) {
	for _, count := range []int{1, 2, 3, 5, 8, 13, MaxEnvelopeCount} {
		e := opened(draftsOf(count, 2, 3, 4))
		for index := max(count-13, 0); index < count; index++ {
			in := must.Get(Decode(new(e.Extract(index)).Encode()))
			if err := NewVerifier(testChain, testKeys).Verify(&in); err != nil || !bytes.Equal(in.AppendBody(nil), e.Bodies[index]) {
				t.Errorf("%d of %d: %v", index, count, err)
			}
			if _, err := ParseEnvelope(in.Encode()); (err == nil) != (count == 1) {
				t.Errorf("submitting %d of %d by itself gives %v", index, count, err)
			}
		}
	}
}

// The verifier has just passed the whole envelope, with the very same signatures.
func TestNoBitOfAnExtractedInstructionCanChange(t *testing.T) {
	e, verifier := opened(draftsOf(6, 2, 3)), NewVerifier(testChain, testKeys)
	must.Succeed(t, verifier.VerifyEnvelopes(e))
	encoded := new(e.Extract(2)).Encode()
	for bit := range 8 * len(encoded) {
		changed := bytes.Clone(encoded)
		changed[bit/8] ^= 1 << (bit % 8)
		if in, err := Decode(changed); err == nil && verifier.Verify(&in) == nil {
			t.Fatalf("it passes with bit %d changed", bit)
		}
	}
	if _, err := Decode(append(new(signed(trade())).Encode(), 0, 0)); err == nil {
		t.Error("empty paths give an instruction a second encoding")
	}
}

// The buyer of the first trade sees the hash of the second, and guesses all of its body.
func TestACounterpartyCannotTestAGuessAtTheRestOfAnEnvelope(t *testing.T) {
	e := opened(draftsOf(2, 2, 3))
	seen, guess := e.Extract(0).Signatures[0].Path, e.Bodies[1]
	if seen.sibling(0) != envelopeLeaf(e.Extract(1).Signatures[0].Path.salt(), guess) {
		t.Fatal("the guess is wrong even with the right salt")
	}
	for _, salt := range []Salt{seen.salt(), NewSalts(seen.salt()).Of(1), {}} {
		if seen.sibling(0) == envelopeLeaf(salt, guess) || strings.Contains(string(seen), string(e.seed())) {
			t.Errorf("the salt %x confirms the guess", salt)
		}
	}
}

func (c *checkedSignatures) count() (count int) {
	for place := 0; c.places != nil && place < checkedPlaces; place++ {
		if c.places[place] != (claim{}) {
			count++
		}
	}
	return count
}

func TestASignatureIsCheckedOnceAndOnlyRememberedIfRight(t *testing.T) {
	encoded, verifier := seal(draftsOf(40, 2, 3)...).Encode(), NewVerifier(testChain, testKeys)
	wrong := signed(trade())
	wrong.Signatures[1].Bytes[40] ^= 1
	for range 2 {
		if verifier.verifyEncoded(encoded, wrong.Encode()) == nil || verifier.checked.count() > 0 {
			t.Fatal("a wrong signature passed, or was remembered")
		}
	}
	must.Succeed(t, verifier.verifyEncoded(encoded))
	for _, key := range verifier.cache {
		*key = equation.Key{Encoded: key.Encoded} // Any further check would fail.
	}
	if err := verifier.verifyEncoded(encoded); err != nil || verifier.checked.count() != 3 {
		t.Errorf("got %v, and %d signatures for three signers", err, verifier.checked.count())
	}
}

func TestTheMemoryOfCheckedSignaturesIsBounded(t *testing.T) {
	var checked checkedSignatures
	nth := func(n int) claim { return claim{byte(n), byte(n >> 8), byte(n >> 16)} }
	for n := range checkedPlaces + 1 {
		checked.add(nth(n + 1))
	}
	if checked.has(nth(1)) || !checked.has(nth(2)) || !checked.has(nth(checkedPlaces+1)) || checked.has(nth(checkedPlaces+2)) {
		t.Error("it doesn't keep just the last claim for each place")
	}
}

// A sender writes what bodies it likes into its envelope.
func TestAnEnvelopeHoldsNothingInAnotherName(t *testing.T) {
	sealed := seal(draftsOf(2, 2)...)
	for _, in := range oneOfEachKind() {
		sealed.Bodies[1] = in.AppendBody(nil)
		_, err := sealed.Open(nil)
		if fault, _ := errors.AsType[*ItemError](err); in.Sender() != 5 && (fault == nil || fault.Index != 1) {
			t.Errorf("with a %v of member %d, got %v", in.Kind, in.Sender(), err)
		}
	}
}

// Each is signed with the key that it carries, and an envelope has one first signer.
func TestPetitionsShareNoEnvelope(t *testing.T) {
	var drafts []Draft
	for _, member := range []uint64{5, 6} {
		in := Instruction{Kind: Petition, Ref: "p", Expiry: 1, By: Anyone, Key: signerOf(member).Public(), Governance: Governance{Amendment: "\x01"}}
		drafts = append(drafts, Draft{&in, []Signer{{Member: Anyone, Secret: signerOf(5).Secret}}})
	}
	if sealed := seal(drafts...); len(sealed.Bodies) != 1 {
		t.Error("one key has signed for two")
	}
}

func forgetChecks(b *testing.B, verifier *Verifier) {
	b.StopTimer()
	clear(verifier.checked.places[:])
	b.StartTimer()
}

// BenchmarkEnvelope has trades of which each is cosigned by one of so many buyers.
func BenchmarkEnvelope(b *testing.B) {
	for _, c := range []struct{ count, buyers int }{{1, 1}, {20, 5}, {1000, 1}, {1000, 100}} {
		buyers := make([]uint64, c.buyers)
		for i := range buyers {
			buyers[i] = uint64(6 + i)
		}
		drafts, verifier := draftsOf(c.count, buyers...), NewVerifier(testChain, testKeys)
		encoded := seal(drafts...).Encode()
		b.Run(fmt.Sprint("seal/", c), func(b *testing.B) {
			for b.Loop() {
				seal(drafts...)
			}
		})
		b.Run(fmt.Sprint("check/", c), func(b *testing.B) {
			for b.Loop() {
				must.Succeed(b, verifier.verifyEncoded(encoded))
				forgetChecks(b, verifier)
			}
		})
	}
}
