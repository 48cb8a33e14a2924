package engine

import (
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/job"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/signing"
)

// evidence keeps, for ever, the first proof against each validator that this one
// has caught breaking a signing rule.
type evidence struct {
	log    *signing.Log
	proofs atomic.Pointer[[]chain.Evidence]
}

func openEvidence(files disk.FS, data string) (*evidence, error) {
	log, found, err := signing.Open(files, filepath.Join(data, "evidence"))
	if err != nil {
		return nil, err
	}
	var proofs []chain.Evidence
	for _, record := range found.Records {
		proofs = append(proofs, chain.ReadEvidence(wire.NewReader(record.Data)))
	}
	e := &evidence{log: log}
	e.proofs.Store(&proofs)
	return e, nil
}

func (e *Engine) keepEvidence(proof chain.Evidence) {
	kept := e.Evidence()
	if slices.ContainsFunc(kept, func(earlier chain.Evidence) bool { return earlier.First.Signer == proof.First.Signer }) {
		return
	}
	e.config.Log.Warn("a validator broke a signing rule", "validator", proof.First.Signer, "first", proof.First.String(), "second", proof.Second.String())
	e.evidence.proofs.Store(new(append(slices.Clip(kept), proof)))
	jobs{e}.Start(job.Job{Lane: job.Upkeep, Cost: syncCost, Work: func() error {
		e.evidence.log.Append(signing.Record{Data: proof.Append(nil)})
		return e.evidence.log.Sync()
	}})
}

// Evidence returns the proofs that this validator keeps. It is safe for concurrent use.
func (e *Engine) Evidence() []chain.Evidence { return *e.evidence.proofs.Load() }
