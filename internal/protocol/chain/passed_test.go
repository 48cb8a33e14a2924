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

func newKeys(count int) (all []bls.NewKey) {
	for i := range byte(count) {
		old, next, message := bls.NewSecretKey([32]byte{1, i}), bls.NewSecretKey([32]byte{2, i}), []byte{i}
		consent := &bls.Consent{Replaced: old.Public(), Message: message, Signature: bls.Join(old.Sign(message), next.Sign(message))}
		all = append(all, bls.NewKey{Key: next.Public(), Proof: next.Prove(), Consent: consent})
	}
	return all
}

func verdicts(scheme Scheme, keys []bls.NewKey) (all []bool) {
	for _, each := range keys {
		all = append(all, scheme.VerifyProof(each.Key, each.Proof) == nil, scheme.Verify(each.Consent.Message, each.Consent.Signature, each.Consent.Replaced, each.Key))
	}
	return all
}

func TestSoundKeysThatWereForeseenNeedNoChecksOfTheirOwn(t *testing.T) {
	scheme, keys := BLS().(*blsScheme), newKeys(4)
	scheme.Foresee(keys)
	foreseen := len(scheme.passed.digests)
	if slices.Contains(verdicts(scheme, keys), false) || foreseen != 2*len(keys) || len(scheme.passed.digests) != foreseen {
		t.Errorf("%d checks were foreseen, of %d", foreseen, len(scheme.passed.digests))
	}
}

// Swapped signatures leave the plain sum of all as it was.
func TestForeseeingChangesNoVerdict(t *testing.T) {
	const compressed, infinity, negated = 0x80, 0x40, 0x20
	for name, spoil := range map[string]func(a, b *bls.NewKey){
		"swapped proofs": func(a, b *bls.NewKey) { a.Proof, b.Proof = b.Proof, a.Proof },
		"swapped consents": func(a, b *bls.NewKey) {
			a.Consent.Signature, b.Consent.Signature = b.Consent.Signature, a.Consent.Signature
		},
		"another old key": func(a, b *bls.NewKey) { a.Consent.Replaced = b.Consent.Replaced },
		"another message": func(a, b *bls.NewKey) { a.Consent.Message = b.Consent.Message },
		"no point":        func(a, _ *bls.NewKey) { a.Consent.Signature[95] ^= 1 },
		"no key":          func(a, _ *bls.NewKey) { a.Key = bls.PublicKey{} },
		"the identity": func(a, _ *bls.NewKey) {
			a.Key, a.Proof = bls.PublicKey{compressed | infinity}, bls.Sum{compressed | infinity}
		},
		"keys that cancel": func(a, _ *bls.NewKey) {
			a.Consent.Replaced, a.Consent.Signature = a.Key, bls.Signature{infinity}
			a.Consent.Replaced[0] ^= negated
		},
	} {
		for place := range 3 {
			keys, foreseeing := newKeys(3), BLS()
			spoil(&keys[place], &keys[(place+1)%3])
			foreseeing.Foresee(keys)
			if got, want := verdicts(foreseeing, keys), verdicts(BLS(), keys); !slices.Equal(got, want) || !slices.Contains(want, false) {
				t.Errorf("%s at %d: %v, and one by one %v", name, place, got, want)
			}
		}
	}
}
