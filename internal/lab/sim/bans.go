package sim

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Ban implements engine.Transport.
func (p *process) Ban(other stake.Index, reason string) { p.banFor(other, reason, health.BanTime) }

// Shed implements engine.Transport.
func (p *process) Shed(other stake.Index, reason string) { p.banFor(other, reason, peer.ShedTime) }

// Recall implements engine.Transport.
func (p *process) Recall() {
	for _, l := range p.used {
		p.relent(l, (*peer.Ban).Recall)
	}
}

// HangUp implements engine.Transport.
func (p *process) HangUp(other stake.Index) {
	l := p.link(other)
	for _, lost := range l.held {
		l.unread -= len(lost.payload)
	}
	if l.held = nil; l.remote != nil {
		p.disconnect(l)
	}
}

func (p *process) banFor(other stake.Index, reason string, length time.Duration) {
	p.world.judge.banned(p, p.world.machineOf(other), reason)
	l := p.link(other)
	if l.ban.Begin(dawn.Add(p.world.now), length) {
		p.awaitEndOfBan(l)
	}
	p.HangUp(other)
}

func (p *process) isBanned(l *link) bool { return l.ban.Left(dawn.Add(p.world.now)) > 0 }

func (p *process) relent(l *link, shorten func(*peer.Ban, time.Time) bool) {
	if shorten(&l.ban, dawn.Add(p.world.now)) {
		p.awaitEndOfBan(l)
	}
}

func (p *process) awaitEndOfBan(l *link) {
	p.after(l.ban.Left(dawn.Add(p.world.now)), func() {
		if p.isBanned(l) {
			return
		}
		waiting := l.afterBan
		l.afterBan = nil
		for _, goOn := range waiting {
			goOn()
		}
	})
}

// waitOutBan has the callee check the caller's pass, and hold the call for as long as its end of the link is banned.
func (a *attempt) waitOutBan(remote *process, banned *link, trip time.Duration) {
	p := a.process
	p.exchange(remote.machine, "held call", handshakePackets*3/4)
	remote.spend(remote.program.NewThread(), costs.Connecting, p.world.meter.Dial, nothing)
	if a.began-p.startedAt < peer.StartTime {
		remote.relent(banned, (*peer.Ban).Shorten)
	}
	arrival := p.world.now + (handshakeTrips-2)*trip
	banned.afterBan = append(banned.afterBan, func() {
		if !a.isOver() && !p.dead {
			p.exchange(remote.machine, "handshake", handshakePackets/2)
			a.shakeHandsInTurn(remote, banned.peer, true, max(0, arrival-p.world.now))
		}
	})
}
