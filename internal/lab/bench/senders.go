package bench

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
)

// validity keeps any instruction from expiring, even by a clock that is wrong.
const validity = 24 * time.Hour

// A sender is a client, and the orders that it is to send. Senders share nothing, so one that is stuck delays no other.
type sender struct {
	*client.Client
	orders orderStream
	count  int
}

// prepareOrders reads the keys, and deals the orders out among the senders. An order is signed only when it is due.
func (d *desk) prepareOrders() (err error) {
	d.signers = map[uint64]instruction.Signer{}
	for _, member := range d.everyMember {
		key, err := config.ReadMemberKey(d.network.MemberKeyPath(member))
		if err != nil {
			return err
		}
		d.signers[member] = instruction.Signer{Member: member, KeyVersion: key.Version, Secret: key.Signing.Ed25519()}
	}
	d.expiry = time.Now().Add(d.lastRow.Duration() + validity).UnixMilli()
	d.randomRefs, d.awaited, d.gate = d.workload.RandomRefs(), newAwaited(d.rows), d.workload.NewGate()
	if d.orders, err = newOrderFile(d.Out); err != nil {
		return err
	}
	for _, sendings := range d.deal() {
		orders, err := d.orders.add(d.workload.Transfers, sendings)
		if err != nil {
			return err
		}
		d.senders = append(d.senders, &sender{orders: orders, count: len(sendings)})
	}
	return nil
}

// deal returns what each sender is to send, and fills senderOf. A member that sends nothing gets no sender.
func (d *desk) deal() (hands [][]workload.Sending) {
	d.senderOf = map[uint64]int{}
	for _, sending := range d.workload.Sendings(d.apart()) {
		member, here := d.whoSends(sending)
		if !here {
			continue
		}
		number, dealt := d.senderOf[member]
		if !dealt {
			number = len(d.senderOf) % cmp.Or(d.Clients, len(d.members))
			d.senderOf[member] = number
		}
		if number == len(hands) {
			hands = append(hands, nil)
		}
		hands[number] = append(hands[number], sending)
		d.awaited.expect(sending)
	}
	return hands
}

// whoSends returns the member whose client sends an order, and whether this machine does. Machines don't hear each
// other's receipts, so a chain stays on the machine that began it. There the first row's client stands in for any
// member whose own is elsewhere.
func (d *desk) whoSends(sending workload.Sending) (member uint64, here bool) {
	row := &d.workload.Transfers[sending.Row]
	member = sending.Sender(row)
	if row.Behind > 0 {
		if first := d.workload.Transfers[d.workload.Head(sending.Row)].From.Member; !d.members[first] || !d.members[member] {
			member = first
		}
	}
	return member, d.members[member]
}

// connectSenders gives each sender its client. Each reads the stake table for itself, as a real desk's does.
func (d *desk) connectSenders() error {
	var connecting errgroup.Group
	connecting.SetLimit(runtime.GOMAXPROCS(0))
	for busier, sender := range slices.SortedFunc(slices.Values(d.senders), func(a, b *sender) int { return b.count - a.count }) {
		connecting.Go(func() (err error) {
			sender.Client, err = d.newClient(d.tracer(busier + 1))
			return err
		})
	}
	return connecting.Wait()
}

// tracer records the events of the busiest client, and of one that is ordinary. It is nil for the others.
func (d *desk) tracer(rank int) func(client.Event) {
	if rank != 1 && rank != 10 {
		return nil
	}
	return func(event client.Event) {
		if d.begun.Load() {
			d.record.Traces.Add(record.Trace{At: d.now(), Rank: rank, Event: event})
		}
	}
}

func (d *desk) disconnectSenders() {
	for _, sender := range d.senders {
		if sender.Client != nil {
			sender.Close()
			sender.Client = nil
		}
	}
}

// signersOf has the client sign for the sender and any cosigner, whose key every desk of the bench holds too.
func (d *desk) signersOf(in *instruction.Instruction) client.SubmitOption {
	if cosigner, needed := in.Cosigner(); needed {
		return client.SignWith(d.signers[in.Sender()], d.signers[cosigner])
	}
	return client.SignWith(d.signers[in.Sender()])
}
