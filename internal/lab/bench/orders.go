package bench

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/stamps"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
)

// validity keeps any instruction from expiring, even by a clock that is wrong.
const validity = 24 * time.Hour

// order is a row that a desk is to send. It holds no pointer, so the garbage collector need not scan millions of
// orders.
type order struct {
	row int
	// via is the node to send the row to first, if another row has the same ref. Otherwise it is -1.
	via   int
	stamp int64
}

func (d *desk) instruction(order *order) instruction.Instruction {
	return d.workload.Transfers[order.row].Instruction(d.start, order.stamp, d.expiry)
}

// prepareOrders reads the keys, sorts the rows, and gives them their signing times. They are signed only when they are due.
func (d *desk) prepareOrders() error {
	d.signers = map[uint64]instruction.Signer{}
	for _, member := range d.workload.Members() {
		key, err := config.ReadMemberKey(d.network.MemberKeyPath(member))
		if err != nil {
			return err
		}
		d.signers[member] = instruction.Signer{Member: member, KeyVersion: key.Version, Secret: key.Signing.Ed25519()}
	}
	d.expiry = time.Now().Add(d.lastRow.Duration() + validity).UnixMilli()
	d.arrange()
	return d.stamp()
}

// signersOf has the client sign for the sender and any cosigner, whose key every desk of the bench holds too.
func (d *desk) signersOf(in *instruction.Instruction) client.SubmitOption {
	if cosigner, needed := in.Cosigner(); needed {
		return client.SignWith(d.signers[in.Sender()], d.signers[cosigner])
	}
	return client.SignWith(d.signers[in.Sender()])
}

// arrange sorts the desk's rows by time. Rows that share a ref are sent to different nodes, one after another.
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

// stamp gives each row a signing time, which is about the time at which the row is due. A row that repeats a ref, of
// this run or of an earlier one on the same network, gets that ref's signing time instead.
func (d *desk) stamp() error {
	start := cmp.Or(d.StartAt, time.Now()).UnixMilli()
	names, times := make([]stamps.Name, len(d.orders)), make([]int64, len(d.orders))
	for index, order := range d.orders {
		transfer := &d.workload.Transfers[order.row]
		names[index], times[index] = stamps.Name{Sender: transfer.From.Member, Ref: transfer.Ref}, start+int64(transfer.At)
	}
	err := stamps.In(d.network.Dir, d.chain.ID).Keep(names, times)
	for index := range d.orders {
		d.orders[index].stamp = times[index]
	}
	return err
}
