package instruction

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// draftsOf returns trades in which member 5 sells to some buyers in turn.
func draftsOf(count int, buyers ...uint64) []Draft {
	signers := map[uint64]Signer{5: signerOf(5)}
	for _, buyer := range buyers {
		signers[buyer] = signerOf(buyer)
	}
	drafts := make([]Draft, count)
	for i := range drafts {
		in := trade()
		in.Ref, in.To.Member = fmt.Sprint("T-", i+1), buyers[i%len(buyers)]
		drafts[i] = Draft{&in, []Signer{signers[in.To.Member], signers[5]}}
	}
	return drafts
}

func seal(drafts ...Draft) Sealed {
	return must.Get(Seal(testChain, rand.NewChaCha8([32]byte{}), drafts...))
}

func (v *Verifier) verifyEncoded(encoded ...[]byte) error { return v.verifyAll(encoded) }

func (v *Verifier) verifyAll(encoded [][]byte) error {
	var all []*Envelope
	for _, data := range encoded {
		e, err := ParseEnvelope(data)
		if err != nil {
			return err
		}
		all = append(all, e)
	}
	return v.VerifyEnvelopes(all...)
}

func TestEachSignerSignsAnEnvelopeOnce(t *testing.T) {
	for _, count := range []int{1, 2, 3, 4, 13, MaxEnvelopeCount} {
		drafts := draftsOf(count, 2, 3, 4)
		e := must.Get(ParseEnvelope(seal(drafts...).Encode()))
		must.Succeed(t, NewVerifier(testChain, testKeys).VerifyEnvelopes(e))
		last := signed(*drafts[count-1].Instruction)
		if len(e.Signatures()) != 1+min(count, 3) || len(e.Bodies) != count || !bytes.Equal(e.Bodies[count-1], last.AppendBody(nil)) {
			t.Errorf("%d drafts give %d signatures and %d bodies, or another last body", count, len(e.Signatures()), len(e.Bodies))
		}
		if e.Sender() != 5 || e.SignedAt != last.SignedAt() || !slices.Equal(e.Deadlines, []int64{last.Expiry}) || drafts[0].Signatures != nil {
			t.Errorf("%d drafts give %d, %d and %d, or have been changed", count, e.Sender(), e.SignedAt, e.Deadlines)
		}
	}
}

func TestAnInstructionSignedAloneIsAnEnvelopeOfOne(t *testing.T) {
	for _, in := range oneOfEachKind() {
		must.Succeed(t, NewVerifier(testChain, testKeys).verifyEncoded(in.Encode()))
		if got := seal(Draft{Instruction: &in}, Draft{Instruction: &in}); !bytes.Equal(got.Encode(), in.Encode()) {
			t.Errorf("a %v is sealed as %x", in.Kind, got.Encode())
		}
	}
}

// The verifier has just passed the envelope as it was.
func TestNoBitOfAnEnvelopeCanChange(t *testing.T) {
	encoded, verifier := seal(draftsOf(3, 2, 3)...).Encode(), NewVerifier(testChain, testKeys)
	must.Succeed(t, verifier.verifyEncoded(encoded))
	for bit := range 8 * len(encoded) {
		changed := bytes.Clone(encoded)
		if changed[bit/8] ^= 1 << (bit % 8); verifier.verifyEncoded(changed) == nil || verifier.verifyEncoded(encoded[:bit/8]) == nil {
			t.Fatalf("it passes with bit %d changed, or cut off there", bit)
		}
	}
	if err := NewVerifier([32]byte{8}, testKeys).verifyEncoded(encoded); !errors.Is(err, ErrBadSignature) {
		t.Errorf("on another chain, got %v", err)
	}
}

func TestWhereAnEnvelopeEnds(t *testing.T) {
	cosignOffline := func(d *Draft) { d.Sign(testChain, d.Signers[0]); d.Signers = d.Signers[1:] }
	for name, c := range map[string]struct {
		change func(d []Draft)
		want   int
	}{
		"an invalid draft":                {func(d []Draft) { d[2].Quantity = 0 }, 2},
		"a missing cosigner":              {func(d []Draft) { d[1].Signers = d[1].Signers[1:] }, 1},
		"another sender":                  {func(d []Draft) { d[3].From.Member, d[3].Signers[1] = 6, signerOf(6) }, 3},
		"another time":                    {func(d []Draft) { d[3].Signers[1] = signerOf(5).At(time.UnixMilli(1)) }, 3},
		"another key under the same name": {func(d []Draft) { d[2].Signers[0].Secret = signerOf(9).Secret }, 2},
		"offline cosignatures":            {func(d []Draft) { d[0].Signers[0] = signerOf(2).At(time.UnixMilli(1)); cosignOffline(&d[0]) }, 4},
		"two of those with the same time": {func(d []Draft) { cosignOffline(&d[0]); cosignOffline(&d[2]) }, 2},
	} {
		drafts := draftsOf(4, 2, 3)
		c.change(drafts)
		sealed := seal(drafts...)
		if err := NewVerifier(testChain, testKeys).verifyEncoded(sealed.Encode()); err != nil || len(sealed.Bodies) != c.want {
			t.Errorf("%s: got %d instructions and %v, want %d", name, len(sealed.Bodies), err, c.want)
		}
	}
	heavy := draftsOf(MaxEnvelopeCount, 2)
	for _, draft := range heavy {
		draft.Schedule.Wait = true
	}
	if load := seal(heavy...).Load(); load > MaxEnvelopeLoad || load < MaxEnvelopeLoad-1000 {
		t.Errorf("a full envelope has a load of %d", load)
	}
}

func FuzzParseEnvelope(f *testing.F) {
	sent := seal(draftsOf(5, 2, 3, 4)...).Encode()
	f.Add(sent)
	verifier := NewVerifier(testChain, testKeys)
	f.Fuzz(func(t *testing.T, data []byte) {
		if (verifier.verifyEncoded(data) == nil) != bytes.Equal(data, sent) {
			t.Errorf("%x passes and is not what the desk sent, or the other way round", data)
		}
	})
}
