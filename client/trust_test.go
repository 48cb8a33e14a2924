package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

var payer = ledgertest.Signer(1, 0)

// startForgetful starts four nodes, of which so many are archives, and has the relays forget that "old" has settled.
func startForgetful(t *testing.T, archives int) (*apitest.Chain, *instruction.Instruction) {
	chain := apitest.StartWithArchives(t, 4, archives, func(file *genesis.File) {
		file.Parameters.BlockInterval, file.Parameters.RefsKept = 100, 0
	})
	old := chain.Transfer("old", 5)
	old.Stamp, old.Signatures = time.Now().UnixMilli(), nil
	old.Sign(chain.ID, payer)
	chain.Offer(old.Encode())
	chain.Step()
	chain.Run(50 * time.Millisecond)
	eventually(t, "it is forgotten", func() bool {
		return !slices.ContainsFunc(chain.Nodes, func(node *apitest.Node) bool {
			_, found := node.Ledger().Recall(old)
			return !found
		})
	})
	return chain, old
}

func own(node Node) Node {
	node.Own = true
	return node
}

var claimsToRememberAll = lie{status: func(status *v1.InstructionStatus) { status.Unused.SinceMs = 0 }}

func TestOneRelayCannotPassOffASettledRefAsNew(t *testing.T) {
	t.Parallel()
	chain, _ := startForgetful(t, 1)
	nodes, liar := nodesOf(chain), startLiar(t, chain, 3, claimsToRememberAll)
	slowArchive := startLiar(t, chain, 0, lie{status: func(*v1.InstructionStatus) { time.Sleep(2 * queryStagger) }})
	for name, test := range map[string]struct {
		nodes             []Node
		oldUsed, newIsNew bool
		failure           error
	}{
		"alone":                     {nodes: []Node{liar}, failure: ErrUnconfirmed},
		"among relays":              {nodes: []Node{nodes[1], nodes[2], liar}},
		"beside a slow archive":     {nodes: []Node{slowArchive, nodes[1], nodes[2], liar}, oldUsed: true},
		"beside the desk's archive": {nodes: []Node{own(slowArchive), nodes[1], nodes[2]}, oldUsed: true, newIsNew: true},
	} {
		c := warmClient(t, chain, test.nodes)
		uses, err := c.Uses(testContext(t), payer, []string{"old", "new"}, time.Time{})
		if !errors.Is(err, test.failure) || uses["old"].Known() != test.oldUsed || (uses["old"].By != nil) != test.oldUsed || uses["new"].Known() != test.newIsNew {
			t.Errorf("%s: %+v, %v", name, uses, err)
		}
	}
}

func TestALiarCannotMakeANewRefsStampTooEarlyOrTooLate(t *testing.T) {
	t.Parallel()
	chain := startPaid(t, 4)
	honest := must.Get(warmClient(t, chain, nodesOf(chain)).Uses(testContext(t), payer, []string{"new"}, time.Time{}))["new"]
	for _, until := range []int64{1, 1 << 50} {
		liar := startLiar(t, chain, 3, lie{status: func(status *v1.InstructionStatus) { status.Unused.UntilMs = until }})
		c := warmClient(t, chain, append(nodesOf(chain)[:2], liar))
		must.Get(c.Final(testContext(t)))
		makeLastResort(c, nodesOf(chain)[0])
		if use := must.Get(c.Uses(testContext(t), payer, []string{"new"}, time.Time{}))["new"]; !use.NewUntil.Equal(honest.NewUntil) {
			t.Errorf("told %d, it is new until %v, not %v", until, use.NewUntil, honest.NewUntil)
		}
	}
}

func TestAForgottenRefIsNeverCalledUnknown(t *testing.T) {
	t.Parallel()
	chain, _ := startForgetful(t, 1)
	nodes := nodesOf(chain)
	relays := warmClient(t, chain, []Node{nodes[1], nodes[2], startLiar(t, chain, 3, claimsToRememberAll)})
	if status, err := relays.Status(testContext(t), payer, "old"); !errors.Is(err, ErrForgotten) {
		t.Errorf("relays say %+v, %v", status, err)
	}
	archive := warmClient(t, chain, []Node{own(nodes[0]), nodes[1], nodes[2]})
	for ref, want := range map[string]v1.Stage{"old": v1.Stage_STAGE_FINAL, "new": v1.Stage_STAGE_UNKNOWN} {
		if status, err := archive.Status(testContext(t), payer, ref); err != nil || status.Stage != want {
			t.Errorf("the archive says of %q: %+v, %v", ref, status, err)
		}
	}
}

