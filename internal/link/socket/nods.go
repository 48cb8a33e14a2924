package socket

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/gate"
)

// A link between machines can go silent without breaking, as one between peers can: see package peer. So the validator
// keeps sending nods, which are empty frames, and the ledger node nods back. It does that too while it reads nothing.
const (
	// nodsMark in a certificate says that its holder knows nods. An older build would take one for a malformed message.
	nodsMark = "nods"
	nodGap   = 500 * time.Millisecond
	// missedNods is how many it takes to doubt the link.
	missedNods = 5
)

var errSilent = errors.New("it has gone silent, though that machine answers calls: check firewalls and proxies")

func knowsNods(stream net.Conn) bool {
	secured, is := stream.(*gate.Conn)
	return is && slices.Contains(secured.State().PeerCertificates[0].Subject.OrganizationalUnit, nodsMark)
}

type pulse struct {
	// listening is set while a read waits, and arrivals counts those that have ended.
	listening atomic.Bool
	arrivals  atomic.Uint64
}

// isSilentSince reports whether nothing has come since there had been so many arrivals, though it would have been read.
func (p *pulse) isSilentSince(arrivals uint64) bool {
	return p.listening.Load() && p.arrivals.Load() == arrivals
}

// EndIfSilent watches a validator's end of a stream from Dial for as long as it lasts. It ends the link only if the machine
// answers a second call meanwhile, since a ledger node that is paused would gain nothing by starting afresh.
func (e *End[Out, In]) EndIfSilent(address string, key ed25519.PrivateKey) {
	missed := 0
	for arrivals := e.pulse.arrivals.Load(); e.nods && e.ctx.Err() == nil; {
		answers := missed >= missedNods && answersCall(e.ctx, address, key)
		if time.Sleep(nodGap); answers { // It may have just woken.
			time.Sleep(nodGap)
		}
		if missed++; !e.pulse.isSilentSince(arrivals) {
			missed, arrivals = 0, e.pulse.arrivals.Load()
		} else if answers {
			_ = e.fail(errSilent) // Receive returns it.
		}
	}
}

// answersCall hangs up before the handshake is over, so the machine doesn't take the call for a new link.
func answersCall(ctx context.Context, address string, key ed25519.PrivateKey) bool {
	ctx, stop := context.WithTimeout(ctx, handshakeTimeout)
	defer stop()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return false
	}
	config := sharing(key, nil)
	config.VerifyConnection = func(tls.ConnectionState) error { return errSilent }
	return errors.Is(gate.Client(socket, config).Handshake(ctx, maxHandshakeBytes), errSilent)
}
