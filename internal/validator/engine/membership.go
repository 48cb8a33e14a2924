package engine

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/entitlement"
)

// membership is what a validator knows of its place among the others.
type membership struct {
	self      stake.Index
	roster    *roster.Roster
	handovers *roster.Handovers
	// told is the newest final block that the validator has heard of from outside consensus, such as from an
	// introduction.
	told told
	// idle is set while no peer would talk to this validator: before it has been added to the table, and after it has
	// retired.
	idle bool

	keys    []roster.Key
	signers chain.Signers
	draws   entitlement.Draws
	// lacksKey is set while the table has a key for this validator that it doesn't hold. readingKeys is set while a job
	// looks for that key.
	lacksKey, readingKeys bool
	// readKeysAt is when to look again for a key that it lacks, or zero.
	readKeysAt time.Time
}

type told struct {
	height     uint64
	electorate chain.Electorate
	// change is the number of the change that was proposed or running after that block, or 0.
	change uint32
}

// A MovedError ends an engine whose validator turns out to have another index than it was opened with. That happens
// to a validator that didn't know that it was in the table. It also ends an engine that has withdrawn its alarm, or has learnt of a restart. Open another engine, with this error's Self as
// Config.Self.
type MovedError struct{ Self stake.Index }

func (m *MovedError) Error() string { return fmt.Sprintf("these are the keys of validator %d", m.Self) }

func (e *Engine) openMembership() (err error) {
	c := &e.config
	if e.handovers, err = roster.OpenHandovers(c.Files, c.Data, c.History, c.Log); err != nil {
		return err
	}
	if err := c.Versions.Check(c.History.Latest().Version); err != nil {
		return err
	}
	keys, err := c.ReadKeys()
	if err != nil {
		return err
	}
	e.signers = chain.Signers{}
	e.takeKeys(keys)
	if c.Founders == nil {
		c.Founders = roster.ReadFounders(c.Files, c.Data, e.network.ID)
	}
	e.roster, e.self = roster.New(c.History, c.Founders), c.Self
	if listed, found := e.roster.Identify(keys); found {
		e.self = listed
	}
	return nil
}

// takeKeys adds keys to those that the validator holds, and reports whether any was new. It never forgets a key, so no
// harm is done if an operator destroys an old key's file a little too soon.
func (e *Engine) takeKeys(keys []roster.Key) (news bool) {
	for _, key := range keys {
		if !slices.ContainsFunc(e.keys, func(held roster.Key) bool { return held.Network.Equal(key.Network) && held.Vote == key.Vote }) {
			e.keys, e.signers[key.Vote], news = append(e.keys, key), key.Signer, true
		}
	}
	return news
}

// drawWith returns the secret draw between this validator and a peer, which decides whether the leaf of the two is
// entitled to the relay. It takes the latest table from the history, since consensus may have a handover before the
// roster does.
func (e *Engine) drawWith(peer stake.Index) entitlement.Draw {
	epochs := roster.Epochs{Latest: e.config.History.Latest(), Proposed: e.roster.Proposed}
	return e.draws.Between(epochs.Shown(e.self, e.keys), epochs.Key(peer))
}

// guestTest returns a test for the leaves that the roster's latest table doesn't entitle to this relay, or nil if it is none.
func (e *Engine) guestTest(own ed25519.PrivateKey) func(stake.Index) bool {
	known, self, draws := e.roster, e.self, &e.draws
	network, err := e.config.History.Network(chain.Alone(known.Latest.Number))
	if err != nil || int(self) >= network.Table.Len() || !network.IsRelay(self) {
		return nil
	}
	return func(peer stake.Index) bool {
		draw := func() entitlement.Draw { return draws.Between(own, known.Key(peer)) }
		return !known.IsRelay(peer) && int(peer) < network.Table.Len() && !entitlement.TermsFor(network, peer).Entitle(self, draw)
	}
}

// hearOf notes a final block that an introduction has proved. If a change was pending after that block, the history
// must know the change already.
func (e *Engine) hearOf(proof *chain.Finality) {
	if proof == nil || proof.Header().Height < e.told.height {
		return
	}
	e.told = told{height: proof.Header().Height, electorate: proof.Header().Electorate}
	if change, known := e.config.History.Change(proof.Results().Change); known {
		e.told.change = change.Number
	}
}

// nextRoster returns the roster as it should be now. It goes by whichever is newer: what consensus knows, or what
// introductions have told the validator.
func (e *Engine) nextRoster() *roster.Roster {
	proposed := e.told.change
	if e.core.Final > e.told.height {
		proposed = 0
	}
	if peers := e.core.Peers; peers != nil && peers.Electorate.IsJoint() && e.core.Sealed >= e.told.height {
		proposed = max(proposed, peers.Electorate.Epoch())
	}
	if e.isNoLongerNeeded() {
		e.told.electorate = max(e.told.electorate, e.core.RatifiedBy)
	}
	return e.roster.Next(max(e.final.Electorate, e.told.electorate), proposed)
}

// isNoLongerNeeded reports whether this validator may retire now. It may if it has no stake in the latest table, and
// that table alone has ratified a block whose parent is sealed.
//
// The other validators wait for that block to be final before they drop the old table. This validator can't, since they
// hang up on it at that moment, and may never send it the seal. It would then take the chain for stalled, and go on
// accepting desks' instructions that it can't pass on.
func (e *Engine) isNoLongerNeeded() bool {
	latest, core := e.roster.Latest, &e.core
	transfers := (core.Ratified - 1) | 1 // The closing block's certificate may come first.
	return core.RatifiedBy == chain.Alone(latest.Number) && core.Sealed+1 >= transfers &&
		int(e.self) < len(latest.Validators) && latest.Validators[e.self].Stake == 0
}

