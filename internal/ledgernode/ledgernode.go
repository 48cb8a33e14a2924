// Package ledgernode is a ledger node, as one deterministic state machine.
//
// A ledger node holds the contents of blocks, executes them, keeps the chain and serves desks. It signs nothing, and
// sees no vote. Its validator tells it which blocks are ratified and asks it about candidates, as package link
// describes. Its peers are the other ledger nodes, with which it exchanges batches and catches up.
//
// Like package engine it has no goroutines, clock or randomness of its own, and does all that is slow in jobs. It lives
// as long as one link to its validator, and keeps one role for all that time: it is either a relay's ledger node, or
// the archive of a validator that is no longer a relay. An observer is the same node with no validator and no peers.
//
//	follower      which blocks to execute and which are final; answers to the validator's questions
//	executor      moving the ledger along, one job at a time
//	lagging       turning to catch-up when the follower is too far behind
//	chores        putting off what no block waits for, while blocks are late
//	alarm         halting when a ratified block is false
//	membership    who is who, as the validator tells it; retired archives
//	status        whether it is current enough to answer desks
//	desks         submissions
//	clock         the true time, if a poll has shown that the clock is wrong
//	observing     taking blocks that are final already
//	pings         showing the validator that it doesn't hang
package ledgernode

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/catchup"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/custody"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/link/timeline"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/versions"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// A Listener hears what a ledger node has to tell its desks and its operator. It is called on the loop, so it must be quick.
type Listener interface {
	// Attested says that this block itself has been attested, and not just a descendant.
	Attested(chain.Header)
	// Finalized says that a block is final, and on disk. Heights rise, and may skip.
	Finalized(Final)
	// Executed says how long a block took to execute.
	Executed(time.Duration)
}

// Final is a block that has become final.
type Final struct {
	chain.FinalBlock
	// Fetched is set if the block came by catching up. A relay doesn't measure such a block: its Outcomes and waits are
	// zero.
	Fetched  bool
	Outcomes replica.Tally
	// Present is who answered the validator's last roll call.
	Present stake.Set
	// LongestWait and MeanWait are how long the block's batches took from reaching this node until the block was final.
	LongestWait, MeanWait time.Duration
}

// Config is a ledger node's surroundings.
type Config struct {
	// History need know only the genesis. The node extends it with what its validator tells it, starting with Table.
	History  *epoch.History
	Table    link.Table
	Versions versions.Set
	// Observer is set for an observer, which has no validator and gets its blocks from TakeProven.
	Observer bool
	// Seed must be secret, and new at every start.
	Seed [32]byte

	Files disk.FS
	// Data is the directory for all that the node writes.
	Data string
	// Opening is the path of the file of opening positions. If there is no such file, the node must start from a
	// checkpoint.
	Opening string
	// Store says how much history to keep.
	Store store.Options
	// ArchiveByStake makes the node an archive whatever Store says, if package custody asks that of its validator.
	ArchiveByStake bool

	// Remote says that the validator is on another machine. Whoever has the link's key can then pose as the validator,
	// so the node checks the certificates and handovers that it is given.
	Remote bool
	// Knock is for a node that is Remote. It connects to an address and hangs up, without blocking. If that succeeds, it later
	// calls answered, as it would a method of the node.
	Knock func(address string, answered func())
	// Report sends to the validator. It may not block, or call the node.
	Report    func(link.Report)
	Transport peer.Links
	Jobs      job.Runner
	Listener  Listener
	// Congested and SpareMemory are as in mempool.Config.
	Congested   func(relay stake.Index) bool
	SpareMemory func() int
	// Beside and WhileLoading are as in replica.Config.
	Beside, WhileLoading func(work func())
	Log                  *slog.Logger

	// WrapHost, if not nil, lets a test come between the follower and the blocks' contents.
	WrapHost func(Host) Host
	// Limits and NewVerifier are for the simulator. If set, they shrink the ledger's limits, and replace the check of
	// desks' signatures.
	Limits      ledger.Limits
	NewVerifier func(instruction.KeySource) replica.Verifier
	// Mistakes are nil in a sound build.
	Mistakes replica.Mistakes
	// ExtraPieces is as in catchup.Config.
	ExtraPieces int
	// MostReplayed is as in replica.Config.
	MostReplayed int
}

