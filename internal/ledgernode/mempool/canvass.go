package mempool

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// maxCanvassed bounds the batches that a canvass lists. It is two blocks' worth.
	maxCanvassed = 2048
	// enoughDoubles is for how many of a batcher's doubles a proposer asks at first. It needs only one, but an offer may be
	// false.
	enoughDoubles = 4
)

// A canvass is the state of this relay's latest canvass. That takes three round trips: one to get the offers, one to
// fetch each batch from whoever offered it first, and one to fetch any batch that was withheld from all the other
// relays that offered it.
//
// A proposer may be refused for leaving out a batch with a claim, so it takes those outside lanes and tabs, which liars can
// fill. But that goes only for a batch that proves to have the claim which its offer gave, and for one with each claim from
// each relay. All else that is offered is fetched as if it had been announced.
type canvass struct {
	askAgainAt, endsAt time.Time
	// offers has what each relay has offered, until the canvass ends.
	offers map[stake.Index][]offered
	// given has the batch for which each relay has first given each claim.
	given map[givenClaim]chain.Hash
	// claims has the claim that each of those batches was first said to have, which may be noClaim.
	claims map[chain.Hash]claim
	// asked counts the batches that have been requested for each claim.
	// doubles counts each batcher's claims for which two have been requested.
	asked   map[claim]int
	doubles map[stake.Index]int
	// holders has, for each offered batch that was missing or unchecked, all the relays that offered it.
	holders map[chain.Hash]stake.Set
	// owed has all that was offered with a claim.
	owed map[offered]bool
}

// offered is a batch, and the claim that it is said to have, which may be noClaim.
type offered struct {
	digest chain.Hash
	claim  claim
}

type givenClaim struct {
	by    stake.Index
	claim claim
}

