package main

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestTheSecondStepOfReplacingAKeyFailsWithoutTheFirst(t *testing.T) {
	_, expect := openDesk(t)
	const replace = "replace-key --keep-waiting --key 2.key --new-key new.key --ref K"
	expect("keygen member --plain --member 2 --version 1 --out new.key", "", "")
	expect(replace+" --operator-only --timeout 1500ms", "", "keep the old key")
	expect(replace, "outcome settled", "")
	expect(replace+" --operator-only", "", "")
}

func TestVoidTurnsDownWhatAwaitsApprovalOrSaysThatItHasNot(t *testing.T) {
	_, expect := openDesk(t)
	add := func(member, name, rights string) {
		public := expect("keygen user --plain --member "+member+" --out "+name+".key", "", "")
		expect("user add --key "+member+".key --name "+name+" --ref U-"+name+" --public-key "+public+" "+rights, "outcome settled", "")
	}
	add("2", "anna", "--role instruct")
	add("2", "bea", "--role approve --prefix B- --accounts a")
	expect("pay --key anna.key --ref A-1 --from 2/a --to 1/a --currency USD --amount 9 --no-wait", "awaiting approval", "")
	expect("void --key bea.key --ref A-1", "outcome cancelled", "")
	expect("transfer --key 1.key --key anna.key --no-wait "+smallSale, "awaiting approval", "")
	expect("void --key 2.key --ref T-1", "", "--target-sender 1")
	expect("cancel --key 2.key --ref C-1 --target T-1 --target-sender 1", "T-1 is cancelled", "")
	expect("void --key 2.key --ref T-1", "outcome not permitted", "")
}

const smallSale = "--ref T-1 --from 1/0 --to 2/0 --quantity 1 --currency USD --amount 990.00 --isin " + apitest.Bond

func TestCosignCountsNoSignatureOfOtherTerms(t *testing.T) {
	_, expect := openDesk(t)
	expect("user add --ref UA-11 --key 1.key --name anna --role instruct --public-key "+expect("keygen user --plain --member 1 --out anna.key", "", ""), "outcome settled", "")
	for _, seller := range []string{"1", "anna"} { // The genesis file has only the first.
		expect("transfer --key "+seller+".key --draft "+seller+" "+smallSale+" --ref T-"+seller+"-1", "yet_to_sign member 2", "")
		must.Succeed(t, os.WriteFile("edited", []byte(strings.Replace(string(must.Get(os.ReadFile(seller))), `"99000"`, `"90000"`, 1)), 0o600))
		expect("cosign edited --key 2.key", "", "wrong signature by member 1")
		expect("cosign "+seller+" --key 2.key --ref B-"+seller, "yet_to_sign nobody", "")
	}
}

func TestAFormerOperatorsSignatureSpoilsNoDraft(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	succeed := func(line string) string { return clitest.Self.Succeed(t, dir, line) }
	two := "set-operators --key members/1.key --threshold 2" + operatorIn(dir, 1) + operatorIn(dir, 2)
	succeed(two + operatorIn(dir, 3) + " --ref G-1")
	succeed("governance --wait")
	succeed("admit --key members/1.key --key members/3.key --ref A --member 99 --cosigner-ref A --draft admit --public-key " + succeed("keygen member --plain --member 99 --out 99.key"))
	succeed("upgrade --ref G-11 --parameter observers=false --key members/3.key --draft upgrade")
	succeed(two + " --key members/2.key --ref G-3")
	succeed("governance --wait")
	succeed("cosign admit --key members/2.key --ref A --submit")
	succeed("cosign upgrade --key members/1.key")
	succeed("cosign upgrade --key members/2.key --submit")
}

func TestAnAmendmentsDraftPromisesOnlyWhatItsApprovalsKeep(t *testing.T) {
	_, expect := openDesk(t)
	expect("set-stake --ref G-11 1=90 --key 0.key --send-later --draft later", "", "--send-later")
	expect("set-stake --ref G-12 1=90 --key 0.key --draft raise", "", "")
	soon := fmt.Sprintf(`"expiry": %q`, time.Now().UTC().Add(time.Hour).Format(time.RFC3339))
	must.Succeed(t, os.WriteFile("edited", regexp.MustCompile(`"expiry": *"[^"]*"`).ReplaceAll(must.Get(os.ReadFile("raise")), []byte(soon)), 0o600))
	expect("cosign edited --key 1.key", "", "wrong signature")
	must.Succeed(t, os.WriteFile("edited", regexp.MustCompile(`(?s)"signatures": *\[.*\]`).ReplaceAll(must.Get(os.ReadFile("edited")), []byte(`"signatures": []`)), 0o600))
	expect("cosign edited --key 1.key", "", "an approval would count until")
	ref := regexp.MustCompile(`AMEND-\S+`).FindString(expect("cosign raise", "", ""))
	expect("cosign raise --key 1.key --submit", "outcome settled", "")
	expect("void --key 0.key --ref "+ref, "", "has been accepted")
}

func TestOperatorsWhoseKeysAreRestoredCanStillAmend(t *testing.T) {
	chain := apitest.StartWithArchives(t, 2, 0, func(file *genesis.File) { file.Roles.RecoveryDelay = 1 })
	expect := openDeskOn(t, chain)
	startFirstChange(t, chain)
	restoring := " --key 0.key --key 1.key --member 3 --version 1 --public-key " + expect("keygen member --plain --member 3 --version 1 --out new.key", "", "")
	expect("announce-key --ref N"+restoring, "outcome settled", "")
	expect("void --key 0.key --ref LATER", "", "") // A whole block comes after the notice.
	expect("restore-key --ref K"+restoring, "outcome settled", "")
	expect("set-stake --ref G-11 1=90 --key 0.key --key new.key", "outcome settled", "")
}

