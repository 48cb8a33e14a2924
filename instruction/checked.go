package instruction

import (
	"encoding/binary"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/protocol/equation"
)

// checkedPlaces is the number of slots in checkedSignatures. At 3,000 transfers a second it is about fifteen seconds'
// worth of signatures, if no desk signs in groups.
const checkedPlaces = 1 << 16

// A claim is half of a signature's challenge, and its s: all that decides whether the signature is right.
type claim [64]byte

func claimOf(of *equation.Challenge, signature []byte) (c claim) {
	copy(c[:32], of[:])
	copy(c[32:], signature[32:])
	return c
}

func (c *claim) place() uint32 { return binary.LittleEndian.Uint32(c[:]) % checkedPlaces }

// checkedSignatures is a cache of the signatures that were lately found right, as claims. It spares a second check when
// an envelope comes twice, as from a desk and in another relay's batch.
//
// A claim's first bytes pick its one slot in the cache. The claim is forgotten when a later claim takes that slot.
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
