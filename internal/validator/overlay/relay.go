package overlay

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// keptHeights is how far below the open height votes still count, if only in the roll call.
const keptHeights = 3

// relay is the state of a validator that carries others' messages.
//
// Votes go from a leaf to its uplinks, which check them and pass them on in
// bundles to the height's collectors. A collector adds them up and sends the
// certificate to every relay, and each relay tells its leaves. So collectors can
// change with every block of transfers, and no leaf has to know who they are.
type relay struct {
	// subscribers is replaced, never modified, since envelopes share it.
	subscribers []stake.Index
	served      stake.Set
	// height is the one that the rest was last cleared for.
	height uint64
	// shown are the height's candidates that have gone to the leaves.
	shown []*Candidate

	tallies     []*tally
	byStatement map[chain.Statement]*tally
	// touched lists the tallies that each peer has contributed to, oldest first.
	touched map[stake.Index][]*tally
	// latest is the newest vote that each peer sent as its own, to remind it of after a restart.
	latest map[stake.Index]chain.Vote
	// wideThrough is the height up to which votes also go to the fallback collectors, since the first ones
	// have failed.
	wideThrough uint64

	// restUntil is when leaves' signatures may next be checked.
	restUntil time.Time

	accused     stake.Set
	accusations int // at this height
	rollCall
	nonces
}

func newRelay() *relay {
	return &relay{
		byStatement: map[chain.Statement]*tally{}, touched: map[stake.Index][]*tally{}, latest: map[stake.Index]chain.Vote{},
		rollCall: rollCall{checkIns: map[stake.Index]uint64{}, rolledAt: map[stake.Index]time.Time{}},
		nonces:   nonces{waiting: map[stake.Index]chain.Nonce{}, readmittedAt: map[stake.Index]uint64{}, digests: map[stake.Index]Nonces{}},
	}
}

// forgetOldHeights drops what can't matter any more.
func (r *Router) forgetOldHeights() {
	s, height := r.relay, r.core.Attempt().Height
	if s.height == height {
		return
	}
	s.height, s.accusations = height, 0
	s.shown = slices.DeleteFunc(s.shown, func(candidate *Candidate) bool { return candidate.Block.Height < height })
	s.dropTallies(func(t *tally) bool { return t.statement.Height+keptHeights < height })
	r.expireSubscribers()
}

// noteRole reports whether a peer is a leaf that is new here. One that a change makes
// a relay stays a leaf until it has the ledger, and its Sync says which it is.
func (r *Router) noteRole(peer stake.Index, message Message) (newcomer bool) {
	sync, isSync := message.(*Sync)
	switch {
	case !r.core.IsValidator(peer):
	case !r.core.IsRelay(peer) || isSync && sync.Leaf:
		return r.relay.subscribe(peer)
	case isSync:
		r.relay.unsubscribe(peer)
	}
	return false
}

// subscribe reports whether the leaf is new here.
func (s *relay) subscribe(leaf stake.Index) (added bool) {
	if s.served.Has(leaf) {
		return false
	}
	s.served.Add(leaf)
	s.subscribers = append(slices.Clip(s.subscribers), leaf)
	return true
}

func (s *relay) unsubscribe(leaf stake.Index) {
	if s.served.Has(leaf) {
		s.subscribers = slices.DeleteFunc(slices.Clone(s.subscribers), func(other stake.Index) bool { return other == leaf })
		s.served = stake.SetOf(s.subscribers...)
		delete(s.waiting, leaf)
	}
}

func (r *Router) expireSubscribers() {
	for _, leaf := range r.relay.subscribers {
		if r.clock.Now.Sub(r.health.HeardAt(leaf)) > r.subscriptionTime() {
			r.relay.unsubscribe(leaf)
		}
	}
}

// largestFirst orders validators by falling stake, which is how much a quorum needs them.
func (r *Router) largestFirst(a, b stake.Index) int {
	return cmp.Or(cmp.Compare(r.network().Table.Of(b), r.network().Table.Of(a)), cmp.Compare(a, b))
}

