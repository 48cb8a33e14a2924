package client

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/footprint"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A hold that waited behind its sender's backlog could come after its trade had settled, and a delivery could miss its cut-off. So
// while a sender is held up, the client looks through its backlog several times a second, and sends ahead:
//
//   - whatever stops something, and
//   - if relays ration the sender, whatever is not from a source that they have named.
//
// Nothing passes an earlier instruction about the same trade until that has been answered. Nor does it pass one that stays behind
// and draws on or feeds a position that it draws on. Each look decides afresh, so nothing that it finds can grow stale.
//
// Two envelopes may arrive in either order. So until there is a backlog, each row stays with the rows around it.
const (
	// Looks are lookInterval apart, or lookTime for each instruction if that is longer. So they take under a fifth of the time.
	lookInterval, lookTime = 100 * time.Millisecond, 400 * time.Nanosecond
	// rationMemory is how long a ration counts after a relay has last spoken of it.
	rationMemory = 10 * time.Second
	// If relays refuse what has gone ahead, that rests for leastRest, and restTime more for each instruction of its submission.
	leastRest, restTime = time.Second, time.Millisecond
)

// A passage is what decides whether an instruction may go ahead.
type passage struct {
	kind instruction.Kind
	// isAhead says that it has left the backlog. isOwnSide says that it is one side of a trade between its sender's own accounts.
	isAhead, isOwnSide bool
	// isStandIn says that it only keeps the place of one in another envelope: see leaveGathering and dating.go.
	isStandIn bool
	// place is its number among all that the client has been given.
	place uint64
	// subject is the ref that it is about: its target's, or else its own.
	subject, source footprint.Key
	draws, feeds    [2]footprint.Key
	// links is nil unless it names other trades.
	links *[2]footprint.Key
	// restsUntil is in Unix milliseconds.
	restsUntil int64
}

// These keys stand for no ref. So a revocation follows the instruction that adds its user, and a freeze an earlier thaw. And the
// other side of a member's own trade follows a hold, which it can't be told apart from (bug 1775).
const anyArrangement, anyStop footprint.Key = 1, 2

func passageOf(in *instruction.Instruction) passage {
	p := passage{kind: in.Kind, isOwnSide: in.Kind.OneSided() && in.From.Member == in.To.Member, subject: footprint.OfRef(cmp.Or(in.Target, in.Ref)), source: footprint.Source(in)}
	p.draws, p.feeds = footprint.Positions(in)
	if links := in.Schedule.Links; links.With != "" || links.After != "" {
		p.links = &[2]footprint.Key{footprint.OfRef(links.With), footprint.OfRef(links.After)}
	} else if p.source == 0 && in.Target == "" && in.Kind != instruction.Void && in.Kind != instruction.Open {
		p.links = &[2]footprint.Key{anyArrangement}
	}
	return p
}

func (p *passage) refs(visit func(footprint.Key)) {
	if visit(p.subject); p.links != nil {
		visit(p.links[0])
		visit(p.links[1])
	}
}

// needs visits the keys that no earlier instruction may have taken, if this one is to go ahead.
func (p *passage) needs(visit func(footprint.Key)) {
	p.refs(visit)
	visit(p.draws[0])
	visit(p.draws[1])
	if p.isOwnSide {
		visit(anyStop)
	}
	if !footprint.Stops(p.kind) {
		visit(^p.subject)
	}
}

// takes visits the keys that an unanswered instruction keeps from later ones. A hold has a key of its own for its trade, which stops
// don't need, since it undoes none of them.
func (p *passage) takes(staysBehind bool, visit func(footprint.Key)) {
	if p.kind == instruction.Hold {
		visit(^p.subject)
	} else {
		p.refs(visit)
	}
	if footprint.Stops(p.kind) {
		visit(anyStop)
	}
	for i := 0; staysBehind && i < len(p.draws); i++ {
		visit(p.draws[i])
		visit(p.feeds[i])
	}
}

// A lane is what is known of one sender that may have something to send ahead.
type lane struct {
	// hasStops says that one may still be in line.
	hasStops bool
	// rationed has the sources that relays have named. rationedAt is when one last said that it rations the sender.
	rationed   map[footprint.Key]bool
	rationedAt time.Time
	nextLook   time.Time
}

func (l *lane) isRationed(now time.Time) bool { return now.Sub(l.rationedAt) < rationMemory }

// wants reports whether an instruction should go ahead if nothing is in its way. A new key would spoil the backlog's signatures.
func (l *lane) wants(it *item, now time.Time) bool {
	return !it.isAhead && it.restsUntil <= now.UnixMilli() &&
		(footprint.Stops(it.kind) || l.isRationed(now) && !l.rationed[it.source] && it.kind != instruction.ReplaceKey && it.kind != instruction.RestoreKey)
}

