package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// openDesk starts a chain, and moves to a directory with its files and the keys
// 0.key to 3.key. There, expect runs a command that must print some words, and
// must fail with some others unless those are empty.
func openDesk(t *testing.T, adjustments ...func(*genesis.File)) (chain *apitest.Chain, expect func(line, printed, failure string) string) {
	chain = apitest.Start(t, 2, adjustments...)
	return chain, openDeskOn(t, chain)
}

// withTrueInterval gives the chain the interval at which openDeskOn makes blocks. Without it, an old block is fresh for 2 s.
func withTrueInterval(file *genesis.File) { file.Parameters.BlockInterval = 50 }

func openDeskOn(t *testing.T, chain *apitest.Chain) (expect func(line, printed, failure string) string) {
	chain.Run(50 * time.Millisecond)
	return deskFor(t, chain)
}

// deskFor leaves it to its caller to make blocks.
func deskFor(t *testing.T, chain *apitest.Chain) (expect func(line, printed, failure string) string) {
	t.Chdir(t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir()) // The tests' networks have the same id.
	writeDeskFiles(t, chain, ".")
	return func(line, printed, failure string) string {
		t.Helper()
		output, err := runLine(t.Context(), line)
		if words := strings.Join(strings.Fields(output), " "); !strings.Contains(words, printed) {
			t.Errorf("%s: want %q in\n%s", line, printed, output)
		}
		if (err == nil) != (failure == "") || err != nil && !strings.Contains(err.Error(), failure) {
			t.Errorf("%s: got %v, want %q", line, err, failure)
		}
		return strings.TrimSpace(output)
	}
}

func writeDeskFiles(t *testing.T, chain *apitest.Chain, dir string) {
	addresses := []config.Address{{Peer: "host:1", API: "https://" + chain.Nodes[0].Address}, {Peer: "host:2", API: "https://" + chain.Nodes[1].Address}}
	err := errors.Join(chain.Genesis.Save(dir+"/genesis.json"), config.WriteAddresses(dir+"/addresses.csv", addresses))
	for member := range uint64(4) {
		key := config.MemberKey{Member: member, Signing: config.Seed(ledgertest.Signer(member, 0).Secret.(ed25519.PrivateKey).Seed())}
		err = errors.Join(err, key.Write(fmt.Sprint(dir, "/", member, ".key")))
	}
	if err != nil {
		t.Fatal(err)
	}
}

// runLine runs a command in this process, and returns what it printed.
func runLine(ctx context.Context, line string) (string, error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetArgs(strings.Fields(line))
	root.SetOut(&output)
	root.SetErr(io.Discard)
	root.SilenceUsage = true // As cli.Run has it.
	err := root.ExecuteContext(ctx)
	return output.String(), err
}

