package bucket

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/custody"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/histories"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
)

// An Inspector checks a bucket without a ledger, by the proofs in its blocks. It writes nothing.
type Inspector struct {
	reader   *reader
	settings settings
	counts   counts
	// run is one that an archive has added, or zero.
	run run
}

// Inspect finds out what the bucket has.
func (b *Bucket) Inspect() (_ *Inspector, err error) {
	i := &Inspector{reader: b.newReader()}
	i.settings, err = b.readSettings(false)
	for level := 0; level < levels && err == nil; level++ {
		i.counts[level], err = b.vault.Count(folderOf(level), 0)
	}
	return i, err
}

// Volumes returns how many volumes the bucket has, or should have.
func (i *Inspector) Volumes() uint64 { return i.counts[0] }

// Check checks a volume, and the shards of the same number. Damage is vault.ErrDamaged.
func (i *Inspector) Check(number uint64) (heights store.Gap, _ error) {
	v, err := i.reader.checkVolume(i.settings.Limits, number, func(uint64) (replica.Contents, error) { return replica.Contents{}, errors.ErrUnsupported })
	for level := 1; level < levels && err == nil && number < i.counts[level]; level++ {
		err = i.reader.checkMerged(shard{level, number})
	}
	if err != nil {
		return heights, err
	}
	return store.Gap{First: v.after + 1, Last: v.last}, nil
}

// Expect adds what the archive with some directory has seen in the bucket. The store's listing can't show that the newest
// volumes are lost. It reports false if the directory has no notes of this bucket.
func (i *Inspector) Expect(files disk.FS, directory string) (bool, error) {
	read, err := readNotes(store.OpenPaged(files, filepath.Join(directory, custody.BucketShelf, notesName)))
	if errors.Is(err, store.ErrNotFound) || store.IsGap(err) {
		return false, nil
	} else if err != nil || read.Bucket != i.reader.id {
		return false, err
	}
	for level, count := range read.Counts {
		i.counts[level] = max(i.counts[level], count)
	}
	i.run, _ = parseRun(read.Run)
	return true, nil
}

// CheckRest checks all that is in no volume: the key's copy, the handovers, the recent blocks, the checkpoint that a restore starts
// from, the history from before a migration, and the books up to a height. It tells of each that is damaged or missing.
func (i *Inspector) CheckRest(height uint64, tell func(damage error)) error {
	note := func(what any, err error) error {
		if isFalse(err) {
			tell(fmt.Errorf("%v: %w", what, err))
			return nil
		}
		return err
	}
	check := func(file replica.File, against func(record.Source) error) error {
		stored, err := i.reader.vault.OpenFile(nameOf(file))
		if err == nil {
			err = against(stored)
		}
		return note(file, err)
	}
	if err := note("the key's copy", i.reader.checkEscrow(i.settings)); err != nil {
		return err
	} else if err := note("the handovers", i.checkHandovers()); err != nil {
		return err
	} else if err := note("what a restore starts from", i.checkCheckpoint()); err != nil {
		return err
	} else if err := i.checkRuns(func(err error) error { return note("the recent blocks", err) }); err != nil {
		return err
	} else if err := i.checkInherited(check); err != nil || height <= i.reader.network.Origin.Height {
		return err
	}
	days, err := i.days()
	err = note("the list of days", err)
	for _, day := range days {
		if err == nil && day.Height <= height {
			err = check(replica.File{Kind: replica.DaysBooks, Height: day.Height}, func(from record.Source) error { return histories.CheckBooks(from, day) })
		}
	}
	return err
}

// checkHandovers starts from the genesis, as a machine would that has nothing but the bucket.
func (i *Inspector) checkHandovers() error {
	known := epoch.HistoryOf(i.reader.network)
	latest := known.Latest()
	alone, err := epoch.NewHistory(i.reader.network.Genesis, known.Scheme())
	if err == nil {
		err = i.reader.extendHistory(alone)
	}
	if err == nil && !alone.Knows(latest.ID) {
		err = fmt.Errorf("one that leads from epoch %d to epoch %d is missing or %w", alone.Latest().Number, latest.Number, vault.ErrDamaged)
	}
	return err
}

