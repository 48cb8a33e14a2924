package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/p2p/gate"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// linkVersion names the format of frames and messages. It is part of the application protocol,
// so two builds that would misread each other never exchange a message.
const linkVersion = "1"

// maxHandshakeBytes is how much of a handshake is read. An honest one takes under 1 KiB.
const maxHandshakeBytes = 4 << 10

var (
	errStranger = errors.New("peer's key is not another validator's")
	// errOtherVersion is logged as a warning, since an operator should know of it. A stranger's call is not.
	errOtherVersion = errors.New("peer speaks another version of the link protocol")
)

// protocols are the two things that a connection can be for.
type protocols struct{ link, introduction string }

func protocolsOf(chainID [32]byte) protocols {
	link := fmt.Sprintf("tidewater/%s/%x", linkVersion, chainID)
	return protocols{link, link + "/introduction"}
}

// checkOffer returns an error if a caller offers no protocol that we speak. If the caller is of this chain, the error
// names its version.
func (p protocols) checkOffer(offered []string) error {
	if len(offered) == 0 || slices.Contains(offered, p.link) || slices.Contains(offered, p.introduction) {
		return nil
	}
	if parts := strings.Split(offered[0], "/"); len(parts) >= 3 && parts[2] == strings.Split(p.link, "/")[2] {
		return fmt.Errorf("%w: %.8q, and this build speaks %q", errOtherVersion, parts[1], linkVersion)
	}
	return errors.New("peer is on another chain")
}

// newTLS returns the TLS configuration for one handshake. The function verify decides whether the other side's key is
// acceptable.
func newTLS(certificate tls.Certificate, verify func(protocol string, theirs genesis.Key) error, offered ...string) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{certificate},
		NextProtos:                  offered,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // of certificate chains: VerifyConnection checks the key instead
		VerifyConnection: func(state tls.ConnectionState) error {
			key := access.ShownKey(state)
			if key == nil || !slices.Contains(offered, state.NegotiatedProtocol) {
				return errors.New("peer is no validator of this chain")
			}
			return verify(state.NegotiatedProtocol, genesis.Key(key))
		},
	}
}

// call opens a stream on a socket that was dialled to reach the given peer. If answered is not nil, this is a second
// call, and it is called once the peer has answered. It may wait, and an error from it ends the call before the peer has taken it for a link.
func (t *Transport) call(ctx context.Context, socket net.Conn, want stake.Index, answered func() error) (*stream, error) {
	known := t.directory.Load()
	s := &stream{socket: corkedSocket{Conn: socket}, ours: known.Key}
	config := newTLS(known.certificate, func(_ string, theirs genesis.Key) error {
		s.theirs = theirs
		// A peer that shows a key which it has replaced must have been away during the change. We finish the handshake,
		// so that it learns where we are (see Caller), and hang up afterwards.
		if owner, former := known.Former[theirs]; !known.allows(want, theirs) && (!former || owner != want) {
			return fmt.Errorf("a key that is not validator %d's answered", want)
		}
		if answered == nil {
			return nil
		}
		return s.socket.shift.idle(answered)
	}, t.protocols.link, newPass(known.Key, t.protocols.link, want))
	if answered != nil {
		config.ServerName = secondCall
	} else if time.Since(t.madeAt) < StartTime {
		config.ServerName = justStarted
	}
	s.tls = gate.Client(&s.socket, config)
	err := s.handshake(ctx, t.handshakes)
	if err != nil {
		return s, err
	}
	if err = t.checkFork(s.tls.State()); !known.allows(want, s.theirs) {
		err = fmt.Errorf("validator %d shows a key that it has replaced", want)
	}
	if err != nil {
		s.close()
	}
	return s, err
}

// answer opens a stream on an accepted socket.
func (t *Transport) answer(ctx context.Context, socket net.Conn, visit *visit) (s *stream, caller stake.Index, err error) {
	known := t.directory.Load()
	s = &stream{socket: corkedSocket{Conn: socket}, ours: known.Key}
	var seated bearer
	config := newTLS(known.certificate, func(protocol string, theirs genesis.Key) error {
		index, found := t.holderOf(known, bearer{theirs, protocol})
		if s.theirs, caller = theirs, index; !found {
			return errStranger
		}
		if b := (bearer{theirs, protocol}); b != seated && t.isGuest(b) && !visit.lobby.guests.ration.Allow() {
			return errors.New("it has not waited its turn among the guests")
		}
		return nil
	}, t.protocols.link, t.protocols.introduction)
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		err := verify(state)
		if errors.Is(err, errStranger) || err == nil && len(known.peer(caller).Addresses) == 0 {
			t.noteCaller(socket.RemoteAddr(), state.PeerCertificates[0])
		}
		return err
	}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if t.passOn(&s.socket, hello.SupportedProtos, visit) {
			return nil, errPassedOn
		}
		if err := t.protocols.checkOffer(hello.SupportedProtos); err != nil {
			return nil, err
		}
		b, found := t.bearerOf(hello.SupportedProtos, t.protocols.link, t.protocols.introduction)
		if found && visit.sit(b) {
			seated = b
			return nil, t.awaitTurn(ctx, s, visit, b, hello.ServerName)
		}
		if found {
			if l := t.linkOf(b); l != nil && l.isBanned() {
				return nil, errors.New("it is banned, and calls too often")
			}
		}
		return nil, s.socket.shift.idle(func() error { return visit.lobby.strangers.wait(ctx) })
	}
	s.tls = gate.Server(&s.socket, config)
	err = s.handshake(ctx, t.handshakes)
	return s, caller, err
}

// awaitTurn returns when a caller that has taken its seat is to be answered. It has asked for a server name.
func (t *Transport) awaitTurn(ctx context.Context, s *stream, visit *visit, b bearer, name string) error {
	l := t.linkOf(b)
	if l == nil || !l.isBanned() && !t.isGuest(b) && name != secondCall {
		return nil
	}
	return s.socket.shift.idle(func() error {
		switch name {
		case justStarted:
			l.relent((*Ban).Shorten)
		case secondCall:
			if err := l.awaitHangUp(s.socket.Conn); err != nil {
				return err
			}
		}
		if _, err := l.outlastBan(ctx); err != nil || !t.isGuest(b) {
			return err
		}
		return visit.lobby.guests.wait(ctx)
	})
}

// handshake closes the stream if it fails.
func (s *stream) handshake(ctx context.Context, bench workbench) error {
	if err := tune(s.socket.Conn); err != nil {
		s.close()
		return err
	}
	s.socket.shift = bench.begin(ctx)
	defer func() {
		s.socket.shift.pause()
		s.socket.shift = nil
	}()
	return s.tls.Handshake(ctx, maxHandshakeBytes)
}