func TestADesksDay(t *testing.T) {
	chain, expect := openDesk(t)
	const transfer = "transfer --key 1.key --from 1/0 --to 2/7 --isin " + apitest.Bond
	expect(transfer+" --ref A --quantity 5 --receipt A.json", "status final outcome settled", "")
	expect(transfer+" --ref A --quantity 5 --json", `"outcome": "settled"`, "")
	expect(transfer+" --ref A --quantity 6", "outcome ref already used", "refused")
	expect(transfer+" --ref B --quantity 0", "", "quantity:")
	expect(transfer+" --ref B --quantity 1 --currency USD --amount 9", "", "member 2")
	expect(transfer+" --ref B --quantity 1 --currency USD --amount 9 --key 2.key", "currency USD amount 9.00", "short of cash")
	expect(transfer+" --ref B --quantity 1 --amount 9.005 --currency USD", "", "more decimals than the 2 of USD")
	expect(transfer+" --ref C --quantity 1 --sign-only", `"instructions": [ "`, "")
	expect(transfer+" --ref C --quantity 1 --sign-only", `"instructions"`, "")
	expect("status C --key 1.key", "status unknown", "")
	expect("status A --key 1.key --wait", "quantity 5", "")
	expect("status", "condition healthy", "")
	expect("positions --key 2.key --account 7", "quantity 7 "+apitest.Bond+" 5", "")
	expect("token --key 2.key --json --node "+chain.Nodes[1].Address, `"token": "`, "")
	expect("verify --check-keys A.json", "A.json: verified status final outcome settled", "")

	genuine, _ := os.ReadFile("A.json")
	os.WriteFile("forged.json", bytes.Replace(genuine, []byte(`"quantity": "5"`), []byte(`"quantity": "6"`), 1), 0o600)
	expect("verify --json forged.json A.json", `"verified": false`, "1 of 2 did not verify")

	expect("authorisation B --key 1.key", "signer_2 2 signer_2_key_version 0", "")
	expect("authorisation A --sender 1 --key 2.key --out signed.json --node "+chain.Nodes[0].Address, "signer_1 1", "")
	expect("authorisation A --sender 1 --key 3.key", "", "that you are a party to")
	expect("verify signed.json", "signed.json: verified status final outcome settled", "")
	genuine, _ = os.ReadFile("signed.json")
	os.WriteFile("forged.json", bytes.Replace(genuine, []byte(`"signer_1": "1"`), []byte(`"signer_1": "3"`), 1), 0o600)
	expect("verify forged.json", "NOT VERIFIED", "1 of 1 did not verify")

	chain.Nodes[1].Fail(apitest.CatchingUp)
	expect("status --node "+chain.Nodes[1].Address, "condition catching up", "")
	expect(transfer+" --ref D --quantity 1 --timeout 2s --node "+chain.Nodes[1].Address, "", "nothing was sent")
}

const trade = " --from 1/0 --to 2/0 --isin " + apitest.Bond + " --quantity 5 --currency USD --amount 0.70"

func TestMatching(t *testing.T) {
	_, expect := openDesk(t)
	expect("fund --key 2.key --ref F --to 2/0 --currency USD --amount 1", "outcome settled", "")
	expect("deliver --key 2.key --ref A"+trade, "", "for member 1 to send")
	expect("deliver --key 1.key --ref A --no-wait"+trade, "status open step unmatched", "")
	expect("deliver --key 1.key --ref A --timeout 2s"+trade, "", "may still settle")
	expect("trades --key 1.key", "member 2 to receive A 1/0 2/0", "")
	expect("trades --key 2.key --json", `"ref": "A"`, "")
	expect("trades --key 2.key --counterparty 3", "0 open", "")
	var seller sync.WaitGroup
	seller.Go(func() { expect("deliver --key 1.key --ref A"+trade, "outcome settled kind DELIVER", "") })
	expect("receive --key 2.key --ref B"+trade, "outcome settled kind RECEIVE", "")
	seller.Wait()

	expect("cancel --key 1.key --ref late --target A", "nothing to cancel", "refused")
	expect("receive --key 2.key --ref C --no-wait"+trade, "step unmatched", "")
	expect("cancel --key 2.key --ref D --target C", "outcome done: C is cancelled", "")
	expect("receive --key 2.key --ref C"+trade, "outcome cancelled", "refused")
	expect("receive --key 2.key --ref E --expires-in 1s"+trade, "outcome lapsed", "refused")
}

func TestSupplyAndStatements(t *testing.T) {
	_, expect := openDesk(t)
	const bond = " --isin GB0002634946 --quantity "
	expect("issue --key 2.key --ref A --to 2/0"+bond+"9", "", "not permitted")
	expect("issue --key 1.key --ref A --to 2/0 --quantity 9 --isin "+apitest.Bond, "outcome settled", "")
	expect("issue --key 3.key --ref A --to 2/0 --quantity 9 --isin "+apitest.Bond, "", "not permitted")
	var issued struct{ Height string }
	json.Unmarshal([]byte(expect("issue --key 3.key --ref =B --json --to 2/0"+bond+"9", "settled", "")), &issued)
	expect("issue --key 1.key --ref B --to 2/0"+bond+"9", "", "not permitted")
	expect("redeem --key 3.key --ref C --from 2/0"+bond+"4", "", "member 2 must sign too")
	expect("redeem --key 3.key --ref C --draft C --from 2/0"+bond+"4", "yet_to_sign member 2", "")
	expect("cosign C --key 1.key", "", "for member 3 to send")
	expect("cosign C --key 2.key --ref own-C --submit", "outcome settled", "")
	expect("fund --key 2.key --ref F --to 2/0 --currency USD --amount 1", "outcome settled", "")
	expect("withdraw --key 2.key --ref W --from 2/0 --currency USD --amount 0.3", "outcome settled", "")

	at := issued.Height
	expect("statement --key 2.key", ",0,GB0002634946,-4,REDEEM,C,3,", "")
	expect("statement --key 2.key", ",0,USD,0.70,,,,,,", "")
	expect("statement --key 2.key --from-height "+at+" --to-height "+at, "1000000009,,,,,,,,,,,,,,,,,,,,, movement,"+at+`,0,GB0002634946,9,ISSUE,"""=B""",3,`, "")
	expect("statement --key 2.key --json --to-height "+at, `"closing": [ { "account": "0", "asset": "GB0002634946", "quantity": "9" }`, "")
	expect("statement --key 2.key --to-height 999999", "", "not final yet")
}

