package peer_test

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"io"
	"math/big"
	"net"
	"os"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const nodFrame, questionFrame = 0xfe, 0xfd

func TestAWriteAsksOnlyIfItRepeatsOrManyHaveGoneUnanswered(t *testing.T) {
	for gap, want := range map[time.Duration]int{time.Millisecond: 8, time.Second: 2, 3 * time.Second: 2, time.Minute: 8} {
		var unanswered peer.Unanswered
		writes := 1
		for now := time.Unix(0, 0); !unanswered.Add(now); now = now.Add(gap) {
			writes++
		}
		if writes != want {
			t.Errorf("with gaps of %v, write %d asks", gap, writes)
		}
	}
}

// marked returns 1's configuration for a call to 0, with those marks in its certificate.
func (r *recorded) marked(marks ...string) *tls.Config {
	key := r.Configs[1].Key
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{OrganizationalUnit: marks}}
	config := r.posing(key, 0)
	config.Certificates = []tls.Certificate{{Certificate: [][]byte{must.Get(x509.CreateCertificate(nil, template, template, key.Public().(ed25519.PublicKey), key))}, PrivateKey: key}}
	return config
}

func linkMarked(t *testing.T, marks ...string) (*recorded, *tls.Conn) {
	r, _ := behindProxy(t)
	socket := must.Get(tls.Dial("tcp", r.victim(), r.marked(marks...)))
	t.Cleanup(func() { socket.Close() })
	next(t, r.events[0])
	return r, socket
}

// nextFrame returns the channel of an empty frame, or false if none comes in that time.
func nextFrame(t *testing.T, socket *tls.Conn, within time.Duration) (channel byte, came bool) {
	t.Helper()
	header := make([]byte, 4)
	must.Do(socket.SetReadDeadline(time.Now().Add(within)))
	_, err := io.ReadFull(socket, header)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal(err)
	}
	return header[0], err == nil
}

func TestAPeerThatAsksGetsANodOnlyThen(t *testing.T) {
	_, socket := linkMarked(t, "nods", "asks")
	must.Get(socket.Write([]byte{byte(peer.Consensus), 0, 0, 0}))
	if channel, came := nextFrame(t, socket, peer.SilenceTime); came {
		t.Errorf("unasked, it sends on channel %d", channel)
	}
	must.Get(socket.Write([]byte{questionFrame, 0, 0, 0}))
	if channel, _ := nextFrame(t, socket, patience); channel != nodFrame {
		t.Errorf("asked, it sends on channel %d", channel)
	}
}

// Such a build would ban the sender of a question, and call again without its nod.
func TestABuildThatNodsUnaskedGetsNodsAndNoQuestions(t *testing.T) {
	r, socket := linkMarked(t, "nods")
	must.Get(socket.Write([]byte{byte(peer.Consensus), 0, 0, 0}))
	if channel, _ := nextFrame(t, socket, patience); channel != nodFrame {
		t.Errorf("it sends on channel %d", channel)
	}
	for range 20 {
		r.Transports[0].Send(1, peer.Consensus, []byte{})
		if channel, _ := nextFrame(t, socket, patience); channel != byte(peer.Consensus) {
			t.Fatalf("it sends on channel %d", channel)
		}
	}
}

// The caller's first message waits for the callee, as it does for one that is starved.
func TestASecondCallThatHasBeenGivenUpGetsNoHandshake(t *testing.T) {
	r, _ := linkMarked(t, "nods", "asks")
	config := r.marked("nods", "asks")
	config.NextProtos = append(config.NextProtos, peer.NewPass(r.Configs[1].Key, config.NextProtos[0], 0))
	config.ServerName = peer.SecondCall
	socket := &givenUp{TCPConn: must.Get(net.Dial("tcp", r.victim())).(*net.TCPConn)}
	defer socket.Close()
	if err := tls.Client(socket, config).Handshake(); err == nil || socket.read > 16 { // An alert has 7 bytes.
		t.Errorf("it answered with %d bytes, and the handshake ended with %v", socket.read, err)
	}
}

// A givenUp socket says no more after its first write, and counts the bytes that it reads.
type givenUp struct {
	*net.TCPConn
	read int
}

func (g *givenUp) Write(data []byte) (int, error) {
	written, err := g.TCPConn.Write(data)
	return written, errors.Join(err, g.CloseWrite())
}

func (g *givenUp) Read(into []byte) (int, error) {
	read, err := g.TCPConn.Read(into)
	g.read += read
	return read, err
}
