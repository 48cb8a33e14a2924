package peer

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
)

func TestAHandshakeHasTheWorkbenchOnlyWhileItComputes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bench := make(workbench, 1)
		near, far := net.Pipe()
		first := corkedSocket{Conn: near, shift: bench.begin(t.Context())}
		second := make(chan *shift, 1)
		go func() { second <- bench.begin(t.Context()) }()
		if synctest.Wait(); len(second) > 0 {
			t.Fatal("two handshakes compute at once")
		}

		read := make(chan error, 1)
		go func() {
			_, err := first.Read(make([]byte, 1))
			read <- err
		}()
		computing := <-second // The first caller's silence doesn't hold it up.
		far.Close()
		if synctest.Wait(); len(read) > 0 {
			t.Fatal("the first handshake went on without its turn")
		}
		computing.pause()
		<-read
	})
}

func TestAHandshakeThatIsGivenUpLeavesTheLineAndFreesNoPlace(t *testing.T) {
	bench := make(workbench, 1)
	bench.begin(t.Context())
	ctx, giveUp := context.WithCancel(t.Context())
	giveUp()
	if bench.begin(ctx).pause(); len(bench) != 1 {
		t.Error("it has freed another handshake's place")
	}
}
