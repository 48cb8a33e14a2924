package statement

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	"github.com/tidewater-clearing/tidewater/receipt"
)

var (
	payersAccount, payeesAccount = instruction.Account{Member: 1, ID: "0"}, instruction.Account{Member: 2, ID: "7"}
	emptyAccount                 = instruction.Account{Member: 1, ID: "empty"}
)

func delivery(ref string, from, to instruction.Account, quantity uint64) instruction.Instruction {
	return instruction.Instruction{Kind: instruction.FOP, Ref: ref, From: from, To: to, ISIN: apitest.Bond, Quantity: quantity}
}

// drawOrders returns what a desk sends in a morning. Each delivery has its own power of two, so a sum says which have settled.
func drawOrders(draw *rand.Rand, due time.Time) (orders []instruction.Instruction) {
	var dated []string
	for number := 0; len(orders) < 16; {
		ref, quantity := fmt.Sprint("R-", len(orders)), uint64(1)<<number
		switch choice := draw.IntN(8); {
		case choice >= 4 && len(dated) > 0:
			kind := []instruction.Kind{instruction.Hold, instruction.Hold, instruction.Release, instruction.Cancel}[choice-4]
			orders = append(orders, instruction.Instruction{Kind: kind, Ref: ref, By: 1, Target: dated[draw.IntN(len(dated))]})
			continue
		case number == 8:
			orders = append(orders, instruction.Instruction{Kind: instruction.Void, Ref: ref, By: 1})
			continue
		case choice == 0: // It is refused, and sent anew from another account.
			orders = append(orders, delivery(ref, emptyAccount, payeesAccount, quantity), delivery(ref+"-again", payersAccount, payeesAccount, quantity))
		case choice == 1: // The void overtakes it.
			orders = append(orders, instruction.Instruction{Kind: instruction.Void, Ref: ref, By: 1}, delivery(ref, payersAccount, payeesAccount, quantity))
		default:
			trade := delivery(ref, payersAccount, payeesAccount, quantity)
			trade.Schedule = instruction.Schedule{Due: due.UnixMilli(), Wait: true}
			orders, dated = append(orders, trade), append(dated, ref)
		}
		number++
	}
	return orders
}

func (p *past) sendInOrder(after time.Duration, orders ...instruction.Instruction) {
	for _, in := range orders {
		p.send(in)
		p.stepAt(after, 2)
	}
	p.stepAt(after, 4)
}

func (p *past) claims(from uint64) (claims []receipt.Claim) {
	request := client.FeedRequest{From: receipt.Cursor{Height: from}, OfThisChain: true}
	must.Do(p.client.Feed(p.past(), p.signer(1), request, func(page *receipt.FeedPage) error {
		for _, r := range page.Outcomes {
			claims = append(claims, receipt.Claim{Instruction: r.Instruction, Outcome: r.Outcome, Progress: r.Progress, Height: r.Height, Time: r.Time})
		}
		return nil
	}))
	return claims
}

// forkAfter returns a chain that has had all the orders, and one that was restarted after the first few. The losses have the
// receipts of the others.
func forkAfter(t *testing.T, orders []instruction.Instruction, common int) (lost, kept *past, _ *Losses) {
	lost, kept = newPast(t), newPast(t)
	for _, p := range []*past{lost, kept} {
		p.sendInOrder(time.Hour, append([]instruction.Instruction{{Kind: instruction.Open, Ref: "OPEN", From: emptyAccount, To: emptyAccount}}, orders[:common]...)...)
	}
	kept.connect()
	kept.restart()
	losses := kept.losses()
	lost.stepAt(time.Hour, 16)
	lost.sendInOrder(90*time.Minute, orders[common:]...)
	lost.connect()
	for _, claim := range lost.claims(losses.restarts[0].Base + 1) {
		must.Do(losses.AddReceipt(claim, losses.restarts[0]))
	}
	return lost, kept, losses
}

