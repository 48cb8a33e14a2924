package bench

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/report"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// followInterval is how often a desk looks for a new table in the final blocks.
const followInterval = 2 * time.Second

// inForce is the table as far as this machine's client has seen it change.
func (r *run) inForce() *chain.Network { return r.client.Verifier().History().Current() }

func (w *watcher) hasStake() bool {
	return w.client.Verifier().History().Latest().Validators[w.number].Stake > 0
}

// playAmendments plays the faults with these actions, each after the previous one has had its answer. Then it waits for
// their changes to finish, so that the record shows whether they happened. Changes take effect one after another, so it gives
// up only after report.Grace in which none has, counted from the last row or fault at the earliest.
func (r *run) playAmendments(ctx context.Context, play func(ctx context.Context, index int), actions ...workload.Action) {
	joined, end := r.now(), r.lastRow
	for _, fault := range r.workload.Faults {
		end = max(end, fault.At)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		r.awaitSteadyTable(ctx, end)
		stop()
	}()
	played := false
	for index, fault := range r.workload.Faults {
		if !slices.Contains(actions, fault.Action) || r.missed(index, fault.At, joined) || r.sleepUntil(ctx, fault.At) != nil {
			continue
		}
		r.notePlayed(record.Event{Kind: record.Played, Fault: index}, fault)
		play(ctx, index)
		played = true
	}
	if played {
		governance.ReadUntil(ctx, r.client, func(s *governance.State) bool { return len(s.UnderWay()) == 0 })
	}
}

// awaitSteadyTable returns once the same tables have voted for report.Grace since a time, or ctx has ended.
func (r *run) awaitSteadyTable(ctx context.Context, since workload.Millis) {
	var last *chain.Network
	for ; r.sleepUntil(ctx, since) == nil && (last == nil || last.Electorate != r.inForce().Electorate); since += report.Grace {
		last = r.inForce()
	}
}

// isOperator reports whether this desk sends for the member who is a devnet's only operator.
func (d *desk) isOperator() bool {
	return slices.ContainsFunc(d.network.Genesis.Roles.Operators, func(operator uint64) bool { return d.members[operator] })
}

// operate submits a change of stakes or of the version, as the operators would.
func (d *desk) operate(ctx context.Context, index int) {
	fault, operator := d.workload.Faults[index], d.signers[d.network.Genesis.Roles.Operators[0]]
	var terms epoch.Terms = &epoch.Upgrade{Version: devnet.NextVersion, Parameters: d.chain.Parameters}
	if fault.Action == workload.SetStake {
		stakes := new(epoch.SetStakes)
		for place, validator := range fault.Validators {
			stakes.Stakes = append(stakes.Stakes, epoch.Stake{Validator: stake.Index(validator), Amount: fault.Stakes[place]})
		}
		terms = stakes
	}
	now, err := governance.Glance(ctx, d.client)
	if err != nil {
		d.noteAmended(record.Event{Fault: index}, err)
		return
	}
	amendment := now.New(terms)
	amendment.Approve(d.chain.ID, operator.Member, operator.Secret)
	d.amend(ctx, record.Event{Fault: index}, amendment, operator)
}

// rotate replaces the keys of this machine's validators, as their operators would, whether or not they are running.
func (r *run) rotate(ctx context.Context, index int) {
	chosen := slices.DeleteFunc(slices.Clone(r.cluster.Validators), func(v *devnet.Validator) bool {
		return !slices.Contains(r.workload.Faults[index].Validators, v.Number)
	})
	now, err := governance.ReadUntil(ctx, r.client, func(s *governance.State) bool {
		return !slices.ContainsFunc(chosen, func(v *devnet.Validator) bool { return s.Rotating(stake.Index(v.Number)) })
	})
	if err != nil {
		r.noteAmended(record.Event{Fault: index}, err)
		return
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	for _, validator := range chosen {
		sending.Go(func() {
			rotation, err := governance.Rotate(now, validator.Keyring(), true, epoch.Addresses{})
			if !r.failIf(step{fault: index}, err) {
				r.amend(ctx, record.Event{Fault: index, Validators: []int{validator.Number}}, rotation.Amendment, rotation.Sender)
			}
		})
	}
}

func (r *run) amend(ctx context.Context, event record.Event, amendment *epoch.Amendment, sender instruction.Signer) {
	answer, err := governance.Submit(ctx, r.client, amendment, sender)
	if err == nil && answer.Outcome.Refused() {
		err = fmt.Errorf("refused: %v", answer.Outcome)
	}
	r.noteAmended(event, err)
}

func (r *run) noteAmended(event record.Event, failure error) {
	event.At, event.Kind = r.now(), record.Amended
	if failure != nil {
		event.Reason = failure.Error()
		r.display.say("the amendment of fault %d was not accepted: %v", event.Fault, failure)
	}
	r.record.Events.Add(event)
}

// A tableFollower reads the final chain, and records each height at which other tables start to vote.
type tableFollower struct {
	*run
	next       uint64
	electorate chain.Electorate
}

// followTables records the stake tables and saves the handovers, every followInterval. It looks once more when it is
// told to stop, so that the record has every table that any receipt names.
func (r *run) followTables(ctx context.Context, stopping <-chan struct{}) {
	f := &tableFollower{run: r}
	for stopped := false; !stopped; {
		select {
		case <-time.After(followInterval):
		case <-stopping:
			stopped = true
		}
		if r.workload.Amends() {
			f.catchUp(ctx)
		}
		if err := r.client.Verifier().SaveHandovers(filepath.Join(r.record.Dir, record.HandoversFile)); err != nil {
			r.fail(err)
		}
	}
}

// catchUp reads the final blocks that are new since the last call. It gives up at the first failure, and the next call
// starts where this one ended.
func (f *tableFollower) catchUp(ctx context.Context) {
	ctx, stop := context.WithTimeout(ctx, queryTime)
	defer stop()
	for {
		blocks, _ := f.client.Blocks(client.AllowStale(ctx), max(f.next, 1))
		for _, block := range blocks {
			f.note(block)
		}
		if len(blocks) == 0 {
			return
		}
	}
}

func (f *tableFollower) note(block *receipt.Block) {
	f.next = block.Height + 1
	if block.Electorate == f.electorate {
		return
	}
	f.electorate = block.Electorate
	// Neither can fail, since the block has been verified.
	network, _ := f.client.Verifier().History().Network(block.Electorate)
	latest, _ := f.client.Verifier().History().Epoch(block.Electorate.Epoch())
	table := record.Table{Height: block.Height, Epoch: latest.Number, Version: latest.Version, Joint: block.Electorate.IsJoint()}
	for _, validator := range latest.Validators {
		table.Stakes = append(table.Stakes, validator.Stake)
	}
	for _, relay := range network.Relays() {
		table.Relays = append(table.Relays, int(relay))
	}
	f.record.Tables.Add(table)
	f.display.say("%6.1f s  %v votes from height %d", f.now().Duration().Seconds(), block.Electorate, block.Height)
}
