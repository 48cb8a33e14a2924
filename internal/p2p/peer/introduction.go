package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"strconv"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/p2p/gate"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A link needs each side to know the other's key. A newcomer doesn't know the others' present keys, and nor does a
// validator that was away while the others replaced theirs. So there is a second kind of connection, an introduction:
// one question and one answer, from whoever listens at an address. The caller doesn't check who that is, because the
// answer must prove itself. But the caller's key must be one that the chain has named.

const (
	maxQuestion = 128
	// maxAnswer is the size of the largest answer.
	maxAnswer = 8 << 20
)

// An Introducer gives and takes introductions. It is called concurrently.
type Introducer interface {
	// Introduce answers a caller's question.
	Introduce(question []byte) (answer []byte)
	// Introduced takes the answer to a question that we put with Ask.
	Introduced(address string, answer []byte)
}

// HandleIntroductions sets the introducer. It must be called before Run.
func (t *Transport) HandleIntroductions(introducer Introducer) { t.introducer = introducer }

// Ask puts a question to whichever validator of the chain listens at an address. It doesn't wait, and there may be no answer.
func (t *Transport) Ask(address string, key ed25519.PrivateKey, question []byte) {
	t.spawn(func() {
		if answer, err := t.ask(address, key, question); err != nil {
			t.config.Logger.Debug("no introduction", "from", address, "error", err)
		} else {
			t.introducer.Introduced(address, answer)
		}
	})
}

func (t *Transport) ask(address string, key ed25519.PrivateKey, question []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(t.lifetime, handshakeTimeout)
	defer cancel()
	socket, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	anyone := func(string, genesis.Key) error { return nil }
	pass := newPass(key, t.protocols.introduction, whoever)
	secured := gate.Client(socket, newTLS(t.config.certify(key, ""), anyone, t.protocols.introduction, pass))
	if err := secured.Handshake(ctx, maxHandshakeBytes); err != nil {
		return nil, err
	}
	if err := t.checkFork(secured.State()); err != nil {
		return nil, err
	}
	if err := writeSized(secured, question); err != nil {
		return nil, err
	}
	return readSized(secured, maxAnswer)
}

// Caller returns the address of the last caller whose key or address we didn't know, and forgets it. It is empty if there has been
// no such caller. If all the other validators have moved and replaced their keys, or we have lost their addresses, their
// calls are the only way to find them. The host is where the call came from, and the port is what the caller's certificate says.
func (t *Transport) Caller() string {
	address, _ := t.caller.Swap("").(string)
	return address
}

func (t *Transport) noteCaller(from net.Addr, shown *x509.Certificate) {
	host, _, _ := net.SplitHostPort(from.String())
	if _, err := strconv.ParseUint(shown.Subject.CommonName, 10, 16); err == nil {
		t.caller.Store(net.JoinHostPort(host, shown.Subject.CommonName))
	}
}

// giveIntroduction answers a caller's question, and then hangs up. It answers each validator at most once in
// introductionGap.
func (t *Transport) giveIntroduction(ctx context.Context, s *stream, caller stake.Index) error {
	defer s.close()
	defer context.AfterFunc(ctx, s.close)()
	l := t.link(caller)
	if _, cut := t.shape(caller); cut || t.introducer == nil || l == nil || !l.mayIntroduce() {
		return nil
	}
	question, err := readSized(s.tls, maxQuestion)
	if err != nil {
		return err
	}
	answer := t.introducer.Introduce(question)
	if err := t.introductions.WaitN(ctx, len(answer)); err != nil {
		return err
	}
	return writeSized(s.tls, answer)
}

func (l *link) mayIntroduce() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.introducedAt) < introductionGap {
		return false
	}
	l.introducedAt = time.Now()
	return true
}

// Knock connects to an address and hangs up, in the background. It then calls answered, unless it could not connect.
func (t *Transport) Knock(address string, answered func()) {
	t.spawn(func() {
		if socket, err := dial(t.lifetime, address); err == nil {
			socket.Close()
			answered()
		}
	})
}

func dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: dialTimeout}
	return dialer.DialContext(ctx, "tcp", address)
}

func writeSized(to io.Writer, payload []byte) error {
	_, err := to.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(payload))), payload...))
	return err
}

func readSized(from io.Reader, limit uint32) ([]byte, error) {
	var size uint32
	if err := binary.Read(from, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > limit {
		return nil, fmt.Errorf("%w: %d bytes in an introduction", errBadFrame, size)
	}
	payload := make([]byte, size)
	_, err := io.ReadFull(from, payload)
	return payload, err
}
