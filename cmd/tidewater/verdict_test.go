package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestNoCommandTakesAMembersOwnRefForAnOpenTradeThatItHasCosigned(t *testing.T) {
	_, expect := openDesk(t)
	expect(fundBuyer, "outcome settled", "")
	for _, ref := range []string{"unused", "cancelled", "settled"} {
		why := "cosigned"
		switch pay := "pay --key 2.key --from 2/0 --to 1/0 --currency USD --amount 1 --ref " + ref; ref {
		case "cancelled":
			expect(pay+" --hold --no-wait", "on hold", "")
			expect("cancel --key 2.key --target "+ref, "is cancelled", "")
		case "settled":
			expect(pay, "outcome settled", "")
			why = "has used the ref"
		}
		expect("transfer --key 1.key --key 2.key --hold --no-wait "+smallSale+" --ref "+ref, "on hold", "")
		clitest.WriteText(t, ".", "void.csv", fmt.Sprintf("ref,kind\n%s,VOID\n", ref))
		expect("submit void.csv --key 2.key", why, "may have stopped nothing")
		expect("void --key 2.key --ref "+ref, "", why)
		expect("cancel --key 2.key --target "+ref, "", "cosigned")
	}
}

func TestAVoidLineDoesWhatTheCommandDoes(t *testing.T) {
	_, expect := openDesk(t)
	expect("user add --ref UA-11 --key 1.key --name anna --role instruct --public-key "+expect("keygen user --plain --member 1 --out anna.key", "", ""), "settled", "")
	expect("transfer --key anna.key --ref A --from 1/0 --to 2/0 --no-wait"+bonds+"1", "awaiting approval", "")
	expect("transfer --key 1.key --ref H --from 1/0 --to 2/0 --hold --no-wait"+bonds+"1", "on hold", "")
	expect("transfer --key 1.key --ref S --from 1/0 --to 2/0"+bonds+"1", "outcome settled", "")
	clitest.WriteText(t, ".", "void.csv", "ref,kind\nA,VOID\nH,VOID\nS,VOID\nU,VOID\n")
	for range 2 {
		expect("submit void.csv --key 1.key", `line 2 (A): cancelled line 3 (H): not voided: a FOP has used the ref, and is "on hold" `+
			`line 4 (S): not voided: a FOP has used the ref, and is "settled" line 5 (U): cancelled 2 settled, 0 open, 2 refused`, "2 of 4 lines may have stopped nothing")
	}
}

func TestACancelThatIsRunAgainAnswersAsTheFirstWould(t *testing.T) {
	_, expect := openDesk(t)
	expect("user add --ref UA-11 --key 1.key --name anna --role instruct --public-key "+expect("keygen user --plain --member 1 --out anna.key", "", ""), "settled", "")
	expect("fund --key 2.key --ref F --to 1/0 --currency USD --amount 9", "outcome settled", "")
	expect("ask-withdrawal --key anna.key --ref W --from 1/0 --currency USD --amount 2 --no-wait", "awaiting approval", "")
	expect("transfer --key 1.key --key 2.key --hold --no-wait "+smallSale, "on hold", "")
	const cancel = "cancel --key 2.key --target T-1 --target-sender 1"
	for range 2 {
		expect("cancel --key anna.key --target W", "cancelled", "")
		expect(cancel+" --no-wait", "cancellation requested", "")
	}
	waited := make(chan error)
	go func() { _, err := runLine(t.Context(), cancel); waited <- err }()
	expect("cancel --key 1.key --target T-1", "is cancelled", "")
	must.Succeed(t, <-waited)
}

// openPruningDesk has no archive. Member 2 has bought under member 1's ref T-1, elsewhere, and that block is pruned.
// So are those of any further commands.
func openPruningDesk(t *testing.T, commands ...string) func(line, printed, failure string) string {
	chain := apitest.StartPruning(t, 2, 0, func(file *genesis.File) { file.Parameters.CheckpointInterval = 8 })
	expect := openDeskOn(t, chain)
	expect("fund --key 2.key --ref F --to 2/0 --currency USD --amount 99000", "outcome settled", "")
	expect("transfer --key 1.key --key 2.key "+smallSale, "outcome settled", "")
	for _, line := range commands {
		expect(line, "outcome settled", "")
	}
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	for _, node := range chain.Nodes {
		awaitPruning(t, node)
	}
	return expect
}

