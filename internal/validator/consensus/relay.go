package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// subscriptionIntervals is how many block intervals a silent leaf is served.
const subscriptionIntervals = 5

// relay is the state of a validator that carries others' messages.
//
// Votes go from a leaf to its uplinks, which check them and pass them on in
// bundles to the height's collectors. A collector adds them up and sends the
// certificate to every relay, and each relay tells its leaves. So no validator
// has more connections than there are relays, and collectors can change with
// every height. None of them is trusted: whatever they carry is signed.
type relay struct {
	// subscribers is replaced, never modified, since envelopes share it.
	subscribers []stake.Index
	heardAt     map[stake.Index]time.Time
	// previewAt is the height whose previews each subscriber has asked for.
	previewAt map[stake.Index]uint64

	tallies     []*tally
	byStatement map[chain.Statement]*tally
	// touched lists the tallies that each peer has contributed to, oldest first.
	touched map[stake.Index][]*tally
	// latest is the newest vote that each peer sent as its own, to remind it of after a restart.
	latest map[stake.Index]chain.Vote
	// wideThrough is the height at which the first collectors last failed.
	wideThrough uint64

	accused     stake.Set
	accusations int // at this height
	rollCall
}

func newRelay() *relay {
	return &relay{
		heardAt: map[stake.Index]time.Time{}, previewAt: map[stake.Index]uint64{}, byStatement: map[chain.Statement]*tally{},
		touched: map[stake.Index][]*tally{}, latest: map[stake.Index]chain.Vote{},
		rollCall: rollCall{checkIns: map[CheckIn]bool{}, unreachable: map[stake.Index]uint64{}},
	}
}

// enter forgets what can't matter at a new height.
func (r *relay) enter(height uint64) {
	r.dropTallies(func(t *tally) bool { return t.statement.Height+2 < height })
	maps.DeleteFunc(r.checkIns, func(checkIn CheckIn, _ bool) bool { return checkIn.Height < height })
	r.accusations = 0
}

func (r *relay) serves(leaf stake.Index) bool {
	_, subscribed := r.heardAt[leaf]
	return subscribed
}

func (r *relay) subscribe(leaf stake.Index, now time.Time) {
	if !r.serves(leaf) {
		r.subscribers = append(slices.Clip(r.subscribers), leaf)
	}
	r.heardAt[leaf] = now
}

func (r *relay) unsubscribe(leaf stake.Index) {
	if r.serves(leaf) {
		delete(r.heardAt, leaf)
		delete(r.previewAt, leaf)
		r.subscribers = slices.DeleteFunc(slices.Clone(r.subscribers), func(other stake.Index) bool { return other == leaf })
	}
}

// welcome shows a new subscriber the candidates that it has seats for. It may have
// lost every other uplink, and their committees may be waiting for it.
func (c *Core) welcome(leaf stake.Index) {
	for _, candidate := range c.height.candidates {
		if c.network.Committee(candidate.Height, candidate.Iteration).Of(leaf) > 0 && c.awaitsCertificate(candidate.Statement(chain.Validate)) {
			c.send(&Candidate{Block: candidate.Block, Signature: candidate.signature.Signature}, leaf)
		}
	}
}

func (c *Core) expireSubscribers() {
	for _, leaf := range c.relay.subscribers {
		if c.now.Sub(c.relay.heardAt[leaf]) > subscriptionIntervals*max(c.pace.interval, c.pace.resendInterval()) {
			c.relay.unsubscribe(leaf)
		}
	}
}

// collectors returns whom to send a height's votes to: the start of its order, up
// to enough that are thought present. Relays may disagree about who is, and still
// share the first that is alive.
func (c *Core) collectors(height uint64) []stake.Index {
	order, count := c.network.Collectors(height), 0
	for present := uint32(0); count < len(order) && present < c.network.Parameters.Collectors; count++ {
		if !c.isAbsent(order[count]) {
			present++
		}
	}
	if height > c.relay.wideThrough {
		return order[:count]
	}
	return c.widen(order[:count])
}

// widen adds the backstop, which no fault short of a third of stake can silence.
// One step always suffices, so a stall's traffic stays flat.
func (c *Core) widen(collectors []stake.Index) []stake.Index {
	wide := slices.Clone(collectors)
	for _, relay := range c.network.Backstop() {
		if !slices.Contains(collectors, relay) {
			wide = append(wide, relay)
		}
	}
	return wide
}

// passOn tells the other relays of a certificate, if that falls to us. It does
// to every collector, however it learnt, or a faulty one could keep the others
// quiet by telling them first. Everyone else echoes warrants to the collectors:
// one shown to only a few would have them ratify alone, and block the seal.
func (c *Core) passOn(certificate *chain.Certificate, spread bool) {
	collectors := c.collectors(certificate.Height)
	switch {
	case spread || slices.Contains(collectors, c.self):
		c.broadcast(&Certified{Certificate: certificate})
	case !certificate.Kind.ShowsRatified():
		c.send(&Certified{Certificate: certificate, Spread: true}, collectors...)
	}
}

// announce passes on the validated blocks that are worth ratifying, so that a
// dozen parallel iterations don't make a dozen broadcasts.
func (c *Core) announce() {
	h := c.height
	if c.relay == nil {
		return
	}
	for _, offer := range h.validated {
		if offer.announced || offer.Warrant.Kind != chain.Validate || offer.Parent != c.forest.tipHash() || !c.mayClimb(h.announced, offer.Iteration) {
			continue
		}
		offer.announced = true
		c.climb(&h.announced, offer.Iteration)
		c.passOn(offer.Warrant, offer.spread)
		c.send(c.forLeaves(offer), c.relay.subscribers...)
	}
}
