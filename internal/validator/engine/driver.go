package engine

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/job"
	"github.com/tidewater-clearing/tidewater/internal/validator/link"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/signing"
)

func (e *Engine) openConsensus(now time.Time) error {
	c := &e.config
	record, records, condition, err := openSigningRecord(c.Files, c.Data)
	if err != nil {
		return err
	}
	e.outbox.record, e.closers = record, append(e.closers, record.log)
	if condition != signing.Intact {
		c.Log.Warn("no usable signing record: not voting until the chain has moved on", "record", condition.String())
	}
	config := consensus.Config{
		History: c.History, Self: e.self, Keyring: e.signers, Supports: c.Versions.Supports, Background: e.inBackground,
		Records: records, Seed: e.seedFor("consensus"), Breach: c.Breach,
	}
	e.final = newestFinal(e.network.Origin, records)
	if r := e.relay; r != nil {
		r.start(now)
		if r.canHost(0) {
			r.link()
		}
		if r.final.Height >= e.final.Height {
			e.final = r.final
		}
	}
	e.router = overlay.New(overlay.Config{Config: config, Health: &e.health, Near: e.roster.Near(e.self)}, now)
	e.noteStatus(now, e.router.Status())
	e.roster = e.nextRoster()
	e.applyRoster(now)
	return nil
}

// changeCost is what checking a small change takes of a processor, for the simulator.
const changeCost = 10 * time.Millisecond

// inBackground checks a change or some handovers for consensus.
func (e *Engine) inBackground(work func()) {
	jobs{e}.Start(job.Job{Lane: job.Table, Cost: changeCost, Work: func() error {
		work()
		return nil
	}, Done: func(time.Time) { e.stale = true }})
}

// newestFinal finds the proof that a validator keeps in its signing record.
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
		channel{e, peer.Consensus}.Ban(from, err.Error())
		return
	}
	e.carryOut(now, e.router.Receive(now, from, message))
}

// carryOut does what a call of consensus has asked for. Whatever others can see waits for the disk.
func (e *Engine) carryOut(now time.Time, effects overlay.Effects) {
	e.noteStatus(now, e.router.Status())
	e.send(now, effects.Send)
	e.notify(now, effects.Notify)
	if len(effects.Save) > 0 {
		e.save(now, effects.Save)
	}
	e.send(now, effects.SendAfterSave)
	e.notify(now, effects.NotifyAfterSave)
	for _, header := range effects.Attested {
		e.afterSaves(now, func(time.Time) { e.config.Audience.Attested(header) })
	}
	if !e.isRelay() { // A ledger announces its own, once it has their receipts.
		for _, final := range effects.Final {
			e.afterSaves(now, func(time.Time) { e.announce(Final{FinalBlock: final}) })
		}
	}
	for _, offence := range effects.Offences {
		e.config.Transport.Ban(offence.Peer, offence.Reason)
	}
	for _, proof := range effects.Evidence {
		e.keepEvidence(proof)
	}
}

func (e *Engine) send(now time.Time, envelopes []overlay.Envelope) {
	if len(envelopes) == 0 {
		return
	}
	e.afterSaves(now, func(time.Time) {
		for _, envelope := range envelopes {
			payload := envelope.Message.Append(nil)
			for _, to := range envelope.To {
				channel{e, peer.Consensus}.Send(to, payload)
			}
		}
	})
}

func (e *Engine) notify(now time.Time, notices []link.Notice) {
	if len(notices) == 0 {
		return
	}
	e.afterSaves(now, func(now time.Time) {
		for _, notice := range notices {
			if e.isRelay() {
				e.relay.notify(now, notice)
			}
		}
	})
}

// hear passes the ledger's reports on to consensus, and reports whether there were any.
func (e *Engine) hear(now time.Time) (heard bool) {
	if !e.isRelay() || len(e.relay.reports) == 0 || e.idle || e.halted() {
		return false
	}
	reports := e.relay.reports
	e.relay.reports = nil
	e.carryOut(now, e.router.Hear(now, reports...))
	return true
}

// announce takes a block that is final on disk. Around a change of role it may be given one twice.
func (e *Engine) announce(final Final) {
	if final.Height <= e.final.Height {
		return
	}
	e.lookForKeys()
	e.final = final.FinalBlock
	e.publish()
	e.config.Log.Debug("final", "height", final.Height, "iteration", final.Iteration, "fetched", final.Fetched)
	if e.relay != nil {
		final.Present, _ = e.router.Presence()
	}
	e.config.Audience.Finalized(final)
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
	if e.relay != nil && status.Electorate != before.Electorate {
		e.relay.followRoster(now)
	}
	if e.isRelay() && (status.Proposer != before.Proposer || !status.Opening.Equal(before.Opening)) {
		e.relay.pool.NextOpening(now, status.Opening, status.Proposer)
	}
	if status.Ratified == before.Ratified+1 && before.Connected && !chain.IsClosing(status.Ratified) {
		c.Audience.Timed(Deciding, max(0, now.Sub(before.Opening)))
	}
	if status.Stalled && !before.Stalled {
		c.Log.Warn("stalled: no quorum", "height", status.Ratified+1)
	} else if before.Stalled && !status.Stalled {
		c.Log.Info("resumed", "height", status.Ratified)
	}
	if status.Standing != before.Standing {
		c.Log.Info(standings[status.Standing], "height", status.Ratified+1)
	}
}

// Presence returns the validators that this one knows to have voted at a height. A relay
// takes a roll call. A leaf has only the signers of its newest certificates to go by.
func (e *Engine) Presence() (present stake.Set, height uint64) {
	proof := e.final.Finality
	if e.isRelay() || proof == nil {
		return e.router.Presence()
	}
	present = slices.Clone(proof.Seal.Signers)
	present.AddAll(proof.Validation.Signers)
	return present, e.final.Height
}