func TestMembership(t *testing.T) {
	_, expect := openDesk(t)
	admit := "admit --ref A --member 9 --bic ALDRGB2L --public-key " + expect("keygen member --plain --member 9 --out 9.key", "", "")
	expect(admit+" --key 2.key", "", "not an operator")
	expect(admit+" --key 1.key", "", "1 more of the operators")
	expect(admit+" --key 1.key --draft A", "signed_by 1", "")
	expect("cosign A --submit", "", "nothing was sent")
	expect("cosign A --key 0.key --ref own-A --json", `"yet_to_sign": "nobody"`, "")
	signed, _ := os.ReadFile("A")
	os.WriteFile("altered", bytes.Replace(signed, []byte(`"subject": "9"`), []byte(`"subject": "8"`), 1), 0o600)
	expect("cosign altered --submit", "", "wrong signature")
	expect("cosign A --submit", "bic ALDRGB2LXXX", "")

	const gift = "transfer --key 1.key --from 1/0 --to 9/0 --quantity 1 --isin " + apitest.Bond
	expect("suspend --key 3.key --key 0.key --ref S --member 9", "outcome settled", "")
	expect(gift+" --ref B", "", "member suspended")
	expect("reinstate --key 3.key --key 0.key --ref R --member 9", "outcome settled", "")
	expect(gift+" --ref unopened", "", "unknown account")
	expect("open --key 9.key --ref O-1 --account 9/0", "unsolicited false", "")
	expect(gift+" --ref dust", "", "not accepted by the account")
	expect("open --key 9.key --ref O-2 --account 9/0 --unsolicited", "outcome settled", "")
	expect(gift+" --ref C", "outcome settled", "")

	expect("replace-key --keep-waiting --key 9.key --new-key 1.key --ref K", "", "--member 9 --version 1")
	expect("keygen member --plain --member 9 --version 1 --out new.key", "", "")
	expect("replace-key --keep-waiting --key 9.key --new-key new.key --ref K", "outcome settled", "")
	expect("status K --key new.key", "outcome settled", "")
	expect("positions --key 9.key", "", "not its current key")
	expect("cancel --key 9.key --ref X --target Y", "", "has been replaced")
	expect("transfer --key new.key --ref X --from 9/0 --to 1/0 --quantity 1 --isin "+apitest.Bond, "outcome settled", "")
}

