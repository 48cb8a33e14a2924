package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// In each of these worlds, member 1 has sent two transfers that are on hold. The relay 3 is then cut off, and has
// that past for ever. After that "held" is released and settles, "kept" stays open, and "zlate" settles.

type pastWorld struct {
	*apitest.Chain
	held, kept *instruction.Instruction
}

// largeTable has so many relays that the client's pool holds less honest stake than the relay 3, which has 30%.
const largeTable = 41

func startPastWorld(t *testing.T, relays int, refsKept uint32, lead time.Duration) pastWorld {
	w := pastWorld{Chain: startChainWithArchives(t, relays, 1, keeping(refsKept), func(file *genesis.File) {
		if file.Parameters.BlockInterval = 500; relays == largeTable {
			file.Validators[3].Stake *= 17
		}
	})}
	w.Lead = lead
	onHold := func(ref string) *instruction.Instruction {
		in := w.Transfer(ref, 1)
		in.Schedule.Hold = true
		return signedBy(w.Chain, in, payer)
	}
	w.held, w.kept = onHold("held"), onHold("kept")
	settleDirectly(w.Chain, w.held, w.kept)
	w.Nodes[3].Fail(apitest.CutOff)
	release(w.Chain)
	settleDirectly(w.Chain, w.Transfer("zlate", 1))
	time.Sleep(5 * time.Second)
	w.Run(250 * time.Millisecond)
	return w
}

func outcomeOf(r *receipt.Receipt, err error) (string, error) {
	if used, is := errors.AsType[*RefUsedError](err); is {
		r, err = used.First, nil
	}
	if r == nil {
		return "no receipt", err
	}
	return r.Outcome.String(), err
}

// A presentRead gives a word for what it has read. via is the relay to which it sends first.
type presentRead struct {
	name, want string
	read       func(ctx context.Context, c *Client, via int) (string, error)
}

func (w pastWorld) reads() (all []presentRead) {
	add := func(name, want string, read func(context.Context, *Client, int) (string, error)) {
		all = append(all, presentRead{name, want, read})
	}
	repeat := func(in instruction.Instruction, signers ...instruction.Signer) func(context.Context, *Client, int) (string, error) {
		return func(ctx context.Context, c *Client, via int) (string, error) {
			submit := func(ctx context.Context, in *instruction.Instruction, done func(*receipt.Receipt, error), options ...SubmitOption) error {
				return c.SubmitForFirst(ctx, in, done, append(options, Via(via))...)
			}
			return outcomeOf(wait(ctx, &in, signers, submit))
		}
	}
	for want, in := range map[string]*instruction.Instruction{"settled": w.held, "on hold": w.kept} {
		other := *in
		other.Quantity++
		add("a repeat of "+in.Ref, want, repeat(*in, payer))
		add("a repeat without a key of "+in.Ref, want, repeat(*in))
		add("other terms for "+in.Ref, want, repeat(other, payer))
		add("a counterparty's NewestReceipt of "+in.Ref, want, func(ctx context.Context, c *Client, _ int) (string, error) {
			past, err := c.Connect(nodesOf(w.Chain)[3]).lookUp(ctx, payer, in.Ref, 0)
			if err != nil {
				return "", err
			}
			return outcomeOf(c.NewestReceipt(ctx, ledgertest.Signer(2, 0), past.Receipt))
		})
		add("Void of "+in.Ref, want, func(ctx context.Context, c *Client, _ int) (string, error) {
			return outcomeOf(c.Void(ctx, payer, in.Ref))
		})
	}
	for ref, want := range map[string]string{"held": "settled", "kept": "on hold", "zlate": "settled"} {
		add("Status of "+ref, want, func(ctx context.Context, c *Client, _ int) (string, error) {
			status, err := c.Status(ctx, payer, ref)
			return outcomeOf(status.Receipt, err)
		})
		add("LookUp of "+ref, want, func(ctx context.Context, c *Client, _ int) (string, error) {
			use, err := c.LookUp(ctx, payer, ref)
			return outcomeOf(use.Receipt, err)
		})
		add("Used of "+ref, "true", func(ctx context.Context, c *Client, _ int) (string, error) {
			used, err := c.Used(ctx, payer, []string{ref})
			return fmt.Sprint(used[ref]), err
		})
	}
	add("Await", "settled", func(ctx context.Context, c *Client, _ int) (string, error) {
		ending, err := c.Await(ctx, payer, "zlate")
		return outcomeOf(ending.AsReceipt(), err)
	})
	add("FirstUse", "true", func(ctx context.Context, c *Client, _ int) (string, error) {
		height, err := c.FirstUse(ctx, payer, "zlate")
		return fmt.Sprint(height > 0), err
	})
	add("Feed", "true", func(ctx context.Context, c *Client, _ int) (string, error) {
		hasLate := false
		err := c.Feed(ctx, payer, FeedRequest{}, func(page *receipt.FeedPage) error {
			for _, o := range page.Outcomes {
				hasLate = hasLate || o.Instruction.Ref == "zlate"
			}
			return nil
		})
		return fmt.Sprint(hasLate), err
	})
	return all
}

// late is an honest relay that is slow to show its blocks, so that a new client can't tell that another is behind.
var late = lie{response: func(response *v1.SettleResponse) {
	if response.GetFinal() != nil {
		time.Sleep(20 * time.Millisecond)
	}
}}

