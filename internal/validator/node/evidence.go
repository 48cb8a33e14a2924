package node

import (
	"path/filepath"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/signing"
)

// evidence keeps, for ever, the first proof against each validator that this one
// has caught breaking a signing rule.
type evidence struct {
	log    *signing.Log
	mutex  sync.Mutex
	proofs []chain.Evidence
}

func openEvidence(files disk.FS, data string) (*evidence, error) {
	log, found, err := signing.Open(files, filepath.Join(data, "evidence"))
	if err != nil {
		return nil, err
	}
	e := &evidence{log: log}
	for _, record := range found.Records {
		e.proofs = append(e.proofs, chain.ReadEvidence(wire.NewReader(record.Data)))
	}
	return e, nil
}

func (e *evidence) keep(proof chain.Evidence) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if slices.ContainsFunc(e.proofs, func(kept chain.Evidence) bool { return kept.First.Signer == proof.First.Signer }) {
		return nil
	}
	e.proofs = append(e.proofs, proof)
	e.log.Append(signing.Record{Data: proof.Append(nil)})
	return e.log.Sync()
}

func (e *evidence) all() []chain.Evidence {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Clip(e.proofs)
}
