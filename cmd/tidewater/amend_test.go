package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func serialIn(printed string) string {
	return regexp.MustCompile(`serial +(\d+)`).FindStringSubmatch(printed)[1]
}

// This chain has no consensus, so the amendments wait.
func TestARefStandsForOneAmendment(t *testing.T) {
	_, expect := openDesk(t)
	const both, raise = " --key 0.key --key 1.key", "set-stake 1=400 --key 0.key --key 1.key"
	twice := func(line string) (serial string) {
		t.Helper()
		first := expect(line, "outcome settled", "")
		t.Setenv("XDG_CACHE_HOME", t.TempDir())
		if again := expect(line, "", ""); again != first {
			t.Errorf("%s got\n%s\nand then\n%s", line, first, again)
		}
		return serialIn(first)
	}
	expect(raise, "", "[ref after] is required")
	twice("upgrade --ref A --parameter uplinks=3" + both)
	added := twice("add-validator --ref B --name west --stake 5 --peer west:7400 --public-key " + expect("keygen validator --plain --out west.key", "", "") + both)
	first := twice(raise + " --ref C")
	expect("set-stake 1=401 --ref C"+both, "", "ref already used")
	expect("upgrade --ref A --parameter uplinks=2"+both, "", "ref already used")
	expect("upgrade --ref D --parameter uplinks=2"+both, "", "has yet to start")
	expect("retract --ref R --serial "+first+both, "outcome settled", "")
	expect(raise+" --ref R", "", "the RETRACT that used it")
	expect(raise+" --ref C", "", "was retracted")
	expect(raise+" --ref C --draft again", "", "was retracted")
	expect(raise+" --after "+added, "", "the last amendment has the serial "+first)
	if waiting := expect("governance", "", ""); strings.Contains(waiting, "to 400") {
		t.Errorf("it has survived its retraction:\n%s", waiting)
	}
	second := twice(raise + " --after " + first)
	third := twice(raise + " --ref D") // The upgrade that could not be made has left its ref free.
	expect("set-stake 1=100 --ref E"+both, "outcome settled", "")
	expect(raise+" --after "+first, "serial "+second, "")
	expect(raise+" --ref D", "serial "+third, "")
	if third == second || second == first {
		t.Errorf("the serials are %s, %s and %s", first, second, third)
	}
	const draft = "set-stake 0=7 --ref F --key 0.key --draft "
	if one, again := serialIn(expect(draft+"one", "", "")), serialIn(expect(draft+"again", "", "")); one != again {
		t.Errorf("two drafts of one ref have the serials %s and %s", one, again)
	}
	twice("cosign one --key 1.key --submit")
}

func TestAnAmendmentIsNotCalledRetractedOnTheWordOfANodeThatIsBehind(t *testing.T) {
	chain := apitest.Start(t, 4, withTrueInterval)
	expect := openDeskOn(t, chain)
	first := expect("set-stake --ref B 1=110 --key 0.key --key 1.key"+ownNode(chain, 3), "outcome settled", "")
	chain.Nodes[3].Fail(apitest.CutOff)
	expect("set-stake --ref C 1=120 --key 0.key --key 1.key"+ownNode(chain, 0), "outcome settled", "")
	expect("set-stake --ref B 1=110 --key 0.key --key 1.key"+ownNode(chain, 3), "serial "+serialIn(first), "")
	expect("set-stake --ref B 1=111 --key 0.key --key 1.key --timeout 2s"+ownNode(chain, 3), "", "it is not known whether")
}

func TestAmendmentsThatAreInForceGetTheirFirstReceipts(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	succeed := func(line string) string { return clitest.Self.Succeed(t, dir, line) }
	receipt := func(name string) string { return string(must.Get(os.ReadFile(filepath.Join(dir, name)))) }
	const key = " --key members/1.key"
	succeed("set-stake --ref G-11 0=101 --draft stake.draft" + key)
	lines := []string{"cosign stake.draft --submit", "upgrade --ref G-12 --parameter uplinks=3"}
	for i, line := range lines {
		succeed(fmt.Sprint(line, key, " --receipt first", i))
	}
	succeed("governance --wait")
	succeed(lines[0] + key + " --receipt again0")
	succeed(lines[1] + key + " --receipt again1")
	for i, line := range lines {
		if heightIn(receipt(fmt.Sprint("first", i))) != heightIn(receipt(fmt.Sprint("again", i))) {
			t.Errorf("%s has got another receipt", line)
		}
	}
}