// renewFrom has the desk give its export and the receipts that it has, and submit the renewal.
func (p *past) renewFrom(lost *past, after time.Duration, hasReceipt func(receipt.Claim) bool) Renewal {
	losses := p.losses(lost.exportText())
	for _, claim := range lost.claims(losses.restarts[0].Base + 1) {
		if hasReceipt(claim) {
			must.Do(losses.AddReceipt(claim, losses.restarts[0]))
		}
	}
	renewal := must.Get(losses.Find(p.past(), p.client, p.signer(1))).Renewal
	for i := range renewal.Lines {
		if line := &renewal.Lines[i]; line.Ref == "" {
			line.Name(must.Get(p.client.NewRef(p.past())))
		}
	}
	var file bytes.Buffer
	must.Do(renewal.WriteCSV(&file))
	for _, line := range must.Get(bulk.Read(&file, []instruction.Signer{p.signer(1)}, drafts.Calendars{})) {
		p.sendInOrder(after, line.Instruction)
	}
	return renewal
}

// saleAskedInVain is a matched sale that settles though the seller has asked to cancel it.
func saleAskedInVain(due time.Time) []instruction.Instruction {
	sale := delivery("SALE", emptyAccount, payeesAccount, 300)
	sale.Kind, sale.Schedule = instruction.DeliverFree, instruction.Schedule{Due: due.UnixMilli(), Wait: true}
	purchase := sale
	purchase.Kind = instruction.ReceiveFree
	return []instruction.Instruction{sale, purchase, {Kind: instruction.Cancel, Ref: "ASK", By: 1, Target: "SALE"}, delivery("FUND", payersAccount, emptyAccount, 300)}
}

// A habit is a way in which a desk differs from the plainest.
type habit struct {
	// padsRefs and marksRequests are as behind a gateway. asksInVain adds saleAskedInVain, with no receipts of its end.
	padsRefs, marksRequests, asksInVain bool
	// renewsTwice releases every trade once all is sent again, and then renews from the same records.
	renewsTwice bool
}

func (h habit) spell(orders []instruction.Instruction) {
	for i := range orders {
		in := &orders[i]
		if h.padsRefs {
			if in.Ref += " "; in.Target != "" {
				in.Target += " "
			}
		}
		if h.marksRequests && (in.Kind == instruction.Hold || in.Kind == instruction.Release) {
			in.Ref = instruction.MarkedRef(0, in.Ref)
		}
	}
}

func (h habit) hasReceipt(c receipt.Claim) bool {
	return !(c.Outcome.Ended() && (c.Instruction.Ref == "SALE" || c.Instruction.Ref == "ASK"))
}

func (h habit) expectSameBooks(t *testing.T, seed uint64) {
	draw, today := rand.New(rand.NewPCG(seed, 1488)), time.Now().UTC().Truncate(day)
	orders := drawOrders(draw, today.Add(-29*day))
	common := draw.IntN(len(orders))
	if h.spell(orders); h.asksInVain {
		orders = append(orders, saleAskedInVain(today.Add(-30*day))...)
	}
	lost, kept, _ := forkAfter(t, orders, common)
	renewal := kept.renewFrom(lost, 4*time.Hour, h.hasReceipt)
	cover := delivery("COVER", payersAccount, emptyAccount, 256)
	kept.sendInOrder(4*time.Hour, cover)
	after := 4 * time.Hour
	if h.marksRequests { // The trades are due, so even a moment's release settles one.
		after = 28 * time.Hour
	}
	for _, in := range orders[common:] {
		isTold := func(advice string) bool { return slices.Contains(renewal.Cautions, Caution{1, in.Ref, advice}) }
		in.Schedule.Hold = isTold(adviceHeld) || isTold(adviceAsked)
		if instruction.MarkIn(in.Ref) != "" {
			in.Ref = instruction.WithMarkOf(in.Ref, must.Get(kept.client.NewRef(kept.past())))
		}
		if kept.sendInOrder(after, in); isTold(adviceReleased) {
			kept.renewFrom(lost, after, h.hasReceipt)
		}
	}
	later := []instruction.Instruction{}
	for _, in := range orders {
		if h.renewsTwice && in.Schedule.Wait {
			later = append(later, instruction.Instruction{Kind: instruction.Release, Ref: "LATER-" + in.Ref, By: 1, Target: in.Ref})
		}
	}
	if kept.sendInOrder(after+time.Hour, later...); h.renewsTwice {
		renewal = kept.renewFrom(lost, after+time.Hour, h.hasReceipt)
	}
	lost.sendInOrder(4*time.Hour, append(later, cover)...)
	lost.stepAt(2*day, 8)
	kept.stepAt(2*day, 8)
	for member := range uint64(3) {
		if wrong := differences(kept.booksOf(member), lost.booksOf(member)); len(wrong) > 0 {
			t.Errorf("after %+v, member %d's books differ: %v", renewal, member, wrong)
		}
	}
}

