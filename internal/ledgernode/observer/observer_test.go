package observer_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/clocks/steadytest"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/observer"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/versions"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

const (
	bond = "US0378331005"
	// Every chain is this long, and any falsehood in it is at falseHeight.
	length, falseHeight = 8, 5
)

// A world has all the validators' keys, so it can make anything final.
type world struct {
	*chaintest.Network
	t       *testing.T
	opening []byte
	files   *disk.Memory
	clock   func() time.Time
}

func newWorld(t *testing.T, relays int, adjustments ...func(*genesis.File)) *world {
	t.Parallel()
	var opening bytes.Buffer
	hash := must.Get(ledger.WriteOpening(&opening, []ledger.Holding{{Account: instruction.Account{Member: 1, ID: "0"}, Asset: bond, Quantity: 1000}}))
	network := chaintest.New(t, slices.Repeat([]uint64{1}, relays), ledgertest.Found, func(file *genesis.File) {
		file.Opening, file.Time = hash, uint64(time.Now().Add(-time.Hour).UnixMilli())
		for _, adjust := range adjustments {
			adjust(file)
		}
	})
	w := &world{Network: network, t: t, opening: opening.Bytes(), files: disk.NewMemory(), clock: time.Now}
	must.Do(disk.WriteFile(w.files, "opening", w.opening))
	return w
}

// A forgery changes a block's transfer, or the block itself, before all stake signs it.
type forgery struct {
	transfer func(*instruction.Instruction)
	block    func(*chain.Block)
	// at is the height that it changes.
	at uint64
}

// instructionAt replaces the sender's key in the first block, so that every later one needs a key that the block before may have brought.
func (w *world) instructionAt(height uint64) *instruction.Instruction {
	in, version := &instruction.Instruction{Kind: instruction.ReplaceKey, By: 1, Key: ledgertest.Key(1, 1)}, uint64(0)
	if height > 1 {
		in, version = &instruction.Instruction{Kind: instruction.FOP, From: instruction.Account{Member: 1, ID: "0"}, To: instruction.Account{Member: 2, ID: "0"}, ISIN: bond, Quantity: 1}, 1
	}
	in.Ref, in.Expiry = fmt.Sprint(height), int64(w.Genesis.Time)+2*time.Hour.Milliseconds()
	in.Sign(w.ID, ledgertest.Signer(1, version))
	return in
}

func (w *world) openExecutor() *replica.Replica {
	opening := io.NewSectionReader(bytes.NewReader(w.opening), 0, int64(len(w.opening)))
	return must.Get(replica.Open(replica.Config{Store: must.Get(store.Open(disk.NewMemory(), "data", store.Options{})), Network: w.Network.Network, Opening: opening}))
}

// makeChain returns each block with its batch, as one message.
func (w *world) makeChain(forged forgery) (messages []*v1.FollowResponse) {
	executor := w.openExecutor()
	parent, results := w.Origin.Block, executor.Results()
	for height := uint64(1); height <= length+1; height++ {
		in := w.instructionAt(height)
		if forged.transfer != nil && height == forged.at {
			forged.transfer(in)
		}
		batch := must.Get(mempool.Decode(mempool.Encode(0, height, [][]byte{in.Encode()})))
		block := w.Child(parent, results, batch.Digest)
		if forged.block != nil && height == forged.at {
			forged.block(block)
			block.Validation = w.Certify(w.ValidationFor(&block.Header))
		}
		if height > 1 {
			messages[height-2].Block = w.Finalize(parent, block).Append(nil)
		}
		messages = append(messages, &v1.FollowResponse{Batches: [][]byte{batch.Signed()}, FinalHeight: length})
		parent, results = block, must.Get(executor.Execute(block, []*mempool.Batch{batch}))
	}
	return messages[:length]
}

// A feed is a relay that sends what it is told to, from the height that is asked for, and then nothing.
type feed func() []*v1.FollowResponse

