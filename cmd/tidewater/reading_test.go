package main

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestEveryCommandThatReadsGivesTheTruthOrARefusal(t *testing.T) {
	t.Run("with all blocks", func(t *testing.T) { readEverything(t, false) })
	t.Run("with pruned blocks", func(t *testing.T) { readEverything(t, true) })
}

// awaitPruning returns once a node keeps none of the blocks that are final now.
func awaitPruning(t *testing.T, node *apitest.Node) {
	height := node.Ledger().Final().Height + 1
	waitFor(t, func() bool { return node.Ledger().Oldest() > height }, func() string { return "it never prunes" })
}

func readEverything(t *testing.T, isPruned bool) {
	start := apitest.StartWithArchives
	if isPruned {
		start = apitest.StartPruning
	}
	chain := start(t, 2, 1, forgetful, func(file *genesis.File) { file.Parameters.CheckpointInterval = 8 })
	expect := openDeskOn(t, chain)
	for name, rights := range map[string]string{"root": "root", "limited": "read --accounts 1"} {
		expect("user add --key 1.key --name "+name+" --ref U-"+name+" --role "+rights+" --public-key "+expect("keygen user --plain --member 1 --out "+name+".key", "", ""), "settled", "")
	}
	expect("transfer --key 1.key --ref SEEN --from 1/0 --to 1/1"+bonds+"777", "outcome settled", "")
	expect("transfer --key 1.key --ref HELD --from 1/1 --to 2/0 --hold --no-wait"+bonds+"5", "on hold", "")
	expect("transfer --key 1.key --ref SECRET --from 1/0 --to 2/0"+bonds+"9", "outcome settled", "")
	expect("transfer --key 1.key --ref SECRET-2 --from 1/0 --to 2/0 --hold --no-wait"+bonds+"9", "on hold", "")
	expect("pledge --key 2.key --ref SECRET-3 --from 2/0 --taker 1"+bonds+"4", "outcome settled", "")
	waitFor(t, func() bool { return chain.Nodes[1].Ledger().FinalRefs().Bar(refs.NameOf(1, "SEEN")) > 0 }, func() string { return "it is never forgotten" })
	if isPruned {
		awaitPruning(t, chain.Nodes[1])
	}
	questions := []struct {
		line, truth string
		isSecret    bool
	}{
		{"status SEEN --key", "outcome settled", false}, {"status SEEN --wait --key", "outcome settled", false}, {"status HELD --key", "on hold", false},
		{"status NEVER --key", "status unknown", false}, {"status SECRET --key", "outcome settled", true}, {"status SECRET-2 --key", "on hold", true},
		{"trades --key", "you to release HELD", false}, {"trades --counterparty 2 --key", "HELD", false},
		{"positions --key", "777", false}, {"positions --latest --key", "777", false}, {"positions --account 1 --key", "777", false},
		{"positions --account 0 --key", apitest.Bond, true}, {"positions --pledged --key", apitest.Bond + " 4", true},
		{"statement --key", "777,FOP,SEEN", true}, {"export --key", "777,FOP,SEEN", false},
		{"authorisation SEEN --key", "SEEN", false}, {"authorisation SECRET --key", "SECRET", true}, {"user list --key", "limited", true},
		{"status", "healthy", false}, {"calendar", "today", false}, {"assets", apitest.Bond, false}, {"members", "3", false},
		{"governance", "2 must sign", false},
	}
	askAll := func() {
		for _, q := range questions {
			for _, key := range []string{"1.key", "root.key", "limited.key"} {
				for node := range chain.Nodes { // Only the first is an archive.
					line, isLimited := strings.Replace(q.line, "--key", "--key "+key, 1)+ownNode(chain, node), key == "limited.key"
					printed, err := runLine(t.Context(), line)
					says := func(words ...string) bool {
						return slices.ContainsFunc(words, func(word string) bool { return strings.Contains(err.Error(), word) })
					}
					switch printed = strings.Join(strings.Fields(printed), " "); {
					case err != nil && (isLimited && q.isSecret && says("some accounts", "may not read", "that you are a party to") || node > 0 && says("archive")):
					case err != nil:
						t.Errorf("%s: %v", line, err)
					case isPruned && node > 0 && q.truth == "on hold" && printed == "status open ref "+strings.Fields(line)[1]: // Its step is pruned.
					case !strings.Contains(printed, q.truth) || isLimited && strings.Contains(printed, "SECRET"):
						t.Errorf("%s: %s", line, printed)
					}
				}
			}
		}
	}
	askAll()
	chain.StartChange(chain.Ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 1, Amount: 2}}}))
	for !t.Failed() && !strings.Contains(expect("handovers", "", ""), "reaches epoch 1") {
	}
	askAll()
}

