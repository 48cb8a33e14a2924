package mempool

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A batcher that sent every batch to every relay would send more, the more relays there are. So it splits the relays
// into about a dozen groups, each within one region, and sends a cut's batches in one signed bundle to a forwarder in
// each group. The forwarder passes the bundle on at once, without checking the instructions. That hop stays in the
// region, so it adds next to no time, and a region that fails takes only its own forwarders with it.
//
// Relays take turns as forwarders, a block at a time, so each relay sends about as much as it receives.
//
// No bundle is sent twice just in case a forwarder has failed. Instead, a forwarder that doesn't acknowledge is
// replaced at the next cut, by a relay that has just answered a ping. And with each bundle a forwarder lists the
// other batches that it has had lately. The groups are drawn afresh for each cut, so a relay that missed a batch soon
// hears of it from a neighbour that has it.
const (
	// fanout is about how many forwarders a batcher has.
	fanout = 12
	// minGroup is the smallest group that is worth a second hop. So up to 25 relays send each other batches directly.
	minGroup = 3
	// maxBundleSize bounds the batches in one bundle, and leaves room in a message for the rest.
	maxBundleSize = 3 * MaxSize / 2
	// smallCut is the size in bytes, about 40 transfers, up to which a cut may skip the forwarders: see
	// needsForwarders.
	smallCut = 4 << 10
	// maxRecent bounds the batches that a forwarder lists.
	maxRecent = 64
)

// Roster knows relays' regions and network keys.
type Roster interface {
	// Region is empty if it is not known.
	Region(relay stake.Index) string
	Sign(message []byte) []byte
	Verify(signer stake.Index, message, signature []byte) bool
}

// A region is some relays that are near each other, in the order in which they take turns as this batcher's forwarders.
type region struct {
	relays []stake.Index
	groups int
}

// groupSize is what groups come to, give or take a half.
func (p *Pool) groupSize() int { return (len(p.others) + fanout - 1) / fanout }

// drawRegions sorts the other relays by region, and shuffles each region. Regions that are too small for a group are
// merged into one. It returns nil if there are so few relays that batches are sent directly.
func (p *Pool) drawRegions() (regions []*region) {
	size := p.groupSize()
	if size < minGroup {
		return nil
	}
	named := map[string][]stake.Index{}
	for _, relay := range p.others {
		name := p.config.Roster.Region(relay)
		named[name] = append(named[name], relay)
	}
	var scattered []stake.Index
	add := func(relays []stake.Index) {
		p.shuffle(relays)
		regions = append(regions, &region{relays: relays, groups: max((len(relays)+size/2)/size, 1)})
	}
	for _, name := range slices.Sorted(maps.Keys(named)) {
		if 2*len(named[name]) < size {
			scattered = append(scattered, named[name]...)
		} else {
			add(named[name])
		}
	}
	if len(scattered) > 0 {
		add(scattered)
	}
	return regions
}

func (p *Pool) shuffle(relays []stake.Index) {
	p.random.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
}

// onDuty returns a region's present forwarders, and up to as many relays that are next in turn. Excused relays come
// last. If too few relays there seem usable, the fault may be this relay's own, so it takes the first in order,
// whatever their health.
func (p *Pool) onDuty(r *region) (forwarders, next []stake.Index) {
	var usable []stake.Index
	for _, excused := range []bool{false, true} {
		for _, relay := range r.relays {
			if len(usable) < 2*r.groups && p.isUsable(relay) && p.now.Before(p.excusedUntil[relay]) == excused {
				usable = append(usable, relay)
			}
		}
	}
	if len(usable) < r.groups {
		return r.relays[:r.groups], nil
	}
	return usable[:r.groups], usable[r.groups:]
}

// excuse puts a relay last in line to be a forwarder, for excuseTime. A relay that is coming back is short of time
// and of links. If it failed to forward, its whole group would have to fetch every batch from the largest relays.
func (p *Pool) excuse(relay stake.Index) {
	if p.excusedUntil == nil {
		p.excusedUntil = map[stake.Index]time.Time{}
	}
	p.excusedUntil[relay] = p.now.Add(excuseTime)
}

// changeForwarders moves each region on to the forwarders that are next in turn. It is called once for each block of
// transfers.
func (p *Pool) changeForwarders() {
	for _, r := range p.regions {
		forwarders, _ := p.onDuty(r)
		served := slices.Index(r.relays, forwarders[len(forwarders)-1]) + 1
		r.relays = slices.Concat(r.relays[served:], r.relays[:served])
	}
}

// needsForwarders reports whether a cut should go through forwarders. A small cut goes directly while at least a
// third of the relays are making batches. Forwarding would then save no packets, since each relay would pass on about
// as many for others as it saved, and a cut that is sent directly needs no announcement.
func (p *Pool) needsForwarders(batches []*Batch) bool {
	size := 0
	for _, batch := range batches {
		size += batch.Size
	}
	return len(p.regions) > 0 && (size > smallCut || 3*p.busyBatchers() < len(p.others))
}