// A Node is a ledger node. Its methods must be called one at a time, as must its jobs' Done,
// except for those that say that they are safe for concurrent use.
type Node struct {
	config Config
	// network is that of the genesis. It can check the proofs of every known epoch.
	network *chain.Network
	store   *store.Store
	backup  *store.Store // or nil: see openBackup
	replica *replica.Replica
	health  health.View
	pool    *mempool.Pool
	catchUp *catchup.Service
	membership
	follower
	executor
	lagging
	currency
	twinship
	pings  pings
	chores choresPause
	steps  timeline.Timeline

	// now is the time of the last message or job. It is kept for channel.Ban, which is not given the time.
	now time.Time
	// final is the newest block that is final on disk.
	final chain.FinalBlock
	// recalled are the blocks above the final one that were on disk at the start.
	recalled []*chain.Block
	// alarm says why the node has halted, if it found a block false. stopped says why it has halted for any other
	// reason.
	alarm   string
	stopped error
	// fork is the proof, if the alarm is for a fork. comparing are the peers whose landmarks are being looked up.
	fork      *chain.Fork
	comparing map[stake.Index]bool
	rollCall  link.RollCall
	evidence  atomic.Pointer[[]chain.Evidence]
	drought   condition.Drought
	status    atomic.Pointer[Status]
	// toldAt is when the validator last said anything.
	toldAt     atomic.Pointer[time.Time]
	correction atomic.Pointer[correction]
}

// Open locks the data directory and recovers what is in it, which may take seconds. So it takes a clock in place of the
// time, and reads the clock once recovery is done. Call Tick next.
func Open(config Config, clock func() time.Time) (_ *Node, err error) {
	n := &Node{config: config, network: config.History.First(), pings: pings{runner: config.Jobs, answer: config.Report}}
	n.comparing = map[stake.Index]bool{}
	began := clock()
	n.evidence.Store(new([]chain.Evidence))
	if err := n.openMembership(); err != nil {
		return nil, err
	}
	n.config.Store.Archive = config.Store.Archive || n.isArchiveByStake()
	if err := n.openStore(); err != nil {
		return nil, err
	}
	if n.store.Height() > n.network.Origin.Height || config.History.Latest().Number > 0 {
		if err := n.markArchive(); err != nil {
			return nil, errors.Join(err, n.store.Close())
		}
	}
	storeOpened := clock()
	if err := n.openLedger(config.Observer, storeOpened); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	config.Log.Info("opened the ledger", "height", n.replica.Final().Height, "store", storeOpened.Sub(began), "loading", clock().Sub(storeOpened))
	n.openBackup()
	n.start(clock())
	n.reportFork()
	n.publish()
	return n, nil
}

func (n *Node) openStore() (err error) {
	c := &n.config
	c.Store.Archive = c.Store.Archive || custody.HasHadBucket(c.Files, c.Data)
	c.Store.Seed, c.Store.Origin, c.Store.MirrorPieces = n.seedFor("store"), n.network.Origin.Height, c.Observer
	if n.store, err = store.Open(c.Files, c.Data, c.Store); err != nil {
		return err
	}
	return n.leaveGivenUpChain()
}

func (n *Node) openLedger(replayAll bool, now time.Time) (err error) {
	c := &n.config
	if err := n.recallAlarm(); err != nil {
		return err
	}
	settings := replica.Config{
		Beside: c.Beside, WhileLoading: c.WhileLoading, Log: c.Log,
		Store: n.store, Network: n.network, Versions: c.Versions, Seed: n.seedFor("replica"),
		Limits: c.Limits, NewVerifier: c.NewVerifier, Mistakes: c.Mistakes, ReplayAll: replayAll, Now: now, MostReplayed: c.MostReplayed,
	}
	switch opening, err := c.Files.OpenToRead(c.Opening); {
	case err == nil:
		defer opening.Close()
		settings.Opening = io.NewSectionReader(opening, 0, opening.Size())
	// An observer needs the file, since it can't start from a checkpoint.
	case !errors.Is(err, fs.ErrNotExist) || c.Observer:
		return err
	}
	if n.replica, err = replica.Open(settings); errors.Is(err, replica.ErrOpening) {
		return fmt.Errorf("%w; copy %s again, or on a relay move it aside to start from a peer's checkpoint", err, c.Opening)
	}
	// A ledger that is started afresh needn't replay old blocks, and can't if the network has since left a faulty build behind.
	isAfresh := len(n.store.Checkpoints()) == 0 && n.store.Height() > n.network.Origin.Height+2*uint64(n.network.Parameters.CheckpointInterval)
	if errors.Is(err, replica.ErrDiverged) && isAfresh && !c.Observer {
		c.Log.Error("this build can't replay the stored blocks, so it waits for a checkpoint", "error", err)
		settings.Opening = nil
		n.replica, err = replica.Open(settings)
	}
	// Only a relay catches up, so any other node would stay below the blocks that were put off for good.
	for more := !n.relay; err == nil && more && n.replica.PutOff() > 0; {
		_, more, err = n.replica.ReplayStored()
	}
	return err
}

