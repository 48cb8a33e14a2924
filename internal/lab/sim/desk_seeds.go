package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/lab/scenario"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
)

// DeskSeeds search for a schedule of faults after which the production client leaves a row late or unanswered. The other
// seeds stub the client, so that they can send what it never would.
type DeskSeeds struct {
	// Trace, if not nil, is told what happens.
	Trace io.Writer
}

// Run plays the network, the rows and the faults that a seed draws.
func (d DeskSeeds) Run(seed uint64) (*Prediction, error) {
	random, recipe, parameters := rand.New(rand.NewPCG(seed, 3)), scenario.DefaultRecipe(), genesis.DefaultParameters()
	recipe.Seed, recipe.Scenario, recipe.Duration, recipe.Stakes = seed, "random", 90*time.Second, nil
	recipe.Members, recipe.Accounts, recipe.Bonds, recipe.BusyMembers = 6, 200, 20, true
	recipe.Rate, recipe.Matched, recipe.RandomRefs = pick(random, 2, 20, 150), pick(random, 0, 0.5), pick(random, 0, 0.5)
	for range pick(random, 10, 20, 48) {
		recipe.Stakes = append(recipe.Stakes, 100+random.Uint64N(200))
	}
	parameters.BlockInterval = pick[genesis.Milliseconds](random, 500, 1000, 2000, 2000)
	played, err := scenario.Generate(recipe)
	if err != nil {
		return nil, fmt.Errorf("seed %d: %w", seed, err)
	}
	deployment := Deployment{Computers: len(recipe.Stakes), Cores: 2, Slowness: 1, Spread: 2}
	got, err := Play{Deployment: deployment, Workload: played, Parameters: parameters, Costs: costs.Measured(), Trace: d.Trace}.Run(seed)
	if err != nil {
		return nil, fmt.Errorf("seed %d: %w", seed, err)
	} else if got.Late+got.Unanswered > 0 {
		return nil, fmt.Errorf("seed %d: of %d rows, %d are late and %d have no answer; the slowest are %+v", seed, got.Rows, got.Late, got.Unanswered, got.Slowest)
	}
	return got, nil
}
