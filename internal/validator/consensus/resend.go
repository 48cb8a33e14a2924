package consensus

import (
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// resend is what ends a stall, and repairs any lost message. While its height is
// overdue a validator repeats its votes and compares positions with those
// upstream. The cost is the same every second, however long it lasts.
func (c *Core) resend() {
	h := c.height
	if h.resendAt.IsZero() && !c.due(h.opening.Add(c.pace.overdueWait())) || !c.due(h.resendAt) {
		return
	}
	h.resends++
	h.resendAt = c.after(c.pace.resendInterval())
	if c.leaf != nil {
		c.resendAsLeaf()
	} else {
		c.resendAsRelay()
	}
}

func (c *Core) resendAsLeaf() {
	l, resends := c.leaf, c.height.resends
	c.sendUp(c.position(false))
	c.resendOwnVotes(l.relays...)
	c.expectAnswers(c.pace.timeout)
	if resends%roveEvery == 0 {
		c.rove(resends / roveEvery)
	}
}

func (c *Core) resendAsRelay() {
	h := c.height
	c.expireSubscribers()
	c.forgetDeparted()
	c.send(c.position(false), c.widen(c.collectors(h.number))...)
	for _, t := range c.relay.tallies {
		if len(t.checked) > 0 && t.statement.Kind != chain.Validate && c.needs(t.statement) && c.worthForwarding(t.statement) {
			c.send(&Votes{t.statement, slices.Clip(t.checked)}, c.widen(c.collectors(t.statement.Height))...)
		}
	}
	requests := c.relay.byStatement[chain.RequestFor(h.number, c.network.EmergencyIteration(h.wave))]
	if requests != nil && h.resends > 2 && slices.Contains(c.collectors(h.number), c.self) {
		c.reportRoll(requests)
	}
}

// forgetDeparted drops the votes of leaves that have gone to other uplinks, which
// repeat them now. Or else every relay would come to repeat every leaf's.
func (c *Core) forgetDeparted() {
	r := c.relay
	departed := func(peer stake.Index) bool { return !r.serves(peer) && !c.network.IsRelay(peer) }
	for source, touched := range r.touched {
		if departed(source) {
			r.withdraw(source, len(touched))
			delete(r.touched, source)
		}
	}
	for _, t := range r.tallies {
		t.checked = slices.DeleteFunc(slices.Clone(t.checked), func(ballot Ballot) bool { return departed(ballot.Signer) })
		t.queued = nil
		for _, ballot := range slices.Concat(t.checked, t.unchecked) {
			t.queued.Add(ballot.Signer)
		}
	}
}

// lowestValidated returns the lowest block on the tip that a committee has validated.
func (c *Core) lowestValidated() *offer {
	for _, offer := range c.height.validated {
		if offer.Parent == c.forest.tipHash() && offer.Warrant.Kind == chain.Validate {
			return offer
		}
	}
	return nil
}

func (c *Core) position(reply bool) *Position {
	f := &c.forest
	position := &Position{
		Tip: placeOf(f.tip), Attested: placeOf(f.attested), Sealed: f.sealedHeight(),
		Wave: c.height.wave, Lowest: math.MaxUint32,
		Returning: !c.admitted(c.height.number), Reply: reply,
	}
	if lowest := c.lowestValidated(); lowest != nil {
		position.Lowest = lowest.Iteration
	}
	return position
}

func (c *Core) receivePosition(from stake.Index, theirs *Position) (news bool) {
	c.sendWhatIsMissing(from, theirs)
	if c.relay != nil && theirs.Returning {
		c.remind(from)
	}
	if !theirs.Reply {
		if c.relay != nil && !c.network.IsRelay(from) {
			c.send(c.currentOutlook(), from)
		}
		c.send(c.position(true), from)
	}
	// An answer comes after any reminder, so only an answer counts.
	if news = theirs.Reply && c.admission.connectedAt.IsZero(); news {
		c.admission.connectedAt = c.now
	}
	return news
}

func (c *Core) sendWhatIsMissing(to stake.Index, theirs *Position) {
	f, h := &c.forest, c.height
	share := func(certificate *chain.Certificate, lacks bool) {
		if lacks {
			c.send(&Certified{Certificate: certificate, Spread: theirs.Reply}, to)
		}
	}
	share(f.seal, f.sealedHeight() > theirs.Sealed)
	share(f.attested, f.attested != f.seal && placeOf(f.attested).Beats(theirs.Attested))
	share(f.tip, f.tip != f.attested && placeOf(f.tip).Beats(theirs.Tip))
	if theirs.Tip.Height >= h.number {
		return
	}
	share(h.request, h.request != nil && (theirs.Tip.Height+1 < h.number || theirs.Wave < h.wave))
	if lowest := c.lowestValidated(); lowest != nil && (theirs.Tip != placeOf(f.tip) || lowest.Iteration < theirs.Lowest) {
		c.send(&Warranted{lowest.Block}, to)
	}
}

// remind shows a returning validator the newest vote that it sent us itself.
func (c *Core) remind(validator stake.Index) {
	if vote, found := c.relay.latest[validator]; found {
		c.send(&Reminder{vote}, validator)
	}
}
