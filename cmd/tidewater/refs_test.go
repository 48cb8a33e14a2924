package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// forgetful has the ledger forget each ref in the next block.
func forgetful(file *genesis.File) { file.Parameters.BlockInterval, file.Parameters.RefsKept = 100, 0 }

func ownNode(chain *apitest.Chain, n int) string {
	return " --own-node " + chain.Genesis.Validators[n].Name + "@" + chain.Nodes[n].Address
}

// openForgetfulDesk is openDesk on a chain that has settled member 1's ref M, and has forgotten it.
func openForgetfulDesk(t *testing.T) (*apitest.Chain, func(line, printed, failure string) string) {
	chain := apitest.StartWithArchives(t, 2, 1, forgetful)
	expect := openDeskOn(t, chain)
	expect("transfer --ref M "+fiveOfTheBond, "outcome settled", "")
	for _, node := range chain.Nodes {
		waitFor(t, func() bool { return node.Ledger().FinalRefs().Bar(refs.NameOf(1, "M")) > 0 }, func() string { return "M is never forgotten" })
	}
	return chain, expect
}

func TestACommandThatIsRunAgainMovesNothingWithOrWithoutACache(t *testing.T) {
	_, expect := openForgetfulDesk(t)
	cache := t.TempDir()
	for i, directory := range []string{cache, cache, os.DevNull} {
		t.Setenv("XDG_CACHE_HOME", directory)
		expect("transfer --ref M "+fiveOfTheBond, "outcome settled", "")
		expect(fmt.Sprintf("transfer --ref %c %s", 'A'+i, fiveOfTheBond), "outcome settled", "")
	}
	expect("positions --key 2.key --account 7 --json", `"quantity": "20"`, "")
	if kept := must.Get(filepath.Glob(cache + "/tidewater/*/member-1.refs")); len(kept) != 1 {
		t.Errorf("the cache has %v", kept)
	}
}

func TestOtherTermsAreToldWhatBecameOfTheFirst(t *testing.T) {
	_, expect := openForgetfulDesk(t)
	expect("transfer --ref M "+fiveOfTheBond+" --hold", "outcome ref already used ref M differs_in hold first_status final first_outcome settled", `is "settled"`)
	clitest.WriteText(t, ".", "M.csv", "ref,kind,from_member,from_account,to_member,to_account,isin,quantity\nM,FOP,1,0,2,7,"+apitest.Bond+",6\n")
	expect("submit M.csv --key 1.key --json", `"first_outcome": "settled"`, "1 of 1 lines have a ref that other terms have used")
}

func TestVoidStopsADraftAndUndoesNothing(t *testing.T) {
	_, expect := openForgetfulDesk(t)
	expect("transfer --ref A --draft A.draft "+fiveOfTheBond, "yet_to_sign nobody", "")
	for range 2 {
		expect("void --ref A --key 1.key", "outcome cancelled kind VOID", "")
	}
	expect("cosign A.draft --submit", "", "undecided")
	expect("cosign A.draft --submit --key 1.key", "outcome ref already used", "voided")
	expect("void --ref M --key 1.key", "outcome settled kind FOP", "not voided")
}

func TestADraftLastsUntilItsExpiry(t *testing.T) {
	_, expect := openForgetfulDesk(t)
	expect("redeem --key 1.key --ref A --from 2/0 --quantity 4 --draft A.draft --isin "+apitest.Bond, "yet_to_sign member 2", "")
	for _, ref := range []string{"N", "O"} {
		expect("transfer --ref "+ref+" "+fiveOfTheBond, "outcome settled", "")
	}
	expect("cosign A.draft --key 2.key --ref B --submit", "outcome settled", "")
}

// Bug 1410.
func TestADraftThatTheBuyerWritesLastsUntilItsExpiryToo(t *testing.T) {
	chain, expect := openForgetfulDesk(t)
	expect("transfer --key 2.key --ref N --cosigner-ref B --draft N.draft --from 1/0 --to 2/0 --quantity 4 --currency USD --amount 0.01 --isin "+apitest.Bond, "yet_to_sign member 1", "")
	for _, ref := range []string{"O", "P"} {
		expect("transfer --ref "+ref+" "+fiveOfTheBond, "outcome settled", "")
	}
	for _, node := range chain.Nodes {
		waitFor(t, func() bool { return node.Ledger().FinalRefs().Bar(refs.NameOf(1, "O")) > 0 }, func() string { return "O is never forgotten" })
	}
	expect("cosign N.draft --key 1.key", "yet_to_sign nobody", "")
	expect("cosign N.draft --submit", "outcome short of cash", "refused")
}

func TestADraftIsWrittenAndCosignedOffline(t *testing.T) {
	chain, expect := openDesk(t)
	chain.Nodes[1].Fail(apitest.Killed)
	offline := " --timeout 200ms --node " + chain.Nodes[1].Address
	expect("transfer --key 2.key --ref A --cosigner-ref B --draft A.draft"+trade+offline, "yet_to_sign member 1", "")
	expect("cosign A.draft --key 1.key"+offline, "yet_to_sign nobody", "")
	expect("cosign A.draft --submit", "outcome short of cash", "refused")
}

