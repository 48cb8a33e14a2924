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

// A relay refuses a candidate that leaves out batches which the relay holds (censorship.go), so it matters who holds
// what. An attacker could cheat on that in two ways. Each has a defence whose messages pass through no third relay.
//
// Faulty forwarders could keep an honest batch from a few relays, which would then accept a censor's block. So a
// batcher itself announces its waiting batches to every relay, a fixed time after their first instruction came.
//
// A faulty batcher could show a batch to only a few relays, which would then refuse an honest proposer's block. So
// just before its turn a proposer canvasses every relay: the proposer lists the batches that it has, and each relay
// offers the other batches that it holds.

// maxCanvassed bounds the batches that a canvass lists. It is two blocks' worth.
const maxCanvassed = 2048

// announceTime is how long after an instruction came every relay is told of its batch, unless a block has ordered it by then.
func (p *Pool) announceTime() time.Duration { return p.blockInterval() / 2 }

// planAnnouncement sets the timer for the earliest announcement that a pending batch needs. It is called whenever a
// batch's stage or announceBy may have changed.
func (p *Pool) planAnnouncement() {
	p.inventory.announceAt = time.Time{}
	for _, h := range p.held.inOrder {
		if h.stage == pending {
			p.inventory.announceAt = timer.FirstDeadline(p.inventory.announceAt, h.announceBy)
		}
	}
}

// announce sends every relay the digests of the batches whose announceBy has passed. It adds the batches that are not
// yet due but that forwarders have had time to deliver.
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

// receiveAnnouncement requests the announced batches that this relay lacks. It does so even if another relay has just
// been asked for them, since an announcement is not repeated.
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

// A canvass is the state of this relay's latest canvass. That takes three round trips: one to get the offers, one to
// fetch each batch from whoever offered it first, and one to fetch any batch that was withheld from all the other
// relays that offered it.
type canvass struct {
	askAgainAt, endsAt time.Time
	// offers has what each relay has offered, until the canvass ends.
	offers map[stake.Index][]chain.Hash
	// holders has, for each offered batch that was missing or unchecked, all the relays that offered it.
	holders map[chain.Hash]stake.Set
}

// Canvass is called before this relay proposes. It asks every relay for the batches that this relay lacks, and that
// its candidate could be refused for leaving out.
func (p *Pool) Canvass(now time.Time) {
	p.now = now
	roundTrip := longestRoundTrip + p.lag()
	p.canvass = canvass{now.Add(2 * roundTrip), now.Add(3 * roundTrip), map[stake.Index][]chain.Hash{}, map[chain.Hash]stake.Set{}}
	m := message{kind: kindCanvass, stamp: p.random.Uint64()}
	for digest, h := range p.held.byDigest {
		if h.stage == pending { // An unchecked batch may yet be dropped with its sender's others: see reject.
			m.fingerprints = append(m.fingerprints, fingerprint(m.stamp, digest))
		}
	}
	slices.Sort(m.fingerprints)
	m.fingerprints = m.fingerprints[:min(len(m.fingerprints), maxCanvassed)]
	p.tellAll(m)
}

// fingerprint shortens a digest to a quarter of its size. The salt keeps a batcher from making two batches with the
// same fingerprint.
func fingerprint(salt uint64, digest chain.Hash) uint64 {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(digest[:], salt))
	return binary.BigEndian.Uint64(sum[:])
}

// offerAge is how long a batch must have been here to be offered. A proposer canvasses five-sixths of a timeout before its
// height opens, and owes a place to what was here a whole timeout before. Younger batches are mostly still on their way to it.
func (p *Pool) offerAge() time.Duration {
	return p.config.Network.Parameters.IterationTimeout.Duration() / 6
}

// receiveCanvass offers the proposer the waiting batches that its canvass doesn't list, up to a block's worth. It
// sends no answer if there are none.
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
	if c := &p.canvass; p.now.Before(c.endsAt) && len(c.offers[from]) < p.limits.blockBatches {
		for _, digest := range m.digests {
			if !p.has(digest) {
				c.offers[from] = append(c.offers[from], digest)
			}
			if holders, known := c.holders[digest]; known || !p.has(digest) || p.isBeingChecked(digest) {
				holders.Add(from)
				c.holders[digest] = holders
			}
		}
	}
	p.requestListed(from, m, func(digest chain.Hash) bool { return p.now.Sub(p.requests.of[digest].madeAt) >= minFetchWait })
}

// AwaitsOffers reports whether the caller should put off Select, because relays have offered batches that are still
// being fetched. This delays a proposal only if its height opens too soon for the canvass to finish, as after a full
// block.
func (p *Pool) AwaitsOffers() bool { return len(p.canvass.offers) > 0 }

// askAgainForOffers requests each offered batch that is still missing from every relay that offered it, since the
// first that was asked may be withholding it. If all have arrived and been checked, the canvass ends.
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

func (p *Pool) isUnchecked(digest chain.Hash) bool { return p.held.checked(digest) == nil }

func (p *Pool) isBeingChecked(digest chain.Hash) bool {
	return p.held.byDigest[digest] != nil && p.isUnchecked(digest)
}

// isOffered reports whether a relay that is not barred has offered a batch to the present canvass.
func (p *Pool) isOffered(digest chain.Hash) bool {
	return slices.ContainsFunc(slices.Collect(p.canvass.holders[digest].All()), func(relay stake.Index) bool { return !p.intake.barred[relay] })
}

// endCanvass broadcasts the rare batches that the canvass brought in, and lets the proposal go ahead. Most relays lack
// those batches, and are about to be asked to check a candidate that names them.
//
// A batch that relays with half of the relays' stake have offered is one that only the proposer had missed. After a
// mass return that is the whole backlog, and a slow height has a dozen proposers, which would each send it to everyone.
func (p *Pool) endCanvass() {
	var batches []*Batch
	table := p.config.Network.Table
	half := table.Sum(stake.SetOf(p.config.Network.Relays()...)) / 2
	for _, h := range p.held.pending() {
		if len(batches) < maxRequests && slices.Contains(p.canvass.offers[h.source], h.Digest) && table.Sum(p.canvass.holders[h.Digest]) <= half {
			batches = append(batches, h.Batch)
		}
	}
	p.broadcast(batches, nil)
	p.canvass = canvass{holders: p.canvass.holders} // Some of the offered batches may still wait for their check: see reject.
	p.config.Changed(p.now)
}
