package replica

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
)

var (
	archiveOptions = store.Options{Archive: true, SegmentSize: 16 << 10, RefTableEntries: 128}
	pruningOptions = store.Options{KeepHeights: testInterval, SegmentSize: 16 << 10, RefTableEntries: 128}
)

// harms are what can happen to a file of a size.
var harms = map[string]func(files *disk.Memory, path string, size int64){
	"first bit flipped":  func(files *disk.Memory, path string, _ int64) { files.Damage(path, 0) },
	"middle bit flipped": func(files *disk.Memory, path string, size int64) { files.Damage(path, size/2) },
	"last bit flipped":   func(files *disk.Memory, path string, size int64) { files.Damage(path, size-1) },
	"cut short": func(files *disk.Memory, path string, size int64) {
		must.Do(must.Get(files.Open(path)).Truncate(size / 3))
	},
	"removed": func(files *disk.Memory, path string, _ int64) { must.Do(files.Remove(path)) },
}

// A target is a file, by its place in a folder from 0 (the first) to 1 (the last).
type target struct {
	folder string
	place  float64
}

func (at target) suffer(files *disk.Memory, harm string) (path string) {
	names := must.Get(files.List(at.folder))
	path = filepath.Join(at.folder, names[int(at.place*float64(len(names)-1))])
	harms[harm](files, path, must.Get(files.Open(path)).Size())
	return path
}

func (v *validator) filesIn(folders ...string) map[string][]byte {
	files := map[string][]byte{}
	for _, folder := range folders {
		for _, name := range must.Get(v.disk.List(folder)) {
			path := filepath.Join(folder, name)
			files[path] = must.Get(disk.ReadFile(v.disk, path))
		}
	}
	return files
}

// recoverFrom does what a node does: it catches up, and restarts whenever its store fails.
func (v *validator) recoverFrom(leader *validator, links []link) {
	for restarts := 0; v.Final().Height < leader.Final().Height; {
		next := links[v.Final().Height]
		err := v.apply(next)
		if err == nil && next.Height == leader.Final().Height {
			err = v.lookUpEveryRef()
		}
		for ; err != nil; err = v.tryToStart() {
			restarts++
			if restarts > 8 || !errors.Is(err, store.ErrCorrupt) {
				v.world.Fatalf("after %d restarts: %v", restarts, err)
			}
			v.stop()
		}
	}
}

func (v *validator) lookUpEveryRef() error {
	entries, err := v.store.Refs().Read(0, int(v.store.Refs().Len()))
	for i := 0; i < len(entries) && err == nil; i++ {
		_, err = v.store.Refs().Lookup(entries[i].Key, 0, uint64(len(entries)))
	}
	return err
}

// repairFrom scrubs the history and fills its gaps. It returns how many blocks that took.
func (v *validator) repairFrom(leader *validator) (fetched int) {
	for !must.Get(v.store.Scrub()) {
	}
	for _, gap := range v.store.Gaps() {
		for height := gap.First; height <= gap.Last; height++ {
			if v.store.Check(height) != nil {
				listing, batches, err := leader.readBlock(height)
				must.Do(errors.Join(err, v.store.Repair(listing.Final, batches, listing.Outcomes)))
				fetched++
			}
		}
	}
	return fetched
}

func (v *validator) expectWholeHistory(leader *validator) {
	if gaps := v.store.Gaps(); len(gaps) > 0 || v.options.Archive && v.store.Oldest() != 1 {
		v.world.Fatalf("history from %d, with gaps %v", v.store.Oldest(), gaps)
	}
	for height := v.store.Oldest(); height <= leader.Final().Height; height++ {
		must.Succeed(v.world, v.store.Check(height))
		if !bytes.Equal(must.Get(v.store.Outcomes(height)), must.Get(leader.store.Outcomes(height))) {
			v.world.Fatalf("the outcomes of height %d differ", height)
		}
	}
}

func TestEveryHarmToEveryKindOfFileIsRepaired(t *testing.T) {
	w := newWorld(t)
	leader := w.validator()
	links := leader.lead(4*testInterval + 3)
	targets := []target{
		{"data/chain", 0}, {"data/chain", 0.5}, {"data/chain", 1}, {"data/checkpoints", 0}, {"data/checkpoints", 1},
		{"data/refs", 0}, {"data/refs", 1}, // a run of the index, and the log
	}
	for _, options := range []store.Options{archiveOptions, pruningOptions} {
		for _, at := range targets {
			for harm := range harms {
				for _, running := range []bool{false, true} {
					t.Run(fmt.Sprintf("archive %v, %v %s, running %v", options.Archive, at, harm, running), func(t *testing.T) {
						own := *w
						own.TB = t
						own.validatorWith(options).survive(at, harm, running, leader, links)
					})
				}
			}
		}
	}
}

