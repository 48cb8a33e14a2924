package logqueue

import (
	"io"
	"os/signal"
	"syscall"
	"time"
)

// lastPatience is how long a process that ends waits for its last lines to be written.
const lastPatience = time.Second

// Shield keeps whatever happens to a process's log from stopping it: a reader that is stuck or gone, or the SIGHUP that
// tools send after they have rotated a log or renewed a certificate. Call flush before the process ends.
func Shield(output io.Writer) (_ *Queue, flush func()) {
	signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
	queue := New(output)
	return queue, func() { queue.Flush(lastPatience) }
}
