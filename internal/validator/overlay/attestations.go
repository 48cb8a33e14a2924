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
	*station

	news  []Message
	until time.Time
}

// tellLeaves sends this relay's leaves a certificate or a validated block. An attestation is held back, unless it is the
// first news that its block is ratified.
func (h *heldBack) tellLeaves(news Message) {
	if certified, is := news.(*Certified); is && h.waits.SharesCores() && certified.Certificate.Kind.Attests() && certified.Certificate != h.core.Tip() {
		h.news, h.until = append(h.news, news), h.clock.After(h.waits.Quiet())
	} else {
		h.send(news, h.subscribers.list...)
	}
}

func (h *heldBack) sendHeldBack() {
	if len(h.news) > mostHeldBack || len(h.news) > 0 && h.clock.Due(h.until) {
		for _, news := range h.news {
			h.send(news, h.subscribers.list...)
		}
		h.news = nil
	}
}
