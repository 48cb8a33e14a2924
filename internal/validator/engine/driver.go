package engine

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/link/timeline"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
	"github.com/tidewater-clearing/tidewater/internal/validator/signing"
)

// openRecord returns what the signing record holds.
func (e *Engine) openRecord() ([]consensus.Record, error) {
	c := &e.config
	record, records, condition, err := openSigningRecord(c.Files, c.Data)
	if err != nil {
		return nil, err
	}
	e.outbox.record, e.closers = record, append(e.closers, record.log)
	if condition != signing.Intact {
		c.Log.Warn("no usable signing record: not voting until the chain has moved on", "record", condition.String())
	}
	e.final = newestFinal(e.network.Origin, records)
	if resolvedTo := c.History.ResolvedTo(); resolvedTo > 0 {
		c.History.Keep(e.final.Header)
		err = roster.SetAsideRivals(c.Files, c.Data, &e.final.Header, resolvedTo)
	}
	return records, err
}

func (e *Engine) openConsensus(now time.Time, records []consensus.Record) {
	c := &e.config
	config := consensus.Config{
		History: c.History, Self: e.self, Keyring: e.signers, Supports: c.Versions.Supports, LedgerSupports: e.twins.support, Background: e.inBackground,
		Records: records, Seed: e.seedFor("consensus"), Breach: c.Breach, MachineTime: c.MachineTime,
	}
	regionOf := func(validator stake.Index) string { return e.roster.Region(validator) }
	e.router = overlay.New(overlay.Config{Config: config, Health: &e.health, Near: e.roster.Near(e.self), RegionOf: regionOf, DrawWith: e.drawWith, Cores: c.Cores, IdleTime: c.IdleTime}, now)
	e.noteStatus(now, e.router.Status())
	e.roster = e.nextRoster()
	e.applyRoster(now)
}

// changeCost is what checking a small change takes of a processor, for the simulator.
const changeCost = 10 * time.Millisecond

// inBackground runs slow work for consensus as a job: the checking of a change, or of some handovers.
func (e *Engine) inBackground(work func()) {
	e.start(job.Job{Lane: job.Table, Cost: changeCost, Work: func() error {
		work()
		return nil
	}, Done: func(time.Time) { e.stale = true }})
}

// newestFinal returns the newest final block among the records of the signing record, or final if none is newer.
func newestFinal(final chain.FinalBlock, records []consensus.Record) chain.FinalBlock {
	for _, saved := range records {
		if saved.Final != nil && saved.Final.Height > final.Height {
			final = *saved.Final
		}
	}
	return final
}

func (e *Engine) receiveConsensus(now time.Time, from stake.Index, payload []byte) {
	message, err := overlay.Decode(payload)
	if err != nil {
		e.shed(now, from, err.Error())
		return
	}
	e.lookForFork(from, message)
	e.lookForRestart(now, from, message)
	e.carryOut(now, e.router.Receive(now, from, message))
	if wait := e.router.Charge(from, len(payload)); wait > 0 {
		e.holdBack(now, from, wait)
	}
}

// carryOut does what a call of consensus has asked for. Messages and notices leave only once every record that was
// asked for before them is on disk: see outbox.
func (e *Engine) carryOut(now time.Time, effects overlay.Effects) {
	e.noteStatus(now, e.router.Status())
	e.tellCorrection(now)
	if fork := e.core.Fork; fork != nil {
		e.raiseAlarm(now, fork)
		return
	}
	e.send(now, effects.Send)
	e.tell(now, effects.Notify...)
	if len(effects.Save) > 0 {
		e.save(now, effects.Save)
	}
	e.send(now, effects.SendAfterSave)
	e.tell(now, effects.NotifyAfterSave...)
	for _, header := range effects.Attested {
		e.afterSaves(now, func(time.Time) { e.config.Listener.Attested(header) })
		e.tell(now, link.Attested{Header: header})
	}
	for _, final := range effects.Final {
		e.steps.Finish(e.config.Log, &final.Header, timeline.Sealed, now)
		e.afterSaves(now, func(now time.Time) { e.announce(now, final) })
	}
	for _, offence := range effects.Offences {
		e.shed(now, offence.Peer, offence.Reason)
	}
	for _, stranger := range effects.HangUps {
		e.config.Transport.HangUp(stranger)
	}
	for _, proof := range effects.Evidence {
		e.keepEvidence(now, proof)
	}
	if successor := e.router.Successor(); successor != nil {
		e.router, e.stale = successor, true
	}
}

