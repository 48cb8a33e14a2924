package devnet

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/internal/config"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/store/disk"
)

// RunValidator is the child's side of a Validator. It runs the ordinary node,
// in the conditions that arrive on control, until control is closed.
func RunValidator(ctx context.Context, dir string, control io.Reader) error {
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
	if first.MayLosePower {
		if options.FS, err = disk.Track(filepath.Join(dir, notesFile)); err != nil {
			return err
		}
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	enableBehaviours(ctx, &options, &world)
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
