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
	"cmp"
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
	"github.com/tidewater-clearing/tidewater/internal/desk/aliases"
	"github.com/tidewater-clearing/tidewater/internal/desk/book"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// The package's timers.
const (
	// turnInterval is how soon a message or a block is noticed. It is small beside a block's 2 s.
	turnInterval = 100 * time.Millisecond
	// turnPatience bounds a turn's wait for the answers to its questions, and so how long those can delay a hold.
	turnPatience = 500 * time.Millisecond
	// networkTimeout bounds one question to the network.
	networkTimeout = 10 * time.Second
	// listingPatience bounds each page of the first listing of the member's open trades, which may be very many.
	listingPatience = 2 * time.Minute
	// retryPause comes before an undecided instruction is sent again, or a feed that has failed is read again.
	retryPause = time.Second
	// receiptPatience is how long requests wait for their trade's receipt, before the nodes are asked whether it is open.
	receiptPatience = 3 * time.Second
	// statementRetry is the pause after nodes have failed to give a statement. Each request makes a node list the
	// member's positions, so it is not repeated at every turn.
	statementRetry = 5 * time.Second
	// checkpointPatience is how long a day's statements wait for a later checkpoint: one and a half intervals, by default.
	checkpointPatience = 25 * time.Second
	// instructionLife is the time to an instruction's expiry. It outlasts any stall, since an expiry would use up the TxId.
	instructionLife = 32 * 24 * time.Hour
)

const (
	// turnSize bounds the messages that one turn takes and the outcomes that it reports, and so its memory.
	turnSize = 256
	// maxUnanswered bounds the instructions that have been sent and have no receipt yet. Further ones wait in the
	// inbox.
	maxUnanswered = 4096
	// maxUrgent bounds the messages that one turn reads for the sake of others that wait, and its stops of unknown trades.
	maxUrgent = 2048
	// claimSize bounds the messages that one turn claims and looks through.
	claimSize = 8192
	// maxAnswered bounds the queries that one turn answers, since each goes through all of the day's postings.
	maxAnswered = 4
	// maxStated bounds the entries of days' statements that one turn writes. Each file counts as entriesPerFile more.
	maxStated, entriesPerFile = 32768, 32
	// maxNoted bounds the outcomes that one turn takes, and pagesAhead the pages of them that wait for a turn.
	maxNoted, pagesAhead = 4096, 4
)

// Network is the part of client.Client that a gateway uses.
type Network interface {
	Final(context.Context) (*receipt.Block, error)
	Blocks(ctx context.Context, from uint64) ([]*receipt.Block, error)
	IsFresh(block *receipt.Block, asked time.Time) bool
	Feed(context.Context, instruction.Signer, client.FeedRequest, func(*receipt.FeedPage) error) error
	CashAccount(ctx context.Context, signer instruction.Signer, account string) (string, error)
	SubmitForFirst(context.Context, *instruction.Instruction, func(*receipt.Receipt, error), ...client.SubmitOption) error
	SubmitAsOf(context.Context, *instruction.Instruction, time.Time, func(*receipt.Receipt, error), ...client.SubmitOption) error
	Status(ctx context.Context, signer instruction.Signer, ref string) (client.Status, error)
	Statement(ctx context.Context, signer instruction.Signer, atLeast uint64) (*receipt.Statement, error)
	book.Source
	Assets(ctx context.Context, only string) ([]client.Asset, error)
	Calendar(context.Context) (genesis.Calendar, error)
	Parameters() genesis.Parameters
	Restarts() []receipt.Restart
	ProtocolVersion() uint32
	Users(ctx context.Context, signer instruction.Signer) (client.Users, error)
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
	// Aliases may be nil.
	Aliases *aliases.Names
	// ReplayFrom, if not zero, has a gateway without a state begin at the start of that day, and not at the present.
	ReplayFrom instruction.Date
}