func TestVoidNeedsNoArchive(t *testing.T) {
	expect := openPruningDesk(t)
	expect("void --key 2.key --ref T-2", "outcome cancelled", "")
	expect("pay --key 2.key --from 2/0 --to 1/0 --currency USD --amount 1 --hold --no-wait --ref W-1", "on hold", "")
	expect("cancel --key 2.key --target W-1", "is cancelled", "")
	expect("cancel --key 2.key --target W-1", "outcome cancelled", "")
	clitest.WriteText(t, ".", "void.csv", "ref,kind\nT-3,VOID\nW-1,VOID\n")
	expect("submit void.csv --key 2.key", "2 settled", "")
}

func TestAVoidOfOwnRefsNeedsNoArchive(t *testing.T) {
	openPruningDesk(t)("void --key 2.key --ref T-2 --own-refs", "outcome cancelled", "")
}

func TestVoidKnowsOfASettledTradeThatWasCosignedOnAnotherMachine(t *testing.T) {
	_, expect := openDesk(t)
	expect(fundBuyer, "outcome settled", "")
	expect("user add --key 2.key --ref U --name ben --role instruct --accounts 0 --prefix T --public-key "+expect("keygen user --plain --member 2 --out ben.key", "", ""), "settled", "")
	expect("transfer --key 1.key --key 2.key "+smallSale, "outcome settled", "")
	moveToAnotherMachine(t)
	const failure = `which you have cosigned, is "settled"`
	for _, key := range []string{"2.key", "ben.key"} {
		expect("void --ref T-1 --key "+key, "", failure)
	}
	must.Succeed(t, os.WriteFile("voids.csv", []byte("ref,kind,sender\nT-1,VOID,2\nT-2,VOID,2\n"), 0o600))
	expect("submit voids.csv --key 2.key", "1 settled, 0 open, 1 refused", "1 of 2")
}

func TestVoidKnowsOfACosignedTradeBehindManyOutcomes(t *testing.T) {
	testkit.Slow(t)
	_, expect := openDesk(t)
	expect(fundBuyer, "outcome settled", "")
	expect("transfer --key 1.key --key 2.key "+smallSale, "outcome settled", "")
	lines := "ref,kind,sender\n"
	for i := range 2048 {
		lines += fmt.Sprintf("G-%04d,VOID,2\n", i)
	}
	must.Succeed(t, os.WriteFile("voids.csv", []byte(lines), 0o600))
	expect("submit voids.csv --key 2.key", "2048 settled", "")
	expect("void --ref T-1 --key 2.key", "", `which you have cosigned, is "settled"`)
}

func TestVoidKnowsOfACosignedTradeWhoseBlockIsPruned(t *testing.T) {
	testkit.Slow(t)
	expect := openPruningDesk(t)
	clitest.WriteText(t, ".", "void.csv", "ref,kind\nT-1,VOID\n")
	for _, line := range []string{"void --key 2.key --ref T-1", "submit void.csv --key 2.key"} {
		if printed, err := runLine(t.Context(), line); cli.StatusOf(err) != cli.Undecided || strings.Contains(printed, "cancelled") {
			t.Errorf("%s: %v\n%s", line, err, printed)
		}
	}
	expect("submit void.csv --key 2.key", "were not searched", "undecided")
}

func TestVoidTakesATradeThatWasCosignedUnderAnOwnRefByThatRef(t *testing.T) {
	_, expect := openDesk(t)
	expect(fundBuyer, "outcome settled", "")
	expect("transfer --key 1.key --key 2.key --cosigner-ref B-1 "+smallSale, "outcome settled", "")
	expect("void --key 2.key --ref T-1", "outcome cancelled", "")
	expect("void --key 2.key --ref B-1", "outcome settled", "not voided")
}

func TestAVoidLineIsUndecidedInAStall(t *testing.T) {
	chain := apitest.Start(t, 2, withTrueInterval)
	stop := chain.Run(50 * time.Millisecond)
	expect := deskFor(t, chain)
	clitest.WriteText(t, ".", "void.csv", "ref,kind\nT-1,VOID\n")
	expect("submit void.csv --key 2.key", "1 settled", "")
	stop()
	time.Sleep(100 * time.Millisecond) // The newest block is no longer fresh.
	expect("submit void.csv --key 2.key --timeout 1s", "0 refused", "1 of 1 lines are undecided")
}

