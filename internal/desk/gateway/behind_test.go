package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// An outage is a network of which the newest block that the gateway can find is old, until it next asks for receipts.
type outage struct {
	*network
	stale    *receipt.Block
	onReturn func()
}

func (n *outage) Final(ctx context.Context) (*receipt.Block, error) {
	if n.stale != nil {
		return n.stale, nil
	}
	return n.network.Final(ctx)
}

func (n *outage) Feed(ctx context.Context, signer instruction.Signer, request client.FeedRequest, each func(*receipt.FeedPage) error) error {
	if n.stale != nil {
		n.stale = nil
		n.onReturn()
	}
	return n.network.Feed(ctx, signer, request, each)
}

func TestANewGatewayDoesNotStartFromAnOldBlock(t *testing.T) {
	o := inMemory(t)
	behind := &outage{network: o.network, stale: o.blocks[0].Block}
	o.sendAndSettle("first", o.delivery("S"))
	o.now = o.now.Add(time.Minute)
	o.step()
	o.root, o.received, o.cash = "afresh", nil, nil
	o.restart()
	o.gateway.Network = behind
	o.turn()
	behind.stale = nil
	o.settle()
	o.expect(``)
}

// Deliveries settle just as the gateway is cut off. When it is back, the nodes have forgotten them.
func TestWhatSettledDuringAnOutageIsNotCalledLate(t *testing.T) {
	o := inMemory(t)
	const count = 200
	for i := range count {
		o.send(fmt.Sprintf("%03d", i), o.delivery(fmt.Sprint(i)))
	}
	o.turn()
	o.turn()
	sent := o.pool
	o.pool = nil
	o.step()
	returning := &outage{network: o.network, stale: o.blocks[len(o.blocks)-1].Block, onReturn: func() {
		for _, s := range sent {
			s.done(nil, errNoArchive)
		}
	}}
	o.step()
	o.step()
	for _, s := range sent {
		o.pool = append(o.pool, submission{s.in, func(*receipt.Receipt, error) {}})
	}
	for range 700 {
		o.step()
	}
	o.gateway.Network = returning
	o.settle()
	if got := o.summary(); strings.Contains(got, "LATE") || strings.Count(got, "sese.025") != count {
		t.Errorf("of %d deliveries, %d are confirmed, and %d are rejected as LATE", count, strings.Count(got, "sese.025"), strings.Count(got, "LATE"))
	}
}

func TestAnotherMembersAllegementsDoNotHoldUpTheInbox(t *testing.T) {
	o := inMemory(t)
	for i := range 3*turnSize + 1 {
		o.offer(o.purchase(fmt.Sprint("P", i), 1))
	}
	o.send("a", o.sale("S"))
	o.send("b", o.request(cancel, "S"))
	for range 3 {
		o.step()
		o.turn()
	}
	if alleged := len(o.gateway.Alleged.rows); len(o.terms) != 2 || alleged != 3*turnSize {
		t.Errorf("after %d allegements it has sent %d of a sale and its cancellation", alleged, len(o.terms))
	}
}

// A slowLine is a network whose receipts come only when the test lets them.
type slowLine struct {
	*network
	asked   chan context.Context
	arrived chan struct{}
}

func (n slowLine) Feed(ctx context.Context, signer instruction.Signer, request client.FeedRequest, each func(*receipt.FeedPage) error) error {
	n.asked <- ctx
	if _, limited := ctx.Deadline(); limited {
		return context.DeadlineExceeded
	}
	<-n.arrived
	return n.network.Feed(ctx, signer, request, each)
}

func TestReceiptsThatTakeLongerThanATurnAreFetchedOnceWhileMessagesGoOn(t *testing.T) {
	o := inMemory(t)
	line := slowLine{o.network, make(chan context.Context, 10), make(chan struct{})}
	o.gateway.Network, o.gateway.start = line, o.gateway.workers.Go
	o.offer(o.gift("G", 100))
	o.step()
	o.send("a", o.sale("S"))
	for range 5 {
		o.turn()
	}
	close(line.arrived)
	o.gateway.workers.Wait()
	if len(line.asked) != 1 || len(o.terms) != 1 {
		t.Fatalf("it asked %d times for the receipts, and sent %d instructions", len(line.asked), len(o.terms))
	}
	must.Do((<-line.asked).Err())
	o.turn()
	o.collect()
	o.expect(`sese.025 100`)
}

func TestInstructionsWhoseRepliesWaitBehindAFloodDoNotCloseTheInbox(t *testing.T) {
	o := inMemory(t)
	for i := range 3*turnSize + 1 {
		o.offer(o.purchase(fmt.Sprint("P", i), 1))
	}
	o.send("a", o.sale("S"))
	o.turn()
	o.turn()
	slices.Reverse(o.pool) // So the sale's receipt comes after the flood's.
	o.step()
	o.gateway.unanswered = slices.Repeat(o.gateway.unanswered, maxUnanswered)
	o.send("b", o.request(cancel, "S"))
	o.turn()
	o.turn()
	if len(o.terms) != 2 {
		t.Error("the cancellation waits, though every instruction has its receipt")
	}
}

// run takes some blocks and turns, whether or not the gateway finishes.
func (o *office) run(blocks int) {
	for range blocks {
		o.step()
		o.turn()
		o.collect()
	}
}

