package overlay

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// Most leaves choose one uplink for their lead, and the others rest: see package uplinks. While rounds are quick, a relay
// sends nothing to the leaves for which it rests. A leaf that it leads gets one message for each vote that it must cast:
//
//	a candidate, if the leaf has seats               it validates that
//	the last seal, and the block of transfers        it ratifies that block
//	that block's certificate, and its closing block  it ratifies the closing block
//	the closing block's certificate                  it seals the closing block
//
// If a block is closed early, the leaf gets both blocks at once, and casts one vote less.
//
// Once a round or a height is slow, the relay is alert: it wakes all its leaves, and sends them all that it learns. That
// lasts until the next seal. So a pair of heights pays for one waking at most, and no slowness outlasts its pair.

// downlinks tells a relay's leaves of blocks and certificates.
type downlinks struct {
	*station
	tallies *tallies

	// held, if not nil, is a certificate that the leaves which this relay leads get with the next block, or else at heldUntil.
	held      *chain.Certificate
	heldUntil time.Time
	// next is the block that is the last of those now being shown. closing is its closing block, which they get with it.
	next    chain.Hash
	closing *chain.Block
	// sealSentAt is when they last got a seal so.
	sealSentAt time.Time
	// unshown are the candidates that the relay has backed, and has yet to show the leaves for which it rests.
	unshown []backing
	// While the relay is alert, wokeAt is the height at which it last woke its leaves, and wokeAfter half the height that
	// was sealed then.
	wokeAt, wokeAfter uint64
}

type backing struct {
	candidate *consensus.Candidate
	at        time.Time
}

func (d *downlinks) showCandidate(candidate *consensus.Candidate) {
	d.showCommittee(candidate, slices.DeleteFunc(slices.Clone(d.subscribers.list), d.subscribers.rests)...)
	if !d.subscribers.alert {
		d.unshown = append(d.unshown, backing{candidate, d.clock.Now})
	}
}

// showLateCandidates asks the resting leaves of a committee for their votes, in time for the iteration's timeout. It wakes
// nobody, since the candidate may only be waiting for ledger nodes.
func (d *downlinks) showLateCandidates() {
	d.unshown = slices.DeleteFunc(d.unshown, func(backed backing) bool {
		if !d.isWorthRepeating(backed.candidate.Block.Statement(chain.Validate)) {
			return true
		}
		isLate := d.subscribers.alert || d.clock.Due(backed.at.Add(d.waits.Committee()))
		if isLate {
			d.showCommittee(backed.candidate, d.subscribers.whose(shareRest)...)
		}
		return isLate
	})
}

// tellLeaves takes a certificate or a validated block.
func (d *downlinks) tellLeaves(news Message) {
	if d.subscribers.alert {
		d.send(news, d.subscribers.list...)
		return
	}
	d.send(news, d.subscribers.whose(shareAll)...)
	switch news := news.(type) {
	case *Validated:
		if news.Block.Parent == d.next {
			d.closing = news.Block
			return
		}
		if d.skipSeal(); d.held != nil || d.closing != nil {
			d.send(&Combined{d.held, news.Block, d.closing}, d.subscribers.whose(shareLead)...)
			d.held, d.closing = nil, nil
			return
		}
	case *Certified:
		if d.holds(news.Certificate) {
			return
		}
		d.release()
	}
	d.send(news, d.subscribers.whose(shareLead)...)
}

// holds keeps back a certificate that no leaf could vote on yet, and reports whether it has.
func (d *downlinks) holds(certificate *chain.Certificate) bool {
	isTip, isClosing := certificate == d.core.Tip(), chain.IsClosing(certificate.Height)
	switch {
	case d.network().IsEmergency(certificate.Iteration):
		return false
	case isTip && isClosing:
		if d.held != nil && d.held.Kind == chain.Ratify { // They have closed its parent early.
			d.held = nil
		}
		return false
	case isTip:
		d.release()
		d.held, d.heldUntil = certificate, d.clock.After(d.waits.Round())
	case !isClosing: // The closing block's seal will serve instead.
	case d.held != nil && d.held.Height != certificate.Height:
		return false
	case certificate.Kind == chain.Seal:
		d.held, d.heldUntil = certificate, d.clock.After(2*d.waits.Tidings())
	default: // If no seal follows, leaves need this to know that the seal is spoilt.
		d.held, d.heldUntil = certificate, d.clock.After(d.waits.Seal())
	}
	return true
}

