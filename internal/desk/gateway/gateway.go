// Package gateway joins a back office to the ledger through two directories. ISO 20022 messages arrive in one, and a
// reply appears in the other at each change of status.
//
// The gateway works in turns. In each it reads the receipts of the blocks that have become final, and then the messages
// that have arrived. What it makes of them stays in memory until the turn's one commit: the replies are staged, one
// record is added to the journal, and only then does anything leave, for the outbox or for the network. So a crash
// leaves a turn either wholly done or never begun. If the turn was done, the next start delivers what is still staged
// and sends the very same terms again, which the ledger never settles twice. If not, the next start reads the same
// receipts and messages again.
package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// The package's timers.
const (
	// turnInterval is how soon a message or a block is noticed. It is small beside a block's 2 s.
	turnInterval = 100 * time.Millisecond
	// turnTimeout bounds a turn's wait for the network, after which what it has done is committed. It doesn't bound the
	// reading of receipts, which goes on from turn to turn.
	turnTimeout = 10 * time.Second
	// statementRetry is the pause after nodes have failed to give a statement. Each request makes a node list the
	// member's positions, so it is not repeated at every turn.
	statementRetry = 5 * time.Second
	// listingRetry is the same for the member's open trades. It is shorter, since releases wait for those.
	listingRetry = time.Second
	// instructionLife is the time to an instruction's expiry. It is long enough never to matter: the
	// network's window on refs decides how late an instruction can get in.
	instructionLife = remembered
	// remembered is how long a TxId is refused after its instruction has ended. It is T2S's three months.
	remembered = 92 * 24 * time.Hour
)

const (
	// turnSize bounds the messages that one turn takes and the replies that it writes, and so its memory.
	turnSize = 256
	// maxUnanswered bounds the instructions that have been sent and have no receipt yet. Further messages wait in the
	// inbox.
	maxUnanswered = 4096
	// readAhead bounds the receipts that have been read and wait for a turn, and those that one turn takes.
	readAhead = 4096
	// startIntervals is by how many block intervals the block that a new gateway starts from may be older than its
	// start. On a healthy chain the newest final block is up to two intervals old.
	startIntervals = 3
)

// Network is the part of client.Client that a gateway uses.
type Network interface {
	Final(context.Context) (*receipt.Block, error)
	History(ctx context.Context, signer instruction.Signer, from client.Cursor, last uint64, each func(*receipt.Receipt, client.Cursor) error) error
	SentHistory(ctx context.Context, signer instruction.Signer, from client.Cursor, last uint64, each func(*receipt.Receipt, client.Cursor) error) error
	SubmitForFirst(context.Context, *instruction.Instruction, func(*receipt.Receipt, error), ...client.SubmitOption) error
	Uses(ctx context.Context, signer instruction.Signer, refs []string, since time.Time) (map[string]client.StampedUse, error)
	Statement(ctx context.Context, signer instruction.Signer, atLeast uint64) (*receipt.Statement, error)
	OpenTrades(ctx context.Context, signer instruction.Signer, counterparty *uint64) (client.OpenTrades, error)
	Admission(ctx context.Context, signer instruction.Signer, member uint64) (*receipt.Receipt, error)
	AdmissionOfBIC(ctx context.Context, signer instruction.Signer, bic string) (*receipt.Receipt, error)
}

// Options configure a gateway.
type Options struct {
	// Directory holds the inbox, the outbox and all else. It must be on one file system.
	Directory string
	Genesis   *genesis.File
	Signer    instruction.Signer
	Settings  iso20022.Settings
	Network   Network
	Log       *slog.Logger
	// NewSince is the member's word that no TxId in the inbox was sent before this time.
	NewSince time.Time
}

// A Gateway serves one member.
type Gateway struct {
	Options
	folders folders
	lock    io.Closer
	journal *journal
	ended   *endedTrades
	*state
	chainID genesis.Hash
	desk    *iso20022.Desk
	// final is the newest block that is known to be final.
	final   *receipt.Block
	reading reading
	ahead   lookahead
	// opened is when this process took its first turn. firstSeen is when it first read each message that still waits.
	opened    time.Time
	firstSeen map[uint64]time.Time

	// unanswered are the entries that have no receipt yet, oldest first.
	unanswered []*entry
	// replies are the files that this turn has made for the outbox. read are the names of the messages that it has
	// acted on.
	replies []file
	read    []string
	drawing drawing
	// listing is set while the member's open trades are being fetched.
	listing atomic.Bool

	now     func() time.Time
	start   func(func())
	workers sync.WaitGroup
}

// Open locks a gateway's directory, which it makes if need be, and finishes what a crash left undone.
func Open(options Options) (*Gateway, error) { return open(options, sharedDisk{}) }

