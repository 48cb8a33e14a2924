package peer

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// maxUnfinished bounds the memory held by all leaves' partly sent messages. Even when that memory is used up, each leaf
// may still have maxTrustedLength bytes of such messages. Otherwise a dozen faulty leaves could cut off the votes of
// all the others. Relays are so few that the channels' own limits are enough for them.
const maxUnfinished = 128 << 20

var errTooManyUnfinished = errors.New("too many unfinished messages")

// connection moves frames over one stream. One goroutine reads. A second goroutine, the writer, is seldom needed, since
// whoever sends a message usually writes it too. The writer wakes only for a message that has to wait, for room in the
// kernel or for the Shaper's delay.
type connection struct {
	link    *link
	stream  *stream
	origin  origin
	opened  time.Time
	nods    bool // see nodsMark
	asks    bool // see asksMark
	retired bool // guarded by the link's mutex
	active  atomic.Bool
	signal  chan struct{}
	ended   context.Context
	close   context.CancelFunc

	// writing guards the stream's sending side, and the fields below.
	writing sync.Mutex
	// sending is the rest of each channel's message in progress.
	sending     [channelCount][]byte
	saidGoodbye bool
	// expectsMore is what the kernel was last told: see beforeWrite.
	expectsMore bool
	// unanswered are the writes since the pulse's arrivals reached answeredAt.
	unanswered Unanswered
	answeredAt uint64
	// wroteAt is when the last of them was.
	wroteAt time.Time
}

func newConnection(l *link, s *stream, from origin) *connection {
	s.socket.linked, s.socket.opening = true, nil
	c := &connection{link: l, stream: s, origin: from, opened: time.Now(), nods: s.peerHas(nodsMark), asks: s.peerHas(asksMark), signal: make(chan struct{}, 1)}
	c.ended, c.close = context.WithCancel(l.transport.lifetime)
	context.AfterFunc(c.ended, s.close)
	return c
}

// start runs the connection's reader and writer. It uses fresh goroutines, so that the large stack which the handshake
// grew can be freed.
func (c *connection) start() {
	c.link.transport.spawn(func() {
		var writer sync.WaitGroup
		writer.Go(func() {
			if c.write() != nil {
				c.close()
			}
		})
		err := c.read()
		switch {
		case errors.Is(err, errGoodbye):
			c.link.retire(c)
			writer.Wait()
		case errors.Is(err, errBadFrame):
			c.link.transport.Ban(c.link.peer, err.Error())
		}
		c.close()
		c.link.detach(c, err)
		writer.Wait()
	})
}

func (c *connection) wake() {
	select {
	case c.signal <- struct{}{}:
	default:
	}
}

func (c *connection) read() error {
	t := c.link.transport
	reader := frameReader{source: c.stream.tls}
	charged := 0
	defer func() { t.unfinished.Add(int64(-charged)) }()
	for c.awaitTurn() {
		f, err := reader.next()
		if err != nil {
			return err
		}
		growth := -charged
		if !c.link.relay.Load() {
			growth += reader.unfinished()
		}
		if growth != 0 {
			charged += growth
			if t.unfinished.Add(int64(growth)) > maxUnfinished && growth > 0 && charged > maxTrustedLength {
				return errTooManyUnfinished
			}
		}
		c.deliver(f)
	}
	return c.ended.Err()
}

// awaitTurn waits while the link is paused, and reports whether the connection is still there.
func (c *connection) awaitTurn() bool {
	if until := c.link.pausedUntil.Load(); until != nil && time.Until(*until) > 0 {
		select {
		case <-time.After(time.Until(*until)):
		case <-c.ended.Done():
		}
	}
	return c.ended.Err() == nil
}

func (c *connection) deliver(f frame) {
	t, cost := c.link.transport, f.size
	if c.stream.socket.pulse.noteFrame(f.channel == question || f.channel != nod && !c.asks); f.channel == question && t.nodsAtOnce() {
		c.nodNow()
	}
	if f.channel >= channelCount {
		cost += messageCost
	} else {
		c.active.Store(true)
		t.traffic[f.channel].receivedBytes.Add(uint64(f.size))
	}
	if f.last {
		cost += messageCost
		if handler := t.handlers[f.channel]; handler != nil && (t.tap == nil || t.tap.Incoming(c.link.peer, f.channel, f.payload)) {
			handler(c.link.peer, f.payload)
		}
	}
	now := time.Now()
	t.sleep(c.link.inbound.ReserveN(now, cost).DelayFrom(now))
}

