package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/softhsm"
)

// A firm is member 2 of a devnet. Its people have a profile and a passphrase, and it has an HSM.
type firm struct {
	*testing.T
	dir   string
	token softhsm.Token
}

func openFirm(t *testing.T) *firm {
	testkit.Slow(t)
	t.Parallel()
	f := &firm{t, t.TempDir(), softhsm.New(t)}
	startDevnet(t, f.dir, "--validators 4 --block-interval 500ms --round-trips 0s --parameter refs_kept=64")
	clitest.WriteText(t, f.dir, "passphrase", "slack water\n")
	clitest.WriteText(t, f.dir, "profile.toml", "key = 'reports.key'\npassphrase-file = 'passphrase'\n")
	return f
}

// run returns what a command has printed. That and its errors must have each of some phrases, or lack those that
// begin with "no ". A command must fail exactly if one is "exit status 1".
func (f *firm) run(line string, phrases ...string) string {
	f.Helper()
	var output, complaints strings.Builder
	command := clitest.Self.Command(f.T, f.dir, strings.Fields(line)...)
	command.Env = append(os.Environ(), "SOFTHSM2_CONF="+f.token.Config, "TIDEWATER_PROFILE=profile.toml")
	command.Stdout, command.Stderr = &output, &complaints
	err := command.Run()
	said := strings.Join(strings.Fields(fmt.Sprintln(&output, &complaints, err)), " ")
	if err != nil && !slices.Contains(phrases, fails) && !slices.Contains(phrases, isUndecided) {
		f.Fatalf("%s: %s", line, said)
	}
	for _, phrase := range phrases {
		if text, unwanted := strings.CutPrefix(phrase, "no "); strings.Contains(said, text) == unwanted {
			f.Fatalf("%s: want %q in: %s", line, phrase, said)
		}
	}
	return strings.TrimSpace(output.String())
}

func (f *firm) startGateway(key string) *custodian {
	must.Do(os.MkdirAll(f.dir+"/office/inbox", 0o700))
	startProcess(f.T, f.dir, "office.log", "iso20022 gateway office --key "+key, "SOFTHSM2_CONF="+f.token.Config)
	return &custodian{T: f.T, dir: f.dir, name: "office", member: 2, seen: map[string]bool{}}
}

const fails, isUndecided = "exit status 1", "exit status 3"

