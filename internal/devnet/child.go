package devnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/versions"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// NextVersion is the protocol version that a validator supports after an upgrade.
const NextVersion = chain.FirstVersion + 1

// A Plot says how a validator is to misbehave, and what it knows of the network.
type Plot struct {
	// Behaviour is empty while the validator is honest.
	Behaviour   workload.Behaviour
	Accomplices []int
	// Sides lists the validators on each side of the partition, if there is one.
	Sides [][]int
}

// A Corrupter makes a node follow a plot, which can change at any time, until ctx ends.
type Corrupter func(ctx context.Context, wiring *node.Wiring, plot func() Plot)

// A Rig holds the hooks that a test program adds to the ordinary node, so that it can misbehave, be upgraded, or
// compute wrong results.
type Rig struct {
	Corrupt Corrupter
	// Upgraded are the versions that a validator supports after an upgrade.
	Upgraded versions.Set
	// Flawed returns the mistakes that a ledger node is to make. It calls current to learn the build's flaw, which a
	// fault can change at any time.
	Flawed func(current func() workload.Flaw) replica.Mistakes
}

// The news that a validator and its ledger node write to the devnet's process, one item on each line.
const (
	// votedNews says that the validator has sent its first vote.
	votedNews = "voted"
	// ledgerStartedNews is followed by the process id of a new ledger node, and ledgerEndedNews by the reason why a
	// ledger node ended without being asked to.
	ledgerStartedNews, ledgerEndedNews = "ledger-started", "ledger-ended"
	// outdatedNews says that the validator ends because the chain has moved to a version that it lacks.
	outdatedNews = "outdated"
)

// RunValidator is what runs in a Validator's child process. It runs the ordinary node, in the conditions that arrive on
// control, until control is closed. It writes its news for the parent to news.
func RunValidator(ctx context.Context, dir string, control io.Reader, news io.Writer, rig Rig) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	world, options, err := enter(dir, control, stop, rig)
	if err != nil {
		return err
	}
	first := world.current.Load()
	options.Voted = sync.OnceFunc(func() { fmt.Fprintln(news, votedNews) })
	options.LedgerEnded = func(err error) { fmt.Fprintf(news, "%s %q\n", ledgerEndedNews, err) }
	options.LedgerCommand = func(ctx context.Context) (*exec.Cmd, error) { return world.ledgerCommand(ctx, dir, news) }
	if options.FS, err = world.disk(filepath.Join(dir, notesFile)); err != nil {
		return err
	}
	// An attacker must intercept the messages of both the validator and its ledger node, so both run in this process.
	if first.MayMisbehave && rig.Corrupt != nil {
		options.Rewire = func(wiring *node.Wiring) { rig.Corrupt(ctx, wiring, world.plot) }
		if options.LedgerFS, err = world.disk(filepath.Join(dir, ledgerNotesFile)); err != nil {
			return err
		}
	}
	err = node.Run(ctx, options)
	if _, lacksVersion := errors.AsType[*versions.UnsupportedError](err); lacksVersion && !first.Upgraded {
		fmt.Fprintln(news, outdatedNews)
	}
	return err
}

// RunLedgerNode is the same for the ledger node that such a validator starts.
func RunLedgerNode(ctx context.Context, dir string, control io.Reader, news io.Writer, rig Rig) error {
	fmt.Fprintln(news, ledgerStartedNews, os.Getpid())
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	world, options, err := enter(dir, control, stop, rig)
	if err != nil {
		return err
	}
	if options.FS, err = world.disk(filepath.Join(dir, ledgerNotesFile)); err != nil {
		return err
	}
	return node.RunLedgerNode(ctx, options)
}

// enter waits for the first conditions on control, and returns a world that applies them, and the options for a node in
// that world. A goroutine then applies all later conditions, and calls stop when control ends.
func enter(dir string, control io.Reader, stop func(), rig Rig) (*world, node.Options, error) {
	w, lines := new(world), json.NewDecoder(control)
	options := node.Options{Shaper: w, Now: w.now, Log: os.Stderr, OwnsProcess: true}
	if err := w.applyNext(lines); err != nil {
		return nil, options, fmt.Errorf("this command is for `tidewater devnet` to start: %w", err)
	}
	go func() {
		defer stop()
		for w.applyNext(lines) == nil {
		}
	}()
	if w.current.Load().Upgraded {
		options.Versions = rig.Upgraded
	}
	if rig.Flawed != nil {
		options.Mistakes = rig.Flawed(func() workload.Flaw { return w.current.Load().Flaw })
	}
	var err error
	options.Home, err = config.Load(dir)
	return w, options, err
}

func (w *world) disk(notes string) (_ disk.FS, err error) {
	slow := newSlowDisk(func() workload.Grey { return w.current.Load().Disk })
	if w.current.Load().MayLosePower {
		slow.FS, err = disk.Track(notes)
	}
	return slow, err
}

// ledgerCommand makes the command that starts this validator's ledger node. The ledger node is sent the same conditions
// as the validator, and writes its news to the same pipe.
func (w *world) ledgerCommand(ctx context.Context, dir string, news io.Writer) (*exec.Cmd, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, program, "devnet", "ledger-node", dir)
	command.Stdout, command.Stderr = news, os.Stderr
	control, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	go func() {
		for current := w.current.Load(); json.NewEncoder(control).Encode(current.conditions) == nil; current = w.current.Load() {
			select {
			case <-current.replaced:
			case <-ctx.Done():
				return
			}
		}
	}()
	return command, nil
}
