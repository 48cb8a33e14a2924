package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// startObserver returns once member 1's observer has caught up. The desk knows no other node.
func (n *network) startObserver() (observer *validator, desk *client.Client) {
	address := n.cluster.Observers[0].Node
	home, err := config.Load(n.cluster.ObserverHome(0))
	n.check(err)
	observer = &validator{network: n, number: len(n.validators), home: home, api: n.client.Connect(address)}
	observer.start()
	n.Cleanup(observer.stop)
	observer.awaitFinal()
	desk, err = client.New(client.Options{Genesis: n.cluster.Genesis, Nodes: []client.Node{address}})
	n.check(err)
	n.Cleanup(desk.Close)
	return observer, desk
}

// awaitFinal returns the first final height that the node reports.
func (v *validator) awaitFinal() uint64 {
	v.Helper()
	return v.await("caught up", func(status *v1.GetNetworkResponse) bool { return status.Final != nil }).Final.Height
}

func (n *network) settleAt(desk *client.Client, in *instruction.Instruction, signers ...instruction.Signer) *receipt.Receipt {
	n.Helper()
	ctx, stop := context.WithTimeout(n.Context(), patience)
	defer stop()
	answer, err := desk.Transfer(ctx, in, signers...)
	n.check(err)
	if answer.Outcome != instruction.Settled {
		n.Fatalf("%s: %v", in.Ref, answer.Outcome)
	}
	return answer.Receipt
}

func TestADeskNeedsOnlyItsObserver(t *testing.T) {
	n := startNetwork(t, 4)
	early := n.transfer("before the observer")
	_, desk := n.startObserver()
	settled := n.settleAt(desk, n.instruction("through the observer"))
	if statement, err := desk.Positions(t.Context(), n.member); err != nil || statement.Height < settled.Height || statement.Positions[0].Quantity != 998 {
		t.Errorf("positions: %+v, %v", statement, err)
	}
	if proof, err := desk.Authorisation(t.Context(), n.member, 1, "before the observer"); err != nil || proof.Receipt.BlockHash != early.BlockHash {
		t.Errorf("the signatures of a block that it caught up on: %v", err)
	}
	stranger := n.instruction("to a stranger")
	stranger.To.Member, stranger.Signatures = 99, nil
	if _, err := desk.Transfer(t.Context(), stranger, n.member); !errors.As(err, new(*client.UndecidedError)) {
		t.Errorf("a transfer to a stranger: %v", err)
	}
	impostor := client.Node{Address: strings.Repeat("ab", 32) + "@" + strings.Split(n.cluster.Observers[0].Node.Address, "@")[1]}
	if _, err := desk.Connect(impostor).Status(t.Context()); err == nil {
		t.Error("the client talks to an observer with another key than it was given")
	}
	for _, v := range n.validators {
		v.stop()
		n.settleAt(desk, n.instruction("without "+v.home.Listen.API))
		v.start()
		v.awaitVoting(0)
	}
}

func TestAnObserverWithAnOldOrEmptyDiskCatchesUpBeforeItAnswers(t *testing.T) {
	n := startNetwork(t, 1)
	observer, desk := n.startObserver()
	backup := t.TempDir()
	observer.stop()
	n.check(os.CopyFS(backup, os.DirFS(observer.home.Paths.Data)))
	observer.start()
	n.settleAt(desk, n.instruction("first"))
	for _, disk := range []string{backup, t.TempDir()} {
		reported := observer.awaitFinal()
		observer.stop()
		n.check(errors.Join(os.RemoveAll(observer.home.Paths.Data), os.CopyFS(observer.home.Paths.Data, os.DirFS(disk))))
		observer.start()
		if first := observer.awaitFinal(); first < reported {
			t.Errorf("it reports height %d after %d", first, reported)
		}
	}
}

// An oldFeed changes what a relay sends to observers, while it is cut. A liar sends no block, and says that the chain
// has none. The line to any other relay is down.
type oldFeed struct {
	feedBreaker
	lies bool
}

func (f oldFeed) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	if !f.lies {
		return f.feedBreaker.WrapStreamingHandler(next)
	}
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		if stream.Spec().Procedure != tidewaterv1connect.FeedServiceFollowProcedure || !f.cut.Load() {
			return next(ctx, stream)
		}
		var request v1.FollowRequest
		if err := stream.Receive(&request); err != nil {
			return err
		}
		err := stream.Send(&v1.FollowResponse{FinalHeight: request.FromHeight - 1})
		<-ctx.Done()
		return err
	}
}

