package instruction

import (
	"crypto/ed25519"
	"encoding/hex"
	"os"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Signers in other languages are written from the document, so its example must stay true.
func TestDocumentedExample(t *testing.T) {
	document := strings.Join(strings.Fields(string(must.Get(os.ReadFile("../docs/specification/encoding.md")))), "")
	in := signed(trade())
	message := in.Signatures[0].appendMessageFor(nil, testChain, &in)
	key, _ := testKeys(5, 0)
	if !ed25519.Verify(key[:], message, in.Signatures[0].Bytes[:]) {
		t.Error("the signature is not plain Ed25519")
	}
	leaf := merkle.Leaf(AppendLeaf(nil, in.AppendBody(nil), Settled, Salt{9}))
	envelope := must.Get(Seal(testChain, strings.NewReader(strings.Repeat("\x01", seedSize)), draftsOf(2, 2)...))
	for name, value := range map[string][]byte{"key": key[:], "message": message, "encoding": in.Encode(), "leaf hash": leaf[:], "envelope": envelope.Encode()} {
		if !strings.Contains(document, hex.EncodeToString(value)) {
			t.Errorf("the document lacks the example's %s, %x", name, value)
		}
	}
}
