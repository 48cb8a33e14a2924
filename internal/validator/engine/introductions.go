package engine

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Consensus learns of changes from its peers. But a newcomer has no peers yet, and the peers of a validator that was
// away may all have retired, or replaced their keys. A validator can't tell that case from a stall or a broken network.
// So for as long as it sees no progress, it also asks around for an introduction, which needs no link.

// The timers.
const (
	// askPause is the wait between rounds of questions while no peer has answered, or while the validator has only just
	// started and has not seen the chain move.
	askPause = 1500 * time.Millisecond
	// stalledAskPause is the wait between rounds during a stall. It is longer, because in a true stall every validator
	// asks, and each question takes a handshake.
	stalledAskPause = 6 * time.Second
	// longAbsence is time enough for hundreds of validators to replace their keys, or to move. A validator whose newest
	// block is older than that asks at once, and then after each hurriedAskPause, which is as often as a peer will
	// answer it.
	longAbsence, hurriedAskPause = 5 * time.Minute, 500 * time.Millisecond
	// freshAge is less than a change of the table takes. So a validator whose newest block is younger than that has
	// missed no change.
	freshAge = 10 * time.Second
)

// firstAsks is how many rounds of questions a validator asks after its start, if it has not seen the chain move. They
// fill the 10 s in which it is meant to be back.
const firstAsks = 6

// hurriedAsks is how many quick rounds come before those, after a long absence. A restart in a long stall looks the
// same as a long absence, so they must be few.
const hurriedAsks = 4

// maxUnchecked bounds the answers that wait to be checked. It is as many as one round of questions can bring.
const maxUnchecked = 4

type introductions struct {
	random *rand.Rand
	// askAt is when the next round of questions is due. It is zero while there is no need to ask.
	askAt time.Time
	// ledAt is when it last asked a peer that seemed to know of a restart.
	ledAt time.Time
	// asked counts the rounds of questions so far, and hurried the quick rounds among them: see hurriedAsks.
	asked, hurried int
	// unchecked counts the answers that a job has yet to check.
	unchecked int
}

// askIfLost begins a round of questions, if one is due.
func (e *Engine) askIfLost(now time.Time) {
	in, pause, age := &e.introductions, askPause, now.Sub(time.UnixMilli(int64(e.final.Time)))
	switch {
	case e.consent.poll.isAsking():
		if pause = hurriedAskPause; in.askAt.IsZero() || in.askAt.Sub(now) > pause {
			in.askAt = now
		}
	case e.halted():
		pause = stalledAskPause
	case e.idle || !e.core.Connected || e.config.Founders == nil:
	// The peers that have answered may have been away just as long.
	case e.core.NonceAt == 0 && in.asked-in.hurried < firstAsks && age > freshAge:
	case e.core.Stalled:
		pause = stalledAskPause
	default:
		in.askAt = time.Time{}
		return
	}
	hurries := in.asked < hurriedAsks && age > longAbsence
	// The first round usually waits, in case peers bring news. An idle validator has no peers to wait for.
	if in.askAt.IsZero() && !e.idle && !hurries {
		in.askAt = now.Add(askPause)
	}
	if now.Before(in.askAt) {
		return
	}
	if hurries {
		pause, in.hurried = hurriedAskPause, in.hurried+1
	}
	in.askAt, in.asked = now.Add(pause), in.asked+1
	e.askAround()
}

// askAround asks one round of questions. It asks the last unknown caller and one address of Config.Join, if there are
// any. It also asks one relay, since relays are the likeliest to be running, and one validator drawn from the whole
// table, in case every relay that it knows of has gone.
func (e *Engine) askAround() {
	in := &e.introductions
	if poll := &e.consent.poll; poll.isAsking() {
		for _, address := range poll.nextRound(e.roster) {
			e.ask(address)
		}
		return
	}
	// The last unknown caller may be an attacker, who can make us check one false handover: about a second's work at
	// worst.
	e.ask(e.config.Transport.Caller())
	if join := e.config.Join; len(join) > 0 {
		e.ask(join[in.asked%len(join)])
	}
	// The relays are asked in turn, so that none is missed if most have moved. Each validator starts at a different
	// relay.
	relay := e.roster.Relays[(int(e.self)+in.asked)%len(e.roster.Relays)]
	for _, other := range []stake.Index{relay, stake.Index(in.random.IntN(e.roster.Len()))} {
		if addresses := e.roster.Addresses(other); other != e.self {
			e.ask(addresses[in.random.IntN(len(addresses))].Peer)
		}
	}
}

