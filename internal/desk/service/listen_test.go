package service

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"os"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Bug 1435.
func TestARenewedCertificateIsShown(t *testing.T) {
	path := t.TempDir() + "/both.pem"
	renew := func(serial int64) {
		public, private, _ := ed25519.GenerateKey(nil)
		template := &x509.Certificate{SerialNumber: big.NewInt(serial)}
		certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must.Get(x509.CreateCertificate(nil, template, template, public, private))})
		must.Do(os.WriteFile(path, append(certificate, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(private))})...), 0o600))
	}
	renew(1)
	listener := must.Get(Listen("127.0.0.1:0", path, path, slog.New(slog.DiscardHandler)))
	defer listener.Close()
	renew(2)
	time.Sleep(time.Second) // The files are read no more often.
	go func() { must.Get(listener.Accept()).(*tls.Conn).Handshake() }()
	c := must.Get(tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true}))
	defer c.Close()
	if shown := c.ConnectionState().PeerCertificates[0].SerialNumber; shown.Int64() != 2 {
		t.Errorf("it shows certificate %v", shown)
	}
}
