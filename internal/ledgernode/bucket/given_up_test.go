package bucket

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func newRestartable(t *testing.T, heights uint64) *world {
	w := newWorld(t, new(objects.Memory), heights)
	w.closesBlocks = true
	return w
}

// fork has the world go on for so many heights with some followers, and then go back. It returns the blocks that it has left.
func (w *world) fork(heights int, followers ...*archive) []block {
	backup, common := w.plain.files.(*disk.Memory).Backup(), len(w.blocks)
	for range heights {
		w.grow(1, followers...)
		for _, a := range followers {
			if a.keeper != nil {
				a.settle()
			}
		}
	}
	left := slices.Clone(w.blocks[common:])
	w.plain.files, w.blocks = backup, w.blocks[:common]
	w.plain.losePower()
	return left
}

// restart keeps the world's chain, which has parted from any other after some height.
func (w *world) restart(common int) {
	var kept []chain.Header
	for _, b := range w.blocks[min(common, len(w.blocks)-1):] {
		kept = append(kept, b.final.Header)
	}
	w.Restart(kept, ledgertest.Signer(0, 0))
}

// expectNone fails if an archive has any of some blocks, or knows a ref of theirs.
func (a *archive) expectNone(of []block) {
	a.Helper()
	for _, b := range of {
		if own, err := a.Block(b.final.Height); err == nil && own.Header == b.final.Header {
			a.Fatalf("it gives block %d of the other chain", own.Height)
		}
		for _, body := range mempool.BodiesOf(b.batches...) {
			if use := a.FindUse(refs.NameOf(instruction.NameOf(body))); use.Height > 0 {
				a.Fatalf("it has a ref of the other chain, at height %d", use.Height)
			}
		}
	}
}

func TestAnArchiveOfAChainThatWasGivenUpEndsWithTheKeptOneAlone(t *testing.T) {
	testkit.Slow(t)
	for name, each := range map[string]struct{ common, lost, kept int }{
		"one block is lost": {30, 1, 0}, "a short fork": {28, 3, 6}, "the shorter chain is kept": {30, 50, 4}, "the longer is kept": {2, 30, 40},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newRestartable(t, 4)
			archives := []*archive{w.newArchive(nil), w.newArchive(w.bucket)}
			w.grow(each.common, archives...)
			left := w.fork(each.lost, archives...)
			w.grow(each.kept)
			w.restart(each.common)
			for _, a := range archives {
				if a.losePower(); a.store.Height() > uint64(each.common) || a.store.Height() < uint64(each.common) && a.keeper == nil {
					t.Fatalf("it goes back to height %d", a.store.Height())
				}
				a.expectNone(left)
			}
			for range 50 {
				w.grow(1, archives...)
				_ = archives[1].keeper.Settle() // It may lack blocks, which it gets from its peers below.
			}
			for _, a := range archives {
				if a.askPeers(); a.keeper != nil {
					w.grow(0, a)
					a.heal()
				}
			}
			w.grow(4, archives...)
			for _, a := range archives {
				a.expectNone(left)
				a.expectAllAnswers()
			}
			if err := archives[1].inspect(); err != nil || archives[1].keeper.Status().Reason() != "" {
				t.Errorf("the bucket is left with %+v: %v", archives[1].keeper.Status(), err)
			}
		})
	}
}

func TestARestoreTakesNothingThatARestartHasGivenUp(t *testing.T) {
	t.Parallel()
	w := newRestartable(t, 8)
	a, founded := w.newArchive(w.bucket), w.History.Fork()
	w.grow(14, a)
	left := w.fork(21, a)
	w.restart(14)
	b, restored, err := w.restore(w.bucket)
	if b.start(); err != nil || restored.Final.Height != 14 || restored.Beyond > 0 {
		t.Fatalf("it gives %+v: %v", restored, err)
	}
	b.expectNone(left)
	w.grow(3, b)
	b.settle()
	if must.Succeed(t, Open(t.Context(), w.bucket, founded.First(), w.key).LearnHandovers()); founded.Latest().ID != w.History.Latest().ID {
		t.Error("the bucket lacks the restart")
	}
	if _, restored, err = w.restore(w.bucket); err != nil || restored.Final.Header != b.Final().Header {
		t.Errorf("it then gives %+v: %v", restored, err)
	}
}

// The archive has skipped to the kept chain, as one does that no peer shows the fork to.
func TestBlocksThatWereGivenUpAreNotServedFromBelowAGap(t *testing.T) {
	t.Parallel()
	for _, givenUp := range []int{3, 1} { // With a checkpoint among them, and without.
		w := newRestartable(t, 8)
		a := w.newArchive(nil)
		w.grow(6, a)
		left := w.fork(givenUp, a)
		w.grow(14)
		must.Do(a.store.LeaveGapTo(18))
		for height := uint64(19); height <= 20; height++ {
			must.Do(a.store.Append(must.Get(w.plain.SignedOnDisk(height))))
		}
		w.restart(6)
		a.losePower()
		a.expectNone(left)
	}
}

