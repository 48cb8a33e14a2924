package node

import (
	"io"
	"net"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Bug 1804.
func TestAPassageKeepsAsManyDesksAsItsTwinWould(t *testing.T) {
	twin, own := must.Get(net.Listen("tcp", "127.0.0.1:0")), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer twin.Close()
	defer own.Close()
	passage := newDeskPassage(t.Context(), own)
	passage.notice([]link.Notice{link.Serving{Address: twin.Addr().String()}})
	go passage.Accept()
	var calls [][2]net.Conn
	for range api.ConnectionRoom() / 2 { // The test holds both ends too.
		desk := must.Get(net.Dial("tcp", own.Addr().String()))
		defer desk.Close()
		served := must.Get(twin.Accept())
		defer served.Close()
		calls = append(calls, [2]net.Conn{desk, served})
	}
	for i, call := range calls {
		_, _ = call[1].Write([]byte{1})
		if _, err := io.ReadFull(call[0], make([]byte, 1)); err != nil {
			t.Fatalf("desk %d of %d: %v", i, len(calls), err)
		}
	}
}
