package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func serialIn(printed string) string {
	return regexp.MustCompile(`serial +(\d+)`).FindStringSubmatch(printed)[1]
}

// This chain has no consensus, so the amendments wait.
func TestAnAmendmentThatIsRunAgainIsMadeOnceUnlessItsSerialIsNamed(t *testing.T) {
	_, expect := openDesk(t)
	const both, raise = " --key 0.key --key 1.key", "set-stake 1=400 --key 0.key --key 1.key"
	twice := func(line string) (serial string) {
		t.Helper()
		first := expect(line, "outcome settled", "")
		if again := expect(line, "", ""); again != first {
			t.Errorf("%s got\n%s\nand then\n%s", line, first, again)
		}
		return serialIn(first)
	}
	twice("upgrade --parameter uplinks=3" + both)
	twice("add-validator --name west --stake 5 --peer west:7400 --public-key " + expect("keygen validator --out west.key", "", "") + both)
	first := twice(raise)
	expect(raise+newBook(t), "", "under way already, with the serial "+first)
	expect("retract --ref R --serial "+first+both, "outcome settled", "")
	expect(raise, "serial "+first, "--again "+first)
	if waiting := expect("governance", "", ""); strings.Contains(waiting, "to 400") {
		t.Errorf("it has survived its retraction:\n%s", waiting)
	}
	second := twice(raise + " --again " + first)
	expect("set-stake 1=100"+both, "outcome settled", "")
	expect(raise, "serial "+second, "--again "+second)

	drafted := serialIn(expect("set-stake 0=7 --key 0.key --draft one", "", ""))
	expect("set-stake 0=7 --key 0.key --draft other", "serial "+drafted, "")
	twice("cosign one --key 1.key --submit")
}

func TestAnAmendmentIsNotCalledDoneOnTheWordOfANodeThatIsBehind(t *testing.T) {
	chain := apitest.Start(t, 4)
	expect := openDeskOn(t, chain)
	const both = " --key 0.key --key 1.key"
	expect("set-stake 1=90"+both+ownNode(chain, 3), "outcome settled", "")
	chain.Nodes[3].Fail(apitest.CutOff)
	expect("set-stake 1=110"+both+ownNode(chain, 0), "outcome settled", "")
	expect("set-stake 1=90 --timeout 2s"+both+ownNode(chain, 3), "", "it is not known whether")
}

func TestAddingAValidatorAgainIsNotCalledDoneOnceItHasBeenRetired(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	succeed := func(line string) string { return clitest.Self.Succeed(t, dir, line) }
	const key = " --key members/1.key"
	add := "add-validator --name west --stake 1 --peer 127.0.0.1:1 --public-key " + succeed("keygen validator --out west.key") + key
	succeed(add)
	succeed("governance --wait")
	succeed("set-stake 4=0" + key)
	clitest.Self.Fail(t, dir, add, "a later one has set other values")
}

func TestAnUpgradeIsNotFilledInAgainFromAStateThatIsOlderThanItsSerial(t *testing.T) {
	chain := apitest.Start(t, 4)
	expect := openDeskOn(t, chain)
	const draft = "upgrade --parameter uplinks=3 --key 0.key --draft"
	expect("transfer --ref first "+fiveOfTheBond+ownNode(chain, 3), "outcome settled", "")
	chain.Nodes[3].Fail(apitest.CutOff)
	expect("transfer --ref second "+fiveOfTheBond+ownNode(chain, 0), "outcome settled", "")
	expect(draft+" one"+ownNode(chain, 0), "", "")
	expect(draft+" other"+ownNode(chain, 3), "", "the nodes are behind")
}

