package overlay

import (
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// hints implements consensus.Hints. A leaf's core calls only Preselected, HasLead, FirstTurn and HasLinkTo.
type hints struct{ *Router }

func (h hints) Preselected() bool { return h.relay == nil }

func (h hints) HasLead() bool { return h.leaf != nil && h.uplinks.HasLead() }

func (h hints) SkipProposer(height uint64, iteration uint32) bool {
	return h.relay.checkIns.skipsProposer(height, iteration)
}

func (h hints) FirstTurn(height uint64) (deputy uint8) {
	if h.relay != nil {
		deputy = h.relay.checkIns.settledTurn(height)
	}
	return deputy
}

func (h hints) Nonces() []chain.Hash {
	return h.relay.gathering.fill(h.relay.nonces.For(h.core.Attempt().Height, h.network().Relays()))
}

func (h hints) OmitsNonces(candidate *chain.Block) bool {
	return h.network().IsRelay(h.self) && h.relay.readmission.isOmittedBy(candidate)
}

func (h hints) HasLinkTo(peer stake.Index) bool {
	return h.state(peer).Reachable() && !h.health.HeardAt(peer).IsZero()
}