func TestEachQuestionAboutAFileOfVoidsHasItsOwnTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far := func(ctx context.Context, _ instruction.Signer, _ client.TradeFilter) (client.OpenTrades, error) {
			time.Sleep(160 * time.Millisecond)
			return client.OpenTrades{}, ctx.Err()
		}
		_, err := findCosigned(t.Context(), time.Minute, far, instruction.Signer{}, make([]string, 120_000))
		must.Succeed(t, err)
	})
}

func TestTheClientsVoidKnowsOfASettledTradeThatItsKeyHasSigned(t *testing.T) {
	chain, expect := openDesk(t)
	expect(fundBuyer, "outcome settled", "")
	expect("transfer --key 1.key --key 2.key "+smallSale, "outcome settled", "")
	var nodes []client.Node
	for _, node := range chain.Nodes {
		nodes = append(nodes, client.Node{Address: node.Address})
	}
	c := must.Get(client.New(client.Options{Genesis: chain.Genesis, Nodes: nodes}))
	defer c.Close()
	if r, err := c.Void(t.Context(), ledgertest.Signer(2, 0), "T-1"); err == nil && r.Instruction.Kind == instruction.Void {
		t.Error("Void has the receipt of a VOID")
	}
	const joint, own = "transfer --key 1.key --key 2.key " + smallSale, "pay --key 2.key --from 2/0 --to 1/0 --currency USD --amount 1 --hold --no-wait"
	expect(joint+" --ref open --hold --no-wait", "on hold", "")
	expect(joint+" --ref refused --quantity 9999999999", "short of", "refused")
	expect(joint+" --ref both", "outcome settled", "")
	expect(own+" --ref both", "on hold", "")
	expect("cancel --key 2.key --target both", "is cancelled", "")
	for ref, want := range map[string]string{"T-1": "DVP settled", "open": "DVP on hold", "refused": "VOID not permitted", "both": "DVP settled", "new": "VOID cancelled"} {
		if r := must.Get(c.Void(t.Context(), ledgertest.Signer(2, 0), ref)); fmt.Sprint(r.Instruction.Kind, " ", r.Outcome) != want {
			t.Errorf("the void of %s gives a %v that is %v", ref, r.Instruction.Kind, r.Outcome)
		}
	}
	expect("void --key 2.key --ref refused", "outcome not permitted", "")
}

// A relay that holds such an instruction can submit it later, just as this does.
func TestAVoidStopsWhatItsKeyHasSignedTogetherWithTheSender(t *testing.T) {
	_, expect := openDesk(t)
	expect(fundBuyer, "outcome settled", "")
	expect("void --key 2.key --ref T-1", "outcome cancelled", "")
	if _, err := runLine(t.Context(), "transfer --key 1.key --key 2.key "+smallSale); err == nil {
		t.Error("it has settled after the void")
	}
}

func TestAVoidOfAUsedRefStopsWhatItsKeyHasSignedTogetherWithTheSender(t *testing.T) {
	_, expect := openDesk(t)
	expect(fundBuyer, "outcome settled", "")
	for _, ref := range []string{"T-1", "T-2"} {
		expect("pay --key 2.key --from 2/0 --to 1/0 --currency USD --amount 1 --hold --no-wait --ref "+ref, "on hold", "")
		expect("cancel --key 2.key --target "+ref, "is cancelled", "")
	}
	expect("void --key 2.key --ref T-1", "outcome cancelled", "")
	expect("transfer --key 1.key --key 2.key "+smallSale, "outcome cancelled", "cancelled")
	expect("cancel --key 2.key --target T-2", "outcome cancelled", "")
	expect("transfer --key 1.key --key 2.key "+smallSale+" --ref T-2", "outcome settled", "")
}

func TestALimitedUserActsOnAJointTradeWhateverItsOtherAccountsDo(t *testing.T) {
	_, expect := openDesk(t)
	expect(fundBuyer, "outcome settled", "")
	for name, rights := range map[string]string{"anna": "instruct", "ben": "approve --unlimited", "cleo": "instruct --unlimited"} {
		key := expect("keygen user --plain --member 2 --out "+name+".key", "", "")
		expect(fmt.Sprintf("user add --key 2.key --ref U-%s --name %[1]s --prefix %[1]s --accounts 0 --role %s --public-key %s", name, rights, key), "settled", "")
	}
	expect("transfer --key 1.key --key anna.key --hold --no-wait "+smallSale, "awaiting approval", "")
	expect("open --key 2.key --ref O-1 --account 2/OTHER", "outcome settled", "")
	expect("approve T-1 --sender 1 --key ben.key", "outcome settled", "")
	for _, account := range []string{"A", "B"} {
		expect("cancel --key cleo.key --target T-1 --target-sender 1 --no-wait", "cancellation requested", "")
		expect("open --key 2.key --ref O-"+account+" --account 2/"+account, "outcome settled", "")
	}
}