// sendDirectly sends the batches to each relay, or only announces them if it has asked for that, or its tab is full.
func (p *Pool) sendDirectly(batches []*Batch, to []stake.Index) {
	withheld := map[stake.Index][]chain.Hash{}
	for _, batch := range batches {
		payload := batchPayload(batch.Signed())
		for _, relay := range to {
			if p.isStoppedBy(relay) || !p.sendOnTab(relay, payload, p.errandOf(passingOn, batch), batch) {
				withheld[relay] = append(withheld[relay], batch.Digest)
			}
		}
	}
	for _, relay := range to {
		p.announceTo(withheld[relay], []stake.Index{relay})
	}
}

func digestsOf(batches []*Batch) (digests []chain.Hash) {
	for _, batch := range batches {
		digests = append(digests, batch.Digest)
	}
	return digests
}

// broadcast sends a cut's batches to all the other relays. Those in first get them without a forwarder between. It
// reports whether it relied on forwarders.
func (p *Pool) broadcast(batches []*Batch, first []stake.Index) (forwarded bool) {
	direct, served := slices.Clone(first), stake.SetOf(first...)
	if !p.needsForwarders(batches) {
		p.sendDirectly(batches, slices.Concat(first, slices.DeleteFunc(slices.Clone(p.others), served.Has)))
		return false
	}
	for _, r := range p.regions {
		forwarders, _ := p.onDuty(r)
		direct = slices.DeleteFunc(direct, func(relay stake.Index) bool { return slices.Contains(forwarders, relay) })
	}
	p.sendDirectly(batches, direct)
	for len(batches) > 0 {
		count, size := 1, batches[0].Size
		for ; count < min(len(batches), maxBundled) && size+batches[count].Size <= maxBundleSize; count++ {
			size += batches[count].Size
		}
		signed := p.sign(batches[:count])
		for _, r := range p.regions {
			p.sendToRegion(r, signed, batches[:count], served)
		}
		batches = batches[count:]
	}
	return true
}

func (p *Pool) sendToRegion(r *region, signed bundle, batches []*Batch, served stake.Set) {
	forwarders, next := p.onDuty(r)
	rest := slices.DeleteFunc(slices.Clone(r.relays), func(relay stake.Index) bool { return served.Has(relay) || slices.Contains(forwarders, relay) })
	p.shuffle(rest)
	for i, forwarder := range forwarders {
		group := rest[i*len(rest)/len(forwarders) : (i+1)*len(rest)/len(forwarders)]
		signed.group = stake.SetOf(group...)
		payload, e := message{kind: kindBundle, stamp: p.stamp(), final: p.chain.final, bundle: signed}.encode(), p.errandOf(passingOn, batches...)
		switch isStopped := p.isStoppedBy(forwarder); {
		case !isStopped && p.sendOnTab(forwarder, payload, e, batches...):
			p.expectAnswer(forwarder)
		case isStopped || e != passingOn: // What a proposer can't pass on is better fetched through hubs.
			p.announceTo(digestsOf(batches), append(slices.Clip(group), forwarder))
		}
	}
	for _, relay := range next {
		if p.now.Sub(p.config.Health.HeardAt(relay)) > standbyPingInterval {
			p.config.Peers.Send(relay, message{kind: kindInventory, stamp: p.stamp(), final: p.chain.final}.encode())
			p.expectAnswer(relay)
		}
	}
}

// expectAnswer follows a message that is acknowledged at once, and so shows whether a relay is there.
func (p *Pool) expectAnswer(relay stake.Index) {
	p.config.Health.Expect(relay, p.now.Add(p.config.Health.Patience(relay)))
}

func (p *Pool) sign(batches []*Batch) bundle {
	b := bundle{batcher: p.config.Self, height: p.chain.final}
	for _, batch := range batches {
		b.batches = append(b.batches, batch.Signed())
	}
	b.signature = p.config.Roster.Sign(p.statement(b.height, batches))
	return b
}

// statement returns the bytes that a batcher signs for a bundle. Receivers charge a bundle's batches to the batcher,
// and ban it for a bad batch, so a forwarder must not be able to forge a bundle.
func (p *Pool) statement(height uint64, batches []*Batch) []byte {
	out := binary.BigEndian.AppendUint64(append([]byte("tidewater/bundle\x00"), p.config.Network.ID[:]...), height)
	for _, batch := range batches {
		out = append(out, batch.Digest[:]...)
	}
	return out
}

