package roster

import (
	"crypto/sha512"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tidewater-clearing/tidewater/internal/protocol/equation"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Otherwise a forwarder would pass on a batch that the next relay holds against it as a forgery.
func TestASignatureThatPassesAmongOthersPassesAlone(t *testing.T) {
	n, _ := found(t)
	r, message := New(n.History, nil), []byte("a batch")
	key, secret := must.Get(equation.NewKey(r.Key(0))), sha512.Sum512(keyOf(n, "validator-0").Network.Seed())
	secret[0], secret[31] = secret[0]&248, secret[31]&127|64

	signature := []byte{0: 1, 31: 0x80, 63: 0} // Its R is the neutral point, in a form that is not canonical.
	challenge := key.Challenge(signature, message)
	s := must.Get(scalar.NewFromBytesModOrderWide(challenge[:]))
	must.Do(s.Mul(s, must.Get(scalar.NewFromBytesModOrder(secret[:32]))).ToBytes(signature[32:]))

	joint := equation.New()
	defer joint.Release()
	if together, alone := joint.Add(key, &challenge, signature, nil) && joint.Holds(), r.Verify(0, message, signature); !together || !alone {
		t.Errorf("it passes among others: %t, and alone: %t", together, alone)
	}
}
