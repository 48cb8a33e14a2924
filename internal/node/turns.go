package node

import (
	"fmt"
	"io"
	"net"
	"time"
)

// A relay that starts on a busy machine puts off its ledger node by a random time, in case dozens return with it: see
// the engine's stagger.go. But on a small machine it is usually the only one, and would wait 10 s for nobody. So a machine
// has a few turns, and a relay that gets one waits no longer. Where dozens do return, few get one.
const (
	// coresPerTurn leaves most of a large machine to the ledger nodes that the chain runs on.
	coresPerTurn = 8
	// turnsFrom lets the leaves that started at the same moment finish first. turnLength is a return on a busy machine.
	turnsFrom, turnLength = time.Second, 5 * time.Second
)

// takeTurn takes one of the turns of a machine with so many cores, if any is free. Close it to pass it on.
//
// A turn is a name in Linux's abstract namespace of sockets. That needs no shared directory, and the kernel frees it if its
// holder dies. Nothing is read from the socket, and a stranger who holds every name only leaves the random wait as it is.
func takeTurn(name string, cores int) (turn io.Closer, found bool) {
	for number := range max(1, cores/coresPerTurn) {
		if turn, err := net.ListenPacket("unixgram", fmt.Sprintf("@%s/%d", name, number)); err == nil {
			return turn, true
		}
	}
	return nil, false
}