// The old disk lacks the key that signed the payment. One relay of four lies.
func TestAnObserverWithAnOldDiskRejectsNothingThatHasSettled(t *testing.T) {
	n, cut := startNetwork(t, 4), new(atomic.Bool)
	for _, v := range n.validators {
		v.stop()
		v.rewire = func(wiring *node.Wiring) {
			wiring.Interceptors = []connect.Interceptor{oldFeed{feedBreaker{cut: cut}, v.number == 3}}
		}
		v.start()
		v.awaitVoting(0)
	}
	observer, desk := n.startObserver()
	next, expiry := config.ObserverKey{Network: config.NewSeed()}, time.Now().Add(time.Hour)
	observer.stop()
	n.settleAt(n.client, &instruction.Instruction{Kind: instruction.ReplaceKey, By: 1, Ref: "replace", Expiry: expiry.UnixMilli(), Key: instruction.Key(next.Public())}, n.member)
	n.member = instruction.Signer{Member: 1, KeyVersion: 1, Secret: next.Network.Ed25519()}
	payment := n.instruction("payment")
	n.settleAt(n.client, payment)
	key, _, err := config.ReadObserver(observer.home.Paths, desk.ChainID())
	n.check(errors.Join(err, config.WritePermit(observer.home.Paths.Permit, must.Get(access.NewPermit(desk.ChainID(), n.member, key.Public(), expiry)))))

	cut.Store(true)
	observer.start()
	status := observer.await("serving", func(status *v1.GetNetworkResponse) bool {
		return status.Condition != v1.Condition_CONDITION_CATCHING_UP
	})
	if status.Final != nil {
		t.Fatalf("it should be unsure of its ledger: %v", status)
	}
	if response, err := observer.api.Service().Submit(t.Context(), &v1.SubmitRequest{Instructions: [][]byte{payment.Encode()}}); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("a retry is answered with %v, %v", response, err)
	}
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Second)
	defer stop()
	if _, err := desk.Transfer(ctx, payment); errors.As(err, new(*client.UndecidedError)) {
		t.Errorf("a retry is answered with %q", err)
	}
}

func TestAnObserversArchiveIsRepaired(t *testing.T) {
	n := startNetwork(t, 1)
	observer, desk := n.startObserver()
	before := n.settleAt(desk, n.instruction("before"))
	observer.await("past some checkpoints", func(status *v1.GetNetworkResponse) bool { return status.Final.GetHeight() > before.Height+12 })
	observer.stop()
	path := filepath.Join(observer.home.Paths.Data, "chain", "0000000000000001")
	data, err := os.ReadFile(path)
	n.check(err)
	n.check(os.WriteFile(path, bytes.ReplaceAll(data, []byte("before"), []byte("bdfore")), 0o600))
	observer.start()
	observer.await("whole", func(status *v1.GetNetworkResponse) bool {
		repaired, _ := os.ReadDir(filepath.Join(observer.home.Paths.Data, "repaired"))
		return len(repaired) > 0 && status.Final != nil && status.Condition == v1.Condition_CONDITION_HEALTHY
	})
	if proof, err := desk.Authorisation(t.Context(), n.member, 1, "before"); err != nil || proof.Receipt.BlockHash != before.BlockHash {
		t.Errorf("the damaged block's signatures: %v", err)
	}
}

func TestAnObserversArchiveFetchesTheFilesThatItLacks(t *testing.T) {
	n := startNetwork(t, 1)
	observer, _ := n.startObserver()
	observer.await("past some checkpoints", func(*v1.GetNetworkResponse) bool {
		saved, _ := os.ReadDir(filepath.Join(observer.home.Paths.Data, "checkpoints"))
		return len(saved) > 2
	})
	observer.stop()
	books := filepath.Join(observer.home.Paths.Data, "books", "0000000000000000")
	n.check(os.Remove(books))
	observer.start()
	observer.await("healthy", func(status *v1.GetNetworkResponse) bool { return status.Condition == v1.Condition_CONDITION_HEALTHY })
	_, err := os.Stat(books)
	n.check(err)
}

func TestAnObserverIsAdmittedOnlyByItsMembersCurrentKey(t *testing.T) {
	n := startNetwork(t, 1)
	observer, desk := n.startObserver()
	awaitRefusal := func(why string) {
		observer.await("refused because "+why, func(status *v1.GetNetworkResponse) bool {
			return status.Condition == v1.Condition_CONDITION_CATCHING_UP && status.Final == nil && strings.Contains(status.Reason, why)
		})
	}
	next, expiry := config.ObserverKey{Network: config.NewSeed()}, time.Now().Add(time.Hour)
	replacement := &instruction.Instruction{Kind: instruction.ReplaceKey, By: 1, Ref: "replace", Expiry: expiry.UnixMilli(), Key: instruction.Key(next.Public())}
	n.settleAt(desk, replacement, n.member) // The receipt is of the last block that the old permit gets.
	awaitRefusal("has replaced the key")

	n.member = instruction.Signer{Member: 1, KeyVersion: 1, Secret: next.Network.Ed25519()}
	key, _, err := config.ReadObserver(observer.home.Paths, desk.ChainID())
	other, otherErr := config.ReadMemberKey(n.cluster.MemberKeyPath(2))
	n.check(errors.Join(err, otherErr))
	for _, signer := range []instruction.Signer{n.member, {Member: 2, Secret: other.Signing.Ed25519()}} {
		n.check(config.WritePermit(observer.home.Paths.Permit, must.Get(access.NewPermit(desk.ChainID(), signer, key.Public(), expiry))))
		n.settleAt(desk, n.instruction(fmt.Sprint("under the permit of ", signer.Member)))
	}
	observer.stop() // Its open stream is still under the permit before.
	observer.start()
	n.settleAt(desk, &instruction.Instruction{Kind: instruction.Suspend, By: 1, Ref: "suspend", Expiry: expiry.UnixMilli(), Subject: 2}, n.member)
	awaitRefusal("is suspended")
}

