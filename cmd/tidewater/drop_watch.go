package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A dropWatch names the amendments that an urgent instruction has dropped. Nothing may hold such an instruction up, so the
// watch looks at what waits while that is on its way, and again once it has settled.
type dropWatch struct {
	client *client.Client
	// before gets one value, which is nil if no node has answered.
	before chan *governance.State
}

// watchDrops returns at once. It returns nil for an instruction that needs no watch.
func watchDrops(ctx context.Context, c *client.Client, in *instruction.Instruction) *dropWatch {
	revokesOwnKey := in.Kind == instruction.RevokeUser && in.Version < instruction.FirstUser
	if in.Kind != instruction.Suspend && in.Kind != instruction.Retract && !revokesOwnKey {
		return nil
	}
	w := &dropWatch{client: c, before: make(chan *governance.State, 1)}
	go func() {
		state, _ := governance.Glance(ctx, c)
		w.before <- state
	}()
	return w
}

// report never fails, since the instruction has done its work.
func (w *dropWatch) report(ctx context.Context, command *cobra.Command, r *receipt.Receipt) {
	if w == nil || r.Outcome != instruction.Settled {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, glancePatience)
	defer cancel()
	if names, isKnown := w.dropped(ctx, r.Height); isKnown {
		for _, name := range names {
			command.PrintErrf("warning: the amendment with %s has been dropped\n", name)
		}
	} else {
		command.PrintErrln("note: this may have dropped a waiting amendment. `tidewater governance` shows which still wait.")
	}
}

// dropped names the amendments that waited before a height, and now neither wait nor have started.
func (w *dropWatch) dropped(ctx context.Context, height uint64) (names []string, isKnown bool) {
	var before *governance.State
	select {
	case before = <-w.before:
	case <-ctx.Done():
	}
	if before == nil || before.Height >= height {
		return nil, false
	} else if len(before.Waiting) == 0 {
		return nil, true
	}
	after, err := governance.ReadUntil(ctx, w.client, func(s *governance.State) bool { return s.Height >= height })
	if err != nil {
		return nil, false
	}
	return nameAmendments(before, after.DroppedSince(before)), true
}
