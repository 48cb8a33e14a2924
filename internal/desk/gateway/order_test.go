package gateway

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const (
	toHold, toRelease = "<HldInd><Ind>true</Ind></HldInd>", "<HldInd><Ind>false</Ind></HldInd>"
	toHurry           = "<Prty><Nmrc>0001</Nmrc></Prty>"
)

var (
	onHold = []string{"<Ind>false", "<Ind>true"}
	fixed  = []string{"</SttlmParams>", "<ModCxlAllwd><Ind>false</Ind></ModCxlAllwd>$0"}
)

// requests returns a sese.030 with a request for each pair of a TxId and a change.
func (o *office) requests(id string, pairs ...string) []byte {
	details := ""
	for i := 0; i < len(pairs); i += 2 {
		details += "<ReqDtls><Ref><AcctOwnrTxId>" + pairs[i] + "</AcctOwnrTxId></Ref>" + pairs[i+1] + "</ReqDtls>"
	}
	return o.request(hold, "", append(withID(id), "<ReqDtls>.*</ReqDtls>", details)...)
}

func (o *office) expectOnLedger(ref string, want instruction.Outcome) {
	o.Helper()
	if r := o.useOf(1, ref); r == nil || r.Outcome != want {
		o.Fatalf("%q is not '%v', and the replies are\n%s", ref, want, o.summary())
	}
}

// sendBacklog sends more instructions than some turns take, under names that begin with m.
func (o *office) sendBacklog(turns int) {
	spoilt := o.sale("SPOILT", "500.00", "0")
	for i := range turns * turnSize {
		o.send(fmt.Sprintf("m%04d", i), spoilt)
	}
}

func TestAReleaseDoesNotOvertakeALinkedInstructionInABacklog(t *testing.T) {
	o := inMemory(t)
	o.offer(o.purchase("P", 500))
	o.sendAndSettle("a", o.sale("OLD", onHold...))
	o.sendBacklog(2)
	o.send("n", o.sale("NEW", linked("WITH", "OLD")...))
	o.sendAndSettle("o", o.release("OLD"))
	o.expectOnLedger("OLD", instruction.AwaitingLink)
}

func TestAReleaseDoesNotOvertakeTheHoldOfATradeThatIsLinkedThroughAnother(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", messagetest.Change(t, o.delivery("A"), onHold...))
	o.sendAndSettle("b", messagetest.Change(t, o.delivery("B"), linked("WITH", "A")...))
	o.sendAndSettle("c", messagetest.Change(t, o.delivery("C"), linked("AFTE", "B")...))
	o.sendAndSettle("d", o.requests("1", "C", toHurry, "C", toHold, "A", toRelease))
	o.expectOnLedger("B", instruction.Settled)
	o.expectOnLedger("C", instruction.OnHold)
}

func TestASecondSideDoesNotOvertakeAModificationOfTheFirst(t *testing.T) {
	o := inMemory(t)
	deliver, receive := o.ownTrade("false")
	o.send("a", messagetest.Change(t, deliver, "500.00", "3000", "NPAR", "PART"))
	o.send("b", o.requests("1", "D", "<PrtlSttlmInd>NPAR</PrtlSttlmInd>"))
	o.sendAndSettle("c", messagetest.Change(t, receive, "500.00", "3000", "NPAR", "PART"))
	if got := o.summary(); strings.Contains(got, "sese.025") || !strings.Contains(got, "LACK") {
		t.Error(got)
	}
}

func TestAStopPassesAllThatWaitsForALinkedTrade(t *testing.T) {
	for _, position := range []string{"WITH", "AFTE"} {
		o := inMemory(t)
		o.sendAndSettle("a", o.sale("S"))
		o.needArchive = []string{"STUCK"}
		o.send("b", o.sale("STUCK", append(linked(position, "S"), "500.00", "7")...))
		o.send("c", o.requests("1", "S", toHurry, "S", toRelease))
		o.run(3)
		o.restart()
		o.send("d", o.request(hold, "S"))
		o.run(3)
		o.expectLast("sese.031.c Dnd OTHR\nsese.024.a CMIS PREA\nsese.031.d Cmpltd")
		o.send("e", o.request(cancel, "S"))
		o.run(3)
		o.expectOnLedger("S", instruction.Cancelled)
	}
}

