package gate

import (
	"net"
	"time"

	"golang.org/x/time/rate"
)

// A port takes callsPerSecond, and callBurst at once. Turning a call away takes up to 0.1 ms, so a flood gets half a core
// at most. And a caller that has one of 512 Places keeps it for about 0.1 s at least.
const callsPerSecond, callBurst = 5000, 32

type pacedListener struct {
	net.Listener
	calls *rate.Limiter
}

// Paced returns a listener that leaves calls in the kernel's queue while they come too fast.
func Paced(listener net.Listener) net.Listener {
	return pacedListener{listener, rate.NewLimiter(callsPerSecond, callBurst)}
}

func (l pacedListener) Accept() (net.Conn, error) {
	time.Sleep(l.calls.Reserve().Delay())
	return l.Listener.Accept()
}
