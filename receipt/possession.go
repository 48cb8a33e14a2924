package receipt

import (
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// A preparingScheme is a signature scheme that checks a handover's proofs of possession on every core, and remembers
// each verdict. Speed matters because a block's receipts can't be verified until its handover has been. One handover
// may hold hundreds of proofs, and arrive from many nodes at once.
type preparingScheme struct {
	chain.Scheme
	verdicts memo[epoch.Possession, struct{}]
}

// prepare checks the proofs in parallel, so that later calls of VerifyProof find their verdicts ready. It stops at the
// first false proof.
func (s *preparingScheme) prepare(proofs []epoch.Possession) {
	var group errgroup.Group
	var failed atomic.Bool
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, each := range proofs {
		group.Go(func() error {
			if !failed.Load() && s.VerifyProof(each.Key, each.Proof) != nil {
				failed.Store(true)
			}
			return nil
		})
	}
	group.Wait()
}

func (s *preparingScheme) VerifyProof(key bls.PublicKey, proof bls.Sum) error {
	_, err := s.verdicts.get(epoch.Possession{Key: key, Proof: proof}, 2*epoch.MaxAmendments, func() (struct{}, error) {
		return struct{}{}, s.Scheme.VerifyProof(key, proof)
	})
	return err
}

// A memo does each piece of work once, however many ask for it at the same time or soon after.
type memo[Key comparable, Value any] struct {
	mutex   sync.Mutex
	results map[Key]func() (Value, error)
}

// get returns the result of work for a key, and calls work only if it has no result for that key. Once the memo holds
// limit results, it forgets them all.
func (m *memo[Key, Value]) get(key Key, limit int, work func() (Value, error)) (Value, error) {
	m.mutex.Lock()
	result := m.results[key]
	if result == nil {
		if m.results == nil || len(m.results) >= limit {
			m.results = map[Key]func() (Value, error){}
		}
		result = sync.OnceValues(work)
		m.results[key] = result
	}
	m.mutex.Unlock()
	return result()
}
