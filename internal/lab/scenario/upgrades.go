package scenario

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// rollingUpgrade first has 30% of stake install a build that crashes, and roll it back. Then everyone installs a good
// build.
func (g *generator) rollingUpgrade() error {
	g.lastAtLeast(110 * time.Second)
	unlucky := g.victims("largest", 0.3)
	g.add(workload.Fault{At: 5_000, Action: workload.RequestVersion})
	for _, step := range []workload.Fault{
		{At: 10_000, Action: workload.Upgrade}, {At: 16_000, Action: workload.Kill}, {At: 19_000, Action: workload.Restart}, {At: 24_000, Action: workload.Kill}, {At: 30_000, Action: workload.Downgrade},
	} {
		step.Validators = unlucky
		g.add(step)
	}
	g.upgradeEveryone(42_000)
	return nil
}

// upgradeEveryone installs the next build in four groups. Each group counts as connected again before the next one
// stops, so no more than 30% of stake is ever away, unless one validator holds more.
func (g *generator) upgradeEveryone(firstGroup workload.Millis) {
	const groups, groupGap = 4, 12_000
	members, held := make([][]int, groups), make([]uint64, groups)
	for _, validator := range g.LargestFirst() {
		lightest := slices.Index(held, slices.Min(held))
		members[lightest], held[lightest] = append(members[lightest], validator), held[lightest]+g.Validators[validator].Stake
	}
	for group, validators := range members {
		g.add(workload.Fault{At: firstGroup + workload.Millis(group)*groupGap, Action: workload.Upgrade, Validators: append([]int{}, validators...)})
	}
}

// badUpgrade has the flaw show only once the victims are back and their ledger nodes check blocks again, which is when
// it can do most harm.
func (g *generator) badUpgrade() error {
	const installed, shows, rolledBack = 5_000, 20_000, 45_000
	g.lastAtLeast(70 * time.Second)
	victims := g.victims(g.Victims, g.Recipe.Share)
	g.add(
		workload.Fault{At: installed, Action: workload.Upgrade, Validators: victims},
		workload.Fault{At: shows, Action: workload.Miscompute, Validators: victims},
		workload.Fault{At: rolledBack, Action: workload.Downgrade, Validators: victims},
	)
	return nil
}