func TestADeskThatRenewsAndSendsAllAgainEndsWithTheBooksThatItWouldHaveHad(t *testing.T) {
	testkit.Slow(t)
	for name, h := range map[string]habit{
		"plain": {}, "padded refs": {padsRefs: true}, "marked requests": {marksRequests: true},
		"a vain request": {asksInVain: true}, "a second renewal": {renewsTwice: true},
	} {
		seeds := []uint64{175, 185, 299, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11} // In the first three, a hold is released again.
		if h != (habit{}) {
			seeds = seeds[:6]
		}
		for _, seed := range seeds {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				h.expectSameBooks(t, seed)
			})
		}
	}
}

// The desk's own program sends its orders as they are, and the trade is due by then.
func TestAHeldTradeThatTheKeptChainLacksStaysHeldWhenAllIsSentAgain(t *testing.T) {
	if openbug.Fails(t, 1488, "books differ") {
		return
	}
	trade := delivery("T", payersAccount, payeesAccount, 1)
	trade.Schedule = instruction.Schedule{Due: time.Now().UTC().Truncate(day).Add(-29 * day).UnixMilli(), Wait: true}
	orders := []instruction.Instruction{trade, {Kind: instruction.Hold, Ref: "H", By: 1, Target: "T"}}
	lost, kept, _ := forkAfter(t, orders, 0)
	kept.renewFrom(lost, 4*time.Hour, habit{}.hasReceipt)
	kept.sendInOrder(28*time.Hour, orders...)
	lost.stepAt(2*day, 8)
	kept.stepAt(2*day, 8)
	if wrong := differences(kept.booksOf(1), lost.booksOf(1)); len(wrong) > 0 {
		t.Errorf("the books differ: %v", wrong)
	}
}

func TestARequestToCancelWhoseEndIsUnknownVoidsNothing(t *testing.T) {
	lost, kept, _ := forkAfter(t, saleAskedInVain(time.Now().UTC().Truncate(day))[:3], 0)
	if r := kept.renewFrom(lost, 4*time.Hour, habit{}.hasReceipt); len(r.Lines) > 0 || !slices.Equal(r.Cautions, []Caution{{1, "SALE", adviceAsked}}) {
		t.Errorf("the renewal is %+v", r)
	}
}

func TestACosignerIsToldOfAStoppedTradeThatTheKeptChainLacks(t *testing.T) {
	trade := instruction.Instruction{Kind: instruction.DVP, Ref: "T", From: payeesAccount, To: payersAccount, ISIN: apitest.Bond, Quantity: 1, Currency: "EUR", Amount: 1}
	for _, kind := range []instruction.Kind{instruction.Hold, instruction.Cancel} {
		request := instruction.Instruction{Kind: kind, Ref: "R", By: 1, Target: "T", TargetSender: new(uint64(2))}
		records := []*Loss{{claim: &receipt.Claim{Instruction: trade, Outcome: instruction.AwaitingCash, Time: 1}}, {claim: &receipt.Claim{Instruction: request, Outcome: instruction.Settled, Time: 2}}}
		for first := range records {
			if r := newRenewer(1, records[first:]).renew(nil, &keptChain{}); len(r.Lines) > 0 || !slices.Equal(r.Cautions, []Caution{{2, "T", adviceNoRef}}) {
				t.Errorf("after a %v the renewal is %+v", kind, r)
			}
		}
	}
}

func TestAHoldIsLostThoughAnEarlierOneLikeItWasKept(t *testing.T) {
	trade := delivery("T", payersAccount, payeesAccount, 1)
	trade.Schedule = instruction.Schedule{Due: time.Now().UTC().Truncate(day).UnixMilli(), Wait: true}
	request := func(kind instruction.Kind, ref string) instruction.Instruction {
		return instruction.Instruction{Kind: kind, Ref: ref, By: 1, Target: "T"}
	}
	_, kept, losses := forkAfter(t, []instruction.Instruction{trade, request(instruction.Hold, "~0.a"), request(instruction.Release, "R"), request(instruction.Hold, "~0.b")}, 3)
	losses.common = 0
	found := must.Get(losses.Find(kept.past(), kept.client, kept.signer(1)))
	if len(found.Lost) != 2 || !found.Lost[0].IsStop || !slices.Equal(found.Renewal.Lines, []RenewalLine{{Kind: "HOLD", Target: "T"}}) {
		t.Errorf("it finds %+v", found)
	}
}

