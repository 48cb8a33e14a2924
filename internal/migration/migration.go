// Package migration takes a stopped network from format 1 to format 2. docs/compatibility.md has the operators' steps.
//
// There are two halves. An archive's files are converted into a bundle: a genesis that continues the old chain, the
// state that it opens with, and every member's history. Each home is then converted from that bundle.
//
// Nothing of format 1 is deleted or rewritten. Every step can be taken again, so a migration that was killed is
// finished by running it again. Until then, neither build starts in a home that is half done.
package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// KeptDirectory is where the old files go, in each directory that had any.
const KeptDirectory = "before-migration"

// ownBundle is where Run leaves a bundle that it has made for itself.
const ownBundle = "migration-bundle"

// Options say how a bundle is made. All archives must be given the same.
type Options struct {
	// RefsSince, if not zero, gives up the refs and the history of the blocks before that height.
	RefsSince uint64
	// Observers sets the parameter that format 1 lacked. It is always set on a devnet.
	Observers bool
}

// A Report says what was done.
type Report struct {
	// Genesis is the new one, and Bundle the directory that it came from.
	Genesis *genesis.File
	Bundle  string
	// Homes counts those that this run has converted.
	Homes int
	// OldGenesis are the paths at which the old genesis file is kept.
	OldGenesis []string
	// Permits are the files of observers' permits, which their members must sign again for the new chain.
	Permits []string
	// LostRecords are the data directories of validators that count as having lost their signing records.
	LostRecords []string
}

// RenamedAccounts returns the path of a list of the accounts that have got other names, if any have.
func (r *Report) RenamedAccounts() (path string, found bool) {
	path = filepath.Join(r.Bundle, renamedFile)
	return path, exists(path)
}

// ErrNothingToDo means that a directory was never in format 1, or has been migrated.
var ErrNothingToDo = errors.New("there is nothing to migrate")

// MakeBundle converts the chain that the homes in a directory hold. It changes none of their files.
func MakeBundle(ctx context.Context, dir, into string, options Options) (*Report, error) {
	s, err := openSite(dir)
	if err != nil {
		return nil, err
	}
	defer s.close()
	if s.hasBegun() || s.oldGenesis == nil {
		return nil, fmt.Errorf("%s is no longer in format 1: use the bundle that it was converted from", dir)
	}
	if entries, _ := os.ReadDir(into); len(entries) > 0 && !isBundle(into) {
		return nil, fmt.Errorf("%s holds other files: name a new directory for the bundle", into)
	}
	old, err := s.openChain()
	if err != nil {
		return nil, err
	}
	b, err := s.makeBundle(ctx, old, into, options, false)
	if err != nil {
		return nil, err
	}
	return &Report{Genesis: b.genesis, Bundle: into}, nil
}

// Run converts the homes in a directory from a bundle. Without one, the directory must hold most of a network, as a
// devnet's does, and Run first makes the bundle.
func Run(ctx context.Context, dir, from string, options Options) (*Report, error) {
	s, err := openSite(dir)
	if err != nil {
		return nil, err
	}
	defer s.close()
	if from == "" && s.isDone() {
		return nil, ErrNothingToDo
	}
	b, whole, err := s.findBundle(ctx, from, options)
	if err != nil {
		return nil, err
	}
	if err := s.check(b, whole); err != nil {
		return nil, err
	}
	return s.convert(ctx, b, from == "")
}

// findBundle also reports whether the bundle was made from the homes of all validators.
func (s *site) findBundle(ctx context.Context, from string, options Options) (b *bundle, whole bool, err error) {
	own := filepath.Join(s.dir, ownBundle)
	if from != "" || s.hasBegun() && isBundle(own) {
		b, err = openBundle(cmp.Or(from, own))
		return b, from == "", err
	}
	if s.hasBegun() || s.oldGenesis == nil {
		return nil, false, fmt.Errorf("the migration of %s has begun: finish it with the same --bundle", s.dir)
	}
	// Any bundle of an earlier run is made again, since the old build may have run on meanwhile.
	old, err := s.openChain()
	if err != nil {
		return nil, false, err
	}
	held, total := s.stake(old.Tables.Latest())
	if held < stake.Quorum(total) {
		return nil, false, fmt.Errorf("%s holds only a part of its network. Make a bundle on an archive with `tidewater migrate HOME --make-bundle BUNDLE`, "+
			"and then run `tidewater migrate %[1]s --bundle BUNDLE`: docs/compatibility.md has the steps", s.dir)
	}
	b, err = s.makeBundle(ctx, old, own, options, true)
	return b, held == total, err
}
