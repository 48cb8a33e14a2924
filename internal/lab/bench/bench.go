// Package bench plays a workload: it starts the validators, sends each transfer
// on time through the public client, plays each fault, and records all that
// happens. Package report draws the conclusions.
//
// A run on many machines is this same run on each of them, at an agreed time.
// The machines never talk to each other except as validators and desks: each
// works out its share from the workload and the list of hosts.
package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/report"
	"github.com/tidewater-clearing/tidewater/internal/lab/steps"
	"github.com/tidewater-clearing/tidewater/internal/link/timeline"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// Options say what to play, and where.
type Options struct {
	// Devnet holds the workload and describes the network to start. If its Dir
	// is empty, the network's files last only as long as the run.
	Devnet devnet.Options
	// WorkloadDir is where the workload was read from. Its holdings are read again when the run needs them.
	WorkloadDir string
	// Attach, if set, is the directory of a running network to use instead.
	Attach string
	// StartAt is the moment of zero on the workload's clock. A run on many machines needs it. Without it, a run on one
	// machine starts as soon as all its validators vote.
	StartAt time.Time
	Out     string
	// HostileObservers is how many members' observers take all that they can from the largest relay.
	HostileObservers int
	// SiegeFrom, if not zero, is when a stranger and a member begin to attack every relay's ports.
	SiegeFrom time.Duration
	// Clients is how many clients this machine's members are dealt out among. Zero gives each member its own.
	Clients int
	// SidesApart is how far apart the two sides of a matched row are sent at most.
	SidesApart time.Duration
	// SpentRefs is how many refs the members of all machines use before the load starts.
	SpentRefs int
	// Profile, if set, is the file for a CPU profile of the desks and their clients.
	Profile string
	// Progress is told what is happening.
	Progress io.Writer
}

// run is one machine's part in playing a workload.
type run struct {
	Options
	// workload loses its rows and holdings before the load starts. The next fields say what it had.
	workload       *workload.Workload
	rows, holdings int
	everyMember    []uint64
	lastRow        workload.Millis
	// lastEnding is later than lastRow if rows are told to wait.
	lastEnding workload.Millis
	display    *display
	warnings   rate.Sometimes

	network devnet.Network
	chain   *chain.Network
	cluster *devnet.Cluster // has no validators if attached
	// nodes are those that this machine's clients are given. The one in client sends no rows.
	nodes   []client.Node
	client  *client.Client
	desk    *desk // nil on a machine that sends nothing
	watched []*watcher

	// plannedStart is the start that the network's calendar was made for, if any.
	plannedStart time.Time

	// fail ends the run early.
	fail   context.CancelCauseFunc
	start  time.Time
	record *record.Writer
	// begun is set once the fields start and record have been set.
	begun atomic.Bool
}

