package workload

import (
	"errors"
	"fmt"
	"time"
)

// A grey fault leaves a validator running and connected, but makes it worse. It lasts, also through restarts, until
// the same action is played without its figures.

// Grey holds the figures of the grey faults.
type Grey struct {
	// Factor is how many times longer Slow makes all work take.
	Factor float64 `json:"factor,omitempty"`
	// Stutter freezes a validator for Freeze, once in Every.
	Freeze Millis `json:"freeze_ms,omitempty"`
	Every  Millis `json:"every_ms,omitempty"`
	// SlowDisk adds Sync to each sync, and writes at most WriteRate megabytes a second.
	Sync      Millis  `json:"sync_ms,omitempty"`
	WriteRate float64 `json:"write_mb_per_s,omitempty"`
	// Loss is the share of packets that LosePackets drops.
	Loss float64 `json:"loss,omitempty"`
}

const (
	// slowSlice is for how long a slow validator runs between two stops.
	slowSlice = 10 * time.Millisecond
	maxFactor = 1000
)

// Duty returns for how long Slow or Stutter stops a validator, and for how long it then lets it run. If stopped is
// zero, the fault ends an earlier one.
func (f Fault) Duty() (stopped, running time.Duration) {
	if f.Action == Slow {
		return time.Duration(max(0, f.Factor-1) * float64(slowSlice)), slowSlice
	}
	return f.Freeze.Duration(), (f.Every - f.Freeze).Duration()
}

func (g Grey) check() error {
	switch {
	case g.Factor != 0 && (g.Factor < 1 || g.Factor > maxFactor):
		return fmt.Errorf("factor: must be from 1 to %d", maxFactor)
	case g.Freeze < 0 || g.Freeze > 0 && g.Every <= g.Freeze:
		return errors.New("freeze_ms: must not be negative, and needs a longer every_ms")
	case g.Sync < 0 || g.WriteRate < 0:
		return errors.New("sync_ms, write_mb_per_s: must not be negative")
	case g.Loss < 0 || g.Loss >= 1:
		return errors.New("loss: must be at least 0, and below 1")
	}
	return nil
}

func (f Fault) describeGrey() string {
	switch {
	case f.Grey == Grey{}:
		return "end of " + string(f.Action)
	case f.Action == Slow:
		return fmt.Sprintf("%v times slower", f.Factor)
	case f.Action == Stutter:
		return fmt.Sprintf("frozen for %v in every %v", f.Freeze.Duration(), f.Every.Duration())
	case f.Action == LosePackets:
		return fmt.Sprintf("%.3g%% of packets lost", 100*f.Loss)
	case f.WriteRate == 0:
		return fmt.Sprintf("syncs take %v more", f.Sync.Duration())
	}
	return fmt.Sprintf("syncs take %v more, and disks write %v MB/s", f.Sync.Duration(), f.WriteRate)
}