func TestBothSidesOfEveryKindOfOpenTradeAreShownWhatThenSettles(t *testing.T) {
	chain := apitest.StartWithArchives(t, 2, 2, func(file *genesis.File) {
		file.Parameters.CheckpointInterval, file.Settlement.Tolerances = 8, []genesis.Tolerance{{Currency: "USD", Threshold: 1000, Small: 5, Large: 5}}
	})
	expect := openDeskOn(t, chain)
	for _, account := range []string{"1/0", "2/0"} {
		expect("fund --key 2.key --currency USD --amount 99 --ref F"+account[:1]+" --to "+account, "outcome settled", "")
	}
	expect("pledge --key 1.key --ref P --from 1/0 --taker 2"+bonds+"50", "outcome settled", "")
	const accounts = " --from 1/0 --to 2/0"
	const sale = accounts + bonds + "7 --currency USD --amount "
	dates := fmt.Sprintf(" --trade-date %v --settlement-date %[1]v", chain.Genesis.Calendar().DateAt(time.Now().UnixMilli()))
	// Each is held by the member that sends its first line. gains are member 2's, and member 1 loses as much.
	trades := []struct {
		ref, holder, quantity, cash string
		lines                       []string
	}{
		{"FREE", "1", "7", "", []string{"transfer --key 1.key" + accounts + bonds + "7"}},
		{"CASH", "1", "", "0.70", []string{"pay --key 1.key --currency USD --amount 0.70" + accounts}},
		{"BOTH", "1", "7", "-0.70", []string{"transfer --key 1.key --key 2.key" + sale + "0.70"}},
		{"NEAR", "2", "7", "-0.70", []string{"receive --key 2.key" + sale + "0.68" + dates, "deliver --key 1.key" + sale + "0.70" + dates}},
		{"SIDES", "1", "7", "", []string{"deliver --free --key 1.key" + accounts + bonds + "7", "receive --free --key 2.key" + accounts + bonds + "7"}},
		{"TAKE", "2", "7", "", []string{"take --key 2.key" + accounts + bonds + "7"}},
	}
	for _, trade := range trades {
		trade.lines[0] += " --hold"
		for _, line := range trade.lines {
			expect(line+" --no-wait --ref "+trade.ref, "status open", "")
		}
	}
	rowsOf := func(member, entry string) map[string][]map[string]string {
		table, byRef := must.Get(csv.NewReader(strings.NewReader(expect("statement --key "+member+".key", "", ""))).ReadAll()), map[string][]map[string]string{}
		for _, values := range table[1:] {
			row := map[string]string{}
			for i, column := range table[0] {
				row[column] = values[i]
			}
			if row["entry"] == entry {
				byRef[row["ref"]] = append(byRef[row["ref"]], row)
			}
		}
		return byRef
	}
	seenBy := func(member, gain string) string {
		if member == "2" || gain == "" {
			return gain
		}
		return strings.TrimPrefix("-"+gain, "--")
	}
	for _, member := range []string{"1", "2"} {
		open := rowsOf(member, "waiting")
		for _, trade := range trades {
			amount, terms, quantity := strings.TrimPrefix(trade.cash, "-"), " 2/0", cmp.Or(trade.quantity, trade.cash)
			who, atFault, direction := "member "+trade.holder, "counterparty", map[string]string{"1": "deliver", "2": "receive"}[member]
			if member == trade.holder {
				who, atFault = "you", "us"
			}
			if trade.ref == "TAKE" {
				terms = "~pledge~2" + terms
			}
			if trade.quantity != "" {
				terms += " " + apitest.Bond + " " + trade.quantity
			}
			if amount != "" {
				terms += " USD " + amount
			}
			expect("trades --key "+member+".key", who+" to release "+trade.ref+" 1/0"+terms+" ", "")
			if rows := open[trade.ref]; len(rows) != 1 || rows[0]["quantity"] != quantity || rows[0]["amount"] != amount || rows[0]["at_fault"] != atFault || rows[0]["direction"] != direction {
				t.Errorf("member %s's statement has %s as %v", member, trade.ref, rows)
			}
		}
	}
	for _, trade := range trades {
		expect("release --key "+trade.holder+".key --ref R-"+trade.ref+" --target "+trade.ref, "status final", "")
		expect("status --wait --key "+trade.holder+".key "+trade.ref, "outcome settled", "")
	}
	for _, member := range []string{"1", "2"} {
		moved := rowsOf(member, "movement")
		for _, trade := range trades {
			gains := map[string]string{}
			for _, row := range moved[trade.ref] {
				gains[row["asset"]] += row["quantity"]
			}
			if gains[apitest.Bond] != seenBy(member, trade.quantity) || gains["USD"] != seenBy(member, trade.cash) {
				t.Errorf("by %s, member %s gains %v", trade.ref, member, gains)
			}
		}
	}
}