// Canvass is called before this relay proposes. It asks every relay for the batches that this relay lacks, and that
// its candidate could be refused for leaving out.
func (p *Pool) Canvass(now time.Time) {
	p.now = now
	roundTrip := longestRoundTrip + p.lag()
	p.canvass = canvass{
		askAgainAt: now.Add(2 * roundTrip), endsAt: now.Add(3 * roundTrip),
		offers: map[stake.Index][]offered{}, given: map[givenClaim]chain.Hash{}, holders: map[chain.Hash]stake.Set{}, owed: map[offered]bool{},
		claims: map[chain.Hash]claim{}, asked: map[claim]int{}, doubles: map[stake.Index]int{},
	}
	m := message{kind: kindCanvass, stamp: p.random.Uint64()}
	for digest, h := range p.held.byDigest {
		if h.stage == pending { // An unchecked batch may yet be dropped with its sender's others: see reject.
			m.fingerprints = append(m.fingerprints, fingerprint(m.stamp, digest))
		}
	}
	slices.Sort(m.fingerprints)
	m.fingerprints = m.fingerprints[:min(len(m.fingerprints), maxCanvassed)]
	p.tell(m, p.others)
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

// receiveCanvass offers the proposer the waiting batches that its canvass doesn't list: all that this relay would
// insist on, and up to a block's worth of others that are not mostly copies. It sends no answer if there are none.
func (p *Pool) receiveCanvass(from stake.Index, m message) {
	asker := p.requester(from)
	if p.now.Sub(asker.canvassedAt) < replicationTime || !p.isRecent(m.final) {
		return
	}
	asker.canvassedAt = p.now
	var owed, others []*heldBatch
	doubled := p.doubledBatchers()
	for _, h := range p.waitingSince(p.now.Add(-p.offerAge())) {
		if _, listed := slices.BinarySearch(m.fingerprints, fingerprint(m.stamp, h.Digest)); listed {
			continue
		}
		if !doubled.Has(h.Batcher) && p.hasClaim(h) {
			owed = append(owed, h)
		} else if fresh, all := freshBytes(h.charges); 2*fresh > all && len(others) < p.limits.blockBatches {
			others = append(others, h)
		}
	}
	for some := range slices.Chunk(slices.Concat(owed, others), maxRequests) {
		offer := message{kind: kindOffer, final: p.chain.final}
		for _, h := range some {
			if offer.digests = append(offer.digests, h.Digest); len(owed) > 0 {
				offer.claims, owed = append(offer.claims, h.claim), owed[1:]
			}
		}
		p.config.Peers.Send(from, offer.encode())
	}
}

// receiveOffer requests the offered batches that the proposer needs, unless it has just asked for them.
func (p *Pool) receiveOffer(from stake.Index, m message) {
	c := &p.canvass
	if !p.now.Before(c.endsAt) || len(c.offers[from]) >= MaxClaims*len(p.others)+p.limits.blockBatches {
		return
	}
	var needed []offered
	for index, digest := range m.digests {
		o := offered{digest, noClaim}
		if index < len(m.claims) && p.believes(from, digest, m.claims[index]) {
			o.claim = m.claims[index]
			c.owed[o] = true
		}
		if !p.has(digest) && p.noteOffered(from, o) && p.now.Sub(p.requests.of[digest].madeAt) >= minFetchWait {
			needed = append(needed, o)
		}
		_, isNoted := c.claims[digest]
		if holders, known := c.holders[digest]; known || isNoted || p.isBeingChecked(digest) {
			holders.Add(from)
			c.holders[digest] = holders
		}
	}
	p.requestOffered(from, m.final, needed)
}

// believes reports whether a relay could insist on a batch for the claim that it gives. It couldn't if the claim is void, or
// if it has given the same one for another batch, since it then holds a double.
func (p *Pool) believes(from stake.Index, digest chain.Hash, said claim) bool {
	if !p.mesh.Has(said.batcher) || said.number >= MaxClaims || p.chain.final < p.voidUntil[said.batcher] {
		return false
	}
	first, known := p.canvass.given[givenClaim{from, said}]
	if !known {
		p.canvass.given[givenClaim{from, said}] = digest
	}
	return !known || first == digest
}

// requestOffered asks a relay, whose final height is given, for those of its offers that are missing.
func (p *Pool) requestOffered(from stake.Index, final uint64, offers []offered) {
	claimed, unclaimed := message{kind: kindOffer, final: final}, message{kind: kindAnnouncement, final: final}
	claims := map[chain.Hash]claim{}
	for _, o := range offers {
		if o.claim == noClaim {
			unclaimed.digests = append(unclaimed.digests, o.digest)
		} else {
			claimed.digests, claims[o.digest] = append(claimed.digests, o.digest), o.claim
		}
	}
	lack := p.lacking(from, claimed, anyDigest)
	for _, digest := range lack {
		p.await(from, digest, claims[digest])
	}
	p.request(from, lack, false)
	p.requestListed(from, unclaimed, anyDigest)
}

// noteOffered records a missing batch, and reports whether to ask for it now. From all relays together, a proposer wants a
// block's worth of batches without a claim, and of each batcher's either all or a few doubles.
func (p *Pool) noteOffered(from stake.Index, o offered) (isNeeded bool) {
	c, digest, said := &p.canvass, o.digest, o.claim
	first, known := c.claims[digest]
	if said == noClaim && !known && c.asked[noClaim] >= p.limits.blockBatches {
		return false
	}
	c.offers[from] = append(c.offers[from], o)
	if known {
		if first != said { // One of the two lies, so no double excuses leaving it out.
			c.claims[digest] = noClaim
		}
		return !p.requests.of[digest].madeAt.IsZero()
	}
	if c.claims[digest] = said; said != noClaim && (c.asked[said] == 2 || c.doubles[said.batcher] == enoughDoubles) {
		return false
	}
	if c.asked[said]++; said != noClaim && c.asked[said] == 2 {
		c.doubles[said.batcher]++
	}
	return true
}

// AwaitsOffers reports whether the caller should put off Select, because relays have offered batches that are still
// being fetched. This delays a proposal only if its height opens too soon for the canvass to finish, as after a full
// block.
func (p *Pool) AwaitsOffers() bool { return len(p.canvass.offers) > 0 }

// askAgainForOffers requests each offered batch that is still missing from every relay that offered it, since the
// first that was asked may be withholding it. It skips the batchers of which it has a double. If all the others have
// arrived and been checked, the canvass ends.
func (p *Pool) askAgainForOffers() {
	p.canvass.askAgainAt = time.Time{}
	isComplete, doubled := true, p.doubledBatchers()
	for _, relay := range p.others {
		needed := slices.DeleteFunc(slices.Clone(p.canvass.offers[relay]), func(o offered) bool {
			said := p.canvass.claims[o.digest]
			return said != noClaim && doubled.Has(said.batcher)
		})
		for some := range slices.Chunk(needed, maxRequests) {
			p.requestOffered(relay, p.chain.final, some)
			isComplete = isComplete && !slices.ContainsFunc(some, func(o offered) bool { return p.isUnchecked(o.digest) })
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

// mayBeOwed reports whether a batch is offered, and truly has a claim that was given for it.
func (p *Pool) mayBeOwed(h *heldBatch) bool {
	return p.canvass.owed[offered{h.Digest, h.claim}] && p.isOffered(h.Digest) && p.hasClaim(h)
}

// endCanvass broadcasts the rare batches that the canvass brought in, and lets the proposal go ahead. Most relays lack
// those batches, and are about to be asked to check a candidate that names them. It sends the bytes of a sixteenth of
// a block at most, since a slow height has many proposers. The doubles go first, since the block may have no room for them all.
//
// A batch that relays with half of the relays' stake have offered is one that only the proposer had missed. After a
// mass return that is the whole backlog, and a slow height has a dozen proposers, which would each send it to everyone.
// Nor is a batch rare if it was here already and only waited for its check. It then waits at other relays too, and few offer it.
func (p *Pool) endCanvass() {
	var batches []*Batch
	var doubles []*heldBatch
	for _, double := range p.doubles() {
		doubles = append(doubles, double[:]...)
	}
	table, half, room := p.config.Network.Table, p.limits.relaysStake/2, p.limits.block/16
	rare := slices.DeleteFunc(p.held.pending(), func(h *heldBatch) bool {
		_, wasMissing := p.canvass.claims[h.Digest]
		holders := p.canvass.holders[h.Digest]
		return !wasMissing || !holders.Has(h.source) || table.Sum(holders) > half || slices.Contains(doubles, h)
	})
	for _, h := range slices.Concat(doubles, rare[:min(len(rare), maxRequests)]) {
		if h.Size <= room {
			batches, room = append(batches, h.Batch), room-h.Size
		}
	}
	if !p.isCongested() { // Otherwise most relays lack them only because they are still in the links.
		p.broadcast(batches, nil)
	}
	// Some of the offered batches may still wait for their check: see reject.
	p.canvass = canvass{holders: p.canvass.holders, owed: p.canvass.owed}
	p.config.Changed(p.now)
}