// A Gateway serves one member.
type Gateway struct {
	Options
	folders folders
	lock    io.Closer
	journal *journal
	*state
	desk *iso20022.Desk
	// final is the newest block that is known to be final.
	final   *receipt.Block
	reading reading
	// opened is when this process took its first turn.
	opened time.Time

	// listed are the messages that have been seen in the inbox, and queue those that have been claimed.
	listed              []string
	queue               []*queued
	turns, sinceListing int
	lookout             *lookout

	// taking is the message that is being acted on, if any.
	taking *queued

	// running ends with the gateway, and patience when this turn has waited long enough. hasAsked says that this turn
	// has posed a question.
	running, patience context.Context
	hasAsked          bool
	// statuses are asked for instructions, targets for requests, and standings for stand-ins, so that none crowds out another.
	statuses, targets, standings statuses
	hashes                       map[uint64]agentQuestions
	admissions                   questions[iso20022.Party, *receipt.Receipt]
	sellersAmounts               questions[string, map[string]uint64]
	cashAccounts                 facts[string, string]
	hours                        hours
	units                        units

	// unanswered are the entries that have no receipt yet, oldest first.
	unanswered []*entry
	// replies are the files that this turn has made for the outbox. read are the names of the messages that it has
	// acted on.
	replies []output
	read    []string
	drawing drawing
	lateDay *lateDay
	draft   *draft
	filed   filedProof

	rejections int
	condition  atomic.Pointer[condition]

	now     func() time.Time
	start   func(func())
	workers sync.WaitGroup
}

// Open locks a gateway's directory, which it makes if need be, and finishes what a crash left undone.
func Open(options Options) (*Gateway, error) { return open(options, sharedDisk{}, time.Now) }

func open(options Options, fs disk.FS, now func() time.Time) (_ *Gateway, err error) {
	if options.Aliases != nil {
		options.Network = concealing{options.Network, options.Aliases}
	}
	g := &Gateway{Options: options, folders: folders{fs, options.Directory}, now: now, lookout: new(lookout)}
	g.start, g.sellersAmounts = g.workers.Go, questions[string, map[string]uint64]{}
	g.hashes = map[uint64]agentQuestions{}
	g.statuses, g.targets, g.standings, g.admissions = statuses{}, statuses{}, statuses{}, questions[iso20022.Party, *receipt.Receipt]{}
	g.cashAccounts, g.hours.facts = newFacts[string, string](), newFacts[struct{}, genesis.Calendar]()
	g.units = units{facts: newFacts[string, []client.Asset](), read: map[string]unit{}}
	if g.lock, err = g.folders.prepare(); err != nil {
		return nil, err
	}
	if err := checkOneVolume(options.Directory); err != nil {
		return nil, errors.Join(err, g.lock.Close())
	}
	if err := g.recover(); err != nil {
		return nil, errors.Join(err, g.Close())
	}
	return g, nil
}

func (g *Gateway) recover() (err error) {
	if g.journal, g.state, err = openJournal(g.folders.fs, g.folders.path(journalFile)); err != nil {
		return err
	}
	owner := ownerName(g.Signer.Member, g.Genesis.ChainID())
	if g.Progress.Owner == "" && g.ReplayFrom != 0 {
		err = g.prepareReplay()
	} else {
		err = g.folders.checkCounts(g.Progress)
	}
	switch old := g.Genesis.Predecessor; {
	case err != nil:
		return err
	case g.Progress.Owner == "":
		g.Progress.Format, g.Progress.Owner, g.Progress.ID = format, owner, rand.Text()[:10]
		g.Progress.Aliases = g.Aliases.Fingerprint()
	case g.Progress.Aliases != g.Aliases.Fingerprint():
		return fmt.Errorf("%s has been run with other aliases, or without: give it the same, or use a new directory", g.Directory)
	case old != nil && g.Progress.Owner == ownerName(g.Signer.Member, old.ChainID):
		if height := g.Progress.Cursor.Height; height > 0 && height < old.RefsSince {
			return fmt.Errorf("%s has reported up to height %d, and the history before %d was given up: reconcile by the positions, and use a new directory", g.Directory, height-1, old.RefsSince)
		}
		// The old chain's last blocks, which had no outcomes, may have been left out of the new one.
		g.Progress.Owner, g.Progress.Cursor.Height = owner, min(g.Progress.Cursor.Height, old.Height+1)
		g.Progress.CashSince = int64(old.Time) + 1
	case g.Progress.Owner != owner:
		return fmt.Errorf("%s is the gateway of %s, and not of %s", g.Directory, g.Progress.Owner, owner)
	}
	if g.ReplayFrom != 0 && g.ReplayFrom != g.Progress.ReplayedFrom {
		return fmt.Errorf("%s has its state, and so has missed nothing: to replay from %v all the same, use a new directory", g.Directory, g.ReplayFrom)
	}
	if err := g.adoptAliases(); err != nil {
		return err
	}
	if err := g.journal.save(g.state); err != nil {
		return err
	}
	if err := g.folders.markWritten(g.Progress.Written); err != nil {
		return err
	}
	g.unanswered = g.state.unanswered()
	unread, err := g.folders.recover(g.Progress.Written, func(number uint64) bool { return number <= g.Progress.Read && g.Waiting.rows[number] == nil })
	if g.requeue(unread); err != nil || len(unread) == 0 {
		return err
	}
	return g.claim() // Finish the last claim, so that messages which arrived together are read together.
}