// checkCheckpoint reads the newest that no restart has given up, with all its pieces. A bucket without a block needs none.
func (i *Inspector) checkCheckpoint() error {
	heights, err := i.reader.manifests()
	if err != nil {
		return err
	}
	for _, height := range heights {
		manifest, _, err := i.reader.readManifest(height)
		if errors.Is(err, chain.ErrGivenUp) {
			continue
		} else if err == nil {
			err = i.readPieces(manifest)
		}
		if err != nil {
			return fmt.Errorf("checkpoint %d: %w", height, err)
		}
		return nil
	}
	if runs, err := i.reader.runs(); err != nil || len(runs) == 0 && i.counts[0] == 0 {
		return err
	}
	return fmt.Errorf("every checkpoint is %w", vault.ErrMissing)
}

func (i *Inspector) readPieces(of *replica.Manifest) error {
	var reading errgroup.Group
	reading.SetLimit(piecesAtOnce)
	for index, hash := range of.Pieces[:of.Needed] {
		reading.Go(func() error {
			_, err := i.reader.readPiece(hash, of.Sizes[index])
			return err
		})
	}
	return reading.Wait()
}

// checkRuns lists them before it asks where the volumes end, since an archive may replace runs by a volume at any time.
func (i *Inspector) checkRuns(note func(error) error) error {
	runs, err := i.reader.runs()
	if err != nil {
		return err
	} else if i.run != (run{}) && !slices.Contains(runs, i.run) {
		runs = append(runs, i.run)
	}
	failures := make([]error, len(runs))
	for index, each := range runs {
		_, failures[index] = i.reader.readRun(each)
	}
	reached, err := i.volumesEnd()
	if err != nil || len(runs) == 0 {
		return ignoreFalse(err)
	}
	reached = max(reached, max(runs[len(runs)-1].last, maxRunHeights)-maxRunHeights)
	for index, each := range runs {
		if each.last <= reached || errors.Is(failures[index], chain.ErrGivenUp) {
			continue
		} else if each.first > reached+1 {
			failures[index] = fmt.Errorf("what has heights %d to %d is %w", reached+1, each.first-1, vault.ErrMissing)
		}
		if reached = each.last; note(failures[index]) != nil {
			return failures[index]
		}
	}
	return nil
}

func (i *Inspector) volumesEnd() (uint64, error) {
	count, err := i.reader.vault.Count(folderOf(0), i.counts[0])
	if err != nil || count == 0 {
		return i.reader.network.Origin.Height, err
	}
	last, err := i.reader.openVolume(count - 1)
	if err != nil {
		return 0, err
	}
	return max(last.last, i.reader.network.Origin.Height), nil
}

func (i *Inspector) checkInherited(check func(replica.File, func(record.Source) error) error) error {
	network := i.reader.network
	if network.Origin.Height == 0 {
		return nil
	}
	return check(replica.File{Kind: replica.InheritedList}, func(from record.Source) error {
		list, err := histories.ReadInheritance(from, network.Genesis.Predecessor.History)
		for kind, files := range map[replica.FileKind]*histories.Inherited{replica.InheritedOutcomes: list.Outcomes, replica.InheritedBatches: list.Batches} {
			for _, last := range slices.Sorted(maps.Keys(maps.Collect(files.Listed()))) {
				if err == nil {
					err = check(replica.File{Kind: kind, Height: last}, func(from record.Source) error { return files.Check(last, from) })
				}
			}
		}
		return err
	})
}

// days returns those of the newest checkpoint that can tell.
func (i *Inspector) days() (days history.Days, _ error) {
	heights, err := i.reader.manifests()
	if err != nil {
		return nil, err
	}
	for _, height := range heights {
		manifest, _, err := i.reader.readManifest(height)
		if err == nil {
			days, err = manifest.Days(i.reader.readPiece)
		}
		if !isFalse(err) {
			return days, err
		}
	}
	return nil, fmt.Errorf("every checkpoint is missing or %w", vault.ErrDamaged)
}
