package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// step is a fault, or the saving of the disks that a later fault goes back to.
type step struct {
	at     workload.Millis
	fault  int
	saving bool
}

func timeline(faults []workload.Fault) []step {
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

// playFaults plays this machine's share of each fault when it is due. One that
// cannot be played ends the run.
func (r *run) playFaults(ctx context.Context) {
	var playing sync.WaitGroup
	defer playing.Wait()
	player, joined := r.cluster.Player(), r.now()
	var chosenByRole []int
	for _, step := range timeline(r.workload.Faults) {
		fault := r.workload.Faults[step.fault]
		if r.cluster.Resumed && r.Devnet.Hosts != nil && step.at < joined {
			r.display.say("fault %d fell due before this machine came back, and is not played again", step.fault)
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
				chosenByRole = r.chooseByRole(ctx, fault)
			}
			fault.Validators, event.Validators = chosenByRole, r.runningHere(chosenByRole)
		}
		wait := player.Play(fault)
		playing.Go(func() {
			if !r.failIf(step, wait()) {
				event.At = r.now()
				r.record.Events.Add(event)
				r.display.say("%6.1f s  %s", fault.At.Duration().Seconds(), r.workload.Describe(fault))
			}
		})
	}
}

func (r *run) failIf(step step, err error) bool {
	if err != nil {
		r.fail(fmt.Errorf("playing fault %d: %w", step.fault, err))
	}
	return err != nil
}

// runningHere keeps a record to what its own machine did. While heights come
// irregularly, machines may differ on whom to choose.
func (r *run) runningHere(validators []int) []int {
	return slices.DeleteFunc(slices.Clone(validators), func(number int) bool {
		return !slices.ContainsFunc(r.watched, func(w *watcher) bool { return w.number == number })
	})
}

// chooseByRole takes as much stake as the fault names from those who will be
// missed most: the proposers and collectors of each coming block in turn.
func (r *run) chooseByRole(ctx context.Context, fault workload.Fault) []int {
	var ranked []int
	parameters := r.chain.Parameters
	for height := r.heightAt(ctx, fault.At) | 1; len(ranked) < len(r.chain.Relays()); height += 2 {
		for iteration := range parameters.SequentialIterations {
			ranked = append(ranked, int(r.chain.Proposer(height, iteration)))
		}
		collectors := r.chain.Collectors(height)
		for _, collector := range collectors[:min(len(collectors), int(parameters.Collectors))] {
			ranked = append(ranked, int(collector))
		}
	}
	return r.workload.Take(append(ranked, r.workload.LargestFirst()...), r.workload.Held(fault.Validators))
}

// heightAt works out which height is open at a time. Every machine should come to
// the same answer, so it counts from a block that is long final on all of them.
// If all the validators here are down or catching up, it can only guess.
func (r *run) heightAt(ctx context.Context, at workload.Millis) (guess uint64) {
	for _, source := range r.watched {
		guess = max(guess, source.finalHeight.Load()+2)
		if source.state().Running && !source.returning() {
			if height, err := r.askHeightAt(ctx, source, at); err == nil {
				return height
			}
		}
	}
	r.display.say("no validator here knows the height, so the roles are those of height %d", guess)
	return guess
}

// pairOf returns the height of transfers that a height is, or closes.
func pairOf(height uint64) uint64 { return (max(height, 1) - 1) | 1 }

func (r *run) askHeightAt(ctx context.Context, source *watcher, at workload.Millis) (uint64, error) {
	const lookBack, networkTime = 32, 1500
	ctx, stop := context.WithTimeout(ctx, queryTime)
	defer stop()
	listed, err := source.connection.Service().ListBlocks(ctx, &v1.ListBlocksRequest{
		FromHeight: max(source.finalHeight.Load(), lookBack+1) - lookBack, Limit: 2 * lookBack,
	})
	if err != nil {
		return 0, err
	}
	then, interval := r.timeOf(at).UnixMilli(), int64(r.chain.Parameters.BlockInterval)
	for index, proven := range slices.Backward(listed.Blocks) {
		if age := then - proven.Block.GetTimeMs(); age > 2*interval+networkTime || index == 0 {
			return pairOf(proven.Block.GetHeight()) + 2*uint64(max(0, age/interval)), nil
		}
	}
	return 0, errors.New("no block is final yet")
}