func (e *Engine) ask(address string) {
	question := roster.Question{Latest: e.roster.Latest.Number, ID: e.roster.Latest.ID, WantsAddresses: e.takesAddressesFrom(address)}
	if e.roster.Proposed != nil {
		question.Pending = e.roster.Proposed.ID
	}
	key := e.roster.Shown(e.self, e.keys)
	// A newcomer doesn't know which of its keys the chain has named, so it tries one at random.
	if int(e.self) >= e.roster.Len() {
		key = e.keys[e.introductions.random.IntN(len(e.keys))].Network
	}
	if address != "" {
		e.config.Transport.Ask(address, key, question.Append(nil))
	}
}

// takesAddressesFrom reports whether to accept the founders' addresses from whoever answers at an address. It trusts
// only the addresses in Config.Join, which the operator named. A list of addresses has no proof, and a false list would
// cut this validator off.
func (e *Engine) takesAddressesFrom(address string) bool {
	return e.config.Founders == nil && slices.Contains(e.config.Join, address)
}

// Introduced takes the answer to a question of Transport.Ask. Anyone may have sent it, and a false answer can take
// seconds to refute. A validator that asks in a stall has votes to repeat, so it checks answers off the loop.
func (e *Engine) Introduced(address string, answer []byte) {
	in := &e.introductions
	if e.isSilent() || in.unchecked == maxUnchecked {
		return
	}
	in.unchecked++
	var introduction roster.Introduction
	var err error
	history, known, barred := e.config.History, max(e.core.Final, e.told.height), e.consent.barred
	hadHeardLedger := e.consent.hasHeardLedger
	e.config.Jobs.Start(job.Job{Lane: job.Table, Work: func() error {
		introduction, err = roster.DecodeIntroduction(answer)
		if err != nil {
			return nil
		}
		// In a stall every validator asks, and gets the proof of a block that it already knows to be final. Dropping
		// such a proof saves checking it.
		if newest := introduction.Newest; newest != nil && (newest.Header().Height < known || newest.Header().Height == known && introduction.Change == nil) {
			introduction.Newest = nil
		}
		if err = introduction.Check(history); errors.Is(err, epoch.ErrRestart) && len(barred) > 0 {
			err = cmp.Or(history.CheckSigners(introduction.Handovers, barred), err)
		}
		return nil
	}, Done: func(now time.Time) {
		if in.unchecked--; !errors.Is(err, epoch.ErrRestart) {
			e.consent.poll.hear(e.roster, address, chain.Hash{})
		}
		switch fork, forked := errors.AsType[*chain.Fork](err); {
		case errors.Is(err, epoch.ErrRestart):
			e.considerRestart(address, introduction.Handovers, hadHeardLedger && slices.Equal(barred, e.consent.barred))
		case e.alarm.fork != nil:
			e.reviewFork()
		case forked:
			e.raiseAlarm(now, fork)
		case err != nil:
			e.config.Log.Warn("an introduction is of no use", "from", address, "error", err)
		case !e.halted():
			e.takeIntroduction(now, address, introduction)
		}
		e.settle(now)
	}})
}

func (e *Engine) takeIntroduction(now time.Time, address string, introduction roster.Introduction) {
	e.hearOf(introduction.Newest)
	e.stale = true
	if founders := introduction.Addresses; e.takesAddressesFrom(address) && len(founders) == e.network.Genesis.Founders() {
		e.config.Founders, e.roster = founders, e.roster.WithFounders(founders)
		e.applyRoster(now)
		files, data := e.config.Files, e.config.Data
		e.start(job.Job{Lane: job.Record, Cost: syncCost, Work: func() error { return roster.WriteFounders(files, data, e.network.ID, founders) }})
	}
}

// Introduce answers another validator's question. It is safe for concurrent use.
func (e *Engine) Introduce(question []byte) []byte {
	asked, err := roster.DecodeQuestion(question)
	if err != nil {
		return nil
	}
	status := e.Status()
	introduction := status.Roster.Introduce(asked, status.Newest.Finality)
	introduction.Fork = status.Fork
	return introduction.Append(nil)
}
