package api_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

var observerKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func permitOf(chainID chain.Hash, member, version uint64, life time.Duration) access.Permit {
	return must.Get(access.NewPermit(chainID, ledgertest.Signer(member, version), genesis.Key(observerKey[ed25519.SeedSize:]), time.Now().Add(life)))
}

// follow opens a feed at node 0, and returns it once it has sent its first message.
func follow(ctx context.Context, c *apitest.Chain, credential []byte) (*connect.ServerStreamForClient[v1.FollowResponse], error) {
	return callFeed(ctx, c, &v1.FollowRequest{Credential: credential})
}

func callFeed(ctx context.Context, c *apitest.Chain, request *v1.FollowRequest) (*connect.ServerStreamForClient[v1.FollowResponse], error) {
	transport := &http.Transport{TLSClientConfig: access.KeyTLS(func(key genesis.Key) error {
		if key != c.Genesis.Validators[0].NetworkKey {
			return errors.New("this is not node 0")
		}
		return nil
	})}
	service := tidewaterv1connect.NewFeedServiceClient(&http.Client{Transport: transport}, "https://"+c.Nodes[0].Address)
	stream, err := service.Follow(ctx, request)
	if err == nil && !stream.Receive() {
		err = stream.Err()
	}
	return stream, err
}

func TestTheOperatorsDecideWhetherARelayServesObservers(t *testing.T) {
	c := apitest.Start(t, 2, func(file *genesis.File) { file.Parameters.Observers = genesis.DefaultParameters().Observers })
	allow := func(observers bool) {
		upgrade := &epoch.Upgrade{Version: c.History.Latest().Version, Parameters: c.Parameters}
		upgrade.Parameters.Observers = observers
		for c.StartChange(c.Ordered(upgrade)); c.History.Latest().Parameters.Observers != observers; {
			c.Step()
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	credential := permitOf(c.ID, 1, 0, time.Hour).Credential(observerKey, 0)
	if _, err := follow(ctx, c, credential); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("by default: %v", err)
	}
	allow(true)
	stream := must.Get(follow(ctx, c, credential))
	for allow(false); stream.Receive(); {
	}
	if err := stream.Err(); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("an open stream, once observers are forbidden: %v", err)
	}
}

func TestAFeedNeedsAMembersPermitAndTheObserversKey(t *testing.T) {
	c := apitest.Start(t, 2)
	good, borrowed := permitOf(c.ID, 1, 0, time.Hour), permitOf(c.ID, 2, 0, time.Hour)
	borrowed.Member = 1
	for name, credential := range map[string][]byte{
		"none":              nil,
		"for another relay": good.Credential(observerKey, 1),
		"without the key":   good.Credential(ledgertest.Signer(2, 0).Secret.(ed25519.PrivateKey), 0),
		"of another member": borrowed.Credential(observerKey, 0),
		"of a stranger":     permitOf(c.ID, 999, 0, time.Hour).Credential(observerKey, 0),
		"of a key to come":  permitOf(c.ID, 1, 1, time.Hour).Credential(observerKey, 0),
		"for another chain": permitOf(chain.Hash{1}, 1, 0, time.Hour).Credential(observerKey, 0),
		"that has run out":  permitOf(c.ID, 1, 0, -time.Minute).Credential(observerKey, 0),
	} {
		if _, err := follow(t.Context(), c, credential); connect.CodeOf(err) != connect.CodeUnauthenticated {
			t.Errorf("a credential %s: %v", name, err)
		}
	}
	if _, err := follow(t.Context(), c, good.Credential(observerKey, 0)); err != nil {
		t.Error(err)
	}
}

// So an observer doesn't pay in turn with the strangers at its address.
func TestAnObserversPermitProvesItsMember(t *testing.T) {
	c := apitest.Start(t, 1)
	must.Get(follow(t.Context(), c, permitOf(c.ID, 2, 0, time.Hour).Credential(observerKey, 0)))
	if proved := c.Nodes[0].Server().Streaming(); !slices.Equal(proved, []uint64{2}) {
		t.Errorf("it has proved the members %v", proved)
	}
}

func TestAFalseProofOfAForkIsRefusedAndUsesUpOnlyItsMembersTry(t *testing.T) {
	c := apitest.Start(t, 4)
	seal := func(block byte) *chain.Certificate {
		return c.Certify(chain.Statement{Kind: chain.Seal, Height: 2, Block: chain.Hash{block}}, 0)
	}
	proof := (&chain.Fork{Lower: seal(1), Higher: seal(2)}).Append(nil)
	for _, try := range []struct {
		member uint64
		want   connect.Code
	}{{999, connect.CodeUnauthenticated}, {1, connect.CodeInvalidArgument}, {1, connect.CodeResourceExhausted}, {2, connect.CodeInvalidArgument}} {
		request := &v1.FollowRequest{Credential: permitOf(c.ID, try.member, 0, time.Hour).Credential(observerKey, 0), Fork: proof}
		if _, err := callFeed(t.Context(), c, request); connect.CodeOf(err) != try.want {
			t.Errorf("%+v: %v", try, err)
		}
	}
}

