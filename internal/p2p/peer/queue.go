package peer

import "time"

// messageOverhead is what a queued message costs beside its payload.
const messageOverhead = 64

type message struct {
	payload []byte
	// due is when the message may be written: when it was sent, plus the Shaper's delay.
	due time.Time
	// held is set until a Bundler releases it.
	held bool
}

// queue holds what waits for one peer on one channel.
type queue struct {
	channel  Channel
	counters *counters
	messages []message
	bytes    int
	// held counts the messages that a Bundler has yet to release.
	held int
}

func (q *queue) push(m message, now time.Time) bool {
	q.dropStale(now)
	cost := len(m.payload) + messageOverhead
	if q.bytes+cost > channels[q.channel].maxQueued {
		q.counters.dropped.Add(1)
		return false
	}
	q.messages = append(q.messages, m)
	q.bytes += cost
	if m.held {
		q.held++
	}
	return true
}

// head returns when the first fresh message is due. ok is false if there is no fresh message, or a Bundler is holding
// it.
func (q *queue) head(now time.Time) (due time.Time, ok bool) {
	q.dropStale(now)
	if len(q.messages) == 0 || q.messages[0].held {
		return time.Time{}, false
	}
	return q.messages[0].due, true
}

func (q *queue) release() {
	for i := len(q.messages) - 1; i >= 0 && q.held > 0; i-- {
		if q.messages[i].held {
			q.messages[i].held = false
			q.held--
		}
	}
}

func (q *queue) pop() []byte {
	payload := q.messages[0].payload
	q.bytes -= len(payload) + messageOverhead
	if q.messages[0].held { // A held message is popped only if it went stale, because this process was paused.
		q.held--
	}
	q.messages[0] = message{}
	if len(q.messages) == 1 {
		q.messages = q.messages[:0] // the usual case: keep the array for the next message
	} else {
		q.messages = q.messages[1:]
	}
	return payload
}

func (q *queue) dropStale(now time.Time) {
	for len(q.messages) > 0 && now.Sub(q.messages[0].due) > channels[q.channel].maxAge {
		q.pop()
		q.counters.dropped.Add(1)
	}
}