func (c *connection) write() error {
	idle := time.NewTicker(idleTime)
	defer idle.Stop()
	delayed := time.NewTimer(idleTime)
	defer delayed.Stop()
	for {
		wait, finished, err := c.flush()
		if err != nil || finished {
			return err
		}
		if wait > 0 {
			delayed.Reset(wait)
		}
		select {
		case <-c.signal:
		case <-delayed.C:
		case <-idle.C:
			c.retireIfIdle()
		case <-c.ended.Done():
			return nil
		}
	}
}

// offer makes one write that doesn't wait, and leaves whatever remains to the writer.
func (c *connection) offer() {
	if !c.writing.TryLock() {
		c.wake()
		return
	}
	defer c.writing.Unlock()
	if len(c.stream.unsent) > 0 {
		return // The writer has been woken for the unsent bytes, and will go on to the queues.
	}
	buffer := writeBuffers.Get().(*writeBuffer)
	defer writeBuffers.Put(buffer)
	frames, wait, _ := c.gather(buffer[:0])
	if c.beforeWrite(frames); len(frames) > 0 {
		c.active.Store(true)
		if c.stream.offer(c.withQuestion(frames)) != nil {
			c.close()
		}
	}
	if len(c.stream.unsent) > 0 || len(frames) >= maxWrite || wait > 0 {
		c.wake()
	}
}

// flush writes everything that is due. If the Shaper is holding a message back, it returns how long until that is due.
func (c *connection) flush() (wait time.Duration, finished bool, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	defer c.afterLastWrite()
	if err := c.stream.writeUnsent(); err != nil {
		return 0, false, err
	}
	buffer := writeBuffers.Get().(*writeBuffer)
	defer writeBuffers.Put(buffer)
	for {
		frames, wait, finished := c.gather(buffer[:0])
		if c.beforeWrite(frames); len(frames) > 0 {
			c.active.Store(true)
			err = c.stream.write(c.withQuestion(frames))
		} else if frames = c.withLateQuestion(frames); len(frames) > 0 {
			err = c.stream.write(frames)
		} else if !finished && c.stream.socket.pulse.nodDue.Load() {
			frames, _ = appendFrame(frames, nod, nil)
			err = c.stream.write(frames)
		}
		if err != nil || len(frames) < maxWrite || finished {
			return wait, finished, err
		}
	}
}

// beforeWrite has the kernel send only full packets while more writes are to follow. Otherwise each write of a long
// message would end with a small one.
func (c *connection) beforeWrite(frames []byte) {
	if len(frames) >= maxWrite && !c.expectsMore {
		c.expectsMore = true
		sendOnlyFullPackets(c.stream.socket.Conn, true)
	}
}

func (c *connection) afterLastWrite() {
	if c.expectsMore {
		c.expectsMore = false
		sendOnlyFullPackets(c.stream.socket.Conn, false)
	}
}

// gather collects the frames for one write, from the channels in order of priority. A retired connection takes no new
// message: it finishes those in progress, and then sends a goodbye.
func (c *connection) gather(frames []byte) (_ []byte, wait time.Duration, finished bool) {
	l, now := c.link, time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for channel := Channel(0); channel < channelCount; {
		if len(frames) >= maxWrite {
			return frames, 0, false
		}
		q, rest := &l.queues[channel], c.sending[channel]
		if rest == nil {
			due, waiting := q.head(now)
			if !waiting || l.current != c || due.After(now) {
				if until := due.Sub(now); waiting && until > 0 && (wait == 0 || until < wait) {
					wait = until
				}
				channel++
				continue
			}
			rest = q.pop()
			q.counters.sentMessages.Add(1)
		}
		before := len(frames)
		frames, rest = appendFrame(frames, channel, rest)
		if len(rest) == 0 {
			rest = nil
		}
		c.sending[channel] = rest
		q.counters.sentBytes.Add(uint64(len(frames) - before))
	}
	if c.retired && !c.saidGoodbye {
		frames, _ = appendFrame(frames, goodbye, nil)
		c.saidGoodbye = true
	}
	return frames, wait, c.retired
}

// retireIfIdle retires a connection that has had no traffic since the last call, unless its peer is to be kept. Only
// the side that dialled does so, since only that side knows why the connection exists.
func (c *connection) retireIfIdle() {
	l := c.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !c.active.Swap(false) && c.origin == dialled && !l.kept {
		l.retireLocked(c)
	}
}
