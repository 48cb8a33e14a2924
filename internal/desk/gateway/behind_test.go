package gateway

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A staleArchive is a network in which the only node that remembers enough has stopped at some time.
type staleArchive struct {
	*network
	stopped time.Time
}

func (n staleArchive) Uses(_ context.Context, _ instruction.Signer, refs []string, _ time.Time) (map[string]client.StampedUse, error) {
	uses := map[string]client.StampedUse{}
	for _, ref := range refs {
		uses[ref] = client.StampedUse{NewUntil: n.stopped}
	}
	return uses, nil
}

func TestATxIdIsNotNewOnTheWordOfAnArchiveThatIsBehind(t *testing.T) {
	o := inMemory(t)
	stale := staleArchive{o.network, o.now}
	o.sendAndSettle("first", o.delivery("S"))
	o.root, o.received = "afresh", nil
	o.restart()
	o.gateway.Network = stale
	o.send("again", o.delivery("S"))
	for range 5 {
		o.step()
		o.turn()
	}
	if len(o.terms["S"]) != 1 {
		t.Fatalf("it was stamped %d times", len(o.terms["S"]))
	}
	o.gateway.Network = o.network
	o.settle()
	o.expect(`sese.024.again REFE`)
}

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

func (n *outage) History(ctx context.Context, signer instruction.Signer, from client.Cursor, last uint64, each func(*receipt.Receipt, client.Cursor) error) error {
	if n.stale != nil {
		n.stale = nil
		n.onReturn()
	}
	return n.network.History(ctx, signer, from, last, each)
}

func TestANewGatewayDoesNotStartFromAnOldBlock(t *testing.T) {
	o := inMemory(t)
	behind := &outage{network: o.network, stale: o.blocks[0].Block}
	o.sendAndSettle("first", o.delivery("S"))
	o.now = o.now.Add(time.Minute)
	o.step()
	o.root, o.received = "afresh", nil
	o.restart()
	o.gateway.Network = behind
	o.turn()
	behind.stale = nil
	o.settle()
	o.expect(``)
}

// The member says truly that it signed nothing before some time. The blocks are dated a little earlier than that.
func TestANewGatewayAsksAboutWhatWasSignedAfterTheTimeOfItsFirstBlock(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("first", o.delivery("S"))
	began := o.now.Add(time.Second)
	o.root = "afresh"
	o.restart()
	o.gateway.now = func() time.Time { return began }
	o.turn()
	if got := o.gateway.Progress.Began; got < began.UnixMilli() {
		t.Errorf("it takes its entries to cover the %d ms before its start", began.UnixMilli()-got)
	}
}

// Deliveries settle just as the gateway is cut off. After the window it is back, and the nodes call its copies too old.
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
			s.done(nil, client.ErrTooOld)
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

func (n slowLine) History(ctx context.Context, signer instruction.Signer, from client.Cursor, last uint64, each func(*receipt.Receipt, client.Cursor) error) error {
	n.asked <- ctx
	if _, limited := ctx.Deadline(); limited {
		return context.DeadlineExceeded
	}
	<-n.arrived
	return n.network.History(ctx, signer, from, last, each)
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

// To send a TxId before the time of --new-since would make the member's word false for the next gateway.
func TestAGatewayWaitsForANewSinceThatHasYetToCome(t *testing.T) {
	o := inMemory(t)
	newSince := o.now.Add(20 * time.Second)
	for _, root := range []string{"first", "afresh"} {
		o.root, o.horizon = root, o.now
		o.restart()
		o.gateway.NewSince = newSince
		o.send("a", o.delivery("S"))
		for range 5 {
			o.step()
			o.turn()
		}
	}
	o.settle()
	if stamped := len(o.terms["S"]); stamped != 1 {
		t.Errorf("it was stamped %d times", stamped)
	}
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

// The flood has put the gateway behind by more than the nodes in reach remember.
func TestALongFloodDoesNotHoldUpTheInboxOfAGatewayWithoutAnArchive(t *testing.T) {
	o := vouchedFor(t)
	for i := range 3*turnSize + 1 {
		o.offer(o.purchase(fmt.Sprint("P", i), 1))
	}
	o.step()
	o.step()
	o.horizon = o.now
	o.send("a", o.sale("S"))
	for range 3 {
		o.step()
		o.turn()
	}
	if len(o.terms) != 1 {
		t.Error("the sale is still in the inbox")
	}
}

// The ref was used behind the flood, in a block that the gateway has not read and the nodes have forgotten.
func TestARefThatIsUsedBehindALongFloodIsNoNewTxId(t *testing.T) {
	for turnsBefore := range 5 {
		o := vouchedFor(t)
		for i := range 3*turnSize + 1 {
			o.offer(o.purchase(fmt.Sprint("P", i), 1))
		}
		o.step()
		o.offer(pay("S"))
		o.step()
		o.step()
		o.horizon = o.now
		o.send("a", o.sale("other"))
		for range turnsBefore {
			o.step()
			o.turn()
		}
		o.sendAndSettle("b", o.sale("S"))
		if len(o.terms["S"]) > 0 || len(o.terms["other"]) != 1 {
			t.Errorf("after %d turns, it sent the used ref %d times and a new one %d times", turnsBefore, len(o.terms["S"]), len(o.terms["other"]))
		}
	}
}

// A slowLook is a slow line on which it is the member's own receipts that wait.
type slowLook slowLine

func (n slowLook) SentHistory(ctx context.Context, signer instruction.Signer, from client.Cursor, last uint64, each func(*receipt.Receipt, client.Cursor) error) error {
	n.asked <- ctx
	if _, limited := ctx.Deadline(); limited {
		return context.DeadlineExceeded
	}
	<-n.arrived
	return n.network.SentHistory(ctx, signer, from, last, each)
}

func TestALookAheadMayTakeLongerThanATurn(t *testing.T) {
	o := vouchedFor(t)
	for i := range 3 * turnSize {
		o.offer(o.gift(fmt.Sprint("G", i), 1))
		o.offer(o.purchase(fmt.Sprint("P", i), 1))
	}
	o.step()
	o.offer(pay("S"))
	o.step()
	o.step()
	o.horizon = o.now
	o.send("a", o.sale("S"))
	o.send("b", o.sale("other"))
	o.turn()
	line := slowLook{o.network, make(chan context.Context, 10), make(chan struct{})}
	o.gateway.Network, o.gateway.start = line, o.gateway.workers.Go
	o.gateway.turn(t.Context())
	o.gateway.turn(t.Context())
	close(line.arrived)
	o.gateway.workers.Wait()
	o.gateway.start = func(work func()) { work() }
	o.gateway.turn(t.Context())
	if o.gateway.Progress.Cursor.Height == o.gateway.final.Height+1 {
		t.Fatal("the flood is too short")
	}
	if len(line.asked) != 1 || len(o.terms["S"]) > 0 || len(o.terms["other"]) != 1 {
		t.Errorf("it looked %d times, and sent the used ref %d times and a new one %d times", len(line.asked), len(o.terms["S"]), len(o.terms["other"]))
	}
}
