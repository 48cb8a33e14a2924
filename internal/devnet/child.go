package devnet

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/config"
	"github.com/tidewater-clearing/tidewater/internal/validator/node"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
)

// NextVersion is the protocol version that a validator supports after an upgrade.
const NextVersion = chain.FirstVersion + 1

// A Plot is what a misbehaving validator is to do, and what it knows of the network.
type Plot struct {
	// Behaviour is empty while the validator is honest.
	Behaviour   workload.Behaviour
	Accomplices []int
	// Sides are those of the partition, if there is one.
	Sides [][]int
}

// A Corrupter makes a node follow a plot, which can change at any time, until ctx ends.
type Corrupter func(ctx context.Context, wiring *node.Wiring, plot func() Plot)

// A Rig is what a test program adds to the ordinary node.
type Rig struct {
	Corrupt Corrupter
	// Upgraded are the versions that a validator supports after an upgrade.
	Upgraded replica.Versions
}

// RunValidator is the child's side of a Validator. It runs the ordinary node,
// in the conditions that arrive on control, until control is closed. It writes one
// byte to news when it first votes.
func RunValidator(ctx context.Context, dir string, control io.Reader, news io.Writer, rig Rig) error {
	home, err := config.Load(dir)
	if err != nil {
		return err
	}
	lines := json.NewDecoder(control)
	var first conditions
	if err := lines.Decode(&first); err != nil {
		return fmt.Errorf("this command is for `tidewater devnet` to start: %w", err)
	}
	var world world
	world.apply(first)
	options := node.Options{Home: home, FS: disk.OS{}, Shaper: &world, Now: world.now, Log: os.Stderr, OwnsProcess: true}
	options.Voted = sync.OnceFunc(func() { news.Write([]byte{'\n'}) })
	if first.Upgraded {
		options.Versions = rig.Upgraded
	}
	if first.MayLosePower {
		if options.FS, err = disk.Track(filepath.Join(dir, notesFile)); err != nil {
			return err
		}
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if first.MayMisbehave && rig.Corrupt != nil {
		options.Rewire = func(wiring *node.Wiring) { rig.Corrupt(ctx, wiring, world.plot) }
	}
	go func() {
		defer stop()
		for {
			var next conditions
			if lines.Decode(&next) != nil {
				return
			}
			world.apply(next)
		}
	}()
	return node.Run(ctx, options)
}