func TestAHoldDoesNotWaitForAnotherRequestOfItsMessage(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("S"))
	o.gateway.Network = slowDirectory{o.network}
	o.send("b", o.sale("LATER", "M002", "NEWC"))
	o.send("c", o.requests("1", "LATER", toHold, "S", toHold))
	o.run(3)
	o.expectLast("sese.031.c Cmpltd")
	o.restart()
	o.settle()
	o.expectLast("sese.031.c Cmpltd\nsese.024.b ICAG\nsese.031.c NRGN")
}

func TestACancellationBetweenOwnAccountsDoesNotWaitForAnotherTrade(t *testing.T) {
	o := inMemory(t)
	deliver, receive := o.ownTrade("true")
	o.instructOwnSides([]string{"D", "R"}, deliver, receive)
	o.gateway.Network = slowDirectory{o.network}
	o.send("a", o.sale("LATER", "M002", "NEWC"))
	o.send("b", o.request(cancel, "D", "APMT", "FREE"))
	o.run(3)
	o.expectOnLedger("D", instruction.Cancelled)
}

func TestTheReleaseOfAMatchedSideDoesNotWaitForAnEqualSide(t *testing.T) {
	o := inMemory(t)
	deliver, receive := o.ownTrade("true")
	o.instructOwnSides([]string{"D", "R"}, deliver, receive)
	o.needArchive = []string{"EQUAL"}
	o.send("a", messagetest.Change(t, receive, ">R<", ">EQUAL<"))
	o.send("b", o.requests("1", "D", toRelease, "R", toRelease))
	o.run(4)
	o.expectOnLedger("D", instruction.Settled)
}

func TestAHoldDoesNotWaitForQueries(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("S"))
	for i := range 40 {
		o.send(fmt.Sprint("q", i), messagetest.Example(t, "query.semt.021.xml"))
	}
	o.run(2)
	o.sendAndSettle("z", o.request(hold, "S"))
	if before, after, _ := strings.Cut(o.summary(), "sese.031.z Cmpltd"); strings.Count(after, "semt.002") < 20 || strings.Count(before+after, "semt.002") != 40 {
		t.Error(o.summary())
	}
}

// A prefixed is a network that takes no made-up ref of another user's.
type prefixed struct {
	*network
	user instruction.Signer
}

func (n prefixed) SubmitForFirst(ctx context.Context, in *instruction.Instruction, done func(*receipt.Receipt, error), _ ...client.SubmitOption) error {
	if n.user.OwnRef(in.Ref) != in.Ref {
		return &client.UndecidedError{Field: "ref"}
	}
	return n.network.SubmitForFirst(ctx, in, done)
}

func TestAHoldThatWasTakenUnderAnOldKeyIsAnsweredUnderTheNew(t *testing.T) {
	for _, oldKeysFault := range []error{instruction.ErrCannotSign, nil} {
		o := inMemory(t)
		o.sendAndSettle("a", o.sale("S"))
		o.turnAway = oldKeysFault
		o.send("b", o.request(hold, "S"))
		o.run(2)
		o.turnAway, o.feedIsDown = nil, true
		o.restart()
		o.gateway.Signer.KeyVersion = ledgertest.Key(9, 0).UserNumber()
		o.gateway.Network = prefixed{o.network, o.gateway.Signer}
		o.run(2)
		o.feedIsDown = false
		o.settle()
		o.expect("sese.024.a CMIS\nsese.024.a CMIS PREA\nsese.031.b Cmpltd")
	}
}

func TestAHoldThatActedUnderTheSecondOfThreeKeysIsAnswered(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("S"))
	o.turnAway = instruction.ErrCannotSign
	o.send("b", o.request(hold, "S"))
	o.run(2)
	o.turnAway, o.feedIsDown = nil, true
	for _, user := range []uint64{8, 9} {
		o.restart()
		o.gateway.Signer.KeyVersion = ledgertest.Key(user, 0).UserNumber()
		o.gateway.Network = prefixed{o.network, o.gateway.Signer}
		o.run(2)
	}
	o.feedIsDown = false
	o.settle()
	o.expect("sese.024.a CMIS\nsese.024.a CMIS PREA\nsese.031.b Cmpltd")
}