func TestAmendmentsThatAreInForceGetTheirFirstReceipts(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	succeed := func(line string) string { return clitest.Self.Succeed(t, dir, line) }
	receipt := func(name string) string { return string(must.Get(os.ReadFile(filepath.Join(dir, name)))) }
	const key = " --key members/1.key"
	succeed("set-stake 0=101 --draft stake.draft" + key)
	lines := []string{"cosign stake.draft --submit", "upgrade --parameter uplinks=3"}
	for i, line := range lines {
		succeed(fmt.Sprint(line, key, " --receipt first", i))
	}
	succeed("governance --wait")
	succeed("upgrade --parameter uplinks=2" + key)
	succeed("governance --wait")
	succeed(lines[0] + key + " --receipt again0")
	clitest.Self.Fail(t, dir, lines[1]+key+" --receipt again1", "that is the amendment's first receipt")
	for i, line := range lines {
		if heightIn(receipt(fmt.Sprint("first", i))) != heightIn(receipt(fmt.Sprint("again", i))) {
			t.Errorf("%s has got another receipt", line)
		}
	}
	succeed("set-stake 0=101 --draft stake.draft --stamps ." + key)
	succeed("set-stake 1=102" + key)
	clitest.Self.Fail(t, dir, "cosign stake.draft --submit", "has been accepted already")

	// The receipt can't be saved, so the command ends before the new keys are in force.
	const rotate = "rotate-keys --home validators/2"
	clitest.Self.Fail(t, dir, rotate+" --receipt absent/receipt", "absent")
	succeed("governance --wait")
	if said := succeed(rotate); !strings.Contains(said, "settled") || !strings.Contains(said, "In force") || strings.Contains(said, "The new keys") {
		t.Error(said)
	}
	if said := succeed(rotate); !strings.Contains(said, "validator.key.3") {
		t.Error(said)
	}
}

func TestARotationIsOverOnceItsOldKeysHaveBeenDestroyed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	// The receipt can't be saved, so the command ends before it says that the new keys are in force.
	const rotate, interrupted = "rotate-keys --home validators/2", " --receipt absent/receipt"
	clitest.Self.Fail(t, dir, rotate+interrupted, "absent")
	clitest.Self.Succeed(t, dir, "governance --wait")
	clitest.Self.Fail(t, dir, rotate+interrupted, "validator.key.2: it has the keys")
	must.Succeed(t, os.Remove(dir+"/validators/2/validator.key"))
	if said := clitest.Self.Succeed(t, dir, rotate); !strings.Contains(said, "validator.key.3") {
		t.Error(said)
	}
}

func TestARotationWhoseNewKeysAreGoneIsNeitherSentNorFinished(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	const again = "rotate-keys --home validators/2"
	home := dir + "/validators/2"
	noteUnsentRotation(t, home)
	must.Succeed(t, os.Remove(home+"/validator.key.2"))
	clitest.Self.Fail(t, dir, again+" --receipt absent/receipt", "The new keys of validator 2")

	clitest.Self.Succeed(t, dir, "governance --wait")
	must.Succeed(t, os.Remove(home+"/validator.key.2"))
	clitest.Self.Fail(t, dir, again, "its keys are missing")
}

// noteUnsentRotation leaves a home as rotate-keys does if it ends just before it sends.
func noteUnsentRotation(t *testing.T, dir string) {
	var d delivery
	command, home := &cobra.Command{}, must.Get(config.Load(dir))
	command.SetContext(t.Context())
	command.SetErr(io.Discard)
	d.addFlags(command)
	d.findFrom(command, dir, home)
	must.Succeed(t, d.run(command, func(ctx context.Context, c *client.Client) error {
		rotation := must.Get(governance.Rotate(must.Get(governance.Read(ctx, c)), home.Paths.Key, true, epoch.Addresses{}))
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		_, _ = governance.SubmitNoting(ctx, c, rotation.Amendment, rotation.Sender, func(try *instruction.Instruction) {
			cancel()
			must.Succeed(t, saveJSON(dir+"/rotation.json", lastTry{fmt.Sprintf("%t %q", false, epoch.Addresses{}), try.Encode()}))
		})
		_, err := os.Stat(dir + "/rotation.json")
		return err
	}))
}

func TestARotationIsOverOnceALaterOneHasReplacedItsKeys(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	const rotate = "rotate-keys --home validators/2"
	kept, backup := dir+"/validators/2/rotation.json", dir+"/backup"
	clitest.Self.Fail(t, dir, rotate+" --receipt absent/receipt", "absent")
	clitest.Self.Succeed(t, dir, "governance --wait")
	must.Succeed(t, os.Rename(kept, backup))
	clitest.Self.Succeed(t, dir, rotate)
	must.Succeed(t, os.Rename(backup, kept))
	if said := clitest.Self.Succeed(t, dir, rotate); !strings.Contains(said, "validator.key.4") {
		t.Error(said)
	}
}

