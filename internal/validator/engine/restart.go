package engine

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/restart"
	"github.com/tidewater-clearing/tidewater/internal/storage/datadir"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
	"github.com/tidewater-clearing/tidewater/internal/validator/signing"
)

// lookForRestart asks a peer for an introduction if its epoch is so much later that a restart may lie between. Otherwise the
// news would spread only by the slow rounds of questions in a stall.
func (e *Engine) lookForRestart(now time.Time, from stake.Index, message overlay.Message) {
	in := &e.introductions
	sync, isSync := message.(*overlay.Sync)
	if !isSync || sync.Epoch < e.roster.Latest.Number+restart.Margin || now.Before(in.ledAt.Add(hurriedAskPause)) {
		return
	}
	if addresses := e.roster.Addresses(from); len(addresses) > 0 {
		in.ledAt = now
		e.ask(addresses[0].Peer)
	}
}

// considerRestart takes a restart that an introduction has proved, unless that is for the validator's owner to decide.
// isVetted says that its signers have been checked against what the ledger node last reported.
func (e *Engine) considerRestart(from string, handovers []*epoch.Handover, isVetted bool) {
	place := slices.IndexFunc(handovers, func(each *epoch.Handover) bool {
		return each.Change.Restart != nil && !e.config.History.Knows(each.Change.Hash())
	})
	if place < 0 { // Another introduction has brought it meanwhile.
		return
	}
	change, core := handovers[place].Change, &e.core
	// One that has no record, and has yet to see the chain move, is new or restored. It has neither voted nor served a desk.
	isNew := core.Standing == consensus.WithoutRecord && core.NonceAt == 0
	switch {
	case e.alarm.fork != nil, core.Standing == consensus.Halted, isNew:
	case e.consent.refuses(change, e.final):
		e.config.Log.Warn("a peer shows a restart that gives up final blocks, and this validator has not halted", "from", from, "restart", change.Hash())
		return
	case core.NonceAt != 0 && !core.Stalled && !e.idle: // If the restart is a true one, the chain is about to stall here.
		return
	}
	// After a fork a relay hears no more from its ledger node, and nor does any other that it could ask.
	if isNew || e.roster.IsRelay(e.self) && (isVetted || e.alarm.fork != nil) || e.consent.poll.allows(e.roster, from, change.Hash()) {
		e.takeRestart(handovers)
	}
}

// takeRestart follows a restart. The validator stops, saves it, and is opened again, since
// every part may hold something that is now given up.
func (e *Engine) takeRestart(handovers []*epoch.Handover) {
	if e.restarting {
		return
	}
	c := &e.config
	e.restarting, e.outbox.next = true, nil
	e.closeLedgerLink()
	c.Jobs.Start(job.Job{Lane: job.Record, Cost: forkCost, Work: func() error {
		return errors.Join(c.History.TakeRestart(handovers), e.handovers.Save())
	}, Done: func(time.Time) {
		taken := c.History.LastRestart()
		c.Log.Warn("the operators have restarted the network", "restart", taken.Change.Hash(), "base", taken.Header.Height, "trust", c.History.Trust(taken))
		e.alarm.fork, e.stopped = nil, &MovedError{e.self}
		e.publish()
	}})
}

// Halt keeps a stopped validator from signing until there is a restart, and returns what it knows, apart from its ledger. It
// extends the history, which need know only the genesis. nonce must be new and random. It may be called again.
func Halt(files disk.FS, data string, history *epoch.History, keys []roster.Key, nonce chain.Nonce) (*restart.Report, error) {
	report := new(restart.Report)
	return report, editRecord(files, data, func(record *signingRecord, records []consensus.Record, _ signing.Condition) error {
		if _, err := roster.OpenHandovers(files, data, history, slog.New(slog.DiscardHandler)); err != nil {
			return err
		}
		_, fork, err := datadir.ReadAlarm(files, data)
		if err != nil {
			return err
		}
		records = consensus.StillBinding(records, history.First())
		halted, tip, halt := consensus.Halt(records, history, nonce)
		if err := record.save([]consensus.Record{halted}, 0); err != nil {
			return fmt.Errorf("nothing was signed: %w", err)
		}
		report.Handovers = history.Handovers(0, math.MaxInt)
		report.Nonce, report.Tip, report.Fork = *halted.Halted, tip, fork
		if final := newestFinal(history.First().Origin, records); final.Finality != nil {
			report.Proofs = append(report.Proofs, final.Finality)
		}
		for _, record := range records {
			if record.Block != nil {
				report.Blocks = append(report.Blocks, record.Block)
			}
		}
		signHalt(report, history.Latest(), keys, halt)
		return nil
	})
}

// signHalt names the validator by its key of the latest table, and signs the Halt with that, if there is one. A validator
// that has lost its handovers may have no key there.
func signHalt(report *restart.Report, latest *epoch.Epoch, keys []roster.Key, halt *epoch.Halt) {
	report.Key = keys[len(keys)-1].Vote
	self, found := roster.Epochs{Latest: latest}.Identify(keys)
	for _, key := range keys {
		if !found || key.Vote != latest.Validators[self].VoteKey {
			continue
		}
		if report.Key = key.Vote; halt != nil {
			report.Halt, report.Signature = halt, key.Signer.Sign(halt.Message(latest.Chain))
		}
	}
}

// Install gives a stopped validator or observer the handovers up to a restart, whichever operators have signed that. The
// history need know only the genesis.
func Install(files disk.FS, data string, history *epoch.History, handovers []*epoch.Handover) error {
	lock, err := datadir.Lock(files, data)
	if err != nil {
		return err
	}
	defer lock.Close()
	saved, err := roster.OpenHandovers(files, data, history, slog.New(slog.DiscardHandler))
	for last := handovers[len(handovers)-1].Change.Hash(); err == nil && !history.Knows(last); {
		err = history.TakeRestart(handovers)
	}
	if err != nil {
		return err
	}
	return saved.Save()
}
