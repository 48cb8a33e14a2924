package main

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Members 0, 1 and 3 are the operators, and two must sign.
func TestARoutineChangeOfAnOperatorsKeyKeepsAnUpgradeThatWaits(t *testing.T) {
	_, expect := openDesk(t)
	const both = " --key 0.key --key 1.key"
	dropped := "would drop what waits with serial " + serialIn(expect("upgrade --ref G --parameter uplinks=3 --height 99999"+both, "outcome settled", ""))
	expect("keygen member --plain --member 1 --version 1 --out new.key", "", "")
	expect("replace-key --keep-waiting --key 1.key --new-key new.key --ref K", "", dropped)
	expect("status K --key 1.key", "unknown", "")

	list := func(threshold int, members ...int) string {
		line := fmt.Sprint("set-operators --threshold ", threshold)
		for _, member := range members {
			line += fmt.Sprintf(" %d=%x", member, must.Get(readSigner(fmt.Sprint(member, ".key"))).Secret.Public())
		}
		return line
	}
	expect(list(2, 0, 3)+" --ref L"+both, "", dropped)
	expect(list(3, 0, 1, 3)+" --ref M --key 0.key --draft M.draft", "", dropped)
	expect(list(2, 0, 3)+" --after 0 --key 0.key --draft offline.draft", "", "")
	expect("cosign offline.draft --key 1.key --submit", "", dropped)
	expect(list(2, 0, 1)+" --ref N --key 0.key --draft harmless.draft", "", "")
	expect("governance", "uplinks", "")
	expect(list(2, 0, 3)+" --drop-amendments --ref L"+both, "outcome settled", "")

	expect("replace-key --keep-waiting --key 1.key --new-key new.key --ref K --draft K.draft", "", "")
	expect("cosign K.draft --submit", "outcome settled", "")
	expect("replace-key --operator-only --key 1.key --new-key new.key --ref K", "", dropped)
}

func TestADraftThatChangesAKeyDropsNoAmendmentInSilence(t *testing.T) {
	_, expect := openDesk(t)
	const both = " --key 0.key --key 1.key"
	upgrade := serialIn(expect("upgrade --ref G --parameter uplinks=3 --height 99999"+both, "outcome settled", ""))
	line := "set-operators --threshold 2 --ref L" + both
	for member := range 3 {
		line += fmt.Sprintf(" %d=%x", member, must.Get(readSigner(fmt.Sprint(member, ".key"))).Secret.Public())
	}
	list := serialIn(expect(line, "outcome settled", ""))
	expect("keygen member --plain --member 2 --version 1 --out 2-1.key", "", "")
	expect("replace-key --keep-waiting --key 2.key --new-key 2-1.key --ref K --draft K.draft", "", "")
	expect("cosign K.draft --submit", "", "would drop what waits with serial "+list)
	expect("cosign K.draft --submit --drop-amendments", "outcome settled", "")

	expect("keygen member --plain --member 1 --version 1 --out 1-1.key", "", "")
	expect("replace-key --cancel-waiting --key 1.key --new-key 1-1.key --ref K --draft R.draft", "", "")
	var warnings strings.Builder
	root := newRootCommand()
	root.SetArgs(strings.Fields("cosign R.draft --submit"))
	root.SetOut(io.Discard)
	root.SetErr(&warnings)
	if err := root.ExecuteContext(t.Context()); err != nil || !strings.Contains(warnings.String(), "drops the amendment with serial "+upgrade) {
		t.Errorf("%v, after %q", err, warnings.String())
	}
}
