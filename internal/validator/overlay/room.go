package overlay

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/entitlement"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/nonces"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/quota"
)

// Two rules bound what peers can make a validator take in. A relay serves only the leaves that are
// entitled to it, and a few guests. And every peer has a quota, beyond which its link goes unread, and is in the end closed.

// Each quota is well above what an honest peer sends in the long run. AtOnce has room for all that can pile up in a
// link during a partition, which breaks the link after 15 s.
var (
	relayQuota = quota.Quota{AtOnce: 768, PerHeight: 24, PerTimeout: 12}
	leafQuota  = quota.Quota{AtOnce: 384, PerHeight: 8, PerTimeout: 12}
	// strangerQuota is for a leaf that has no right to be served here. An honest one soon goes elsewhere, but it may bring a quarter of a megabyte of handovers.
	strangerQuota = quota.Quota{AtOnce: 96, PerTimeout: 0.3}
	// strayQuota is for a stranger's votes, which count for nothing. An honest one greets with up to 32 in a stall, and is then turned away.
	strayQuota = quota.Quota{AtOnce: 36, PerTimeout: 0.3}
)

// Charge counts a message of so many bytes that Receive has just taken, and returns how long its sender's link should go unread.
func (r *Router) Charge(from stake.Index, size int) time.Duration {
	allowed := strangerQuota
	if r.core.IsRelay(from) {
		allowed = relayQuota
	} else if r.relay != nil && (r.subscribers.has(from) || r.relay.room.mayInsist(from)) {
		allowed = leafQuota
	}
	return r.quotas.Charge(from, size, allowed, r.moment())
}

// Judge says what to do about a peer whose link is to go unread.
func (r *Router) Judge(from stake.Index) quota.Verdict { return r.quotas.Judge(from) }

// moment has the configured timeout, since the one that this validator goes by may have stretched further than the peer's.
func (s *station) moment() quota.Moment {
	return quota.Moment{Now: s.clock.Now, Height: s.core.Attempt().Height, Timeout: s.network().Parameters.IterationTimeout.Duration()}
}

// A room chooses which leaves a relay serves.
type room struct {
	*station
	tallies *tallies
	nonces  *nonces.Book

	// turnedAway are the leaves that it had no room for and has not called back. recallAt is when it may next call some.
	turnedAway []stake.Index
	recallAt   time.Time
	strays     quota.Buckets
	// greetedAt is when each leaf that is not served last sent a Sync.
	greetedAt map[stake.Index]time.Time
}

// ignore takes a message from a leaf that is not served. A stranger that keeps voting here is banned. To leave its link unread
// would not do: the kernel still takes a minute's worth of votes, and 400 faulty leaves can send each relay 2,000 a second.
// A vote under other tables doesn't count, since one of the two may not know who the relays are. Nor does an old one, or
// any while the height is overdue: an honest leaf that is stuck brings the same votes to every relay that it tries.
//
// But it brings them with a greeting. One that votes without is hung up on, overdue or not. That accuses it of nothing,
// and tells an honest one that it is not served. A faulty one must then wait among the guests for another handshake.
func (r *room) ignore(leaf stake.Index, message Message) {
	if !r.core.IsValidator(leaf) {
		return
	}
	if _, greets := message.(*Sync); greets {
		r.greetedAt[leaf] = r.clock.Now
	}
	votes, areVotes := message.(*Votes)
	if !areVotes || !r.isTimely(votes.Statement) || votes.Statement.Electorate != r.network().Electorate {
		return
	}
	isUninvited := r.clock.Now.Sub(r.greetedAt[leaf]) > r.waits.KeepAlive()
	switch keepsVoting := r.resends.count == 0 && r.strays.Charge(leaf, 0, strayQuota, r.moment()) > 0; {
	case !keepsVoting && !isUninvited || r.mayInsist(leaf):
	case keepsVoting:
		r.ban(leaf, "it keeps voting at a relay that does not serve it")
	default:
		r.effects.HangUps = append(r.effects.HangUps, leaf)
	}
}

// mayInsist reports whether a leaf is entitled to this relay, and so could insist on being served even if the relay
// is full. Such a leaf gets leafQuota even if it has been turned away, since it may not have heard the refusal.
func (r *room) mayInsist(leaf stake.Index) bool {
	return r.core.IsValidator(leaf) && r.isEntitled(r.core.Latest(), leaf)
}

// isEntitled reports whether a leaf is entitled to this relay in a table.
func (r *room) isEntitled(network *chain.Network, leaf stake.Index) bool {
	return entitlement.TermsFor(network, leaf).Entitle(r.self, func() entitlement.Draw { return r.config.DrawWith(leaf) })
}

// admit serves a leaf from now on, if the leaf is entitled to this relay or there is room for a guest. If a change
// ends the leaf's entitlement, it is still served until it has moved on. Another relay is served too if it takes
// itself for a leaf, since it has yet to hear of the change that promotes it.
func (r *room) admit(leaf stake.Index) {
	if served := &r.subscribers; !served.has(leaf) {
		served.add(leaf, r.core.IsRelay(leaf) || r.isEntitled(r.core.Latest(), leaf) || r.isEntitled(r.network(), leaf))
	}
}

// noteRole keeps track of which peers this relay serves as leaves. A leaf that a change makes a relay goes on acting
// as a leaf until it has heard of the change, so its Sync says which role it is in.
func (r *room) noteRole(peer stake.Index, message Message) {
	sync, isSync := message.(*Sync)
	switch {
	case !r.core.IsValidator(peer):
	case !r.core.IsRelay(peer) || isSync && sync.Leaf:
		if r.hasRoomFor(peer) || isSync && sync.Insists {
			r.admit(peer)
		} else if isSync && !sync.Reply {
			r.turnAway(peer)
		}
	case isSync:
		r.unsubscribe(peer)
	}
}

func (r *room) unsubscribe(leaf stake.Index) {
	if r.subscribers.has(leaf) {
		r.subscribers.remove(leaf)
		r.nonces.Remove(leaf)
	}
}

func (r *room) expireSubscribers() {
	for _, leaf := range r.subscribers.list {
		lasts := r.waits.Subscription()
		if r.subscribers.shares[leaf] == shareRest {
			lasts += 2 * r.waits.Resting()
		}
		if r.clock.Now.Sub(r.health.HeardAt(leaf)) > lasts {
			r.unsubscribe(leaf)
		}
	}
}
