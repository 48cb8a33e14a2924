package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A link needs each side to know the other's key. A newcomer doesn't, and nor does a validator that has
// slept while the others replaced theirs. So there is a second kind of connection, an introduction: one
// question and one answer, from whoever listens at an address. The caller doesn't check who that is,
// because the answer must prove itself. But the caller's key must be one that the chain has named.

const (
	maxQuestion = 64
	// MaxIntroduction is the size of the largest answer.
	MaxIntroduction = 8 << 20
)

// Introduce sets what answers callers' questions, concurrently, and must be called before Run.
func (t *Transport) Introduce(answer func(question []byte) []byte) { t.introduce = answer }

// AskIntroduction puts a question to whichever validator of the chain listens at an address.
func AskIntroduction(ctx context.Context, address string, chainID [32]byte, key ed25519.PrivateKey, question []byte) ([]byte, error) {
	certificate, err := certify(key)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	anyone := func(string, genesis.Key) error { return nil }
	secured := tls.Client(socket, newTLS(certificate, anyone, protocolsOf(chainID).introduction))
	if err := writeSized(secured, question); err != nil {
		return nil, err
	}
	return readSized(secured, MaxIntroduction)
}

// giveIntroduction answers each validator once in a while, and then hangs up.
func (t *Transport) giveIntroduction(ctx context.Context, s *stream, caller stake.Index) error {
	defer s.close()
	defer context.AfterFunc(ctx, s.close)()
	l := t.link(caller)
	if _, cut := t.shape(caller); cut || t.introduce == nil || l == nil || !l.mayIntroduce() {
		return nil
	}
	question, err := readSized(s.tls, maxQuestion)
	if err != nil {
		return err
	}
	answer := t.introduce(question)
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
