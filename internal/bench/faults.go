package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/workload"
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
			var err error
			if fault.Action == workload.Kill || fault.Action == workload.Pause {
				chosenByRole, err = r.chooseByRole(ctx, fault)
			}
			if r.failIf(step, err) {
				return
			}
			fault.Validators, event.Validators = chosenByRole, chosenByRole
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

// chooseByRole takes as much stake as the fault names from those who will be
// missed most: in turn the next heights' proposers, their collectors and the
// batchers, then the stand-ins of each, and then the largest.
func (r *run) chooseByRole(ctx context.Context, fault workload.Fault) ([]int, error) {
	height, err := r.heightAt(ctx, fault.At)
	if err != nil {
		return nil, fmt.Errorf("finding who has which role: %w", err)
	}
	var ranked []int
	for turn, batcher := range r.chain.Relays()[:min(len(r.chain.Relays()), int(r.chain.WaveLength()))] {
		ranked = append(ranked,
			int(r.chain.Proposer(height+1, uint32(turn))), int(r.chain.Collectors(height + 1)[turn]), int(batcher),
			int(r.chain.Collectors(height)[turn]), int(r.chain.Proposer(height+2, uint32(turn))), int(r.chain.Collectors(height + 2)[turn]))
	}
	return r.workload.Take(append(ranked, r.workload.LargestFirst()...), r.workload.Held(fault.Validators)), nil
}

// heightAt works out which height is open at a time. Every machine must come to
// the same answer, so it counts from a block that is long final on all of them.
func (r *run) heightAt(ctx context.Context, at workload.Millis) (height uint64, err error) {
	err = errors.New("no validator runs here")
	for _, source := range r.watched {
		if source.state().Running && !source.returning() {
			if height, err = r.askHeightAt(ctx, source, at); err == nil {
				break // Any one may be catching up, after a partition.
			}
		}
	}
	return height, err
}

func (r *run) askHeightAt(ctx context.Context, source *watcher, at workload.Millis) (uint64, error) {
	const lookBack, networkTime = 16, 1500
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
			return proven.Block.GetHeight() + uint64(max(0, age/interval)), nil
		}
	}
	return 0, errors.New("no block is final yet")
}
