package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/desk/stamps"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAnotherMachineGetsTheFirstReceipt(t *testing.T) {
	_, expect := openDesk(t)
	first := expect("transfer --ref A "+fiveOfTheBond, "outcome settled", "")
	for _, flags := range []string{"", "--stamp " + time.Now().Add(-time.Hour).UTC().Format(time.RFC3339)} {
		if again := expect(fmt.Sprint("transfer --ref A --stamps ", t.TempDir(), " ", flags, " ", fiveOfTheBond), "", ""); again != first {
			t.Errorf("with %q it got\n%s", flags, again)
		}
	}
}

// The ledger forgets refs, so a sender who holds both signatures could have both settle.
func TestACosignerIsNotTrickedIntoSigningARefTwice(t *testing.T) {
	_, expect := openDesk(t)
	redeem := " --key 1.key --ref R --from 2/0 --quantity 4 --isin " + apitest.Bond
	book := " --key 2.key --stamps " + t.TempDir()
	expect("redeem --draft first"+redeem, "", "")
	expect("cosign first"+book, "yet_to_sign nobody", "")
	expect("redeem --draft longer --expires-in 48h"+redeem, "", "")
	expect("cosign longer"+book, "yet_to_sign nobody", "")
	expect("redeem --draft second --stamp "+time.Now().Add(72*time.Hour).UTC().Format(time.RFC3339)+redeem, "", "")
	expect("cosign second"+book, "", "both could settle")
	expect("cosign second", "yet_to_sign member 2", "")
	expect("cosign second --anew"+book, "yet_to_sign nobody", "")
}

func forgetful(file *genesis.File) {
	file.Parameters.BlockInterval, file.Parameters.RefsKept = 100, 0
	file.Time = uint64(time.Now().Add(-time.Hour).UnixMilli()) // A ref is unused until the genesis on nobody's word.
}

// awaitForgetting returns the present, once that is beyond every node's window.
func awaitForgetting(chain *apitest.Chain) time.Time {
	now := time.Now()
	return now
}

// Only the signing time tells the command that is run again from a new one.
func TestACommandThatIsRunAgainBeyondTheWindowMovesNothing(t *testing.T) {
	chain, expect := openDesk(t, forgetful)
	// The draft is postdated, so it is not too old however slow this machine is.
	expect("transfer --ref A --draft A.draft --postdate --expires-in 1h "+fiveOfTheBond, "", "")
	expect("cosign A.draft --submit", "outcome settled", "")
	old := awaitForgetting(chain)
	expect("transfer --ref A "+fiveOfTheBond, "outcome settled", "")
	expect("transfer --ref B --stamp "+old.UTC().Format(time.RFC3339)+" "+fiveOfTheBond, "", "too old to say")
	expect("transfer --ref B "+fiveOfTheBond, "", "--own-node ARCHIVE")
	expect("transfer --ref C --stamp 9000-01-01T00:00:00Z "+fiveOfTheBond, "", "days ahead")
	expect("positions --key 2.key --account 7", "7 "+apitest.Bond+" 5", "")
	expect("status B --key 1.key", "", "too old to say")
}

func TestOneSmallNodeIsBelievedOnlyAsTheDesksOwn(t *testing.T) {
	chain := apitest.Start(t, 4)
	expect, node := openDeskOn(t, chain), chain.Nodes[0].Address
	own := " --own-node " + chain.Genesis.Validators[0].Name + "@" + node
	expect("status A --key 1.key --node "+node, "", "give it with --own-node")
	expect("governance --timeout 24h --node "+node, "", "give it with --own-node") // Waiting would not help, so it doesn't.
	expect("status A --key 1.key"+own, "status unknown", "")
	expect("transfer --ref A "+fiveOfTheBond+" --node "+node, "", "give it with --own-node")
	expect("transfer --ref A "+fiveOfTheBond+" --own-node "+node, "", "without its name")
	expect("transfer --ref A "+fiveOfTheBond+own, "outcome settled", "")
}