func (e *Engine) send(now time.Time, envelopes []overlay.Envelope) {
	if len(envelopes) == 0 {
		return
	}
	e.afterSaves(now, func(time.Time) {
		if e.halted() {
			return
		}
		for _, envelope := range envelopes {
			payload := envelope.Message.Append(nil)
			for _, to := range envelope.To {
				e.config.Transport.Send(to, peer.Consensus, payload)
			}
		}
	})
}

// announce takes a block whose proof of finality is on disk.
func (e *Engine) announce(now time.Time, final chain.FinalBlock) {
	if final.Height <= e.final.Height {
		return
	}
	e.final = final
	e.shedding.noteFinal(now, e.config.History.Current().Parameters.BlockInterval.Duration())
	if !chain.IsClosing(final.Height) {
		e.drought.Note(e.network.IsEmergency(final.Iteration), now)
	}
	if history := e.config.History; history.ResolvedTo() > 0 {
		history.Keep(final.Header)
	}
	e.publish()
	e.config.Log.Debug("final", "height", final.Height, "iteration", final.Iteration)
	present, height := e.router.Presence()
	e.tellRollCall(present, height)
	e.config.Listener.Finalized(final, present)
}

// noteStatus passes on what has changed in the status of consensus.
func (e *Engine) noteStatus(now time.Time, status overlay.Status) {
	before, c := e.core, &e.config
	e.core = status
	e.core.Uplinks = before.Uplinks
	if !slices.Equal(status.Uplinks, before.Uplinks) {
		e.core.Uplinks = slices.Clone(status.Uplinks)
		e.keepLinks()
	}
	if status.Proposer != before.Proposer || !status.NextOpening.Equal(before.NextOpening) {
		e.tellOpening()
	}
	if ended := status.Ratified - before.Ratified; (ended == 1 || ended == 2) && before.Connected && chain.IsClosing(before.Ratified) {
		c.Listener.Timed(Deciding, max(0, now.Sub(before.Opening)))
		if e.isFollowed() {
			e.steps.Note(status.Ratified, timeline.Opened, before.Opening)
		}
	}
	if status.Ratified > before.Ratified && e.router.SharesCores() {
		e.shedding.noteSlowStep(now)
	}
	if status.Stalled && !before.Stalled {
		c.Log.Warn("stalled: no quorum", "height", status.Ratified+1)
	} else if before.Stalled && !status.Stalled {
		c.Log.Info("resumed", "height", status.Ratified)
	}
	if status.Full && !e.hasBeenFull {
		e.hasBeenFull = true
		c.Log.Warn("this relay has too few cores for its share of the leaves, and is sending some to other relays", "cores", c.Cores)
	}
	if status.Standing != before.Standing {
		c.Log.Info(standings[status.Standing], "height", status.Ratified+1)
	}
}

// Presence returns the validators that this validator knows to have voted at a recent height, and that height. A relay
// takes a roll call. A leaf has only the signers of its newest certificates to go by.
func (e *Engine) Presence() (present stake.Set, height uint64) {
	proof := e.final.Finality
	if e.core.Relay || proof == nil {
		return e.router.Presence()
	}
	present = slices.Clone(proof.Seal.Signers)
	present.AddAll(proof.Validation.Signers)
	return present, e.final.Height
}
