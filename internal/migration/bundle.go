package migration

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/format1/stored"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/custody"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

// What a bundle holds, beside KeptDirectory with the old genesis, its handovers and the proof of its last block.
const (
	// genesisFile is public, and all that a leaf or a desk needs.
	genesisFile = "genesis.json"
	// openingFile has every member's positions, and is for relays and observers.
	openingFile = "opening.state"
	// archiveDirectory is what an archive's data directory starts as: every member's history, and desks' signatures.
	archiveDirectory = "archive"
	// archiveSumsFile lists that directory's files as sha256sum does, so that a copy which lacks any is noticed.
	archiveSumsFile = "archive.sha256"
	// quietFile has the height up to which the archive saw that nothing more happened. Archives differ in that, so the genesis can't.
	quietFile     = "quiet-to"
	lastProofFile = "last-block.proof"
	// renamedFile is there if accounts have got other names.
	renamedFile = "renamed-accounts.txt"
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
func (b *bundle) givesLedger(h *home) bool { return b.hasLedgerAmong(h, b.network.Relays()) }

// givesArchive reports whether it keeps the whole history too.
func (b *bundle) givesArchive(h *home) bool {
	mayBeNewRelay := h.mayHaveRun && !h.Ledger.IsRemote() && exists(b.path(archiveDirectory))
	return h.History.Archive && (b.givesLedger(h) || mayBeNewRelay) ||
		h.History.ArchiveByStake && !h.IsObserver() && b.hasLedgerAmong(h, custody.Keepers(b.network.Table))
}

// hasLedgerAmong is also true of a home that has no vote key: an observer's, or that of a ledger node's own machine.
func (b *bundle) hasLedgerAmong(h *home, validators []stake.Index) bool {
	return len(h.keys) == 0 || !h.Ledger.IsRemote() && slices.ContainsFunc(validators, func(validator stake.Index) bool {
		return h.keys[b.genesis.Validators[validator].VoteKey] != ""
	})
}

func (b *bundle) checkOpening() error {
	if err := replica.CheckOpening(b.genesis, b.path(openingFile)); err != nil {
		return fmt.Errorf("a relay or an observer needs the bundle's opening state: %w", err)
	}
	return nil
}

func (b *bundle) archiveSums() (sums []byte, err error) {
	files := os.DirFS(b.dir)
	err = fs.WalkDir(files, archiveDirectory, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := files.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		sum := sha256.New()
		_, err = io.Copy(sum, file)
		sums = fmt.Appendf(sums, "%x  %s\n", sum.Sum(nil), name)
		return err
	})
	return sums, err
}

// quietTo is for a home that has pruned or skipped blocks after the bundle's last. It is 0 if the home was given only the genesis.
func (b *bundle) quietTo() uint64 {
	text, _ := os.ReadFile(b.path(quietFile))
	height, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return 0
	}
	return height
}

func (b *bundle) listArchive() error {
	sums, err := b.archiveSums()
	if err != nil {
		return err
	}
	return durable.WriteFile(b.path(archiveSumsFile), sums)
}

func (b *bundle) checkArchive() error {
	listed, listErr := os.ReadFile(b.path(archiveSumsFile))
	if sums, err := b.archiveSums(); listErr != nil || err != nil || !bytes.Equal(sums, listed) {
		return errors.Join(fmt.Errorf("an archive needs all that %s lists: copy the whole bundle", b.path(archiveSumsFile)), listErr, err)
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
	c.origin = originAfter(c.last)
	if held, total := s.stake(old.Tables.Latest()); !toTheEnd || held < total || options.RefsSince > 1 {
		c.origin = originBeyond(c.last, max(old.Height, c.last))
	}
	if err == nil {
		err = inOrder(ctx,
			func() error { return os.RemoveAll(c.into.dir) },
			func() error { return durable.MakeDirectory(c.into.path(KeptDirectory)) },
			func() error { return c.run(ctx) },
			c.into.listArchive,
			func() error { return durable.WriteFile(c.into.path(quietFile), fmt.Append(nil, old.Height)) },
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
