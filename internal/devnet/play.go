package devnet

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
)

// Player plays faults on a cluster. Each validator takes its faults in order,
// but none waits for another: a slow restart here delays no kill there.
type Player struct {
	cluster *Cluster
	// idle holds a channel for each validator, closed once its work is done.
	idle map[*Validator]chan struct{}
}

// Player returns a player, which is for one goroutine to use.
func (c *Cluster) Player() *Player { return &Player{cluster: c, idle: map[*Validator]chan struct{}{}} }

// Play starts this machine's share of a fault. Calling wait waits for its end.
func (p *Player) Play(fault workload.Fault) (wait func() error) {
	everyone := fault.Action == workload.Partition || fault.Action == workload.Heal
	return p.start(fault.Validators, everyone, func(v *Validator) error { return v.suffer(fault) })
}

// SaveDisks starts to keep the disks that a later restart_old_disk goes back to.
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

func (v *Validator) suffer(fault workload.Fault) error {
	switch fault.Action {
	case workload.Kill:
		if fault.PowerLoss {
			return v.cutPower()
		}
		v.kill()
	case workload.Restart, workload.RestartEmptyDisk, workload.RestartOldDisk, workload.Upgrade, workload.Downgrade:
		return v.restart(fault)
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
	default:
		return fmt.Errorf("action: %q is unknown", fault.Action)
	}
	return nil
}

// restart kills the validator first if it is still running.
func (v *Validator) restart(fault workload.Fault) (err error) {
	v.kill()
	switch fault.Action {
	case workload.Upgrade, workload.Downgrade:
		v.steer(func(c *conditions) { c.Upgraded = fault.Action == workload.Upgrade })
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
