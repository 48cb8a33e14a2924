package instruction

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"
)

// checkedPlaces is about fifteen seconds' worth of signatures, if no desk signs in groups.
const checkedPlaces = 1 << 16

// A claim is the hash of a key, a signature and a message: all that decides whether the signature is right.
type claim [sha256.Size]byte

func claimOf(key *verifyingKey, signature, message []byte) claim {
	buffer := append(append(make([]byte, 0, 288), key.encoded[:]...), signature...)
	return sha256.Sum256(append(buffer, message...))
}

func (c *claim) place() uint32 { return binary.LittleEndian.Uint32(c[:]) % checkedPlaces }

// checkedSignatures remembers the claims that were lately found right. So a signature is seldom checked twice, though its
// group comes in several batches, or a desk sends a second copy of what this relay has in a batch already.
// Each claim has one place, and is forgotten when a later one takes that.
type checkedSignatures struct {
	mutex  sync.RWMutex
	places *[checkedPlaces]claim // nil until there is one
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
