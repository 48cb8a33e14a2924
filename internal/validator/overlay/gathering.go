package overlay

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/nonces"
)

// Nobody knows who will win a ticket, so every relay must have the digests of nonces. When many validators return, nearly
// every relay has a digest, and sending each to all would take a packet for each pair of relays. So a relay sends its digest
// to the sequential proposers and to a few gatherers, and each gatherer sends all relays what it has, in a few bundles.
//
// A gatherer is not trusted. If all fail, and three blocks in a row leave a digest out, it goes to every relay.

const (
	gatherers = 4
	// Up to fewRelays, the bundles would take as many packets as they save.
	fewRelays = 16
)

// gathering passes digests of nonces on, and keeps those that others have.
type gathering struct {
	*station

	gathered nonces.Gathered
	// heights has the last height for which each relay's digest was taken, so that none can fill the bundles.
	heights map[stake.Index]uint64
	unsent  []*Digests
	// sendAt is when those go. sent counts the bundles at the height sentFor, each of which doubles the wait for the next.
	sendAt  time.Time
	sent    int
	sentFor uint64
}

// gatherersOf returns those of a height of transfers, or nobody if digests go straight to every relay.
func (g *gathering) gatherersOf(height uint64) []stake.Index {
	network := g.network()
	if order := network.Collectors(height); len(order) > fewRelays && rule.DigestsAreGathered.HoldsIn(network.Version) {
		return order[:gatherers]
	}
	return nil
}

// mayGather looks at the height first, since a made-up one would cost a draw.
func (g *gathering) mayGather(relay stake.Index, height uint64) bool {
	open := g.core.Attempt().Height
	return !chain.IsClosing(height) && height+2 >= open && height <= open+2 && slices.Contains(g.gatherersOf(height), relay)
}

// gather takes a relay's digest, or this one's own.
func (g *gathering) gather(from stake.Index, sent nonces.Digest) {
	if sent.OfObserver || sent.Height <= g.heights[from] || !g.mayGather(g.self, sent.Height) {
		return
	}
	if sent.Height > g.sentFor {
		g.sent, g.sentFor = 0, sent.Height
	}
	if g.heights[from] = sent.Height; len(g.unsent) == 0 {
		g.sendAt = g.clock.After(g.waits.Gathering(g.sent))
	}
	place := slices.IndexFunc(g.unsent, func(bundle *Digests) bool {
		return bundle.Height == sent.Height && len(bundle.List) < chain.MaxBlockNonces
	})
	if place < 0 {
		place, g.unsent = len(g.unsent), append(g.unsent, &Digests{Height: sent.Height})
	}
	g.unsent[place].List = append(g.unsent[place].List, sent.Digest)
}

func (g *gathering) passOn() {
	g.gathered.Forget(g.core.Attempt().Height)
	if len(g.unsent) == 0 || !g.clock.Due(g.sendAt) {
		return
	}
	for _, bundle := range g.unsent {
		g.broadcast(bundle)
	}
	g.unsent, g.sent = nil, g.sent+1
}

func (g *gathering) receiveDigests(from stake.Index, bundle *Digests) {
	if g.mayGather(from, bundle.Height) {
		g.gathered.Add(bundle.Height, from, bundle.List, len(g.core.Relays()))
	}
}

// fill adds what has been gathered for the open height to the digests that this relay was sent itself.
func (g *gathering) fill(digests []chain.Hash) []chain.Hash {
	return g.gathered.Fill(digests, g.core.Attempt().Height, min(2*len(g.network().Relays()), chain.MaxBlockNonces))
}
