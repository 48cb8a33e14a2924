package overlay

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/pace"
)

const (
	// A relay's patience is rankWait for each relay that is larger: see pace.Gauge.News.
	rankWait = 15 * time.Millisecond
	// A need goes to toldAtOnce relays every tellingGap. Sent to 300 at once, it would hold up its sender's next vote for 0.1 s.
	toldAtOnce, tellingGap = 12, 20 * time.Millisecond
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
	// patience is as of the last sample. untold are the relays that have yet to hear its need, from tellAt on.
	patience time.Duration
	untold   []stake.Index
	tellAt   time.Time
}

// follow takes a sample as each height is ratified.
func (p *pacing) follow() {
	if !p.waits.IsPaced() {
		return
	}
	attempt := p.core.Attempt()
	if attempt.Height != p.height {
		switch {
		case attempt.Height == p.height+2: // One certificate has ended both.
			p.sample()
			p.opening = p.clock.Now
		case attempt.Height != p.height+1:
			p.gauge.Skip()
		}
		p.sample()
		p.chooseGap()
	}
	p.height, p.opening = attempt.Height, attempt.Opening
	p.tell()
}

func (p *pacing) sample() {
	if p.config.IdleTime == nil {
		return
	}
	if !p.core.MayPropose() { // It is catching up, which fills its machine whatever the gap is.
		p.gauge.Skip()
	}
	if now, idle := p.clock.Now, p.config.IdleTime(); idle > 0 {
		p.gauge.Note(pace.Sample{At: now, Idle: idle, Took: max(now.Sub(p.opening), 0), HadBatches: p.core.TipHasBatches()}, p.waits.LongestGap())
	}
	p.patience = 0
	for _, relay := range p.network().Relays() {
		if p.largestFirst(relay, p.self) < 0 && !p.presence.isAbsent(relay) {
			p.patience += rankWait
		}
	}
}

func (p *pacing) tell() {
	now := p.clock.Now
	if need, isNews := p.gauge.News(now, p.waits.Interval(), p.waits.Gap(), p.waits.LongestGap(), p.patience); isNews {
		p.untold = slices.DeleteFunc(slices.Clone(p.core.Relays()), func(relay stake.Index) bool { return relay == p.self })
		p.receiveNeed(p.self, &Need{need})
	}
	if len(p.untold) > 0 && p.clock.Due(p.tellAt) {
		next := min(len(p.untold), toldAtOnce)
		p.send(&Need{p.gauge.Told()}, p.untold[:next]...)
		if p.untold = p.untold[next:]; len(p.untold) > 0 {
			p.tellAt = p.clock.After(tellingGap)
		}
	}
}

// receiveNeed reports whether the gap has changed.
func (p *pacing) receiveNeed(from stake.Index, need *Need) (news bool) {
	p.needs.Hear(p.clock.Now, from, need.Gap)
	return p.chooseGap()
}

// remind tells a relay that has just started what this one needs, and forgets what that one needed.
func (p *pacing) remind(relay stake.Index) {
	p.needs.Hear(p.clock.Now, relay, 0)
	if need := p.gauge.Told(); need > 0 && p.core.IsRelay(relay) {
		p.send(&Need{need}, relay)
	}
}

// chooseGap goes by the relays in the last roll call. While a faulty third can be done without, it can't lengthen the gap.
func (p *pacing) chooseGap() (hasChanged bool) {
	network, before := p.network(), p.waits.Gap()
	stakeOf := func(relay stake.Index) uint64 {
		if p.presence.isAbsent(relay) || !network.Table.Has(relay) {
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