func TestVoidFailsForARepoThatHasOpened(t *testing.T) {
	_, expect := openDesk(t)
	expect("fund --key 2.key --ref F --to 2/0 --currency USD --amount 990", "outcome settled", "")
	closes := time.Now().UTC().Add(72 * time.Hour).Format(time.RFC3339)
	expect("transfer --key 1.key --key 2.key --no-wait --closing-amount 991.00 --closing-due "+closes+" "+smallSale, "", "")
	expect("cancel --key 1.key --target T-1", "nothing to cancel", "Only --closing-leg")
	expect("cancel --key 1.key --ref C-1 --target T-1 --closing-leg --no-wait", "", "")
	expect("cancel --key 2.key --ref C-1 --target T-1 --closing-leg --target-sender 1", "cancelled", "")
	expect("void --key 1.key --ref T-1", "", "a repo has opened")
}

func TestTheSameAddressesAgainMakeNoRotation(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 1 --block-interval 250ms")
	for _, isRepeat := range []bool{false, true} {
		if said := clitest.Self.Succeed(t, dir, "rotate-keys --home validators/0 --keep-keys --region north"); strings.Contains(said, "nothing new") != isRepeat {
			t.Errorf("as a repeat: %v, it says:\n%s", isRepeat, said)
		}
	}
}

func TestRestoringAgainBringsNoReplacedKeyBack(t *testing.T) {
	chain := apitest.StartWithArchives(t, 2, 0, func(file *genesis.File) { file.Roles.RecoveryDelay = 1 })
	expect := openDeskOn(t, chain)
	startFirstChange(t, chain)
	restoring := " --key 0.key --key 1.key --member 3 --version 1 --public-key " + expect("keygen member --plain --member 3 --version 1 --out new.key", "", "")
	expect("announce-key --ref N"+restoring, "outcome settled", "")
	expect("void --key 0.key --ref LATER", "", "") // A whole block comes after the notice.
	expect("restore-key --ref K"+restoring, "outcome settled", "")
	newest := expect("keygen member --plain --member 3 --version 2 --out newest.key", "", "")
	expect("replace-key --keep-waiting --key new.key --new-key newest.key --ref R --draft replace", "", "")
	expect("cosign replace --submit", "outcome settled", "")
	expect("set-operators --ref G-11 --key 0.key --key 1.key --threshold 1 3="+newest, "outcome settled", "")
	expect("restore-key --ref K"+restoring, "outcome settled", "")
}

// startFirstChange stands in for the validators, once the ledger proposes a change.
func startFirstChange(t *testing.T, chain *apitest.Chain) {
	var watching sync.WaitGroup
	watching.Go(func() {
		for ticks := time.Tick(10 * time.Millisecond); t.Context().Err() == nil && !chain.StartProposedChange(); {
			<-ticks
		}
	})
	t.Cleanup(watching.Wait)
}

func TestTheDraftOfAnOperatorsRestorationWaitsForTheTable(t *testing.T) {
	expect, restoring := announceOperatorsKey(t)
	expect("restore-key --ref K --draft K"+restoring, "", "")
	expect("cosign K --key 1.key --ref K --submit", "", "Its draft is K.operators")
	expect("status K --key 0.key", "status unknown", "")
	expect("cosign K.operators --key 0.key", "yet_to_sign nobody", "")
	expect("cosign K --key 1.key --ref K --submit", "", "Its draft is K.operators")
	expect("cosign K.operators --submit", "outcome settled", "")
	expect("cosign K --submit", "outcome settled", "")
	expect("set-stake --ref G-11 1=90 --key 0.key --key new.key", "outcome settled", "")
}

func TestARestorationThatIsRefusedTakesNoSeat(t *testing.T) {
	expect, restoring := announceOperatorsKey(t)
	expect("void --key 0.key --ref K", "", "")
	expect("restore-key --ref K"+restoring+" --key 1.key", "", "it was voided")
	expect("restore-key --ref K --draft K"+restoring, "", "")
	expect("cosign K --key 1.key --ref K --submit", "", "ref")
	if _, err := os.Stat("K.operators"); err == nil {
		t.Error("a list is drafted for a restoration that was voided")
	}
	expect("object --key 3.key --ref O", "outcome settled", "")
	expect("set-stake --ref G-11 1=90 --key 0.key --key 3.key", "outcome settled", "")
}

func TestARestorationThatIsRefusedAfterItsListSaysWhatIsLeft(t *testing.T) {
	expect, restoring := announceOperatorsKey(t)
	expect("restore-key --ref K --draft K"+restoring, "", "")
	expect("cosign K --key 1.key --ref K --submit", "", "Its draft is K.operators")
	expect("cosign K.operators --key 0.key --submit", "outcome settled", "")
	expect("void --key 0.key --ref K", "", "")
	expect("cosign K --key 0.key --submit", "", "a list of operators waits for that key")
	expect("object --key 3.key --ref O", "outcome settled", "")
	expect("set-stake --ref G-11 1=90 --key 0.key --key 3.key", "outcome settled", "")
}

// announceOperatorsKey puts up a notice of new.key for operator 3, and returns the flags that restore it, but for a second signer.
func announceOperatorsKey(t *testing.T) (expect func(line, output, failure string) string, restoring string) {
	chain := apitest.StartWithArchives(t, 2, 0, func(file *genesis.File) { file.Roles.RecoveryDelay = 1 })
	expect = openDeskOn(t, chain)
	startFirstChange(t, chain)
	restoring = " --key 0.key --member 3 --version 1 --public-key " + expect("keygen member --plain --member 3 --version 1 --out new.key", "", "")
	expect("announce-key --ref N --key 1.key"+restoring, "outcome settled", "")
	return expect, restoring
}
