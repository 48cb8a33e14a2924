package chain

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
)

func TestACheckThatPassedIsNotMadeAgain(t *testing.T) {
	var passed passedChecks
	made := 0
	for range 3 {
		for _, verdict := range []bool{true, false} {
			if passed.once(fmt.Append(nil, verdict), func() bool { made++; return verdict }) != verdict {
				t.Errorf("%v was turned round", verdict)
			}
		}
	}
	for i := range 2 * keptChecks {
		passed.once(fmt.Append(nil, i), func() bool { return true })
	}
	if made != 1+3 || len(passed.digests) > keptChecks {
		t.Errorf("%d checks were made, and %d are kept", made, len(passed.digests))
	}
}

func TestACheckThatPassedVouchesForNoOther(t *testing.T) {
	scheme, message := BLS(), []byte("new keys")
	a, b := bls.NewSecretKey([32]byte{1}), bls.NewSecretKey([32]byte{2})
	old, next, both := a.Public(), b.Public(), bls.Join(a.Sign(message), b.Sign(message))
	if !scheme.Verify(message, both, old, next) || scheme.VerifyProof(next, b.Prove()) != nil {
		t.Fatal("good ones were refused")
	}
	for change, accepted := range map[string]bool{
		"another message":              scheme.Verify([]byte("other keys"), both, old, next),
		"another signature":            scheme.Verify(message, a.Sign(message), old, next),
		"another first key":            scheme.Verify(message, both, next, next),
		"another second key":           scheme.Verify(message, both, old, old),
		"a key that joins the message": scheme.Verify(slices.Concat(next[:], message), both, old),
		"another proof":                scheme.VerifyProof(next, a.Prove()) == nil,
		"another key for the proof":    scheme.VerifyProof(old, b.Prove()) == nil,
	} {
		if accepted {
			t.Errorf("it passed with %s", change)
		}
	}
}
