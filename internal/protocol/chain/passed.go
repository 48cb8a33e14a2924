package chain

import (
	"crypto/sha256"
	"sync"
)

// keptChecks is how many passed checks are remembered: enough for new keys for 2,000 validators to be waiting at once.
const keptChecks = 4096

// passedChecks remembers checks that succeeded. A relay checks the same amendment several times: at admission, each
// time that it executes a block that holds the amendment, and again in a change. The BLS checks are slow, and should be
// done only once.
type passedChecks struct {
	mutex   sync.Mutex
	digests map[Hash]struct{}
}

// once makes a check, unless one with the same inputs has passed. The inputs must include everything that the check
// depends on.
func (p *passedChecks) once(inputs []byte, check func() bool) bool {
	if p.has(inputs) {
		return true
	}
	passed := check()
	if passed {
		p.add(inputs)
	}
	return passed
}

func (p *passedChecks) has(inputs []byte) bool {
	digest := Hash(sha256.Sum256(inputs))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, passed := p.digests[digest]
	return passed
}

func (p *passedChecks) add(inputs []byte) {
	digest := Hash(sha256.Sum256(inputs))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.digests == nil || len(p.digests) == keptChecks {
		p.digests = map[Hash]struct{}{}
	}
	p.digests[digest] = struct{}{}
}