// skipSeal drops a seal that is held, if leaves have had one lately. The next will make its blocks final too. Above
// iteration 0 they must have it, or they would soon take it for spoilt.
func (d *downlinks) skipSeal() {
	switch {
	case d.held == nil || d.held.Kind != chain.Seal || !chain.IsClosing(d.held.Height):
	case d.held.Iteration == 0 && d.clock.Now.Sub(d.sealSentAt) < d.waits.Tidings():
		d.held = nil
	default:
		d.sealSentAt = d.clock.Now
	}
}

func (d *downlinks) release() {
	if d.held != nil {
		d.send(&Certified{d.held}, d.subscribers.whose(shareLead)...)
		d.held = nil
	}
}

func (d *downlinks) tend() {
	height, pair := d.core.Attempt().Height, d.core.Progress().Sealed/2
	if pair > d.wokeAfter {
		d.subscribers.alert, d.wokeAt = false, 0
	}
	// Ready votes follow each seal.
	if d.held != nil && (d.core.Changes().Proposed() != chain.Hash{} || d.clock.Due(d.heldUntil)) {
		d.release()
	}
	if height > d.wokeAt && d.isSlow() {
		if !d.subscribers.alert {
			d.release()
			d.catchUp(d.subscribers.whose(shareRest)...)
		}
		d.subscribers.alert, d.wokeAt, d.wokeAfter = true, height, pair
		d.send(new(Recall), slices.Concat(d.subscribers.whose(shareRest), d.subscribers.whose(shareLead))...)
	}
	d.showLateCandidates()
}

// isSlow reports whether the height is overdue, or a vote of all stake has waited too long for its certificate.
func (d *downlinks) isSlow() bool {
	return d.resends.count > 0 || slices.ContainsFunc(d.tallies.all, func(t *tally) bool {
		return d.awaitsAllStake(t) && d.clock.Due(t.beganAt.Add(d.waits.Waking()))
	})
}

// goesByLead reports whether a leaf's vote goes only to the uplinks that don't rest. The others are rare.
func goesByLead(statement chain.Statement) bool {
	return statement.Kind.ShowsRatified() || statement.Kind == chain.Validate
}

// catchUp sends leaves that have been told nothing all that they need to vote.
func (d *downlinks) catchUp(leaves ...stake.Index) {
	certificates, blocks := d.core.Beyond(consensus.Progress{})
	for _, certificate := range certificates {
		d.send(&Certified{certificate}, leaves...)
	}
	if tip := d.core.Tip(); tip != nil && d.core.Block(tip.Block) != nil {
		d.send(&Validated{d.core.Block(tip.Block).Outline()}, leaves...)
	}
	for _, block := range blocks {
		d.send(&Validated{block.Outline()}, leaves...)
	}
}

// receiveChoice answers with a Sync, which shows the leaf that this relay is still there.
func (r *Router) receiveChoice(leaf stake.Index, choice *Choice) {
	if !r.subscribers.has(leaf) {
		return
	}
	if last := choice.Last; last != nil && r.isTimely(last.Statement) {
		r.relay.tallies.remember(leaf, *last)
	}
	share, rested := shareRest, r.subscribers.rests(leaf)
	if choice.Leads {
		share = shareLead
	}
	r.subscribers.shares[leaf] = share
	if !r.allowances.mayAnswer(r.allowances.syncs, leaf) {
		return
	}
	if rested && choice.Leads {
		r.relay.downlinks.catchUp(leaf)
	}
	if r.subscribers.alert {
		r.send(new(Recall), leaf)
	} else {
		r.send(r.sync(true), leaf)
	}
}

// receiveCombined has a leaf check all the parts at once.
func (r *Router) receiveCombined(from stake.Index, message *Combined) (news bool, err error) {
	if r.leaf != nil {
		if err := r.core.VerifyTogether(message.Certificate, message.Block, message.Closing); isOffence(err) {
			return false, err
		}
	}
	for _, part := range message.Parts() {
		isNews, err := r.dispatch(from, part)
		if news = news || isNews; isOffence(err) {
			return news, err
		}
	}
	return news, nil
}
