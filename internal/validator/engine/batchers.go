package engine

import (
	"crypto/ed25519"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// batchers is the mempool's view of the roster, which is replaced whenever the table changes.
type batchers struct{ engine *Engine }

func (b batchers) Region(relay stake.Index) string { return b.engine.roster.Region(relay) }

func (b batchers) Sign(message []byte) []byte {
	return ed25519.Sign(b.engine.roster.Shown(b.engine.self, b.engine.keys), message)
}

func (b batchers) Verify(signer stake.Index, message, signature []byte) bool {
	return b.engine.roster.Verify(signer, message, signature)
}
