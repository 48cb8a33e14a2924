package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// startStale starts four relays. Relay 3 lies. Relay 2 is honest, and has been cut off from the others. Relays 0 and 1
// are honest and up to date, but their answers to queries take a second to reach the desk.
func startStale(t *testing.T, falsely lie) (*apitest.Chain, *Client) {
	chain := startChain(t, 4)
	chain.Step()
	chain.Step()
	chain.Nodes[2].Fail(apitest.CutOff)
	delayed := lie{any: func(response proto.Message) {
		if _, settles := response.(*v1.SettleResponse); !settles {
			time.Sleep(time.Second)
		}
	}}
	c := warmClient(t, chain, []Node{startLiar(t, chain, 0, delayed), startLiar(t, chain, 1, delayed), nodesOf(chain)[2], startLiar(t, chain, 3, falsely)})
	chain.Run(testInterval)
	return chain, c
}

func TestASettledRefIsNotUnknownOnTheWordOfARelayThatIsCutOff(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain, c := startStale(t, lie{status: func(status *v1.InstructionStatus) {
			status.Stage, status.Receipt = v1.Stage_STAGE_UNKNOWN, nil
		}})
		must.Get(c.Transfer(testContext(t), chain.Transfer("payment", 1)))
		if status, err := c.Status(testContext(t), payer, "payment"); err != nil || status.Stage != v1.Stage_STAGE_FINAL {
			t.Errorf("the client has verified its receipt, and now says %v, %v", status.Stage, err)
		}
	})
}

func TestAMemberIsNotDeniedOnTheWordOfARelayThatIsCutOff(t *testing.T) {
	testkit.Slow(t)
	bubble.Run(t, func(t *testing.T) {
		_, c := startStale(t, lie{any: func(response proto.Message) {
			if admission, is := response.(*v1.GetAdmissionResponse); is {
				admission.Receipt = nil
			}
		}})
		admit := &instruction.Instruction{Kind: instruction.Admit, Ref: "admit", Expiry: 1 << 50, Subject: 5, Key: ledgertest.Key(5, 0), BIC: "ALDRGB2LXXX"}
		must.Get(c.Transfer(testContext(t), admit, ledgertest.Signer(0, 0), ledgertest.Signer(3, 0)))
		for range 3 { // Which relays are asked first depends on which have been slow.
			if _, err := c.AdmissionOfBIC(testContext(t), payer, "ALDRGB2LXXX"); err != nil {
				t.Fatalf("the client has verified the admission, and now says %q", err)
			}
		}
	})
}

// The desk's own node is cut off, and so is believed by itself. The other relay's stream brings no blocks.
func TestAReceiptFromAQueryOutdatesWhatIsOlder(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		chain.Nodes[1].Fail(apitest.CutOff)
		chain.Offer(chain.Transfer("payment", 1).Encode())
		chain.Step()
		chain.Step()
		c := warmClient(t, chain, []Node{own(nodesOf(chain)[1])})
		must.Get(c.Connect(nodesOf(chain)[0]).lookUp(testContext(t), payer, "payment", 0))
		if status, err := c.Status(AllowStale(testContext(t)), payer, "payment"); !errors.Is(err, ErrUnconfirmed) {
			t.Errorf("got %v, %v", status.Stage, err)
		}
	})
}

// The desk's own node is cut off, and has sent every block that any link has.
func TestAKeyIsNotRefusedOnTheWordOfANodeThatHasYetToHearOfIt(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startPaid(t, 4)
		chain.Nodes[1].Fail(apitest.CutOff)
		c := warmClient(t, chain, []Node{own(nodesOf(chain)[1])})
		admit := &instruction.Instruction{Kind: instruction.Admit, Ref: "admit", Expiry: 1 << 50, Subject: 5, Key: ledgertest.Key(5, 0), BIC: "ALDRGB2LXXX"}
		chain.Offer(signedBy(chain, admit, ledgertest.Signer(0, 0), ledgertest.Signer(3, 0)).Encode())
		chain.Step()
		chain.Step()
		newcomer := ledgertest.Signer(5, 0)
		if _, _, err := c.Connect(nodesOf(chain)[0]).admission(testContext(t), newcomer, &v1.GetAdmissionRequest{Member: 5}); err != nil {
			t.Fatal(err)
		}
		if _, err := c.Status(testContext(t), newcomer, "new"); isRefusal(err) || !errors.Is(err, ErrUnconfirmed) {
			t.Errorf("the client has verified the admission, and now says %v", err)
		}
		if _, err := c.Authorisation(testContext(t), newcomer, 5, "new"); isRefusal(err) {
			t.Errorf("of an authorisation it says %v", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), queryStagger) // It goes on asking.
		defer cancel()
		if _, err := c.Statement(ctx, newcomer, 1); isRefusal(err) {
			t.Errorf("of a statement it says %v", err)
		}
	})
}

