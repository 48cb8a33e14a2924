package socket

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/p2p/gate/gatetest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func pair(t *testing.T) (net.Conn, net.Conn) {
	ours, theirs, err := Pair()
	must.Succeed(t, err)
	return ours, must.Get(FromFile(theirs))
}

func TestMessagesArriveInOrderUntilEitherEndCloses(t *testing.T) {
	const count = 5000 // They take several frames.
	one, other := pair(t)
	validator, ledger := ValidatorEnd(t.Context(), one, chain.Hash{}, time.Now), LedgerEnd(t.Context(), other, chain.Hash{}, time.Now)
	for number := range uint64(count) {
		ledger.Send(link.Want{Ancestors: number})
	}
	for next := uint64(0); next < count; {
		for _, report := range must.Get(validator.Receive()) {
			if report != (link.Want{Ancestors: next}) {
				t.Fatalf("report %d is %v", next, report)
			}
			next++
		}
	}
	validator.Close()
	if _, err := ledger.Receive(); !errors.Is(err, ErrClosed) {
		t.Errorf("after the validator has closed the link: %v", err)
	}
}

func TestALedgerNodeThatReadsNothingNeverHoldsUpItsValidator(t *testing.T) {
	one, other := net.Pipe()
	defer other.Close()
	validator := ValidatorEnd(t.Context(), one, chain.Hash{}, time.Now)
	for range maxQueued + 1 {
		validator.Send(link.Select{})
	}
	if _, err := validator.Receive(); !errors.Is(err, errUnread) {
		t.Errorf("the link ends with: %v", err)
	}
}

func TestAValidatorEndsALinkOnWhichItCannotTrustWhatItReads(t *testing.T) {
	greeting := func(chainID chain.Hash) string { return fmt.Sprintf("tidewater link %04d %v", version, chainID) }
	for complaint, sent := range map[string]string{
		"another build or chain": greeting(chain.Hash{1}),
		"has 4294967295 bytes":   greeting(chain.Hash{}) + "\xff\xff\xff\xff",
		"malformed":              greeting(chain.Hash{}) + "\x00\x00\x00\x01\xff",
	} {
		one, other := pair(t)
		must.Get(io.WriteString(other, sent))
		if _, err := ValidatorEnd(t.Context(), one, chain.Hash{}, time.Now).Receive(); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("wanted %q, got: %v", complaint, err)
		}
		other.Close()
	}
}

func TestBetweenMachinesEachEndMustHaveTheKey(t *testing.T) {
	key, wrong := ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	address, proven := listener.Addr().String(), Accept(t.Context(), listener, key)
	if _, err := Dial(t.Context(), address, wrong); err == nil {
		t.Fatal("a validator took a stranger for its ledger node")
	}
	careless := sharing(wrong, nil)
	careless.VerifyConnection = nil
	intruder := must.Get(tls.Dial("tcp", address, careless))
	if _, err := intruder.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "bad certificate") {
		t.Errorf("a stranger's call ends with: %v", err)
	}
	validator := must.Get(Dial(t.Context(), address, key))
	if accepted := <-proven; accepted.RemoteAddr().String() != validator.LocalAddr().String() {
		t.Error("a ledger node took a stranger for its validator")
	}
}

// Each caller that is kept holds a descriptor of the ledger node's process, which exits when it can't open a file.
func TestTheLinksPortKeepsFewCallersThatHaveProvedNothing(t *testing.T) {
	const callers = 3 * maxHandshakes
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	listener := &countingListener{Listener: must.Get(Listen(t.Context(), "127.0.0.1:0"))}
	accepted := Accept(t.Context(), listener, key)
	for range callers {
		gatetest.Dial(t, listener.Addr().String())
	}
	defer must.Get(Dial(t.Context(), listener.Addr().String(), key)).Close()
	defer (<-accepted).Close()
	if kept := listener.open.Load(); kept > maxHandshakes {
		t.Errorf("%d of %d silent callers are kept at once", kept-1, callers)
	}
}

// A countingListener counts the sockets that it has given out, and that are not closed.
type countingListener struct {
	net.Listener
	open atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	l.open.Add(1)
	return countedSocket{socket, sync.OnceFunc(func() { l.open.Add(-1) })}, err
}

type countedSocket struct {
	net.Conn
	uncount func()
}

func (s countedSocket) Close() error {
	s.uncount()
	return s.Conn.Close()
}

func TestAValidatorOfAnOlderBuildIsSentNoReportThatItCannotRead(t *testing.T) {
	for version, count := range map[uint32]int{3: 1, 4: 2} {
		key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		listener := must.Get(Listen(t.Context(), "127.0.0.1:0"))
		accepted := Accept(t.Context(), listener, key, 2, 3, 4)
		validator := ValidatorEnd(t.Context(), must.Get(Dial(t.Context(), listener.Addr().String(), key, version)), chain.Hash{}, time.Now)
		ledger := LedgerEnd(t.Context(), <-accepted, chain.Hash{}, time.Now)
		ledger.Send(link.Reach{})
		ledger.Send(link.Pong{})
		var got []link.Report
		for len(got) == 0 || got[len(got)-1] != link.Report(link.Pong{}) {
			got = append(got, must.Get(validator.Receive())...)
		}
		if len(got) != count {
			t.Errorf("in version %d it gets %v", version, got)
		}
	}
}
