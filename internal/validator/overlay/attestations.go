package overlay

import "time"

// Leaves often share their machines with relays, and no receipt waits for a leaf to learn that a block is attested or
// sealed. But fifteen leaves that verify such a certificate and save a final block take a small machine for a tenth of a
// second, just when the last round of votes or the receipts need it. So a relay that shares its cores tells its leaves
// only once those are over.

// mostHeldBack is how many attestations a pair of heights can have. If there are more, the chain has no quiet moments.
const mostHeldBack = 3

// heldBack are the certificates of Attest and Seal that a relay has yet to send its leaves.
type heldBack struct {
	news  []Message
	until time.Time
}

// tellLeaves sends this relay's leaves a certificate or a validated block. An attestation is held back, unless it is the
// first news that its block is ratified.
func (r *Router) tellLeaves(news Message) {
	held := &r.relay.heldBack
	if certified, is := news.(*Certified); is && r.waits.SharesCores() && certified.Certificate.Kind.Attests() && certified.Certificate != r.core.Tip() {
		held.news, held.until = append(held.news, news), r.clock.After(r.waits.Quiet())
	} else {
		r.send(news, r.relay.subscribers.list...)
	}
}

func (r *Router) sendHeldBack() {
	if held := &r.relay.heldBack; len(held.news) > mostHeldBack || len(held.news) > 0 && r.clock.Due(held.until) {
		for _, news := range held.news {
			r.send(news, r.relay.subscribers.list...)
		}
		held.news = nil
	}
}
