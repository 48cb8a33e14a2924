// Package logqueue stands between a node and its log, so that the node never waits for the log. A pipe whose reader has
// stopped would otherwise hold up the loop that votes. Lines that can't be written are dropped, and counted.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// maxBytes is how much may wait: about 5,000 lines.
const maxBytes = 1 << 20

// A Queue passes lines on to its output, in order. It is safe for concurrent use.
type Queue struct {
	output  io.Writer
	dropped atomic.Uint64

	mutex sync.Mutex
	lines [][]byte
	bytes int
	// drained is nil unless a goroutine is writing lines. That closes it when none is left.
	drained chan struct{}
}

// New returns an empty queue.
func New(output io.Writer) *Queue { return &Queue{output: output} }

// Write takes one line. It never waits for the output, and never fails.
func (q *Queue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.bytes+len(line) > maxBytes {
		q.dropped.Add(1)
		return len(line), nil
	}
	q.lines, q.bytes = append(q.lines, bytes.Clone(line)), q.bytes+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *Queue) drain() {
	for line, found := q.take(); found; line, found = q.take() {
		if _, err := q.output.Write(line); err != nil {
			q.dropped.Add(1)
		}
	}
}

func (q *Queue) take() (line []byte, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.lines) == 0 {
		close(q.drained)
		q.lines, q.drained = nil, nil
		return nil, false
	}
	line, q.lines = q.lines[0], q.lines[1:]
	q.bytes -= len(line)
	return line, true
}

// Flush waits until no line is left, but no longer than patience.
func (q *Queue) Flush(patience time.Duration) {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(patience):
	}
}

// Dropped counts the lines that found no room, or that the output refused.
func (q *Queue) Dropped() uint64 { return q.dropped.Load() }
