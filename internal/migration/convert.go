package migration

import (
	"cmp"
	"context"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/node/genesiscache"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
	"github.com/tidewater-clearing/tidewater/internal/validator/signing"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A refill is a data directory that has yet to be converted, and what goes into it.
type refill struct {
	home      string
	directory dataDirectory
	write     func(into string) error
}

// convert shuts the old build out of every directory before it moves the files of any. So until it has moved a file the
// bundle can be made again, and from then on the old chain can't have grown here. The genesis file is replaced last.
// isOwn says that the bundle was made from this site, which therefore holds a quorum.
func (s *site) convert(ctx context.Context, b *bundle, isOwn bool) (*Report, error) {
	report := &Report{Genesis: b.genesis, Bundle: b.dir}
	var refills []refill
	for _, h := range s.homes {
		own := refillsOf(h, b, isOwn)
		refills, report.Homes = append(refills, own...), report.Homes+min(len(own), 1)
		if h.IsObserver() && !s.isDevnet {
			report.Permits = append(report.Permits, h.Paths.Permit)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(s.genesisFiles)) {
		report.OldGenesis = append(report.OldGenesis, keptPath(path))
	}
	return report, inOrder(ctx,
		func() error {
			return sideBySide(refills, func(r refill) error { return cmp.Or(r.directory.fence(r.home), ctx.Err()) })
		},
		func() error { return s.markDevnet(b) },
		func() error {
			return sideBySide(refills, func(r refill) error { return r.directory.keepOldFiles(ctx) })
		},
		func() error { return s.replaceOpenings(ctx, b) },
		func() error {
			return sideBySide(refills, func(r refill) error { return r.directory.fill(ctx, r.write) })
		},
		func() error {
			report.LostRecords = s.lostRecords()
			return s.replaceGenesisFiles(ctx, b)
		})
}

func (s *site) lostRecords() (directories []string) {
	for _, h := range s.homes {
		if len(h.keys) > 0 && !h.data.has(engine.SigningDirectory) {
			directories = append(directories, string(h.data))
		}
	}
	return directories
}

func (s *site) markDevnet(b *bundle) error {
	if !s.isDevnet {
		return nil
	}
	return devnet.MarkFounded(s.dir, b.network.ID)
}

func refillsOf(h *home, b *bundle, isOwn bool) (refills []refill) {
	ledger, isArchive := h.ledger, b.givesArchive(h)
	if h.IsObserver() {
		ledger = h.data
	} else if h.data.isOld() {
		refills = append(refills, refill{h.dir, h.data, func(into string) error {
			return cmp.Or(h.beginSigningRecord(into, isOwn), b.bind(into), h.carryAddresses(into), h.keepOwnHandovers())
		}})
	}
	switch {
	case isArchive && (ledger.isOld() || ledger.isUnused()): // This is also how an archive that has lost its disk gets the old history back.
		refills = append(refills, refill{h.dir, ledger, func(into string) error { return copyTree(b.path(archiveDirectory), into) }})
	case ledger.isOld():
		refills = append(refills, refill{h.dir, ledger, func(string) error { return nil }})
	}
	return refills
}

// beginSigningRecord writes a record which says that the validator has never voted on the new chain. Only the very record
// that it last used on the old chain shows that. Any other data may be a backup of a home that was converted and has voted
// since, so it gets no record. Copies will do in a site that is a network by itself, such as a devnet.
func (h *home) beginSigningRecord(into string, mayBeCopy bool) error {
	old, note := filepath.Join(h.data.path(KeptDirectory), engine.SigningDirectory), filepath.Clean(h.Paths.Data)+".signing-note"
	if err := keep(note); err != nil { // Beside it, the new record would look like a stale copy.
		return err
	}
	if !exists(note) { // Otherwise it is the new chain's.
		note = keptPath(note)
	}
	if original, err := signing.IsOriginal(disk.OS{}, old, note); err != nil || !original && !(mayBeCopy && exists(old)) {
		return err
	}
	return engine.Found(disk.OS{}, into)
}

// bind makes a data directory refuse any other chain's genesis file.
func (b *bundle) bind(data string) error {
	_, save, err := genesiscache.Open(b.path(genesisFile), disk.OS{}, data)
	if err != nil {
		return err
	}
	return save()
}

// carryAddresses is for a validator that joined without a list. The peer that gave it the founders' addresses may be gone.
func (h *home) carryAddresses(into string) error {
	if old := filepath.Join(h.data.path(KeptDirectory), roster.FoundersFile); exists(old) {
		return copyFile(old, filepath.Join(into, roster.FoundersFile))
	}
	return nil
}

// keepOwnHandovers moves away those that rotate-keys has left in a home, wherever its genesis file is.
func (h *home) keepOwnHandovers() error {
	return keep(receipt.HandoversBeside(filepath.Join(h.dir, genesisFile)))
}

// replaceOpenings gives the new state only to the homes that keep a ledger. A leaf must never see members' positions.
func (s *site) replaceOpenings(ctx context.Context, b *bundle) error {
	written := map[string]bool{}
	for _, h := range s.homes {
		if err := inOrder(ctx, func() error { return keep(h.Paths.Opening) }); err != nil {
			return err
		}
		path := cmp.Or(h.Paths.Opening, filepath.Join(h.dir, openingFile))
		if !b.givesLedger(h) || written[path] {
			continue
		}
		written[path] = true
		if err := inOrder(ctx, func() error { return copyFile(b.path(openingFile), path) }, func() error { return giveToOwnerOf(h.dir, path) }, h.nameOpening); err != nil {
			return err
		}
	}
	return nil
}

var noOpening = regexp.MustCompile(`(?m)^(\s*opening\s*=\s*)(""|'')`)

// nameOpening is for a relay that had joined without the opening positions. All relays may be such, and one must have them.
func (h *home) nameOpening() error {
	path := filepath.Join(h.dir, config.FileName)
	text, err := os.ReadFile(path)
	if err != nil || h.Paths.Opening != "" {
		return err
	}
	return durable.WriteFile(path, noOpening.ReplaceAll(text, []byte(`${1}"`+openingFile+`"`)))
}

// replaceGenesisFiles keeps each old genesis file with the old chain's handovers beside it, which is all that its receipts need.
func (s *site) replaceGenesisFiles(ctx context.Context, b *bundle) error {
	for path, file := range s.genesisFiles {
		if !file.IsFormat1() {
			continue
		}
		handovers := receipt.HandoversBeside(path)
		if err := inOrder(ctx,
			func() error { return cmp.Or(makeKeptDirectory(path), publishCopy(path, keptPath(path))) },
			func() error { return b.keepHandovers(handovers) },
			func() error { return publishCopy(b.path(genesisFile), path) }); err != nil {
			return err
		}
	}
	return nil
}

// keepHandovers moves a file of the old chain's handovers away. The bundle's takes its place, if it has one, since that is complete.
func (b *bundle) keepHandovers(path string) error {
	if exists(path) {
		if err := move(path, keptPath(path)); err != nil {
			return err
		}
	}
	if all := receipt.HandoversBeside(keptPath(b.path(genesisFile))); exists(all) {
		return publishCopy(all, keptPath(path))
	}
	return nil
}
