package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// scriptOfEveryCommand gives a ref only where the command insists: see withRefIfRequired. Whatever it loosens, a later line tightens.
func scriptOfEveryCommand(publicKey func(arguments string) string) []string {
	const operators, cash, newBond = " --key 0.key --key 3.key", " --currency USD --amount 1.00", " --isin XS2027000012"
	const one, waiting, rate = bonds + "1", " --no-wait --from 1/0 --to 2/0", " --key 1.key --from 1/0 --per 1000" + newBond + cash
	const supervised, urgently = " --key 8.key" + operators, " --urgent" + operators // These relays run no trial of a build.
	locked := fmt.Sprintf(" --common-ref DEAL --agent 3 --deliver-hash %v --return-hash %v", ledgertest.Secrets[0].Hash(), ledgertest.Secrets[1].Hash()) + waiting + one + cash
	anna := " --key 1.key --name anna --public-key " + publicKey("user --member 1 --out anna.key")
	ninth := operators + " --member 9 --version 1 --public-key " + publicKey("member --member 9 --version 1 --out 9-1.key")
	publicKey("member --member 9 --version 2 --out 9-2.key")
	return []string{
		"open --key 1.key --account 1/B", "fund --key 2.key --to 1/0 --currency USD --amount 99.00", "pay --key 1.key --from 1/0 --to 2/0" + cash,
		"withdraw --key 2.key --key 1.key --from 1/0" + cash, "ask-withdrawal --key 1.key --from 1/0" + cash, "sweep --key 1.key --from 1/B --currency USD",
		"share-cash --key 1.key --account 1/B --cash-account 1/0", "submit day.csv --key 2.key", "total --key 2.key --asset USD",
		"transfer --key 1.key --from 1/0 --to 2/0" + one, "deliver --key 1.key --free" + waiting + one, "receive --key 2.key --free" + waiting + one,
		"pledge --key 1.key --from 1/0 --taker 2" + bonds + "5", "unpledge --key 2.key --from 1/0" + one, "take --key 2.key --from 1/0 --to 2/0" + one,
		"register --key 1.key --currency USD" + newBond, "issue --key 1.key --to 2/0 --quantity 2000" + newBond,
		"redeem --key 1.key --key 2.key --from 2/0 --quantity 1000" + newBond, "coupon" + rate, "repay" + rate + " --operator 0 --operator 3" + operators,

		"deliver --key 1.key --ref HELD --free --hold --wait-if-short" + waiting + bonds + "7", "release --key 1.key --target HELD", "hold --key 1.key --target HELD",
		"modify --key 1.key --target HELD --partial", "modify --key 1.key --target HELD --partial=false",
		"receive --key 2.key --free --wait-if-short" + waiting + bonds + "7",
		"transfer --key 1.key --ref DROPPED --hold" + waiting + one, "cancel --key 1.key --target DROPPED", "void --key 1.key --ref UNUSED",

		"deliver --key 1.key --ref LOCKED" + locked, "receive --key 2.key" + locked, "start-payment --key 3.key --target LOCKED --target-sender 1",
		"unlock --key 3.key --target LOCKED --target-sender 1 --secret " + ledgertest.Secrets[0].String(),

		"freeze --account 1/1" + supervised, "thaw --account 1/1" + supervised, "freeze --account 1/1" + supervised,
		"freeze" + newBond + supervised, "thaw" + newBond + supervised, "freeze" + newBond + supervised,
		"suspend --member 77" + operators, "close-out --member 77" + supervised, "move-accounts --accounts 77/0 --successor 2" + supervised,
		"take-over --key 2.key --from 77/0 --to 2/77-0" + one, "move-accounts --accounts 77/0 --successor 1" + supervised,

		"user add --role instruct --limit USD=1" + anna, "transfer --key anna.key --ref ASKED" + waiting + one, "approve ASKED --key 1.key",
		"user add --role read" + anna, "user revoke --key 1.key --name ben",
		"user policy --key 1.key --roots 1 --free-deliveries allow", "user policy --key 1.key --roots 1 --free-deliveries approve",

		"admit --member 9 --public-key " + publicKey("member --member 9 --out 9.key") + operators,
		"appoint --member 9 --role issuer" + operators, "assign --member 9 --asset " + apitest.Bond + operators, "dismiss --member 9 --role issuer" + operators,
		"announce-key" + ninth, "object --key 9.key", "announce-key" + ninth, "void --key 0.key --ref PAUSE", "restore-key" + ninth,
		"replace-key --key 9-1.key --new-key 9-2.key --keep-waiting",
		"suspend --member 9" + operators, "reinstate --member 9" + operators, "suspend --member 9" + operators,
		"add-holiday --date 2999-01-02" + operators, "set-cutoffs --zone UTC --date 2999-01-03 --dvp-cutoff 14:00 --fop-cutoff 16:00" + operators,
		"build approve 1.0.1+new" + urgently, "build withdraw 1.0.1+new" + urgently,
		"build canaries --trial 1s 1" + urgently, "build canaries --trial 168h 1" + urgently,
		"add-validator --name west --stake 5 --peer west:7400 --public-key " + publicKey("validator --out west.key") + operators,
		"set-stake 1=400" + operators, "set-stake 1=300 --key 0.key --draft raise", "cosign raise --key 3.key --submit", "set-stake 1=100" + operators,
		"set-relays --anyone" + operators, "set-relays 0 1" + operators,
		"upgrade --parameter observers=true" + operators, "retract --serial 0" + operators,
		"set-operators --threshold 1" + operators + fmt.Sprintf(" 0=%x", must.Get(readSigner("0.key")).Secret.Public()),
	}
}

