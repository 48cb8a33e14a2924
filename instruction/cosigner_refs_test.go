package instruction

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestACosignersRefIsSignedAloneAndInEnvelopes(t *testing.T) {
	key := func(member uint64) Signer {
		return Signer{Member: member, Secret: ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%032d", member))}
	}
	verifier := NewVerifier([32]byte{}, func(member, _ uint64) (Key, bool) { return key(member).Public(), true })
	sale := func(i int) Draft {
		in := &Instruction{Kind: DVP, Ref: fmt.Sprint("T-", i), Expiry: 9, From: Account{5, "1"}, To: Account{2, "1"}, ISIN: "US0378331005", Quantity: 1, Currency: "USD", Amount: 1}
		return Draft{in, []Signer{key(5), key(2).Under(fmt.Sprint("B-", i), 300)}}
	}
	for _, drafts := range [][]Draft{{sale(1)}, {sale(1), sale(2)}} {
		encoded := must.Get(Seal([32]byte{}, rand.Reader, drafts...)).Encode()
		e := must.Get(ParseEnvelope(encoded))
		first := e.Extract(0)
		must.Succeed(t, verifier.VerifyEnvelopes(e))
		must.Succeed(t, verifier.Verify(&first))
		if own := CosignersWithRefs(e.Bodies[0]); len(own) != 1 || own[0].Checked != 300 || first.RefOf(2) != "B-1" || !bytes.Equal(first.TermsIn(e.Bodies[0]), first.AppendTerms(nil)) {
			t.Errorf("read back as %+v", first)
		}
		if verifier.VerifyEnvelopes(must.Get(ParseEnvelope(bytes.Replace(encoded, []byte("B-1"), []byte("B-7"), 1)))) == nil {
			t.Error("the ref can be changed")
		}
		if first.Signatures[1].Ref, first.Signatures[1].Checked = "", 0; verifier.Verify(&first) == nil {
			t.Error("the ref can be taken off")
		}
	}
}

func TestACosignatureWithoutARefCountsOnlyWithTheSendersAndForADay(t *testing.T) {
	const at, day = 5000, int64(24 * time.Hour / time.Millisecond)
	for _, test := range []struct {
		protocol uint32
		cosigner Signature
		now      int64
		want     error
	}{
		{3, Signature{SignedAt: at + 1}, 2 * day, nil},
		{3, Signature{SignedAt: at, Ref: "B"}, at, ErrCosignerRefTooEarly},
		{4, Signature{SignedAt: at}, at + day, nil},
		{4, Signature{SignedAt: at}, at + day + 1, ErrCosignatureTooOld},
		{4, Signature{SignedAt: at + 1}, at, ErrNeedsCosignerRef},
		{4, Signature{SignedAt: at + 1, Ref: "B"}, 2 * day, nil},
		{4, Signature{SignedAt: at}, 4 * day, nil}, // It has expired.
	} {
		in := Instruction{Expiry: 3 * day, Signatures: []Signature{{SignedAt: at}, test.cosigner}}
		if err := in.CheckCosigners(test.protocol, test.now); err != test.want {
			t.Errorf("%+v: %v", test, err)
		}
	}
}