// Run plays this machine's share of the workload, and leaves its record in Out. It drops the workload's rows and
// holdings, to free their memory.
func Run(ctx context.Context, options Options) (err error) {
	w := options.Devnet.Workload
	r := &run{
		Options: options, workload: w, rows: len(w.Transfers), holdings: len(w.Holdings), everyMember: w.Members(),
		lastRow: w.LastRow(), lastEnding: w.LastEnding(), display: newDisplay(options.Progress), warnings: rate.Sometimes{Interval: time.Second},
	}
	ctx, r.fail = context.WithCancelCause(ctx)
	defer r.fail(nil)
	if err := errors.Join(r.check(), os.MkdirAll(r.Out, 0o755)); err != nil {
		return err
	}
	if r.Devnet.Dir == "" && r.Attach == "" {
		// Keep the data under Out, and not in the system's temporary directory, where a sync may cost nothing and so
		// flatter the results.
		if r.Devnet.Dir, err = os.MkdirTemp(r.Out, "data-"); err != nil {
			return err
		}
		defer os.RemoveAll(r.Devnet.Dir)
	}
	restore := SpareMemory()
	defer restore()
	if err := r.found(); err != nil {
		return err
	}
	defer r.cluster.Close()
	defer r.disconnect()
	if err := r.connect(); err != nil {
		return err
	}
	if err := r.prepare(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	restore()
	before := r.observersUsage()
	r.play(ctx)
	unsaved := r.saveObservers(ctx, before)
	r.disconnect()
	r.cluster.Close()
	r.keepLogs()
	return errors.Join(context.Cause(ctx), unsaved, r.record.Close())
}

func (r *run) check() error {
	switch {
	case r.Clients < 0 || r.SidesApart < 0 || r.SpentRefs < 0:
		return errors.New("--clients, --sides-apart and --spend-refs must not be negative")
	case r.Attach != "" && len(r.workload.Faults) > 0:
		return errors.New("faults cannot be played on a network that is already running")
	case r.Attach != "" && r.Devnet.Hosts != nil:
		return errors.New("a network that is already running is loaded from one machine, without hosts")
	case r.Attach != "" && r.Devnet.Observers > 0:
		return errors.New("observers cannot be added to a network that is already running")
	case r.workload.Amends() && len(r.everyMember) == 0:
		return errors.New("a workload that changes the table needs a member, to be the operator")
	case r.SiegeFrom != 0 && (r.Attach != "" || r.Devnet.Hosts != nil):
		return errors.New("a siege is played only on a network that the bench starts on this machine")
	case r.Devnet.Hosts != nil && r.StartAt.IsZero():
		return errors.New("many machines need a common time to start at")
	}
	return nil
}

// play runs from zero on the workload's clock to the end of the run.
func (r *run) play(ctx context.Context) {
	var players, recorders sync.WaitGroup
	if r.sleepUntil(ctx, 0) != nil {
		return
	}
	stopProfile, err := r.profile()
	if err != nil {
		r.fail(err)
		return
	}
	defer stopProfile()
	recording, stopRecording := context.WithCancel(ctx)
	for _, watcher := range r.watched {
		recorders.Go(func() { watcher.watch(recording) })
	}
	recorders.Go(func() { r.sampleCosts(recording) })
	recorders.Go(func() { r.sampleMachine(recording) })
	recorders.Go(func() { r.tickMachine(recording) })
	recorders.Go(func() { r.showProgress(recording) })
	if r.desk != nil {
		recorders.Go(func() { r.desk.playHostileObservers(recording) })
		recorders.Go(func() { r.desk.watchForDrought(recording) })
		recorders.Go(func() { r.desk.playSiege(recording) })
		recorders.Go(func() { r.followTables(ctx, recording.Done()) })
		players.Go(func() { r.desk.play(ctx) })
		players.Go(func() { r.desk.playFloods(ctx) })
	}
	if r.desk != nil && r.desk.isOperator() {
		players.Go(func() { r.playAmendments(ctx, r.desk.operate, workload.SetStake, workload.RequestVersion) })
	}
	if len(r.cluster.Validators) > 0 {
		players.Go(func() { r.playAmendments(ctx, r.rotate, workload.RotateKeys) })
		players.Go(func() { r.playFaults(ctx) })
	}
	players.Wait()
	r.linger(ctx)
	r.gatherEvidence(ctx)
	stopRecording()
	recorders.Wait()
}

// linger keeps the run going while restarted validators have yet to vote again, until report.Grace after the last row's
// ending. A machine that runs no desks can't tell when the desks are done, so it stays for as long as any of them may
// need its validators. If changes of the table have kept it for longer, it gives the others time to read of the last.
func (r *run) linger(ctx context.Context) {
	end := r.lastEnding + report.Grace
	if r.desk == nil {
		r.sleepUntil(ctx, max(end+workload.MillisOf(r.statementTime()), r.now()+workload.MillisOf(followInterval+queryTime)))
	}
	for r.now() < end && r.anyReturning() && r.sleepUntil(ctx, r.now()+100) == nil {
	}
}

// longestLog is how much of a log is searched for timelines. It is several hours' worth.
const longestLog = 4 << 20

func (r *run) keepLogs() {
	// On many machines keep less of each log, since all the records must be copied to one place.
	limit := 256 << 10
	if r.Devnet.Hosts != nil {
		limit = 12 << 10
	}
	for _, validator := range r.cluster.Validators {
		var rest []byte
		for line := range bytes.Lines(validator.LogTail(longestLog)) {
			if pair, isTimeline := timeline.Parse(string(line)); isTimeline {
				r.record.Timelines.Add(steps.Line(validator.Number, pair))
			} else {
				rest = append(rest, line...)
			}
		}
		r.record.Logs.Add(record.Log{Validator: validator.Number, Tail: string(rest[max(0, len(rest)-limit):])})
	}
}

func (r *run) apart() workload.Millis { return workload.MillisOf(r.SidesApart) }

func (r *run) now() workload.Millis { return workload.MillisOf(time.Since(r.start)) }

func (r *run) timeOf(at workload.Millis) time.Time { return r.start.Add(at.Duration()) }

func (r *run) sleepUntil(ctx context.Context, at workload.Millis) error {
	return sleep(ctx, time.Until(r.timeOf(at)))
}

func sleep(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
