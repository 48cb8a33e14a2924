package node

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestANodeListensWithPlainTCP(t *testing.T) {
	listener := must.Get(listenOn("listen.peer", "127.0.0.1:0"))
	defer listener.Close()
	socket := must.Get(listener.(*net.TCPListener).File())
	defer socket.Close()
	if protocol := must.Get(unix.GetsockoptInt(int(socket.Fd()), unix.SOL_SOCKET, unix.SO_PROTOCOL)); protocol != unix.IPPROTO_TCP {
		t.Errorf("its protocol is %d", protocol)
	}
}