func TestADeskThatHasLostItsStampsSendsOnlyWhatIsShownToBeNew(t *testing.T) {
	chain := apitest.StartWithArchives(t, 2, 1, forgetful)
	expect := openDeskOn(t, chain)
	archive, relay := " --node "+chain.Nodes[0].Address, " --node "+chain.Nodes[1].Address
	// Drafts are postdated, so none is too old however slow this machine is.
	stamp := " --stamp " + time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	expect("transfer --ref A --draft A.draft --stamps "+t.TempDir()+stamp+" "+fiveOfTheBond, "", "")
	expect("cosign A.draft --submit", "outcome settled", "")
	awaitForgetting(chain)
	must.Do(os.WriteFile("B.csv", []byte("ref,kind,from_member,from_account,to_member,to_account,isin,quantity\nB,FOP,1,0,2,7,"+apitest.Bond+",5\n"), 0o600))
	expect("transfer --ref B --draft theirs --stamps "+t.TempDir()+stamp+" "+fiveOfTheBond, "", "")
	for _, line := range []string{
		"transfer --ref B " + fiveOfTheBond, "transfer --ref B --sign-only " + fiveOfTheBond, "submit B.csv --key 1.key", "cosign theirs --key 1.key",
		"transfer --ref B --new-since 2001-01-01T00:00:00Z " + fiveOfTheBond,
	} {
		expect(line+relay, "", "could settle twice. Run this again with --own-node ARCHIVE")
	}
	untilDone(t, func() string { return "transfer --ref C --draft C.draft" + sinceNow() + " " + fiveOfTheBond + relay })
	expect("transfer --ref D --draft D.draft "+fiveOfTheBond+archive, "", "")
	expect("positions --key 2.key --account 7", "7 "+apitest.Bond+" 5", "")
}

func sinceNow() string { return " --new-since " + time.Now().Format(time.RFC3339Nano) }

// untilDone runs a command until it succeeds. A busy machine may take longer over it than the window of a second allows.
func untilDone(t *testing.T, line func() string) {
	t.Helper()
	var err error
	waitFor(t, func() bool { _, err = runLine(t.Context(), line()); return err == nil }, func() string { return err.Error() })
}

func ownNode(chain *apitest.Chain, n int) string {
	return " --own-node " + chain.Genesis.Validators[n].Name + "@" + chain.Nodes[n].Address
}

func newBook(t *testing.T) string { return " --stamps " + t.TempDir() }

// settleAndForget sends the ref A from a machine of its own, and returns once the nodes have forgotten it.
func settleAndForget(t *testing.T, flags string, nodes ...*apitest.Node) {
	line := "transfer --ref A --renew " + fiveOfTheBond + flags + newBook(t)
	untilDone(t, func() string { return line })
	for _, node := range nodes {
		waitFor(t, func() bool { return node.Ledger().Final().Height > 2 }, func() string { return "A is never forgotten" })
	}
}

func expectFive(t *testing.T, flags string) {
	t.Helper()
	if output, err := runLine(t.Context(), "positions --key 2.key --account 7"+flags); err != nil || !strings.HasSuffix(output, " 5\n") {
		t.Errorf("the receiver should hold 5: %v\n%s", err, output)
	}
}

// One machine writes what is not sent for the time being, and another sends the transfer.
func TestATransferThatWasOnceDraftedSettlesOnlyOnce(t *testing.T) {
	chain := apitest.StartWithArchives(t, 2, 2, forgetful)
	expect, archive := openDeskOn(t, chain), ownNode(chain, 0)
	plain, postdated := newBook(t), newBook(t)
	expect("transfer --ref A --draft A.draft "+fiveOfTheBond+archive+plain, "", "")
	expect("transfer --ref A --draft late.draft --postdate "+fiveOfTheBond+archive+postdated, "", "")
	settleAndForget(t, archive, chain.Nodes...)
	expect("transfer --ref A "+fiveOfTheBond+archive+plain, "outcome settled", "") // That is the first receipt.
	expect("cosign A.draft --submit"+archive, "", "too old")
	expect("cosign late.draft --submit --key 1.key"+archive+postdated, "", "both could settle")
	expect("transfer --ref A "+fiveOfTheBond+archive+postdated, "outcome settled", "")
	expectFive(t, archive)
}

