package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/internal/devnet"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// ObserversFile lists a machine's observers, if it ran any. It is in the output directory.
const ObserversFile = "observers.json"

// An ObserverResult is what an observer cost while the workload played, and how it was doing at the end.
type ObserverResult struct {
	Member   uint64  `json:"member"`
	Cores    float64 `json:"cores"`
	Resident int64   `json:"resident_bytes"`
	// Healthy is false if it had stalled, halted, fallen behind or ended. Reason then says which.
	Healthy     bool   `json:"healthy"`
	Reason      string `json:"reason,omitempty"`
	FinalHeight uint64 `json:"final_height"`
}

func (r *run) observerCrashed(observer *devnet.Validator, err error) {
	err = fmt.Errorf("%w; its log ends:\n%s", err, observer.LogTail(1<<10))
	if r.begun.Load() {
		r.display.say("%v", err)
	} else {
		r.fail(err)
	}
}

// awaitObservers holds the load back until every observer has caught up.
func (r *run) awaitObservers(ctx context.Context) error {
	ctx, stop := context.WithDeadline(ctx, r.readyBy())
	defer stop()
	for _, observer := range r.cluster.Observers {
		for result := r.ask(ctx, observer); result.FinalHeight == 0; {
			if sleep(ctx, pollInterval) != nil {
				return fmt.Errorf("observer %d has not caught up in time: %s", observer.Number, result.Reason)
			}
			result = r.ask(ctx, observer)
		}
	}
	return nil
}

func (r *run) ask(ctx context.Context, observer *devnet.Observer) ObserverResult {
	ctx, stop := context.WithTimeout(ctx, queryTime)
	defer stop()
	connection := r.client.Connect(observer.Node)
	defer connection.Close()
	status, err := connection.Status(ctx)
	if err != nil {
		return ObserverResult{Member: observer.Member, Reason: err.Error()}
	}
	confirming := status.Condition == v1.Condition_CONDITION_HEALTHY || status.Condition == v1.Condition_CONDITION_EMERGENCY
	return ObserverResult{Member: observer.Member, Healthy: confirming, Reason: status.Reason, FinalHeight: status.GetFinal().GetHeight()}
}

func (r *run) observersUsage() (usage []devnet.Usage) {
	for _, observer := range r.cluster.Observers {
		usage = append(usage, observer.Usage())
	}
	return usage
}

func (r *run) saveObservers(ctx context.Context, before []devnet.Usage) error {
	if len(before) == 0 {
		return nil
	}
	var results []ObserverResult
	for number, after := range r.observersUsage() {
		result := r.ask(ctx, r.cluster.Observers[number])
		result.Cores = (after.CPU - before[number].CPU).Seconds() / max(after.Awake-before[number].Awake, 1).Seconds()
		result.Resident = after.Resident
		r.display.say("observer %d: %.3f core, %d MB, final height %d %s", number, result.Cores, result.Resident>>20, result.FinalHeight, result.Reason)
		results = append(results, result)
	}
	text, err := json.MarshalIndent(results, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.Out, ObserversFile), append(text, '\n'), 0o644)
}