func TestARepeatedCancelOfAnOwnTargetNeedsNoArchive(t *testing.T) {
	testkit.Slow(t)
	expect := openPruningDesk(t)
	const pay = "pay --key 2.key --from 2/0 --to 1/0 --currency USD --amount 1 --hold --no-wait --ref "
	expect(pay+"W-1", "on hold", "")
	expect("cancel --key 2.key --target W-1", "is cancelled", "")
	expect("cancel --key 2.key --target T-1", "", "--target-sender 2")
	expect("cancel --key 2.key --target W-1 --target-sender 2", "outcome cancelled", "")
	expect(pay+"W-2", "on hold", "")
	for range 2 {
		expect("release --key 2.key --ref R-2 --target W-2 --target-sender 2", "has been released", "")
	}
	if _, err := runLine(t.Context(), "cancel --key 2.key --target W-2 --target-sender 2"); err == nil || cli.StatusOf(err) == cli.Undecided {
		t.Errorf("to cancel what has settled gives %v", err)
	}
}

func TestAVoidLineIsJudgedForItsOwnSender(t *testing.T) {
	_, expect := openDesk(t)
	expect(fundBuyer, "outcome settled", "")
	expect("transfer --key 1.key --key 2.key "+smallSale, "outcome settled", "")
	clitest.WriteText(t, ".", "void.csv", "ref,kind,sender\nT-1,VOID,2\n")
	if _, err := runLine(t.Context(), "submit void.csv --key 1.key --key 2.key"); err == nil {
		t.Error("a settled trade passes for void")
	}
}

func TestALimitedUsersVoidPassesNoTradeThatIsWithheldFromHer(t *testing.T) {
	for _, version := range []genesis.Version{genesis.Version4, genesis.NewestVersion} {
		checkLimitedUsersVoid(t, version)
	}
}

func checkLimitedUsersVoid(t *testing.T, version genesis.Version) {
	_, expect := openDesk(t, func(file *genesis.File) { file.Version = version })
	expect(fundBuyer, "outcome settled", "")
	expect("open --key 2.key --ref O-1 --account 2/OTHER", "outcome settled", "")
	expect("user add --key 2.key --ref U --name dora --role instruct --unlimited --accounts OTHER --prefix T --public-key "+expect("keygen user --plain --member 2 --out dora.key", "", ""), "settled", "")
	expect("transfer --key 1.key --key 2.key "+smallSale, "outcome settled", "")
	if _, err := runLine(t.Context(), "void --ref T-1 --key dora.key"); err == nil {
		t.Error("a settled trade passes for void")
	}
	clitest.WriteText(t, "", "voids.csv", "ref,kind\nT-1,VOID\n")
	for _, line := range []string{"void --ref T-1", "submit voids.csv"} {
		if _, err := runLine(t.Context(), line+" --key dora.key"); cli.StatusOf(err) != cli.Undecided {
			t.Errorf("%s has status %d: %v", line, cli.StatusOf(err), err)
		}
	}
	if version == genesis.Version4 {
		expect("void --ref T-2 --key dora.key", "", "only some accounts") // So the failure doesn't show her which refs have trades.
	} else {
		expect("void --ref T-2 --key dora.key", "outcome cancelled", "")
	}
	expect("void --ref T-2 --key dora.key --own-refs", "outcome cancelled", "")
}

func TestAHoldMayNameItsOwnMemberAsTheTargetsSender(t *testing.T) {
	_, expect := openDesk(t)
	expect(fundBuyer, "outcome settled", "")
	expect("pay --key 2.key --from 2/0 --to 1/0 --currency USD --amount 1 --hold --no-wait --ref W-1", "on hold", "")
	expect("hold --key 2.key --target W-1 --target-sender 2", "has been put on hold", "")
}
