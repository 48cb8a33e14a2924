package peer

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// stuckTimeout is how long data may go unacknowledged before the kernel
	// gives up on the connection. Left alone it would double its wait at each
	// retransmission, and stay silent for as long again as a partition lasted.
	stuckTimeout = 2 * time.Second
	// maxUnsent keeps the backlog in our queues, where votes can overtake it,
	// rather than in the kernel's.
	maxUnsent = 128 << 10
)

func tune(socket net.Conn) error {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(descriptor uintptr) {
		// Some sandboxes lack these options, and only speed depends on them.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stuckTimeout.Milliseconds()))
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
	})
}
