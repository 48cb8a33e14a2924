package engine

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/job"
	"github.com/tidewater-clearing/tidewater/internal/validator/roster"
)

// Consensus learns of changes from its peers. But a newcomer has no peers yet, and those of a validator that
// was away may all have retired, or replaced their keys. It can't tell that from a stall or a broken network.
// So for as long as it sees no progress it also asks around for an introduction, which needs no link.

// The timers.
const (
	// askPause is the wait between questions while no peer has answered, or it has only just started and has not seen the chain move.
	askPause = 1500 * time.Millisecond
	// stalledAskPause is longer, because in a true stall every validator asks, and each question takes a handshake.
	stalledAskPause = 6 * time.Second
	// longAbsence is time enough for hundreds of validators to replace their keys, or to move. One whose newest
	// block is older than that asks at once, and then after each hurriedAskPause, which is as often as a peer answers.
	longAbsence, hurriedAskPause = 5 * time.Minute, 500 * time.Millisecond
	// freshAge is less than a change of the table takes. So a validator whose newest block is younger than that has missed none.
	freshAge = 10 * time.Second
)

// firstAsks fill the 10 s in which a validator is to be back after its start.
const firstAsks = 6

// hurriedAsks come before those, after a long absence. A long stall looks the same, so they must be few.
const hurriedAsks = 4

// maxUnchecked is the answers to one round of questions.
const maxUnchecked = 4

type introductions struct {
	random *rand.Rand
	// askAt is zero while there is no need to ask.
	askAt time.Time
	// asked counts the rounds of questions, and hurried those of them that were.
	asked, hurried int
	// unchecked counts the answers that are with a job.
	unchecked int
}

// askIfLost begins a round of questions, if one is due.
func (e *Engine) askIfLost(now time.Time) {
	in, pause, age := &e.introductions, askPause, now.Sub(time.UnixMilli(int64(e.final.Time)))
	switch {
	case e.idle || !e.core.Connected || e.config.Founders == nil:
	case e.core.NonceAt == 0 && in.asked-in.hurried < firstAsks && age > freshAge: // The peers that have answered may have slept as long as it has.
	case e.core.Stalled:
		pause = stalledAskPause
	default:
		in.askAt = time.Time{}
		return
	}
	hurries := in.asked < hurriedAsks && age > longAbsence
	if in.askAt.IsZero() && !e.idle && !hurries { // One that is idle has nothing else to wait for.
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

// askAround asks one of the relays that it knows of, which are the likeliest to be running,
// and one of all the validators, which are the likeliest to include one that is still there.
func (e *Engine) askAround() {
	in := &e.introductions
	// That may be a stranger, who can waste the checking of one false handover: about a second at worst.
	e.ask(e.config.Transport.Caller())
	if join := e.config.Join; len(join) > 0 {
		e.ask(join[in.asked%len(join)])
	}
	// The relays take turns, so that none is missed if most have moved. Each validator starts at another.
	relay := e.roster.Relays[(int(e.self)+in.asked)%len(e.roster.Relays)]
	for _, other := range []stake.Index{relay, stake.Index(in.random.IntN(e.roster.Len()))} {
		if addresses := e.roster.Addresses(other); other != e.self {
			e.ask(addresses[in.random.IntN(len(addresses))].Peer)
		}
	}
}

func (e *Engine) ask(address string) {
	question := roster.Question{Latest: e.roster.Latest.Number, WantsAddresses: e.takesAddressesFrom(address)}
	if e.roster.Proposed != nil {
		question.Pending = e.roster.Proposed.ID
	}
	key := e.roster.Shown(e.self, e.keys)
	if int(e.self) >= e.roster.Len() { // It doesn't know which of its keys the chain has named.
		key = e.keys[e.introductions.random.IntN(len(e.keys))].Network
	}
	if address != "" {
		e.config.Transport.Ask(address, key, question.Append(nil))
	}
}

// takesAddressesFrom trusts only those that the operator named. Addresses prove nothing, and false ones would cut it off.
func (e *Engine) takesAddressesFrom(address string) bool {
	return e.config.Founders == nil && slices.Contains(e.config.Join, address)
}

// Introduced takes the answer to a question of Transport.Ask. Anyone may have sent it, and a false one can take
// seconds to refute. A validator that asks in a stall has votes to repeat, so it checks answers off the loop.
func (e *Engine) Introduced(address string, answer []byte) {
	in := &e.introductions
	if e.halted() || in.unchecked == maxUnchecked {
		return
	}
	in.unchecked++
	var introduction roster.Introduction
	var err error
	history, known := e.config.History, max(e.core.Final, e.told.height)
	e.start(job.Job{Lane: job.Table, Work: func() error {
		introduction, err = roster.DecodeIntroduction(answer)
		if err != nil {
			return nil
		}
		// In a stall everyone asks, and gets the proof of a block that it knows to be final.
		if newest := introduction.Newest; newest != nil && (newest.Header().Height < known || newest.Header().Height == known && introduction.Change == nil) {
			introduction.Newest = nil
		}
		err = introduction.Check(history)
		return nil
	}, Done: func(now time.Time) {
		in.unchecked--
		if err != nil {
			e.config.Log.Warn("an introduction is of no use", "from", address, "error", err)
			return
		}
		e.takeIntroduction(now, address, introduction)
	}})
}

func (e *Engine) takeIntroduction(now time.Time, address string, introduction roster.Introduction) {
	e.hearOf(introduction.Newest)
	e.stale = true
	if founders := introduction.Addresses; e.takesAddressesFrom(address) && len(founders) == len(e.network.Genesis.Validators) {
		e.config.Founders, e.roster = founders, e.roster.WithFounders(founders)
		e.applyRoster(now)
		files, data := e.config.Files, e.config.Data
		e.start(job.Job{Lane: job.Record, Cost: syncCost, Work: func() error { return roster.WriteFounders(files, data, founders) }})
	}
}

// Introduce answers another validator's question. It is safe for concurrent use.
func (e *Engine) Introduce(question []byte) []byte {
	asked, err := roster.DecodeQuestion(question)
	if err != nil {
		return nil
	}
	status := e.Status()
	return status.Roster.Introduce(asked, status.Newest.Finality).Append(nil)
}
