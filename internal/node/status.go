package node

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/node/console"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// apiConditions gives the condition that desks are shown. A node that has halted is shown as stalled, since its chain
// doesn't move, and the status's reason says why.
var apiConditions = [condition.Conditions]api.Condition{
	condition.CatchingUp: api.CatchingUp, condition.Healthy: api.Healthy, condition.Emergency: api.Emergency,
	condition.Repairing: api.Repairing, condition.Stalled: api.Stalled, condition.Halted: api.Stalled, condition.Retired: api.Retired,
}

// describe is the engine's status in the API's terms.
func (v *validator) describe() api.Status {
	status := v.engine.Status()
	archive := engine.Archive{Kept: v.duty.Kept(), Due: v.duty.IsDue(status.Roster.Latest), Remote: v.duty.Remote}
	shown, reason := v.engine.Health(status, archive, v.clock.Now())
	described := v.withClock(api.Status{
		Condition: apiConditions[shown], Reason: v.withShortage(reason), Voting: status.Voting, StakePresent: status.Present,
		CatchUp: api.Progress{Height: status.Final, Target: status.Target},
		Unsure:  status.Unsure, HeightStands: status.HeightStands && status.Stopped != nil, Halted: status.Stopped != nil, Stopped: status.Stopped != nil && !errors.Is(status.Stopped, engine.ErrAlarm), Final: status.Newest, Fork: status.Fork,
		Electorate: status.Electorate, Proposal: v.describeProposal(status.Roster.Proposed, status.Final, status.ReadyStake), Versions: v.versions,
	})
	return v.clearances.qualify(described, status.Build, status.Self, status.Roster.Epochs)
}

// describe is the ledger node's status in the API's terms. What it says of voting is its validator's word.
func (l *ledgerProcess) describe() api.Status {
	now := l.clock.Now()
	status := l.node.StatusAt(now)
	shown, reason := status.Health(now)
	final, validator, halted := status.Final.Height, status.Validator, status.Condition == condition.Halted
	described := l.withClock(api.Status{
		Condition: apiConditions[shown], Reason: l.withShortage(l.older.qualify(reason)), Voting: validator.Voting && !halted, StakePresent: validator.Present,
		CatchUp: api.Progress{Height: final, Target: max(final, validator.Final)},
		Unsure:  status.Unsure, Fetched: status.Fetched, MayBeRestored: status.MayBeRestored, KnownFinal: validator.Final, Halted: halted, Stopped: halted && status.Alarm == "", Final: status.Final, Fork: status.Fork,
		Electorate: status.Electorate, Proposal: l.describeProposal(status.Roster.Proposed, final, validator.Ready), Versions: l.versions,
	})
	described.HeightStands = status.HeightStands && (halted || status.StandsBy())
	described.IsReadyStandby = status.IsReadyStandby && l.clearances.now.of(l.build.whole(), l.index(), status.Roster.Latest) != epoch.Barred
	if !status.Relay {
		return described
	}
	return l.clearances.qualify(l.build.judged().qualify(described), l.build.whole(), l.index(), status.Roster.Epochs)
}

func (f *front) describeProposal(proposed *epoch.Epoch, final, ready uint64) *v1.Proposal {
	if proposed == nil {
		return nil
	}
	joint, err := f.network.For(chain.Jointly(proposed.Number))
	if err != nil {
		return nil
	}
	_, table := joint.Table.Columns()
	return &v1.Proposal{
		Epoch: proposed.Number, Version: proposed.Version, EarliestHeight: proposed.EarliestHeight,
		StakeReady: ready, StakeNeeded: joint.Threshold(joint.Ready(final)).New, StakeTotal: table.Total(),
	}
}

func (v *validator) consoleStatus(context.Context) (console.Status, error) {
	status := v.engine.Status()
	presence := console.Presence{RollCall: status.Relay}
	if !v.loop.inTurn(func(time.Time) { presence.Validators, presence.Height = v.engine.Presence() }) {
		return console.Status{}, errStopped
	}
	return v.showStatus(presence, status.LowOnStake()), nil
}

func (l *ledgerProcess) consoleStatus(context.Context) (console.Status, error) {
	status := l.node.Status()
	if !status.Relay && !status.Observer { // A leaf's archive hears no roll calls.
		return l.showStatus(console.Presence{}, false), nil
	}
	presence := console.Presence{RollCall: status.Relay}
	if !l.loop.inTurn(func(time.Time) {
		presence.Validators, presence.Height = l.node.RollCall().Present, l.node.RollCall().Height
	}) {
		return console.Status{}, errStopped
	}
	shown := l.showStatus(presence, status.Validator.LowOnStake)
	shown.ValidatorSilent = l.node.StatusAt(l.clock.Now()).ValidatorSilent
	return shown, nil
}

// showStatus is the node's status in the console's terms.
func (f *front) showStatus(presence console.Presence, lowOnStake bool) console.Status {
	status := f.status()
	if status.Condition == api.Retired { // Nobody talks to it, so its last roll call would stand for ever.
		presence, lowOnStake = console.Presence{}, false
	}
	return console.Status{
		Condition: conditions[status.Condition], Reason: status.Reason, Voting: status.Voting,
		Current:  status.Condition != api.CatchingUp && !status.Unsure,
		Presence: presence, LowOnStake: lowOnStake, Proposal: status.Proposal, SettlementClock: f.api.SettlementClock(),
	}
}