func (f feed) Follow(ctx context.Context, request *v1.FollowRequest, stream *connect.ServerStream[v1.FollowResponse]) error {
	messages := f()
	for _, message := range messages[min(int(request.FromHeight)-1, len(messages)):] {
		if err := stream.Send(message); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return nil
}

func sending(messages ...*v1.FollowResponse) feed {
	return func() []*v1.FollowResponse { return messages }
}

// A running observer has its ledger node on a loop, which runs each job at once.
type running struct {
	*ledgernode.Node
	ledgernode.Listener
	observer *observer.Observer
	// shown is the highest height that it has announced.
	shown atomic.Uint64
	stop  func()

	mutex sync.Mutex
	jobs  job.Manual
	// halt ends the observer, as a node does after an alarm.
	halt func()
}

func (r *running) Finalized(final ledgernode.Final) { r.shown.Store(final.Height) }

func (r *running) onLoop(call func(time.Time)) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	call(time.Now())
	must.Do(r.jobs.Drain(time.Now()))
	if r.Status().Alarm != "" {
		r.halt()
	}
	return true
}

func (w *world) start(feeds ...tidewaterv1connect.FeedServiceHandler) *running {
	ctx, cancel := context.WithCancel(context.Background())
	r := &running{halt: cancel}
	config := observer.Config{
		Ledger: ledgernode.Config{
			History: w.History.Fork(), Versions: versions.Released(), Files: w.files, Data: "data", Opening: "opening",
			Jobs: &r.jobs, Listener: r, Log: slog.New(slog.NewTextHandler(w.t.Output(), nil)),
		},
		OnLoop: r.onLoop, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Permit: func() (access.Permit, error) { return access.Permit{}, nil },
	}
	for number, each := range feeds {
		listener := must.Get(tls.Listen("tcp", "127.0.0.1:0", must.Get(access.NodeTLS(func() ed25519.PrivateKey { return w.NetworkKeys[number] }, nil))))
		handler := http.NewServeMux()
		handler.Handle(tidewaterv1connect.NewFeedServiceHandler(each))
		if desk, answers := each.(tidewaterv1connect.DeskServiceHandler); answers {
			handler.Handle(tidewaterv1connect.NewDeskServiceHandler(desk))
		} else {
			handler.Handle(tidewaterv1connect.DeskServiceListHandoversProcedure, connect.NewUnaryHandlerSimple(tidewaterv1connect.DeskServiceListHandoversProcedure, archive{}.ListHandovers))
		}
		server := &http.Server{Handler: handler, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)}
		go server.Serve(listener)
		w.t.Cleanup(func() { server.Close() })
		config.Founders = append(config.Founders, epoch.Addresses{API: "https://" + listener.Addr().String()})
	}
	o := must.Get(observer.Open(config, w.clock))
	r.Node, r.observer = o.LedgerNode(), o
	var group sync.WaitGroup
	group.Go(func() { must.Do(o.Run(ctx)) })
	r.stop = sync.OnceFunc(func() { cancel(); group.Wait(); r.Close() })
	w.t.Cleanup(r.stop)
	return r
}

func (w *world) await(o *running, wanted func(ledgernode.Status) bool) ledgernode.Status {
	w.t.Helper()
	for deadline := time.Now().Add(time.Minute); !wanted(o.Status()); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.t.Fatalf("its status stays %+v", o.Status())
		}
	}
	return o.Status()
}

func hasHalted(status ledgernode.Status) bool { return status.Condition == condition.Halted }

func hasEnded(status ledgernode.Status) bool {
	return hasHalted(status) || status.Final.Height == length && status.Condition != condition.CatchingUp
}

func TestAFalseBlockIsNeverShownThoughAllStakeSignedIt(t *testing.T) {
	// A block's results are in its child's header.
	for name, forged := range map[string]forgery{
		"signature": {at: falseHeight, transfer: func(in *instruction.Instruction) { in.Quantity++ }},
		"key":       {at: falseHeight, transfer: func(in *instruction.Instruction) { in.Signatures[0].KeyVersion++ }},
		"outcomes":  {at: falseHeight + 1, block: func(block *chain.Block) { block.Results.Outcomes[0]++ }},
		"state":     {at: falseHeight + 1, block: func(block *chain.Block) { block.Results.State[0]++ }},
		"time":      {at: falseHeight, block: func(block *chain.Block) { block.Time -= 10_000 }},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			for _, relay := range []feed{sending(w.makeChain(forged)...), sending()} { // The alarm outlasts a restart.
				o := w.start(relay)
				status := w.await(o, hasEnded)
				if !regexp.MustCompile(fmt.Sprintf(`block %d\.0 |height %[1]d gave`, falseHeight)).MatchString(status.Reason()) || !hasHalted(status) {
					t.Fatalf("its status is %+v", status)
				}
				if o.shown.Load() >= falseHeight || o.Replica().Final().Height != falseHeight-1 {
					t.Errorf("it has shown height %d, and its ledger is at %d", o.shown.Load(), o.Replica().Final().Height)
				}
				o.stop()
			}
		})
	}
}

