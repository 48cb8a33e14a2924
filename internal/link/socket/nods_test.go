package socket

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestOnlyABuildWhoseCertificateSaysSoIsSentNods(t *testing.T) {
	key, listener := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), must.Get(Listen(t.Context(), "127.0.0.1:0"))
	links := Accept(t.Context(), listener, key, 2, 3)
	for _, isNew := range []bool{false, true} {
		config := sharing(key, []uint32{2, 3})
		if blank := new(x509.Certificate); !isNew {
			config.Certificates[0].Certificate[0] = must.Get(x509.CreateCertificate(rand.Reader, blank, blank, key.Public(), key))
		}
		caller := must.Get(tls.Dial("tcp", listener.Addr().String(), config))
		stream := <-links
		if knowsNods(stream) != isNew {
			t.Errorf("it is sent nods: %t", !isNew)
		}
		caller.Close()
		stream.Close()
	}
}