// followRoster passes on to every part whatever has changed about who is who.
func (e *Engine) followRoster(now time.Time) {
	next := e.nextRoster()
	if next == e.roster {
		return
	}
	if next.Latest != e.roster.Latest {
		e.handedOver(now, next)
	}
	if next.Proposed != nil && next.Proposed != e.roster.Proposed {
		e.config.Log.Info("a change is proposed", "change", next.Proposed.Number, "version", next.Proposed.Version, "supported", e.config.Versions.Supports(next.Proposed.Version))
	}
	if relay := next.IsRelay(e.self); relay != e.roster.IsRelay(e.self) {
		e.config.Log.Info(map[bool]string{true: "now a relay", false: "no longer a relay"}[relay])
		e.roleChanges++
		e.closeLedgerLink()
	}
	e.roster = next
	e.applyRoster(now)
}

func (e *Engine) handedOver(now time.Time, next *roster.Roster) {
	e.config.Log.Info("handed over", "epoch", next.Latest.Number, "version", next.Latest.Version, "stake", next.Latest.Table().Of(e.self))
	if err := e.handovers.Resume(); err != nil {
		e.stop(err)
	}
	e.stale = true
	e.save(now, nil)                                        // This saves the handover. Consensus asks for that too, but not while the validator is idle.
	if next.Latest.Restarted != e.roster.Latest.Restarted { // It was on disk, behind a handover that was damaged.
		e.afterSaves(now, func(time.Time) { e.stop(&MovedError{e.self}) })
	}
	if err := e.config.Versions.Check(next.Latest.Version); err != nil {
		e.afterSaves(now, func(time.Time) { e.stop(err) })
	}
}

func (e *Engine) applyRoster(now time.Time) {
	if listed, found := e.roster.Identify(e.keys); found && listed != e.self {
		e.afterSaves(now, func(time.Time) { e.stop(&MovedError{listed}) })
	}
	wasIdle := e.idle
	e.idle, e.lacksKey = !e.roster.Admits(e.self), e.roster.Lacks(e.self, e.keys)
	if e.idle && !wasIdle {
		e.config.Log.Info(e.whyIdle())
	}
	e.stale = e.stale || wasIdle
	e.warnIfIndispensable()
	directory := e.roster.Directory(e.self, e.keys)
	directory.IsGuest = e.guestTest(directory.Key)
	e.config.Transport.Update(directory)
	e.keepLinks()
	e.lookForKeys()
	e.tellTable(now)
}

// warnIfIndispensable warns at a start, and when a change makes it so.
func (e *Engine) warnIfIndispensable() {
	network, was := e.config.History.Current(), e.indispensable
	if e.indispensable = network.IsIndispensable(e.self); e.indispensable && !was {
		e.config.Log.Warn("this relay has more stake than the network's slack: with 30% of stake away, transfers may stop if its ledger node fails",
			"stake", network.Table.Of(e.self), "slack", network.LedgerSlack())
	}
}

func (e *Engine) whyIdle() string {
	if e.self != roster.Nobody && int(e.self) >= len(e.roster.Latest.Validators) {
		return "a change has named this validator, and it is asking its peers about that"
	}
	if e.self == roster.Nobody {
		// Validators give no introduction to a key that they don't know, so the two cases look the same.
		return "this validator is not in the table, as far as it knows: the operators have yet to add it, or it has yet to reach a validator at the addresses that it was given"
	}
	if e.roster.Latest.Validators[e.self].Convicted {
		return "this validator has lost its stake for breaking a signing rule, and does not vote"
	}
	return "this validator has retired: it has no stake, and does not vote"
}

func (e *Engine) keepLinks() {
	switch {
	case e.idle:
		e.config.Transport.Keep(nil)
	case e.roster.IsRelay(e.self):
		e.config.Transport.Keep(slices.Concat(e.roster.Relays, e.core.Uplinks))
	default:
		e.config.Transport.Keep(e.core.Uplinks)
	}
}

// awaitKeys looks every second for a key that the validator lacks. It can't go by blocks: without that key it may get none.
func (e *Engine) awaitKeys(now time.Time) {
	if !e.lacksKey || e.halted() {
		e.readKeysAt = time.Time{}
	} else if !now.Before(e.readKeysAt) {
		e.readKeysAt = now.Add(time.Second)
		e.lookForKeys()
	}
}

// lookForKeys reads the keyring again if the table names a key that the validator lacks. An operator adds a key's file
// before telling the chain of the key, so the first look usually finds it. If not, the validator looks again: see
// awaitKeys.
func (e *Engine) lookForKeys() {
	if !e.lacksKey || e.readingKeys {
		return
	}
	e.readingKeys = true
	var keys []roster.Key
	var err error
	e.start(job.Job{Lane: job.Serve, Cost: syncCost, Work: func() error {
		keys, err = e.config.ReadKeys()
		return nil // The validator can go on with the keys that it has.
	}, Done: func(now time.Time) {
		e.readingKeys = false
		if err != nil {
			e.config.Log.Warn("can't read the keyring", "error", err)
		} else if e.takeKeys(keys) {
			e.config.Log.Info("found a new key")
			e.stale = true
			e.applyRoster(now)
		}
	}})
}