// rejectAt has the only node in reach reject a submission's first item at a height, and returns the verdict.
func (c *Client) rejectAt(s *submission, height uint64) error {
	c.links = nil
	must.Get(c.onRejections(new(link), s, &v1.Acknowledgement{Rejections: map[uint32]*v1.FieldError{0: unknownKey}, FinalHeight: height}))
	return c.verdict(s, s.items[0], time.Now())
}

func startOffline(t *testing.T, final uint64) (*Client, *submission) {
	c := offlineClient()
	c.backlogged = true // so that nothing is sent
	c.signatures, c.final, c.newest = instruction.NewVerifier([32]byte{}, nil), final, new(receipt.Block)
	c.add(itemsOf(t.Context(), 0, 1), route{})
	return c, c.queue[0]
}

func TestNoRejectionIsBelievedFromBelowWhatTheClientHadVerified(t *testing.T) {
	c, s := startOffline(t, 31)
	if err := c.rejectAt(s, 30); err != nil {
		t.Errorf("from height 30: %v", err)
	}
	if err := c.rejectAt(s, 31); !errors.As(err, new(*UndecidedError)) {
		t.Errorf("from height 31: %v", err)
	}
}

func TestARelayThatWasBehindIsAskedAgain(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startPaid(t, 1)
		c, in := warmClient(t, chain, nodesOf(chain)), chain.Transfer("bad", 1)
		in.To.Member, in.Signatures = 999, nil
		chain.Nodes[0].Fail(apitest.Unsure)
		answer := make(chan error, 1)
		go func() {
			_, err := c.Transfer(testContext(t), in, payer)
			answer <- err
		}()
		eventually(t, "it is asked twice", func() bool { return chain.Nodes[0].Checked.Load() >= 2 || len(answer) > 0 })
		if len(answer) > 0 {
			t.Fatalf("a node that may have an old disk has said %q", <-answer)
		}
		chain.Nodes[0].Fail(apitest.None)
		if err := <-answer; !errors.As(err, new(*UndecidedError)) {
			t.Errorf("got %v", err)
		}
	})
}

func TestWhatHasHadAStepIsNeverCalledRejected(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 1)
		var rejecting atomic.Bool
		var rejections atomic.Int32
		c := warmClient(t, chain, []Node{startLiar(t, chain, 0, lie{response: func(response *v1.SettleResponse) {
			if acknowledgement := response.GetAcknowledgement(); rejecting.Load() && acknowledgement.GetSubmission() > 0 {
				acknowledgement.Rejections = map[uint32]*v1.FieldError{0: {Field: "signatures", Problem: "the key has been replaced"}}
				rejections.Add(1)
			} else if final := response.GetFinal(); rejecting.Load() && final != nil {
				final.Shared = nil
			}
		}})})
		chain.Run(testInterval)
		log := submitHeld(t, c, chain)
		rejecting.Store(true)
		c.mutex.Lock()
		c.awaitingSettlement[0].copies = nil
		c.mutex.Unlock()
		eventually(t, "it is rejected again and again", func() bool { return rejections.Load() >= 3 || len(log.all()) > 1 })
		rejecting.Store(false)
		release(chain)
		log.await(t, "step: on hold", "ending: settled")
	})
}

func TestAQueryIsRunAgainIfTheClientFindsMeanwhileThatItWasBehind(t *testing.T) {
	c, _ := startOffline(t, 2)
	floor := must.Get(withFloor(c, func(floor uint64) (uint64, error) {
		c.advance(&receipt.Block{Height: 31}, time.Now())
		return floor, nil
	}))
	if floor != 31 {
		t.Errorf("the answer may be from height %d", floor)
	}
}
