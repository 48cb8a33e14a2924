// Package node runs validators, ledger nodes and observers on a real machine. It gives each its sockets, disk, clock
// and threads, and connects it to the API, the console and the metrics. It decides nothing.
//
//	validator        a validator's process
//	supervisor       its part that starts, links and restarts its ledger node
//	ledger_process   any ledger node's process, which is one of the next two
//	ledger_node      the process of a validator's ledger node
//	observer         the process of an observer
//	front            what all of these show to desks and operators
//	loop, lanes      how a state machine is called, and how its jobs are run
package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/versions"
	"github.com/tidewater-clearing/tidewater/internal/storage/datadir"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

// Options say which node to run, and in what surroundings.
type Options struct {
	// parentVersion is set in a child, which may be of a later build than its validator: see versionVariable.
	parentVersion *uint32

	Home config.Home
	// FS holds the node's data directory, and LedgerFS that of its ledger node. If LedgerFS is nil, FS holds both.
	FS, LedgerFS disk.FS
	Now          func() time.Time
	Log          io.Writer
	// Versions are the protocol versions that the node supports. Nil means those of versions.Released.
	Versions versions.Set
	// Mistakes, if not nil, make the node's ledger node compute wrong results, to rehearse a bad upgrade.
	Mistakes replica.Mistakes
	// Build, unless it is empty, takes the place of release.Build.
	Build string
	// OwnsProcess says that the node has its process to itself, and so may tune the Go runtime and the process's
	// priority.
	OwnsProcess bool
	// Shaper, if not nil, imitates a wide-area network.
	Shaper peer.Shaper

	// LedgerCommand returns a command, made by exec.CommandContext, that calls RunLedgerNode. If it is nil, or if there
	// is a Rewire, the validator runs its ledger node inside its own process. That is for tests, including those in
	// which the validator plays an attacker.
	LedgerCommand func(context.Context) (*exec.Cmd, error)
	// Rewire, if not nil, is called once before the node runs.
	Rewire func(*Wiring)
	// Voted, if not nil, is called whenever a new vote has been saved and sent.
	Voted func()
	// LedgerEnded, if not nil, is called when a ledger node has ended without being asked to.
	LedgerEnded func(error)
}

func (o *Options) supported() versions.Set {
	if o.Versions == nil {
		return versions.Released()
	}
	return o.Versions
}

// Run runs a validator, with its ledger node, or an observer. It does so until ctx ends, or until the node can't go on safely.
func Run(ctx context.Context, options Options) error {
	defer options.shieldLog()()
	if options.Home.IsObserver() {
		return runObserver(ctx, options)
	}
	for self := roster.Nobody; ; {
		err := runValidator(ctx, options, self)
		moved, isMoved := errors.AsType[*engine.MovedError](err)
		if !isMoved {
			return err
		}
		self = moved.Self // A newcomer has learnt its index. Every part is made with that index, so all start again.
	}
}

// Found gives a validator that has never run its first signing record.
func Found(home config.Home) error {
	lock, err := datadir.Lock(disk.OS{}, home.Paths.Data) // If the validator is running, say so before any other reason.
	if err != nil {
		return err
	}
	if err := lock.Close(); err != nil {
		return err
	}
	if store.Exists(disk.OS{}, home.Ledger.Data) {
		return fmt.Errorf("%s: this validator has run before", home.Ledger.Data)
	}
	if _, err := os.Stat(engine.NotePath(home.Paths.Data)); err == nil {
		return fmt.Errorf("%s: this validator has run before", engine.NotePath(home.Paths.Data))
	}
	return engine.Found(disk.OS{}, home.Paths.Data)
}