func open(options Options, fs disk.FS) (_ *Gateway, err error) {
	g := &Gateway{Options: options, folders: folders{fs, options.Directory}, chainID: options.Genesis.ChainID(), now: time.Now}
	g.start, g.firstSeen = g.workers.Go, map[uint64]time.Time{}
	if g.lock, err = g.folders.prepare(); err != nil {
		return nil, err
	}
	if err := g.recover(); err != nil {
		return nil, errors.Join(err, g.Close())
	}
	return g, nil
}

func (g *Gateway) recover() (err error) {
	if g.journal, g.state, err = openJournal(g.folders.fs, g.folders.path(stateFolder, "journal")); err != nil {
		return err
	}
	if err := g.folders.checkCounts(g.Progress); err != nil {
		return err
	}
	owner := fmt.Sprintf("member %d on the chain %v", g.Signer.Member, g.chainID)
	if g.Progress.Owner == "" {
		g.Progress.Owner, g.Progress.ID = owner, rand.Text()[:10]
		if err := g.journal.save(g.state); err != nil {
			return err
		}
	}
	if g.Progress.Owner != owner {
		return fmt.Errorf("%s is the gateway of %s, and not of %s", g.Directory, g.Progress.Owner, owner)
	}
	if g.ended, err = openEndedTrades(g.folders.fs, g.folders.path(endedFolder), &g.Progress.Ended); err != nil {
		return err
	}
	g.unanswered = g.state.unanswered()
	return g.folders.recover(g.Progress.Written, g.Progress.Read)
}

// Close releases the directory. Run must have returned.
func (g *Gateway) Close() error {
	return errors.Join(g.journal.close(), g.ended.close(), g.lock.Close())
}

// Run serves until ctx ends or the disk fails. It waits out any failure of the network.
func (g *Gateway) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer g.workers.Wait()
	defer cancel()
	for troubled := false; ctx.Err() == nil; {
		trouble, err := g.turn(ctx)
		switch {
		case err != nil:
			return err
		case trouble != nil && !troubled && ctx.Err() == nil:
			g.Log.Warn("messages wait in the inbox for an answer from the network", "error", trouble)
		case trouble == nil && troubled:
			g.Log.Info("the network answers again")
		}
		troubled = trouble != nil
		pause(ctx, turnInterval)
	}
	return nil
}

func pause(ctx context.Context, length time.Duration) {
	select {
	case <-time.After(length):
	case <-ctx.Done():
	}
}

// turn takes one turn. It returns two kinds of failure. trouble is a failure of the network, which a later turn may not
// meet. err is a failure of the disk, after which what is in memory no longer matches the journal, and the gateway must
// stop.
func (g *Gateway) turn(ctx context.Context) (trouble, err error) {
	asking, cancel := context.WithTimeout(ctx, turnTimeout)
	defer cancel()
	if trouble := g.introduce(asking); trouble != nil {
		return trouble, nil
	}
	if trouble := g.findFinal(asking); trouble != nil {
		return trouble, nil
	}
	trouble = g.follow(ctx)
	g.collectAnswers()
	g.writeStatements()
	// Messages don't wait for the receipts that are still to be read: another member can add to those without end. But
	// they do wait while none can be read, since they would get no reply.
	if trouble == nil {
		trouble, err = g.readMessages(ctx, asking)
	}
	if err == nil {
		err = g.commit()
	}
	if err != nil {
		return trouble, err
	}
	g.lookUpTrades(ctx)
	g.send(ctx)
	g.askForStatement(ctx)
	return trouble, g.folders.claim(g.Progress.Read)
}

// commit is the only way for a turn's work to reach the disk.
func (g *Gateway) commit() error {
	if err := g.storeEnded(); err != nil {
		return err
	}
	if err := g.folders.stage(g.replies); err != nil {
		return err
	}
	if err := g.journal.save(g.state); err != nil {
		return err
	}
	replies, read := g.replies, g.read
	g.replies, g.read = nil, nil
	return errors.Join(g.folders.deliver(namesOf(replies)), g.folders.retire(read), g.ended.tidy())
}

// reply adds messages for the outbox. The label is the name of the file that they answer, if there is one.
func (g *Gateway) reply(label string, replies ...iso20022.Reply) {
	for _, reply := range replies {
		g.Progress.Written++
		id := fmt.Sprintf("%s%06d", g.Progress.ID[:6], g.Progress.Written)
		name := numbered(g.Progress.Written, string(reply.Kind), label) + messageSuffix
		g.replies = append(g.replies, file{name, g.desk.Encode(reply, id, g.now())})
	}
}
