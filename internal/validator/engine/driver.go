package engine

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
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
		History: epoch.HistoryOf(c.Network), Self: c.Self, Keyring: chain.Signers{c.Network.Genesis.Validators[c.Self].VoteKey: c.Signer},
		Final: c.Network.Origin, Records: records, Seed: e.seedFor("consensus"),
	}
	if e.relay != nil {
		config.Final, config.Host = e.relay.replica.Final(), host{e.relay.pool, &e.relay.executor}
		if c.WrapHost != nil {
			config.Host = c.WrapHost(config.Host)
		}
	}
	e.router = overlay.New(overlay.Config{Config: config, Health: &e.health, Near: c.Near}, now)
	e.final = config.Final
	for _, saved := range records {
		if e.relay == nil && saved.Final != nil && saved.Final.Height > e.final.Height {
			e.final = *saved.Final
		}
	}
	return nil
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
// The rest begins at once, so that a block is fetched and executed while the vote for it is being saved.
func (e *Engine) carryOut(now time.Time, effects overlay.Effects) {
	if effects.Forgery != nil {
		e.raiseAlarm(effects.Forgery)
	}
	e.noteStatus(now, e.router.Status())
	e.send(now, effects.Send)
	if len(effects.Save) > 0 {
		e.save(now, effects.Save)
	}
	e.send(now, effects.SendAfterSave)
	for _, header := range effects.Attested {
		e.afterSaves(now, func(time.Time) { e.config.Audience.Attested(header) })
	}
	if e.relay != nil {
		e.relay.follow(now, &effects)
	} else {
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

// announce takes a block that is final on disk.
func (e *Engine) announce(final Final) {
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
		c.Transport.Keep(e.core.Uplinks)
	}
	if e.relay != nil && (status.Proposer != before.Proposer || !status.Opening.Equal(before.Opening)) {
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
	if e.relay != nil || proof == nil {
		return e.router.Presence()
	}
	present = slices.Clone(proof.Seal.Signers)
	present.AddAll(proof.Validation.Signers)
	return present, e.final.Height
}