// overtaking has the senders' lanes. The zero value has none.
type overtaking struct {
	lanes map[uint64]*lane
	// unsealed are the gatherings whose items are in no submission yet.
	unsealed  []*gathering
	lastPlace uint64
}

func (o *overtaking) laneOf(sender uint64) *lane {
	if o.lanes[sender] == nil {
		if o.lanes == nil {
			o.lanes = map[uint64]*lane{}
		}
		o.lanes[sender] = &lane{}
	}
	return o.lanes[sender]
}

// number takes each new instruction.
func (o *overtaking) number(items ...*item) {
	for _, it := range items {
		o.lastPlace++
		if it.place = o.lastPlace; footprint.Stops(it.kind) {
			o.laneOf(it.sender).hasStops = true
		}
	}
}

func (o *overtaking) noteSealed(g *gathering) {
	o.unsealed = slices.DeleteFunc(o.unsealed, func(other *gathering) bool { return other == g })
}

func (s *submission) overtakes() bool {
	return !slices.ContainsFunc(s.items, func(it *item) bool { return !it.isAhead })
}

// noteRation takes a relay's word that it rations a member. If it has refused a submission for that, this is no longer express,
// since to refuse it again would shut the relay to those that are. A false word costs only time.
func (c *Client) noteRation(ration *v1.Ration, s *submission, isRefused bool, now time.Time) {
	if c.senders[ration.Member] == 0 {
		return
	}
	l := c.overtaking.laneOf(ration.Member)
	if !l.isRationed(now) {
		l.rationed = map[footprint.Key]bool{}
	}
	if l.rationedAt = now; s == nil || !isRefused || s.sender != ration.Member || s.isReplicated {
		return
	}
	for _, index := range ration.Indexes {
		if int64(index) < int64(len(s.items)) && s.items[index].source != 0 {
			l.rationed[s.items[index].source] = true
		}
	}
	s.express, s.foundNoRoom = false, true
	for _, it := range s.items {
		if it == unwanted {
			continue
		}
		if it.isAhead, l.hasStops = false, l.hasStops || footprint.Stops(it.kind); len(ration.Indexes) == 0 && instruction.MayLackRoom(it.body) {
			it.restsUntil = now.Add(leastRest + time.Duration(len(s.items))*restTime).UnixMilli()
		}
	}
}

func (c *Client) reviewOvertaking() {
	for _, sender := range slices.Sorted(maps.Keys(c.overtaking.lanes)) {
		isTheirs := func(g *gathering) bool { return g.sender == sender }
		isWithheld := func(held withheldItem) bool { return held.sender == sender }
		if c.senders[sender] == 0 && !slices.ContainsFunc(c.overtaking.unsealed, isTheirs) && !slices.ContainsFunc(c.withheld, isWithheld) {
			delete(c.overtaking.lanes, sender)
		}
		c.sendAhead(sender)
	}
}

// A standing says where an unanswered instruction is.
type standing struct {
	*item
	// in is nil unless it is in a submission.
	in *submission
	// isBehind says that relays may yet refuse it, and isFree that it may be taken out.
	isBehind, isFree bool
}

func (c *Client) eachUnanswered(sender uint64, do func(standing)) {
	visit := func(at standing) {
		if !at.isStandIn {
			do(at)
		}
	}
	for _, s := range c.queue {
		isStuck := s.foundNoRoom && !s.isReplicated
		for i := 0; s.sender == sender && s.outstanding > 0 && i < len(s.items); i++ {
			if it := s.items[i]; !it.awaitingSettlement && !it.answered.Load() {
				visit(standing{it, s, !s.isReplicated, (isStuck || s.misses > 0 && footprint.Stops(it.kind)) && it.steppedAt == 0})
			}
		}
	}
	for _, g := range c.overtaking.unsealed {
		if g.sender != sender {
			continue
		}
		for _, it := range g.sealing {
			visit(standing{it, nil, true, false})
		}
		for _, it := range g.items {
			visit(standing{it, nil, true, c.gatherings[g.platform] == g && c.heldUp[sender] > 0})
		}
	}
}

