package bench

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
	"github.com/tidewater-clearing/tidewater/internal/stamps"
	"github.com/tidewater-clearing/tidewater/internal/validator/config"
)

// validity keeps any instruction from expiring, even by a clock that is wrong.
const validity = 24 * time.Hour

// order is a row, signed ahead of time so that sending is cheap. It holds no
// pointer, which spares the collector millions of them.
type order struct {
	row int
	// via is the node to start at, if the row shares its ref. Otherwise it is -1.
	via   int
	stamp int64
	// The signatures are those of the row's instruction, and then that of its other side if it is matched.
	signed     int
	signatures [2]instruction.Signature
}

func (d *desk) instruction(order *order) instruction.Instruction {
	return d.workload.Transfers[order.row].Instruction(d.zero, order.stamp, d.expiry)
}

// sign prepares every row that it can. Those with a schedule must wait until the start is known.
func (d *desk) sign(ctx context.Context) error {
	d.signers = map[uint64]instruction.Signer{}
	for _, member := range d.workload.Members() {
		key, err := config.ReadMemberKey(d.network.MemberKeyPath(member))
		if err != nil {
			return err
		}
		d.signers[member] = instruction.Signer{Member: member, KeyVersion: key.Version, Secret: key.Signing.Ed25519()}
	}
	d.expiry, d.zero = time.Now().Add(d.lastRow.Duration()+validity).UnixMilli(), d.StartAt
	d.arrange()
	if err := d.stamp(); err != nil {
		return err
	}
	d.display.say("signing %d transfers", len(d.orders))
	var ready []*order
	for index := range d.orders {
		if this := &d.orders[index]; d.zero.IsZero() && d.workload.Transfers[this.row].Scheduled() {
			d.unsigned = append(d.unsigned, this)
		} else {
			ready = append(ready, this)
		}
	}
	return d.signAll(ctx, ready)
}

// signScheduled chooses the start, since a schedule is in the wall clock's time, and signs the rows
// that have one. It tries a sample first, to see how much time to leave for that.
func (d *desk) signScheduled(ctx context.Context) error {
	const sampleSize = 4096
	if len(d.unsigned) == 0 {
		return nil
	}
	for part := d.unsigned[:min(sampleSize, len(d.unsigned))]; ; part = d.unsigned {
		began := time.Now()
		if err := d.signAll(ctx, part); err != nil || time.Until(d.zero) > headStart {
			return err
		}
		needed := time.Since(began) / time.Duration(len(part)) * time.Duration(len(d.unsigned))
		d.zero = time.Now().Add(needed*3/2 + 3*headStart)
	}
}

func (d *desk) signAll(ctx context.Context, orders []*order) error {
	var signing sync.WaitGroup
	for part := range slices.Chunk(orders, len(orders)/runtime.GOMAXPROCS(0)+1) {
		signing.Go(func() {
			for index := 0; index < len(part) && ctx.Err() == nil; index++ {
				d.signOne(part[index])
			}
		})
	}
	signing.Wait()
	return ctx.Err()
}

// arrange puts the desk's rows in order, and gives those that share a ref
// successive nodes.
func (d *desk) arrange() {
	transfers := d.workload.Transfers
	for row := range transfers {
		if d.members[transfers[row].From.Member] {
			d.orders = append(d.orders, order{row: row, via: -1})
		}
	}
	slices.SortFunc(d.orders, func(a, b order) int {
		return cmp.Or(cmp.Compare(transfers[a.row].At, transfers[b.row].At), a.row-b.row)
	})
	type name struct {
		sender uint64
		ref    string
	}
	latest := make(map[name]int, len(d.orders))
	for index := range d.orders {
		this := &d.orders[index]
		name := name{transfers[this.row].From.Member, transfers[this.row].Ref}
		if before, shared := latest[name]; shared {
			if d.orders[before].via < 0 {
				d.orders[before].via = before
			}
			this.via = d.orders[before].via + 1
		}
		latest[name] = index
	}
}

// stamp gives each row about the time at which it is due. A row that repeats a ref, of this run
// or of an earlier one on the same network, gets that ref's stamp instead.
func (d *desk) stamp() error {
	start := cmp.Or(d.StartAt, time.Now()).UnixMilli()
	entries := make([]stamps.Entry, len(d.orders))
	for index, order := range d.orders {
		transfer := &d.workload.Transfers[order.row]
		entries[index] = stamps.Entry{Name: stamps.Name{Sender: transfer.From.Member, Ref: transfer.Ref}, Stamp: start + int64(transfer.At)}
	}
	err := stamps.In(d.network.Dir, d.chain.ID).Assign(entries)
	for index := range d.orders {
		d.orders[index].stamp = entries[index].Stamp
	}
	return err
}

// signOne leaves a malformed row unsigned, for the client to turn away.
func (d *desk) signOne(order *order) {
	in := d.instruction(order)
	if in.ValidateUnsigned() != nil {
		return
	}
	if in.Kind == instruction.Deliver {
		other := workload.BuyersSide(in)
		other.Sign(d.chain.ID, d.signers[other.Sender()])
		order.signatures[1] = other.Signatures[0]
	}
	in.Sign(d.chain.ID, d.signers[in.Sender()])
	if cosigner, needed := in.Cosigner(); needed {
		in.Sign(d.chain.ID, d.signers[cosigner])
	}
	order.signed = copy(order.signatures[:], in.Signatures)
}