// replayToASlowClock starts an observer whose clock is two hours slow. A relay then replays to it the chain of an hour
// ago, by when the clock is off by wrongBy.
func replayToASlowClock(t *testing.T, wrongBy time.Duration) {
	w, offset := newWorld(t, 1), new(atomic.Int64)
	offset.Store(int64(-2 * time.Hour))
	w.clock = func() time.Time { return steadytest.Shift(time.Now(), time.Duration(offset.Load())) }
	old := w.makeChain(forgery{})
	o := w.start(feed(func() []*v1.FollowResponse { offset.Store(int64(wrongBy)); return old }))
	if status := w.await(o, hasEnded); !status.Unsure {
		t.Errorf("it takes the old ledger for the present one: %+v", status)
	}
}

func TestAnObserverWhoseSlowClockIsSetRightIsNotSureOfAnOldChain(t *testing.T) {
	replayToASlowClock(t, 0)
}

func TestAnObserverWithASlowClockIsNotSureOfAnOldChain(t *testing.T) {
	replayToASlowClock(t, -2*time.Hour)
}

func TestTwoFinalChainsRaiseTheAlarm(t *testing.T) {
	w := newWorld(t, 2)
	rival := w.makeChain(forgery{at: falseHeight, block: func(block *chain.Block) { block.Time++ }})
	var asked sync.WaitGroup // so that both streams start from the first height
	asked.Add(2)
	together := func(messages []*v1.FollowResponse) feed {
		return sync.OnceValue(func() []*v1.FollowResponse { asked.Done(); asked.Wait(); return messages })
	}
	o := w.start(together(rival), together(w.makeChain(forgery{})))
	if status := w.await(o, hasHalted); status.Fork == nil {
		t.Errorf("it has no proof to pass on: %s", status.Reason())
	}
}

// One relay in eight is honest, and says nothing until all the others have had their turn.
func TestLyingRelaysNeitherFoolNorHaltAnObserver(t *testing.T) {
	w := newWorld(t, 8)
	honest, other := w.makeChain(forgery{}), w.makeChain(forgery{at: 1, transfer: func(in *instruction.Instruction) { in.Ref = "other" }})
	uncertified := slices.Clone(other[0].Block)
	uncertified[len(uncertified)/2]++
	lies := []*v1.FollowResponse{
		{Batches: other[0].Batches, Block: uncertified},
		{Batches: other[0].Batches, Block: honest[0].Block},
		{Batches: [][]byte{mempool.Unsigned(honest[0].Batches[0])}, Block: honest[0].Block},
		{Batches: other[0].Batches, FinalHeight: 1 << 40},
		{Block: []byte("nonsense")},
		honest[1],
		{},
	}
	var tried sync.WaitGroup
	tried.Add(len(lies))
	everyoneTried := make(chan struct{})
	go func() { tried.Wait(); close(everyoneTried) }()
	feeds := []tidewaterv1connect.FeedServiceHandler{feed(func() []*v1.FollowResponse {
		select {
		case <-everyoneTried:
			return honest
		default:
			return nil
		}
	})}
	for _, lie := range lies {
		feeds = append(feeds, feed(sync.OnceValue(func() []*v1.FollowResponse { tried.Done(); return []*v1.FollowResponse{lie} })))
	}
	o := w.start(feeds...)
	status := w.await(o, hasEnded)
	if hasHalted(status) {
		t.Error(status.Reason())
	}
	if !status.Unsure {
		t.Error("it takes a chain that ended an hour ago for the newest")
	}
}