func TestAReleaseThatIsSentAgainLiftsNoLaterHold(t *testing.T) {
	trade := delivery("T", payersAccount, payeesAccount, 1)
	trade.Schedule = instruction.Schedule{Due: time.Now().UTC().Truncate(day).UnixMilli(), Wait: true}
	orders := []instruction.Instruction{trade}
	for i, kind := range []instruction.Kind{instruction.Hold, instruction.Release, instruction.Hold} {
		orders = append(orders, instruction.Instruction{Kind: kind, Ref: fmt.Sprint("R-", i), By: 1, Target: "T"})
	}
	_, kept, losses := forkAfter(t, orders, 1)
	lines := must.Get(losses.Find(kept.past(), kept.client, kept.signer(1))).Renewal.Lines
	if !slices.Equal(lines, []RenewalLine{{Kind: "HOLD", Ref: "R-2", Target: "T"}, {Kind: "VOID", Ref: "R-1"}}) {
		t.Errorf("the renewal is %+v", lines)
	}
}

func TestADeskIsToldOfACancelledTradeThatHasSettledSince(t *testing.T) {
	trade := delivery("T", payersAccount, payeesAccount, 1)
	trade.Schedule = instruction.Schedule{Due: time.Now().UTC().Truncate(day).Add(-29 * day).UnixMilli(), Wait: true}
	_, kept, losses := forkAfter(t, []instruction.Instruction{trade, {Kind: instruction.Cancel, Ref: "C", By: 1, Target: "T"}}, 1)
	kept.stepAt(2*day, 8)
	renewal := must.Get(losses.Find(kept.past(), kept.client, kept.signer(1))).Renewal
	if len(renewal.Lines) > 0 || !slices.Equal(renewal.Cautions, []Caution{{1, "T", adviceSettled}}) {
		t.Errorf("it finds %+v", renewal)
	}
}

func TestAPartIsLostThoughAnEqualOneWasKept(t *testing.T) {
	trade := delivery("T", emptyAccount, payeesAccount, 100)
	trade.Schedule = instruction.Schedule{Wait: true, Partial: true}
	lost, kept, _ := forkAfter(t, []instruction.Instruction{trade, delivery("S-1", payersAccount, emptyAccount, 10), delivery("S-2", payersAccount, emptyAccount, 10)}, 2)
	rows := slices.Collect(strings.Lines(lost.exportText()))
	for _, export := range []string{rows[0] + rows[len(rows)-1], rows[0] + strings.Join(slices.DeleteFunc(slices.Clone(rows[1:]), func(row string) bool { return strings.Contains(row, "S-") }), "")} {
		losses := kept.losses()
		losses.restarts[0].Common, losses.common = 0, 0 // As after a backup that is older than the headers which validators keep.
		must.Do(losses.AddExport(strings.NewReader(export), false))
		kept.expectLost(losses, "T")
	}
}

func TestHeightsThatAnEarlierRestartUndidAreNotSaidToStand(t *testing.T) {
	kept := restartedWith(t, "kept")
	for name, each := range map[string]struct {
		oldest time.Duration
		want   uint64
	}{"before both": {time.Hour, 4}, "between them": {150 * time.Minute, 10}} {
		losses := kept.losses()
		losses.restarts[0].Common, losses.common = 4, 10
		losses.restarts = append(losses.restarts, receipt.Restart{Common: 10, Time: milliseconds(kept.began.Add(3 * time.Hour))})
		losses.AddKept(receipt.Claim{Time: milliseconds(kept.began.Add(each.oldest))})
		if found := must.Get(losses.Find(kept.past(), kept.client, kept.signer(1))); found.Common != each.want || found.Since != kept.Genesis.Calendar().DateAt(kept.began.UnixMilli()) {
			t.Errorf("with a record from %s it finds %+v", name, found)
		}
	}
}

func rowOf(ref, asset string, units uint64) *Loss {
	row := &Loss{units: units}
	row.Sender, row.Ref, row.position.asset = 1, ref, asset
	return row
}

