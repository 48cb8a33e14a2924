package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func TestNothingElseMayUseARunningValidatorsData(t *testing.T) {
	n := startNetwork(t, 1)
	v := n.validators[0]
	for what, err := range map[string]error{
		"a second process": node.Run(t.Context(), v.options()), "an override": node.OverrideRecord(v.home), "a founding": node.Found(v.home),
	} {
		if !errors.Is(err, disk.ErrLocked) {
			t.Errorf("%s: %v", what, err)
		}
	}
	n.transfer("undisturbed")
	v.stop()
	if node.Found(v.home) == nil {
		t.Error("a validator that has run got a fresh signing record")
	}
	n.check(os.RemoveAll(v.home.Paths.Data))
	n.check(os.Remove(engine.NotePath(v.home.Paths.Data)))
	if err := node.Found(v.home); err == nil || !strings.Contains(err.Error(), "has run before") {
		t.Errorf("with only its ledger node's chain left: %v", err)
	}
}

func TestAValidatorRefusesItsDataWithAnotherChainsGenesis(t *testing.T) {
	n := startNetwork(t, 1)
	v := n.validators[0]
	v.awaitFinal()
	v.stop()
	other, options := *n.cluster.Genesis, v.options()
	other.Time++
	options.Home.Paths.Genesis = filepath.Join(t.TempDir(), "genesis.json")
	n.check(other.Save(options.Home.Paths.Genesis))
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	if err := node.Run(ctx, options); err == nil || !strings.Contains(err.Error(), "has the data of another chain") {
		t.Errorf("it ended with %v", err)
	}
	v.start()
	n.transfer("afterwards")
}

func TestAFailingDiskStopsTheNodeAndItRecovers(t *testing.T) {
	n := startNetwork(t, 4)
	v := n.validators[0]
	for _, failure := range []syscall.Errno{syscall.ENOSPC, syscall.EIO} {
		v.disk.full.Store(failure == syscall.ENOSPC)
		v.disk.broken.Store(failure == syscall.EIO)
		select {
		case err := <-v.ended:
			if !errors.Is(err, failure) {
				t.Fatalf("after %q it ended with: %v", failure, err)
			}
		case <-time.After(patience):
			t.Fatalf("it runs on after %q", failure)
		}
		missed := n.transfer(failure.Error())
		v.start()
		v.awaitVoting(missed.Height)
	}
	n.validators[1].stop()
	n.transfer("needs its vote")
}

// damage overwrites the middle of every file under a directory that is chosen.
func damage(n *network, dir string, chosen func(path string) bool) {
	damaged := 0
	n.check(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !chosen(path) {
			return err
		}
		data, err := os.ReadFile(path)
		if len(data) > 0 {
			data[len(data)/2] ^= 0xff
			damaged++
		}
		return errors.Join(err, os.WriteFile(path, data, 0o600))
	}))
	if damaged == 0 {
		n.Fatal("there was nothing to damage")
	}
}

func isSigningRecord(path string) bool { return filepath.Base(filepath.Dir(path)) == "signing" }

func TestCorruptChainDataIsFetchedAgain(t *testing.T) {
	n := startNetwork(t, 4)
	v, before := n.validators[0], n.transfer("before")
	v.awaitCheckpointsPast(before.Height)
	v.stop()
	for _, dir := range []string{v.home.Paths.Data, v.home.Ledger.Data} {
		damage(n, dir, func(path string) bool { return !isSigningRecord(path) })
	}
	v.start()
	v.awaitVoting(before.Height + 8)

	n.validators[1].stop()
	n.transfer("needs its vote")
	answer, err := v.api.Service().ListBlocks(t.Context(), &v1.ListBlocksRequest{FromHeight: before.Height})
	n.check(err)
	if got := answer.Blocks[0].Block.Hash; got != before.BlockHash.String() {
		t.Errorf("height %d is %s, was %s", before.Height, got, before.BlockHash)
	}
}

func (v *validator) awaitCheckpointsPast(height uint64) {
	v.Helper()
	v.awaitVoting(height + 8)
	v.await("past two checkpoints", func(*v1.GetNetworkResponse) bool {
		saved, _ := filepath.Glob(filepath.Join(v.home.Ledger.Data, "checkpoints", strings.Repeat("[0-9]", 16)))
		return len(saved) >= 2 && filepath.Base(saved[len(saved)-2]) > fmt.Sprintf("%016d", height)
	})
}

