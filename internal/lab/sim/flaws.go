package sim

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/storage/datadir"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// miscompute gives some of the spare machines (see isSpare) a build that computes wrong results, the same on all of
// them. They hold under a third of stake, so the other validators must be unaffected. The fault ends as the documents
// tell operators to end it: the old build goes back, and the alarm's file is removed.
func miscompute(w *world) func() {
	flaw := workload.Flaw{From: dawn.Add(w.now + 2*w.network.Parameters.ClockTolerance.Duration())} // No block is dated that late yet.
	return w.onAll(func(m *machine) func() {
		if !m.isSpare() || m.faulty || m.flaw.IsOpen() || w.chance(0.2) {
			return nothing
		}
		w.note("FAULT %v computes wrong results", m)
		m.flaw = flaw
		return func() {
			defer m.holdWithoutPower()()
			m.replaceFlaw(workload.Flaw{})
		}
	})
}

// replaceFlaw installs another build on a machine whose ledger node is down, and removes any alarm, from its backup too.
func (m *machine) replaceFlaw(flaw workload.Flaw) {
	m.flaw = flaw
	removeAlarm(m.disk.Memory)
	if m.backup != nil {
		removeAlarm(m.backup)
	}
}

func removeAlarm(from *disk.Memory) {
	if err := from.Remove(filepath.Join(ledgerDirectory, datadir.AlarmFile)); !errors.Is(err, fs.ErrNotExist) {
		must.Do(errors.Join(err, from.SyncDirectory(ledgerDirectory)))
	}
}

// isFoundOut reports whether a flawed build has refused to start, because it can't repeat the results on its disk.
func (m *machine) isFoundOut(err error) bool {
	return m.flaw.IsOpen() && errors.Is(err, replica.ErrDiverged)
}
