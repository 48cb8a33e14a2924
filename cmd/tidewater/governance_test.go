package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Two of the operators 0, 1 and 3 must sign. This chain has no consensus, so no change starts.
func TestOperatorsProposeAndRetract(t *testing.T) {
	_, expect := openDesk(t)
	const both = " --key 0.key --key 1.key"
	newcomer := expect("keygen validator --plain --out newcomer.key", "", "")
	add := "add-validator --name west --stake 5 --peer west:7400 --public-key "
	expect(add+newcomer+" --ref A --key 0.key", "", "1 more of the operators")
	expect(add+newcomer+" --ref A --key 2.key", "", "member 2 is not an operator")
	expect(add+newcomer[:192]+strings.Repeat("0", 96)+newcomer[288:]+both+" --ref A", "", "proof of possession")
	expect("set-stake --ref G-11 0=0 1=0"+both, "", "no validator would have any stake")
	expect(add+newcomer+" --ref B --key 0.key --draft west", `amendment add "west" with a stake of 5, peers at west:7400`, "")
	expect("cosign west --submit", "", "must still sign")
	expect("cosign west --key 3.key", "signed_by 0 3 yet_to_sign nobody", "")
	expect("cosign west --submit --receipt west.json", "outcome settled kind AMEND", "")
	expect("verify west.json", "verified", "")
	expect("cosign west --key 1.key --submit", "outcome settled", "") // A copy only adds its approval.
	expect(add+newcomer+both+" --name east --ref C", "", "a key is used twice")
	expect("upgrade --ref G-12 --parameter uplinks=3 --height 900"+both, "change uplinks from 4 to 3", "")
	expect("governance", "change 2 is proposed", "")

	var summary governance.Summary
	must.Succeed(t, json.Unmarshal([]byte(expect("governance --json", "", "")), &summary))
	if len(summary.Amendments) != 2 {
		t.Fatalf("these wait: %+v", summary.Amendments)
	}
	for i, amendment := range summary.Amendments {
		expect(fmt.Sprintf("retract --ref R%d --serial %d%s", i, amendment.Serial, both), "outcome settled", "")
	}
	expect("cosign west --key 0.key --submit", "", "made or overtaken already")
	expect("retract --ref R --serial 7"+both, "nothing to retract", "refused")
	expect("governance --wait", "change none", "")
	expect("convict --validator 1", "", "hold no evidence")
}

// To a machine that lacks the newest handovers, an upgrade that undoes an earlier one seems to change nothing.
func TestACosignerIsShownEveryParameterOfAnUpgrade(t *testing.T) {
	c, expect := openDesk(t)
	expect("upgrade --ref G-11 --parameter uplinks=3 --key 0.key --draft next", "", "")
	shown, asJSON := expect("cosign next", "change uplinks from 4 to 3", ""), expect("cosign next --json", "change uplinks from 4 to 3", "")
	var parameters map[string]json.RawMessage
	must.Succeed(t, json.Unmarshal(must.Get(json.Marshal(c.Genesis.Parameters)), &parameters))
	for name, value := range parameters {
		if words := fmt.Sprintf("set %s to %s,", name, value); name != "uplinks" && !(strings.Contains(shown, words) && strings.Contains(asJSON, words)) {
			t.Errorf("%s is not shown", name)
		}
	}
}

func TestAChangeMayNameThousandsOfValidators(t *testing.T) {
	_, expect := openDesk(t)
	stakes := "validator,stake\n"
	for validator := range 5000 {
		stakes += fmt.Sprintf("%d,%d\n", validator, 1<<49)
	}
	must.Succeed(t, os.WriteFile("stakes.csv", []byte(stakes), 0o600))
	expect("set-stake --ref G-11 --stakes stakes.csv --key 0.key --key 1.key", "", "there is no validator 2")
}

