package api

import (
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// slownessMemory is for how long a slow request spaces out the beats of those after it.
const slownessMemory = 2 * time.Second

// A pulse tells a session's caller that the node is alive, for as long as one request takes.
//
// On full cores every session has a request under way, and ten beats a second for each would keep the cores full. So for
// a caller that is patient, they are spaced as access.PatientHeader says.
type pulse struct {
	*session
	isPatient bool

	mutex sync.Mutex
	timer *time.Timer
	// beganAt is zero between requests. slowest is the longest that one has lately taken, and that ended at slowestAt.
	beganAt, slowestAt time.Time
	slowest            time.Duration
	// queued says that a beat has yet to be sent. It is not repeated, since the caller may not be reading.
	queued bool
}

func (p *pulse) start() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.beganAt = time.Now(); p.beganAt.Sub(p.slowestAt) > slownessMemory {
		p.slowest = 0
	}
	if p.timer == nil {
		p.timer = time.AfterFunc(time.Hour, p.beat)
	}
	p.timer.Reset(p.gap())
}

func (p *pulse) gap() time.Duration {
	if !p.isPatient {
		return access.BusyInterval
	}
	return min(max(access.BusyInterval, time.Since(p.beganAt), min(p.slowest, access.LongestBusyInterval)/2), access.LongestBusyInterval)
}

func (p *pulse) beat() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.beganAt.IsZero() {
		return
	}
	if !p.queued {
		p.queued = true
		p.notify(notice{do: p.sendBeat})
	}
	p.timer.Reset(p.gap())
}

func (p *pulse) sendBeat() error {
	p.mutex.Lock()
	p.queued = false
	p.mutex.Unlock()
	return p.send(&v1.SettleResponse{Event: &v1.SettleResponse_Busy{Busy: true}})
}

func (p *pulse) stop() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.beganAt.IsZero() {
		return
	}
	if took := time.Since(p.beganAt); took >= p.slowest {
		p.slowest, p.slowestAt = took, time.Now()
	}
	p.beganAt = time.Time{}
	p.timer.Stop()
}
