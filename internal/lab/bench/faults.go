package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/report"
)

// step is a fault, or the saving of the disks that a later fault goes back to.
type step struct {
	at     workload.Millis
	fault  int
	saving bool
}

func inOrder(faults []workload.Fault) []step {
	var saves, plays []step
	for index, fault := range faults {
		if fault.Action == workload.RestartOldDisk {
			saves = append(saves, step{*fault.DiskFrom, index, true})
		}
		plays = append(plays, step{fault.At, index, false})
	}
	steps := append(saves, plays...)
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	return steps
}

// playFaults plays this machine's share of each fault when it is due. A fault that cannot be played ends the run.
func (r *run) playFaults(ctx context.Context) {
	var playing sync.WaitGroup
	defer playing.Wait()
	player, joined := r.cluster.Player(r.start), r.now()
	var chosenByRole []int
	for _, step := range inOrder(r.workload.Faults) {
		fault := r.workload.Faults[step.fault]
		if fault.Action.Amends() || r.missed(step.fault, step.at, joined) {
			continue
		}
		if r.sleepUntil(ctx, step.at) != nil {
			return
		}
		if step.saving {
			wait := player.SaveDisks(fault)
			playing.Go(func() { r.failIf(step, wait()) })
			continue
		}
		event := record.Event{Kind: record.Played, Fault: step.fault}
		if fault.RolesFirst {
			if fault.Action == workload.Kill || fault.Action == workload.Pause {
				chosenByRole = r.workload.ByRole(fault, r.inForce(), r.heightAt(ctx, fault.At))
			}
			fault.Validators, event.Validators = chosenByRole, r.runningHere(chosenByRole)
		}
		if fault.AfterAlarm {
			r.awaitAlarm(ctx, step.at+report.Grace)
		}
		wait := player.Play(fault)
		playing.Go(func() {
			if !r.failIf(step, wait()) {
				r.notePlayed(event, fault)
			}
		})
	}
}

// awaitAlarm returns once a ledger node of this machine has raised its alarm, or at a limit.
func (r *run) awaitAlarm(ctx context.Context, limit workload.Millis) {
	const interval = 100
	for r.now() < limit && !slices.ContainsFunc(r.cluster.Validators, (*devnet.Validator).HasAlarm) && r.sleepUntil(ctx, r.now()+interval) == nil {
	}
}

func (r *run) missed(fault int, due, joined workload.Millis) bool {
	missed := r.cluster.Resumed && r.Devnet.Hosts != nil && due < joined
	if missed {
		r.display.say("fault %d fell due before this machine came back, and is not played again", fault)
	}
	return missed
}

func (r *run) notePlayed(event record.Event, fault workload.Fault) {
	event.At = r.now()
	r.record.Events.Add(event)
	r.display.say("%6.1f s  %s", fault.At.Duration().Seconds(), r.workload.Describe(fault))
}

func (r *run) failIf(step step, err error) bool {
	if err != nil {
		r.fail(fmt.Errorf("playing fault %d: %w", step.fault, err))
	}
	return err != nil
}

// runningHere returns those of the validators that this machine runs. A record must say only what its own machine did,
// since machines may choose different victims by role while heights come irregularly.
func (r *run) runningHere(validators []int) []int {
	return slices.DeleteFunc(slices.Clone(validators), func(number int) bool {
		return !slices.ContainsFunc(r.watched, func(w *watcher) bool { return w.number == number })
	})
}