// It can't know what it has missed, so it must not go on showing the member as it was.
func TestAnObserverThatMissedTheEndOfItsPermitAnswersNoDesk(t *testing.T) {
	n := startNetwork(t, 1)
	observer, desk := n.startObserver()
	cut := n.cutOffFromRelays(observer)
	other, err := config.ReadMemberKey(n.cluster.MemberKeyPath(2))
	n.check(err)
	key, _, err := config.ReadObserver(observer.home.Paths, desk.ChainID())
	n.check(err)
	expiry := time.Now().Add(time.Hour)
	permit := must.Get(access.NewPermit(desk.ChainID(), instruction.Signer{Member: 2, Secret: other.Signing.Ed25519()}, key.Public(), expiry))
	n.check(config.WritePermit(observer.home.Paths.Permit, permit))
	observer.start()
	observer.awaitFinal()

	cut.Store(true)
	observer.awaitStalled()
	suspension := n.settleAt(n.client, &instruction.Instruction{Kind: instruction.Suspend, By: 1, Ref: "suspend", Expiry: expiry.UnixMilli(), Subject: 2}, n.member)
	cut.Store(false)
	observer.await("silent", func(status *v1.GetNetworkResponse) bool {
		return status.Final == nil && strings.Contains(status.Reason, "is suspended")
	})

	n.settleAt(n.client, &instruction.Instruction{Kind: instruction.Reinstate, By: 1, Ref: "reinstate", Expiry: expiry.UnixMilli(), Subject: 2}, n.member)
	observer.await("back", func(status *v1.GetNetworkResponse) bool { return status.Final.GetHeight() > suspension.Height })
}

func TestAnObserverWithNoStreamOpenStillGivesTheReceiptThatEndsItsPermit(t *testing.T) {
	n := startNetwork(t, 1)
	observer, desk := n.startObserver()
	cut := n.cutOffFromRelays(observer)
	observer.start()
	observer.awaitFinal()
	cut.Store(true)
	observer.awaitStalled()

	next := config.ObserverKey{Network: config.NewSeed()}
	replacement := &instruction.Instruction{Kind: instruction.ReplaceKey, By: 1, Ref: "replace", Expiry: time.Now().Add(time.Hour).UnixMilli(), Key: instruction.Key(next.Public())}
	replacement.Sign(desk.ChainID(), n.member.At(time.Now())) // Without the time, the client would withhold it from a stalled node.
	// Only the observer passes the replacement on, so its desk is waiting before the permit ends. A later one is refused.
	go func() {
		defer cut.Store(false)
		successor := instruction.Signer{Member: 1, KeyVersion: n.member.KeyVersion + 1, Secret: next.Network.Ed25519()}
		for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			if _, err := n.client.Positions(t.Context(), successor); err == nil {
				return
			}
		}
	}()
	n.settleAt(desk, replacement)
}

// cutOffFromRelays stops an observer and the only validator, and starts that again with a switch that breaks every feed.
func (n *network) cutOffFromRelays(observer *validator) (cut *atomic.Bool) {
	cut = new(atomic.Bool)
	observer.stop()
	relay := n.validators[0]
	relay.stop()
	relay.rewire = func(wiring *node.Wiring) { wiring.Interceptors = []connect.Interceptor{feedBreaker{cut: cut}} }
	relay.start()
	return cut
}

type feedBreaker struct {
	connect.UnaryInterceptorFunc
	cut *atomic.Bool
}

func (feedBreaker) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc { return next }

func (b feedBreaker) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		if stream.Spec().Procedure == tidewaterv1connect.FeedServiceFollowProcedure {
			stream = breakableStream{stream, b.cut}
		}
		return next(ctx, stream)
	}
}

type breakableStream struct {
	connect.StreamingHandlerConn
	cut *atomic.Bool
}

func (s breakableStream) Send(message any) error {
	if s.cut.Load() {
		return errors.New("the line is down")
	}
	return s.StreamingHandlerConn.Send(message)
}
