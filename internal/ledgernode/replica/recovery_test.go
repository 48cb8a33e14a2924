package replica

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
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
	index := v.store.ArchivedRefs()
	if index == nil {
		return nil
	}
	entries, err := index.Read(0, int(index.Len()))
	for i := 0; i < len(entries) && err == nil; i++ {
		_, err = index.Lookup(entries[i].Key, 0, uint64(len(entries)))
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
	testkit.Slow(t)
	w := newWorld(t)
	leader := w.validator()
	links := leader.lead(4*testInterval + 3)
	targets := []target{
		{"data/chain", 0}, {"data/chain", 0.5}, {"data/chain", 1}, {"data/checkpoints", 0}, {"data/checkpoints", 1},
		{"data/archived-refs", 0}, {"data/archived-refs", 1}, // a run of the index, and the log
	}
	for _, options := range []store.Options{archiveOptions, pruningOptions} {
		for _, at := range targets {
			if at.folder == "data/archived-refs" && !options.Archive {
				continue
			}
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
	file := must.Get(v.store.ReadCheckpoint(4 * testInterval))
	for _, spoiled := range [][]byte{append(slices.Clone(file.Contents), 0), file.Contents[:len(file.Contents)-1], []byte("\x00\x00\x00\x07rubbish")} {
		must.Do(v.store.WriteCheckpoint(store.Checkpoint{Height: file.Height, Needs: file.Needs, Spares: file.Spares, Contents: spoiled}, nil))
		v.stop()
		before := v.filesIn("data/chain", "data/checkpoints", "data/pieces")
		if err := v.tryToStart(); err == nil || !strings.Contains(err.Error(), "checkpoint 32") {
			t.Fatalf("started with: %v", err)
		}
		if !maps.EqualFunc(before, v.filesIn("data/chain", "data/checkpoints", "data/pieces"), bytes.Equal) {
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

// blockCounter makes no mistake. It counts the blocks that are executed.
type blockCounter struct{ blocks int }

func (c *blockCounter) Limits(_ *chain.Block, right ledger.Limits) ledger.Limits {
	c.blocks++
	return right
}

func (*blockCounter) AlsoCovers(*chain.Block) []byte { return nil }

// startCounting starts a stopped validator, and returns how many blocks it executed before it was up.
func (v *validator) startCounting() (executed int, err error) {
	opened, err := store.Open(v.disk, "data", v.options)
	if err != nil {
		return 0, err
	}
	var counter blockCounter
	started, err := Open(Config{Store: opened, Network: v.network, Opening: v.world.opening, Mistakes: &counter})
	if err != nil {
		return 0, errors.Join(err, opened.Close())
	}
	v.Replica = started
	return counter.blocks, nil
}

// Nothing answers, not even /health, until Open has returned. So its work must not grow with the age of the chain.
func TestAnArchiveStartsInBoundedTime(t *testing.T) {
	const age, bound = 40 * testInterval, (maxUnsavedIntervals + 2) * testInterval
	w := newForgetfulWorld(t)
	leader := w.validatorWith(store.Options{RefTableEntries: 128})
	links, _ := leader.leadTransfers(age + 8*testInterval + testInterval/2)
	archive := w.validatorWith(archiveOptions)
	archive.follow(links[:age+2])
	archive.saveCheckpoints()
	archive.stop()
	copyOfArchive := func() *validator {
		v := &validator{world: w, disk: archive.disk.Backup(), options: archiveOptions}
		v.start()
		return v
	}

	t.Run("after a power cut in a snapshot sync", func(t *testing.T) {
		m, _ := leader.manifest()
		for writes, done := 0, false; !done; writes++ {
			v := copyOfArchive()
			must.Do(v.fetch(m, false, leader))
			v.disk.FailAfter(writes, errors.New("the power is cut"))
			done = v.Import(m) == nil
			v.disk.CutPower()
			v.stop()
			if executed := must.Get(v.startCounting()); executed > bound {
				t.Fatalf("with the power cut after %d writes, it executed %d blocks of a chain of %d before it was up", writes, executed, age+2)
			} else if v.Final().Height < age+2 {
				t.Fatalf("with the power cut after %d writes, it is back at height %d", writes, v.Final().Height)
			}
			v.stop()
		}
	})

	t.Run("after one bit of its index of refs has flipped", func(t *testing.T) {
		v := copyOfArchive()
		v.stop()
		v.disk.Damage("data/archived-refs/log-0", 0)
		if executed := must.Get(v.startCounting()); executed > bound {
			t.Fatalf("it executed %d blocks of a chain of %d before it was up", executed, age+2)
		}
		v.stop()
	})
}

// A flipped bit in any of these places costs some height at most: see TestDamageAnywhereCostsOnlyHeight.
func TestAnUnreadableSectorCostsOnlyHeight(t *testing.T) {
	w := newWorld(t)
	leader := w.validator()
	links := leader.lead(2*testInterval + 3)
	for _, folder := range []string{"data/checkpoints", "data/pieces", "data/archived-refs", "data/chain"} {
		for quarter := range int64(4) {
			v := w.validatorWith(store.Options{Archive: folder == "data/archived-refs"})
			v.follow(links)
			v.saveCheckpoints()
			v.stop()
			names := must.Get(v.disk.List(folder))
			path := filepath.Join(folder, names[len(names)-1])
			v.disk.MakeUnreadable(path, must.Get(v.disk.Open(path)).Size()*quarter/4)
			if err := v.tryToStart(); err != nil || !slices.Contains(v.disk.Paths(), path) {
				t.Fatalf("%s, quarter %d: it doesn't start, or has removed the file: %v", path, quarter, err)
			}
			v.follow(links)
			v.repairFrom(leader)
			v.agreeWith(leader, links)
			v.expectWholeHistory(leader)
		}
	}
}

// A long run of blocks becomes final at once, and the power fails before any of their checkpoints is saved.
func TestASoundDiskStartsWhereItStoppedHoweverOldItsCheckpoint(t *testing.T) {
	for _, saved := range []int{0, testInterval} {
		v := newWorld(t).validator()
		v.lead(saved)
		v.saveCheckpoints()
		var finals []chain.FinalBlock
		last := v.tip()
		for range 2 * maxOpeningIntervals * testInterval {
			last = v.grow(last, nil)
			finals = append(finals, v.world.proof(last))
		}
		must.Succeed(t, v.Finalize(finals...))
		if v.losePower(); v.Final().Height != last.Height {
			t.Errorf("it stopped at height %d, and starts at %d", last.Height, v.Final().Height)
		}
	}
}