func TestAFileCanBeSentAgain(t *testing.T) {
	chain, expect := openDesk(t)
	const lines = 300
	file := "ref,kind,from_member,from_account,to_member,to_account,isin,quantity\n"
	for i := range lines {
		file += fmt.Sprintf("r%d,FOP,1,0,2,7,%s,1\n", i, apitest.Bond)
	}
	clitest.WriteText(t, ".", "bad.csv", file+"r0,FOP,1,0,2,7,"+apitest.Bond+",1\n")
	expect("submit bad.csv --key 1.key", "", `line 302: ref: "r0" is on line 2 too`)
	expect("status r0 --key 1.key", "status unknown", "")

	// As an interrupted run leaves it: some lines have settled, under other signatures.
	for i := 0; i < lines; i += 3 {
		chain.Offer(chain.Transfer(fmt.Sprint("r", i), 1).Encode())
	}
	clitest.WriteText(t, ".", "good.csv", file+"short,FOP,1,5,2,7,"+apitest.Bond+",1\nstranger,FOP,1,0,44,7,"+apitest.Bond+",1\n")
	expect("submit good.csv --key 1.key --receipts kept", "line 302 (short): short of securities line 303 (stranger): unknown member", "2 of 302 lines did not settle")
	expect("submit good.csv --key 1.key --json", `"settled": 300, "open": 0, "refused": 2, "rejected": 0, "unknown": 0`, "2 of 302")
	expect("positions --key 2.key --account 7", apitest.Bond+" 300", "")
	expect("verify kept/line-3.json", "ref r1 ", "")
	for range 2 {
		expect("submit good.csv --key 1.key --receipts all.jsonl", "300 settled", "2 of 302")
		expect("verify --quiet all.jsonl", "302 verified", "")
	}
	clitest.WriteText(t, ".", "edited.jsonl", strings.Replace(string(must.Get(os.ReadFile("all.jsonl"))), `"ref":"r7"`, `"ref":"r8"`, 1))
	expect("verify --quiet edited.jsonl", `NOT VERIFIED error ref: the file says "r8"`, "1 of 302")

	clitest.WriteText(t, ".", "chain.csv", "ref,kind,from_member,from_account,to_member,to_account,isin,quantity\n"+
		"new,ISSUE,,,1,8,GB0002634946,3\nsell,FOP,1,8,2,0,GB0002634946,3\n")
	expect("submit chain.csv --key 1.key --in-order", "2 settled", "")
}

// A rejection has no proof, so for all that the desk knows the first line may yet settle.
func TestLinesInOrderStopAtOneWhoseFateIsUnknown(t *testing.T) {
	chain := apitest.Start(t, 4)
	expect, rest := openDeskOn(t, chain), ","+apitest.Bond+",5,"+time.Now().UTC().Format(time.RFC3339)+"\n"
	clitest.WriteText(t, ".", "two.csv", "ref,kind,from_member,from_account,to_member,to_account,isin,quantity,stamp\nA,FOP,1,0,44,7"+rest+"B,FOP,1,0,2,7"+rest)
	const submit = "submit two.csv --key 1.key --in-order"
	expect(submit+" --node "+chain.Nodes[0].Address, "0 settled, 0 open, 0 refused, 0 rejected, 2 unknown", "nothing after line 2 was sent")
	expect("status B --key 1.key"+ownNode(chain, 0), "status unknown", "")
	clitest.WriteText(t, ".", "two.csv", "ref,kind,from_member,from_account,to_member,to_account,isin,quantity,stamp\nA,FOP,1,5,2,7"+rest+"B,FOP,1,0,2,7"+rest)
	expect(submit+ownNode(chain, 0), "1 settled, 0 open, 1 refused", "1 of 2")
}

func TestASecondFileKeepsTheReceiptsOfTheFirst(t *testing.T) {
	_, expect := openDesk(t)
	const header = "ref,kind,from_member,from_account,to_member,to_account,isin,quantity\n"
	for _, ref := range []string{"MORNING", "EVENING", "MORNING", "EVENING"} {
		clitest.WriteText(t, ".", "today.csv", header+ref+",FOP,1,0,2,7,"+apitest.Bond+",5\n")
		expect("submit today.csv --key 1.key --receipts monday", "1 settled", "")
	}
	expect("verify monday/line-2.json", "ref MORNING ", "")
	expect("verify monday/line-2.2.json", "ref EVENING ", "")
	if kept := must.Get(os.ReadDir("monday")); len(kept) != 2 {
		t.Errorf("the directory holds %v", kept)
	}
}

func TestAMistypedSubcommandFails(t *testing.T) {
	for _, line := range []string{"keygen validatr", "keygen validatr --out a.key", "iso20022 gatway", "transfr"} {
		clitest.Self.Fail(t, t.TempDir(), line, "unknown command")
	}
	if help := clitest.Self.Succeed(t, t.TempDir(), "keygen"); !strings.Contains(help, "Available Commands") {
		t.Error(help)
	}
}
