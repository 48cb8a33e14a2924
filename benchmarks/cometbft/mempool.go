package main

import (
	"errors"
	"slices"
	"sync"

	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-clearing/tidewater/instruction"
)

const (
	maxPendingBytes = 64 << 20
	// rememberHeights is how long a committed bundle is told from a new one.
	// One that comes round later still is harmless: its instructions are retries.
	rememberHeights = 100
)

var errMempoolFull = errors.New("the mempool is full")

// mempool is the application's side of CometBFT's "app" mempool. It checks
// each bundle's signatures once, in a batch, however often it hears of it.
type mempool struct {
	verifier *instruction.Verifier

	mutex        sync.Mutex
	checked      map[types.TxKey]int64 // the height that committed each, or 0
	pending      []*pendingBundle      // oldest first
	pendingBytes int
}

type pendingBundle struct {
	key      types.TxKey
	bundle   []byte
	gossiped bool
}

func newMempool(keys instruction.KeySource) *mempool {
	return &mempool{verifier: instruction.NewVerifier(chainID, keys), checked: map[types.TxKey]int64{}}
}

// check says why a bundle may not be in a block.
func (m *mempool) check(bundle []byte, key types.TxKey) error {
	m.mutex.Lock()
	_, checked := m.checked[key]
	m.mutex.Unlock()
	if checked {
		return nil
	}
	instructions, err := unbundle(bundle)
	if err != nil {
		return err
	}
	envelopes := make([]*instruction.Envelope, len(instructions))
	for i, data := range instructions {
		if envelopes[i], err = instruction.ParseEnvelope(data); err != nil {
			return err
		}
	}
	return m.verifier.VerifyEnvelopes(envelopes...)
}

func (m *mempool) insert(bundle []byte) error {
	key := types.Tx(bundle).Key()
	if err := m.check(bundle, key); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, known := m.checked[key]; known {
		return nil
	}
	if m.pendingBytes+len(bundle) > maxPendingBytes {
		return errMempoolFull
	}
	m.checked[key] = 0
	m.pending = append(m.pending, &pendingBundle{key: key, bundle: bundle})
	m.pendingBytes += len(bundle)
	return nil
}

// gossip returns the bundles that have not been passed on yet.
func (m *mempool) gossip() (bundles [][]byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, p := range m.pending {
		if !p.gossiped {
			bundles, p.gossiped = append(bundles, p.bundle), true
		}
	}
	return bundles
}

// oldest returns as many bundles as fit in a block.
func (m *mempool) oldest(room int64) (bundles [][]byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, p := range m.pending {
		room -= types.ComputeProtoSizeForTxs([]types.Tx{p.bundle})
		if room < 0 {
			break
		}
		bundles = append(bundles, p.bundle)
	}
	return bundles
}

func (m *mempool) retire(bundles [][]byte, height int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, bundle := range bundles {
		m.checked[types.Tx(bundle).Key()] = height
	}
	m.pending = slices.DeleteFunc(m.pending, func(p *pendingBundle) bool {
		if m.checked[p.key] == 0 {
			return false
		}
		m.pendingBytes -= len(p.bundle)
		return true
	})
	for key, committed := range m.checked {
		if committed != 0 && committed < height-rememberHeights {
			delete(m.checked, key)
		}
	}
}
