package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/link/socket"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/node/watchdog"
	"github.com/tidewater-clearing/tidewater/internal/storage/datadir"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

// linkDescriptor is the file descriptor at which a child finds its end of the link: the first after the standard three.
const linkDescriptor = 3

// versionVariable tells a child the newest protocol version that its validator supports.
const versionVariable = "TIDEWATER_VALIDATOR_VERSION"

const linkField, standbyField = "ledger.link", "ledger.standby"

// errRoleChanged ends whatever was started for the validator's old role, when a leaf becomes a relay or a relay a leaf or
// an archive.
var errRoleChanged = errors.New("the validator has become a relay, a leaf or an archive")

// A supervisor keeps a ledger node running for as long as its validator needs one, and replaces a ledger node that
// hangs. Nothing that happens to the ledger node ends the validator, or holds up a vote.
//
// A relay's ledger node listens at the address that desks know, so the process with the vote key is then out of their
// reach. On a leaf, or if the ledger node is on another machine, the validator listens at its API address itself, to
// refer desks to the relays.
type supervisor struct {
	*validator
	// relay says whether the engine last called itself a relay. changed gets a value when that changes. Only the loop
	// writes either.
	relay   bool
	changed chan struct{}
	// starts counts the ledger nodes that have been started, or dialled with success.
	starts atomic.Uint64
	loops  watchdog.LoopGuard
	// hurry cuts short the pause before the next call to the first machine.
	hurry chan struct{}
}

func (s *supervisor) note(relay bool) {
	if relay != s.relay {
		s.relay = relay
		select {
		case s.changed <- struct{}{}:
		default:
		}
	}
}

func (s *supervisor) run(ctx context.Context) error {
	for {
		status := s.engine.Status()
		relay := status.Relay
		parts, running := errgroup.WithContext(ctx)
		if s.duty.Review(status.Roster.Latest); relay {
			parts.Go(func() error { return s.awaitArchiveDuty(running) })
		}
		if relay || status.Stopped == nil && s.duty.OutlastsRelaying(s.engine.HasBeenRelay(), store.Exists(s.duty.Files, s.duty.Directory)) {
			parts.Go(func() error { s.keepLedgerNode(running, relay); return nil })
		}
		if !relay || s.duty.Remote {
			parts.Go(func() error { return s.referDesks(running) })
		}
		parts.Go(func() error { return s.awaitChange(running, relay) })
		if err := parts.Wait(); !errors.Is(err, errRoleChanged) {
			return err
		}
	}
}

func (s *supervisor) awaitArchiveDuty(ctx context.Context) error {
	for {
		status := s.engine.Status()
		restart, next := s.duty.Tick(time.Now(), status.Roster.Latest)
		if restart {
			s.log.Warn("this validator's stake now makes it an archive: it will fetch every block, and its disk fills for ever")
			return errRoleChanged
		} else if s.duty.WasMistaken(status.Roster.Latest, status.Final > s.network.Origin.Height) {
			s.log.Info("this validator is an archive only by the founders' table, so its ledger node starts again as none")
			return errRoleChanged
		} else if !sleep(ctx, time.Until(next)) {
			return nil
		}
	}
}

func (s *supervisor) awaitChange(ctx context.Context, relay bool) error {
	for s.engine.Status().Relay == relay {
		select {
		case <-s.changed:
		case <-ctx.Done():
			return nil
		}
	}
	return errRoleChanged
}

func (s *supervisor) referDesks(ctx context.Context) error {
	if err := s.listenForDesks(); err != nil {
		return err
	}
	return s.serveAPI(ctx)
}