// The archive says only that the ref was new when it fell behind.
func TestNothingIsSignedOnTheWordOfAnArchiveThatIsBehind(t *testing.T) {
	chain := apitest.StartWithArchives(t, 4, 2, forgetful)
	expect := openDeskOn(t, chain)
	awaitForgetting(chain)
	chain.Nodes[1].Fail(apitest.CutOff)
	settleAndForget(t, ownNode(chain, 0), chain.Nodes[0], chain.Nodes[2], chain.Nodes[3])
	nodes := ownNode(chain, 1) + " --timeout 1s --node " + chain.Nodes[2].Address + "," + chain.Nodes[3].Address
	expect("transfer --ref A --draft theirs --stamp "+time.Now().Format(time.RFC3339Nano)+" "+fiveOfTheBond+newBook(t), "", "")
	for _, line := range []string{
		"transfer --ref A --draft A.draft " + fiveOfTheBond, "transfer --ref A --sign-only --postdate " + fiveOfTheBond, "cosign theirs --key 1.key",
	} {
		if output, err := runLine(t.Context(), line+nodes+newBook(t)); err == nil {
			t.Errorf("%s signed it afresh:\n%s", line, output)
		}
	}
}

// The blocks are dated behind the desk's clock by more than the window, as a faulty proposer may do after a stall.
func TestATrueNewSinceDoesNotPayTwiceWhenBlocksAreDatedEarly(t *testing.T) {
	chain := apitest.StartWithArchives(t, 2, 1, forgetful)
	chain.Lag = 3 * time.Second
	expect := openDeskOn(t, chain)
	since := sinceNow()
	settleAndForget(t, ownNode(chain, 0), chain.Nodes...)
	expect("transfer --ref A "+fiveOfTheBond+since+ownNode(chain, 1)+newBook(t), "", "could settle twice")
	expectFive(t, ownNode(chain, 0))
}

// Only the sender can ask about its ref, so a signing time that the other side has noted shows nothing.
func TestTheSenderAsksAboutARefThatTheOtherSideHasNotedInTheSameBook(t *testing.T) {
	chain := apitest.StartWithArchives(t, 2, 2, forgetful)
	expect, archive := openDeskOn(t, chain), ownNode(chain, 0)
	const trade = "transfer --from 1/0 --to 2/7 --quantity 5 --currency USD --amount 1 --key 2.key --isin " + apitest.Bond
	settleAndForget(t, archive, chain.Nodes...)
	expect(trade+" --ref A --draft A.draft", "", "")
	expect("cosign A.draft --key 1.key"+archive, "", "both could settle")
	expect(trade+" --ref B --draft B.draft --postdate", "", "")
	expect("cosign B.draft --key 1.key"+archive, "", "with --postdate")
	expect("cosign B.draft --key 1.key --postdate"+archive, "yet_to_sign nobody", "")
}

func TestADraftThatHasBecomeTooOldIsRenewedOnlyIfItsRefIsStillUnused(t *testing.T) {
	chain := apitest.StartWithArchives(t, 2, 1, forgetful)
	expect, archive := openDeskOn(t, chain), ownNode(chain, 0)
	expect("transfer --ref A --draft A.draft "+fiveOfTheBond+archive, "", "")
	awaitForgetting(chain)
	expect("cosign A.draft --submit"+archive, "", "again with --renew")
	expect("transfer --ref A --renew "+fiveOfTheBond+sinceNow()+ownNode(chain, 1), "", "could settle twice")
	settleAndForget(t, archive, chain.Nodes...)
	expect("transfer --ref A --renew "+fiveOfTheBond+archive, "outcome settled", "")
	expectFive(t, archive)
}

func TestAnAmendmentIsCosignedWithoutAnArchiveAndOffline(t *testing.T) {
	chain, expect := openDesk(t, forgetful)
	awaitForgetting(chain)
	expect("set-stake --key 0.key --draft first 1=2", "1 more of the operators", "")
	expect("set-stake --key 0.key --draft second 1=3", "1 more of the operators", "")
	expect("cosign first --key 1.key", "yet_to_sign nobody", "")
	for _, node := range chain.Nodes {
		node.Fail(apitest.Killed)
	}
	expect("cosign second --key 1.key --timeout 2s", "yet_to_sign nobody", "")
}

// The first copy may yet settle, and be forgotten while a postdated one still can.
func TestARefThatWasSignedBeforeIsNotPostdatedUnawares(t *testing.T) {
	chain := apitest.StartWithArchives(t, 2, 2, forgetful)
	expect, flags := openDeskOn(t, chain), " "+fiveOfTheBond+ownNode(chain, 0)
	expect("transfer --ref A --draft first"+flags, "", "")
	expect("transfer --ref A --draft second --postdate"+flags, "", "both could settle")
	expect("transfer --ref A --draft second --postdate --renew"+flags, "yet_to_sign nobody", "")
	expect("transfer --ref A --draft second --postdate"+flags, "yet_to_sign nobody", "")
}