// makeChange returns a chain that replaces a validator's keys, as far as the first block of the joint electorate.
func (w *world) makeChange() (messages []*v1.FollowResponse) {
	const startHeight, jointHeight = 3, 5
	rotation := w.Rotate(1, "new")
	rotation.Serial = w.Origin.Time
	w.Consent(rotation, w.VoteKeys[1], "new")
	petition := &instruction.Instruction{
		Kind: instruction.Petition, By: instruction.ValidatorSender(1), Ref: "keys", Expiry: time.Now().UnixMilli(),
		Key: instruction.Key(w.Genesis.Validators[1].NetworkKey),
	}
	petition.Amendment = string(rotation.Append(nil))
	petition.Sign(w.ID, instruction.Signer{Member: petition.By, Secret: w.NetworkKeys[1]})
	batch := must.Get(mempool.Decode(mempool.Encode(0, 1, [][]byte{petition.Encode()})))
	executor := w.openExecutor()
	block := w.Child(w.Origin.Block, executor.Results(), batch.Digest)
	results := must.Get(executor.Execute(block, []*mempool.Batch{batch}))
	change := executor.ChangeAfter(block.Hash())
	must.Do(w.History.Propose(change))
	for block.Height <= jointHeight {
		child := w.Child(block, results)
		if child.Height == startHeight || child.Height == startHeight+1 {
			child.Next = chain.Jointly(change.Number)
			child.Validation = w.Certify(w.ValidationFor(&child.Header))
		}
		messages = append(messages, &v1.FollowResponse{Block: w.Finalize(block, child).Append(nil), FinalHeight: jointHeight})
		block, results = child, must.Get(executor.Execute(child, nil))
	}
	messages[0].Batches = [][]byte{batch.Signed()}
	return messages
}

// Its desks can verify no receipt of that block without the handover.
func TestAnObserverHasTheHandoverWhenItShowsTheFirstJointBlock(t *testing.T) {
	w := newWorld(t, 2)
	messages := w.makeChange()
	o := w.start(sending(messages...), sending(messages...))
	status := w.await(o, func(status ledgernode.Status) bool {
		return hasHalted(status) || status.Final.Height == uint64(len(messages))
	})
	if saved := must.Get(w.files.List("data/" + roster.HandoverDirectory)); hasHalted(status) || len(saved) != 1 {
		t.Errorf("it has the handovers %v, and its status is %+v", saved, status)
	}
}

// A refusal is a relay that doesn't take the observer's permit.
type refusal struct{}

func (refusal) Follow(context.Context, *v1.FollowRequest, *connect.ServerStream[v1.FollowResponse]) error {
	return connect.NewError(connect.CodeUnauthenticated, errors.New("member 1 is suspended"))
}

// In a stall the observer asks every relay, and a liar among them must not keep it from answering.
func TestOneRelaysRefusalDoesNotShutAnObserverOut(t *testing.T) {
	testkit.Slow(t)
	w := newWorld(t, 3)
	honest := append(w.makeChain(forgery{}), &v1.FollowResponse{FinalHeight: length})
	o := w.start(refusal{}, sending(honest...), sending(honest...))
	w.await(o, func(status ledgernode.Status) bool {
		if status.Final.Height == length && strings.Contains(status.Reason(), "refuse this observer's permit") {
			t.Fatal(status.Reason())
		}
		return status.Condition == condition.Stalled && strings.Contains(status.Reason(), "suspended")
	})
}

// A ban is a relay of a network whose operators allow no observers.
type ban struct{}

func (ban) Follow(context.Context, *v1.FollowRequest, *connect.ServerStream[v1.FollowResponse]) error {
	return connect.NewError(connect.CodeFailedPrecondition, errors.New("the network's operators allow no observers"))
}

func TestABannedObserverAnswersNoDesk(t *testing.T) {
	testkit.Slow(t)
	w := newWorld(t, 3)
	w.await(w.start(ban{}, ban{}, ban{}), func(status ledgernode.Status) bool { return strings.Contains(status.Reason(), "answers no desk") })
}

type countedBan struct{ calls atomic.Int64 }

func (b *countedBan) Follow(ctx context.Context, request *v1.FollowRequest, stream *connect.ServerStream[v1.FollowResponse]) error {
	b.calls.Add(1)
	return ban{}.Follow(ctx, request, stream)
}

