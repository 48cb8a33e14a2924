package main

import (
	"encoding/csv"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestSharedCashNamesTheClientsAccount(t *testing.T) {
	_, expect := openDesk(t)
	const bond, operators = " --isin XS2027000012", " --operator 0 --operator 3 --key 0.key --key 3.key"
	expect("fund --key 2.key --ref F --to 1/0 --currency USD --amount 100.00", "settled", "")
	for _, client := range []string{"A", "B"} {
		expect("open --key 2.key --unsolicited --ref O-"+client+" --account 2/"+client, "settled", "")
		expect("share-cash --key 2.key --cash-account 2/0 --ref S-"+client+" --account 2/"+client, "settled", "")
		expect("issue --key 1.key --quantity 1000 --ref I-"+client+" --to 2/"+client+bond, "settled", "")
	}
	const rate = " --key 1.key --from 1/0 --currency USD --amount 1.00 --per 1000" + bond
	expect("coupon --ref C"+rate, "outcome settled", "")
	expect("transfer --ref T --key 2.key --key 1.key --from 2/B --to 1/0 --quantity 1 --currency USD --amount 1.00"+bond, "outcome settled", "")
	expect("repay --ref R"+rate+operators, "outcome settled", "")
	for _, line := range []string{"statement --key 2.key --proof day.json", "export --key 2.key"} {
		rows := must.Get(csv.NewReader(strings.NewReader(expect(line, "", ""))).ReadAll())
		var named []string
		for _, row := range rows[1:] {
			field := func(column string) string { return row[slices.Index(rows[0], column)] }
			if field("securities_account") != "" {
				named = append(named, field("kind")+" "+field("account")+" "+field("securities_account"))
			}
		}
		if slices.Sort(named); strings.Join(named, ", ") != "DVP 0 B, INTEREST 0 A, INTEREST 0 B, PRINCIPAL 0 A, PRINCIPAL 0 B" {
			t.Errorf("%s has %q", line, named)
		}
	}
	proven := string(must.Get(os.ReadFile("day.json")))
	clitest.WriteText(t, ".", "earlier.json", regexp.MustCompile(`,\s*"securities_account": "."`).ReplaceAllString(proven, ""))
	clitest.WriteText(t, ".", "false.json", strings.Replace(proven, `"securities_account": "A"`, `"securities_account": "B"`, 1))
	expect("verify day.json earlier.json", "earlier.json: verified", "")
	expect("verify false.json", "NOT VERIFIED", "did not verify")
}
