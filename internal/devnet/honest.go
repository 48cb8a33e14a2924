//go:build !faults

package devnet

import (
	"context"

	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/workload"
)

// Behaviours lists the misbehaviour that this build can play: none.
func Behaviours() []workload.Behaviour { return nil }

func enableBehaviours(context.Context, *node.Options, *world) {}