// A prunedSteps is a network that has no history, and no receipt of any trade that is open.
type prunedSteps struct{ *network }

func (prunedSteps) Feed(context.Context, instruction.Signer, client.FeedRequest, func(*receipt.FeedPage) error) error {
	return client.ErrPruned
}

func (prunedSteps) Status(context.Context, instruction.Signer, string) (client.Status, error) {
	return client.Status{Stage: v1.Stage_STAGE_OPEN}, nil
}

func (n prunedSteps) SubmitForFirst(ctx context.Context, in *instruction.Instruction, done func(*receipt.Receipt, error), _ ...client.SubmitOption) error {
	if in.Kind.IsTrade() {
		return nil
	}
	return n.network.SubmitForFirst(ctx, in, done)
}

func TestATradeWhoseStepsArePrunedCanBeStopped(t *testing.T) {
	for name, mishap := range map[string]func(*office){
		"an absence": (*office).restart,
		"a replay":   func(o *office) { o.replayFrom = o.network.file.Calendar().DateAt(o.now.UnixMilli()); o.loseState() },
	} {
		t.Run("after "+name, func(t *testing.T) {
			o := inMemory(t)
			o.send("a", o.sale("S"))
			o.run(2)
			o.step()
			mishap(o)
			o.gateway.Network = prunedSteps{o.network}
			o.send("b", o.request(cancel, "S"))
			o.run(6)
			o.expectOnLedger("S", instruction.Cancelled)
		})
	}
}

func TestWhatNeedsAnArchiveWaitsForOne(t *testing.T) {
	o := inMemory(t)
	o.offer(instruction.Instruction{Kind: instruction.Admit, Ref: "A", By: 0, Subject: 9, Key: ledgertest.Key(9, 0), BIC: "NEWCZZ22XXX"}, 3)
	o.sendAndSettle("a", o.delivery("A"))
	o.offer(instruction.Instruction{Kind: instruction.Open, Ref: "O", To: instruction.Account{Member: 9, ID: "1"}})
	o.gateway.Network, o.needArchive = prunedAdmissions{o.network}, []string{"A"}
	o.send("b", messagetest.Change(t, o.delivery("B"), linked("AFTE", "A")...))
	o.send("c", o.sale("C", "M002", "NEWC"))
	o.run(4)
	o.gateway.Network, o.needArchive = o.network, nil
	o.settle()
	o.expectOnLedger("B", instruction.Settled)
	o.expectOnLedger("C", instruction.Unmatched)
}

func TestAnInstructionMayComeAfterATradeThatHasJustBeenReleased(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", messagetest.Change(t, o.delivery("A"), onHold...))
	o.send("b", o.release("A"))
	o.send("c", messagetest.Change(t, o.delivery("B"), linked("AFTE", "A")...))
	o.needArchive = []string{"B"} // So the release comes first.
	o.run(3)
	if after := o.gateway.Entries.rows["B"].instruction().Schedule.Links.After; after != "" {
		t.Errorf("it is linked to %s, which has settled", after)
	}
	o.needArchive = nil
	o.settle()
	o.expectOnLedger("B", instruction.Settled)
}

func TestAnInstructionMayComeAfterATradeThatSettlesWhileItIsOnItsWay(t *testing.T) {
	o := inMemory(t)
	o.offer(o.purchase("P", 1200))
	o.sendAndSettle("a", o.sale("A", "500.00", "1200"))
	o.now, o.needArchive = o.now.Add(time.Hour), []string{"B"}
	o.send("b", messagetest.Change(t, o.delivery("B"), linked("AFTE", "A")...))
	o.run(2)
	o.offer(o.gift("G", 300))
	o.run(2)
	o.expectOnLedger("A", instruction.Settled)
	o.needArchive = nil
	o.settle()
	o.expectOnLedger("B", instruction.Settled)
}

