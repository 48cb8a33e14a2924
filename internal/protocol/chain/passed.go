package chain

import (
	"crypto/sha256"
	"sync"
)

// keptChecks allows for 2,000 validators' new keys to wait at once.
const keptChecks = 4096

// passedChecks remembers checks that succeeded. A relay meets an amendment at admission, each time
// that it executes a block with it, and again in a change, and should do its pairings only once.
type passedChecks struct {
	mutex   sync.Mutex
	digests map[Hash]struct{}
}

// once makes a check, unless one with the same inputs has passed. They must be all that the check depends on.
func (p *passedChecks) once(inputs []byte, check func() bool) bool {
	digest := Hash(sha256.Sum256(inputs))
	p.mutex.Lock()
	_, passed := p.digests[digest]
	p.mutex.Unlock()
	if passed || !check() {
		return passed
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.digests == nil || len(p.digests) == keptChecks {
		p.digests = map[Hash]struct{}{}
	}
	p.digests[digest] = struct{}{}
	return true
}
