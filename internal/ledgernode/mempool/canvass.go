package mempool

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A faulty batcher could show a batch to a few relays alone, which would then refuse an honest block for leaving it out.
// So shortly before its turn a proposer canvasses: it lists its slots to every relay, and they offer whatever else they
// could insist on, which is usually nothing. It asks the first that offers a slot, and then all the others.
//
// Whatever is offered enters by its lane, like any batch. A lane whose credit is used up is owed no more, so a liar can make
// a proposer fetch no more than it could have pushed.
type canvass struct {
	// askAgainAt is zero once that has been done.
	askAgainAt, endsAt time.Time
	// offers has who has offered each slot. isAwaited says that the proposal waits for some of them.
	offers    map[Slot]stake.Set
	isAwaited bool
	// answeredAt is when each relay's own canvass was last answered.
	answeredAt map[stake.Index]time.Time
}

func (c *canvass) wasOffered(by stake.Index, slot Slot) bool { return c.offers[slot].Has(by) }

// Canvass is called before this relay proposes.
func (p *Pool) Canvass(now time.Time) {
	p.now = now
	c, roundTrip := &p.canvass, longestRoundTrip+p.lag()
	c.askAgainAt, c.endsAt, c.offers, c.isAwaited = now.Add(2*roundTrip), now.Add(3*roundTrip), map[Slot]stake.Set{}, false
	p.tell(p.others, message{kind: kindCanvass, slots: slotsOf(p.proposable())})
}

// receiveCanvass leaves out young batches, which are mostly still on their way. A proposer canvasses five-sixths of a
// timeout before its height opens, and owes a place to what was here a whole timeout before.
func (p *Pool) receiveCanvass(from stake.Index, m message) {
	if p.now.Sub(p.canvass.answeredAt[from]) < 2*longestRoundTrip {
		return
	}
	p.canvass.answeredAt[from] = p.now
	lacking := slices.DeleteFunc(slotsOf(p.waitingSince(p.now.Add(-p.limits.timeout/6))), func(slot Slot) bool {
		_, isListed := slices.BinarySearch(m.slots, slot)
		return isListed
	})
	if len(lacking) > 0 {
		p.send(from, message{kind: kindOffer, slots: lacking})
	}
}

func (p *Pool) receiveOffer(from stake.Index, m message) {
	c := &p.canvass
	if !p.now.Before(c.endsAt) {
		return
	}
	var wanted []Slot
	for _, slot := range m.slots {
		h, offerers := p.lanes.waiting[slot], c.offers[slot]
		if h == nil && !p.lacks(slot) || h != nil && p.isProposable(h) || offerers.Has(from) {
			continue
		}
		if h != nil {
			h.isOffered = true
		} else if offerers == nil || c.askAgainAt.IsZero() {
			wanted = append(wanted, slot)
		}
		offerers.Add(from)
		c.offers[slot], c.isAwaited = offerers, true
	}
	p.requests.askForSlots(from, wanted)
}

// askAgainForOffers asks every relay that has offered what is still missing, since the first may be withholding it.
func (p *Pool) askAgainForOffers() {
	wanted := map[stake.Index][]Slot{}
	for _, slot := range slices.Sorted(maps.Keys(p.canvass.offers)) {
		if p.lacks(slot) {
			for relay := range p.canvass.offers[slot].All() {
				wanted[relay] = append(wanted[relay], slot)
			}
		}
	}
	for _, relay := range p.others {
		p.requests.askForSlots(relay, wanted[relay])
	}
	p.canvass.askAgainAt = time.Time{}
}

// reviewCanvass lets the proposal go ahead once all that was offered is held, or the time is up.
func (p *Pool) reviewCanvass() {
	c := &p.canvass
	if !c.isAwaited {
		return
	}
	for slot := range c.offers {
		if h := p.lanes.waiting[slot]; p.now.Before(c.endsAt) && (h == nil && p.lacks(slot) || h != nil && !p.isProposable(h)) {
			return
		}
	}
	c.isAwaited = false
	p.Changed(p.now)
}

// AwaitsOffers reports whether the caller should put off Select. That delays a proposal only if its height opens too soon
// for the canvass to finish, as after a full block.
func (p *Pool) AwaitsOffers() bool { return p.canvass.isAwaited }
