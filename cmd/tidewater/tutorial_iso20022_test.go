package main

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// TestTheTutorialsDayInISO20022 has the tutorial's steps and figures. Once their accounts are open, the two firms use
// only messages, but for the redemption, which has none.
func TestTheTutorialsDayInISO20022(t *testing.T) {
	t.Parallel()
	const isin, bond = "XS2027000012", " --isin XS2027000012"
	dir := startDevnetForCustodians(t, "--day 10s --dvp-cutoff 16:00")
	run := func(member int, line string) string {
		return clitest.Self.Succeed(t, dir, fmt.Sprintf("%s --genesis devnet/genesis.json --key devnet/members/%d.key", line, member))
	}
	calendar := must.Get(genesis.Load(filepath.Join(dir, "devnet/genesis.json"))).Calendar()
	day := func(ahead instruction.Date) string { return (calendar.DateAt(time.Now().UnixMilli()) + ahead).String() }
	for member, bic := range map[int]string{11: "ALDRZZ22", 12: "BRCHZZ22"} {
		public := clitest.Self.Succeed(t, dir, fmt.Sprintf("keygen member --plain --member %d --out devnet/members/%[1]d.key", member))
		run(1, fmt.Sprintf("admit --ref %s --member %d --bic %[1]s --public-key %[3]s", bic, member, regexp.MustCompile("[0-9a-f]{64}").FindString(public)))
	}
	run(11, "open --ref open-1 --account 11/1 --unsolicited")
	run(12, "open --ref open-1 --account 12/CLIENT")
	run(12, "open --ref open-2 --account 12/CASH")
	run(12, "share-cash --ref share-1 --account 12/CLIENT --cash-account 12/CASH")
	alder, birch := openCustodian(t, dir, "alder", 11, ""), openCustodian(t, dir, "birch", 12, "")
	for c, account := range map[*custodian]string{alder: "1", birch: "CLIENT"} { // A gateway reports from its first start on.
		c.send("query.semt.021.xml", "<Id>1</Id>", "<Id>"+account+"</Id>")
		c.expect("semt.002", "ADHO")
	}
	birch.send("deliver.sese.023.xml", "<Id>1</Id>", "<Id>CLIENT</Id>", "</QtyAndAcctDtls>", "<CshAcct><Prtry>CLIENT</Prtry></CshAcct>$0")
	birch.expect("sese.024", "The cash moves in the account CASH")
	run(1, "register --ref bond-1 --currency USD --minimum 100 --multiple 100"+bond)
	run(1, "issue --ref issue-1 --to 11/1 --quantity 10000"+bond)
	run(1, "fund --ref fund-1 --to 12/CASH --currency USD --amount 1000000.00")
	birch.expect("camt.054", ">CASH<", ">1000000.00<.*CRDT")

	terms := func(quantity int, amount string) []string {
		return []string{"XS0000000017", isin, "<FaceAmt>[0-9.]*", fmt.Sprint("<FaceAmt>", quantity), "<Dt>2026-12-3[01]", "<Dt>" + day(0), "501.25", amount}
	}
	toBirch := []string{`M002ZZ22XXX(</AnyBIC></Id>\s*<SfkpgAcct><Id>)1`, "BRCHZZ22XXX${1}CLIENT"}
	sell := func(ref string, terms []string) {
		alder.send("deliver.sese.023.xml", slices.Concat(terms, toBirch, []string{"SALE-1", ref, "M001", "ALDR"})...)
	}
	buy := func(ref string, terms []string) {
		birch.send("receive.sese.023.xml", slices.Concat(terms, []string{"PURCHASE-1", ref, "<Id>1</Id><Issr>", "<Id>11</Id><Issr>", `(</SttlmQty>\s*<SfkpgAcct><Id>)1`, "${1}CLIENT"})...)
	}
	sell("odd", terms(150, "1.00"))
	alder.expect("sese.024", ">odd<", "Rjctd", "MUNO")
	first := terms(2500, "248750.00")
	sell("sale-1", first)
	birch.expect("sese.028", "sale-1")
	buy("purchase-1", first)
	alder.expect("sese.025", ">sale-1<")
	birch.expect("sese.025", ">purchase-1<")
	birch.expect("camt.054", ">CASH<", ">248750.00<.*DBIT", "purchase-1")
	run(11, "redeem --key devnet/members/1.key --ref redeem-1 --from 11/1 --quantity 500"+bond)

	margin := []string{"XS0000000017", isin, ">300<", ">200<", "2026-12-31", day(0), "M001", "ALDR", "M002", "BRCH"}
	link := "<Lnkgs><PrcgPos><Cd>WITH</Cd></PrcgPos><Ref><SctiesSttlmTxId>REPO-1</SctiesSttlmTxId></Ref></Lnkgs>"
	alder.send("pledge.semt.013.xml", append(margin, "<AcctOwnr>", link+"$0")...)
	alder.expect("sese.024", "PLEDGE-1", "LINK")
	repo := slices.Concat([]string{"2027-01-01", "CLOSING"}, terms(1000, "99000.00"), []string{"CLOSING", day(3), "501.30", "99010.00"})
	alder.send("repo.sese.033.xml", slices.Concat(repo, toBirch)...)
	birch.send("repo.sese.033.xml", append(repo, "REPU", "RVPO", "Rcvg", "Dlvrg", "M002", "ALDR", "CRDT", "DBIT", `(</SttlmQty>\s*<SfkpgAcct><Id>)1`, "${1}CLIENT")...)
	birch.expect("sese.035", "RECE", ">99000.00</Amt><CdtDbtInd>DBIT")
	birch.expect("semt.015", "ALDRZZ22", "AWAS.*PLED")
	birch.expect("sese.035", "DELI", ">99010.00</Amt><CdtDbtInd>CRDT")
	birch.send("pledge.semt.013.xml", append(margin, "AWAS", "FROM", ">PLED<", ">AWAS<", "FROM", "PLED")...)
	alder.expect("semt.015", "PLED.*AWAS")

	second := terms(6000, "897000.00")
	buy("purchase-2", second)
	sell("sale-2", second)
	alder.expect("sese.024", "sale-2", "Flng", "CMON")
	birch.expect("sese.024", "purchase-2", "Flng", "MONY")
	run(1, "coupon --ref coupon-1 --from 1/1 --currency USD --amount 2125.75 --per 100000 --record-date "+day(1)+" --payment-date "+day(2)+bond)
	birch.expect("sese.032", "CLAI", "sale-2", ">127.54<")
	birch.expect("camt.054", ">53.14<.*CRDT", "INTR")
	birch.expect("camt.054", ">127.54<.*CRDT")
	alder.expect("camt.054", ">127.54<.*DBIT")

	run(1, "fund --ref fund-2 --to 12/CASH --currency USD --amount 200000.00")
	birch.expect("sese.025", "purchase-2")
	alder.send("withdraw.camt.050.xml", "M002", "M001", "250.00", "1000000.00")
	alder.expect("camt.025", "OUT-1", "SETTLED")
	alder.expect("camt.053", "CLBD</Cd></CdOrPrtry></Tp><Amt Ccy=.USD.>145761.26<")
	birch.expect("camt.053", "CLBD</Cd></CdOrPrtry></Tp><Amt Ccy=.USD.>54440.68<")
	birch.expect("semt.002", ">CLIENT<", ">8500<")

	_, alders := alder.outbox("")
	_, birchs := birch.outbox("")
	messagetest.Validate(t, append(alders, birchs...)...)
	proofs := must.Get(filepath.Glob(filepath.Join(dir, "birch/receipts/*.json")))
	clitest.Self.Succeed(t, dir, "verify --genesis devnet/genesis.json "+strings.Join(proofs, " "))
}
