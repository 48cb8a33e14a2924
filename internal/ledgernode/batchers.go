package ledgernode

import (
	"crypto/ed25519"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/protocol/equation"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// batchers gives the mempool what it needs of the roster. It reads the node's roster at each call, since the roster is
// replaced whenever the table changes.
type batchers struct {
	node *Node
	keys map[stake.Index]*equation.Key
}

func newBatchers(node *Node) batchers { return batchers{node, map[stake.Index]*equation.Key{}} }

func (b batchers) Region(relay stake.Index) string { return b.node.roster.Region(relay) }

func (b batchers) Sign(message []byte) []byte {
	return ed25519.Sign(b.node.key, message)
}

func (b batchers) Verify(all ...mempool.Signature) bool {
	isWrong := func(s mempool.Signature) bool { return !b.node.roster.Verify(s.Signer, s.Message, s.Bytes) }
	if len(all) == 1 {
		return !isWrong(all[0])
	}
	joint := equation.New()
	defer joint.Release()
	for _, s := range all {
		key := b.soleKey(s.Signer)
		if key == nil && isWrong(s) || key != nil && !joint.Add(key, new(key.Challenge(s.Bytes, s.Message)), s.Bytes, nil) {
			return false
		}
	}
	return joint.Holds()
}

// soleKey returns nil unless a validator has just one network key. It has two while that is being changed.
func (b batchers) soleKey(validator stake.Index) *equation.Key {
	encoded, isSole := b.node.roster.SoleKey(validator)
	if !isSole {
		return nil
	}
	if key := b.keys[validator]; key == nil || key.Encoded != encoded {
		b.keys[validator], _ = equation.NewKey(encoded) // It is nil if it is not on the curve.
	}
	return b.keys[validator]
}