func TestAMoveIsOverOnceALaterOneHasReplacedItsAddresses(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	const move = "rotate-keys --home validators/2 --keep-keys --region "
	kept, backup := dir+"/validators/2/rotation.json", dir+"/backup"
	clitest.Self.Fail(t, dir, move+"north --receipt absent/receipt", "absent")
	clitest.Self.Succeed(t, dir, "governance --wait")
	must.Succeed(t, os.Rename(kept, backup))
	clitest.Self.Succeed(t, dir, move+"south")
	must.Succeed(t, os.Rename(backup, kept))
	if said := clitest.Self.Succeed(t, dir, move+"north"); !strings.Contains(said, "as epoch 3") {
		t.Error(said)
	}
}

func heightIn(receipt string) string { return regexp.MustCompile(`"height": .*`).FindString(receipt) }

// The first new key never reaches the table, since its instruction is sent as a draft.
func TestAnOperatorThatReplacesItsKeyTwiceCanStillReplaceItInTheTable(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	succeed := func(line string) { clitest.Self.Succeed(t, dir, line) }
	succeed("keygen member --member 1 --version 1 --out 1.key")
	succeed("keygen member --member 1 --version 2 --out 2.key")
	succeed("replace-key --key members/1.key --new-key 1.key --ref K1 --draft K1.draft")
	succeed("cosign K1.draft --submit")
	clitest.Self.Fail(t, dir, "replace-key --key 1.key --new-key 2.key --ref K2", fmt.Sprintf("the table has another key for operator 1, %x", must.Get(readSigner(dir+"/members/1.key")).Secret.Public()))
	for range 2 {
		succeed("replace-key --key members/1.key --new-key 2.key --ref K2 --operator-only")
	}
	succeed("set-stake 0=101 --key 2.key")
}

func TestAMemberIsNotTakenForNoOperatorOnTheWordOfANodeThatIsBehind(t *testing.T) {
	chain := apitest.Start(t, 4)
	expect := openDeskOn(t, chain)
	const replace = "replace-key --key 2.key --new-key new.key --ref K"
	expect("keygen member --member 2 --version 1 --out new.key", "", "")
	expect("transfer --ref first "+fiveOfTheBond+ownNode(chain, 3), "outcome settled", "")
	chain.Nodes[3].Fail(apitest.CutOff)
	expect(replace+ownNode(chain, 0), "outcome settled", "")
	expect(replace+" --operator-only --timeout 1s"+ownNode(chain, 3), "", "keep the old key")
}

// Of four equal validators the desk reaches one. It has the address of another, which is silent.
func TestAnAmendmentGetsItsReceiptWithoutCredibleNodes(t *testing.T) {
	chain := apitest.Start(t, 4)
	expect := openDeskOn(t, chain)
	chain.Nodes[1].Fail(apitest.Paused)
	expect("set-stake 1=90 --key 0.key --key 1.key --timeout 9s --node "+chain.Nodes[0].Address+" --node "+chain.Nodes[1].Address, "outcome settled", "")
}

func TestAMachineThatHasSeenAnAmendmentUnderWayDoesNotMakeItAnewOnceItIsRetracted(t *testing.T) {
	_, expect := openDesk(t)
	const both, raise = " --key 0.key --key 1.key", "set-stake 1=400 --key 0.key --key 1.key"
	first, elsewhere := serialIn(expect(raise, "outcome settled", "")), raise+newBook(t)
	expect(elsewhere, "", "under way already")
	expect("retract --ref R --serial "+first+both, "outcome settled", "")
	expect(elsewhere, "serial "+first, "--again "+first)
}

func TestADraftThatWasSeenUnderWayIsNotMadeAnewOnceItIsRetracted(t *testing.T) {
	_, expect := openDesk(t)
	const both, submit = " --key 0.key --key 1.key", "cosign second --key 1.key --submit"
	first, draft := serialIn(expect("set-stake 1=400"+both, "outcome settled", "")), "set-stake 1=400 --key 0.key --draft second"+newBook(t)
	expect(draft, "", "")
	expect(submit, "", "under way already")
	expect("retract --ref R --serial "+first+both, "outcome settled", "")
	again := " --again " + serialIn(expect(draft, "", ""))
	expect(submit, "", again)
	if waiting := expect("governance", "", ""); strings.Contains(waiting, "to 400") {
		t.Errorf("it has survived its retraction:\n%s", waiting)
	}
	expect(draft+again, "", "")
	expect(submit, "outcome settled", "")
}