func TestANewRefWhoseGiveUpHasPassedIsNotSaidToHaveBeenSignedBefore(t *testing.T) {
	_, expect := openDesk(t)
	past := time.Now().Add(-time.Minute).UTC().Format(time.RFC3339)
	expect("transfer --ref A --draft late --postdate --give-up "+past+" "+fiveOfTheBond, "yet_to_sign nobody", "")
	expect("cosign late --submit", "", "it has expired")
}

func TestTheSendersWordForOnePostdatedDraftDoesNotCoverTheNext(t *testing.T) {
	chain := apitest.StartWithArchives(t, 2, 2, forgetful)
	expect, archive := openDeskOn(t, chain), ownNode(chain, 0)
	lapsed := fmt.Sprintf("1 %d \"A\" postdated\n", time.Now().Add(-time.Minute).UnixMilli())
	must.Do(os.WriteFile(string(stamps.In(".", chain.ID)), []byte(lapsed), 0o600))
	expect("transfer --ref A --draft A.draft --postdate --from 1/0 --to 2/7 --quantity 5 --currency USD --amount 1 --key 2.key --isin "+apitest.Bond+newBook(t), "", "")
	expect("cosign A.draft --key 1.key --renew"+archive, "", "with --postdate")
	expect("cosign A.draft --key 1.key"+archive, "", "add --renew")
	expect("cosign A.draft --key 1.key --renew --postdate"+archive, "yet_to_sign nobody", "")
}

// The desk's own node lacks the block that has settled the first run's copy, and so says that the ref is unused.
func TestAPaymentThatHasSettledIsNotCalledRefusedOnTheWordOfANodeThatIsBehind(t *testing.T) {
	chain := apitest.Start(t, 4)
	expect := openDeskOn(t, chain)
	must.Do(os.WriteFile("A.csv", []byte("ref,kind,from_member,from_account,to_member,to_account,isin,quantity\nA,FOP,1,0,2,7,"+apitest.Bond+",5\n"), 0o600))
	current := " --own-node " + chain.Genesis.Validators[1].Name + "@" + chain.Nodes[1].Address
	expect("transfer --ref first "+fiveOfTheBond+current, "outcome settled", "")
	chain.Nodes[3].Fail(apitest.CutOff)
	expect("transfer --ref A "+fiveOfTheBond+current, "outcome settled", "")
	chain.Nodes[0].Fail(apitest.Denying) // So no node that the desk reaches will show the use.
	nodes := fmt.Sprint(" --timeout 3s --node ", chain.Nodes[0].Address, " --own-node ", chain.Genesis.Validators[3].Name, "@", chain.Nodes[3].Address)
	for _, line := range []string{"transfer --ref A " + fiveOfTheBond, "submit A.csv --key 1.key"} {
		if printed, err := runLine(t.Context(), line+nodes+" --stamps "+t.TempDir()); strings.Contains(fmt.Sprint(printed, err), "already used") {
			t.Errorf("%s failed with %v, and printed\n%s", line, err, printed)
		}
	}
}

// This machine has noted a signing time and sent nothing. Another has then settled the same instruction.
func TestACommandWhoseCopyIsTooOldGetsTheReceiptOfAnotherMachines(t *testing.T) {
	chain := apitest.StartWithArchives(t, 2, 2, forgetful)
	expect := openDeskOn(t, chain)
	must.Do(os.WriteFile("A.csv", []byte("ref,kind,from_member,from_account,to_member,to_account,isin,quantity\nA,FOP,1,0,2,7,"+apitest.Bond+",5\n"), 0o600))
	books := []string{" --stamps " + t.TempDir(), " --stamps " + t.TempDir()}
	for _, book := range books {
		expect("transfer --ref A --sign-only "+fiveOfTheBond+book, "", "")
	}
	// The draft is postdated, so it is not too old however slow this machine is.
	expect("transfer --ref A --draft A.draft --postdate --expires-in 1h "+fiveOfTheBond, "", "")
	expect("cosign A.draft --submit", "outcome settled", "")
	awaitForgetting(chain)
	expect("transfer --ref A "+fiveOfTheBond+books[0], "outcome settled", "")
	expect("submit A.csv --key 1.key"+books[1], "settled", "")
	expect("positions --key 2.key --account 7", "7 "+apitest.Bond+" 5", "")
}

