//go:build cgo && !nopkcs11

package hsm

import (
	"crypto/ed25519"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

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

// newKey returns a key in a new token, and that token's directory.
func newKey(t *testing.T) (*key, string) {
	token := softhsm.New(t)
	t.Setenv("SOFTHSM2_CONF", token.Config)
	k := must.Get(Generate(token.URI("desk", "x-member=7&x-version=2"))).Secret.(*key)
	t.Cleanup(func() { k.module.Finalize() })
	return k, token.Directory
}

func (k *key) try() error {
	_, err := k.Sign(nil, []byte("terms"), nil)
	return err
}

func TestAKeySignsAgainOnceItsTokenHasReturned(t *testing.T) {
	k, directory := newKey(t)
	must.Succeed(t, os.Rename(directory, directory+".away"))
	if k.try() == nil {
		t.Error("it signs without its token")
	}
	must.Succeed(t, os.Rename(directory+".away", directory))
	must.Succeed(t, k.try())
}

func TestAChangedPINIsReadFromItsFile(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	k, _ := newKey(t)
	must.Succeed(t, k.module.SetPIN(k.session, k.pin, "another"))
	if k.endSession(); k.try() == nil {
		t.Error("it signs with the old PIN")
	}
	source, _ := k.uri.GetQueryAttribute("pin-source", false)
	must.Succeed(t, os.WriteFile(strings.TrimPrefix(source, "file:"), []byte("another"), 0o600))
	must.Succeed(t, k.try())

	_, token, _ := k.uri.findToken(k.module)
	if token.Flags |= pkcs11.CKF_USER_PIN_FINAL_TRY; k.uri.spareLastTry(token) == nil {
		t.Error("once the token's PIN has changed again, its last try is spent on this file")
	}
}

func TestTheKeysOfOneTokenTryAWrongPINOnlyOnce(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	token := softhsm.New(t)
	t.Setenv("SOFTHSM2_CONF", token.Config)
	generate := func(name string) *key {
		return must.Get(Generate(token.URI(name, "x-member=7&x-version=2"))).Secret.(*key)
	}
	first, second := generate("first"), generate("second")
	t.Cleanup(func() { first.module.Finalize() })
	must.Succeed(t, first.module.SetPIN(first.session, first.pin, "another"))
	first.endSession()
	second.endSession()
	slot, _, _ := first.uri.findToken(first.module)
	for _, k := range []*key{first, second} {
		err := k.try()
		if hasTried := must.Get(k.module.GetTokenInfo(slot)).Flags&pkcs11.CKF_USER_PIN_COUNT_LOW != 0; err == nil || hasTried != (k == first) {
			t.Errorf("it has tried the old PIN: %t, and says %v", hasTried, err)
		}
		session := must.Get(k.module.OpenSession(slot, pkcs11.CKF_SERIAL_SESSION))
		must.Succeed(t, errors.Join(k.module.Login(session, pkcs11.CKU_USER, "another"), k.module.Logout(session))) // This clears the flag.
	}
	source, _ := first.uri.GetQueryAttribute("pin-source", false)
	must.Succeed(t, os.WriteFile(strings.TrimPrefix(source, "file:"), []byte("another"), 0o600))
	must.Succeed(t, errors.Join(second.try(), first.try()))
}

func TestNobodyWaitsForATokenThatIsSilent(t *testing.T) {
	k, _ := newKey(t)
	answer := make(chan error)
	_, err := inTurn(func() (int, error) {
		deadline.Store(new(time.Now()))
		return 0, <-answer
	})
	if behind := k.try(); !errors.Is(err, errSilent) || !errors.Is(behind, errSilent) {
		t.Errorf("the call got %v, and the next %v", err, behind)
	}
	close(answer)
	turn <- struct{}{}
	<-turn
	must.Succeed(t, k.try())
}
