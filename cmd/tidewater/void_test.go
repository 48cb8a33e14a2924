package main

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const (
	jointSale  = "transfer --key 1.key --key 2.key " + smallSale
	ownPayment = "pay --from 2/0 --to 1/0 --currency USD --amount 1 --no-wait"
)

func addUser(expect func(line, printed, failure string) string, name, rights string) {
	key := expect("keygen user --plain --member 2 --out "+name+".key", "", "")
	expect(fmt.Sprintf("user add --key 2.key --ref U-%s --name %[1]s --public-key %s %s", name, key, rights), "outcome settled", "")
}

func clientOfChain(t *testing.T, chain *apitest.Chain) *client.Client {
	var nodes []client.Node
	for _, node := range chain.Nodes {
		nodes = append(nodes, client.Node{Address: node.Address})
	}
	c := must.Get(client.New(client.Options{Genesis: chain.Genesis, Nodes: nodes}))
	t.Cleanup(c.Close)
	return c
}

func voidsOf(prefix string, count int) string {
	lines := "ref,kind\n"
	for i := range count {
		lines += fmt.Sprintf("%s-%04d,VOID\n", prefix, i)
	}
	return lines
}

func TestAUsersVoidFailsIfItCanStopNothing(t *testing.T) {
	chain, expect := openDesk(t)
	expect(fundBuyer, "outcome settled", "")
	addUser(expect, "anna", "--role instruct --unlimited --prefix A-")
	addUser(expect, "bea", "--role approve --unlimited --prefix B-")
	expect(ownPayment+" --hold --key 2.key --ref T-1", "on hold", "")
	expect("cancel --key 2.key --target T-1", "is cancelled", "")
	clitest.WriteText(t, ".", "void.csv", "ref,kind\nT-1,VOID\n")
	for _, key := range []string{"anna.key", "bea.key"} {
		expect("void --ref T-1 --key "+key, "", "not one that this user may use")
		expect("submit void.csv --key "+key, "0 settled", "undecided")
		if _, err := clientOfChain(t, chain).Void(t.Context(), must.Get(readSigner(key)), "T-1"); !client.IsUndecided(err) {
			t.Errorf("Void with %s gives %v", key, err)
		}
	}
	expect("transfer --key 1.key --key anna.key "+smallSale, "outcome settled", "")
}

func TestAnApproversVoidOfWhatAwaitsApprovalStopsJointSignatures(t *testing.T) {
	t.Run("some accounts", func(t *testing.T) { voidAsApprover(t, " --accounts 0") })
	t.Run("all accounts", func(t *testing.T) { voidAsApprover(t, "") }) // Bug 1860.
}

func TestAnApproverCanVoidAColleaguesCosignersRef(t *testing.T) {
	_, expect := openDesk(t)
	addUser(expect, "anna", "--role instruct --prefix A-")
	addUser(expect, "bea", "--role approve --prefix B-")
	expect("transfer --key 1.key --draft sale "+smallSale, "yet_to_sign member 2", "")
	expect("cosign sale --key anna.key --ref A-9 --submit --no-wait", "awaiting approval", "")
	expect("void --key bea.key --ref A-9", "outcome cancelled", "")
}

func TestAVoidThatFailsStopsNoJointTrade(t *testing.T) {
	_, expect := openDesk(t)
	expect(fundBuyer, "outcome settled", "")
	addUser(expect, "anna", "--role instruct")
	addUser(expect, "cleo", "--role instruct")
	expect(ownPayment+" --key anna.key --ref T-1", "awaiting approval", "")
	expect("void --key cleo.key --ref T-1", "", "not voided")
	expect(jointSale, "outcome settled", "")
}

func voidAsApprover(t *testing.T, accounts string) {
	_, expect := openDesk(t)
	expect(fundBuyer, "outcome settled", "")
	addUser(expect, "anna", "--role instruct")
	addUser(expect, "bea", "--role approve --prefix B-"+accounts)
	expect(ownPayment+" --key anna.key --ref T-1", "awaiting approval", "")
	for range 2 {
		expect("void --key bea.key --ref T-1", "outcome cancelled", "")
	}
	expect(jointSale, "outcome cancelled", "cancelled")
}

func TestALimitedUsersVoidOfAUsedRefPassesNoTradeThatIsWithheldFromHer(t *testing.T) {
	chain, expect := openDesk(t)
	expect(fundBuyer, "outcome settled", "")
	expect("open --key 2.key --ref O-1 --account 2/OTHER", "outcome settled", "")
	addUser(expect, "dora", "--role instruct --unlimited --accounts OTHER --prefix T")
	expect("pay --from 2/OTHER --to 1/0 --currency USD --amount 1 --no-wait --hold --key dora.key --ref T-1", "on hold", "")
	expect("cancel --key dora.key --target T-1", "is cancelled", "")
	expect(jointSale, "outcome settled", "")
	expect("void --key dora.key --ref T-1", "", "only some accounts")
	if _, err := clientOfChain(t, chain).Void(t.Context(), must.Get(readSigner("dora.key")), "T-1"); !client.IsUndecided(err) {
		t.Errorf("Void gives %v", err)
	}
}

func TestAVoidStopsJointSignaturesThoughAnOwnInstructionWasRefused(t *testing.T) {
	_, expect := openDesk(t)
	expect(ownPayment+" --key 2.key --ref T-1", "short of cash", "refused")
	expect(fundBuyer, "outcome settled", "")
	expect("void --key 2.key --ref T-1", "short of cash", "not voided")
	expect(jointSale, "outcome cancelled", "cancelled")
}

