package peer

import (
	"context"
	"crypto/ed25519"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// The socket is not tuned, so the kernel would keep it for a quarter of an hour.
func TestALinkIsDownOnceNotEvenThePeersKernelAnswers(t *testing.T) {
	t.Parallel()
	var plain net.ListenConfig
	plain.SetMultipathTCP(false)
	listener := must.Get(plain.Listen(t.Context(), "tcp", "127.0.0.1:0"))
	ours, theirs := must.Get(net.Dial("tcp", listener.Addr().String())), must.Get(listener.Accept())
	defer ours.Close()
	defer theirs.Close()
	listener.Close()
	must.Do(must.Get(theirs.(*net.TCPConn).SyscallConn()).Control(func(descriptor uintptr) {
		dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
		must.Succeed(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	}))
	must.Get(ours.Write([]byte("lost")))

	peers := []Peer{{}, {Addresses: []string{listener.Addr().String()}}}
	transport := New(Config{Directory: Directory{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Peers: peers}})
	defer transport.stop()
	c := &connection{link: transport.link(1), stream: &stream{socket: corkedSocket{Conn: ours}}}
	c.ended, c.close = context.WithTimeout(t.Context(), time.Minute)
	c.link.current = c
	if c.replaceUnlessHeard(0); c.ended.Err() != context.Canceled {
		t.Error("the connection is kept")
	}
}