func (v *validator) survive(at target, harm string, running bool, leader *validator, links []link) {
	// The log ends at a checkpoint, so damage to its last file is below that.
	v.follow(links[:3*testInterval])
	v.saveCheckpoints()
	if !running {
		v.stop()
	}
	sound := v.filesIn(at.folder)
	harmed := at.suffer(v.disk, harm)
	// A block may be lost if it is in the file, or if a running node has yet to write it there.
	atRisk := slices.DeleteFunc(slices.Clone(links), func(l link) bool {
		return !bytes.Contains(sound[harmed], l.Header.Append(nil)) && !(running && l.Height > 3*testInterval)
	})
	if !running {
		before := v.filesIn("data/chain", "data/checkpoints")
		v.start()
		after := v.filesIn("data/chain", "data/checkpoints")
		for path, contents := range before {
			if !bytes.HasPrefix(after[path], contents) && (path != harmed || at.folder == "data/chain") {
				v.world.Fatalf("starting removed or cut %s", path)
			}
		}
	}
	for range 2 {
		v.recoverFrom(leader, links)
		if fetched := v.repairFrom(leader); fetched > len(atRisk) {
			v.world.Errorf("harm to a file with %d blocks cost %d", len(atRisk), fetched)
		}
		v.agreeWith(leader, links)
		v.expectWholeHistory(leader)
		v.saveCheckpoints()
		v.losePower()
	}
}

// Validators check a state by its hash, so a bug in reading one strikes them all.
func TestASoundCheckpointThatCannotBeLoadedStopsTheNodeAndIsKept(t *testing.T) {
	w := newWorld(t)
	v := w.validatorWith(pruningOptions)
	v.lead(4 * testInterval)
	v.saveCheckpoints()
	file := must.Get(openCheckpoint(v.store, 4*testInterval))
	state := must.Get(io.ReadAll(file.state))
	for _, spoiled := range [][]byte{append(state, 0), state[:len(state)-1], []byte("\x00\x00\x00\x07rubbish")} {
		must.Do(writeCheckpoint(v.store, file.checkpointHeader, func(out io.Writer) error {
			_, err := out.Write(spoiled)
			return err
		}))
		v.stop()
		before := v.filesIn("data/chain", "data/checkpoints", "data/refs")
		if err := v.tryToStart(); err == nil || !strings.Contains(err.Error(), "checkpoint 32") {
			t.Fatalf("started with: %v", err)
		}
		if !maps.EqualFunc(before, v.filesIn("data/chain", "data/checkpoints", "data/refs"), bytes.Equal) {
			t.Fatal("the files were changed")
		}
		// An operator may move it away, and start from the one before.
		must.Do(v.disk.Remove("data/checkpoints/0000000000000032"))
		v.start()
		if v.Final().Height != 4*testInterval {
			t.Fatalf("at height %d", v.Final().Height)
		}
		v.saveCheckpoints()
	}
}

// If every node of a network that prunes has such damage, nobody has anything to fetch.
func TestAPruningNodeNeedsOnlyTheOneRefThatIsDamaged(t *testing.T) {
	const path, entrySize = "data/refs/log-0", 44
	v := newWorld(t).validatorWith(pruningOptions)
	v.lead(8 * testInterval)
	v.saveCheckpoints()
	sound, length := must.Get(disk.ReadFile(v.disk, path)), v.store.Refs().Len()
	v.disk.Damage(path, 3*entrySize)
	if err := v.lookUpEveryRef(); !errors.Is(err, store.ErrCorrupt) {
		t.Fatal(err)
	}
	v.stop()
	v.start()
	if v.Final().Height != 0 {
		t.Fatal("the chain was not pruned, so this shows nothing")
	}
	v.stop()
	aside := must.Get(disk.ReadFile(v.disk, fmt.Sprintf("data/refs/entries-3-%d.aside", length)))
	must.Get(must.Get(v.disk.Open(path)).Write(slices.Concat(sound[3*entrySize:4*entrySize], aside[entrySize:])))
	v.start()
	if v.Final().Height != 8*testInterval || v.lookUpEveryRef() != nil {
		t.Errorf("at height %d", v.Final().Height)
	}
}
