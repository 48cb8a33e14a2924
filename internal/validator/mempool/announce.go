package mempool

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/timer"
)

// Relays refuse a candidate that leaves out what they hold (censorship.go), so it matters who holds what. An attacker could
// cheat on that in two ways, and each has an answer that passes through no third relay.
//
// Faulty forwarders could keep an honest batch from a few relays, which would then check a censor's block. So a
// batcher announces its waiting batches to every relay itself, a fixed time after their first instruction came.
//
// A faulty batcher could show a batch to a few relays alone, which would then refuse an honest block. So a
// proposer canvasses every relay just before its turn: it lists what it has, and they offer what else they hold.

// maxCanvassed bounds the batches that a canvass lists. It is two blocks' worth.
const maxCanvassed = 2048

// announceTime is how long after an instruction came every relay is told of its batch, unless a block has ordered it by then.
func (p *Pool) announceTime() time.Duration { return p.blockInterval() / 2 }

// planAnnouncement is called whenever a batch may have become one that has yet to be announced.
func (p *Pool) planAnnouncement() {
	p.inventory.announceAt = time.Time{}
	for _, h := range p.held.inOrder {
		if h.stage == pending {
			p.inventory.announceAt = timer.FirstDeadline(p.inventory.announceAt, h.announceBy)
		}
	}
}

// announce lists the batches that are due, and with them any that forwarders have had time to deliver.
func (p *Pool) announce() {
	var digests []chain.Hash
	for _, h := range p.held.pending() {
		if timer.HasPassed(h.announceBy, p.now) || !h.announceBy.IsZero() && p.now.Sub(h.since) >= forwardTime {
			digests, h.announceBy = append(digests, h.Digest), time.Time{}
		}
	}
	p.noteTold(digests...)
	for some := range slices.Chunk(digests, maxRequests) {
		p.tellAll(message{kind: kindAnnouncement, digests: some})
	}
	p.planAnnouncement()
}

func (p *Pool) tellAll(m message) {
	m.final = p.chain.final
	payload := m.encode()
	for _, relay := range p.others {
		p.config.Peers.Send(relay, payload)
	}
}

// receiveAnnouncement requests what it lacks even if another relay has just been asked, since an announcement is not repeated.
func (p *Pool) receiveAnnouncement(from stake.Index, m message) {
	p.noteTold(m.digests...)
	p.requestListed(from, m, anyDigest)
}

func (p *Pool) noteTold(digests ...chain.Hash) {
	for _, digest := range digests {
		if h := p.held.byDigest[digest]; h != nil && h.toldAt.IsZero() {
			h.toldAt = p.now
		}
	}
}

func anyDigest(chain.Hash) bool { return true }

// A canvass is the last that this relay made. It takes three round trips: one for the offers, one to fetch each
// batch from whoever offered it first, and one to fetch from all the others what those have withheld.
type canvass struct {
	askAgainAt, endsAt time.Time
	// offers has what each relay has offered, until the canvass ends.
	offers map[stake.Index][]chain.Hash
}

// Canvass asks every relay for the batches that it would hold against a candidate of this one's.
func (p *Pool) Canvass(now time.Time) {
	p.now = now
	roundTrip := longestRoundTrip + p.lag()
	p.canvass = canvass{now.Add(2 * roundTrip), now.Add(3 * roundTrip), map[stake.Index][]chain.Hash{}}
	m := message{kind: kindCanvass, stamp: p.random.Uint64()}
	for digest, h := range p.held.byDigest {
		if h.stage < ordered {
			m.fingerprints = append(m.fingerprints, fingerprint(m.stamp, digest))
		}
	}
	slices.Sort(m.fingerprints)
	m.fingerprints = m.fingerprints[:min(len(m.fingerprints), maxCanvassed)]
	p.tellAll(m)
}

// A fingerprint is a quarter the size of a digest. The salt keeps a batcher from making two batches that share one.
func fingerprint(salt uint64, digest chain.Hash) uint64 {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(digest[:], salt))
	return binary.BigEndian.Uint64(sum[:])
}

// offerAge is how long a batch must have been here to be offered. A proposer canvasses five-sixths of a timeout before its
// height opens, and owes a place to what was here a whole timeout before. Younger batches are mostly still on their way to it.
func (p *Pool) offerAge() time.Duration {
	return p.config.Network.Parameters.IterationTimeout.Duration() / 6
}

// receiveCanvass says nothing if it has nothing to offer.
func (p *Pool) receiveCanvass(from stake.Index, m message) {
	asker := p.requester(from)
	if p.now.Sub(asker.canvassedAt) < replicationTime || !p.isRecent(m.final) {
		return
	}
	asker.canvassedAt = p.now
	var digests []chain.Hash
	for _, h := range p.waitingSince(p.now.Add(-p.offerAge())) {
		if len(digests) == p.limits.blockBatches {
			break
		}
		if _, listed := slices.BinarySearch(m.fingerprints, fingerprint(m.stamp, h.Digest)); !listed {
			digests = append(digests, h.Digest)
		}
	}
	for some := range slices.Chunk(digests, maxRequests) {
		p.config.Peers.Send(from, message{kind: kindOffer, final: p.chain.final, digests: some}.encode())
	}
}

func (p *Pool) receiveOffer(from stake.Index, m message) {
	m.digests = slices.DeleteFunc(m.digests, p.has)
	if c := &p.canvass; len(m.digests) > 0 && p.now.Before(c.endsAt) && len(c.offers[from]) < p.limits.blockBatches {
		c.offers[from] = append(c.offers[from], m.digests...)
	}
	p.requestListed(from, m, func(digest chain.Hash) bool { return p.now.Sub(p.requests.of[digest].madeAt) >= minFetchWait })
}

// AwaitsOffers reports whether Select should wait for batches that a canvass has turned up. That holds up
// only a height that opens too soon for the canvass to finish, as after a full block.
func (p *Pool) AwaitsOffers() bool { return len(p.canvass.offers) > 0 }

// askAgainForOffers asks every relay for what it has offered, and another has withheld.
func (p *Pool) askAgainForOffers() {
	p.canvass.askAgainAt = time.Time{}
	isComplete := true
	for _, relay := range p.others {
		for some := range slices.Chunk(p.canvass.offers[relay], maxRequests) {
			p.requestListed(relay, message{final: p.chain.final, digests: some}, anyDigest)
			isComplete = isComplete && !slices.ContainsFunc(some, p.isUnchecked)
		}
	}
	if isComplete {
		p.endCanvass()
	}
}

func (p *Pool) isUnchecked(digest chain.Hash) bool {
	h := p.held.byDigest[digest]
	return h == nil || h.stage == checking
}

// endCanvass passes on what was offered. Most relays may lack it, and they are about to be asked to check it.
func (p *Pool) endCanvass() {
	var batches []*Batch
	for _, h := range p.held.pending() {
		if len(batches) < maxRequests && slices.Contains(p.canvass.offers[h.source], h.Digest) {
			batches = append(batches, h.Batch)
		}
	}
	p.broadcast(batches, nil)
	p.canvass = canvass{}
	p.config.Changed(p.now)
}
