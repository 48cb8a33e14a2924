package devnet

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/storage/datadir"
)

// Player plays faults on a cluster. Each validator takes its faults in order,
// but none waits for another: a slow restart here delays no kill there.
type Player struct {
	cluster *Cluster
	zero    time.Time
	// idle holds a channel for each validator, which is closed once all of its faults so far have been played.
	idle map[*Validator]chan struct{}
}

// Player returns a player of faults whose times count from the moment zero. It is for one goroutine to use.
func (c *Cluster) Player(zero time.Time) *Player {
	return &Player{cluster: c, zero: zero, idle: map[*Validator]chan struct{}{}}
}

// Play starts this machine's share of a fault. Calling wait waits for its end.
func (p *Player) Play(fault workload.Fault) (wait func() error) {
	everyone := fault.Action == workload.Partition || fault.Action == workload.Heal || fault.Action == workload.LosePackets
	return p.start(fault.Validators, everyone, func(v *Validator) error { return v.suffer(fault, p.zero) })
}

// SaveDisks starts to save copies of the disks that a later restart_old_disk will restore.
func (p *Player) SaveDisks(later workload.Fault) (wait func() error) {
	return p.start(later.Validators, false, func(v *Validator) error { return v.saveDisk(*later.DiskFrom) })
}

func (p *Player) start(chosen []int, everyone bool, act func(*Validator) error) (wait func() error) {
	var group sync.WaitGroup
	errs := make([]error, len(p.cluster.Validators))
	for index, validator := range p.cluster.Validators {
		if !everyone && !slices.Contains(chosen, validator.Number) {
			continue
		}
		before, done := p.idle[validator], make(chan struct{})
		p.idle[validator] = done
		group.Go(func() {
			defer close(done)
			if before != nil {
				<-before
			}
			errs[index] = validator.blame(act(validator))
		})
	}
	return func() error {
		group.Wait()
		return cmp.Or(errs...)
	}
}

func (v *Validator) suffer(fault workload.Fault, zero time.Time) error {
	switch fault.Action {
	case workload.Kill:
		if fault.PowerLoss {
			return v.cutPower()
		}
		v.kill()
	case workload.Restart, workload.RestartEmptyDisk, workload.RestartOldDisk, workload.Upgrade, workload.Downgrade, workload.Mend:
		return v.restart(fault, zero)
	case workload.Miscompute:
		v.steer(func(c *conditions) { c.Flaw = fault.Flaw(v.Number, zero) })
	case workload.Pause, workload.Resume:
		v.pause(fault.Action == workload.Pause)
	case workload.Partition:
		v.steer(func(c *conditions) { c.Unreachable, c.Sides = fault.Unreachable(v.Number), fault.Sides })
	case workload.Heal:
		v.steer(func(c *conditions) { c.Unreachable, c.Sides = nil, nil })
	case workload.Byzantine:
		v.steer(func(c *conditions) { c.Behaviour, c.Accomplices = fault.Behaviour, fault.Validators })
	case workload.Clock:
		v.steer(func(c *conditions) { c.ClockOffset = fault.Offset })
	case workload.Starve:
		v.starve(fault.Cores)
	case workload.Slow, workload.Stutter:
		v.stutter(fault.Duty())
	case workload.SlowDisk:
		v.steer(func(c *conditions) { c.Disk = fault.Grey })
	case workload.LosePackets:
		v.steer(func(c *conditions) { c.Losses = c.Losses.after(fault, v.Number) })
	default:
		return fmt.Errorf("action: %q is unknown", fault.Action)
	}
	return nil
}

// restart starts the validator again, on the build or the disk that the fault asks for. It kills the validator first if
// it is still running.
func (v *Validator) restart(fault workload.Fault, zero time.Time) (err error) {
	v.kill()
	switch fault.Action {
	case workload.Upgrade, workload.Downgrade, workload.Mend:
		err = v.install(fault, zero)
	case workload.RestartEmptyDisk:
		err = v.replaceDisk("")
	case workload.RestartOldDisk:
		err = v.restoreDisk(*fault.DiskFrom)
	}
	if err != nil {
		return err
	}
	return v.start()
}

// install gives the validator another build. If the old build was flawed, or the new one is a mend, any alarm is
// explained. install then removes the alarm's file, as the operator would.
func (v *Validator) install(fault workload.Fault, zero time.Time) error {
	explained := fault.Action == workload.Mend || v.isFlawed()
	v.steer(func(c *conditions) {
		c.Upgraded = fault.Action == workload.Upgrade || fault.Action == workload.Mend && c.Upgraded
		c.Flaw = fault.Flaw(v.Number, zero)
	})
	if !explained {
		return nil
	}
	return os.RemoveAll(v.alarmFile())
}

func (v *Validator) alarmFile() string {
	return filepath.Join(v.home, config.Default().Ledger.Data, datadir.AlarmFile)
}

// HasAlarm reports whether the validator's ledger node has raised an alarm that nobody has cleared.
func (v *Validator) HasAlarm() bool {
	_, err := os.Stat(v.alarmFile())
	return err == nil
}

func (v *Validator) isFlawed() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.conditions.Flaw.IsOpen()
}