func TestACopyThatExpiredIsNotTheEndingOfItsRef(t *testing.T) {
	t.Parallel()
	chain := apitest.Start(t, 1)
	chain.Run(testInterval)
	honest, late := warmClient(t, chain, nodesOf(chain)), chain.Transfer("mine", 5)
	late.Expiry, late.Signatures = 1, nil
	expired := must.Get(honest.Transfer(testContext(t), late, payer))
	must.Get(honest.Transfer(testContext(t), chain.Transfer("mine", 5)))
	c := warmClient(t, chain, []Node{startLiar(t, chain, 0, lie{status: func(status *v1.InstructionStatus) { status.Receipt = expired.Compact() }})})
	if status, err := c.Status(testContext(t), payer, "mine"); !errors.Is(err, ErrForged) {
		t.Errorf("got %+v, %v", status, err)
	}
}

func sayingOfAll(change func(*v1.Acknowledgement)) lie {
	return lie{request: falseRejections.request, response: func(response *v1.SettleResponse) {
		if acknowledgement := response.GetAcknowledgement(); acknowledgement != nil {
			change(acknowledgement)
		}
	}}
}

// A desk that is told so sends the payment again, with a new signing time.
func TestOneRelayCannotSayThatASettledPaymentNeverWas(t *testing.T) {
	t.Parallel()
	chain, old := startForgetful(t, 0)
	liar := startLiar(t, chain, 3, sayingOfAll(func(a *v1.Acknowledgement) {
		a.Rejections = map[uint32]*v1.FieldError{0: {Field: "stamp", Problem: "is too old, and this archive shows that it never was"}}
	}))
	for want, nodes := range map[error][]Node{ErrUnconfirmed: {liar}, ErrTooOld: append(nodesOf(chain)[:2], liar)} {
		if _, err := warmClient(t, chain, nodes).Transfer(testContext(t), old); !errors.Is(err, want) || errors.As(err, new(*RejectedError)) {
			t.Errorf("of %d nodes: %v", len(nodes), err)
		}
	}
}

func TestALiarCannotChooseTheReasonOfATrueRejection(t *testing.T) {
	t.Parallel()
	chain := apitest.Start(t, 4)
	chain.Run(testInterval)
	nodes := append(nodesOf(chain)[:2], startLiar(t, chain, 3, falseRejections))
	for _, last := range nodes {
		c, in := warmClient(t, chain, nodes), chain.Transfer("bad", 1)
		makeLastResort(c, last)
		in.To.Member, in.Signatures = 999, nil
		if _, err := c.Transfer(testContext(t), in, payer); !errors.As(err, new(*RejectedError)) || !strings.HasPrefix(err.Error(), "rejected: to") {
			t.Errorf("got %v", err)
		}
	}
}

// startSilent starts a relay that settles as usual, and says nothing more of one kind until the test ends.
func startSilent[Response proto.Message](t *testing.T, chain *apitest.Chain, validator int) Node {
	return startLiar(t, chain, validator, lie{any: func(response proto.Message) {
		if _, is := response.(Response); is {
			<-t.Context().Done()
		}
	}})
}

// clientThatPrefers turns to the liar, which is the last of four, before the others.
func clientThatPrefers(t *testing.T, chain *apitest.Chain, liar Node) *Client {
	honest := nodesOf(chain)[:3]
	c := warmClient(t, chain, append(honest, liar))
	for _, node := range honest {
		makeLastResort(c, node)
	}
	return c
}

func TestASilentRelayDoesNotStallTheHistory(t *testing.T) {
	t.Parallel()
	chain := startPaid(t, 4)
	c := clientThatPrefers(t, chain, startSilent[*v1.WatchOutcomesResponse](t, chain, 3))
	if refs := history(t, c, Cursor{Height: 1}, 1); !slices.Equal(refs, []string{"first", "second"}) {
		t.Errorf("got %q", refs)
	}
}

func TestASilentRelayHoldsUpNoOtherThatHasTheStatement(t *testing.T) {
	t.Parallel()
	chain := apitest.Start(t, 4, shortCheckpoints)
	for range 12 {
		chain.Step()
	}
	c := clientThatPrefers(t, chain, startSilent[*v1.GetStatementResponse](t, chain, 3))
	ctx, cancel := context.WithTimeout(t.Context(), listingTimeout) // So giving up on the silent one would be too late.
	defer cancel()
	if _, err := c.Statement(ctx, payer, 1); err != nil {
		t.Error(err)
	}
}