// A countedReads is a disk that counts the files that are opened.
type countedReads struct {
	disk.FS
	opened int
}

func (c *countedReads) Open(path string) (disk.File, error) {
	c.opened++
	return c.FS.Open(path)
}

func TestNoKindOfBacklogMakesATurnLong(t *testing.T) {
	const backlog = 8 * turnSize
	for name, message := range map[string]func(o *office, id string) []byte{
		"that is stuck":      func(o *office, id string) []byte { return o.sale(id, "M002", "NEWC") },
		"of releases":        func(o *office, id string) []byte { return o.release(id) },
		"that is no message": func(*office, string) []byte { return []byte("?") },
	} {
		t.Run(name, func(t *testing.T) {
			files := &countedReads{FS: disk.NewMemory()}
			o := newOffice(t, files, "gateway")
			o.sendAndSettle("a", o.sale("S"))
			o.gateway.Network = slowDirectory{o.network}
			form := string(message(o, "EACH"))
			for i := range backlog {
				o.send(fmt.Sprint("m", i), []byte(strings.Replace(form, "EACH", fmt.Sprint(i), 1)))
			}
			o.send("repeat", o.sale("S"))
			o.send("stop", o.request(hold, "S"))
			o.run(3)
			if held := o.useOf(1, "S").Progress.Held; held == 0 || len(o.received) > backlog/2 {
				t.Errorf("after %d replies the trade is held by %v", len(o.received), held)
			}
			for range 12 {
				files.opened = 0
				if o.run(1); files.opened > backlog/2 {
					t.Fatalf("one turn read %d messages", files.opened)
				}
			}
		})
	}
}

func TestACancellationDoesNotLeaveTheTradeThatItsOwnNamesToSettleAlone(t *testing.T) {
	o := inMemory(t)
	o.send("a", o.sale("S", linked("WITH", "D")...))
	o.send("b", o.delivery("D"))
	o.sendAndSettle("c", o.request(cancel, "S"))
	o.expectOnLedger("D", instruction.LinkFailed)
}

func TestAHoldOfAKnownTradeDoesNotWaitForAllHoldsOfUnknownOnes(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("S"))
	form := string(o.request(hold, "EACH"))
	for i := range maxUrgent + 9 {
		o.send(fmt.Sprint("m", i), []byte(strings.Replace(form, "EACH", fmt.Sprint(i), 1)))
	}
	o.send("n", o.request(hold, "S"))
	if o.run(2); len(o.pool) != maxUrgent+1 || o.pool[maxUrgent].in.Target != "S" {
		t.Errorf("one turn has sent %d holds", len(o.pool))
	}
}

func TestAHoldDoesNotWaitForTheLinksBeforeItToBeRead(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("S"))
	o.sendBacklog(1)
	o.send("n", o.sale("NEW", append(linked("WITH", "S"), fixed...)...))
	o.send("o", o.request(hold, "S"))
	if o.run(2); len(o.pool) != 1 || o.gateway.queue[0].about[0].links.With != "" {
		t.Errorf("it has sent %d holds, and read %+v", len(o.pool), o.gateway.queue[0].about)
	}
}

func TestOnlyHoldsThatWaitForNothingAreClaimedOutOfTurn(t *testing.T) {
	o := newOffice(t, sharedDisk{}, t.TempDir())
	defer func() { o.gateway.Close() }()
	for _, id := range []string{"S", "REPEATED", "BESIDE", "RELEASED", "CANCELLED"} {
		o.sendAndSettle("a", o.sale(id))
	}
	for i := range claimSize {
		must.Do(os.WriteFile(fmt.Sprintf("%s/inbox/b%d.xml", o.root, i), nil, 0o600))
	}
	o.send("c", o.sale("REPEATED", linked("WITH", "CANCELLED")...))
	o.send("d", o.requests("1", "REPEATED", toHold, "BESIDE", toHold))
	o.send("e", o.request(hold, "BESIDE"))
	o.send("f", o.requests("2", "RELEASED", toRelease))
	o.send("g", o.request(hold, "RELEASED"))
	o.send("h", o.request(cancel, "CANCELLED"))
	o.send("i", o.request(hold, "S"))
	o.send("j", o.release("S"))
	o.send("k", o.request(hold, "UNKNOWN"))
	if order := o.claimedAfterTheFirstTurn(); order != "icdefghjk" {
		t.Errorf("it has claimed %s", order)
	}
}