func TestAHoldBehindABacklogIsSentWithItsFirstInstructions(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("S"))
	for i := range 2 * turnSize {
		o.send(fmt.Sprintf("b%03d", i), o.delivery(fmt.Sprint(i)))
	}
	o.send("c", o.request(hold, fmt.Sprint(2*turnSize-1)))
	o.send("d", o.request(hold, "S"))
	o.turn()
	o.turn()
	if last := o.pool[len(o.pool)-1].in; len(o.pool) != turnSize+1 || last.Target != "S" {
		t.Errorf("it has sent %d instructions, and lastly %s", len(o.pool), last.Ref)
	}
}

// A slowDirectory is a network that never says who has a BIC.
type slowDirectory struct{ *network }

func (slowDirectory) AdmissionOfBIC(context.Context, instruction.Signer, string) (*receipt.Receipt, error) {
	return nil, context.DeadlineExceeded
}

func TestAHoldWaitsForNothingButItsOwnTrade(t *testing.T) {
	for name, obstruct := range map[string]func(o *office){
		"an archive": func(o *office) { o.needArchive = []string{"LATER"}; o.send("b", o.sale("LATER")) },
		"a BIC": func(o *office) {
			o.gateway.Network = slowDirectory{o.network}
			o.send("b", o.sale("LATER", "M002", "NEWC"))
		},
		"room": func(o *office) {
			o.needArchive = []string{"STUCK"}
			o.send("stuck", o.sale("STUCK", "500.00", "1"))
			o.run(2)
			o.gateway.unanswered = slices.Repeat(o.gateway.unanswered, maxUnanswered)
			o.send("b", o.sale("LATER"))
		},
	} {
		t.Run("behind one that waits for "+name, func(t *testing.T) {
			o := inMemory(t)
			o.sendAndSettle("a", o.sale("S"))
			obstruct(o)
			o.send("c", o.request(cancel, "LATER"))
			o.send("d", o.request(hold, "S"))
			o.run(3)
			o.offer(o.purchase("P", 500))
			o.run(2)
			o.expect("sese.024.a CMIS\nsese.024.a CMIS PREA\nsese.031.d Cmpltd\nsese.024.a Mtchd PREA")
			o.needArchive = nil
			o.restart()
			o.settle()
			if got := o.summary(); !strings.Contains(got, "sese.024.b") || !strings.Contains(got, "sese.027.c") || strings.Count(got, "sese.031") != 1 {
				t.Errorf("after a restart it has replied\n%s", got)
			}
		})
	}
}

// A distant is a network that answers a question about a ref or a BIC only when it is let.
type distant struct {
	*network
	let chan struct{}
}

func (n distant) Status(context.Context, instruction.Signer, string) (client.Status, error) {
	<-n.let
	return client.Status{}, nil
}

func (n distant) AdmissionOfBIC(context.Context, instruction.Signer, string) (*receipt.Receipt, error) {
	<-n.let
	return nil, client.ErrNotAdmitted
}

func TestAMessageIsAnsweredThoughItsQuestionsNeverAreInOneTurn(t *testing.T) {
	for want, message := range map[int]func(*office) []byte{
		3: func(o *office) []byte { return o.requests("1", "A", toHurry, "B", toHurry, "C", toHurry) },
		1: func(o *office) []byte { return o.sale("S", "M001", "ONES", "M002", "TWOS") },
	} {
		synctest.Test(t, func(t *testing.T) {
			o := inMemory(t)
			slow := distant{o.network, make(chan struct{}, 100)}
			defer close(slow.let)
			o.gateway.Network, o.gateway.start = slow, o.gateway.workers.Go
			o.send("a", message(o))
			o.turn()
			for range 8 {
				o.turn()
				slow.let <- struct{}{}
				synctest.Wait()
			}
			if o.collect(); len(o.received) != want {
				t.Errorf("it has %d of %d replies", len(o.received), want)
			}
		})
	}
}

// A slowListing is a network on which something happens while the open trades are asked for.
type slowListing struct {
	*network
	meanwhile func()
}

func (n slowListing) ReadOpenTrades(ctx context.Context, signer instruction.Signer, filter client.TradeFilter, each func(client.OpenTrades) error) error {
	n.meanwhile()
	return n.network.ReadOpenTrades(ctx, signer, filter, each)
}

// Bug 1985.
func TestANewGatewaysFirstPeriodBeginsAfterTheBlocksThatItSkips(t *testing.T) {
	for _, blocksMeanwhile := range []int{0, 1} {
		o := inMemory(t)
		g := o.gateway
		g.Progress, g.final = progress{}, o.blocks[len(o.blocks)-1].Block
		g.Network = slowListing{o.network, func() {
			for range blocksMeanwhile {
				o.now = o.now.Add(time.Second)
				o.offer(o.gift("G", 1))
				o.step()
			}
		}}
		trouble, err := g.begin(t.Context())
		must.Succeed(t, errors.Join(trouble, err))
		if skipped := o.blocks[g.Progress.Cursor.Height-2].Block; g.Progress.PeriodStart <= int64(skipped.Time) {
			t.Errorf("its period begins %d ms before a block that it never reads", int64(skipped.Time)-g.Progress.PeriodStart)
		}
	}
}
