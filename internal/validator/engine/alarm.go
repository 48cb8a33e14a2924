package engine

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/datadir"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// A validator raises the alarm when it has the proof of a fork. Desks may hold receipts of both chains, and no program
// can tell which to keep. So the validator and its ledger node stop signing and answering, and the proof is saved in a
// file that halts them again at every start, until the operators have chosen a chain by a restart.
//
// Only a few nodes are placed to see a fork for themselves. So a validator that has halted stays up, and shows the proof
// to its peers at once, and then to whoever speaks to it. Nobody's word counts, not even that of its own ledger node.
//
// A validator that was away may not know that a table has retired, and then that table's keys can forge a proof. So one
// that has halted goes on asking for introductions, and starts again if their handovers discredit the proof.

// What saving an alarm and checking a proof take of a processor, for the simulator.
const alarmCost, forkCost = 100 * time.Microsecond, 4 * time.Millisecond

// showPause is the least time between two copies of the proof to one peer.
const showPause = time.Second

// ErrAlarm is in Status.Stopped if the validator has raised the alarm.
var ErrAlarm = errors.New("ALARM")

type alarm struct {
	// fork is the proof for which the validator has halted, or nil.
	fork    *chain.Fork
	shownAt map[stake.Index]time.Time
	// tried are the peers that have sent a proof. None gets a second try, since a false one can be slow to refute.
	tried map[stake.Index]bool
}

func newAlarm() alarm {
	return alarm{shownAt: map[stake.Index]time.Time{}, tried: map[stake.Index]bool{}}
}

// lookForFork takes from a peer's message what consensus has no use for: a proof, a landmark, or a seal by a table that
// has handed over here, and has gone on voting there.
func (e *Engine) lookForFork(from stake.Index, message overlay.Message) {
	switch message := message.(type) {
	case *overlay.Forked:
		e.checkFork(from, message.Proof)
	case *overlay.Landmark:
		if e.isFollowed() && !e.alarm.tried[from] {
			e.ledger.Send(link.Landmark{Seal: message.Seal, From: from})
		}
	case *overlay.Certified, *overlay.Combined:
		if own, shown := e.final.Lineage(), overlay.CertificateIn(message); own.Seal != nil && shown != nil && shown.Electorate < own.Seal.Electorate {
			e.checkFork(from, chain.FindFork(own, chain.Lineage{Seal: shown}))
		}
	}
}

// checkFork raises the alarm if there is a proof, and it is true. It checks off the loop, since an old table is slow to rebuild.
func (e *Engine) checkFork(from stake.Index, fork *chain.Fork) {
	if fork == nil || e.alarm.tried[from] || fork.IsResolved(e.network) {
		return
	}
	e.alarm.tried[from] = true
	var err error
	e.start(job.Job{Lane: job.Upkeep, Cost: forkCost, Work: func() error {
		err = fork.Verify(e.network)
		return nil
	}, Done: func(now time.Time) {
		delete(e.alarm.tried, e.self) // Each of its own ledger nodes gets a try.
		switch addresses := e.roster.Addresses(from); {
		case err == nil:
			e.raiseAlarm(now, fork)
		case errors.Is(err, chain.ErrRetiredKeys) && from == e.self:
			e.closeLedgerLink() // The next is told the handovers before it opens, and so withdraws the alarm.
		case errors.Is(err, chain.ErrUnknownElectorate) && len(addresses) > 0:
			e.ask(addresses[0].Peer) // The answer has the proof too, with the handovers that it needs.
		default:
			e.config.Log.Warn("what should show a fork does not", "from", from, "error", err)
		}
	}})
}

func (e *Engine) raiseAlarm(now time.Time, fork *chain.Fork) {
	if e.halted() {
		return
	}
	c := &e.config
	e.haltFor(fork.Error(), fork)
	c.Jobs.Start(job.Job{Lane: job.Record, Cost: alarmCost, Work: func() error {
		return errors.Join(datadir.WriteFork(c.Files, c.Data, fork), e.handovers.Save())
	}})
	e.showFork(now, e.router.Neighbours()...)
	e.tellFork()
}

// recallAlarm halts a validator that raised the alarm in an earlier run.
func (e *Engine) recallAlarm() error {
	reason, fork, err := datadir.ReadAlarm(e.config.Files, e.config.Data)
	if fork != nil && fork.IsResolved(e.network) {
		return datadir.SetAlarmAside(e.config.Files, e.config.Data)
	}
	if reason != "" {
		e.haltFor(reason, fork)
	}
	return err
}

// haltFor is stop for an alarm. It keeps the link to the ledger node, and drops whatever waits in the outbox.
func (e *Engine) haltFor(reason string, fork *chain.Fork) {
	e.stopped = fmt.Errorf("%w: %s; %s has the proof, and the operators must choose a chain with `tidewater restart`", ErrAlarm, reason, e.alarmPath())
	e.alarm.fork, e.outbox.saving, e.outbox.next = fork, nil, nil
}

func (e *Engine) alarmPath() string { return filepath.Join(e.config.Data, datadir.AlarmFile) }

// showFork sends peers the proof, if the validator has halted for one.
func (e *Engine) showFork(now time.Time, peers ...stake.Index) {
	a := &e.alarm
	peers = slices.DeleteFunc(peers, func(to stake.Index) bool { return now.Before(a.shownAt[to].Add(showPause)) })
	if a.fork == nil || len(peers) == 0 {
		return
	}
	payload := (&overlay.Forked{Proof: a.fork}).Append(nil)
	for _, to := range peers {
		if a.shownAt[to] = now; len(payload) <= peer.Consensus.MaxPayload() { // If not, an introduction will carry it.
			e.config.Transport.Send(to, peer.Consensus, payload)
		}
	}
}

// tellFork halts the ledger node, which then shows the proof to observers.
func (e *Engine) tellFork() {
	if e.ledger != nil && e.alarm.fork != nil {
		e.ledger.Send(link.Forked{Proof: e.alarm.fork, From: e.self})
	}
}

// reviewFork withdraws the alarm if the handovers that are now known show that retired keys could have made its proof.
// The validator then starts afresh, since it has dropped votes and records that consensus takes for saved.
func (e *Engine) reviewFork() {
	fork, c, withdrawn := e.alarm.fork, &e.config, false
	c.Jobs.Start(job.Job{Lane: job.Record, Cost: forkCost, Work: func() error {
		if withdrawn = errors.Is(fork.Verify(e.network), chain.ErrRetiredKeys); !withdrawn {
			return nil
		}
		if err := e.handovers.Save(); err != nil {
			return err
		}
		return datadir.SetAlarmAside(c.Files, c.Data)
	}, Done: func(time.Time) {
		if withdrawn && e.alarm.fork != nil {
			c.Log.Warn("the alarm is withdrawn", "reason", chain.ErrRetiredKeys)
			e.alarm.fork, e.stopped = nil, &MovedError{e.self}
			e.closeLedgerLink()
			e.publish()
		}
	}})
}
