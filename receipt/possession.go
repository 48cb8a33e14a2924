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

// A preparingScheme checks a handover's proofs of possession on every core, and each only once. The
// receipts of a block wait for its handover, which may hold hundreds and comes from many nodes at once.
type preparingScheme struct {
	chain.Scheme
	verdicts memo[epoch.Possession, struct{}]
}

// prepare stops at the first false proof.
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

// get starts afresh once it holds limit results.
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
