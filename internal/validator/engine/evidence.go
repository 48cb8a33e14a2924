package engine

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// evidence keeps, for ever, a proof against each validator that this one has caught breaking a signing rule. It keeps
// the first proof against a validator, and takes another only if the first may no longer convict: see stands. A proof
// can't be fetched again, so each has a file of its own, and damage to one file leaves the others alone.
type evidence struct {
	files     disk.FS
	directory string
	proofs    atomic.Pointer[[]chain.Evidence]
}

func openEvidence(files disk.FS, data string, log *slog.Logger) (*evidence, error) {
	e := &evidence{files: files, directory: filepath.Join(data, "evidence")}
	if err := files.MakeDirectory(e.directory); err != nil {
		return nil, err
	}
	names, err := files.List(e.directory)
	if err != nil {
		return nil, err
	}
	var proofs []chain.Evidence
	for _, name := range names {
		if strings.HasSuffix(name, disk.UnfinishedSuffix) {
			continue
		}
		path := filepath.Join(e.directory, name)
		proof, err := readProof(files, path)
		switch {
		case errors.Is(err, record.ErrCorrupt):
			log.Warn("a proof against a validator is damaged, and is left out", "file", path)
		case err != nil:
			return nil, fmt.Errorf("%s: %w", path, err)
		default:
			proofs = chain.WithProof(proofs, proof)
		}
	}
	e.proofs.Store(&proofs)
	return e, nil
}

func readProof(files disk.FS, path string) (chain.Evidence, error) {
	contents, err := disk.ReadFile(files, path)
	if err == nil {
		contents, err = record.CheckPage(contents, 0)
	}
	if err != nil {
		return chain.Evidence{}, err
	}
	reader := wire.NewReader(contents)
	proof := chain.ReadEvidence(reader)
	if reader.Finish() != nil {
		return chain.Evidence{}, record.ErrUnusable
	}
	return proof, nil
}

// save writes a proof to a new file. The files are numbered so that a restart keeps the proofs in the order in which
// they were found, which callers who page through them rely on.
func (e *evidence) save(proof chain.Evidence) error {
	earlier, err := e.files.List(e.directory)
	if err != nil {
		return err
	}
	name := fmt.Sprintf("%06d-validator-%d", len(earlier), proof.First.Signer)
	return disk.WriteFile(e.files, filepath.Join(e.directory, name), record.AppendChecksum(proof.Append(nil), 0, 0))
}

func (e *Engine) keepEvidence(now time.Time, proof chain.Evidence) {
	kept := e.Evidence()
	if slices.ContainsFunc(kept, func(earlier chain.Evidence) bool {
		return earlier.First.Signer == proof.First.Signer && e.stands(earlier)
	}) {
		return
	}
	e.config.Log.Warn("a validator broke a signing rule", "validator", proof.First.Signer, "first", proof.First.String(), "second", proof.Second.String())
	e.evidence.proofs.Store(new(chain.WithProof(kept, proof)))
	e.tell(now, link.Caught{Proof: proof})
	e.start(job.Job{Lane: job.Upkeep, Cost: syncCost, Work: func() error { return e.evidence.save(proof) }})
}

// stands reports whether a proof will go on convicting. It won't if a vote in it was signed with a key that has been
// replaced, and may not if a vote's electorate is of a change that has no handover. Such a proof must not keep us from
// storing the next proof against the same signer.
func (e *Engine) stands(proof chain.Evidence) bool {
	history, signer := e.config.History, proof.First.Signer
	table := history.Latest().Validators
	for _, electorate := range []chain.Electorate{proof.First.Electorate, proof.Second.Electorate} {
		if _, err := history.Term(electorate); err != nil || int(signer) < len(table) && electorate.Epoch() < table[signer].KeySince {
			return false
		}
	}
	return proof.Epoch() <= history.Latest().Number
}

// Evidence returns the proofs that this validator keeps. It is safe for concurrent use.
func (e *Engine) Evidence() []chain.Evidence { return *e.evidence.proofs.Load() }
