// Package gatetest has the tricks of a hostile TLS caller, for the tests of every listener.
package gatetest

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math/big"
	"net"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Patience is far more than anything takes; it only ends a test that has failed.
const Patience = 30 * time.Second

// Memory returns the bytes of this process's live heap and stacks.
func Memory() int {
	runtime.GC()
	runtime.GC() // which empties the pools of buffers
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc + stats.StackInuse)
}

// Held returns how many MiB more than before are in use, once that figure has stopped moving.
func Held(before int) int {
	last := -1
	for steady := 0; steady < 3; time.Sleep(50 * time.Millisecond) {
		if now := max(Memory()-before, 0) >> 20; now == last {
			steady++
		} else {
			last, steady = now, 0
		}
	}
	return last
}

// Dial returns a socket that is closed when the test ends.
func Dial(t testing.TB, address string) net.Conn {
	t.Helper()
	socket, err := net.Dial("tcp", address)
	must.Succeed(t, err)
	t.Cleanup(func() { socket.Close() })
	return socket
}

// AwaitHangUp reads and drops whatever comes, and reports whether the other side hung up within a time.
func AwaitHangUp(socket net.Conn, within time.Duration) bool {
	socket.SetReadDeadline(time.Now().Add(within))
	_, err := io.Copy(io.Discard, socket)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

// Certificate names a public key, which need not be the secret's, and so many empty URIs. Each of those takes 2 bytes
// to send, and 152 once parsed.
func Certificate(shown ed25519.PublicKey, secret ed25519.PrivateKey, uris int) tls.Certificate {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	if uris > 0 {
		names := must.Get(asn1.Marshal(asn1.RawValue{Tag: asn1.TagSequence, IsCompound: true, Bytes: bytes.Repeat([]byte{0x86, 0}, uris)}))
		template.ExtraExtensions = []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 17}, Value: names}}
	}
	encoded := must.Get(x509.CreateCertificate(rand.Reader, template, template, shown, secret))
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: secret}
}

// Config returns what a caller needs that checks nothing.
func Config(protocol string, certificates ...tls.Certificate) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519}, InsecureSkipVerify: true,
		NextProtos: []string{protocol}, Certificates: certificates,
	}
}

// A Forger writes the records of a TLS 1.3 connection by hand, because crypto/tls has no call that sends a handshake
// message once the handshake is over.
type Forger struct {
	net.Conn
	secret, iv []byte
	aead       cipher.AEAD
	sequence   uint64
}

// The kinds of record.
const (
	HandshakeRecord = 22
	DataRecord      = 23
)

// Forge calls an address and finishes the handshake. It reads nothing after that.
func Forge(t testing.TB, address string, config *tls.Config) *Forger {
	t.Helper()
	secrets := new(bytes.Buffer)
	config.KeyLogWriter = secrets
	f := &Forger{Conn: Dial(t, address)}
	secured := tls.Client(f.Conn, config)
	must.Succeed(t, secured.Handshake())
	if secured.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("this processor has no AES")
	}
	_, line, _ := strings.Cut(secrets.String(), "CLIENT_TRAFFIC_SECRET_0 ")
	f.use(must.Get(hex.DecodeString(strings.Fields(line)[1])))
	return f
}

func (f *Forger) expand(label string, size int) []byte {
	label = "tls13 " + label
	return must.Get(hkdf.Expand(sha256.New, f.secret, string([]byte{0, byte(size), byte(len(label))})+label+"\x00", size))
}

func (f *Forger) use(secret []byte) {
	f.secret = secret
	f.aead = must.Get(cipher.NewGCM(must.Get(aes.NewCipher(f.expand("key", 16)))))
	f.iv, f.sequence = f.expand("iv", 12), 0
}

// Append appends the next record.
func (f *Forger) Append(out []byte, kind byte, body []byte) []byte {
	header := binary.BigEndian.AppendUint16([]byte{DataRecord, 3, 3}, uint16(len(body)+1+f.aead.Overhead()))
	nonce := bytes.Clone(f.iv)
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^f.sequence)
	f.sequence++
	return f.aead.Seal(append(out, header...), nonce, append(bytes.Clone(body), kind), header)
}

// Jam asks for new keys until the other side hangs up, or stops reading because its answers have filled the socket.
// TLS allows only a few such requests in a row, so filler, which the other side should ignore, goes between them.
func (f *Forger) Jam(filler []byte) {
	askForNewKeys := []byte{24, 0, 0, 1, 1}
	var err error
	for sent := 0; err == nil && sent < 64<<20; {
		var out []byte
		for range 100 {
			for range 15 {
				out = f.Append(out, HandshakeRecord, askForNewKeys)
				f.use(f.expand("traffic upd", sha256.Size))
			}
			out = f.Append(out, DataRecord, filler)
		}
		f.SetWriteDeadline(time.Now().Add(time.Second))
		_, err = f.Write(out)
		sent += len(out)
	}
}
