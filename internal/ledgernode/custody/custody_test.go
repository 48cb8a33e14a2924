package custody

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func tableOf(stakes ...uint64) *stake.Table { return must.Get(stake.NewTable(stakes)) }

func TestTheKeepersAreTheFewestWithOverAThirdOfStake(t *testing.T) {
	for table, want := range map[*stake.Table][]stake.Index{
		tableOf(1): {0}, tableOf(1, 1, 1): {0, 1}, tableOf(1, 5, 5, 9): {3}, tableOf(0, 2, 2, 2, 3, 2, 2, 2): {4, 1, 2},
	} {
		if got := Keepers(table); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestAFormerKeeperStaysAnArchive(t *testing.T) {
	files := disk.NewMemory()
	for step, table := range []*stake.Table{tableOf(1, 9), tableOf(9, 1), tableOf(1, 9)} {
		if archive := must.Get(Assume(files, "ledger", table, 0)); archive != (step > 0) {
			t.Errorf("under table %d it is an archive: %t", step, archive)
		}
		files.CutPower()
	}
}

func epochOf(stakes ...uint64) *epoch.Epoch {
	file := &genesis.File{Parameters: genesis.Parameters{BlockInterval: 2000}}
	for _, amount := range stakes {
		file.Validators = append(file.Validators, genesis.Validator{Stake: amount})
	}
	return epoch.First(file)
}

func TestNewKeepersRestartInTurn(t *testing.T) {
	before, after, began := epochOf(1, 1, 1, 9), epochOf(3, 3, 3, 3), time.Unix(1_800_000_000, 0)
	for self, wait := range []time.Duration{10 * time.Second, 20 * time.Second, 0} {
		duty, waited := &Duty{Self: stake.Index(self), ByStake: true, Files: disk.NewMemory()}, time.Duration(0)
		duty.Review(before)
		for now, restart := began, false; !restart && now.Sub(began) < time.Minute; {
			if restart, now = duty.Tick(now, after); restart {
				waited = now.Sub(began)
			}
		}
		if duty.Review(after); waited != wait || duty.Kept() != (wait > 0) || duty.IsDue(after) {
			t.Errorf("validator %d restarts after %v, and is an archive: %t", self, waited, duty.Kept())
		}
	}
}

func TestOnlyAnUnseenDiskStaysAnArchiveWithoutItsMark(t *testing.T) {
	for _, remote := range []bool{false, true} {
		duty := &Duty{ByStake: true, Files: disk.NewMemory(), Remote: remote}
		duty.Review(epochOf(9, 1))
		duty.WasMistaken(epochOf(9, 1), true) // It gets a block as a keeper. Without one it has nothing to keep (bug 1814).
		if duty.Review(epochOf(1, 9)); duty.OutlastsRelaying(false, true) != remote {
			t.Errorf("remote: %t, kept: %t", remote, duty.Kept())
		}
	}
}

// playAudit has 100 equal relays claim to be archives for an hour, and returns the least stake that counted after the
// first 10 minutes, and how many blocks were asked for.
func playAudit(answers func(stake.Index) bool) (least uint64, asked int) {
	return playAuditWith(answers, func(stake.Index) [16]byte { return [16]byte{} })
}

func playAuditWith(answers func(stake.Index) bool, bucketOf func(stake.Index) [16]byte) (least uint64, asked int) {
	table, audit, began := tableOf(slices.Repeat([]uint64{1}, 100)...), NewAudit(), time.Unix(1_800_000_000, 0)
	least = table.Total()
	for now := began; now.Sub(began) < time.Hour; now = now.Add(5 * time.Second) {
		for _, peer := range table.Largest() {
			audit.Claimed(now, peer, bucketOf(peer))
		}
		if peer, height := audit.Next(now, table, Needed(table), Copy{}, func() uint64 { return 1 }); height > 0 {
			if asked++; answers(peer) {
				audit.Proved(now, peer)
			}
		}
		if now.Sub(began) > renewal {
			least = min(least, audit.Stake(now, table, Copy{}))
		}
	}
	return least, asked
}

func TestNoMoreArchivesAreAskedThanAreNeeded(t *testing.T) {
	if least, asked := playAudit(func(stake.Index) bool { return true }); least != 34 || asked != 34*6 {
		t.Errorf("a stake of %d counted, for %d blocks", least, asked)
	}
}

func TestSilentClaimantsKeepNoArchiveFromBeingCounted(t *testing.T) {
	if least, _ := playAudit(func(peer stake.Index) bool { return peer >= 33 }); least < 34 {
		t.Errorf("a stake of %d counted", least)
	}
}

func TestABucketCountsOnceAndItsSharersKeepNoOtherArchiveFromBeingAsked(t *testing.T) {
	for sharers, want := range map[stake.Index]uint64{100: 1, 90: 11, 60: 34} {
		least, _ := playAuditWith(func(stake.Index) bool { return true }, func(peer stake.Index) (bucket [16]byte) {
			if peer < sharers {
				bucket[0] = 1
			}
			return bucket
		})
		if least != want {
			t.Errorf("with %d in one bucket, a stake of %d counted", sharers, least)
		}
	}
}

func TestARelayIsMistakenForAnArchiveOnlyIfItsDirectoryWasNeverMarked(t *testing.T) {
	for _, marked := range []bool{false, true} {
		duty := &Duty{ByStake: true, Files: disk.NewMemory(), Directory: "ledger"}
		if duty.Review(epochOf(9, 1)); duty.WasMistaken(epochOf(9, 1), false) {
			t.Error("a keeper is mistaken")
		}
		if marked {
			must.Get(Assume(duty.Files, duty.Directory, tableOf(9, 1), 0))
		}
		if duty.WasMistaken(epochOf(1, 9), true) == marked {
			t.Errorf("with a mark: %t, it is mistaken: %t", marked, !marked)
		}
	}
}

func TestARemoteLedgerNodeIsMistakenForAnArchiveOnlyIfItGotNoBlockAsAKeeper(t *testing.T) {
	for _, gotBlock := range []bool{false, true} {
		duty := &Duty{ByStake: true, Remote: true, Files: disk.NewMemory(), Directory: "ledger"}
		duty.Review(epochOf(9, 1))
		if duty.Review(epochOf(9, 1)); duty.WasMistaken(epochOf(9, 1), gotBlock) {
			t.Error("a keeper is mistaken")
		}
		mistaken := duty.WasMistaken(epochOf(1, 9), true)
		if duty.Review(epochOf(1, 9)); mistaken == gotBlock || duty.IsDue(epochOf(9, 1)) == gotBlock || duty.WasMistaken(epochOf(1, 9), true) {
			t.Errorf("with a block: %t, it is mistaken: %t, and kept: %t", gotBlock, mistaken, duty.Kept())
		}
	}
}