// An absent newcomer's change has its turn, so the rotation waits behind it.
func TestARotationThatIsRunAgainMakesNoKeysWhileTheFirstIsUnderWay(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 2s")
	const rotate, key = "rotate-keys --home validators/2", " --key members/1.key"
	succeed := func(line string) string { return clitest.Self.Succeed(t, dir, line) }
	absent := serialIn(succeed("add-validator --ref G-11 --name west --stake 1000000000000 --peer 127.0.0.1:1 --public-key " + succeed("keygen validator --plain --out west.key") + key))
	clitest.Self.Fail(t, dir, rotate+" --receipt absent/receipt", "absent") // That ends it before the keys are in force.
	clitest.Self.Fail(t, dir, rotate+" --timeout 3s", "This makes nothing new")
	clitest.Self.Fail(t, dir, rotate+" --region north", "another rotation")
	keys := dir + "/validators/2/validator.key.2"
	must.Succeed(t, os.Rename(keys, dir+"/backup"))
	clitest.Self.Fail(t, dir, rotate, "its keys are missing")
	must.Succeed(t, os.Rename(dir+"/backup", keys))
	succeed("retract --ref R --serial " + absent + key)
	succeed("governance --wait --timeout 2m")
	if said := succeed(rotate + " --timeout 2m"); !strings.Contains(said, "validator.key.3") {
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
	succeed("keygen member --plain --member 1 --version 1 --out 1.key")
	succeed("keygen member --plain --member 1 --version 2 --out 2.key")
	succeed("replace-key --keep-waiting --key members/1.key --new-key 1.key --ref K1 --draft K1.draft")
	succeed("cosign K1.draft --submit")
	clitest.Self.Fail(t, dir, "replace-key --keep-waiting --key 1.key --new-key 2.key --ref K2", fmt.Sprintf("the table has another key for operator 1, %x", must.Get(readSigner(dir+"/members/1.key")).Secret.Public()))
	for range 2 {
		succeed("replace-key --key members/1.key --new-key 2.key --ref K2 --operator-only")
	}
	succeed("set-stake --ref G-11 0=101 --key 2.key")
}

func TestAMemberIsNotTakenForNoOperatorOnTheWordOfANodeThatIsBehind(t *testing.T) {
	chain := apitest.Start(t, 4)
	expect := openDeskOn(t, chain)
	const replace = "replace-key --keep-waiting --key 2.key --new-key new.key --ref K"
	expect("keygen member --plain --member 2 --version 1 --out new.key", "", "")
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
	expect("set-stake --ref G-11 1=90 --key 0.key --key 1.key --timeout 9s --node "+chain.Nodes[0].Address+" --node "+chain.Nodes[1].Address, "outcome settled", "")
}

// Neither machine could see the other's draft.
func TestOfTwoDraftsThatFollowOneAmendmentOnlyOneIsEverAccepted(t *testing.T) {
	_, expect := openDesk(t)
	const both = " --key 0.key --key 1.key"
	first := serialIn(expect("set-stake 1=400 --ref G --draft first"+both, "", ""))
	time.Sleep(time.Millisecond) // A serial is a time.
	expect("set-stake 1=400 --draft second --after 0"+both, "", "")
	expect("cosign first --submit", "outcome settled", "")
	expect("cosign second --submit", "", "make it anew")
	expect("retract --ref R --serial "+first+both, "outcome settled", "")
	expect("cosign second --submit", "", "make it anew")
	if waiting := expect("governance", "", ""); strings.Contains(waiting, "to 400") {
		t.Errorf("it has survived its retraction:\n%s", waiting)
	}
}

func TestAnAmendmentInForceIsJudgedByTheEpochThatItAmended(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	succeed := func(line string) string { return clitest.Self.Succeed(t, dir, line) }
	appoint := "set-operators --ref G-11 --key members/1.key --threshold 2"
	for member := 2; member <= 3; member++ {
		appoint += fmt.Sprintf(" %d=%x", member, must.Get(readSigner(fmt.Sprintf("%s/members/%d.key", dir, member))).Secret.Public())
	}
	succeed(appoint + " --draft list")
	succeed("cosign list --submit")
	succeed("governance --wait")
	succeed(appoint)
	succeed("cosign list --submit --key members/1.key")
}

// The upgrade is proposed and withdrawn, so the list of operators doesn't make epoch 1.
func TestTheEpochThatWasAmendedIsFoundThoughANumberWasSkipped(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	succeed := func(line string) string { return clitest.Self.Succeed(t, dir, line) }
	const key = " --key members/1.key"
	succeed("retract --ref R --serial " + serialIn(succeed("upgrade --ref G-11 --version 5 --height 1000000"+key)) + key)
	appoint := "set-operators --ref G-12 --threshold 2" + key + operatorIn(dir, 2) + operatorIn(dir, 3)
	succeed(appoint)
	succeed("governance --wait")
	succeed(appoint)
}

func operatorIn(dir string, member int) string {
	return fmt.Sprintf(" %d=%x", member, must.Get(readSigner(fmt.Sprintf("%s/members/%d.key", dir, member))).Secret.Public())
}

func TestANewOperatorIsToldWhatTheOldOnesHaveMade(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	succeed := func(line string) string { return clitest.Self.Succeed(t, dir, line) }
	const raise = "set-stake --ref G-11 0=101"
	succeed(raise + " --key members/1.key --draft raise")
	succeed("cosign raise --submit")
	succeed("set-operators --ref G-12 --key members/1.key --threshold 1" + operatorIn(dir, 2))
	succeed("governance --wait")
	clitest.Self.Fail(t, dir, "set-stake 0=101 --after 0 --key members/2.key", "has been made already")
	clitest.Self.Fail(t, dir, "cosign raise --key members/2.key --submit", "has been made already")
}

func TestAnUpgradeThatIsRunAgainUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	succeed := func(line string) string { return clitest.Self.Succeed(t, dir, line) }
	const upgrade = "upgrade --ref G-11 --key members/1.key --parameter "
	for _, setting := range []string{"uplinks=3 --ref A", "max_block_batches=2048 --ref B", "uplinks=2 --ref C"} {
		succeed(upgrade + setting)
		succeed("governance --wait")
	}
	if said := succeed(upgrade + "uplinks=3 --ref A"); !strings.Contains(said, "change uplinks from 4 to 3") || strings.Contains(said, "change max_block_batches") {
		t.Error(said)
	}
	if said := succeed(upgrade + "uplinks=3 --ref D"); !strings.Contains(said, "change uplinks from 2 to 3") {
		t.Error(said)
	}
}

func TestAnUpgradeThatIsMadeJustAsTheLastStartsIsAccepted(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 1s")
	p, command := proposal{keys: []string{dir + "/members/1.key"}}, new(cobra.Command)
	p.genesis, p.timeout = dir+"/genesis.json", time.Minute
	command.SetContext(t.Context())
	command.SetOut(io.Discard)
	first := must.Get(strconv.ParseUint(serialIn(clitest.Self.Succeed(t, dir, "upgrade --ref U --key members/1.key --parameter uplinks=3")), 10, 64))
	must.Succeed(t, p.run(command, func(ctx context.Context, c *client.Client) error {
		for now := new(governance.State); !now.Started && (now.Epoch == nil || now.Epoch.Number == 0); time.Sleep(10 * time.Millisecond) {
			now = must.Get(governance.Read(ctx, c))
		}
		request := governance.Upgrade(upgrade{settings: []string{"max_block_batches=2048"}}.onTopOf)
		return p.signAndDeliver(command, must.Get(governance.ProposeAfter(ctx, c, request, first)), must.Get(readSigners(p.keys)))
	}))
}