func TestARepeatedVoidAsksTheLedgerAnew(t *testing.T) {
	testkit.Slow(t)
	chain, expect := openDesk(t, func(file *genesis.File) {
		file.Parameters.RefsKept, file.Parameters.ClockTolerance = 64, 1000
	})
	expect(fundBuyer, "outcome settled", "")
	expect("void --key 2.key --ref T-1", "outcome cancelled", "")
	clitest.WriteText(t, ".", "others.csv", voidsOf("V", 200))
	expect("submit others.csv --key 2.key", "200 settled", "")
	time.Sleep(1500 * time.Millisecond) // A forgotten void still stops what was signed within the tolerance.
	expect(jointSale, "outcome settled", "")
	expect("void --key 2.key --ref T-1", "", `which you have cosigned, is "settled"`)
	clitest.WriteText(t, ".", "void.csv", "ref,kind\nT-1,VOID\n")
	expect("submit void.csv --key 2.key", "0 settled, 0 open, 1 refused", "may have stopped nothing")
	if r := must.Get(clientOfChain(t, chain).Void(t.Context(), ledgertest.Signer(2, 0), "T-1")); r.Instruction.Kind != instruction.DVP {
		t.Errorf("Void gives a %v", r.Instruction.Kind)
	}
}

// The trade arrives once the ledger has some of the stand-ins. Either it is stopped, or the file fails.
func TestAFileOfVoidsPassesNoTradeThatArrivesMeanwhile(t *testing.T) {
	testkit.Slow(t)
	const count = 3000
	chain, expect := openDesk(t)
	expect(fundBuyer, "outcome settled", "")
	for _, ref := range []string{"V-0000", "V-2999"} { // The lines at either end have the history read.
		expect(jointSale+" --quantity 9999999999 --ref "+ref, "short of", "refused")
	}
	clitest.WriteText(t, ".", "void.csv", voidsOf("V", count))
	rows := func(header, row string) string {
		return header + strings.ReplaceAll(strings.TrimPrefix(voidsOf("V", count), "ref,kind"), "VOID", row)
	}
	clitest.WriteText(t, ".", "pay.csv", rows("ref,kind,from_member,from_account,to_member,to_account,currency,amount,hold", "PAY,2,0,1,0,USD,1,true"))
	expect("submit pay.csv --key 2.key", "3000 open", "")
	cancels := "ref,kind,target\n"
	for i := range count {
		cancels += fmt.Sprintf("W-%04d,CANCEL,V-%04[1]d\n", i)
	}
	clitest.WriteText(t, ".", "cancel.csv", cancels)
	expect("submit cancel.csv --key 2.key", "3000 settled", "")

	c, voided, standIns := clientOfChain(t, chain), make(chan error, 1), 0
	from := client.FeedRequest{From: receipt.Cursor{Height: must.Get(c.Final(t.Context())).Height}, Follow: true}
	go func() { _, err := runLine(t.Context(), "submit void.csv --key 2.key"); voided <- err }()
	_ = c.Feed(t.Context(), ledgertest.Signer(2, 0), from, func(page *receipt.FeedPage) error {
		for _, o := range page.Outcomes {
			if o.Instruction.Kind == instruction.Reserve {
				standIns++
			}
		}
		if standIns > count/10 {
			return io.EOF
		}
		return nil
	})
	sale := instruction.Instruction{Kind: instruction.DVP, Ref: fmt.Sprintf("V-%04d", count/2), From: instruction.Account{Member: 1, ID: "0"},
		To: instruction.Account{Member: 2, ID: "0"}, ISIN: apitest.Bond, Quantity: 1, Currency: "USD", Amount: 1}
	traded := must.Get(c.Transfer(t.Context(), &sale, ledgertest.Signer(1, 0), ledgertest.Signer(2, 0))).Outcome
	if err := <-voided; (err == nil) != (traded == instruction.Cancelled) {
		t.Errorf("the file gives %v, and the trade %v", err, traded)
	}
}

func TestAVoidPassesNoOperationThatWasSignedJointly(t *testing.T) {
	chain, expect := openDesk(t)
	c := clientOfChain(t, chain)
	suspension := instruction.Instruction{Kind: instruction.Suspend, By: 0, Ref: "S-1", Subject: 2}
	if r := must.Get(c.Transfer(t.Context(), &suspension, ledgertest.Signer(0, 0), ledgertest.Signer(1, 0))); r.Outcome != instruction.Settled {
		t.Fatal(r.Outcome)
	}
	expect("void --key 1.key --ref S-1", "", "may have signed an operation")
	if _, err := c.Void(t.Context(), ledgertest.Signer(1, 0), "S-1"); !client.IsUndecided(err) {
		t.Errorf("Void gives %v", err)
	}
}

func TestARefusedTradeHidesNoOperationOfTheSameRef(t *testing.T) {
	if openbug.Fails(t, 1825, "passes for void") {
		return
	}
	chain, expect := openDesk(t)
	expect("transfer --key 2.key --key 1.key "+smallSale+" --from 2/0 --to 1/0 --ref S-1", "short of", "refused")
	suspension := instruction.Instruction{Kind: instruction.Suspend, By: 0, Ref: "S-1", Subject: 2}
	if r := must.Get(clientOfChain(t, chain).Transfer(t.Context(), &suspension, ledgertest.Signer(0, 0), ledgertest.Signer(1, 0))); r.Outcome != instruction.Settled {
		t.Fatal(r.Outcome)
	}
	if _, err := runLine(t.Context(), "void --key 1.key --ref S-1"); err == nil {
		t.Error("a settled operation passes for void")
	}
}
