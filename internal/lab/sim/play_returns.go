package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// A Return is how long the validators that one fault started again took to be back, to the next half second.
// Any that were stopped again before that are left out.
type Return struct {
	At time.Duration
	// Votes has the time until each of them voted, and Ledgers that until each relay's ledger node had caught up. Both are sorted.
	Votes, Ledgers []time.Duration
}

var restarts = []workload.Action{workload.Restart, workload.RestartEmptyDisk, workload.RestartOldDisk}

func (p *playing) returns() (all []Return) {
	for _, fault := range p.Workload.Faults {
		if !slices.Contains(restarts, fault.Action) {
			continue
		}
		back := Return{At: fault.At.Duration()}
		for _, validator := range fault.Validators {
			if p.world.weightOf(p.world.machines[validator]) == 0 { // It has retired, and never votes again.
				continue
			}
			if wait, counts := p.waitFor(isVoting, validator, back.At); counts {
				back.Votes = append(back.Votes, wait)
			}
			if wait, counts := p.waitFor(func(state string) bool { return state == stateVoting }, validator, back.At); counts && p.world.machines[validator].relay {
				back.Ledgers = append(back.Ledgers, wait)
			}
		}
		slices.Sort(back.Votes)
		slices.Sort(back.Ledgers)
		if len(back.Votes) > 0 {
			all = append(all, back)
		}
	}
	return all
}

// waitFor returns how long a validator took to reach a state, or Never if the run ended first. counts is false if the
// validator was stopped again before that, or nothing was sampled.
func (p *playing) waitFor(isBack func(state string) bool, validator int, from time.Duration) (wait time.Duration, counts bool) {
	first := int(from/sampleEvery) + 1
	for number := first; number < len(p.samples); number++ {
		if state := p.samples[number][validator].state; isBack(state) || state == stateDown || state == statePaused {
			return time.Duration(number)*sampleEvery - from, isBack(state)
		}
	}
	return Never, first < len(p.samples)
}

func (r Return) write(out io.Writer) {
	describe := func(waits []time.Duration) string {
		return fmt.Sprintf("%s at the median and %s at worst", inSeconds(waits[len(waits)/2]), inSeconds(waits[len(waits)-1]))
	}
	fmt.Fprintf(out, "\n%d validators that started at %s voted after %s.\n", len(r.Votes), inSeconds(r.At), describe(r.Votes))
	if len(r.Ledgers) > 0 {
		fmt.Fprintf(out, "Their %d ledger nodes had caught up after %s.\n", len(r.Ledgers), describe(r.Ledgers))
	}
}
