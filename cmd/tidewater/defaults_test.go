package main

import (
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
)

func TestADeskWithAnObserverTakesNoReceiptFromARelay(t *testing.T) {
	chain, expect := openDesk(t)
	absent := strings.Repeat("ab", 32) + "@" + chain.Nodes[1].Address
	for _, nodes := range []string{"--addresses addresses.csv --own-node ", "--node " + chain.Nodes[0].Address + " --node "} {
		line := "transfer --ref A " + fiveOfTheBond + " " + nodes + absent
		expect(line+" --also-relays", "outcome settled", "")
		expect(line+" --timeout 1s", "", "nothing was sent")
	}
}

func TestReplaceKeyGoesOnWithoutTheObserverWhosePermitItHasEnded(t *testing.T) {
	chain, expect := openDesk(t)
	const replace = "replace-key --keep-waiting --key 2.key --new-key new.key --ref K"
	expect("keygen member --plain --member 2 --version 1 --out new.key", "", "")
	expect(replace, "outcome settled", "")
	expect(replace+" --operator-only --addresses addresses.csv --own-node "+strings.Repeat("ab", 32)+"@"+chain.Nodes[1].Address, "", "")
}

func TestTwoOperatorsGetNoDefaultThreshold(t *testing.T) {
	t.Parallel()
	dir, key := withFoundersFiles(t)
	other := clitest.Self.Succeed(t, dir, "keygen member --plain --member 2 --out other.key")
	clitest.WriteText(t, dir, "members.csv", "member,name,public_key,roles\n1,A,"+key+",operator\n2,B,"+other+",operator\n")
	clitest.Self.Fail(t, dir, foundFromFiles, "one lost key")
	clitest.Self.Succeed(t, dir, foundFromFiles+" --operator-threshold 1")
}