func TestAFirmsDayWithUsersAndItsRootInAnHSM(t *testing.T) {
	f := openFirm(t)
	root := f.token.URI("root", "x-member=2&x-version=1")
	f.run("keygen member --out " + root)
	f.run("replace-key --keep-waiting --key members/2.key --ref K-1 --new-key " + root)
	add := func(name, rights string) (public string) {
		public = f.run(fmt.Sprintf("keygen user --member 2 --out %s.key --plain=%t", name, name != "reports"), "no warning") // Decrypting takes seconds under the race detector.
		f.run(fmt.Sprintf("user add --key %s --name %s --ref U-%[2]s --public-key %s %s", root, name, public, rights), "outcome settled")
		return public
	}
	anna := add("anna", "--role approve --accounts CLIENT-* --prefix A- --limit USD=100 --daily-limit USD=150 --limit bonds=50 --until 2999-12-31")
	add("ben", "--role approve --unlimited")
	add("reports", "--role read")

	machine := f.token.URI("gateway", "x-member=2&x-version=user")
	f.run("user add --ref UA-11 --name gateway --role instruct --limit bonds=100 --key " + root + " --public-key " + f.run("keygen user --out "+machine))
	office := f.startGateway(machine)

	const pay, bonds = "pay --currency USD --to 4/1 ", " --isin XS0000000017 --quantity 10 --currency USD --amount 10 --no-wait"
	const annaPays = pay + "--key anna.key --from 2/CLIENT-1 --no-wait "
	f.run("open --key anna.key --account 2/CLIENT-1 --ref A-1")
	f.run("pay --key ben.key --from 2/1 --to 2/CLIENT-1 --currency USD --amount 1000 --ref B-1")
	f.run(pay + "--key ben.key --from 2/1 --amount 1 --ref HOUSE-1")

	f.run(pay+"--key anna.key --from 2/1 --amount 1 --ref A-2", fails, "refused: not permitted")
	f.run(annaPays+"--amount 1 --ref B-2", isUndecided, `refs must begin with "A-"`)
	f.run(annaPays+"--amount 100 --ref A-3", "outcome settled")
	f.run(annaPays+"--amount 100 --ref A-4", "step awaiting approval")
	f.run(annaPays+"--amount 500 --ref A-5", "step awaiting approval")
	f.run("trades --key ben.key", "approval of this PAY A-4")
	f.run("approve A-4 --key anna.key", fails, "another must approve")
	f.run("approve A-4 --key reports.key", isUndecided, "has the role read")
	f.run("approve A-4 --key ben.key --terms-hash 00", fails, "another hash")
	f.run("approve A-4 --key ben.key", "amount 100.00", "outcome settled")
	f.run(annaPays+"--amount 100 --ref A-4", "outcome settled")
	f.run(annaPays+"--amount 1 --ref A-4", fails, "ref already used")
	f.run("authorisation A-4 --sender 2 --key members/4.key --out proof.json")
	f.run("verify proof.json", "signer_1_name anna", "approver_1_name ben")
	f.run("void --key anna.key --ref A-5", "outcome cancelled")
	f.run("approve A-5 --key ben.key", fails, "awaits no approval")

	f.run("positions --key anna.key --json", `"CLIENT-1"`, `no "account": "1"`)
	f.run("export --key anna.key", "B-1", "A-4", "no HOUSE-1")
	f.run("status HOUSE-1 --key anna.key", fails, "only some accounts")
	f.run("authorisation HOUSE-1 --key anna.key", fails)
	f.run("statement --from today --to today --key anna.key", fails, "only some accounts")

	const sale = " --from 2/CLIENT-1 --to 4/1 --due 2999-01-01T00:00:00Z" + bonds
	f.run("deliver --key anna.key --ref A-6"+sale, "step unmatched")
	f.run("receive --key members/4.key --ref R-1"+sale, "step awaiting date")
	f.run("deliver --key anna.key --ref A-7"+sale, "step unmatched")
	f.run("hold --key anna.key --target A-7", "outcome done: A-7 has been put on hold")
	f.run(pay+"--key ben.key --from 2/CLIENT-1 --amount 77 --ref B-4 --hold --no-wait", "step on hold")
	f.run("release --target B-4 --ref G-1 --no-wait --key "+machine, "step awaiting approval")
	f.run("trades --key anna.key", "approval of this RELEASE of B-4")
	f.run("approve G-1 --key anna.key", "amount 77.00", "outcome settled")
	f.run("deliver --key ben.key --ref B-3"+sale, "step unmatched")
	f.run(annaPays+"--amount 500 --ref A-8", "step awaiting approval")
	f.run("user list --key anna.key", "USD=100.00/150.00 bonds=50/50", "no ben")
	if first := f.run("user revoke --name anna --ref GONE-1 --key " + root); f.run("user revoke --name anna --ref GONE-1 --key "+root) != first {
		t.Error("run again, the revocation does not give its first receipt")
	}
	f.run("user revoke --name anna --ref GONE-2 --key "+root, fails, "there is no such user")
	f.run("user list --key ben.key", "name ben", "name reports", "no "+anna)
	for ref, want := range map[string]string{"A-6": "on hold", "A-7": "cancelled", "A-8": "cancelled", "B-3": "unmatched"} {
		f.run("status --key ben.key "+ref, want)
	}
	f.run(annaPays+"--amount 1 --ref A-9", isUndecided, "has been revoked")
	f.run("positions --key anna.key", fails, "has been revoked")

	office.instruct("DELI", "SALE-1", 101)
	office.expect("sese.024", "SALE-1", "PdgPrcg")
	f.run("approve SALE-1 --key ben.key")
	office.expect("sese.024", "SALE-1", "AckdAccptd", "CMIS")

	f.run("statement --from today --to today", "HOUSE-1", "A-4")
	f.run(pay+"--from 2/1 --amount 1 --ref R-1", isUndecided, "has the role read")
}

func TestTwoOfThreeRootsAddAUserOffline(t *testing.T) {
	f := openFirm(t)
	second := f.token.URI("second", "x-member=2&x-version=user")
	const add, offline = "user add --key members/2.key --public-key ", " --addresses absent.csv"
	f.run(add + f.run("keygen user --out "+second) + " --name second --role root --ref R-2")
	f.run(add + f.run("keygen user --member 2 --plain --out third.key") + " --name third --role root --ref R-3")
	f.run("user policy --key members/2.key --roots 2 --free-deliveries approve --ref U-1 --draft policy.draft" + offline)
	f.run("cosign policy.draft --submit", "outcome settled")
	f.run("pay --key members/2.key --from 2/1 --to 4/1 --currency USD --amount 1 --ref P-1 --no-wait", "step awaiting approval")

	f.run(add + f.run("keygen user --member 2 --plain --out anna.key") + " --name anna --role instruct --accounts 1,2 --prefix A --limit USD=5 --until 2999-01-01 --ref U-2 --draft add.draft" + offline)
	f.run("cosign add.draft --submit --no-wait --receipt add.json", "step awaiting approval")
	f.run("trades --key third.key", "approval of this ADD_USER U-2", "no 0/")
	f.run("statement --from today --to today --key third.key", "ADD_USER", "awaiting approval")
	f.run("positions --key anna.key", fails, "is unknown")
	f.run("approve U-2 --step add.json --draft ok.draft --key "+second+offline, "name anna", "USD=5.00/5.00")
	rush := "ref,kind\n" // The ledger forgets the refs of the approval's time.
	for i := range 200 {
		rush += fmt.Sprintf("V-%d,VOID\n", i)
	}
	clitest.WriteText(t, f.dir, "rush.csv", rush)
	f.run("submit rush.csv --key third.key", "200 settled")
	f.run("cosign ok.draft --submit", "outcome settled")
	f.run("pay --key anna.key --from 2/1 --to 4/1 --currency USD --amount 5 --ref A-1", "outcome settled")
	f.run("authorisation A-1 --key third.key", "signer_1_name anna", "no approver")
	f.run("user revoke --key third.key --public-key "+f.run("public-key anna.key"), "outcome settled")
}

