package instruction

import (
	"crypto/sha256"
	"sync"
)

// checkedPerGeneration is about ten seconds' worth of signatures, if no desk signs in groups.
const checkedPerGeneration = 1 << 15

// A claim is the hash of a key, a signature and a message: all that decides whether the signature is right.
type claim [sha256.Size]byte

func claimOf(key *verifyingKey, signature *Signature, message []byte) claim {
	buffer := append(append(make([]byte, 0, 288), key.encoded[:]...), signature.Bytes[:]...)
	return sha256.Sum256(append(buffer, message...))
}

// checkedSignatures remembers the newest claims that were found right. So a signature is checked once, though its
// group comes in several batches, or a desk sends a second copy of what this relay has in a batch already.
type checkedSignatures struct {
	mutex        sync.RWMutex
	newer, older map[claim]struct{}
}

func (c *checkedSignatures) has(wanted claim) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	_, found := c.newer[wanted]
	if !found {
		_, found = c.older[wanted]
	}
	return found
}

func (c *checkedSignatures) add(right claim) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.newer == nil || len(c.newer) >= checkedPerGeneration {
		c.older, c.newer = c.newer, map[claim]struct{}{}
	}
	c.newer[right] = struct{}{}
}
