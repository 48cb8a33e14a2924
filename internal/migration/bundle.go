package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/format1/stored"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// What a bundle holds, beside KeptDirectory with the old genesis, its handovers and the proof of its last block.
const (
	// genesisFile is public, and all that a leaf or a desk needs.
	genesisFile = "genesis.json"
	// openingFile has every member's positions, and is for relays and observers.
	openingFile = "opening.state"
	// archiveDirectory is what an archive's data directory starts as: every member's history, and desks' signatures.
	archiveDirectory = "archive"
	lastProofFile    = "last-block.proof"
)

// A bundle is a directory from which homes are converted. The chain id of its genesis commits to the rest, so that is
// the hash which operators compare.
type bundle struct {
	dir     string
	genesis *genesis.File
	network *chain.Network
}

func (b *bundle) path(name string) string { return filepath.Join(b.dir, name) }

func isBundle(dir string) bool { return exists(filepath.Join(dir, KeptDirectory, lastProofFile)) }

func openBundle(dir string) (b *bundle, err error) {
	b = &bundle{dir: dir}
	if b.genesis, err = genesis.Load(b.path(genesisFile)); err != nil {
		return nil, err
	}
	if b.genesis.Predecessor == nil {
		return nil, fmt.Errorf("%s is not a bundle: its genesis continues no chain", dir)
	}
	b.network, err = chain.NewNetwork(b.genesis, nil)
	return b, err
}

// givesLedger reports whether a home keeps a ledger on the new chain.
func (b *bundle) givesLedger(h *home) bool {
	if len(h.keys) == 0 { // An observer, or a ledger node's own machine.
		return true
	}
	return !h.Ledger.IsRemote() && slices.ContainsFunc(b.network.Relays(), func(relay stake.Index) bool {
		return h.keys[b.genesis.Validators[relay].VoteKey] != ""
	})
}

func (b *bundle) checkOpening() error {
	file, err := record.OpenFile(b.path(openingFile))
	if err != nil {
		return fmt.Errorf("a relay or an observer needs the bundle's opening state: %w", err)
	}
	defer file.Close()
	if err := replica.CheckInheritedOpening(b.genesis, file.SectionReader); err != nil {
		return fmt.Errorf("%s: %w; copy it again", b.path(openingFile), err)
	}
	return nil
}

// makeBundle writes a bundle, whole or not at all. Archives stop at different heights, so theirs end with the last block
// in which anything happened. One that is compared with no other goes on toTheEnd.
func (s *site) makeBundle(ctx context.Context, old *stored.Chain, dir string, options Options, toTheEnd bool) (*bundle, error) {
	options.Observers = options.Observers || s.isDevnet
	dir = filepath.Clean(dir)
	c := &conversion{Options: options, old: old, genesisPath: s.oldGenesisPath, last: old.Height, into: &bundle{dir: dir + unfinished}}
	for _, h := range s.homes {
		if exists(h.Paths.Opening) {
			c.opening = h.Paths.Opening
		}
	}
	var err error
	if !toTheEnd && old.Height == 0 {
		return nil, fmt.Errorf("%s has no blocks: make the bundle in an archive's home", s.dir)
	} else if !toTheEnd {
		c.last, err = old.LastEvent(options.RefsSince)
	}
	if err == nil {
		err = inOrder(ctx,
			func() error { return os.RemoveAll(c.into.dir) },
			func() error { return durable.MakeDirectory(c.into.path(KeptDirectory)) },
			func() error { return c.run(ctx) },
			func() error { return discard(dir) },
			func() error { return move(c.into.dir, dir) })
	}
	if err != nil {
		return nil, errors.Join(c.explain(err), os.RemoveAll(c.into.dir))
	}
	return openBundle(dir)
}

// discard removes an earlier bundle, so that no part of it is ever left under its name.
func discard(dir string) error {
	const discarded = ".discarded"
	if err := os.RemoveAll(dir + discarded); err != nil || !exists(dir) {
		return err
	}
	return cmp.Or(move(dir, dir+discarded), os.RemoveAll(dir+discarded))
}
