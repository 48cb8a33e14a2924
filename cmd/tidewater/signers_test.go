package main

import (
	"fmt"
	"os"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestACommandGetsItsFirstReceiptThoughTheOperatorsHaveChanged(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	succeed := func(line string) string { return clitest.Self.Succeed(t, dir, line) }
	const key = " --key members/1.key"
	const upgrade = "upgrade --ref G-11 --version 5 --height 1000000" + key
	retract := "retract --ref R --serial " + serialIn(succeed(upgrade)) + key
	succeed("suspend --ref S --member 4 --draft S.draft" + key)
	first := map[string]string{}
	heightOf := func(line string) string {
		succeed(line + " --receipt receipt")
		return heightIn(string(must.Get(os.ReadFile(dir + "/receipt"))))
	}
	for _, line := range []string{retract, "cosign S.draft --submit", "cosign S.draft --submit" + key} {
		first[line] = heightOf(line)
	}
	succeed("set-operators --ref G-12 --threshold 2" + key + operatorIn(dir, 2) + operatorIn(dir, 3))
	succeed("governance --wait")

	for line, height := range first {
		if heightOf(line) != height {
			t.Errorf("%s has got another receipt", line)
		}
	}
	clitest.Self.Fail(t, dir, upgrade, "was retracted")
	for _, fresh := range []string{"suspend --ref T --member 5", "set-stake --ref G-13 0=101"} {
		clitest.Self.Fail(t, dir, fresh+key, "member 1 is not an operator")
		clitest.Self.Fail(t, dir, fresh+" --key members/2.key", "1 more of the operators must sign too")
	}
}

func TestASuspensionGetsItsFirstReceiptThoughTheOperatorsHaveChanged(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	succeed := func(line string) { clitest.Self.Succeed(t, dir, line) }
	const suspend = "suspend --ref S --member 4 --key members/1.key"
	succeed(suspend)
	succeed("set-operators --ref G-11 --threshold 1 --key members/1.key" + operatorIn(dir, 2))
	succeed("governance --wait")
	succeed(suspend)
}

func TestARepaymentGetsItsFirstReceiptWhicheverKeyComesFirst(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	succeed := func(line string) { clitest.Self.Succeed(t, dir, line) }
	const issuer, operator = " --key members/1.key", " --key members/2.key"
	const repay = "repay --ref M --from 1/1 --isin GB0002634946 --currency USD --amount 1.00 --per 1 --operator 2" + operator + issuer
	succeed("issue --ref I --to 4/1 --isin GB0002634946 --quantity 100" + issuer)
	succeed("set-operators --ref G-11 --threshold 1" + issuer + operatorIn(dir, 2))
	succeed("governance --wait")
	succeed(repay)
	succeed("set-operators --ref G-12 --threshold 1" + operator + operatorIn(dir, 3))
	succeed("governance --wait")
	succeed(repay)
}

func TestADraftWithALongLifeGetsItsFirstReceipt(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	succeed := func(line string) { clitest.Self.Succeed(t, dir, line) }
	succeed("suspend --ref S --member 4 --key members/1.key --draft S.draft --expires-in 960h")
	succeed("cosign S.draft --submit")
	succeed("set-operators --ref G-11 --threshold 1 --key members/1.key" + operatorIn(dir, 2))
	succeed("governance --wait")
	succeed("cosign S.draft --submit --key members/1.key")
}

func TestAFreshCopyOfADraftGetsItsFirstReceiptThoughTheOperatorsHaveChanged(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	succeed := func(line string) { clitest.Self.Succeed(t, dir, line) }
	succeed("set-operators --ref G-11 --threshold 1 --key members/1.key" + operatorIn(dir, 1) + operatorIn(dir, 2))
	succeed("governance --wait")
	succeed("suspend --ref S --member 4 --key members/1.key --draft S.draft")
	must.Succeed(t, os.WriteFile(dir+"/copy.draft", must.Get(os.ReadFile(dir+"/S.draft")), 0o600))
	succeed("cosign S.draft --submit --key members/2.key --ref S")
	succeed("set-operators --ref G-12 --threshold 1 --key members/1.key" + operatorIn(dir, 1))
	succeed("governance --wait")
	succeed("cosign copy.draft --submit --key members/2.key --ref S")
}

// This chain has no consensus, so the list waits.
func TestTheOperatorsOfAWaitingListCanAmendTheTable(t *testing.T) {
	_, expect := openDesk(t)
	expect(fmt.Sprintf("set-operators --ref G-11 --key 0.key --key 1.key --threshold 1 2=%x", must.Get(readSigner("2.key")).Secret.Public()), "outcome settled", "")
	expect("set-stake --ref G-12 1=400 --key 2.key", "outcome settled", "")
	expect("set-stake --ref G-13 1=500 --key 0.key --key 1.key", "", "member 0 is not an operator")
	expect("set-stake --ref G-14 1=500 --key 2.key --draft raise", "", "")
	expect("cosign raise --key 2.key --submit", "outcome settled", "")
}
