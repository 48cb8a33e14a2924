package instruction

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"
)

// checkedPlaces is the number of slots in checkedSignatures. At 3,000 transfers a second it is about fifteen seconds'
// worth of signatures, if no desk signs in groups.
const checkedPlaces = 1 << 16

// A claim is the hash of a key, a signature and a message: all that decides whether the signature is right.
type claim [sha256.Size]byte

func claimOf(key *verifyingKey, signature, message []byte) claim {
	buffer := append(append(make([]byte, 0, 288), key.encoded[:]...), signature...)
	return sha256.Sum256(append(buffer, message...))
}

func (c *claim) place() uint32 { return binary.LittleEndian.Uint32(c[:]) % checkedPlaces }

// checkedSignatures is a cache of the signatures that were lately found right, as claims. It spares a second check when
// an envelope comes twice, as from a desk and in another relay's batch.
//
// A claim's hash picks its one slot in the cache. The claim is forgotten when a later claim takes that slot.
type checkedSignatures struct {
	mutex  sync.RWMutex
	places *[checkedPlaces]claim // nil until the first claim is added
}

func (c *checkedSignatures) has(wanted claim) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.places != nil && c.places[wanted.place()] == wanted
}

func (c *checkedSignatures) add(right claim) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.places == nil {
		c.places = new([checkedPlaces]claim)
	}
	c.places[right.place()] = right
}