func TestGoingBackSurvivesAPowerCutAtAnyStepAndDeletesNoBlock(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w := newRestartable(t, 8)
	a := w.newArchive(nil)
	w.grow(14, a)
	left := w.fork(24, a)
	w.restart(14)
	before, errFull := a.files.(*disk.Memory).Backup(), errors.New("the disk is full")
	for steps, failure := 0, errFull; failure != nil; steps++ {
		files := before.Backup()
		opened := must.Get(store.Open(files, a.directory, a.options))
		retreat, _, err := replica.RetreatFor(opened, w.Network.Network)
		must.Succeed(t, err)
		files.FailAfter(steps, errFull)
		failure, a.files = opened.GoBack(retreat), files
		if a.losePower(); a.Final().Height != 14 || a.Results() != w.plain.Results() {
			t.Fatalf("cut after %d steps, it comes up at height %d", steps, a.Final().Height)
		}
		a.expectNone(left)
		for _, b := range left {
			if header := string(b.final.Header.Append(nil)); !files.AnyDurable(func(path string, data []byte) bool {
				return strings.Contains(path, "given-up-1000/chain") && strings.Contains(string(data), header)
			}) {
				t.Fatalf("cut after %d steps, it has lost block %d", steps, b.final.Height)
			}
		}
	}
}

func TestTheBucketKeepsTheBooksFromBeforeAForkInItsFirstVolumeThatWasGivenUp(t *testing.T) {
	t.Parallel()
	w := foundWorld(t, ledgertest.NewMarket(smallMarket).Holdings, new(objects.Memory), Limits{Heights: 64, Bytes: 1 << 20}, func(file *genesis.File) {
		file.Parameters.CheckpointInterval, file.Roles.Operators, file.Roles.OperatorThreshold = 4, []uint64{0}, 1
	})
	w.plain, w.closesBlocks = w.newArchive(nil), true
	a := w.newArchive(w.bucket)
	w.grow(34, a)
	w.fork(40, a)
	books := func() []string { return must.Get(a.keeper.vault.Names(replica.DaysBooks.String())) }
	before := books()
	kept := slices.DeleteFunc(slices.Clone(before), func(name string) bool { return must.Get(strconv.Atoi(name)) > 34 })
	if len(kept) == 0 || len(kept) == len(before) {
		t.Fatalf("the books are %v", before)
	}
	w.restart(34)
	a.files = disk.NewMemory()
	a.losePower()
	if must.Get(a.keeper.connect()); !slices.Equal(books(), kept) {
		t.Errorf("of the books %v, it leaves %v", before, books())
	}
}

func TestAnArchiveThatHasMissedARestartLeavesTheBucketAlone(t *testing.T) {
	t.Parallel()
	w := newRestartable(t, 4)
	unaware, kept := w.newArchive(w.bucket), w.newArchive(w.bucket)
	w.grow(14, unaware, kept)
	w.fork(16, unaware)
	itsWorld, itsNetwork := *w, *w.Network
	itsWorld.Network, itsNetwork.Network = &itsNetwork, w.History.Fork().First()
	w.restart(14)
	kept.losePower()
	w.grow(10, kept)
	kept.settle()
	unaware.world = &itsWorld
	unaware.link.intercept(func(_ context.Context, method, name string) error {
		if method == "delete" || method == "put" && !strings.Contains(name, recentFolder) {
			t.Errorf("it would %s %s", method, name)
		}
		return nil
	})
	if unaware.losePower(); !errors.Is(unaware.keeper.Settle(), errMissedRestart) {
		t.Errorf("its status is %+v", unaware.keeper.Status())
	}
}

// Bug 1495. Release 0.3 had only the base's operators sign, and each owner then installed the restart.
func TestTheBucketGivesARestartThatDropsAChangeOfOperators(t *testing.T) {
	t.Parallel()
	w := newRestartable(t, 8)
	a, founded, from := w.newArchive(w.bucket), w.History.Fork(), w.History.Latest()
	w.grow(4, a)
	successor := epoch.Operator{Member: 2, Key: genesis.Key(ledgertest.Key(2, 0))}
	former := []instruction.Signer{ledgertest.Signer(0, 0), ledgertest.Signer(1, 0)}[:from.Threshold]
	w.Change(100, w.Approve(&epoch.SetOperators{Operators: []epoch.Operator{successor}, Threshold: 1}, former...))
	a.settle()
	restart := w.SignRestart(from, &epoch.Restart{Base: w.blocks[3].final.Header}, former...)
	must.Succeed(t, w.History.TakeRestart([]*epoch.Handover{restart}))
	a.settle()
	must.Succeed(t, Open(t.Context(), w.bucket, founded.First(), w.key).LearnHandovers())
	if founded.Latest().ID != restart.Change.Hash() {
		t.Errorf("it gives epoch %d", founded.Latest().Number)
	}
}

func TestABucketPassesItsCheckJustAfterARestart(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, 1970, "given up") {
		return
	}
	w := newRestartable(t, 8)
	a := w.newArchive(w.bucket)
	w.grow(14, a)
	w.fork(21, a)
	w.restart(14)
	b, _, err := w.restore(w.bucket)
	must.Succeed(t, err)
	b.start()
	b.settle()
	w.expectSoundBucket()
}