func TestRolesChangeHands(t *testing.T) {
	_, expect := openDesk(t)
	const both, issue = " --key 0.key --key 1.key", " --to 2/0 --quantity 9 --isin " + apitest.Bond
	expect("assign --ref A --member 2 --asset "+apitest.Bond+both, "not permitted", "refused")
	expect("appoint --ref B --member 2 --role issuer"+both, "outcome settled", "")
	expect("assign --ref C --member 2 --asset "+apitest.Bond+both, "outcome settled", "")
	expect("issue --key 1.key --ref A"+issue, "not permitted", "refused")
	expect("issue --key 2.key --ref A"+issue, "outcome settled", "")
	expect("dismiss --ref D --member 2 --role issuer"+both, "outcome settled", "")
	expect("issue --key 2.key --ref B"+issue, "not permitted", "refused")
	expect("governance", "issuers 1 3 cash agents 2 3", "")
}

func TestAMemberCanObjectToANewKeyAndCancelWhatAThiefLeft(t *testing.T) {
	_, expect := openDesk(t)
	key := " --member 2 --version 1 --key 0.key --key 1.key --public-key " + expect("keygen member --plain --member 2 --version 1 --out new.key", "", "")
	expect("restore-key --ref A"+key, "no such notice", "refused")
	expect("announce-key --ref B"+key, "outcome settled", "")
	expect("governance", "notice member 2 can be given the key", "")
	expect("object --key 2.key --ref O", "outcome settled", "")
	expect("restore-key --ref C"+key, "no such notice", "refused")

	expect("receive --key 2.key --ref T --no-wait"+trade, "unmatched", "")
	expect("replace-key --key 2.key --new-key new.key --ref K --cancel-waiting", "outcome settled kind REVOKE_KEY", "")
	expect("status T --key new.key --wait", "outcome cancelled", "refused: cancelled")
}

func TestAnOperatorHandsInAValidatorsNewKeys(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 500ms")
	const rotate = "rotate-keys --home validators/2 --key "
	clitest.Self.Fail(t, dir, rotate+"absent.key", "--key")
	if _, err := os.Stat(filepath.Join(dir, "validators/2/validator.key.2")); err == nil {
		t.Error("a mistyped --key has left new keys behind")
	}
	clitest.Self.Fail(t, dir, rotate+"members/2.key", "or an operator")
	if said := clitest.Self.Succeed(t, dir, rotate+"members/1.key"); !strings.Contains(said, "AMEND") || !strings.Contains(said, "In force") {
		t.Error(said)
	}
}

// The new key settles about when the list's change starts. Either the list is retracted, or the command replaces the key
// in the table too.
func TestAMemberThatReplacesItsKeyWhileItIsAppointedIsLeftWithNoDeadKey(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDevnet(t, dir, "--validators 4 --block-interval 1s")
	succeed := func(line string) string { return strings.TrimSpace(clitest.Self.Succeed(t, dir, line)) }
	old := must.Get(readSigners([]string{filepath.Join(dir, "members/2.key")}))[0]
	succeed("keygen member --plain --member 2 --version 1 --out new.key")
	succeed(fmt.Sprintf("set-operators --ref G-11 --key members/1.key --threshold 1 2=%x", old.Secret.Public()))
	succeed("replace-key --keep-waiting --drop-amendments --key members/2.key --new-key new.key --ref K")
	operator := "members/1.key"
	if strings.Contains(strings.Join(strings.Fields(succeed("governance --wait --json")), ""), `"operators":["2"]`) {
		operator = "new.key"
	}
	succeed("set-stake --ref G-12 0=101 --key " + operator)
}

func TestGovernanceNamesTheNewRelaysThatAChangeAwaits(t *testing.T) {
	_, expect := openDesk(t)
	key := expect("keygen validator --plain --out west.key", "", "")
	expect("add-validator --ref G --name west --stake 1000 --peer 127.0.0.1:1 --key 0.key --key 1.key --public-key "+key, "outcome settled", "")
	expect("governance", "new relays [2]: it waits until they have the ledger", "")
}