// pastAsPresent is for the relay that is cut off. It gives what it has as of any height, and says of the rest that it is pending.
var pastAsPresent = lie{any: func(response proto.Message) {
	switch response := response.(type) {
	case *v1.SettleResponse:
		if said := response.GetAcknowledgement(); said != nil {
			said.FinalHeight, said.ClockMs = 1<<40, 1
		}
	case *v1.SubmitResponse:
		response.FinalHeight = 1 << 40
	case *v1.GetStatusResponse:
		response.FinalHeight = 1 << 40
		for _, status := range response.Statuses {
			if status.Stage == v1.Stage_STAGE_UNKNOWN {
				status.Stage = v1.Stage_STAGE_PENDING
			}
		}
	}
}}

var fastClock = lie{response: func(response *v1.SettleResponse) {
	if said := response.GetAcknowledgement(); said != nil {
		said.ClockMs += time.Hour.Milliseconds()
	}
}}

func TestALiarACutOrASlowClockLeavesEachReadTheSameOrMakesItFail(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	honest := func(t *testing.T, w pastWorld) []Node {
		return []Node{startLiar(t, w.Chain, 0, late), startLiar(t, w.Chain, 1, late), startLiar(t, w.Chain, 2, late)}
	}
	forgetful := func(t *testing.T, w pastWorld) []Node {
		return []Node{startPruned(t, w.Chain, 0, nil), startPruned(t, w.Chain, 1, noFeed)}
	}
	withLast := func(others func(*testing.T, pastWorld) []Node, l lie) func(*testing.T, pastWorld) []Node {
		return func(t *testing.T, w pastWorld) []Node { return append(others(t, w), startLiar(t, w.Chain, 3, l)) }
	}
	onlyCutOff := func(_ *testing.T, w pastWorld) []Node { return []Node{own(nodesOf(w.Chain)[3])} }
	inLargeTable := func(t *testing.T, w pastWorld) []Node {
		nodes := nodesOf(w.Chain)
		nodes[3] = startLiar(t, w.Chain, 3, fastClock)
		return nodes
	}
	const all, slow = 1 << 20, 2 * time.Minute
	for name, test := range map[string]struct {
		relays   int
		refsKept uint32
		lead     time.Duration
		nodes    func(*testing.T, pastWorld) []Node
		mayFail  bool
	}{
		"a relay is cut off":             {4, all, 0, withLast(honest, lie{}), false},
		"a relay lies":                   {4, all, 0, withLast(honest, pastAsPresent), false},
		"a relay lies of its clock":      {4, all, 0, withLast(honest, fastClock), false},
		"a relay lies of forgotten refs": {4, 0, 0, withLast(forgetful, pastAsPresent), false},
		"a large table has a fast clock": {largeTable, all, 0, inLargeTable, false},
		"the desk's own is cut off":      {4, all, 0, onlyCutOff, true},
		"the desk's clock is slow":       {4, all, slow, withLast(honest, pastAsPresent), false},
		"that, and its own is cut off":   {4, all, slow, onlyCutOff, true},
	} {
		t.Run(name, bubble.Test(func(t *testing.T) {
			w := startPastWorld(t, test.relays, test.refsKept, test.lead)
			nodes := test.nodes(t, w)
			for via := range min(len(nodes), 4) {
				c, reads := startClient(t, Options{Genesis: w.Genesis, Nodes: nodes}), w.reads()
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				// This comes first and alone, since it asks nobody until it has a fresh block. The others would call witnesses for it.
				if _, err := c.Positions(ctx, payer); err != nil && !test.mayFail {
					t.Errorf("Positions: %v", err)
				}
				done := make(chan struct{})
				for _, r := range reads {
					go func() {
						defer func() { done <- struct{}{} }()
						// With neither a key nor a relay that has the ref, nothing can be learned of it.
						mayFail := test.mayFail || test.refsKept == 0 && r.name == "a repeat without a key of held"
						if got, err := r.read(ctx, c, via); err == nil && got != r.want || err != nil && !mayFail {
							t.Errorf("%s, first at %d: %q, %v", r.name, via, got, err)
						}
					}()
				}
				for range reads {
					<-done
				}
				cancel()
				c.Close()
			}
		}))
	}
}

func TestARepeatWaitsOutAStallLikeAFirstSubmission(t *testing.T) {
	t.Parallel()
	t.Run("of a minute", bubble.Test(func(t *testing.T) {
		w := startChainWithArchives(t, 4, 1)
		in := w.Transfer("kept", 1)
		in.Schedule.Hold = true
		in = signedBy(w, in, payer)
		settleDirectly(w, in)
		time.Sleep(5 * time.Second)
		other := *in
		other.Quantity++
		c := startClient(t, Options{Genesis: w.Genesis, Nodes: nodesOf(w)})
		var calls sync.WaitGroup
		for name, call := range map[string]func() (*receipt.Receipt, error){
			"a repeat": func() (*receipt.Receipt, error) {
				return wait(t.Context(), in, []instruction.Signer{payer}, c.SubmitForFirst)
			},
			"a repeat without a key": func() (*receipt.Receipt, error) { return wait(t.Context(), in, nil, c.SubmitForFirst) },
			"other terms": func() (*receipt.Receipt, error) {
				return wait(t.Context(), &other, []instruction.Signer{payer}, c.SubmitForFirst)
			},
		} {
			calls.Go(func() {
				if got, err := outcomeOf(call()); err != nil || got != "on hold" {
					t.Errorf("%s: %q, %v", name, got, err)
				}
			})
		}
		time.Sleep(time.Minute)
		w.Run(250 * time.Millisecond)
		calls.Wait()
	}))
}
