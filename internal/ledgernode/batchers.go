package ledgernode

import (
	"crypto/ed25519"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// batchers gives the mempool what it needs of the roster. It reads the node's roster at each call, since the roster is
// replaced whenever the table changes.
type batchers struct{ node *Node }

func (b batchers) Region(relay stake.Index) string { return b.node.roster.Region(relay) }

func (b batchers) Sign(message []byte) []byte {
	return ed25519.Sign(b.node.key, message)
}

func (b batchers) Verify(signer stake.Index, message, signature []byte) bool {
	return b.node.roster.Verify(signer, message, signature)
}
