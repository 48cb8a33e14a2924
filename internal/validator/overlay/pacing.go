package overlay

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/pace"
)

// pacing is a relay's part in choosing the gap between blocks: see package pace. It does nothing unless the block
// interval is shorter than the longest gap.
type pacing struct {
	*station
	presence *presence

	gauge pace.Gauge
	needs pace.Needs
	// height is the open height, and opening when it opens or opened.
	height  uint64
	opening time.Time
}

// follow takes a sample as each height is ratified.
func (p *pacing) follow() {
	if !p.waits.IsPaced() {
		return
	}
	attempt := p.core.Attempt()
	if attempt.Height != p.height {
		if attempt.Height != p.height+1 {
			p.gauge.Skip()
		}
		p.sample()
		p.chooseGap()
	}
	p.height, p.opening = attempt.Height, attempt.Opening
}

func (p *pacing) sample() {
	if p.config.IdleTime == nil {
		return
	}
	now, idle, longest := p.clock.Now, p.config.IdleTime(), p.waits.LongestGap()
	if idle == 0 {
		return
	}
	p.gauge.Note(pace.Sample{At: now, Idle: idle, Took: max(now.Sub(p.opening), 0)}, longest)
	if need, isNews := p.gauge.News(now, p.waits.Interval(), longest); isNews {
		p.needs.Hear(now, p.self, need)
		p.broadcast(&Need{need})
	}
}

// receiveNeed reports whether the gap has changed.
func (p *pacing) receiveNeed(from stake.Index, need *Need) (news bool) {
	p.needs.Hear(p.clock.Now, from, need.Gap)
	return p.chooseGap()
}

// remind tells a relay that has just started what this one needs.
func (p *pacing) remind(relay stake.Index) {
	if need := p.gauge.Told(); need > 0 && p.core.IsRelay(relay) {
		p.send(&Need{need}, relay)
	}
}

// chooseGap goes by the relays in the last roll call. While a faulty third can be done without, it can't lengthen the gap.
func (p *pacing) chooseGap() (hasChanged bool) {
	network, before := p.network(), p.waits.Gap()
	stakeOf := func(relay stake.Index) uint64 {
		if p.presence.present != nil && !p.presence.present.Has(relay) || !network.Table.Has(relay) {
			return 0
		}
		return network.Table.Of(relay)
	}
	var present uint64
	for _, relay := range network.Relays() {
		present += stakeOf(relay)
	}
	needed := network.Threshold(chain.Statement{Kind: chain.Check, Electorate: network.Electorate}).Old
	p.waits.SetGap(p.needs.Gap(p.clock.Now, present, needed, stakeOf))
	if hasChanged = p.waits.Gap() != before; hasChanged {
		p.clock.WakeAt(p.clock.Now)
	}
	return hasChanged
}
