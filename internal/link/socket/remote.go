package socket

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/gate"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
)

// Between machines the validator dials, so the machine with the vote key opens no port for this. The two ends share one
// key, and each proves that it has that key. The link carries the validator's network key, so it is encrypted too.

// handshakeTimeout is how long a caller has to prove itself.
const handshakeTimeout = 5 * time.Second

const (
	// maxHandshakes bounds the callers that have yet to prove themselves. Each holds a file descriptor, and a ledger
	// node that runs out of those exits.
	maxHandshakes = 256
	// maxHandshakeBytes is how much of a handshake is read. An honest one takes about 2 KiB.
	maxHandshakeBytes = 4 << 10
)

// maxSilence is how long it takes to notice that the other machine has gone without a word.
const maxSilence = 10 * time.Second

// keepAlive notices a vanished machine within maxSilence while the link is idle. boundSilence does the same while the
// link is busy.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 4 * time.Second, Interval: 2 * time.Second, Count: 3}

// Pair returns the two ends of a Unix socket. It has no name, so no other process can connect to it. The second is a file, to be given to a child.
func Pair() (net.Conn, *os.File, error) {
	// The lock keeps any other child from inheriting the two descriptors, which would keep the link open.
	syscall.ForkLock.RLock()
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(descriptors[0])
		syscall.CloseOnExec(descriptors[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	theirs := os.NewFile(uintptr(descriptors[1]), "link")
	ours, err := FromFile(os.NewFile(uintptr(descriptors[0]), "link"))
	if err != nil {
		return nil, nil, errors.Join(err, theirs.Close())
	}
	return ours, theirs, nil
}

// FromFile turns an end of a Pair into a stream, and closes the file.
func FromFile(file *os.File) (net.Conn, error) {
	defer file.Close()
	return net.FileConn(file)
}

// Dial connects a validator to a ledger node on another machine, and offers the validator's protocol versions.
func Dial(ctx context.Context, address string, key ed25519.PrivateKey, versions ...uint32) (net.Conn, error) {
	ctx, stop := context.WithTimeout(ctx, handshakeTimeout)
	defer stop()
	socket, err := (&net.Dialer{KeepAliveConfig: keepAlive, Control: boundSilence}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	secured := gate.Client(socket, sharing(key, versions))
	if err := secured.Handshake(ctx, maxHandshakeBytes); err != nil {
		return nil, err
	}
	return secured, nil
}

// Listen opens the port at which a ledger node's machine waits for its validator.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAliveConfig: keepAlive, Control: boundSilence}
	// Go listens with Multipath TCP where the kernel has it, and such a socket lacks the option that boundSilence sets.
	config.SetMultipathTCP(false)
	return config.Listen(ctx, "tcp", address)
}

// Accept returns a channel that delivers each connection whose caller has proved that it has the key. It closes the
// listener when ctx ends.
func Accept(ctx context.Context, listener net.Listener, key ed25519.PrivateKey, versions ...uint32) <-chan net.Conn {
	context.AfterFunc(ctx, func() { listener.Close() })
	proven, config, places := make(chan net.Conn), sharing(key, versions), gate.NewPlaces(maxHandshakes)
	go func() {
		for paced := gate.Paced(listener); ctx.Err() == nil; {
			if caller, err := paced.Accept(); err == nil {
				go admit(ctx, gate.Server(caller, config), places.Take(gate.AddressOf(caller), caller.Close), proven)
			} else {
				// The process is probably out of file descriptors, until some handshakes time out.
				time.Sleep(handshakeTimeout / 50)
			}
		}
	}()
	return proven
}

func admit(ctx context.Context, caller *gate.Conn, place *gate.Place, proven chan<- net.Conn) {
	defer place.Leave()
	limited, stop := context.WithTimeout(ctx, handshakeTimeout)
	defer stop()
	if caller.Handshake(limited, maxHandshakeBytes) == nil {
		select {
		case proven <- caller:
			return
		case <-ctx.Done():
		}
	}
	caller.Close()
}

// versionName is how the handshake names a protocol version.
const versionName = "tidewater/%d"

// SharedVersion returns the newest protocol version that both ends of a stream from Dial support. It returns 0 for any
// other stream, or if the other end names no version.
func SharedVersion(stream net.Conn) (version uint32) {
	if secured, is := stream.(*gate.Conn); is {
		_, _ = fmt.Sscanf(secured.State().NegotiatedProtocol, versionName, &version) // It stays 0.
	}
	return version
}

// sharing returns a TLS configuration that completes a handshake only with another holder of the key.
func sharing(key ed25519.PrivateKey, versions []uint32) *tls.Config {
	var newestFirst []string
	for _, version := range slices.Backward(versions) {
		newestFirst = append(newestFirst, fmt.Sprintf(versionName, version))
	}
	template := &x509.Certificate{Subject: pkix.Name{OrganizationalUnit: []string{nodsMark}}}
	certificate, _ := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key) // Can't fail for Ed25519.
	return &tls.Config{
		NextProtos:             newestFirst,
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, // skips only the check of certificate chains: VerifyConnection checks the key
		VerifyConnection: func(state tls.ConnectionState) error {
			if !key.Public().(ed25519.PublicKey).Equal(access.ShownKey(state)) {
				return errors.New("the other end has another link key")
			}
			return nil
		},
	}
}
