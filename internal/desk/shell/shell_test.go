package shell

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/signal"
	"syscall"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Bug 1435.
func TestIdleStrangersMakeRoomAndTrustedCallersStay(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go serve(t.Context(), listener, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { Trust(r) }), 2)
	dial := func() net.Conn {
		c := must.Get(net.Dial("tcp", listener.Addr().String()))
		t.Cleanup(func() { c.Close() })
		return c
	}
	ask := func(c net.Conn) error {
		fmt.Fprint(c, "GET / HTTP/1.1\r\nHost: x\r\n\r\n")
		_, err := http.ReadResponse(bufio.NewReader(c), nil)
		return err
	}
	trusted := dial()
	must.Succeed(t, ask(trusted))
	oldest, _, newest := dial(), dial(), dial()
	must.Succeed(t, ask(newest))
	must.Succeed(t, ask(trusted))
	if ask(oldest) == nil {
		t.Error("the oldest stranger has kept its connection")
	}
}

// Bug 1435.
func TestALogWhoseReaderHangsHoldsNothingUp(t *testing.T) {
	reader, writer := io.Pipe()
	defer reader.Close()
	log, _ := Log(writer)
	log.Info("nobody reads this")
	if !signal.Ignored(syscall.SIGHUP) || !signal.Ignored(syscall.SIGPIPE) {
		t.Error("a signal can still end the process")
	}
}