func TestADraftThatIsToBeSentLaterNeedsAKeyToSendIt(t *testing.T) {
	_, expect := openDesk(t)
	expect("transfer --ref A --draft A.draft --send-later "+fiveOfTheBond, "yet_to_sign nobody", "")
	expect("cosign A.draft --submit", "", "needs a sending signature")
	expect("cosign A.draft --submit --dispatch-key 1.key", "outcome settled", "")
}

func TestASenderIsNotTrickedIntoUsingItsRefTwice(t *testing.T) {
	chain, expect := openForgetfulDesk(t)
	expect("transfer --key 2.key --ref M --cosigner-ref B --draft M.draft"+trade, "checked 0", "")
	claim := fmt.Appendf(nil, `"checked": "%d"`, chain.Nodes[0].Ledger().Final().Height)
	unsigned, _, _ := bytes.Cut(must.Get(os.ReadFile("M.draft")), []byte(`"signatures"`))
	must.Do(os.WriteFile("M.draft", append(bytes.Replace(unsigned, []byte(`"checked": "0"`), claim, 1), `"signatures": []}`...), 0o600))
	expect("cosign M.draft --key 2.key --ref B", "signed_by 2", "")
	expect("cosign M.draft --key 1.key", "", "nothing was signed")
	expect("cosign M.draft", "yet_to_sign member 1", "")
}

func TestRequestsThatStopATradeNeedNoRef(t *testing.T) {
	_, expect := openForgetfulDesk(t)
	expect("deliver --key 1.key --ref T --no-wait"+trade, "step unmatched", "")
	done := map[string]string{"hold": "has been put on hold", "cancel": "is cancelled"}
	for _, request := range []string{"hold", "hold", "cancel"} {
		expect(request+" --key 1.key --target T", "outcome done: T "+done[request]+" kind "+strings.ToUpper(request)+" sender 1 ref ~", "")
	}
	expect("release --key 1.key --target T", "", `"ref" not set`)
}

func TestOnlyTheirOwnerCanReadReceiptsAndDrafts(t *testing.T) {
	_, expect := openDesk(t)
	expect("transfer --ref A --draft A.draft "+fiveOfTheBond, "", "")
	expect("cosign A.draft --submit --receipt A.json", "outcome settled", "")
	clitest.WriteText(t, ".", "A.csv", "ref,kind,from_member,from_account,to_member,to_account,isin,quantity\nA,FOP,1,0,2,7,"+apitest.Bond+",5\n")
	expect("submit A.csv --key 1.key --receipts all.jsonl", "1 settled", "")
	expect("submit A.csv --key 1.key --receipts each", "1 settled", "")
	for _, path := range []string{"A.draft", "A.json", "all.jsonl", "each", "each/line-2.json"} {
		if mode := must.Get(os.Stat(path)).Mode(); mode&0o077 != 0 {
			t.Errorf("%s has the mode %v", path, mode)
		}
	}
}

// The network has forgotten the day's refs, and the desk trusts no node.
func TestOnABusyNetworkARepeatGetsItsReceiptsAndANewPaymentSettles(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms --parameter refs_kept=32")
	submit := func(prefix string, member, count int) {
		file := []byte("ref,kind,from_member,from_account,to_member,to_account,currency,amount\n")
		for i := range count {
			file = fmt.Appendf(file, "%s-%d,PAY,%d,1,1,1,USD,1.00\n", prefix, i+1, member)
		}
		clitest.WriteText(t, dir, "day.csv", string(file))
		if output := clitest.Self.Succeed(t, dir, fmt.Sprintf("submit day.csv --key members/%d.key", member)); !strings.Contains(output, fmt.Sprint("\n", count, " settled")) {
			t.Error(output)
		}
	}
	cash := func() string {
		_, positions, _ := strings.Cut(clitest.Self.Succeed(t, dir, "positions --json --key members/2.key"), `"positions"`)
		return positions
	}
	submit("P", 2, 5000)
	submit("Q", 3, 100)
	before := cash()
	if submit("P", 2, 5000); cash() != before || before == "" {
		t.Errorf("the repeat has changed the positions from %s to %s", before, cash())
	}
	for _, ref := range []string{"NEW", "P-0"} {
		clitest.Self.Succeed(t, dir, "pay --key members/2.key --from 2/1 --to 1/1 --currency USD --amount 1 --ref "+ref)
	}
}

func TestAReleaseThatIsDraftedToSendLaterLiftsAFailedLinksHold(t *testing.T) {
	_, expect := openDesk(t)
	expect(fundBuyer, "outcome settled", "")
	expect("transfer --key 1.key --key 2.key --hold --no-wait "+smallSale, "on hold", "")
	expect("transfer --key 1.key --ref C --from 1/0 --to 2/0 --with T-1 --hold --no-wait"+bonds+"1", "on hold", "")
	expect("release --key 1.key --ref R-1 --target T-1 --send-later --draft early", "", "")
	expect("cancel --key 1.key --target C", "is cancelled", "")
	expect("release --key 1.key --ref R-2 --target T-1 --send-later --draft late", "", "")
	expect("cosign early --dispatch-key 1.key --submit", "outcome cancelled", "refused")
	expect("cosign late --dispatch-key 1.key --submit", "has been released", "")
}
