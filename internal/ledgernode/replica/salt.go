package replica

import (
	"crypto/sha256"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// Headers are public, and every receipt shows the hashes of its neighbours in the tree. A trade has so few likely
// values that its plain hash would give it away, so each leaf is hashed with a salt that a stranger can't guess.
//
// All relays must choose the same salts, and desks shouldn't have to do anything for them. So the secret comes from
// what every desk sends anyway and no receipt shows: its signature. A batch's digest covers its signatures, the block's
// seed covers its batches' digests and the running hash, and the next running hash covers the seed. Only a relay or an
// observer sees the digests, the seed or the running hash. To work out a seed, a stranger would need every signature
// since genesis.

// A saltSeed is the secret from which the salts of one block's leaves are made.
type saltSeed chain.Hash

// saltSeed returns the seed of a child of the block that c is for.
func (c *commitment) saltSeed(batches []chain.Hash) saltSeed {
	return sha256.Sum256(chain.AppendHashes(append([]byte("tidewater/salt"), c.running[:]...), batches))
}

func (s *saltSeed) salts() *instruction.Salts { return instruction.NewSalts([16]byte(s[:])) }
