package whole

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/health"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

// The timers imitate those of package peer, and of TCP under it.
const (
	// perByte makes a link carry 100 Mbit/s.
	perByte = 80 * time.Nanosecond
	// redialPause is the longest wait between two attempts to connect.
	redialPause = time.Second
	// maxQueueing is how long a message waits for a connection before it is dropped.
	maxQueueing = 2 * time.Second
	// deadSocketTime is how long a connection to a machine without power seems to be up.
	deadSocketTime = 10 * time.Second
)

const (
	regions = 3
	// handshakeTrips is the one-way trips that TCP and TLS take before the first message.
	handshakeTrips = 4
	channels       = peer.CatchUp + 1
)

// roundTrips are in milliseconds.
var roundTrips = [regions][regions]time.Duration{{10, 80, 120}, {80, 10, 160}, {120, 160, 10}}

// weather is the state of the network. In fair weather it is the zero value.
type weather struct {
	// jitter is the most that a message is delayed at random, with all that follow it on its channel.
	jitter time.Duration
	loss   float64
	// oneWay lets a partition's higher sides still reach the lower.
	oneWay bool
}

// A link is one process's end of its connection to a peer.
type link struct {
	// remote is the process at the other end, which may have died. It is nil without a connection.
	remote *process
	// key is the one that it showed, and as is the index that it has for this process.
	key            genesis.Key
	as             stake.Index
	failedDials    int
	kept, dialling bool
	// down is what the engine was last told.
	down        bool
	bannedUntil time.Duration
	queue       []packet
	// lastArrival keeps each channel's messages in order.
	lastArrival [channels]time.Duration
}

type packet struct {
	channel peer.Channel
	payload []byte
	sentAt  time.Duration
}

func (w *world) trip(from, to *machine) time.Duration {
	return roundTrips[from.region][to.region] * time.Millisecond / 2
}

func (w *world) reaches(from, to *machine) bool {
	return from.side == to.side || from.side == 0 || to.side == 0 || w.weather.oneWay && from.side > to.side
}

// Send implements engine.Transport.
func (p *process) Send(to stake.Index, channel peer.Channel, payload []byte) bool {
	w := p.world
	if len(payload) > channel.MaxPayload() {
		w.fail("%v sends %d bytes on the %v channel", p, len(payload), channel)
	}
	if to == p.directory.Self || w.now < p.links[to].bannedUntil {
		return false
	}
	p.votes.checkLeaving(payload)
	w.noteMessage(p, to, channel, payload)
	sent := packet{channel, payload, w.now + p.spent()}
	if w.withheld.takes(p, to, sent) {
		return true
	}
	if l := &p.links[to]; l.remote == nil {
		l.queue = append(l.queue, sent)
		p.dial(to)
	} else {
		p.transmit(to, sent)
	}
	return true
}

func (p *process) transmit(to stake.Index, sent packet) {
	w, l := p.world, &p.links[to]
	remote, as := l.remote, l.as
	if !w.reaches(p.machine, remote.machine) || w.chance(w.weather.loss) {
		return
	}
	arrival := max(sent.sentAt, w.now) + w.trip(p.machine, remote.machine) + w.upTo(w.weather.jitter)
	l.lastArrival[sent.channel] = max(arrival, l.lastArrival[sent.channel]) + perByte*time.Duration(len(sent.payload))
	w.at(l.lastArrival[sent.channel], func() {
		if remote.links[as].remote == p {
			remote.receive(as, sent)
		}
	})
}

// receive hands over a copy, since the receiver owns a payload that the sender shares.
func (p *process) receive(from stake.Index, arrived packet) {
	p.post(arrived.channel == peer.Consensus, func(now time.Time) {
		p.engine.Receive(now, from, arrived.channel, slices.Clone(arrived.payload))
	})
}

// Keep implements engine.Transport.
func (p *process) Keep(peers []stake.Index) {
	for index := range p.links {
		to := stake.Index(index)
		p.links[to].kept = to != p.directory.Self && slices.Contains(peers, to)
		p.dial(to)
	}
}

// Ban implements engine.Transport. Nobody here lies, so nobody deserves it.
func (p *process) Ban(other stake.Index, reason string) {
	p.world.judge.banned(p, p.world.machineOf(other), reason)
	l := &p.links[other]
	l.bannedUntil = p.world.now + health.BanTime
	if remote := l.remote; remote != nil {
		p.disconnect(remote)
	}
}

// dial keeps trying to connect for as long as there is a reason to.
func (p *process) dial(to stake.Index) {
	w, l := p.world, &p.links[to]
	l.queue = slices.DeleteFunc(l.queue, func(queued packet) bool { return w.now-queued.sentAt > maxQueueing })
	if l.dialling || l.remote != nil || !l.kept && len(l.queue) == 0 {
		return
	}
	l.dialling = true
	m := p.locate(to)
	p.after(handshakeTrips*w.trip(p.machine, cmp.Or(m, p.machine)), func() {
		if l.remote == nil && m != nil && m.process != nil {
			p.connect(m.process, to)
		}
		if l.remote != nil {
			l.dialling = false
			return
		}
		l.failedDials++
		p.reportLink(to, false)
		p.after(redialPause/2+w.upTo(redialPause/2), func() {
			l.dialling = false
			p.dial(to)
		})
	})
}

func (p *process) accepts(remote *process, index stake.Index) bool {
	w := p.world
	return !p.paused && w.now >= p.links[index].bannedUntil && w.reaches(p.machine, remote.machine)
}

func (p *process) attach(remote *process, theirs, ours stake.Index) {
	l := &p.links[theirs]
	l.remote, l.key, l.as = remote, publicOf(remote.directory.Key), ours
	p.reportLink(theirs, true)
}

func (p *process) flush(to stake.Index) {
	queue := p.links[to].queue
	p.links[to].queue = nil
	for _, queued := range queue {
		p.transmit(to, queued)
	}
}

// hangUp ends the connection to a process, unless another has replaced it.
func (p *process) hangUp(remote *process) {
	if at := slices.IndexFunc(p.links, func(l link) bool { return l.remote == remote }); at >= 0 {
		p.links[at].remote = nil
		p.reportLink(stake.Index(at), false)
		p.dial(stake.Index(at))
	}
}

// reportLink waits for the next event, since a transport never calls an engine back from within a call.
func (p *process) reportLink(other stake.Index, up bool) {
	if l := &p.links[other]; up || !l.down {
		l.down = !up
		p.after(0, func() { p.post(true, func(now time.Time) { p.engine.Link(now, other, up) }) })
	}
}

// closeSockets lets the peers of a process that has died find out: at once if
// its machine is there to tell them, and otherwise by their timeouts.
func (p *process) closeSockets(silently bool) {
	w := p.world
	for _, l := range p.links {
		if l.remote == nil {
			continue
		}
		wait := w.trip(p.machine, l.remote.machine)
		if silently || !w.reaches(p.machine, l.remote.machine) {
			wait = deadSocketTime
		}
		l.remote.after(wait, func() { l.remote.hangUp(p) })
	}
}
