package devnet

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestASlowDisksSyncWaitsForAllThatWasWritten(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		slow := &slowDisk{FS: disk.OS{}, wait: time.Sleep, figures: func() workload.Grey { return workload.Grey{Sync: 250, WriteRate: 2} }}
		large, small := must.Get(slow.Create(filepath.Join(dir, "large"))), must.Get(slow.Create(filepath.Join(dir, "small")))
		defer large.Close()
		defer small.Close()
		began := time.Now()
		must.Get(large.Write(make([]byte, 1e6)))
		written := time.Since(began)
		must.Do(small.Sync())
		if synced := time.Since(began); written != 0 || synced != 750*time.Millisecond {
			t.Errorf("written after %v, and synced after %v", written, synced)
		}
	})
}

func TestLossesDelayOnlyTheVictimsLinks(t *testing.T) {
	fault := workload.Fault{Action: workload.LosePackets, Validators: []int{1}, Grey: workload.Grey{Loss: 0.5}}
	delays := func(l losses, to int) (total time.Duration) {
		for range 200 {
			total += l.delay(to, 0)
		}
		return total
	}
	victim, other := losses{}.after(fault, 1), losses{}.after(fault, 0)
	if delays(victim, 0) == 0 || delays(other, 1) == 0 || delays(other, 2) != 0 {
		t.Errorf("the victim has %+v, and another %+v", victim, other)
	}
	fault.Loss = 0
	if delays(victim.after(fault, 1), 0)+delays(other.after(fault, 0), 1) != 0 {
		t.Error("the losses outlast their fault")
	}
}