func TestAHoldThatComesAfterALongListingDoesNotWaitUntilAllOfThatIsClaimed(t *testing.T) {
	o := newOffice(t, sharedDisk{}, t.TempDir())
	defer func() { o.gateway.Close() }()
	o.sendAndSettle("a", o.sale("S"))
	for i := range 2*claimSize + 1 {
		must.Do(os.WriteFile(fmt.Sprintf("%s/inbox/b%d.xml", o.root, i), nil, 0o600))
	}
	must.Do(o.gateway.claim())
	o.send("z", o.request(hold, "S"))
	for len(o.gateway.listed) > 0 {
		must.Do(o.gateway.claim())
	}
	if _, err := os.Stat(o.root + "/inbox/z.xml"); err == nil {
		t.Error("the hold is unclaimed, though all files before it are")
	}
}

func TestAHoldThatComesAfterALongListingPassesNothingAboutItsTrade(t *testing.T) {
	testkit.Slow(t)
	for _, release := range []string{"c", "b0"} { // It is in the listing, or comes after it with the name of a claimed file.
		o := newOffice(t, sharedDisk{}, t.TempDir())
		o.sendAndSettle("a", o.sale("S"))
		for i := range 2*claimSize + 1 {
			must.Do(os.WriteFile(fmt.Sprintf("%s/inbox/b%d.xml", o.root, i), nil, 0o600))
		}
		if release == "c" {
			o.send(release, o.release("S"))
		}
		if must.Do(o.gateway.claim()); release != "c" {
			o.send(release, o.release("S"))
		}
		o.send("z", o.request(hold, "S"))
		for len(o.gateway.listed) > 0 {
			must.Do(o.gateway.claim())
		}
		if _, err := os.Stat(o.root + "/inbox/z.xml"); err != nil {
			t.Errorf("the hold has passed the release %s", release)
		}
		o.gateway.Close()
	}
}

func TestAHoldThatFollowsARequestAboutItsTradeDoesNotWaitUntilALongListingIsClaimed(t *testing.T) {
	testkit.Slow(t)
	if openbug.Fails(t, 694, "is among the last") {
		return
	}
	o := newOffice(t, sharedDisk{}, t.TempDir())
	defer func() { o.gateway.Close() }()
	o.sendAndSettle("a", o.sale("S"))
	for i := range 2 * claimSize {
		must.Do(os.WriteFile(fmt.Sprintf("%s/inbox/b%d.xml", o.root, i), nil, 0o600))
	}
	o.send("c", o.release("S"))
	o.send("z", o.request(hold, "S"))
	must.Do(o.gateway.claim())
	must.Do(o.gateway.claim())
	if _, err := os.Stat(o.root + "/inbox/z.xml"); err == nil {
		t.Error("the hold is among the last to be claimed")
	}
}

// claimedAfterTheFirstTurn takes two turns, and joins the labels of the files that the second has claimed.
func (o *office) claimedAfterTheFirstTurn() (labels string) {
	o.turn()
	left := len(o.gateway.listed)
	o.turn()
	for _, q := range o.gateway.queue[len(o.gateway.queue)-left:] {
		_, label := splitName(q.name)
		labels += label
	}
	return labels
}

func TestNoTurnWaitsForTheNodesAboutUnknownTradesWhileFilesAreUnclaimed(t *testing.T) {
	o := newOffice(t, sharedDisk{}, t.TempDir())
	defer func() { o.gateway.Close() }()
	o.send("a", o.request(cancel, "UNKNOWN"))
	for i := range claimSize {
		must.Do(os.WriteFile(fmt.Sprintf("%s/inbox/b%d.xml", o.root, i), nil, 0o600))
	}
	for turn, asks := range []bool{false, false, true} {
		if o.turn(); o.gateway.hasAsked != asks {
			t.Errorf("turn %d has asked: %t", turn, !asks)
		}
	}
}