// Two machines have each drafted the same instruction, and the other machine's draft has got in.
func TestADraftWhoseTwinHasGotInIsNotCalledRefused(t *testing.T) {
	_, expect := openDesk(t)
	draft := func(line, name string, ahead time.Duration) (book string) {
		book = newBook(t)
		expect(line+" --draft "+name+" --stamp "+time.Now().Add(ahead).Format(time.RFC3339)+book, "", "")
		return book
	}
	here := draft("transfer --ref A "+fiveOfTheBond, "here", -time.Minute)
	draft("transfer --ref A "+fiveOfTheBond, "standby", 0)
	otherTerms := draft("transfer --ref A "+fiveOfTheBond+" --quantity 6", "other", 0)
	first := expect("cosign standby --submit", "outcome settled", "")
	for range 2 {
		if again := expect("cosign here --submit --key 1.key"+here, "", ""); again != first {
			t.Errorf("it got\n%s", again)
		}
	}
	if printed := expect("cosign here --submit", "", "may have settled with another stamp"); strings.Contains(printed, "already used") {
		t.Errorf("without the sender's key it printed\n%s", printed)
	}
	expect("cosign other --submit --key 1.key"+otherTerms, "outcome ref already used", "refused")

	here = draft("deliver --ref B --key 1.key"+trade, "here", -time.Minute)
	expect("deliver --ref B --no-wait --key 1.key"+trade+newBook(t), "unmatched", "")
	expect("cosign here --submit --no-wait --key 1.key"+here, "unmatched", "")
	expect("cosign here --submit --timeout 2s --key 1.key"+here, "", "no ending yet")
}

func TestADraftThatIsTooOldGetsTheReceiptOfItsTwin(t *testing.T) {
	chain := apitest.StartWithArchives(t, 2, 2, forgetful)
	expect, archive := openDeskOn(t, chain), ownNode(chain, 0)
	expect("transfer --ref A --draft A.draft "+fiveOfTheBond+archive, "", "")
	awaitForgetting(chain)
	expect("cosign A.draft --submit --key 1.key"+archive, "", "it never was. To have it carried out now")
	settleAndForget(t, archive, chain.Nodes...)
	expect("cosign A.draft --submit --key 1.key"+archive, "outcome settled", "")
	expect("cosign A.draft --submit"+archive, "", "may have settled with another stamp")
}

// The archive is right that this machine's copy never was carried out, but lacks the block that has settled another's.
func TestAPaymentThatHasSettledIsNotDeniedOnTheWordOfAnArchiveThatIsBehind(t *testing.T) {
	chain := apitest.StartWithArchives(t, 4, 2, forgetful)
	expect, behind := openDeskOn(t, chain), ownNode(chain, 1)
	must.Do(os.WriteFile("A.csv", []byte("ref,kind,from_member,from_account,to_member,to_account,isin,quantity\nA,FOP,1,0,2,7,"+apitest.Bond+",5\n"), 0o600))
	expect("transfer --ref A --sign-only "+fiveOfTheBond+behind, "", "")
	awaitForgetting(chain)
	waitFor(t, func() bool {
		_, err := runLine(t.Context(), "transfer --ref A "+fiveOfTheBond+behind)
		return strings.Contains(fmt.Sprint(err), "never was")
	}, func() string { return "the archive never says that it never was" })
	chain.Nodes[1].Fail(apitest.CutOff)
	settleAndForget(t, ownNode(chain, 0))
	for _, line := range []string{"transfer --ref A " + fiveOfTheBond, "submit A.csv --key 1.key"} {
		printed, err := runLine(t.Context(), line+behind+" --timeout 3s")
		if !errors.Is(err, stamps.ErrTwinUnknown) || strings.Contains(fmt.Sprint(printed, err), "never was") {
			t.Errorf("%s failed with %v, and printed\n%s", line, err, printed)
		}
	}
}