func withRefIfRequired(line, ref string) string {
	command, _, _ := newRootCommand().Find(strings.Fields(line))
	if flag := command.Flag("ref"); flag != nil && len(flag.Annotations) > 0 && !strings.Contains(line, "--ref") {
		return line + " --ref " + ref
	}
	return line
}

func sendingCommands(parent *cobra.Command) (names []string) {
	if sends(parent) {
		names = append(names, strings.TrimPrefix(parent.CommandPath(), "tidewater "))
	}
	for _, command := range parent.Commands() {
		names = append(names, sendingCommands(command)...)
	}
	return names
}

// outcomesOfAll returns what has happened to the first four founders and the supervisor, but for the kinds that can only stop something, or do nothing.
func outcomesOfAll(t *testing.T) (all []string) {
	harmless := []instruction.Kind{instruction.Hold, instruction.Cancel, instruction.RevokeUser, instruction.Total, instruction.Reserve}
	d, command := desk{genesis: "genesis.json", timeout: time.Minute}, new(cobra.Command)
	command.SetContext(t.Context())
	must.Succeed(t, d.run(command, func(ctx context.Context, c *client.Client) error {
		for _, member := range []int{0, 1, 2, 3, 8} {
			must.Succeed(t, c.Feed(ctx, must.Get(readSigner(fmt.Sprint(member, ".key"))), client.FeedRequest{}, func(page *receipt.FeedPage) error {
				for _, o := range page.Outcomes {
					if !slices.Contains(harmless, o.Instruction.Kind) {
						all = append(all, fmt.Sprintln(member, o.Instruction.Kind, o.Instruction.Ref, o.Outcome))
					}
				}
				return nil
			}))
		}
		return nil
	}))
	return all
}

// listTwoBuilds lets one be withdrawn: an approval that only waits can't be, and nor can the last.
func listTwoBuilds(t *testing.T, chain *apitest.Chain) {
	command := buildsCommand(cobra.Command{}, func(request *governance.Builds, names []string) error {
		request.Terms.Approve = names
		return nil
	})
	command.SetArgs(strings.Fields("1.0.1+new --keep 1.0.0+old --urgent --ref BUILDS --key 0.key --key 3.key"))
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	must.Succeed(t, command.ExecuteContext(t.Context()))
	startFirstChange(t, chain)
}

func TestAScriptThatIsRunAgainElsewhereMovesAndLoosensNothing(t *testing.T) {
	chain, expect := openDesk(t, func(file *genesis.File) {
		file.Members = append(file.Members, genesis.Member{ID: 8, Name: "8", Key: genesis.Key(ledgertest.Key(8, 0))})
		file.Roles.Supervisors, file.Roles.RecoveryDelay = []uint64{8}, 1
		file.Validators[0].Stake = 3 // The other is then small enough for a canary.
	})
	writeMemberKey(t, 8)
	listTwoBuilds(t, chain)
	publicKey := func(arguments string) string { return expect("keygen "+arguments+" --plain", "", "") }
	clitest.WriteText(t, ".", "day.csv", fundingHeader+"F-1,FUND,2,0,USD,1\n")
	expect("user add --key 1.key --ref BEN --name ben --role read --public-key "+publicKey("user --member 1 --out ben.key"), "settled", "")
	script := scriptOfEveryCommand(publicKey)
	for _, name := range sendingCommands(newRootCommand()) {
		needsValidators := name == "convict" || name == "rotate-keys" // They take stake away, or replace one's own keys.
		if !needsValidators && !slices.ContainsFunc(script, func(line string) bool { return strings.HasPrefix(line, name+" ") }) {
			t.Errorf("the script lacks %s", name)
		}
	}
	for i := range script {
		script[i] = withRefIfRequired(script[i], fmt.Sprintf("S-%02d", i))
		// This network has no cut-off for a sweep, and no key's replacement waits. A refusal uses the ref all the same.
		if _, err := runLine(t.Context(), script[i]); err != nil && !(strings.HasPrefix(script[i], "sweep") || strings.HasPrefix(script[i], "retract")) {
			t.Fatalf("%s: %v", script[i], err)
		}
	}
	before := outcomesOfAll(t)
	for _, line := range script {
		t.Setenv("XDG_CACHE_HOME", t.TempDir())
		runLine(t.Context(), line+" --timeout 5s") // One whose key has been replaced since fails.
	}
	expect("total --key 2.key --asset USD", "", "") // Whatever was sent has had its block.
	if after := outcomesOfAll(t); !slices.Equal(before, after) {
		t.Errorf("there were\n%s\nand now there are\n%s", before, after)
	}
}

func TestReplaceKeyDemandsAChoiceAboutWhatWaits(t *testing.T) {
	_, expect := openDesk(t)
	expect("deliver --key 2.key --ref THIEF --free --no-wait --from 2/0 --to 1/0"+bonds+"5", "unmatched", "")
	expect("keygen member --plain --member 2 --version 1 --out new.key", "", "")
	const replace = "replace-key --key 2.key --new-key new.key --ref K "
	for _, unclear := range []string{"", "--cancel-waiting=false", "--cancel-waiting --keep-waiting", "--draft K.draft"} {
		expect(replace+unclear, "", "give either --cancel-waiting")
	}
	expect(replace+"--cancel-waiting", "outcome settled", "")
	expect("status THIEF --key new.key", "outcome cancelled", "")
}
