package instruction

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestACheckFindsTheHintsAndNoVerdictDependsOnThem(t *testing.T) {
	sealed := seal(draftsOf(40, 2, 3)...)
	encoded := must.Get(signerOf(5).Dispatch(testChain, sealed.Encode(), 5, AnyRelay))
	admitted := must.Get(ParseEnvelope(encoded))
	admitted.WantHints()
	must.Succeed(t, NewVerifier(testChain, testKeys).VerifyEnvelopes(admitted))

	var want []byte
	for signature := range slices.Chunk(slices.Concat(sealed.Seal[seedSize:], admitted.Dispatch[len(admitted.Dispatch)-64:]), 64) {
		x, _, _, _ := must.Get(new(edwards25519.Point).SetBytes(signature[:32])).ExtendedCoordinates()
		want = append(want, x.Bytes()...)
	}
	if !bytes.Equal(admitted.Hints, want) || !bytes.Equal(admitted.WithoutDispatch().Hints, want[:3*hintSize]) {
		t.Fatalf("the hints are %x, and not %x", admitted.Hints, want)
	}

	for _, hints := range [][]byte{want, make([]byte, len(want)), slices.Concat(want[hintSize:], want[:hintSize]), want[:40]} {
		for _, damage := range []byte{0, 0x80} {
			e, given := must.Get(ParseEnvelope(sealed.Encode())), slices.Clone(hints)
			e.Seal[seedSize+31] ^= damage
			e.Hints = given
			if err := NewVerifier(testChain, testKeys).VerifyEnvelopes(e); (err == nil) != (damage == 0) || !bytes.Equal(given, hints) {
				t.Errorf("with the damage %x and the hints %x: %v", damage, given, err)
			}
		}
	}
}

func TestEveryFaultIsFoundAndOneCostsLittle(t *testing.T) {
	fault := errors.New("bad")
	for count := range 11 {
		for bad := range 1 << count {
			work := 0
			faults := FindFaults(count, func(from, to int) error {
				if work += to - from; bad>>from&(1<<(to-from)-1) != 0 {
					return fault
				}
				return nil
			})
			for i := range count {
				if (faults[i] != nil) != (bad>>i&1 == 1) {
					t.Fatalf("%b of %d gives %v", bad, count, faults)
				}
			}
			if bad == 0 && work != count || bad&(bad-1) == 0 && work > 3*count {
				t.Errorf("%b of %d takes the work of %d", bad, count, work)
			}
		}
	}
}