func TestALinkBindsOnlyToWhatItsSenderAndApproverCanHaveRead(t *testing.T) {
	f := openFirm(t)
	f.run("user add --ref UA-11 --key members/2.key --name anna --role instruct --limit USD=100 --public-key " + f.run("keygen user --member 2 --out anna.key --plain"))
	const cent, bonds = "pay --key anna.key --from 2/1 --to 4/1 --currency USD --amount 0.01 --no-wait ", "transfer --from 2/1 --to 4/1 --isin XS0000000017 --quantity 5000 --no-wait "

	f.run(cent+"--ref OLD --hold", "step on hold")
	f.run(bonds+"--key members/2.key --ref NEW --with OLD", fails, "refused: not permitted", "--link-colleague")
	f.run(bonds+"--key members/2.key --ref MEANT --with OLD --link-colleague", "step awaiting a linked trade", "link_colleague true")

	f.run(bonds+"--key anna.key --ref SWAP --with BACK", "step awaiting approval")
	f.run("trades --key members/2.key", "Member 4 is member4.", "no suspended")
	f.run("suspend --key members/1.key --ref SU --member 4")
	f.run("trades --key members/2.key", "Member 4 is suspended")
	f.run("reinstate --key members/1.key --ref RE --member 4")
	f.run("approve SWAP --key members/2.key", fails, "nothing was signed")
	f.run(cent+"--ref BACK --with SWAP", "step awaiting a linked trade")
	f.run("approve SWAP --key members/2.key", "It settles with this trade", "amount 0.01")
	f.run("status SWAP --key members/2.key --wait", "outcome settled")
}

func TestARoutineChangeOfKeyKeepsWhatAwaitsTheCounterpartysApproval(t *testing.T) {
	_, expect := openDesk(t)
	expect("user add --key 1.key --ref U --name anna --role instruct --public-key "+expect("keygen user --plain --member 1 --out anna.key", "", ""), "settled", "")
	expect("fund --key 2.key --ref F --to 2/0 --currency USD --amount 1000", "settled", "")
	expect("transfer --key anna.key --key 2.key --ref T --no-wait"+trade, "awaiting approval", "")
	expect("keygen member --plain --member 2 --version 1 --out new.key", "", "")
	expect("replace-key --keep-waiting --key 2.key --new-key new.key --ref K", "settled", "")
	expect("approve T --key 1.key", "", "")
	expect("status T --key 1.key --wait", "outcome settled", "")
}

func TestANewKeyIsNoSecondRootForWhatTheOldOneSigned(t *testing.T) {
	_, expect := openDesk(t)
	expect("user add --key 2.key --ref U --name anna --role root --public-key "+expect("keygen user --plain --member 2 --out anna.key", "", ""), "settled", "")
	expect("user policy --key 2.key --ref P --roots 2 --free-deliveries allow", "settled", "")
	for _, ref := range []string{"T", "W"} {
		expect("transfer --key 2.key --no-wait --from 2/0 --to 1/0"+bonds+"1 --ref "+ref, "awaiting approval", "")
	}
	expect("keygen member --plain --member 2 --version 1 --out new.key", "", "")
	expect("replace-key --keep-waiting --key 2.key --new-key new.key --ref K --draft K.draft", "", "")
	expect("cosign K.draft --submit --no-wait", "awaiting approval", "")
	expect("approve K --key anna.key", "settled", "")
	if _, err := runLine(t.Context(), "approve T --key new.key"); err == nil {
		t.Error("one holder has been both roots")
	}
	expect("cancel --key new.key --ref C --target W", "W is cancelled", "")
	expect("approve T --key anna.key", "settled", "")
	expect("status T --key new.key --wait", "outcome settled", "")
}