// Bug 1731. A sweep's amount is what stays, so no rows show that it has ended.
func TestACancelledSweepIsRenewedWhateverItHasMoved(t *testing.T) {
	sweep := instruction.Instruction{Kind: instruction.Sweep, Ref: "W", From: payersAccount, To: payeesAccount, Currency: "EUR", Amount: 1}
	records := []*Loss{{claim: &receipt.Claim{Instruction: sweep, Outcome: instruction.Cancelled, Time: 1}}, rowOf("W", "EUR", 4)}
	if r := newRenewer(1, records).renew(nil, &keptChain{}); !slices.Equal(r.Lines, []RenewalLine{{Kind: "VOID", Ref: "W"}}) {
		t.Errorf("the renewal is %+v", r)
	}
}

// Bug 1732. The other side may never have agreed, and the trade then settles again by itself.
func TestNothingIsToBeInstructedAnewForATradeThatMayNotHaveBeenCancelled(t *testing.T) {
	request := instruction.Instruction{Kind: instruction.Cancel, Ref: "C", By: 1, Target: "T"}
	records := []*Loss{{claim: &receipt.Claim{Instruction: request, Outcome: instruction.CancellationRequested, Time: 1}}, rowOf("T", apitest.Bond, 500)}
	open := []client.OpenTrade{{Instruction: delivery("T", payersAccount, payeesAccount, 500)}}
	if r := newRenewer(1, records).renew(open, &keptChain{}); !slices.Equal(r.Cautions, []Caution{{1, "T", adviceMayMove}}) {
		t.Errorf("the renewal is %+v", r)
	}
}

// Bug 1733. The first renewal has voided a release, and a second restart has undone that.
func TestARenewalNamesNoRefTwice(t *testing.T) {
	var records []*Loss
	for i, in := range []instruction.Instruction{{Kind: instruction.Release, Ref: "R", By: 1, Target: "T"}, {Kind: instruction.Hold, Ref: "H", By: 1, Target: "T"}, {Kind: instruction.Void, Ref: "R", By: 1}} {
		records = append(records, &Loss{claim: &receipt.Claim{Instruction: in, Outcome: instruction.Settled, Time: uint64(i + 1)}})
	}
	if r := newRenewer(1, records).renew(nil, &keptChain{}); !slices.Equal(r.Lines, []RenewalLine{{Kind: "VOID", Ref: "R"}}) {
		t.Errorf("the renewal is %+v", r)
	}
}

// A request to cancel has ended with its trade, and the kept chain has that trade open.
func TestARenewalsRequestHasNoRefThatItVoids(t *testing.T) {
	trade := delivery("T", instruction.Account{Member: 1, ID: "A"}, instruction.Account{Member: 2, ID: "A"}, 1)
	cancel := instruction.Instruction{Kind: instruction.Cancel, Ref: "C", By: 1, Target: "T"}
	var records []*Loss
	for i, claim := range []receipt.Claim{{Instruction: cancel, Outcome: instruction.CancellationRequested},
		{Instruction: trade, Outcome: instruction.Lapsed}, {Instruction: cancel, Outcome: instruction.NothingToCancel}} {
		claim.Time = uint64(i + 1)
		records = append(records, &Loss{claim: &claim})
	}
	open := make([]client.OpenTrade, 1)
	open[0].Instruction = trade
	r := newRenewer(1, records).renew(open, &keptChain{})
	if !slices.Contains(r.Lines, RenewalLine{Kind: "VOID", Ref: "C"}) || !slices.Contains(r.Lines, RenewalLine{Kind: "CANCEL", Target: "T"}) {
		t.Errorf("the renewal is %+v", r)
	}
}

func TestAVoidThatWentByAStandInIsRenewed(t *testing.T) {
	standIn := instruction.Instruction{Kind: instruction.Reserve, Ref: "R", By: 1, Target: "T", Until: instruction.UntilStopsJoint}
	lost, kept, _ := forkAfter(t, []instruction.Instruction{standIn}, 0)
	if r := kept.renewFrom(lost, 4*time.Hour, func(receipt.Claim) bool { return true }); !slices.Equal(r.Lines, []RenewalLine{{Kind: "VOID", Ref: "T"}}) {
		t.Errorf("the renewal is %+v", r)
	}
	if r := kept.renewFrom(lost, 5*time.Hour, func(receipt.Claim) bool { return true }); len(r.Lines) > 0 {
		t.Errorf("the second renewal is %+v", r)
	}
}
