package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
)

func TestANumberWithALeadingZeroIsDecimal(t *testing.T) {
	_, expect := openDesk(t)
	transfer := "transfer --key 1.key --ref A --from 1/0 --to 2/7 --isin " + apitest.Bond
	for _, quantity := range []string{"0x10", "0b1", "0o7", "1_000", "1e3", "1,000", "5.0", "-5"} {
		expect(transfer+" --quantity="+quantity, "", "--quantity")
	}
	expect(transfer+" --quantity 0500", "quantity 500 ", "")
	expect("coupon --key 1.key --ref C --from 1/0 --currency USD --amount 21.25 --per 01000 --draft C --isin "+apitest.Bond, "quantity 1000 ", "")
	expect("suspend --key 1.key --ref S --member 010 --draft S", "subject 10 ", "")
}

// A script's variable that is not set would otherwise turn a sale into a gift, or send what was to be a draft.
func TestAFlagWithAnEmptyValueIsRefused(t *testing.T) {
	_, expect := openDesk(t)
	transfer := "transfer --key 1.key --ref A --from 1/0 --to 2/7 --quantity 5 --isin " + apitest.Bond
	expect("deliver --key 1.key --ref A --from 1/0 --to 2/7 --quantity 5 --currency= --amount= --isin "+apitest.Bond, "", "is empty")
	expect(transfer+" --draft=", "", "is empty")
	expect(transfer+" --hold=", "", "is empty")
	expect("status A --key 1.key", "status unknown", "")
}

func TestEveryCommandReadsItsNumbersAsDecimalAndRefusesStrayWords(t *testing.T) {
	commands := newRootCommand().Commands()
	for index := 0; index < len(commands); index++ {
		command := commands[index]
		commands = append(commands, command.Commands()...)
		if command.Runnable() && command.Args == nil && command.Name() != "set-stake" { // That one reads all its words.
			t.Errorf("%s would take --quantity 25 000 for 25", command.CommandPath())
		}
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if strings.Contains(flag.Value.Type(), "int") && (flag.Value.Set("010") != nil || flag.Value.String() != "10") {
				t.Errorf("%s reads --%s 010 as %v", command.CommandPath(), flag.Name, flag.Value)
			}
		})
	}
}

func TestAFileThatCannotBeReadExactlyIsRefused(t *testing.T) {
	dir := t.TempDir()
	validator, member := clitest.Self.Succeed(t, dir, "keygen validator --plain --out one.key"), clitest.Self.Succeed(t, dir, "keygen member --plain --member 7 --out desk.key")
	clitest.WriteText(t, dir, "validators.csv", "name,stake,public_key\none,1,"+validator+"\n")
	clitest.WriteText(t, dir, "members.csv", "member,name,public_key,roles\n7,Alice,"+member+",operator\n")
	const found = "genesis --name test --validators validators.csv --members members.csv --out ."
	for _, bad := range []struct{ flag, text, complaint string }{
		{"--holdings", "member,account,asset,quantity\n7,HOUSE,USD,25,000,000\n", "line 2"},
		{"--holdings", "member,account,asset,quantity,quantity\n7,HOUSE,USD,25,26\n", "line 1"},
		{"--accounts", "member,account,unsolicted\n7,HOUSE,true\n", "line 1"},
	} {
		clitest.WriteText(t, dir, "bad.csv", bad.text)
		clitest.Self.Fail(t, dir, found+" "+bad.flag+" bad.csv", bad.complaint)
		os.Remove(filepath.Join(dir, "genesis.json"))
	}
	clitest.Self.Succeed(t, dir, found)
	clitest.WriteText(t, dir, "stakes.csv", "validator,stake\n0,2,500\n")
	clitest.Self.Fail(t, dir, "set-stake --ref G-11 --genesis genesis.json --key desk.key --stakes stakes.csv --draft stakes.draft", "line 2")
}

// Without quotes, a script's variable that is not set leaves no word at all, and its flag takes the next for its value.
func TestAFlagIsNotTakenForTheValueOfAnother(t *testing.T) {
	_, expect := openDesk(t)
	expect("transfer --ref --sign-only "+fiveOfTheBond, "", "is another flag")
	expect("transfer --ref A --receipt --hold "+fiveOfTheBond, "", "is another flag")
	expect("transfer --ref A --handovers --draft=A.draft "+fiveOfTheBond, "", "is another flag")
	expect("transfer --ref A --node --sign-only "+fiveOfTheBond, "", "is another flag")
	expect("transfer --ref --A-- "+fiveOfTheBond, "outcome settled", "")
}

func TestAFlagThatSaysToSendNothingIsNeverPassedOver(t *testing.T) {
	for _, unsent := range []string{"--draft K.draft", "--sign-only"} {
		_, err := runLine(t.Context(), "replace-key --key old.key --new-key new.key --ref K --operator-only "+unsent)
		if err == nil || !strings.Contains(err.Error(), "none of the others") {
			t.Errorf("with %s: %v", unsent, err)
		}
	}
}

func TestAnEmptyOwnNodeIsNotTakenForTheRelays(t *testing.T) {
	_, expect := openDesk(t)
	expect("positions --key 1.key --own-node=", "", "the value is empty")
	expect("positions --key 1.key --node=", "", "the value is empty")
}

func TestASecondLinkOrTargetIsNotTakenForTheOnlyOne(t *testing.T) {
	_, expect := openDesk(t)
	for _, line := range []string{"transfer --ref C --no-wait --after A --after B " + fiveOfTheBond,
		"transfer --ref D --no-wait --with A --with B " + fiveOfTheBond, "hold --key 1.key --target A --target B", "void --key 1.key --ref A --ref B"} {
		expect(line, "", "only once")
	}
}
