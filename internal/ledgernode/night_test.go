package ledgernode

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// extend makes a block with these instructions final, and saves any checkpoint that is due.
func (n testNode) extend(instructions [][]byte) {
	var batches []*mempool.Batch
	var digests []chain.Hash
	for some := range slices.Chunk(instructions, 250) {
		data := mempool.Encode(0, n.replica.Final().Height, some)
		batch := must.Get(mempool.Decode(data))
		must.Do(n.store.PutBatch(batch.Digest, data))
		batches, digests = append(batches, batch), append(digests, batch.Digest)
	}
	next := n.chain.Child(n.replica.Final().Block, n.replica.Results(), digests...)
	must.Do(n.replica.Finalize(n.chain.Finalize(next, n.chain.Child(next, must.Get(n.replica.Execute(next, batches))))))
	var upkeep job.Manual
	n.replica.StartUpkeep(&upkeep)
	must.Do(upkeep.Drain(n.now))
}

// nightsCheckpoint is in the midst of a gridlock's decision.
const nightsCheckpoint = 8

// newNodeInNight has two blocks above that checkpoint.
func newNodeInNight(t *testing.T) testNode {
	testkit.Slow(t)
	const accounts = 200
	var holdings []ledger.Holding
	for i := range accounts {
		holdings = append(holdings, ledger.Holding{Account: instruction.Account{Member: uint64(i % 4), ID: fmt.Sprint("night", i)}, Asset: "USD", Quantity: 500})
	}
	n := foundTestNode(t, holdings, ledgertest.Found, func(file *genesis.File) { file.Parameters.CheckpointInterval = nightsCheckpoint })
	n.extend(nil)
	r, now, step := rand.New(rand.NewPCG(1, 1)), int64(n.replica.Final().Time), n.network.Parameters.BlockInterval.Duration().Milliseconds()
	var gridlock [][]byte
	for i := range 70_000 {
		from := r.IntN(accounts)
		gridlock = append(gridlock, append(ledgertest.Body(instruction.Instruction{Kind: instruction.Pay, Ref: fmt.Sprint("grid", i), Expiry: now + 60_000,
			From: holdings[from].Account, To: holdings[(from+1+r.IntN(accounts-1))%accounts].Account, Currency: "USD", Amount: 1 + r.Uint64N(3000),
			Schedule: instruction.Schedule{Due: now + 4*step, Wait: true, Priority: instruction.Priority(r.IntN(3))}}, nil), make([]byte, 64)...))
	}
	for some := range slices.Chunk(gridlock, 25_000) {
		n.extend(some)
	}
	for n.replica.Final().Height < nightsCheckpoint+2 {
		n.extend(nil)
	}
	return n
}

// ledgerJobs keeps the jobs that change the ledger, and drops the others.
type ledgerJobs []job.Job

func (l *ledgerJobs) Start(next job.Job) {
	if next.Lane == job.Ledger {
		*l = append(*l, next)
	}
}

// run does the next job, if there is one, and reports whether there was.
func (l *ledgerJobs) run(now time.Time) bool {
	if len(*l) == 0 {
		return false
	}
	next := (*l)[0]
	*l = (*l)[1:]
	must.Do(next.Work())
	next.Done(now)
	return true
}

type deaf struct{}

func (deaf) Attested(chain.Header)  {}
func (deaf) Finalized(Final)        {}
func (deaf) Executed(time.Duration) {}

func (n testNode) restart() (testNode, *ledgerJobs) {
	must.Do(n.Close())
	config, jobs := n.config, new(ledgerJobs)
	config.Jobs, config.Listener = jobs, deaf{}
	n.Node = must.Get(Open(config, func() time.Time { return n.now }))
	return n, jobs
}

func TestTheExecutorResumesADecisionInJobsOfItsOwn(t *testing.T) {
	n, jobs := newNodeInNight(t).restart()
	next, count := n.chain.Child(n.replica.Final().Block, n.replica.Results()), 0
	for ; n.executions[next.Hash()] == nil && count < 1000; count++ {
		n.startExecuting(n.now, hashedBlock{next, next.Hash()})
		for jobs.run(n.now) {
		}
	}
	if count < 2 || count == 1000 {
		t.Errorf("the first block has taken %d jobs", count)
	}
}

// No peer is there, as when all restart at once, and the validator says nothing.
func TestARelayThatRestartsAloneInANightResumesInJobsAndReplaysItsBlocks(t *testing.T) {
	n, jobs := newNodeInNight(t).restart()
	if status := n.Status(); status.Final.Height != nightsCheckpoint || !status.Unsure {
		t.Fatalf("it opens with %+v", status)
	}
	resuming := 0
	for ticks := 0; n.final.Height < nightsCheckpoint+2; ticks++ {
		if n.now = n.now.Add(time.Second); ticks == 100 {
			t.Fatalf("it stays at height %d", n.final.Height)
		}
		for n.Tick(n.now); jobs.run(n.now); {
			if n.final.Height == nightsCheckpoint {
				resuming++
			}
		}
	}
	if resuming == 0 {
		t.Error("one job has resumed the decision and replayed a block")
	}
}

// It never catches up, so the blocks that it left out would have no receipts there, and would not reach its bucket (bug 985).
func TestANodeThatIsNoRelayOpensAtItsLastBlockEvenInANight(t *testing.T) {
	n := newNodeInNight(t)
	n.config.Table.Self = 4
	if n, _ = n.restart(); n.relay || n.Status().Final.Height != nightsCheckpoint+2 {
		t.Errorf("a node that is a relay: %t, opens at height %d", n.relay, n.Status().Final.Height)
	}
}
