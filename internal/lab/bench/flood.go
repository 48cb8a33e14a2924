package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

const (
	// floodCallSize is how many instructions a flooding member sends in one call.
	floodCallSize = 256
	// floodPause is how long a flooder waits after a refusal, however long the relay asked it to wait.
	floodPause = 100 * time.Millisecond
)

// A flooder is a member that sends every relay as much as it will take, and wants no receipts.
type flooder struct {
	*desk
	signer  instruction.Signer
	limiter *rate.Limiter
	// made counts its instructions, and taken those that a relay has accepted.
	made, taken atomic.Int64
}

// playFloods plays the part of each flood that falls to this desk's members.
func (d *desk) playFloods(ctx context.Context) {
	var flooding sync.WaitGroup
	defer flooding.Wait()
	for _, fault := range d.workload.Faults {
		for _, member := range fault.Members {
			if fault.Action == workload.Flood && d.members[member] {
				limiter := rate.NewLimiter(rate.Limit(fault.Rate)/rate.Limit(len(fault.Members)), floodCallSize)
				flooding.Go(func() { (&flooder{desk: d, signer: d.signers[member], limiter: limiter}).flood(ctx, fault) })
			}
		}
	}
}

func (f *flooder) flood(ctx context.Context, fault workload.Fault) {
	if f.sleepUntil(ctx, fault.At) != nil {
		return
	}
	ctx, stop := context.WithDeadline(ctx, f.timeOf(fault.Until))
	defer stop()
	var sending sync.WaitGroup
	for _, relay := range f.chain.Relays() {
		sending.Go(func() {
			connection := f.client.Connect(f.network.Nodes([]int{int(relay)})[0])
			defer connection.Close()
			f.floodRelay(ctx, connection, fault)
		})
	}
	sending.Wait()
	f.display.say("member %d flooded, and had %d instructions taken", f.signer.Member, f.taken.Load())
}

// floodRelay sends one relay instructions until ctx ends. It offers refused instructions again, so that the time to
// sign new ones never limits the flood.
func (f *flooder) floodRelay(ctx context.Context, relay *client.Connection, fault workload.Fault) {
	var request v1.SubmitRequest
	sentAt := access.MomentOf(time.Now()) // So early a time has nothing held back.
	if fault.Waiting {
		for _, account := range overdraftAccounts(f.signer.Member) {
			request.Instructions = append(request.Instructions, f.sign(fault, instruction.Instruction{Kind: instruction.Open, To: account, Unsolicited: true}))
		}
	}
	for f.limiter.WaitN(ctx, floodCallSize) == nil {
		for len(request.Instructions) < floodCallSize {
			request.Instructions = append(request.Instructions, f.overdraft(fault))
		}
		dated, call := connect.NewClientContext(ctx)
		call.RequestHeader().Set(access.SentAtHeader, sentAt.String())
		if _, err := relay.Service().Submit(dated, &request); err != nil {
			sleep(ctx, floodPause)
			continue
		}
		f.taken.Add(floodCallSize)
		request.Instructions = nil
	}
}

func (f *flooder) overdraft(fault workload.Fault) []byte {
	in := overdraftOf(f.signer.Member)
	in.Schedule.Wait = fault.Waiting
	return f.sign(fault, in)
}

// overdraftOf makes an instruction that must be checked, ordered and executed, and then moves nothing.
func overdraftOf(member uint64) instruction.Instruction {
	accounts := overdraftAccounts(member)
	return instruction.Instruction{Kind: instruction.FOP, From: accounts[0], To: accounts[1], ISIN: "US0378331005", Quantity: 1}
}

// overdraftAccounts returns the two accounts between which the overdrafts try to move a bond. The first never holds
// anything. It is opened only for a flood of trades that wait.
func overdraftAccounts(member uint64) [2]instruction.Account {
	return [2]instruction.Account{{Member: member, ID: "flood"}, {Member: member, ID: "0"}}
}

func (f *flooder) sign(fault workload.Fault, in instruction.Instruction) []byte {
	in = f.named(in, fmt.Sprintf("flood-%d%09d", f.timeOf(fault.At).UnixMilli(), f.made.Add(1)))
	in.Sign(f.chain.ID, f.signer)
	return in.Encode()
}

// named completes an instruction that is no row's.
func (d *desk) named(in instruction.Instruction, ref string) instruction.Instruction {
	in.Ref, in.Expiry = ref, d.expiry
	return in
}
