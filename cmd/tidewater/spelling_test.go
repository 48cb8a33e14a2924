package main

import (
	"net/url"
	"regexp"
	"slices"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
)

func TestEveryEntranceRefusesARefInItsOtherUnicodeForm(t *testing.T) {
	_, expect := openDesk(t)
	const composed, decomposed, respelt, lifted = "Caf\u00e9-1", "Cafe\u0301-1", "is also spelt", " --uncomposed-refs"
	expect("transfer --ref "+composed+" "+fiveOfTheBond, "outcome settled", "")
	expect("transfer --key 1.key --ref D --draft D.draft"+trade, "", "")
	expect("transfer --key 2.key --cosigner-ref B --draft E.draft --ref E"+decomposed+trade+lifted, "", "")
	clitest.WriteText(t, ".", "void.csv", "kind,ref\nVOID,"+decomposed+"\n")
	clitest.WriteText(t, ".", "hold.csv", "kind,ref,target\nHOLD,H,"+decomposed+"\n")
	for _, line := range []string{
		"void --ref ", "status ", "approve ", "authorisation ", "hold --target ", "cancel --target ", "cosign D.draft --ref ", "set-stake 1=9 --ref ",
		"deliver --ref S" + trade + " --with ", "deliver --ref S" + trade + " --after ", "deliver --ref S" + trade + " --common-ref ",
	} {
		expect(line+decomposed+" --key 1.key", "", respelt)
	}
	for _, line := range []string{"submit void.csv --exact-refs", "submit hold.csv --exact-refs", "cosign E.draft"} {
		expect(line+" --key 1.key", "", respelt)
	}
	c := startService(t, ".", "--key 1.key --exact-refs")
	c.expect("/v1/status?ref="+url.QueryEscape(decomposed), "", 400, respelt)
	c.expect("/v1/instructions", "["+jsonTransfer(decomposed, `,"quantity":5`)+"]", 400, respelt)

	// A ref that an earlier program has sent in that form can still be reached.
	expect("cosign D.draft --key 2.key --ref "+decomposed+lifted, "", "")
	expect("void --key 2.key --ref "+decomposed+lifted, "", "")
	expect("submit void.csv --key 1.key --exact-refs"+lifted, "1 settled", "")
	expect("status --key 1.key "+decomposed+lifted, "final", "")
	startService(t, ".", "--key 1.key"+lifted).expect("/v1/status?ref="+url.QueryEscape(decomposed), "", 200, `"status":"final"`)
}

func TestNoCommandTakesARefWithoutTheRuleOfSpelling(t *testing.T) {
	var walk func(*cobra.Command)
	walk = func(command *cobra.Command) {
		if regexp.MustCompile(`\bREF\b`).MatchString(command.Use) && command.Flag(spellingFlag) == nil {
			t.Errorf("%s lacks the rule", command.CommandPath())
		}
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			if kind, _ := pflag.UnquoteUsage(flag); kind == "REF" && !slices.Contains(refFlags, flag.Name) {
				t.Errorf("%s --%s lacks the rule", command.CommandPath(), flag.Name)
			}
		})
		for _, below := range command.Commands() {
			walk(below)
		}
	}
	walk(newRootCommand())
}
