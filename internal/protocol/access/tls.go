package access

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// GenesisName is the TLS server name by which a caller asks a node to prove itself with its network key. Other callers
// get another certificate, because the network key is Ed25519, which browsers refuse.
const GenesisName = "validator.tidewater.invalid"

// HandshakeTime is how long a desk and a node each wait for the other in a handshake.
const HandshakeTime = 30 * time.Second

// NodeTLS returns a node's TLS configuration. It shows the present network key to callers who ask for that, and the
// operator's certificate to all others. If that is nil, it makes a self-signed certificate for them.
func NodeTLS(networkKey func() ed25519.PrivateKey, operators *Certificate) (*tls.Config, error) {
	var shown atomic.Pointer[tls.Certificate]
	public, err := publicCertificate(operators)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if hello.ServerName != GenesisName {
				return public(), nil
			}
			key := networkKey()
			if identity := shown.Load(); identity != nil && key.Equal(identity.PrivateKey) {
				return identity, nil
			}
			identity, err := selfSigned(key)
			shown.Store(&identity)
			return &identity, err
		},
	}, nil
}

func publicCertificate(operators *Certificate) (current func() *tls.Certificate, _ error) {
	if operators != nil {
		return operators.Current, nil
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	own, err := selfSigned(key)
	return func() *tls.Certificate { return &own }, err
}

func selfSigned(key crypto.Signer) (tls.Certificate, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "Tidewater node"},
		DNSNames:    []string{"localhost"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
		NotBefore:   time.Now().AddDate(0, 0, -1),
		NotAfter:    time.Now().AddDate(1, 0, 0),
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: key}, err
}

// ObserverTLS completes a handshake only with the holder of an observer's key.
func ObserverTLS(observer genesis.Key) *tls.Config {
	return pinned(func(key ed25519.PublicKey) error {
		if !key.Equal(ed25519.PublicKey(observer[:])) {
			return errors.New("the node is not the observer with that key")
		}
		return nil
	})
}

// KeyTLS completes a handshake only if the node proves that it holds a network key, and accept returns nil for that
// key.
func KeyTLS(accept func(genesis.Key) error) *tls.Config {
	return pinned(func(key ed25519.PublicKey) error {
		if len(key) != ed25519.PublicKeySize {
			return errors.New("the node shows no network key")
		}
		return accept(genesis.Key(key))
	})
}

func pinned(accept func(ed25519.PublicKey) error) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		ServerName:         GenesisName,
		InsecureSkipVerify: true, // of certificate chains: VerifyConnection checks the key instead
		VerifyConnection: func(state tls.ConnectionState) error {
			return accept(ShownKey(state))
		},
	}
}

// maxCertificateBytes is twice what a certificate takes that only wraps a key.
const maxCertificateBytes = 1 << 10

// ShownKey returns the Ed25519 key that the other side of a handshake shows, or nil. It is nil too if the key comes
// with more than it needs: a connection keeps its certificates, and parsed they can take 80 times their size.
func ShownKey(state tls.ConnectionState) ed25519.PublicKey {
	if len(state.PeerCertificates) != 1 || len(state.PeerCertificates[0].Raw) > maxCertificateBytes {
		return nil
	}
	key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return key
}
