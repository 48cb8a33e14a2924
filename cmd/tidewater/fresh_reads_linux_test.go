package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/keys"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// On real processes, one desk makes changes of every kind, each of which adds one to a count that some reads show. Readers note
// the count that had receipts before they began, and ask only one node, which they trust, and which suffers the faults. The
// nodes' clocks are this machine's, so no read that succeeds may show less, even if its reader's clock is slow.

var (
	freshFaults     = flag.Int("fresh.faults", 5, "how many faults TestEveryReadIsFreshOrFails plays; the first five are one of each kind")
	freshSeed       = flag.Uint64("fresh.seed", 1, "the seed of its faults")
	freshTypeScript = flag.Bool("fresh.typescript", false, "read through the TypeScript client too, which must have been compiled")
)

// A counter is something that only grows.
type counter int

const (
	transfers counter = iota
	heldTrades
	admissions
	registrations
	users
	holidays
	endedTrades
	heights
	counters
)

// maxHolidays keeps them within the year that `calendar` shows.
const maxHolidays = 300

type freshRun struct {
	*testing.T
	dir            string
	cluster        *devnet.Cluster
	signer, seller instruction.Signer
	confirmed      [counters]atomic.Int64
	isFaulty       atomic.Bool
	// targets are the nodes that the readers ask: two relays, and an observer.
	targets []client.Node
}

func TestEveryReadIsFreshOrFails(t *testing.T) {
	testkit.Slow(t)
	r := startFreshRun(t)
	ctx, stop := context.WithCancel(t.Context())
	var desks sync.WaitGroup
	defer desks.Wait()
	defer stop()
	desks.Go(func() { r.write(ctx) })
	reads := r.reads()
	for i, read := range reads {
		desks.Go(func() { r.keepReading(ctx, read, rand.New(rand.NewPCG(*freshSeed, uint64(i+1)))) })
	}
	r.awaitSuccessOfAll(reads)
	r.isFaulty.Store(true)
	random := rand.New(rand.NewPCG(*freshSeed, 0))
	for i, order := 0, random.Perm(kindsOfFault); i < *freshFaults && !t.Failed(); i++ {
		if i < len(order) {
			r.playFault(order[i], random)
		} else {
			r.playFault(random.IntN(kindsOfFault), random)
		}
	}
	r.isFaulty.Store(false)
	r.awaitSuccessOfAll(reads)
	var answered, failed int64
	for _, read := range reads {
		answered, failed = answered+read.answered.Load(), failed+read.failed.Load()
	}
	t.Logf("%d kinds of read: %d answers and %d failures, beside %d transfers", len(reads), answered, failed, r.confirmed[transfers].Load())
}

func startFreshRun(t *testing.T) *freshRun {
	r := &freshRun{T: t, dir: t.TempDir()}
	founded := must.Get(devnetWorkload("", cli.StakeFlags{Validators: 4, Shape: "equal"}))
	parameters := genesis.DefaultParameters()
	parameters.BlockInterval, parameters.CheckpointInterval, parameters.Observers = 500, 8, true
	crash := func(v *devnet.Validator, err error) { t.Errorf("%v\n%s", err, v.LogTail(2<<10)) }
	r.cluster = must.Get(devnet.Found(devnet.Options{Dir: r.dir + "/devnet", Workload: founded, Parameters: parameters, Observers: 1, OnCrash: crash, OnObserverCrash: crash}))
	t.Cleanup(r.cluster.Close)
	must.Do(r.cluster.Start())
	r.signer = must.Get(keys.Open(r.cluster.MemberKeyPath(1)))
	r.seller = must.Get(keys.Open(r.cluster.MemberKeyPath(3)))
	r.targets = append(r.cluster.Nodes([]int{2, 3}), r.cluster.Observers[0].Node)
	for i := range r.targets {
		r.targets[i].Own = true
	}
	return r
}

func (r *freshRun) newClient(nodes ...client.Node) *client.Client {
	c := must.Get(client.New(client.Options{Genesis: r.cluster.Genesis, Nodes: nodes, OnlyNodes: true}))
	r.Cleanup(c.Close)
	return c
}

func refOf(of counter, number int64) string { return fmt.Sprintf("%c-%06d", "THMBUDE"[of], number) }

func change(of counter, number int64) *instruction.Instruction {
	in := &instruction.Instruction{Ref: refOf(of, number), By: 1}
	switch of {
	case transfers, heldTrades, endedTrades:
		in.Kind, in.ISIN, in.Quantity, in.Schedule.Hold = instruction.FOP, devnetBond, 1, of != transfers
		in.From, in.To = instruction.Account{Member: 1, ID: "1"}, instruction.Account{Member: 2, ID: "1"}
		if of == endedTrades { // These are another member's, so that they add to no other count.
			in.From.Member, in.To.Member = 3, 4
		}
		in.By, in.Expiry = 0, time.Now().Add(24*time.Hour).UnixMilli()
	case admissions:
		in.Kind, in.Subject, in.Key = instruction.Admit, uint64(100+number), ledgertest.Key(uint64(100+number), 0)
	case registrations:
		body := fmt.Sprintf("US%09d", number)
		digit, _ := instruction.ISINCheckDigit(body)
		in.Kind, in.Asset, in.BondTerms = instruction.Register, body+string(digit), &instruction.BondTerms{Currency: devnetCurrency, Minimum: 1, Multiple: 1}
	case users:
		in.Kind, in.Key, in.Rights = instruction.AddUser, ledgertest.Key(1, uint64(1000+number)), &instruction.Rights{Name: in.Ref, Role: instruction.Reader}
	case holidays:
		in.Kind, in.Date = instruction.AddHoliday, must.Get(instruction.ParseDate(time.Now().UTC().AddDate(0, 0, int(7+number)).Format(time.DateOnly)))
	}
	return in
}