func TestAnArchiveKeepsItsHistoryAndIsNotHealthyUntilItIsWhole(t *testing.T) {
	n := startNetwork(t, 4)
	v, before := n.validators[0], n.transfer("before")
	hasCondition := func(condition v1.Condition) {
		v.await(condition.String(), func(status *v1.GetNetworkResponse) bool { return status.Condition == condition })
	}
	for _, each := range n.validators {
		each.awaitCheckpointsPast(before.Height)
	}
	for _, each := range n.validators {
		each.stop()
	}
	// The only sound copy of the block stays away at first.
	for _, each := range n.validators[:3] {
		path := filepath.Join(each.home.Ledger.Data, "chain", "0000000000000001")
		data, err := os.ReadFile(path)
		n.check(err)
		n.check(os.WriteFile(path, bytes.ReplaceAll(data, []byte("before"), []byte("bdfore")), 0o600))
		each.start()
	}
	hasCondition(v1.Condition_CONDITION_REPAIRING)
	n.transfer("goes on meanwhile")

	n.validators[3].start()
	hasCondition(v1.Condition_CONDITION_HEALTHY)
	for height := uint64(1); height <= before.Height+8; height++ {
		_, err := v.api.Service().ListBlocks(t.Context(), &v1.ListBlocksRequest{FromHeight: height})
		n.check(err)
	}
}

func TestACorruptSigningRecordStopsTheSigningUntilOverridden(t *testing.T) {
	n := startNetwork(t, 2)
	v, before := n.validators[0], n.transfer("before")
	v.stop()
	damage(n, v.home.Paths.Data, isSigningRecord)
	for range 2 { // Starting must not make the record look sound.
		v.start()
		v.awaitStalled()
		time.Sleep(time.Second)
		if status := v.awaitStalled(); status.Voting || !strings.Contains(status.Reason, "tidewater restart") {
			t.Fatalf("with a corrupt record: %v", status)
		}
		v.stop()
	}
	n.check(node.OverrideRecord(v.home))
	v.start()
	n.transfer("after")
	if again := n.transfer("before"); again.BlockHash != before.BlockHash {
		t.Error("a retry was answered from another block")
	}
}

// Two validators that went back in time together can't tell, by asking each
// other, that the chain has moved on.
func TestTheReportedHeightDoesNotFallWhenOnlyOldDisksAreInReach(t *testing.T) {
	n := startNetwork(t, 7)
	restored, emptied, backup := n.validators[0], n.validators[1], t.TempDir()
	restored.stop()
	home := filepath.Dir(restored.home.Paths.Data)
	n.check(os.CopyFS(backup, os.DirFS(home)))
	restored.start()
	n.transfer("first")
	reported := n.transfer("second").Height
	for _, v := range []*validator{restored, emptied} {
		v.awaitVoting(reported)
		v.stop()
		n.check(errors.Join(os.RemoveAll(v.home.Paths.Data), os.RemoveAll(v.home.Ledger.Data)))
	}
	for _, dir := range []string{restored.home.Paths.Data, restored.home.Ledger.Data} {
		n.check(os.CopyFS(dir, os.DirFS(filepath.Join(backup, filepath.Base(dir)))))
	}

	n.sides.Store(&[]int{1, 1, 0, 0, 0, 0, 0})
	restored.start()
	emptied.start()
	for _, v := range []*validator{restored, emptied} {
		if status := v.awaitStalled(); status.Final != nil {
			t.Errorf("validator %d reports height %d after %d", v.number, status.Final.Height, reported)
		}
		if statement, err := v.api.Positions(t.Context(), n.member); err == nil {
			t.Errorf("validator %d gives the positions of height %d after %d", v.number, statement.Height, reported)
		}
	}
	n.sides.Store(nil)
	restored.awaitVoting(reported)
	emptied.awaitVoting(reported)
}

// With a quorum of its own, a validator can ratify a block and its closing block in one call. It must still find its
// nonce in the first.
func TestALoneValidatorIsSureOfItsHeightSoonAfterEachStart(t *testing.T) {
	v := startNetwork(t, 1).validators[0]
	for range 8 {
		v.stop()
		v.start()
		var blocks uint64 // of transfers since the start, as counted before the status
		v.await("sure", func(status *v1.GetNetworkResponse) bool {
			if status.Final == nil && status.Voting && blocks > 8 {
				t.Fatalf("it is unsure after %d blocks", blocks)
			}
			page := v.fetch(v.home.Listen.Admin, "/metrics")
			blocks = 0
			for _, count := range regexp.MustCompile(`\ntidewater_final_blocks_total\S+ (\d+)`).FindAllSubmatch(page, -1) {
				blocks += must.Get(strconv.ParseUint(string(count[1]), 10, 64))
			}
			return status.Final != nil
		})
	}
}