// choosePassers returns a sender's instructions that may go ahead now, in their order, and how many it has looked at.
func (c *Client) choosePassers(sender uint64, l *lane, now time.Time) (passers []standing, looked int) {
	isCandidate := func(at standing) bool { return at.isFree && l.wants(at.item, now) }
	// firstTaker has the place of the first instruction to take each key that some candidate needs.
	firstTaker := map[footprint.Key]uint64{}
	var candidates []standing
	l.hasStops = slices.ContainsFunc(c.withheld, func(held withheldItem) bool { return footprint.Stops(held.kind) })
	c.eachUnanswered(sender, func(at standing) {
		looked++
		if l.hasStops = l.hasStops || !at.isAhead && footprint.Stops(at.kind); isCandidate(at) {
			candidates = append(candidates, at)
			at.needs(func(key footprint.Key) { firstTaker[key] = c.overtaking.lastPlace })
		}
	})
	if delete(firstTaker, 0); len(candidates) == 0 {
		return nil, looked
	}
	take := func(it *item, place uint64, staysBehind bool) {
		it.takes(staysBehind, func(key footprint.Key) {
			if first, isNeeded := firstTaker[key]; isNeeded && place < first {
				firstTaker[key] = place
			}
		})
	}
	c.eachUnanswered(sender, func(at standing) {
		if !isCandidate(at) {
			take(at.item, at.place, at.isBehind)
		}
	})
	slices.SortStableFunc(candidates, func(a, b standing) int { return cmp.Compare(a.place, b.place) })
	// An envelope that can't be signed again goes whole or not at all.
	wanted := map[*envelope]int{}
	isBound := func(at standing) bool { return at.in != nil && at.fixed && at.envelope.count > 1 }
	for _, at := range candidates {
		if isBound(at) {
			wanted[at.envelope]++
		}
	}
	for _, at := range candidates {
		passes := !isBound(at) || wanted[at.envelope] == len(at.in.items)
		at.needs(func(key footprint.Key) { passes = passes && (key == 0 || firstTaker[key] >= at.place) })
		if passes {
			passers = append(passers, at)
		}
		if passes && isBound(at) { // It is in no way of its neighbours, but may yet have to stay with them.
			take(at.item, at.in.items[len(at.in.items)-1].place, true)
		} else {
			take(at.item, at.place, !passes)
		}
	}
	return passers, looked
}

// sendAhead looks through a sender's backlog, if it has one and the time has come. An envelope keeps its copy of what is taken out,
// so the rows behind that still can't come before it. Whichever copy comes second is a repeat, and does nothing.
func (c *Client) sendAhead(sender uint64) {
	l, now := c.overtaking.lanes[sender], c.now()
	// An observer takes all envelopes, and keeps the backlog itself. That shows only as blocks miss them.
	wasMissed := func(s *submission) bool { return s.sender == sender && s.misses > 0 }
	if l == nil || now.Before(l.nextLook) || !l.hasStops && !l.isRationed(now) || c.heldUp[sender] == 0 && !slices.ContainsFunc(c.queue, wasMissed) {
		return
	}
	passers, looked := c.choosePassers(sender, l, now)
	l.nextLook = now.Add(max(lookInterval, time.Duration(looked)*lookTime))
	counts := map[*submission]int{}
	for _, at := range passers {
		counts[at.in]++
	}
	isWhole := func(s *submission) bool { return s != nil && counts[s] == len(s.items) } // It needn't be signed again.
	passers = slices.DeleteFunc(passers, func(at standing) bool {
		if at.isAhead = isWhole(at.in) || at.in == nil || !at.fixed || at.envelope.count == 1; isWhole(at.in) {
			at.in.express = true
		}
		return isWhole(at.in) || !at.isAhead
	})
	for _, g := range slices.Clone(c.overtaking.unsealed) {
		if g.sender == sender && !g.ahead && c.gatherings[g.platform] == g {
			if leaveGathering(g); len(g.items) == 0 {
				c.gatherings.end(g)
				c.overtaking.noteSealed(g)
			}
		}
	}
	for _, at := range passers {
		switch {
		case at.in == nil:
			c.gather(at.item, route{})
		case at.envelope.count == 1:
			c.gather(c.takeOut(at.in, at.item), route{})
		default:
			c.signAgain(at.in, at.item)
		}
	}
}

// leaveGathering takes out what goes ahead. The backlog may end a moment later, and the rest then arrive first. So one that a later
// row depends on leaves a copy, as it would in an envelope. What has no source always does: a stop, since what undoes it may be yet to
// come, and an account's opening or the like, whose dependents no key shows.
func leaveGathering(g *gathering) {
	if !slices.ContainsFunc(g.items, func(it *item) bool { return it.isAhead }) {
		return
	}
	needed := map[footprint.Key]bool{}
	for i, it := range slices.Backward(g.items) {
		if it.isAhead {
			isNeeded := it.source == 0
			it.takes(true, func(key footprint.Key) { isNeeded = isNeeded || key != 0 && needed[key] })
			if g.items[i] = nil; !isNeeded {
				continue
			}
			g.items[i] = it.standIn()
		}
		it.needs(func(key footprint.Key) { needed[key] = true })
	}
	g.items = slices.DeleteFunc(g.items, func(it *item) bool { return it == nil })
}

// standIn returns a copy of an unsent item, whose answer goes to nobody.
func (it *item) standIn() *item {
	other := it.successor()
	other.caller = caller{ctx: it.ctx, isForwarded: true, first: func(*receipt.Receipt, error) {}}
	other.isAhead, other.isStandIn, other.releasedSlot = false, true, true
	if other.draft = it.draft; it.draft.Instruction != nil {
		other.draft.Instruction = copyForDraft(it.draft.Instruction)
	}
	return other
}