func TestOnlyTheCancellationOfATradeThatStandsAloneIsClaimedOutOfTurn(t *testing.T) {
	for name, prepare := range map[string]func(*office){
		"alone":          func(o *office) { o.sendAndSettle("a", o.sale("S")) },
		"unknown":        func(*office) {},
		"it has a link":  func(o *office) { o.sendAndSettle("a", o.sale("S", linked("WITH", "T")...)) },
		"an open link":   func(o *office) { o.send("a", o.sale("S")); o.sendAndSettle("b", o.sale("T", linked("AFTE", "S")...)) },
		"a claimed link": func(o *office) { o.sendAndSettle("a", o.sale("S")); o.send("a", o.sale("T", linked("WITH", "S")...)) },
		"a listed link":  func(o *office) { o.sendAndSettle("a", o.sale("S")); o.send("c", o.sale("T", linked("WITH", "S")...)) },
		"released":       func(o *office) { o.sendAndSettle("a", o.sale("S")); o.send("c", o.release("S")) },
		"own accounts":   func(o *office) { o.ownTrade("false"); o.offerAndSettle(o.colleaguesSide("S", 5)) },
	} {
		o := newOffice(t, sharedDisk{}, t.TempDir())
		prepare(o)
		for i := range claimSize {
			must.Do(os.WriteFile(fmt.Sprintf("%s/inbox/b%d.xml", o.root, i), nil, 0o600))
		}
		o.send("y", nil)
		o.send("z", o.request(cancel, "S"))
		if order := o.claimedAfterTheFirstTurn(); strings.HasPrefix(order, "z") != (name == "alone") {
			t.Errorf("%s: it has claimed %s", name, order)
		}
		must.Do(o.gateway.Close())
	}
}

func TestOpenLinksCostATurnNothingUnlessItsTradesLeadToThem(t *testing.T) {
	allocations := func(links int) float64 {
		o := inMemory(t)
		for i := range links {
			in := o.purchase(fmt.Sprint("L", i), 1)
			in.Schedule.Links.With, in.Signatures = fmt.Sprint("L", i^1), []instruction.Signature{{Member: 1}}
			in.From, in.To, in.Expiry = in.To, in.From, 1
			o.gateway.setEntry(in.Ref, &entry{Body: in.AppendBody(nil), decoded: &in, Standing: iso20022.Standing{Outcome: instruction.Unmatched}})
		}
		o.send("a", o.delivery("D"))
		o.turnAway = errDown
		o.run(2)
		return testing.AllocsPerRun(3, func() {
			o.gateway.unanswered[0].sending = nil
			if len(o.gateway.chooseWhatToSend()) != 1 || len(o.gateway.linked) != links {
				t.Error("the delivery is not due, or the links are not open")
			}
		})
	}
	if few, many := allocations(2), allocations(2000); many > few+1000 {
		t.Errorf("a turn allocates %v times beside 2 links, and %v beside 2,000", few, many)
	}
}

func TestAChainOfAFTEInstructionsDoesNotTakeABlockEach(t *testing.T) {
	if openbug.Fails(t, 1981, "of the chain are on the ledger") {
		return
	}
	const length = 12
	o := inMemory(t)
	o.send("m00", o.sale("C0"))
	for i := 1; i < length; i++ {
		o.send(fmt.Sprintf("m%02d", i), o.sale(fmt.Sprint("C", i), linked("AFTE", fmt.Sprint("C", i-1))...))
	}
	o.run(length / 2)
	arrived := 0
	for arrived < length && o.outcomeOf(fmt.Sprint("C", arrived)) != 0 {
		arrived++
	}
	o.settle()
	o.expectOnLedger(fmt.Sprint("C", length-1), instruction.Unmatched)
	if arrived < length {
		t.Errorf("after %d blocks, %d of the chain are on the ledger", length/2, arrived)
	}
}