// showCommittee sends a candidate's outline to the leaves that have seats.
func (r *Router) showCommittee(candidate *consensus.Candidate) {
	block := candidate.Block
	outline := &Candidate{Candidate: consensus.Candidate{Block: block.Outline(), Signature: candidate.Signature}}
	r.relay.shown = appendBounded(r.relay.shown, int(2*r.network().Parameters.ParallelIterations), outline)
	committee := r.network().Committee(block.Height, block.Iteration)
	r.send(outline, slices.DeleteFunc(slices.Clone(r.relay.subscribers), func(leaf stake.Index) bool { return committee.Of(leaf) == 0 })...)
}

// welcome shows a new subscriber the candidates that it has seats for. It may have
// lost every other uplink, and their committees may be waiting for it.
func (r *Router) welcome(leaf stake.Index) {
	for _, candidate := range r.relay.shown {
		block := candidate.Block
		if r.awaitsCertificate(block.Statement(chain.Validate)) && r.network().Committee(block.Height, block.Iteration).Of(leaf) > 0 {
			r.send(candidate, leaf)
		}
	}
}

// collectors returns whom to send a statement's votes to. It takes relays from the start of its height's
// order until enough of them are thought present, and keeps the absent ones too. So even relays that
// disagree about who is present all send to the first one that is alive.
func (r *Router) collectors(statement chain.Statement) []stake.Index {
	network := r.electorateOf(statement)
	order, count := network.Collectors(statement.Height), 0
	for present := uint32(0); count < len(order) && present < network.Parameters.Collectors; count++ {
		if !r.isAbsent(order[count]) {
			present++
		}
	}
	if statement.Height > r.relay.wideThrough {
		return order[:count]
	}
	return withFallback(network, order[:count])
}

// electorateOf is only for choosing peers, so any table will do for a statement of one that is not active.
func (r *Router) electorateOf(statement chain.Statement) *chain.Network {
	if network, active := r.core.Active(statement.Electorate); active {
		return network
	}
	return r.network()
}

// allCollectors is for a stall.
func (r *Router) allCollectors(statement chain.Statement) []stake.Index {
	return withFallback(r.electorateOf(statement), r.collectors(statement))
}

// withFallback adds the fallback collectors, which no fault short of a third of stake
// can silence. One step always suffices, so a stall's traffic stays flat.
func withFallback(network *chain.Network, collectors []stake.Index) []stake.Index {
	wide := slices.Clone(collectors)
	for _, relay := range network.FallbackCollectors() {
		if !slices.Contains(collectors, relay) {
			wide = append(wide, relay)
		}
	}
	return wide
}

// passOn tells others of a certificate that was news. A collector tells every relay even if it didn't
// make the certificate itself. Otherwise a faulty collector could silence the honest ones by sending
// it to them alone. A committee's certificate is left to announce.
func (r *Router) passOn(certificate *chain.Certificate, spread bool) {
	if certificate.Kind == chain.Validate {
		return
	}
	if spread || slices.Contains(r.collectors(certificate.Statement), r.self) {
		r.broadcast(&Certified{Certificate: certificate})
	}
	if certificate.Kind != chain.Execute || !chain.IsClosing(certificate.Height) { // A closing block carries its own.
		r.send(&Certified{Certificate: certificate}, r.relay.subscribers...)
	}
}

// announce passes on a validated block. A relay that is no collector also sends the committee's
// certificate to the collectors. Otherwise an attacker could show it to only a few relays, which would
// then be the only ones to ratify the block.
func (r *Router) announce(block *chain.Block) {
	if certificate := block.Validation; certificate.Kind == chain.Validate {
		collectors, t := r.collectors(certificate.Statement), r.relay.byStatement[certificate.Statement]
		if slices.Contains(collectors, r.self) || t != nil && t.certified {
			r.broadcast(&Certified{Certificate: certificate})
		} else {
			r.send(&Certified{Certificate: certificate}, collectors...)
		}
	}
	r.send(&Validated{block.Outline()}, r.relay.subscribers...)
}

// sendBlock sends a relay the whole of a block, and a leaf its outline.
func (r *Router) sendBlock(block *chain.Block, to stake.Index) {
	if !r.core.IsRelay(to) {
		block = block.Outline()
	}
	r.send(&Validated{block}, to)
}