func TestANodeThatIsBehindDoesNotBringASpentSerialBackIntoTheBook(t *testing.T) {
	chain := apitest.Start(t, 4)
	expect, current, behind := openDeskOn(t, chain), ownNode(chain, 0), ownNode(chain, 3)
	const both, raise = " --key 0.key --key 1.key", "set-stake 1=400 --key 0.key --key 1.key"
	first := serialIn(expect(raise+behind, "outcome settled", ""))
	chain.Nodes[3].Fail(apitest.CutOff)
	expect("retract --ref R1 --serial "+first+both+current, "outcome settled", "")
	again := raise + " --again " + first
	second := serialIn(expect(again+current, "outcome settled", ""))
	expect("retract --ref R2 --serial "+second+both+current, "outcome settled", "")
	for _, line := range []string{again, raise} {
		if _, err := runLine(t.Context(), line+" --timeout 2s"+behind); err == nil || strings.Contains(err.Error(), "under way already") {
			t.Errorf("%s: got %v", line, err)
		}
		expect(again+current, "serial "+second, "--again "+second)
	}
}

// Neither machine could see the other's amendment, since both had yet to reach a block.
func TestAnAmendmentThatTwoMachinesHaveMadeAtOnceIsShownUnderBothSerials(t *testing.T) {
	chain, expect := openDesk(t)
	const raise = "set-stake 1=400 --key 0.key --key 1.key"
	elsewhere := raise + newBook(t)
	first := serialIn(expect(raise+" --draft first", "", ""))
	time.Sleep(time.Millisecond) // A serial is a time.
	second := serialIn(expect(elsewhere+" --draft second", "", ""))
	expect("cosign first --submit", "outcome settled", "")
	latest := must.Get((&desk{genesis: "genesis.json"}).loadHistory()).Latest()
	chain.Offer(must.Get(drafts.ParseDraft(must.Get(os.ReadFile("second")), latest)).Encode())
	untilDone(t, func() string { return "status " + refIn(t, "second") + " --key 1.key --wait" })
	expect(elsewhere, "serial "+second, "under way twice, also with the serial "+first)
}

func refIn(t *testing.T, draft string) string {
	t.Helper()
	return regexp.MustCompile(`"ref": *"(\w+)"`).FindStringSubmatch(string(must.Get(os.ReadFile(draft))))[1]
}

func TestAnAmendmentInForceIsJudgedByTheEpochThatItAmended(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	succeed := func(line string) string { return clitest.Self.Succeed(t, dir, line) }
	appoint := "set-operators --key members/1.key --threshold 2"
	for member := 2; member <= 3; member++ {
		appoint += fmt.Sprintf(" %d=%x", member, must.Get(readSigner(fmt.Sprintf("%s/members/%d.key", dir, member))).Secret.Public())
	}
	succeed(appoint + " --draft list")
	succeed(appoint)
	succeed("governance --wait")
	succeed(appoint)
	succeed("cosign list --submit")
}

// The upgrade is proposed and withdrawn, so the list of operators doesn't make epoch 1.
func TestTheEpochThatWasAmendedIsFoundThoughANumberWasSkipped(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	succeed := func(line string) string { return clitest.Self.Succeed(t, dir, line) }
	const key = " --key members/1.key"
	succeed("retract --ref R --serial " + serialIn(succeed("upgrade --version 2 --height 1000000"+key)) + key)
	appoint := "set-operators --threshold 2" + key + operatorIn(dir, 2) + operatorIn(dir, 3)
	succeed(appoint)
	succeed("governance --wait")
	succeed(appoint)
}

func operatorIn(dir string, member int) string {
	return fmt.Sprintf(" %d=%x", member, must.Get(readSigner(fmt.Sprintf("%s/members/%d.key", dir, member))).Secret.Public())
}