// openBackup opens the older data directory that an operator may have put inside an archive's, to fill its gaps. The
// node can do without that, so it only logs a failure.
func (n *Node) openBackup() {
	c, directory, options := &n.config, filepath.Join(n.config.Data, store.BackupDirectory), n.config.Store
	options.Bucket = store.BucketID{}
	if !options.Archive || !store.Exists(c.Files, directory) {
		return
	}
	var err error
	if n.backup, err = store.Open(c.Files, directory, options); err != nil {
		c.Log.Error("can't use the backup", "directory", directory, "error", err)
	}
}

// start sets the mempool, catch-up and the follower to work on a ledger that is open.
func (n *Node) start(now time.Time) {
	c := &n.config
	n.final, n.movedAt, n.executions = n.replica.Final(), now, map[chain.Hash]*execution{}
	n.recalled = n.store.Descendants()
	if n.replica.IsBlank() { // With no results to build on, it executes nothing until it has a checkpoint.
		c.Log.Warn("without the opening positions, the ledger must start from a checkpoint", "file", c.Opening)
	} else {
		n.setFinal(n.final, n.replica.Results())
	}
	poolSeed := n.seedFor("mempool")
	n.pool = mempool.New(mempool.Config{
		Network: c.History.Current(), Self: n.self, Final: n.final.Height, FinalTime: n.final.Time,
		Seed: binary.LittleEndian.Uint64(poolSeed[:]), Health: &n.health,
		Jobs: jobs{n}, Peers: channel{n, peer.Batch}, Verifier: n.replica.Verifier(), Store: n.store,
		Answered: n.replica.IsDoneWith, Forged: n.foundFalse, Roster: newBatchers(n),
		CatchingUp:  func(now time.Time) bool { return n.catchUp.Progressing(now) },
		MayDispatch: n.replica.MayDispatch,
		Backlog:     func() ledger.Backlog { return n.replica.Membership().Backlog() },
		SpareMemory: c.SpareMemory,
		TrueTime:    n.TrueTime,
		Congested:   c.Congested,
		Changed:     func(time.Time) { n.starved, n.news = false, true },
	}, now)
	n.catchUp = catchup.New(catchup.Config{
		Network: c.History.Current(), Self: n.self, Seed: n.seedFor("catch-up"), Health: &n.health,
		Jobs: inBackground{n}, Peers: channel{n, peer.CatchUp}, Store: n.store, Backup: n.backup, Replica: n.replica, Logger: c.Log,
		Archive: c.Store.Archive, Arrived: n.pool.Arrived, Proven: n.provenAt, Applied: n.fetched, Lacking: n.turnToRetired, ExtraPieces: c.ExtraPieces,
		MayRead: func(other stake.Index) bool { return n.roster.IsRelay(other) },
	})
	n.applyRoster(now)
	n.startFollowing()
	n.reportBarred()
}

// seedFor derives a seed for one part of the node. That seed reveals nothing about the other parts' seeds.
func (n *Node) seedFor(part string) [32]byte {
	return sha256.Sum256(append([]byte(part), n.config.Seed[:]...))
}

// Close releases the data directory, once no job is running. It needn't sync:
// whatever matters was synced before anything relied on it.
func (n *Node) Close() (err error) {
	if n.backup != nil {
		err = n.backup.Close()
	}
	return errors.Join(err, n.store.Close())
}

// Err returns why the node can't go on, unless the reason is an alarm. It asks the store each time, since anyone who
// reads the store may have found that the disk has failed.
func (n *Node) Err() error {
	if err := n.store.Err(); err != nil {
		return fmt.Errorf("the disk has failed: %w", err)
	}
	return n.stopped
}

// Notify takes the notices that have come from the validator.
func (n *Node) Notify(now time.Time, notices ...link.Notice) {
	for _, notice := range notices {
		// A halted node still answers pings. It doesn't hang, and if the validator replaced it, the next would halt
		// too.
		if notice == (link.Ping{}) {
			n.pings.receive()
		} else if !n.halted() {
			n.take(now, notice)
		}
	}
	n.settle(now)
	n.toldAt.Store(&now)
}

func (n *Node) take(now time.Time, notice link.Notice) {
	switch notice := notice.(type) {
	case link.Table:
		n.takeTable(now, notice)
	case link.Standing:
		n.takeStanding(now, notice)
		n.pulse()
	case link.Opening:
		n.pool.NextOpening(now, notice.At, notice.Proposer)
	case link.Correction:
		n.correction.Store(&correction{notice, now})
	case link.Attested:
		n.config.Listener.Attested(notice.Header)
	case link.RollCall:
		n.rollCall = notice
	case link.Serving: // Whoever runs the node has the port for desks.
	case link.Knock:
		n.knock()
	case link.Landmark:
		n.compareLandmark(notice)
	case link.Forked:
		n.alarm, n.fork = notice.Proof.Error(), notice.Proof
	case link.Caught:
		n.evidence.Store(new(chain.WithProof(n.Evidence(), notice.Proof)))
	default:
		n.notify(now, notice)
	}
}