// keepLedgerNode starts a ledger node, and another whenever that one ends. The pause in between doubles each time,
// unless the last ledger node ran for steadyLife.
func (s *supervisor) keepLedgerNode(ctx context.Context, relay bool) {
	live := s.runChild
	if s.Home.Ledger.IsRemote() {
		live = s.linkRemote(linkField, s.Home.Ledger.Link)
	}
	s.awaitTurn(ctx)
	var beside sync.WaitGroup
	defer beside.Wait()
	if address := s.Home.Ledger.Standby; address != "" {
		if relay {
			s.loop.urgently(func(time.Time) { s.engine.Twins().Expect(linkField, standbyField) })
		}
		beside.Go(func() { s.repeat(ctx, relay, s.linkRemote(standbyField, address), s.engine.Status, nil) })
	}
	s.repeat(ctx, relay, live, s.engine.Status, s.hurry)
}

// repeat calls live again whenever it returns, and reports each end that no change of role explains.
func (s *supervisor) repeat(ctx context.Context, relay bool, live func(context.Context, bool) error, status func() engine.Status, hurry <-chan struct{}) {
	for pause := time.Duration(0); sleepUnless(ctx, pause, hurry); {
		began, roleChanges := time.Now(), status().RoleChanges
		err := live(ctx, relay)
		if now := status(); ctx.Err() != nil || now.Relay != relay || now.RoleChanges != roleChanges {
			pause = shortestRestartPause
			continue
		}
		if pause = min(max(2*pause, shortestRestartPause), longestRestartPause); time.Since(began) > steadyLife {
			pause = shortestRestartPause
		}
		s.log.Error("the ledger node has ended or can't be reached, and this validator goes on voting without it", "error", err, "next_try_in", pause)
		if s.LedgerEnded != nil {
			s.LedgerEnded(err)
		}
	}
}

// runChild starts a ledger node, waits for it to end, and returns why it ended.
func (s *supervisor) runChild(ctx context.Context, relay bool) error {
	s.awaitPredecessor(ctx)
	ours, theirs, err := socket.Pair()
	if err != nil {
		return err
	}
	alive, stop := context.WithCancel(ctx)
	defer stop()
	process, wait, err := s.startChild(alive, theirs)
	if err != nil {
		return errors.Join(err, ours.Close())
	}
	hung := make(chan error, 1)
	go func() { hung <- s.killIfHung(alive, process) }()
	linkErr := s.link(ctx, ours, relay, "", func(*validatorEnd) {})
	// A ledger node ends by itself when its link does, unless it is stuck or is showing an alarm. Give it time for the
	// alarm, and then stop it.
	defer time.AfterFunc(alarmTime+stopPatience, stop).Stop()
	err = wait()
	stop()
	return cmp.Or(<-hung, err, linkErr)
}

// awaitPredecessor waits for the ledger node of this validator's last run to be gone. That is killed with its validator, but
// keeps its lock and its ports until the kernel has freed its memory, and the validator may be back sooner. Any other
// holder of the lock is for the new ledger node to report.
func (s *supervisor) awaitPredecessor(ctx context.Context) {
	ctx, stop := context.WithTimeout(ctx, predecessorPatience)
	defer stop()
	for datadir.IsLocked(cmp.Or(s.LedgerFS, s.FS), s.Home.Ledger.Data) && sleep(ctx, shortestRestartPause) {
	}
}

// killIfHung watches a ledger node until ctx ends, or until it has had to kill it.
func (s *supervisor) killIfHung(ctx context.Context, process *os.Process) error {
	var dog watchdog.Watchdog
	for process != nil && sleep(ctx, watchdog.Interval) {
		var unanswered bool
		var headway uint64
		s.loop.urgently(func(time.Time) { unanswered, headway = s.engine.Ping(), s.engine.Headway() })
		if !unanswered {
			dog = watchdog.Watchdog{}
			s.loops.Answered()
			continue
		}
		vitals := watchdog.VitalsOf(process.Pid)
		if err := cmp.Or(dog.Look(vitals), s.loops.Look(vitals, headway)); err != nil {
			return errors.Join(err, process.Kill())
		}
	}
	return nil
}