func TestTheHistoryOfAPrunedBlockEndsInAnErrorOnlyIfThatIsCredible(t *testing.T) {
	t.Parallel()
	chain := startPaid(t, 4)
	pruned := lie{page: func(*v1.WatchOutcomesResponse) error {
		return connect.NewError(connect.CodeNotFound, errors.New("pruned"))
	}}
	first, second := startLiar(t, chain, 2, pruned), startLiar(t, chain, 3, pruned)
	for want, nodes := range map[error][]Node{ErrUnconfirmed: {first}, ErrPruned: {first, second}, nil: {first, second, own(nodesOf(chain)[0])}} {
		err := warmClient(t, chain, nodes).History(testContext(t), payer, Cursor{Height: 1}, 1, func(*receipt.Receipt, Cursor) error { return nil })
		if !errors.Is(err, want) {
			t.Errorf("of %d nodes: %v", len(nodes), err)
		}
	}
}

func TestWitnessesAreCalledWhenThePoolHoldsTooLittleStake(t *testing.T) {
	t.Parallel()
	chain := startPaid(t, 3*poolSize+4)
	c, unknownMember := warmClient(t, chain, nodesOf(chain)), chain.Transfer("bad", 1)
	links := func() int {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.witnessesNeededAt = time.Time{}
		return len(c.links)
	}
	if uses, err := c.Uses(testContext(t), payer, []string{"new"}, time.Time{}); err != nil || !uses["new"].Known() {
		t.Errorf("got %+v, %v", uses, err)
	}
	eventually(t, "the witnesses are let go", func() bool { return links() == poolSize })
	unknownMember.To.Member, unknownMember.Signatures = 999, nil
	_, err := c.Transfer(testContext(t), unknownMember, payer)
	if rejection, rejected := errors.AsType[*RejectedError](err); !rejected || 3*rejection.Nodes < len(chain.Nodes) {
		t.Errorf("got %#v", err)
	}
}

func TestWitnessesJoinThePoolWhenItFails(t *testing.T) {
	t.Parallel()
	chain := apitest.Start(t, poolSize+4, allRelays)
	c := warmClient(t, chain, nodesOf(chain))
	pool := c.workingRelays()
	c.mutex.Lock()
	c.callWitnesses(time.Now())
	c.witnessesNeededAt = time.Now().Add(time.Hour)
	c.mutex.Unlock()
	for _, relay := range pool {
		chain.Nodes[relay].Fail(apitest.Censoring)
	}
	chain.Run(testInterval)
	submitMany(t, c, chain, "", 1)()
}

// For a while the client hears only from one relay of four, which is behind.
func TestTheFinalBlockIsNotWhereOneRelayPutsIt(t *testing.T) {
	chain := apitest.Start(t, 4)
	for step := range 6 {
		if chain.Step(); step == 2 {
			chain.Nodes[1].Fail(apitest.CutOff)
		}
	}
	var nodes []Node
	for i, node := range chain.Nodes {
		if nodes = append(nodes, Node{Address: node.Address, Name: chain.Genesis.Validators[i].Name}); i != 1 {
			node.Fail(apitest.Paused)
		}
	}
	c := must.Get(New(Options{Genesis: chain.Genesis, Nodes: nodes, OnlyNodes: true}))
	defer c.Close()
	must.Get(c.awaitFinal(testContext(t), 1))
	soon, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if block, err := c.Final(soon); err == nil {
		t.Errorf("one relay has put it at height %d", block.Height)
	}
	for _, i := range []int{0, 2, 3} {
		chain.Nodes[i].Fail(apitest.None)
	}
	// The stale relay and one other are credible together, and that other is not behind.
	if block := must.Get(c.Final(testContext(t))); block.Height != 5 {
		t.Errorf("it is at height %d", block.Height)
	}
}

func TestOfTwoOwnNodesTheOneThatIsBehindIsNotBelievedForAnsweringFirst(t *testing.T) {
	chain := apitest.Start(t, 4)
	for step := range 6 {
		if chain.Step(); step == 2 {
			chain.Nodes[0].Fail(apitest.CutOff)
		}
	}
	chain.Nodes[1].Fail(apitest.Paused)
	nodes := nodesOf(chain)
	c := must.Get(New(Options{Genesis: chain.Genesis, Nodes: []Node{own(nodes[0]), own(nodes[1])}, OnlyNodes: true}))
	defer c.Close()
	must.Get(c.awaitFinal(testContext(t), 1))
	time.AfterFunc(100*time.Millisecond, func() { chain.Nodes[1].Fail(apitest.None) })
	if listed := must.Get(c.Positions(testContext(t), payer)); listed.Height != 5 {
		t.Errorf("the positions are as of height %d", listed.Height)
	}
}
