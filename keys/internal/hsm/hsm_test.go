//go:build cgo && !nopkcs11

package hsm

import (
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/miekg/pkcs11"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/softhsm"
)

func TestAKeyStaysInTheHSMAndOutlivesItsSession(t *testing.T) {
	token := softhsm.New(t)
	t.Setenv("SOFTHSM2_CONF", token.Config)
	name := token.URI("root", "x-member=7&x-version=2")
	for _, bad := range []struct{ old, new, complaint string }{
		{"pin-source=", "pin-value=hunter2", "wrong PIN"},
		{"pin-source=", "x-unused=", "needs a PIN"},
		{"token=desk", "token=other", "0 tokens"},
		{";object=root", "", "must name a key"},
		{"x-member=7", "x-member=me", "whose key"},
		{"module-path=", "module-path=/absent", "can't be loaded"},
		{"", "", "no Ed25519 key pair"},
	} {
		_, err := Open(strings.Replace(name, bad.old, bad.new, 1))
		if err == nil || !strings.Contains(err.Error(), bad.complaint) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("got %v, want a complaint about %q", err, bad.complaint)
		}
	}
	signer := must.Get(Generate(name))
	k := signer.Secret.(*key)
	t.Cleanup(func() { k.module.Finalize() })
	if _, err := Generate(name); err == nil || signer.Member != 7 || signer.KeyVersion != 2 {
		t.Errorf("made version %d of member %d's key, and then: %v", signer.KeyVersion, signer.Member, err)
	}
	if _, err := k.module.GetAttributeValue(k.session, k.private, []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_VALUE, nil)}); err == nil {
		t.Error("the secret can be read")
	}
	slot, _, _ := k.uri.findToken(k.module)
	for range 2 {
		if signature, err := signer.SignMessage([]byte("terms")); err != nil || !ed25519.Verify(k.public, []byte("terms"), signature[:]) {
			t.Fatalf("no good signature: %v", err)
		}
		must.Succeed(t, k.module.CloseAllSessions(slot))
	}
}
