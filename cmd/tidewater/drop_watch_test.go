package main

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func TestAnUrgentCommandNamesWhatItHasDropped(t *testing.T) {
	testkit.Slow(t)
	const both = " --key 0.key --key 1.key"
	for _, line := range []string{"suspend --ref S --member 2" + both, "retract --ref S --serial SERIAL" + both, "user revoke --key 2.key --user 0"} {
		t.Run(line[:7], func(t *testing.T) {
			chain, expect := openDesk(t)
			kept := serialIn(expect("upgrade --ref G --parameter uplinks=3 --height 99999"+both, "outcome settled", ""))
			list := "set-operators --drop-amendments --threshold 2 --ref L" + both
			for _, member := range []int{0, 2} {
				list += fmt.Sprintf(" %d=%x", member, must.Get(readSigner(fmt.Sprint(member, ".key"))).Secret.Public())
			}
			dropped := serialIn(expect(list, "outcome settled", ""))
			expect("user add --key 2.key --ref U --name ben --role root --public-key "+fmt.Sprintf("%x", must.Get(readSigner("3.key")).Secret.Public()), "outcome settled", "")

			// A block may overtake the command's own first look, and it then only warns. This watch has had its look.
			c := must.Get(client.New(client.Options{Genesis: chain.Genesis, Nodes: must.Get((&desk{genesis: "genesis.json"}).listNodes(chain.Genesis))}))
			defer c.Close()
			watch := watchDrops(t.Context(), c, &instruction.Instruction{Kind: instruction.Suspend})
			watch.before <- <-watch.before

			var warnings, named strings.Builder
			root := newRootCommand()
			root.SetArgs(strings.Fields(strings.Replace(line, "SERIAL", dropped, 1)))
			root.SetOut(io.Discard)
			root.SetErr(&warnings)
			if err := root.ExecuteContext(t.Context()); err != nil || !strings.Contains(warnings.String(), "dropped") {
				t.Errorf("%v, after %q", err, warnings.String())
			}
			t.Log(warnings.String())
			root.SetErr(&named)
			settled := receipt.Receipt{Block: new(receipt.Block)}
			settled.Outcome, settled.Height = instruction.Settled, max(chain.Nodes[0].Ledger().Final().Height, chain.Nodes[1].Ledger().Final().Height)
			watch.report(t.Context(), root, &settled)
			if !strings.Contains(named.String(), "serial "+dropped) || strings.Contains(named.String(), kept) {
				t.Errorf("it says %q", named.String())
			}
		})
	}
}