func ownerName(member uint64, chain genesis.Hash) string {
	return fmt.Sprintf("member %d on the chain %v", member, chain)
}

// Close releases the directory. Run must have returned.
func (g *Gateway) Close() error {
	return errors.Join(g.journal.close(), g.lock.Close())
}

// Run serves until ctx ends, the disk fails, or a restart of the network needs its owner. It waits out any other failure of the network.
func (g *Gateway) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer g.workers.Wait()
	defer cancel()
	for ctx.Err() == nil {
		before := g.Progress
		trouble, err := g.turn(ctx)
		if err != nil || ctx.Err() != nil {
			return err
		}
		g.noteCondition(trouble)
		if g.Progress == before && len(g.listed) == 0 {
			pause(ctx, turnInterval)
		}
	}
	return nil
}

// sideBySide does some numbered jobs, in workers that start runs, and returns when all are done.
func sideBySide(start func(func()), jobs int, do func(job int)) {
	const maxWorkers = 32
	var workers sync.WaitGroup
	for first := range min(jobs, maxWorkers) {
		workers.Add(1)
		start(func() {
			defer workers.Done()
			for job := first; job < jobs; job += maxWorkers {
				do(job)
			}
		})
	}
	workers.Wait()
}

func pause(ctx context.Context, length time.Duration) {
	select {
	case <-time.After(length):
	case <-ctx.Done():
	}
}

// turn takes one turn. It returns two kinds of failure. trouble is a failure of the network, which a later turn may not
// meet. err is a restart that needs the owner, or a failure of the disk, after which what is in memory no longer matches the
// journal. The gateway must then stop.
func (g *Gateway) turn(ctx context.Context) (trouble, err error) {
	if trouble := g.findFinal(ctx); errors.As(trouble, new(*receipt.UnconfirmedRestartError)) {
		return nil, trouble
	} else if trouble != nil {
		return trouble, nil
	}
	if trouble, err := g.passRestarts(ctx); trouble != nil || err != nil {
		return trouble, err
	}
	patience, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	g.running, g.patience, g.hasAsked = ctx, patience, false
	defer g.statuses.endTurn()
	defer g.admissions.endTurn()
	defer g.endAgentsTurn()
	defer g.targets.endTurn()
	defer g.sellersAmounts.endTurn()
	defer g.standings.endTurn()
	defer g.cashAccounts.asked.endTurn()
	defer g.hours.asked.endTurn()
	defer g.units.asked.endTurn()
	if trouble := g.introduce(); trouble != nil {
		return trouble, nil
	}
	if trouble, err := g.begin(ctx); trouble != nil || err != nil {
		return trouble, err
	}
	g.announceOwed()
	trouble = cmp.Or(g.follow(ctx), g.collectAnswers())
	g.writeStatements()
	// Messages don't wait for the outcomes that are still to be read: another member can add to those without end.
	trouble = cmp.Or(trouble, g.readMessages())
	due := g.chooseWhatToSend()
	parsing := g.parseForNextTurn()
	err = g.commit()
	if <-parsing; err != nil {
		return trouble, err
	}
	g.send(ctx, due)
	g.askForStatement(ctx)
	return trouble, g.claim()
}

// commit is the only way for a turn's work to reach the disk.
func (g *Gateway) commit() error {
	g.dropEnded()
	if err := g.folders.stage(g.replies, g.start); err != nil {
		return err
	}
	if err := g.journal.save(g.state); err != nil {
		return err
	}
	if len(g.replies) > 0 {
		if err := g.folders.markWritten(g.Progress.Written); err != nil {
			return err
		}
	}
	var written []string
	for _, staged := range g.replies {
		written = append(append(written, staged.name), staged.aliases...)
	}
	read := g.read
	g.replies, g.read = nil, nil
	return errors.Join(g.folders.deliver(written), g.folders.retire(read))
}

// reply adds messages for the outbox. The label is the name of the file that they answer, if there is one.
func (g *Gateway) reply(label string, replies ...iso20022.Reply) {
	for _, reply := range replies {
		g.Progress.Written++
		id := fmt.Sprintf("%s%06d", g.Progress.ID[:6], g.Progress.Written)
		name := numbered(g.Progress.Written, string(reply.Kind), label) + messageSuffix
		now := g.now()
		g.replies = append(g.replies, output{name: name, encode: func() []byte { return g.desk.Encode(reply, id, now) }})
	}
}
