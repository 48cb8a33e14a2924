//go:build faults

package devnet

import (
	"context"
	"os"

	"github.com/tidewater-clearing/tidewater/internal/misbehaviour"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/workload"
)

// Behaviours lists the misbehaviour that this build can play.
func Behaviours() []workload.Behaviour { return misbehaviour.Behaviours }

func enableBehaviours(ctx context.Context, options *node.Options, world *world) {
	patient := os.Getenv("TIDEWATER_AMBUSH") != ""
	options.Rewire = func(wiring *node.Wiring) {
		misbehaviour.Attach(ctx, wiring, func() misbehaviour.Plot {
			current := world.current.Load()
			return misbehaviour.Plot{Behaviour: current.Behaviour, Accomplices: current.Accomplices, Sides: current.Sides, Patient: patient}
		})
	}
}