// A relay that just serves no observers gives the same code. The status quotes only the last to decline, which may be the
// same one at every look. So the test counts calls, and goes on until each has declined twice more in the stall.
func TestAnObserverBelievesInNoBanThatTheChainDoesNotHave(t *testing.T) {
	testkit.Slow(t)
	w := newWorld(t, 3, func(file *genesis.File) { file.Parameters.Observers = true })
	var first, second countedBan
	o, hasStalled := w.start(&first, &second, sending(append(w.makeChain(forgery{}), &v1.FollowResponse{FinalHeight: length})...)), false
	w.await(o, func(status ledgernode.Status) bool {
		if strings.Contains(status.Reason(), "answers no desk") {
			t.Fatal(status.Reason())
		}
		isDeclined := status.Condition == condition.Stalled && strings.Contains(status.Reason(), "allow no observers")
		if isDeclined && !hasStalled {
			hasStalled = true
			first.calls.Store(0)
			second.calls.Store(0)
		}
		return isDeclined && first.calls.Load() > 2 && second.calls.Load() > 2
	})
}

// pad gives each block the proof that the last seal makes, which is true, and as long as can be.
func pad(messages []*v1.FollowResponse) (padded []*v1.FollowResponse) {
	var finals []chain.FinalBlock
	var headers []chain.Header
	for _, message := range messages {
		finals = append(finals, chain.ReadFinalBlock(wire.NewReader(message.Block)))
		headers = append(headers, finals[len(headers)].Header)
	}
	last := finals[len(finals)-1].Finality
	headers = append(headers, last.Headers[1:]...)
	for at, final := range finals {
		final.Finality = &chain.Finality{Headers: headers[at:], Validation: final.Validation, Seal: last.Seal}
		padded = append(padded, &v1.FollowResponse{Batches: messages[at].Batches, Block: final.Append(nil), FinalHeight: length})
	}
	return padded
}

// The honest relay is slow: it sends nothing until the observer has dealt with the other's first block.
func TestARelayCannotPadTheProofsThatAnObserverStores(t *testing.T) {
	w := newWorld(t, 2)
	honest := w.makeChain(forgery{})
	var calls atomic.Int64
	dealtWith := make(chan struct{})
	release := sync.OnceFunc(func() { close(dealtWith) })
	defer release()
	o := w.start(feed(func() []*v1.FollowResponse {
		if calls.Add(1) > 1 {
			release()
			return nil
		}
		return pad(honest)
	}), feed(func() []*v1.FollowResponse { <-dealtWith; return honest }))
	w.await(o, func(status ledgernode.Status) bool { return status.Final.Height == length })
	if proof := must.Get(o.Replica().Block(1)).Finality; len(proof.Headers) > 2 {
		t.Errorf("it has stored a proof of %d headers", len(proof.Headers))
	}
}

func TestAnObserverTakesLongProofsIfNobodyHasShorterOnes(t *testing.T) {
	w := newWorld(t, 3)
	long := sending(pad(w.makeChain(forgery{}))...)
	w.await(w.start(long, long, long), func(status ledgernode.Status) bool { return status.Final.Height == length })
}

// Repairs turn to another gap after each stream.
func TestTwoBlocksWithLongProofsAreRepairedInTurn(t *testing.T) {
	w := newWorld(t, 1)
	messages := w.makeChain(forgery{})
	o := w.start(sending(messages...))
	w.await(o, func(status ledgernode.Status) bool { return status.Final.Height == length })
	waiting := []*v1.FollowResponse{pad(messages)[0], pad(messages)[2]}
	for range 8 {
		waiting = slices.DeleteFunc(waiting, func(message *v1.FollowResponse) bool {
			return o.observer.Restore(chain.ReadFinalBlock(wire.NewReader(message.Block)))
		})
	}
	if len(waiting) > 0 {
		t.Errorf("%d blocks are still in doubt after eight streams each", len(waiting))
	}
}

func TestAnObserverThatHadCaughtUpKnowsWhenItIsBehind(t *testing.T) {
	w := newWorld(t, 2)
	messages := append(w.makeChain(forgery{}), &v1.FollowResponse{FinalHeight: length + 4})
	w.await(w.start(sending(messages...), sending(messages...)), func(status ledgernode.Status) bool {
		return status.Final.Height == length && status.Validator.Final == length+4
	})
}
