// Package socket carries the link between a validator and its ledger node over a stream: a Unix socket
// if they share a machine, and otherwise TLS (remote.go).
//
// Each end first sends a greeting with the link's version and the chain's id. Then come frames: four bytes of
// length, and as many messages as were waiting. Nothing is dropped or sent again. If anything goes wrong the link ends.
package socket

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/p2p/gate"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const (
	// version names the encoding of package link.
	version = 1
	// maxQueued is how many messages may wait for an end that reads nothing. That is over ten minutes' worth.
	maxQueued = 1 << 14
	// fullFrame is the size in bytes at which a frame takes no more messages.
	fullFrame = 64 << 10
	// These bound the size of a frame in each direction. A report holds at most one change of the table. But the first
	// notice on a link holds every handover that there has ever been, so notices need far more room.
	maxReportFrame, maxNoticeFrame = 16 << 20, 1 << 31
	lengthSize                     = 4
)

var (
	// ErrClosed is how a link ends when either end closes it, or that end's process ends.
	ErrClosed = errors.New("the link is closed")
	errUnread = errors.New("the other end of the link reads nothing")
)

// An End is one end of a link. It sends messages of one type, and receives those of another.
type End[Out, In any] struct {
	stream   net.Conn
	reader   *bufio.Reader
	greeting string
	greeted  bool
	// nods says that both ends know nods. leads says that this one sends them unprompted.
	nods, leads bool
	pulse       pulse
	maxFrame    uint32
	write       func([]byte, Out) []byte
	read        func(*wire.Reader) In
	// isUnknown, unless it is nil, picks the messages that the other end's build can't read. They are not sent.
	isUnknown func(Out) bool

	// ctx ends with the link, and its cause says why.
	ctx context.Context
	end context.CancelCauseFunc
	// stirred wakes the goroutine that writes, when the queue may have messages.
	stirred chan struct{}
	mutex   sync.Mutex
	queue   []Out
}

// ValidatorEnd starts a validator's end of a link, which lasts at most as long as ctx.
func ValidatorEnd(ctx context.Context, stream net.Conn, chainID chain.Hash, now func() time.Time) *End[link.Notice, link.Report] {
	e := &End[link.Notice, link.Report]{
		leads: true, maxFrame: maxReportFrame, read: link.ReadReport,
		write: func(out []byte, notice link.Notice) []byte { return link.AppendNotice(out, notice, now()) },
	}
	e.start(ctx, stream, chainID)
	return e
}

// LedgerEnd is the same for a ledger node.
func LedgerEnd(ctx context.Context, stream net.Conn, chainID chain.Hash, now func() time.Time) *End[link.Report, link.Notice] {
	e := &End[link.Report, link.Notice]{
		maxFrame: maxNoticeFrame, write: link.AppendReport,
		read: func(r *wire.Reader) link.Notice { return link.ReadNotice(r, now()) },
	}
	if _, isRemote := stream.(*gate.Conn); isRemote {
		shared := SharedVersion(stream)
		e.isUnknown = func(report link.Report) bool { return !link.IsKnownIn(shared, report) }
	}
	e.start(ctx, stream, chainID)
	return e
}

func (e *End[Out, In]) start(ctx context.Context, stream net.Conn, chainID chain.Hash) {
	e.stream, e.reader, e.stirred = stream, bufio.NewReader(stream), make(chan struct{}, 1)
	e.nods = knowsNods(stream)
	e.greeting = fmt.Sprintf("tidewater link %04d %v", version, chainID)
	e.ctx, e.end = context.WithCancelCause(ctx)
	context.AfterFunc(e.ctx, func() { stream.Close() })
	go func() { e.fail(e.keepWriting()) }()
}

// Send queues a message, and never waits. Nothing in the message may be modified afterwards.
func (e *End[Out, In]) Send(message Out) {
	if e.isUnknown != nil && e.isUnknown(message) {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.queue) == maxQueued {
		e.end(errUnread)
		return
	}
	e.queue = append(e.queue, message)
	select {
	case e.stirred <- struct{}{}:
	default:
	}
}

// Close ends the link without waiting. What is still queued is lost.
func (e *End[Out, In]) Close() { e.end(ErrClosed) }

// fail ends the link for an error of the stream, and returns the first reason for which it has ended.
func (e *End[Out, In]) fail(err error) error {
	e.end(fmt.Errorf("%w: %w", ErrClosed, err))
	return context.Cause(e.ctx)
}

func (e *End[Out, In]) keepWriting() error {
	_, err := io.WriteString(e.stream, e.greeting)
	var frame []byte
	var nodDue <-chan time.Time
	if e.nods {
		nodDue = time.Tick(nodGap)
	}
	for arrivals := uint64(0); err == nil; {
		select {
		case <-nodDue:
			if e.leads || !e.pulse.isSilentSince(arrivals) {
				arrivals = e.pulse.arrivals.Load()
				_, err = e.stream.Write(make([]byte, lengthSize))
			}
		case <-e.stirred:
		case <-e.ctx.Done():
			return e.ctx.Err()
		}
		e.mutex.Lock()
		waiting := e.queue
		e.queue = nil
		e.mutex.Unlock()
		for len(waiting) > 0 && err == nil {
			frame, waiting = e.fill(frame[:0], waiting)
			_, err = e.stream.Write(frame)
		}
	}
	return err
}

// fill makes a frame, and returns the messages that it had no room for.
func (e *End[Out, In]) fill(frame []byte, messages []Out) ([]byte, []Out) {
	frame = append(frame, make([]byte, lengthSize)...)
	for ; len(messages) > 0 && len(frame) < fullFrame; messages = messages[1:] {
		frame = e.write(frame, messages[0])
	}
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-lengthSize))
	return frame, messages
}

// Receive waits for the next messages, and returns at least one. After an error the link has ended. Calls may not overlap.
func (e *End[Out, In]) Receive() (messages []In, err error) {
	frame, err := e.readFrame()
	for e.nods && err == nil && len(frame) == 0 {
		frame, err = e.readFrame()
	}
	if err != nil {
		return nil, e.fail(err)
	}
	r := wire.NewReader(frame)
	for more := true; more; more = r.Err() == nil && r.Remaining() > 0 {
		messages = append(messages, e.read(r))
	}
	if err := r.Finish(); err != nil {
		e.end(fmt.Errorf("a message on the link is malformed: %w", err))
		return nil, context.Cause(e.ctx)
	}
	return messages, nil
}

func (e *End[Out, In]) readFrame() ([]byte, error) {
	if err := e.checkGreeting(); err != nil {
		return nil, err
	}
	length, err := e.take(lengthSize)
	if err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(length)
	if size > e.maxFrame {
		e.end(fmt.Errorf("a frame on the link has %d bytes", size))
		return nil, e.ctx.Err()
	}
	return e.take(int(size))
}

func (e *End[Out, In]) checkGreeting() error {
	if e.greeted {
		return nil
	}
	theirs, err := e.take(len(e.greeting))
	if err == nil && string(theirs) != e.greeting {
		e.end(fmt.Errorf("the other end of the link is of another build or chain: it says %q, and this one %q", theirs, e.greeting))
		return e.ctx.Err()
	}
	e.greeted = true
	return err
}

func (e *End[Out, In]) take(size int) ([]byte, error) {
	taken := make([]byte, size)
	e.pulse.listening.Store(true)
	_, err := io.ReadFull(e.reader, taken)
	e.pulse.arrivals.Add(1)
	e.pulse.listening.Store(false)
	return taken, err
}
