package mempool

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A relay refuses a candidate that leaves out batches which the relay holds (censorship.go), so it matters who holds
// what. An attacker could cheat on that in two ways. Each has a defence whose messages pass through no third relay.
//
// Faulty forwarders could keep an honest batch from a few relays, which would then accept a censor's block. So a
// batcher itself announces its waiting batches to every relay, a fixed time after their first instruction came.
//
// A faulty batcher could show a batch to only a few relays, which would then refuse an honest proposer's block. So
// just before its turn a proposer canvasses every relay: the proposer lists the batches that it has, and each relay
// offers the other batches that it holds: see canvass.go.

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
	p.announceTo(digests, p.others)
	p.planAnnouncement()
}

func (p *Pool) announceTo(digests []chain.Hash, relays []stake.Index) {
	for some := range slices.Chunk(digests, maxRequests) {
		p.tell(message{kind: kindAnnouncement, digests: some}, relays)
	}
}

func (p *Pool) tell(m message, relays []stake.Index) {
	m.final = p.chain.final
	payload := m.encode()
	for _, relay := range relays {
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