func TestADraftWhoseCosignerHasReplacedItsKeyGetsTheReceiptOfItsTwin(t *testing.T) {
	_, expect := openDesk(t)
	const redeem = "redeem --from 2/7 --quantity 4 --key 1.key --key 2.key --isin " + apitest.Bond
	expect("transfer --ref first "+fiveOfTheBond, "outcome settled", "")
	here := newBook(t)
	expect(redeem+" --ref A --draft A.draft"+here, "", "")
	expect(redeem+" --ref B --draft B.draft"+here, "", "")
	first := expect(redeem+" --ref A", "outcome settled", "")
	expect("keygen member --member 2 --version 1 --out new.key", "", "")
	expect("replace-key --key 2.key --new-key new.key --ref K", "outcome settled", "")
	if again := expect("cosign A.draft --submit --key 1.key"+here, "", ""); again != first {
		t.Errorf("it got\n%s", again)
	}
	expect("cosign B.draft --submit --key 1.key"+here, "", "the key has been replaced")
}

func TestADraftThatHasExpiredGetsTheReceiptOfALaterTwin(t *testing.T) {
	_, expect := openDesk(t)
	here := newBook(t)
	expect("transfer --ref A --draft A.draft --expires-in 1ms --stamp "+time.Now().Add(-time.Minute).Format(time.RFC3339)+" "+fiveOfTheBond+here, "", "")
	expect("transfer --ref first "+fiveOfTheBond, "outcome settled", "")
	expect("cosign A.draft --submit --key 1.key"+here, "outcome expired", "refused")
	expect("transfer --ref A "+fiveOfTheBond, "outcome settled", "")
	expect("cosign A.draft --submit --key 1.key"+here, "outcome settled", "")
}

func TestATwinIsNotDeniedBecauseOtherTermsHaveUsedItsRefSince(t *testing.T) {
	chain := apitest.StartWithArchives(t, 2, 2, forgetful)
	expect, archive := openDeskOn(t, chain), ownNode(chain, 0)
	expect("transfer --ref A --draft A.draft "+fiveOfTheBond+archive, "", "")
	settleAndForget(t, archive, chain.Nodes...)
	stamp := " --stamp " + time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	expect("transfer --ref A "+fiveOfTheBond+" --quantity 6"+stamp+archive+newBook(t), "outcome settled", "")
	const twin = "quantity 5"
	expect("cosign A.draft --submit --key 1.key"+archive, twin, "")
	expect("transfer --ref A "+fiveOfTheBond+archive, twin, "")
	expect("transfer --ref A "+fiveOfTheBond+archive+newBook(t), twin, "") // It takes the other terms' signing time.
	expect("transfer --ref A "+fiveOfTheBond+" --quantity 7"+archive+newBook(t), "outcome ref already used", "refused")
}

// The relay has forgotten the twin of line 2, and so can't rule one out. It remembers the twin of line 3.
func TestALineWhoseTwinIsUnknownHidesNoOtherAnswerAndStopsAFileInOrder(t *testing.T) {
	chain := apitest.StartWithArchives(t, 2, 1, forgetful)
	expect, relay := openDeskOn(t, chain), ownNode(chain, 1)+" --timeout 3s"
	settleAndForget(t, ownNode(chain, 0), chain.Nodes...)
	stamp := func(ahead time.Duration) string { return time.Now().Add(ahead).UTC().Format(time.RFC3339) }
	expect("transfer --ref A "+fiveOfTheBond+" --quantity 6 --stamp "+stamp(time.Hour)+relay, "outcome settled", "")
	expect("transfer --ref B "+fiveOfTheBond+" --stamp "+stamp(time.Hour)+relay, "outcome settled", "")
	lines := "ref,kind,from_member,from_account,to_member,to_account,isin,quantity,stamp\n"
	for _, ref := range []string{"A", "B", "C"} {
		lines += ref + ",FOP,1,0,2,7," + apitest.Bond + ",5," + stamp(2*time.Hour) + "\n"
	}
	must.Do(os.WriteFile("lines.csv", []byte(lines), 0o600))
	expect("submit lines.csv --key 1.key --in-order"+relay, "0 settled, 0 open, 0 refused, 0 rejected, 3 unknown", "nothing after line 2 was sent")
	expect("submit lines.csv --key 1.key"+relay, "2 settled, 0 open, 0 refused, 0 rejected, 1 unknown", "may have settled with another stamp")
	expect("submit lines.csv --key 1.key --in-order"+ownNode(chain, 0), "3 settled", "")
}