func TestANewOperatorIsToldHowToRepeatWhatTheOldOnesMade(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	succeed := func(line string) string { return clitest.Self.Succeed(t, dir, line) }
	const raise = "set-stake 0=101 --stamps ."
	succeed(raise + " --key members/1.key --draft raise")
	again := "--again " + serialIn(succeed(raise+" --key members/1.key"))
	succeed("set-operators --key members/1.key --threshold 1" + operatorIn(dir, 2))
	succeed("governance --wait")
	clitest.Self.Fail(t, dir, raise+" --key members/2.key", again)
	clitest.Self.Fail(t, dir, "cosign raise --key members/2.key --submit", again)
	succeed(raise + " --key members/2.key " + again)
}

func TestAnUpgradeStandsUntilALaterOneChangesWhatItAskedFor(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	succeed := func(line string) string { return clitest.Self.Succeed(t, dir, line) }
	const upgrade = "upgrade --key members/1.key --parameter "
	for _, setting := range []string{"uplinks=3", "max_block_batches=2048"} {
		succeed(upgrade + setting)
		succeed("governance --wait")
	}
	if said := succeed(upgrade + "uplinks=3"); !strings.Contains(said, "change uplinks from 4 to 3") || strings.Contains(said, "change max_block_batches") {
		t.Error(said)
	}
	succeed(upgrade + "uplinks=2")
	clitest.Self.Fail(t, dir, upgrade+"uplinks=3", "a later one has set other values")
}

func TestAnUpgradeThatIsMadeJustAsTheLastStartsIsAccepted(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 1s")
	p, command := proposal{keys: []string{dir + "/members/1.key"}}, new(cobra.Command)
	p.genesis, p.timeout = dir+"/genesis.json", time.Minute
	command.SetContext(t.Context())
	command.SetOut(io.Discard)
	clitest.Self.Succeed(t, dir, "upgrade --key members/1.key --parameter uplinks=3")
	must.Succeed(t, p.run(command, func(ctx context.Context, c *client.Client) error {
		for now := new(governance.State); !now.Started && (now.Epoch == nil || now.Epoch.Number == 0); time.Sleep(10 * time.Millisecond) {
			now = must.Get(governance.Read(ctx, c))
		}
		return p.propose(command, must.Get(upgrade{settings: []string{"max_block_batches=2048"}}.request(ctx, c)))
	}))
}

// convict stands for rotate-keys too. It has begun anew once it looks for evidence.
func TestAnErrandIsNotHeldUpByALastTryThatIsOfNoUse(t *testing.T) {
	for name, c := range map[string]struct {
		life    time.Duration
		fault   apitest.Fault
		flags   string
		damaged bool
	}{
		"in a name that is flooded": {life: time.Hour, fault: apitest.Overloaded, flags: " --key 0.key"},
		"that has expired":          {life: -time.Hour, fault: apitest.None},
		"whose file is damaged":     {life: time.Hour, fault: apitest.None, damaged: true},
	} {
		t.Run(name, func(t *testing.T) {
			chain, expect := openDesk(t)
			chainID, sender := must.Get((&desk{genesis: "genesis.json"}).loadHistory()).Latest().Chain, governance.Anyone()
			try := governance.Carry(&epoch.Amendment{Terms: &epoch.RotateKeys{}}, sender, time.Now().Add(c.life))
			try.Stamp = try.Expiry - time.Hour.Milliseconds()
			try.Sign(chainID, sender)
			must.Succeed(t, saveJSON("conviction-1.json", lastTry{genesis.Hash(chainID).String(), try.Encode()}))
			if c.damaged {
				must.Succeed(t, os.Truncate("conviction-1.json", 20))
			}
			for _, node := range chain.Nodes {
				node.Fail(c.fault)
			}
			expect("convict --validator 1 --timeout 9s"+c.flags, "", "hold no evidence")
		})
	}
}

func newBook(t *testing.T) string { return " --stamps " + t.TempDir() }

// untilDone runs a command until it succeeds.
func untilDone(t *testing.T, line func() string) {
	t.Helper()
	var err error
	waitFor(t, func() bool { _, err = runLine(t.Context(), line()); return err == nil }, func() string { return err.Error() })
}