// Receive takes a message from an authenticated peer, and owns its payload.
func (n *Node) Receive(now time.Time, from stake.Index, on peer.Channel, payload []byte) {
	if n.halted() || !n.listensTo(from, on) {
		return
	}
	n.now, n.hasHeardPeer = now, n.hasHeardPeer || from != n.self
	n.health.Heard(from, now)
	if on == peer.Batch {
		n.pool.Receive(now, from, payload)
	} else {
		n.catchUp.Receive(now, from, payload)
	}
	n.settle(now)
}

// Link says that a connection to a peer was made, or that it broke or could not be made.
func (n *Node) Link(now time.Time, other stake.Index, up bool) {
	if n.halted() || n.isRetired() {
		return
	}
	wasIsolated := n.config.Remote && n.isIsolated()
	n.unlinked[other] = !up && other != n.self
	if n.config.Remote && n.isIsolated() != wasIsolated { // In a stall no block would prompt a report.
		n.reportProgress()
	}
	n.reportReach()
	n.health.LinkChanged(other, up, now)
	if other == n.self {
		n.linkTwin(now, up)
	}
	n.pool.Link(now, other, up && n.relay && other != n.self)
	n.catchUp.Link(now, other, up)
	n.settle(now)
}

// Tick acts on the time. Call it by Deadline.
func (n *Node) Tick(now time.Time) {
	if n.halted() {
		return
	}
	n.reviewChores(now)
	if timer.HasPassed(n.poolDeadline(), now) {
		n.pool.Tick(now)
	}
	if timer.HasPassed(n.catchUp.Deadline(), now) {
		n.catchUp.Tick(now)
	}
	n.settle(now)
}

// Deadline returns when the node next needs a Tick, or zero if it never will. Any call or job may change it.
func (n *Node) Deadline() time.Time {
	if n.halted() {
		return time.Time{}
	}
	return timer.FirstDeadline(n.poolDeadline(), n.catchUp.Deadline(), n.patienceEnds(), n.heldUntil)
}

func (n *Node) poolDeadline() time.Time {
	if !n.relay {
		return time.Time{}
	}
	return n.pool.Deadline()
}

// settle runs at the end of every call of the node, and does whatever has become possible. It looks at the state rather
// than at what has changed, so no order of events can skip a step.
func (n *Node) settle(now time.Time) {
	for again := n.relay; again && !n.halted(); again = n.news {
		n.follow(now)
		n.checkBranch()
		n.startNextJob(now)
		n.catchUpIfStuck(now)
	}
	if n.config.Observer && !n.halted() {
		n.startNextJob(now)
	}
	n.now = now
	n.publish()
}

// jobs is the Runner that the node gives its parts. After each job it lets every part act, as it does after a message.
type jobs struct{ *Node }

func (j jobs) Start(slow job.Job) {
	var diverged error
	j.pings.Start(job.Job{Lane: slow.Lane, Background: slow.Background || isChore(slow.Lane), Cost: slow.Cost, IsStopped: slow.IsStopped, Work: func() error {
		err := slow.Work()
		if errors.Is(err, replica.ErrDiverged) || errors.Is(err, chain.ErrFork) {
			diverged, err = err, nil
		}
		return err
	}, Done: func(now time.Time) {
		j.now = now
		if diverged != nil {
			j.raiseAlarm(diverged)
		}
		if slow.Done != nil && !j.halted() {
			slow.Done(now)
		}
		j.settle(now)
	}})
}

// inBackground is catch-up's Runner. No block in flight waits for its jobs. But on a full machine they get too little time
// to gain on the chain, so the most pressing go at the usual priority.
type inBackground struct{ *Node }

func (b inBackground) Start(slow job.Job) {
	slow.Background = slow.Lane != job.Ledger && slow.Lane != job.Check || !b.catchUp.IsPressing()
	jobs(b).Start(slow)
}

// channel is the transport as one part sees it.
type channel struct {
	*Node
	which peer.Channel
}

func (c channel) Send(to stake.Index, payload []byte) bool {
	return !c.halted() && c.config.Transport.Send(to, c.which, payload)
}

func (c channel) Pause(other stake.Index, length time.Duration) {
	c.config.Transport.Pause(other, length)
}

func (c channel) Ban(other stake.Index, reason string) {
	c.health.Ban(other, c.now)
	c.config.Transport.Ban(other, reason)
}