// startChild starts a ledger node, and hands it its end of the link. If the ledger node runs inside this process, the
// returned process is nil.
func (s *supervisor) startChild(ctx context.Context, end *os.File) (_ *os.Process, wait func() error, err error) {
	if s.LedgerCommand == nil || s.Rewire != nil {
		stream, err := socket.FromFile(end)
		if err != nil {
			return nil, nil, err
		}
		options, ended := s.Options, make(chan error, 1)
		options.OwnsProcess = false
		go func() { ended <- runLedgerNode(ctx, options, s.wiring, stream) }()
		return nil, func() error { return <-ended }, nil
	}
	defer end.Close()
	command, err := s.LedgerCommand(ctx)
	if err != nil {
		return nil, nil, err
	}
	command.Env = append(command.Environ(), fmt.Sprint(versionVariable, "=", slices.Max(s.versions)))
	command.ExtraFiles, command.SysProcAttr = []*os.File{end}, childAttributes()
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, stopPatience
	err = command.Start()
	return command.Process, command.Wait, err
}

// linkRemote returns what calls the ledger node's machine that a field of the configuration names.
func (s *supervisor) linkRemote(field, address string) func(ctx context.Context, relay bool) error {
	return func(ctx context.Context, relay bool) error {
		key, err := config.ReadLinkKey(s.Home.Ledger.LinkKey)
		if err != nil {
			return err
		}
		stream, err := socket.Dial(ctx, address, key.Network.Ed25519(), s.versions...)
		if err == nil && field == standbyField {
			s.letFirstLead(ctx)
		}
		if err == nil {
			s.log.Info("linked to a ledger node", "at", field)
			err = s.link(ctx, stream, relay, field, func(end *validatorEnd) { end.EndIfSilent(address, key.Network.Ed25519()) })
		}
		return fmt.Errorf("%s: %w", field, err)
	}
}

// letFirstLead has the first machine called at once if no ledger node is active, and gives that time to answer. After a power cut
// either may be back in the pause between two calls, and the one that links first becomes the active one.
func (s *supervisor) letFirstLead(ctx context.Context) {
	ctx, stop := context.WithTimeout(ctx, firstLinksLead)
	defer stop()
	for s.engine.Status().Twins.Vacant {
		select {
		case s.hurry <- struct{}{}:
		default:
		}
		if !sleep(ctx, shortestRestartPause) {
			return
		}
	}
}

type validatorEnd = socket.End[link.Notice, link.Report]

// link carries reports to the engine until the link ends. If the validator has become a relay or a leaf since this
// ledger node was started, it closes the link at once. watch runs beside it.
func (s *supervisor) link(ctx context.Context, stream net.Conn, relay bool, name string, watch func(*validatorEnd)) error {
	s.starts.Add(1)
	end := socket.ValidatorEnd(ctx, stream, s.network.ID, s.clock.Now)
	defer end.Close()
	go watch(end)
	twin := &engine.Twin{LedgerLink: end, Name: name, Version: socket.SharedVersion(stream), Unpublished: name == standbyField}
	s.loop.urgently(func(now time.Time) {
		if s.engine.Status().Relay == relay {
			s.engine.Twins().Join(now, twin)
		} else {
			end.Close()
		}
	})
	defer s.loop.urgently(func(now time.Time) { s.engine.Twins().Leave(now, twin) })
	for {
		reports, err := end.Receive()
		if err != nil {
			return err
		}
		for i, report := range reports {
			switch report := report.(type) {
			case link.Listening:
				reports[i] = link.Listening{Address: onMachine(stream.RemoteAddr(), report.Address)}
			case link.Serving:
				reports[i] = link.Serving{Address: onMachine(stream.RemoteAddr(), report.Address)}
			}
		}
		s.loop.urgently(func(now time.Time) { s.engine.Twins().Hear(now, twin, reports...) })
	}
}

// onMachine returns the port of an address on the machine at the other end of a link. So a ledger node that has been
// taken over can send its twin nowhere else.
func onMachine(linked net.Addr, address string) string {
	host, _, _ := net.SplitHostPort(linked.String())
	_, port, _ := net.SplitHostPort(address)
	return net.JoinHostPort(host, port)
}
