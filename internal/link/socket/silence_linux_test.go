package socket

import (
	"crypto/ed25519"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater-clearing/tidewater/internal/p2p/gate"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestBothEndsOfARemoteLinkGiveUpOnDataThatIsNeverAcknowledged(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	listener := must.Get(Listen(t.Context(), "127.0.0.1:0"))
	accepted := Accept(t.Context(), listener, key)
	for _, end := range []net.Conn{must.Get(Dial(t.Context(), listener.Addr().String(), key)), <-accepted} {
		defer end.Close()
		raw := must.Get(end.(*gate.Conn).NetConn().(*net.TCPConn).SyscallConn())
		must.Succeed(t, raw.Control(func(descriptor uintptr) {
			timeout, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
			if err == nil && int64(timeout) != maxSilence.Milliseconds() {
				t.Errorf("the end at %v waits %d ms", end.LocalAddr(), timeout)
			}
		}))
	}
}
