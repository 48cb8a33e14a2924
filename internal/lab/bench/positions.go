package bench

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// statementsAtOnce is how many members' positions are read at once, which bounds the load on the nodes.
const statementsAtOnce = 4

// statementTime is how long a desk waits for one member's positions. It is enough to read the whole ledger, which one
// member may hold.
func (r *run) statementTime() time.Duration {
	const least, perPosition = 15 * time.Second, 2 * time.Microsecond
	return least + perPosition*time.Duration(r.holdings+r.rows)
}

// warmUp connects to the nodes. If the network has run before, the workload's holdings are out of date, so it returns
// the positions that the load will start from.
func (d *desk) warmUp(ctx context.Context) ([]record.AccountStatement, error) {
	if err := d.connectSenders(); err != nil || d.joinsLate() {
		return nil, err
	}
	waiting, stop := context.WithDeadline(ctx, d.readyBy())
	defer stop()
	var err error
	for _, sender := range d.senders {
		err = cmp.Or(err, sender.Ready(waiting))
	}
	if err != nil && d.Devnet.Hosts != nil && ctx.Err() == nil {
		d.display.say("%v", err) // The other machines start regardless.
		return nil, nil
	}
	if err != nil || !d.cluster.Resumed {
		return nil, err
	}
	return d.readPositions(ctx, true)
}

// newReader returns a client that asks only nodes that are never told to misbehave, and so can believe any one of them.
func (d *desk) newReader() (*client.Client, error) {
	honest := d.network.Nodes(d.neverByzantine())
	for i := range honest {
		honest[i].Own = true
	}
	return client.New(client.Options{Genesis: d.network.Genesis, Nodes: honest, OnlyNodes: true})
}

// readPositions reads the positions of this desk's members, which come with no proof.
func (d *desk) readPositions(ctx context.Context, before bool) (statements []record.AccountStatement, err error) {
	defer SpareMemory()()
	reader, err := d.newReader()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	opening, err := d.openingPositions()
	if err != nil {
		return nil, err
	}
	reading, ctx := errgroup.WithContext(ctx)
	var mutex sync.Mutex
	reading.SetLimit(statementsAtOnce)
	for member := range d.members {
		reading.Go(func() error {
			ctx, stop := context.WithTimeout(client.AllowStale(ctx), d.statementTime()) // A run may end in a stall.
			defer stop()
			read, err := reader.Positions(ctx, d.signers[member])
			for ; err != nil || read.Height < d.newest.Load(); read, err = reader.Positions(ctx, d.signers[member]) {
				if sleep(ctx, 100*time.Millisecond) != nil {
					return cmp.Or(err, ctx.Err())
				}
			}
			statement := record.AccountStatement{Member: member, Before: before, Height: read.Height, Changed: changes(opening[member], read.Positions)}
			mutex.Lock()
			defer mutex.Unlock()
			statements = append(statements, statement)
			return nil
		})
	}
	err = reading.Wait()
	return statements, err
}

func (d *desk) neverByzantine() []int {
	return slices.DeleteFunc(d.workload.Everyone(), func(validator int) bool {
		return slices.ContainsFunc(d.workload.Faults, func(fault workload.Fault) bool {
			return fault.Action == workload.Byzantine && slices.Contains(fault.Validators, validator)
		})
	})
}

func (d *desk) openingPositions() (map[uint64][]workload.Holding, error) {
	opening := map[uint64][]workload.Holding{}
	err := workload.EachHolding(d.WorkloadDir, func(holding workload.Holding) {
		if member := holding.Account.Member; d.members[member] {
			opening[member] = append(opening[member], holding)
		}
	})
	return opening, err
}

// changes returns the positions that differ from the opening ones.
func changes(opening []workload.Holding, current []client.Position) (changed []record.Position) {
	type key struct {
		account uint64
		asset   string
	}
	opened := make(map[key]uint64, len(opening))
	for _, holding := range opening {
		opened[key{holding.Account.Number, holding.Asset}] += holding.Quantity
	}
	for _, position := range current {
		account, named := workload.AccountOf(instruction.Account{ID: position.Account})
		if !named {
			continue // Its member opened it by hand, so no row touches it.
		}
		key := key{account.Number, position.Asset}
		if opened[key] != position.Quantity {
			changed = append(changed, record.Position{Account: key.account, Asset: key.asset, Quantity: position.Quantity})
		}
		delete(opened, key)
	}
	for emptied, quantity := range opened {
		if quantity > 0 {
			changed = append(changed, record.Position{Account: emptied.account, Asset: emptied.asset})
		}
	}
	return changed
}
