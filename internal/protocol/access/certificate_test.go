package access

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestARenewedCertificateIsShownOnceItsKeyHasComeToo(t *testing.T) {
	t.Chdir(t.TempDir())
	write := func(kind string, der []byte) {
		must.Do(os.WriteFile(kind, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
	}
	writeCertificate := func(key ed25519.PrivateKey) { write("CERTIFICATE", must.Get(selfSigned(key)).Certificate[0]) }
	writeKey := func(key ed25519.PrivateKey) { write("PRIVATE KEY", must.Get(x509.MarshalPKCS8PrivateKey(key))) }
	old, renewed := ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	synctest.Test(t, func(t *testing.T) {
		writeCertificate(old)
		writeKey(old)
		var log strings.Builder
		config := must.Get(NodeTLS(nil, must.Get(OpenCertificate("CERTIFICATE", "PRIVATE KEY", slog.New(slog.NewTextHandler(&log, nil))))))
		shows := func(key ed25519.PrivateKey) bool {
			time.Sleep(rereadInterval)
			return key.Equal(must.Get(config.GetCertificate(new(tls.ClientHelloInfo))).PrivateKey)
		}
		writeCertificate(renewed)
		for range 2 {
			if !shows(old) || strings.Count(log.String(), "\n") != 1 {
				t.Errorf("half a renewal must leave the old certificate, and one warning: %q", &log)
			}
		}
		if writeKey(renewed); !shows(renewed) {
			t.Error("the old certificate is still shown")
		}
	})
}
