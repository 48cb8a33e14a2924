package overlay

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/entitlement"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/quota"
)

// Two rules bound what peers can make a validator take in. A relay serves only the leaves that are
// entitled to it, and a few guests. And every peer has a quota, beyond which its link goes unread.

// maxGuests is how many leaves a relay serves that are not entitled to it. These places are for the rare leaf whose
// own relays are all down, since with just under a third of stake away a quorum may need that leaf too. Faulty leaves
// can take all the places. But against attackers the promise holds only while 70% of stake is honest and connected,
// and a quorum can then do without such a leaf.
const maxGuests = 4

// Each quota is well above what an honest peer sends in the long run. AtOnce has room for all that can pile up in a
// link during a partition, which breaks the link after 15 s.
var (
	relayQuota = quota.Quota{AtOnce: 768, PerHeight: 24, PerTimeout: 12}
	leafQuota  = quota.Quota{AtOnce: 384, PerHeight: 8, PerTimeout: 12}
	// strangerQuota is for a leaf that has no right to be served here. An honest one soon goes elsewhere, but it may bring a quarter of a megabyte of handovers.
	strangerQuota = quota.Quota{AtOnce: 96, PerTimeout: 0.3}
)

// Charge counts a message of so many bytes that Receive has just taken, and returns how long its sender's link should go unread.
func (r *Router) Charge(from stake.Index, size int) time.Duration {
	allowed := strangerQuota
	if r.core.IsRelay(from) {
		allowed = relayQuota
	} else if r.relay != nil && (r.relay.served.Has(from) || r.mayInsist(from)) {
		allowed = leafQuota
	}
	// The timeout that this validator goes by may have stretched further than the peer's.
	timeout := r.network().Parameters.IterationTimeout.Duration()
	return r.quotas.Charge(from, size, allowed, quota.Moment{Now: r.clock.Now, Height: r.core.Attempt().Height, Timeout: timeout})
}

// mayInsist reports whether a leaf is entitled to this relay, and so could insist on being served even if the relay
// is full. Such a leaf gets leafQuota even if it has been turned away, since it may not have heard the refusal.
func (r *Router) mayInsist(leaf stake.Index) bool {
	return r.core.IsValidator(leaf) && r.isEntitled(r.core.Latest(), r.self, leaf)
}

// isEntitled reports whether a leaf is entitled to a relay in a table. This validator is one of the two, and peer is the other.
// A leaf gets twice as many relays as it ever has uplinks, since half of them may be faulty or down.
func (r *Router) isEntitled(network *chain.Network, relay, peer stake.Index) bool {
	leaf := peer
	if peer == relay {
		leaf = r.self
	}
	return termsOf(network, leaf).Entitle(relay, func() entitlement.Draw { return r.drawWith(peer) })
}

func termsOf(network *chain.Network, leaf stake.Index) entitlement.Terms {
	return entitlement.Terms{Duties: network.Duties(), Relays: len(network.Relays()), Each: 2 * (network.UplinksOf(leaf) + spareUplinks)}
}

// admit serves a leaf from now on, if the leaf is entitled to this relay or there is room for a guest. If a change
// ends the leaf's entitlement, it is still served until it has moved on. Another relay is served too if it takes
// itself for a leaf, since it has yet to hear of the change that promotes it.
func (r *Router) admit(leaf stake.Index) {
	s := r.relay
	switch {
	case s.served.Has(leaf):
		return
	case r.core.IsRelay(leaf) || r.isEntitled(r.core.Latest(), r.self, leaf) || r.isEntitled(r.network(), r.self, leaf):
	case len(s.guests) < maxGuests:
		s.guests = append(s.guests, leaf)
	default:
		return
	}
	s.served.Add(leaf)
	s.subscribers = append(slices.Clip(s.subscribers), leaf)
}
