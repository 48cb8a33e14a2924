//go:build cgo && !nopkcs11

package hsm

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/miekg/pkcs11"
	pkcs11uri "github.com/stefanberger/go-pkcs11uri"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestATokensLastTryIsOnlyForAFileThatHasChangedSinceItWasRefused(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	file := filepath.Join(t.TempDir(), "pin")
	must.Succeed(t, os.WriteFile(file, []byte("111111"), 0o600))
	named, given := uri{pkcs11uri.New()}, uri{pkcs11uri.New()}
	must.Succeed(t, named.Parse("pkcs11:token=desk?pin-source="+file))
	must.Succeed(t, given.Parse("pkcs11:token=desk?pin-value=1"))
	token := pkcs11.TokenInfo{Label: "desk", Flags: pkcs11.CKF_USER_PIN_COUNT_LOW}
	must.Succeed(t, named.spareLastTry(token))
	token.Flags |= pkcs11.CKF_USER_PIN_FINAL_TRY
	if named.spareLastTry(token) == nil || given.spareLastTry(token) == nil {
		t.Error("it is spent on a PIN of which nothing is known")
	}
	if named.noteRefusal(token); named.spareLastTry(token) == nil {
		t.Error("it is spent on the file that was refused")
	}
	must.Succeed(t, os.Chtimes(file, time.Time{}, time.Now().Add(time.Second)))
	must.Succeed(t, named.spareLastTry(token))
}