// make returns the receipt of one change. A trade that is to end is first open for a block.
func (r *freshRun) make(ctx context.Context, c *client.Client, of counter, number int64) (*receipt.Receipt, error) {
	in := change(of, number)
	if of != endedTrades {
		return c.Instruct(ctx, in, r.signer)
	}
	if _, err := c.Instruct(ctx, in, r.seller); err != nil {
		return nil, err
	}
	if _, err := c.Instruct(ctx, &instruction.Instruction{Kind: instruction.Release, Ref: "R" + in.Ref, By: 3, Target: in.Ref}, r.seller); err != nil {
		return nil, err
	}
	ending, err := c.Await(ctx, r.seller, in.Ref)
	return ending.AsReceipt(), err
}

// write makes one change of each kind after another, through any node.
func (r *freshRun) write(ctx context.Context) {
	c := r.newClient(r.cluster.Nodes([]int{0, 1, 2, 3})...)
	var kinds sync.WaitGroup
	defer kinds.Wait()
	for of := range heights {
		kinds.Go(func() {
			for number := int64(1); of != holidays || number <= maxHolidays; number++ {
				receipt, err := r.make(ctx, c, of, number)
				if err != nil || receipt.Outcome.Refused() {
					if ctx.Err() == nil {
						r.Errorf("%s: %v, %v", refOf(of, number), receipt, err)
					}
					return
				}
				if r.confirmed[of].Store(number); of == transfers {
					r.confirmed[heights].Store(int64(receipt.Height))
				}
			}
		})
	}
}

// A freshRead returns the count that one of the targets shows. It is given the count that it must show at least.
type freshRead struct {
	name             string
	of               counter
	count            func(ctx context.Context, target int, least int64) (int64, error)
	answered, failed atomic.Int64
	lastFailure      atomic.Value
}

func (r *freshRun) keepReading(ctx context.Context, read *freshRead, random *rand.Rand) {
	for ; ctx.Err() == nil; time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond) {
		target, least := random.IntN(len(r.targets)), r.confirmed[read.of].Load()
		if least == 0 {
			continue
		}
		count, err := read.count(ctx, target, least)
		if err != nil {
			read.failed.Add(1)
			read.lastFailure.Store(err.Error())
		} else if read.answered.Add(1); count < least {
			r.Errorf("%s at %s shows %d, though %d had been confirmed before it began", read.name, r.targets[target].Address, count, least)
		}
	}
}

// awaitSuccessOfAll keeps the test from passing with reads that always fail.
func (r *freshRun) awaitSuccessOfAll(reads []*freshRead) {
	before := make([]int64, len(reads))
	for i, read := range reads {
		before[i] = read.answered.Load()
	}
	for i, read := range reads {
		waitFor(r.T, func() bool { return read.answered.Load() > before[i] || r.Failed() }, func() string { return fmt.Sprint(read.name, " always fails: ", read.lastFailure.Load()) })
	}
}

// awaitTransfers returns once so many more have been confirmed.
func (r *freshRun) awaitTransfers(more int) {
	wanted := r.confirmed[transfers].Load() + int64(more)
	waitFor(r.T, func() bool { return r.confirmed[transfers].Load() >= wanted || r.Failed() }, func() string { return "transfers have stopped" })
}

const kindsOfFault = 5

// playFault has a relay, the observer or both miss some transfers, and then mends that.
func (r *freshRun) playFault(kind int, random *rand.Rand) {
	victim, missed := 2+random.IntN(2), 1+random.IntN(6)
	others, player := []int{0, 1, 5 - victim}, r.cluster.Player(time.Now())
	relays := func(action workload.Action, which ...int) {
		must.Do(player.Play(workload.Fault{Action: action, Validators: which, Sides: [][]int{{victim}, others}})())
	}
	both := func(action workload.Action) {
		relays(action, victim)
		must.Do(r.cluster.Observers[0].Suffer(action))
	}
	switch kind {
	case 0: // Questions wait in the sockets, beside the blocks that were missed.
		both(workload.Pause)
		r.awaitTransfers(missed)
		both(workload.Resume)
	case 1:
		both(workload.Kill)
		r.awaitTransfers(missed)
		both(workload.Restart)
	case 2: // The relay is cut off, and answers desks all along.
		relays(workload.Partition)
		r.awaitTransfers(4 + missed)
		relays(workload.Heal)
	case 3: // The observer returns to find only a relay that has been cut off. To both it looks like a stall.
		must.Do(r.cluster.Observers[0].Suffer(workload.Pause))
		relays(workload.Partition)
		r.awaitTransfers(1 + missed)
		relays(workload.Kill, others...)
		must.Do(r.cluster.Observers[0].Suffer(workload.Resume))
		time.Sleep(time.Duration(3+random.IntN(10)) * time.Second)
		relays(workload.Heal)
		relays(workload.Restart, others...)
	case 4: // Pauses too short for a node to notice.
		for range 4 {
			both(workload.Pause)
			r.awaitTransfers(1)
			both(workload.Resume)
			time.Sleep(time.Duration(random.IntN(700)) * time.Millisecond)
		}
	}
	r.awaitTransfers(4 + random.IntN(4))
}
