package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// identity proves who this validator is and learns who the other side is.
// Certificates are mere envelopes for the genesis keys: the handshake proves
// possession of the key, so no issuer, name or date matters.
type identity struct {
	tls     *tls.Config
	indexes map[[ed25519.PublicKeySize]byte]stake.Index // everyone but this validator
}

func newIdentity(config Config) (*identity, error) {
	if uint(config.Self) >= uint(len(config.Peers)) {
		return nil, fmt.Errorf("validator %d is not among the %d peers", config.Self, len(config.Peers))
	}
	if len(config.Key) != ed25519.PrivateKeySize || !config.Peers[config.Self].Key.Equal(config.Key.Public()) {
		return nil, fmt.Errorf("the network key is not that of validator %d", config.Self)
	}
	id := &identity{indexes: make(map[[ed25519.PublicKeySize]byte]stake.Index, len(config.Peers))}
	for i, peer := range config.Peers {
		if len(peer.Key) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("validator %d has a network key of %d bytes", i, len(peer.Key))
		}
		if stake.Index(i) != config.Self {
			id.indexes[[ed25519.PublicKeySize]byte(peer.Key)] = stake.Index(i)
		}
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, config.Key.Public(), config.Key)
	if err != nil {
		return nil, fmt.Errorf("making the network certificate: %w", err)
	}
	id.tls = &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: config.Key}},
		NextProtos:                  []string{fmt.Sprintf("tidewater/1/%x", config.ChainID)},
		CurvePreferences:            []tls.CurveID{tls.X25519},
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // of certificate chains: VerifyConnection checks the key instead
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := id.recognise(state)
			return err
		},
	}
	return id, nil
}

// call opens a stream on a socket that was dialled to reach the given peer.
func (id *identity) call(ctx context.Context, socket net.Conn, want stake.Index) (*stream, error) {
	s, peer, err := id.handshake(ctx, socket, tls.Client)
	if err == nil && peer != want {
		s.close()
		return nil, fmt.Errorf("validator %d answered in place of %d", peer, want)
	}
	return s, err
}

// answer opens a stream on an accepted socket.
func (id *identity) answer(ctx context.Context, socket net.Conn) (*stream, stake.Index, error) {
	return id.handshake(ctx, socket, tls.Server)
}

func (id *identity) handshake(ctx context.Context, socket net.Conn, side func(net.Conn, *tls.Config) *tls.Conn) (*stream, stake.Index, error) {
	s := &stream{socket: corkedSocket{Conn: socket}}
	s.tls = side(&s.socket, id.tls)
	err := tune(socket)
	if err == nil {
		err = s.tls.HandshakeContext(ctx)
	}
	if err != nil {
		s.close()
		return nil, 0, err
	}
	peer, err := id.recognise(s.tls.ConnectionState())
	return s, peer, err
}

func (id *identity) recognise(state tls.ConnectionState) (stake.Index, error) {
	if state.NegotiatedProtocol != id.tls.NextProtos[0] {
		return 0, errors.New("peer is on another chain or protocol version")
	}
	if len(state.PeerCertificates) == 1 {
		if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			if peer, ok := id.indexes[[ed25519.PublicKeySize]byte(key)]; ok {
				return peer, nil
			}
		}
	}
	return 0, errors.New("peer's key is not another validator's")
}
