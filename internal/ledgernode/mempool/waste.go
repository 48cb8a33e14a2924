package mempool

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// stopTime is for how long a relay that is told to stop pushes nothing.
	stopTime = 2 * time.Second
	// maxUnread is the longest that a link is left unread for one message.
	maxUnread = 2 * time.Second
	// messageCost is what reading a message costs, beside its bytes.
	messageCost = 256
)

// Lanes bound what is of use. Whatever else is read counts against the link that it came on, whatever name it bears, and
// is forgiven at a sixty-fourth of limits.unpaid in each interval. Liars can make an honest forwarder send copies. So a link is
// first told to stop pushing, which an honest relay does, and is left unread only if it goes on.
type wasteMeter struct {
	*surroundings
	links map[stake.Index]*waste
	// stoppedUntil is until when each relay wants no pushes from this one.
	stoppedUntil map[stake.Index]time.Time
}

type waste struct {
	level        float64
	asOf, toldAt time.Time
}

func newWasteMeter(s *surroundings) wasteMeter {
	return wasteMeter{s, map[stake.Index]*waste{}, map[stake.Index]time.Time{}}
}

// charge counts some load against a link, and reports whether that has had its fill.
func (m *wasteMeter) charge(peer stake.Index, load int) (isFull bool) {
	if m.links[peer] == nil {
		m.links[peer] = new(waste)
	}
	w, full := m.links[peer], float64(max(m.limits.unpaid/32, MaxSize))
	rate := full / 2 / m.limits.interval.Seconds()
	w.level, w.asOf = max(w.level-rate*m.now.Sub(w.asOf).Seconds(), 0)+float64(load), m.now
	if excess := w.level - 4*full; excess > 0 {
		m.Peers.Pause(peer, min(time.Duration(excess/rate*float64(time.Second)), maxUnread))
		w.level -= excess
	}
	return w.level > full
}

// chargePush is charge for batches that this relay has not asked for.
func (m *wasteMeter) chargePush(peer stake.Index, load int) {
	if m.charge(peer, load) && m.now.Sub(m.links[peer].toldAt) >= stopTime/4 {
		m.links[peer].toldAt = m.now
		m.send(peer, message{kind: kindStop})
	}
}

func (m *wasteMeter) stop(by stake.Index) { m.stoppedUntil[by] = m.now.Add(stopTime) }

// push sends batches that were not asked for, unless the relay wants none.
func (m *wasteMeter) push(to stake.Index, payload []byte) {
	if !m.isStoppedBy(to) {
		m.Peers.Send(to, payload)
	}
}

func (m *wasteMeter) isStoppedBy(peer stake.Index) bool { return m.now.Before(m.stoppedUntil[peer]) }