// receiveBundle takes a bundle from its batcher, to be passed on, or from a forwarder.
func (p *Pool) receiveBundle(from stake.Index, m message) {
	b := m.bundle
	if from == b.batcher {
		p.config.Peers.Send(from, message{kind: kindAcknowledgement, stamp: m.stamp, final: p.chain.final}.encode())
	}
	if !p.takeBundle(from, b) {
		return
	}
	p.startChecks()
	p.requestListed(from, m, func(digest chain.Hash) bool { return p.requests.of[digest].madeAt.IsZero() })
}

// takeBundle reports whether a bundle is genuine, and within its batcher's lane or trusted. A forwarder passes on only such
// a bundle, and only if most of it is batches that it has taken, and has not passed on before. So a batcher can't get a
// forwarder left unread with copies.
func (p *Pool) takeBundle(from stake.Index, b bundle) bool {
	batches, load, smallest, own := p.decodeBundle(from, b), 0, MaxSize, quota{source: b.batcher}
	for _, batch := range batches {
		load, smallest = load+batch.Load, min(smallest, batch.Load)
	}
	for _, data := range b.batches[len(batches):] {
		load += junkLoad(data)
	}
	if len(batches) < len(b.batches) || !p.isGenuine(b, batches) {
		batches = nil
	}
	isTrusted := slices.ContainsFunc(batches, func(batch *Batch) bool { return p.trusts(own, batch) })
	if !isTrusted && from == b.batcher && p.refuses(own, smallest) {
		p.noteVain(from, load)
		p.exceed(from, load)
		return false
	}
	if len(batches) == 0 || !isTrusted && !p.lane(own).takes(smallest) {
		p.noteVain(from, load)
		return false
	}
	for _, batch := range batches {
		if from == b.batcher {
			p.chargeUnasked(from, batch, p.receiveStraight(from, batch))
		} else if p.receiveBatch(b.batcher, batch) != taken {
			p.noteVain(from, batch.Load)
		}
	}
	if from == b.batcher && p.markForwarded(from, batches) {
		p.passOn(b, batches)
	}
	return true
}

// markForwarded records that a relay has asked for these batches to be passed on, and reports whether they are mostly new.
// Anyone can put a batch in a bundle, and be quicker than its batcher. So a batch is new once from its batcher, and once from
// all others.
func (p *Pool) markForwarded(from stake.Index, batches []*Batch) (areNew bool) {
	added, all := 0.0, 0.0
	for _, batch := range batches {
		all += laneCost(batch.Size)
		h := p.held.byDigest[batch.Digest]
		if h == nil {
			continue
		}
		mark := &h.forwardedForOther
		if from == batch.Batcher {
			mark = &h.forwarded
		}
		if !*mark {
			*mark, added = true, added+laneCost(batch.Size)
		}
	}
	return 2*added > all
}

// decodeBundle returns a bundle's batches, up to the first that is malformed.
func (p *Pool) decodeBundle(from stake.Index, b bundle) (batches []*Batch) {
	for _, data := range b.batches {
		batch := p.decode(from, data)
		if batch == nil {
			break
		}
		batches = append(batches, batch)
	}
	return batches
}

// isGenuine reports whether a bundle is recent, and signed by another relay that is not banned. Nobody is banned for
// a wrong signature, since the sender may know of a key that this relay doesn't yet. An old bundle is refused because
// its batches may have become final and been forgotten, and would then count against their batcher again.
func (p *Pool) isGenuine(b bundle, batches []*Batch) bool {
	return p.mesh.Has(b.batcher) && b.batcher != p.config.Self && p.config.Health.State(b.batcher, p.now) != health.Banned &&
		p.isRecent(b.height) && p.config.Roster.Verify(b.batcher, p.statement(b.height, batches), b.signature)
}

// passOn sends a bundle to the group that its batcher named. The bytes count against the batcher's rate limits, as if
// the batcher had requested them.
func (p *Pool) passOn(b bundle, batches []*Batch) {
	group := slices.DeleteFunc(slices.Collect(b.group.All()), func(relay stake.Index) bool { return !p.mesh.Has(relay) || relay == p.config.Self })
	b.group = nil
	payload := message{kind: kindBundle, final: p.chain.final, digests: p.recent(), bundle: b}.encode()
	for _, relay := range group[:min(len(group), 2*p.groupSize())] {
		if r := p.requester(b.batcher); r.forwarding.AllowN(p.now, len(payload)) {
			p.sendFor(r, parcel{to: relay, kind: kindBundle, batches: batches, payload: payload, size: len(payload)})
		}
	}
}

// recent returns the newest of the batches that should have reached every relay by now.
func (p *Pool) recent() (digests []chain.Hash) {
	for _, h := range slices.Backward(p.held.inOrder) {
		age := p.now.Sub(h.since)
		if age > forwardTime+recentTime || len(digests) == maxRecent {
			break
		}
		if age >= forwardTime && h.stage == pending && h.owner != nobody && !p.lane(h.quota()).isWasteful() {
			digests = append(digests, h.Digest)
		}
	}
	return digests
}
