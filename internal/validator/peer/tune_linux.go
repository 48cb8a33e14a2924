package peer

import (
	"net"

	"golang.org/x/sys/unix"
)

// maxUnsent keeps the backlog in our queues, where votes can overtake it,
// rather than in the kernel's.
const maxUnsent = 128 << 10

// tune has a connection recover quickly from a partition. Since Linux 6.15 the kernel can keep trying every second.
// It then gives up only after about 15 s without a word from the other machine, and never on a peer that is merely slow or paused.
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
		if unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(maxRetransmissionGap.Milliseconds())) != nil {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stuckTimeout.Milliseconds()))
		}
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
	})
}
