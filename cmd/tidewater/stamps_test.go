package main

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/api/apitest"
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
	file.Parameters.BlockInterval, file.Parameters.RefWindow, file.Parameters.RefsKept = 100, 1000, 0
}

// awaitForgetting returns the present, once that is beyond every node's window.
func awaitForgetting(chain *apitest.Chain) time.Time {
	now := time.Now()
	for _, node := range chain.Nodes {
		for !node.Ledger().TooOld(&instruction.Instruction{Stamp: now.UnixMilli()}) {
			time.Sleep(20 * time.Millisecond)
		}
	}
	return now
}

// Only the signing time tells the command that is run again from a new one.
func TestACommandThatIsRunAgainBeyondTheWindowMovesNothing(t *testing.T) {
	chain, expect := openDesk(t, forgetful)
	// A draft is postdated, so it is not too old however slow this machine is.
	expect("transfer --ref A --draft A.draft --expires-in 1h "+fiveOfTheBond, "", "")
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
	expect("transfer --ref C --draft C.draft --new-since "+time.Now().Add(time.Hour).UTC().Format(time.RFC3339)+" "+fiveOfTheBond+relay, "", "")
	expect("transfer --ref D --draft D.draft "+fiveOfTheBond+archive, "", "")
	expect("positions --key 2.key --account 7", "7 "+apitest.Bond+" 5", "")
}