func TestOneMembersObserversHaveOnlyFourPlaces(t *testing.T) {
	c := apitest.Start(t, 1)
	for place := range 5 {
		_, err := follow(t.Context(), c, permitOf(c.ID, 1, 0, time.Hour).Credential(observerKey, 0))
		if (place < 4) != (err == nil) || err != nil && connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Errorf("stream %d: %v", place, err)
		}
	}
	if _, err := follow(t.Context(), c, permitOf(c.ID, 2, 0, time.Hour).Credential(observerKey, 0)); err != nil {
		t.Errorf("another member: %v", err)
	}
}

// A slow machine only makes this easier to pass. Each opening costs a thirty-second of a second's budget.
func TestOpeningFeedsOverAndOverIsPaidFor(t *testing.T) {
	t.Parallel()
	c, began := apitest.Start(t, 1), time.Now()
	for opened := 0; opened < 64; {
		ctx, hangUp := context.WithCancel(t.Context())
		if _, err := follow(ctx, c, permitOf(c.ID, 1, 0, time.Hour).Credential(observerKey, 0)); err == nil {
			opened++
		}
		hangUp()
	}
	if took := time.Since(began); took < 1500*time.Millisecond {
		t.Errorf("two seconds' budget was spent in %v", took)
	}
}

func TestAFeedSendsABlocksBatchesOnceAndBeforeItIsFinal(t *testing.T) {
	c := apitest.Start(t, 1)
	stream, err := follow(t.Context(), c, permitOf(c.ID, 1, 0, time.Hour).Credential(observerKey, 0))
	if err != nil {
		t.Fatal(err)
	}
	c.Offer(c.Transfer("early", 1).Encode())
	c.Step()
	if !stream.Receive() || len(stream.Msg().Batches) != 1 || stream.Msg().Block != nil {
		t.Fatalf("before the block is final: %v, %v", stream.Msg(), stream.Err())
	}
	c.Step()
	if !stream.Receive() || len(stream.Msg().Batches) != 0 || stream.Msg().Block == nil {
		t.Errorf("once it is: %v, %v", stream.Msg(), stream.Err())
	}
}

// The feed is stuck in sending an early block while the permit ends, and while more blocks follow.
func TestASlowReaderGetsNoBlockAfterTheOneThatEndedItsPermit(t *testing.T) {
	for signers, ending := range map[[2]uint64]instruction.Instruction{
		{2, 2}: {Kind: instruction.RevokeKey, By: 2, Key: ledgertest.Key(2, 1)},
		{0, 1}: {Kind: instruction.Suspend, Subject: 2},
	} {
		const last = 10
		c := apitest.Start(t, 1)
		stream := must.Get(follow(t.Context(), c, permitOf(c.ID, 2, 0, time.Hour).Credential(observerKey, 0)))
		c.Nodes[0].Fail(apitest.Paused)
		ending.Ref, ending.Expiry = "end", time.Now().Add(time.Hour).UnixMilli()
		for _, member := range signers {
			ending.Sign(c.ID, ledgertest.Signer(member, 0))
		}
		for height := 1; height <= 2*last; height++ {
			if height == last {
				c.Offer(ending.Encode())
			}
			c.Step()
		}
		c.Nodes[0].Fail(apitest.None)
		blocks := 0
		for stream.Receive() {
			if stream.Msg().Block != nil {
				blocks++
			}
		}
		if blocks != last || connect.CodeOf(stream.Err()) != connect.CodeUnauthenticated {
			t.Errorf("a %v in block %d: %d blocks were sent, and then: %v", ending.Kind, last, blocks, stream.Err())
		}
	}
}

func TestAPermitThatHasEndedGetsOnlyTheNewestBlocksUpToItsEnd(t *testing.T) {
	const last = 3
	c := apitest.Start(t, 1)
	ending := instruction.Instruction{Kind: instruction.RevokeKey, By: 2, Key: ledgertest.Key(2, 1), Ref: "end", Expiry: time.Now().Add(time.Hour).UnixMilli()}
	ending.Sign(c.ID, ledgertest.Signer(2, 0))
	ending.Sign(c.ID, ledgertest.Signer(2, 0))
	for height := 1; height <= last+180; height++ {
		if height == last {
			c.Offer(ending.Encode())
		}
		c.Step()
		want, known := map[int]int{last + 2: last, last + 180: 0}[height]
		if !known {
			continue
		}
		blocks := 0
		stream, _ := follow(t.Context(), c, permitOf(c.ID, 2, 0, time.Hour).Credential(observerKey, 0))
		for stream.Receive() {
			if stream.Msg().Block != nil {
				blocks++
			}
		}
		if blocks != want || connect.CodeOf(stream.Err()) != connect.CodeUnauthenticated {
			t.Errorf("at height %d, %d blocks were sent, and then: %v", height, blocks, stream.Err())
		}
	}
}
