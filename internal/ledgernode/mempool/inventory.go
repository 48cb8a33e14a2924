package mempool

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A batch is sent once, and may be lost. So its batcher lists it in an inventory, to the next
// proposer and to a few relays drawn at random, until a block orders it. They request what they
// lack, and acknowledge the rest. That tells the batcher that the batch has been replicated, and how far
// off the proposer is.
//
// The batcher may have died halfway through sending, or have left some relays out on purpose. So a
// relay also lists another's batch if its own desks' instructions are in it.
const (
	// listeners is how many relays get an inventory, beside the proposer.
	listeners = 4
	// witnesses is how many must acknowledge a batch before it counts as replicated. It is most of
	// those asked, so that a relay which has just been cut off with some others rarely finds them.
	witnesses = 3
	// maxRequests bounds the batches that are requested on account of one inventory.
	maxRequests = 128
	// maxLag is how many heights behind an inventory's sender may be. If the sender is further behind, its pending
	// batches are probably final ones that this relay no longer remembers.
	maxLag = 16
	// maxLead is how many heights ahead an inventory's sender may be. If this relay is further behind than that, it
	// isn't voting.
	maxLead = 4
)

type inventory struct {
	// epoch is when the pool started. The stamps in its messages are microseconds since then.
	epoch time.Time
	// sendAt is when the next inventory is due, and announceAt the next announcement. Either is zero if none is
	// needed.
	sendAt, announceAt time.Time
}

func (p *Pool) shouldList(h *heldBatch) bool {
	return h.stage == pending && (h.owner == p.config.Self || h.watched) && p.hasNews(h, nil)
}

// listing returns the batches to list or, if they are too many, a random choice of them.
func (p *Pool) listing() (digests []chain.Hash) {
	for _, h := range p.held.inOrder {
		if p.shouldList(h) {
			digests = append(digests, h.Digest)
		}
	}
	if len(digests) > maxDigests {
		p.random.Shuffle(len(digests), func(i, j int) { digests[i], digests[j] = digests[j], digests[i] })
	}
	return digests[:min(len(digests), maxDigests)]
}

func (p *Pool) planInventory(at time.Time) {
	p.inventory.sendAt = timer.FirstDeadline(p.inventory.sendAt, at)
}

// advertise sends the inventory to these relays, or else to a fresh draw.
func (p *Pool) advertise(to ...stake.Index) {
	digests := p.listing()
	p.inventory.sendAt = time.Time{}
	if len(digests) == 0 {
		return
	}
	if len(to) == 0 {
		to = p.drawListeners()
	}
	p.planInventory(p.now.Add(inventoryInterval))
	p.sendInventory(digests, to...)
}

// drawListeners returns who gets the next inventory, the next proposer first.
func (p *Pool) drawListeners() (to []stake.Index) {
	for _, relay := range append([]stake.Index{p.cutter.proposer}, p.drawRelays(listeners, p.isUsable)...) {
		if relay != p.config.Self && !slices.Contains(to, relay) {
			to = append(to, relay)
		}
	}
	return to
}

// drawRelays draws up to count of the other relays for which fit is true. It draws by capped stake, since an attacker
// can own most of the small relays. If no relay is fit, the fault may be this relay's own, and it draws from all.
func (p *Pool) drawRelays(count int, fit func(stake.Index) bool) (drawn []stake.Index) {
	type draw struct {
		relay stake.Index
		value float64
	}
	draws := make([]draw, len(p.others))
	for i, relay := range p.others {
		draws[i] = draw{relay, p.random.ExpFloat64() / float64(p.config.Network.Duties().Of(relay))}
	}
	slices.SortFunc(draws, func(a, b draw) int { return cmp.Compare(a.value, b.value) })
	for _, next := range draws {
		if len(drawn) < count && fit(next.relay) {
			drawn = append(drawn, next.relay)
		}
	}
	if len(drawn) == 0 && len(draws) > 0 {
		return p.drawRelays(count, func(stake.Index) bool { return true })
	}
	return drawn
}

func (p *Pool) sendInventory(digests []chain.Hash, to ...stake.Index) {
	if len(digests) == 0 {
		return
	}
	payload := message{kind: kindInventory, stamp: p.stamp(), final: p.chain.final, digests: digests}.encode()
	for _, relay := range to {
		p.config.Peers.Send(relay, payload)
		// The answer may wait behind batches, so it gets longer than a ping would.
		p.config.Health.Expect(relay, p.now.Add(p.config.Health.Patience(relay)+inventoryInterval))
	}
}

func (p *Pool) stamp() uint64 { return uint64(p.now.Sub(p.inventory.epoch).Microseconds()) }

// isRecent reports whether this relay knows which batches have become final since that height.
func (p *Pool) isRecent(height uint64) bool {
	return height+maxLag >= p.chain.final && height >= p.chain.forgotten
}

// takesListed reports whether to request the batches that a relay lists. A relay
// that is far behind may list batches that became final long ago. A relay that is far ahead lists batches that will
// be final before this relay has caught up.
//
// A proposer needs no room to ask for what it is offered with a claim, since it may be refused for leaving that out.
func (p *Pool) takesListed(from stake.Index, m message) bool {
	level := p.isRecent(m.final) && m.final <= p.chain.final+maxLead
	own := quota{source: from}
	hasRoom := p.lane(own).takes(0) && (p.hasRoomIn(own) || p.hasRoomIn(quota{from, true}))
	return level && !p.config.CatchingUp(p.now) && (hasRoom || m.kind == kindOffer && !p.intake.barred[from])
}

func (p *Pool) receiveInventory(from stake.Index, m message) {
	have := slices.DeleteFunc(slices.Clone(m.digests), func(digest chain.Hash) bool { return !p.has(digest) })
	p.config.Peers.Send(from, message{kind: kindAcknowledgement, stamp: m.stamp, final: p.chain.final, digests: have}.encode())
	p.requestListed(from, m, func(digest chain.Hash) bool { return p.mayRequestListed(from, digest) })
}

// requestListed asks a message's sender for those of its digests that this relay lacks, and may ask for.
func (p *Pool) requestListed(from stake.Index, m message, mayAsk func(chain.Hash) bool) {
	p.request(from, p.lacking(from, m, mayAsk), true)
}

func (p *Pool) lacking(from stake.Index, m message, mayAsk func(chain.Hash) bool) (lack []chain.Hash) {
	if !p.takesListed(from, m) {
		return nil
	}
	for _, digest := range m.digests {
		if len(lack) < maxRequests && !p.has(digest) && p.intake.bad[digest] == nil && !p.mayBeInLinks(digest) && mayAsk(digest) {
			lack = append(lack, digest)
		}
	}
	return lack
}

// receiveAcknowledgement believes its sender, since a lie does little harm. A false stamp only spoils
// our timing of batches for the liar's own blocks. A false claim to hold a batch only makes a desk
// send its second copy sooner.
func (p *Pool) receiveAcknowledgement(from stake.Index, m message) {
	p.config.Health.Measured(from, p.now.Sub(p.inventory.epoch)-time.Duration(m.stamp)*time.Microsecond)
	for _, digest := range m.digests {
		h := p.held.byDigest[digest]
		if h == nil || h.replicated {
			continue
		}
		h.witnesses.Add(from)
		if h.witnesses.Len() >= min(witnesses, (len(p.others)+1)/2) {
			p.noteReplicated(h)
		}
	}
}

func (p *Pool) noteReplicated(h *heldBatch) {
	if !h.replicated {
		h.replicated, h.witnesses = true, nil
		p.reviewSubmissions(h)
	}
}
