package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Member 1 uses the commands, a file and the service, and member 2 a gateway.
func TestNoNodeHoldsAClientsNameAndBothDesksSeeTheirs(t *testing.T) {
	t.Parallel()
	dir := startDevnetForCustodians(t, "--observers 1")
	const bond = " --isin XS0000000017 --quantity "
	flags := func(member int) string {
		return fmt.Sprintf(" --genesis devnet/genesis.json --key devnet/members/%d.key --aliases %[1]d.toml", member)
	}
	shows := func(member int, line string, wanted ...string) string {
		t.Helper()
		output := strings.Join(strings.Fields(clitest.Self.Succeed(t, dir, line+flags(member))), " ")
		for _, text := range wanted {
			if !strings.Contains(output, text) {
				t.Errorf("%s: want %q in %s", line, text, output)
			}
		}
		return output
	}
	public := []string{clitest.Self.Succeed(t, dir, "keygen aliases --plain --member 1 --out 1.key"), clitest.Self.Succeed(t, dir, "keygen aliases --plain --member 2 --out 2.key")}
	for i := range public {
		clitest.WriteText(t, dir, fmt.Sprint(i+1, ".toml"), fmt.Sprintf("key = '%d.key'\nplain = ['1']\n[counterparties]\n%d = '%s'\n", i+1, 2-i, public[1-i]))
	}
	aliasOf := func(account string) string {
		return strings.Fields(clitest.Self.Succeed(t, dir, "alias "+account+" --aliases "+account[:1]+".toml"))[1][2:]
	}
	seller, buyer := aliasOf("1/HUSHED-FUND"), aliasOf("2/HUSHED-TRUST")
	if back := clitest.Self.Succeed(t, dir, "alias --aliases 1.toml 1/"+seller); back != "1/HUSHED-FUND\t1/"+seller {
		t.Error(back)
	}

	shows(1, "open --ref O-1 --account 1/HUSHED-FUND", "to_account HUSHED-FUND")
	shows(2, "open --ref O-1 --account 2/HUSHED-TRUST")
	clitest.WriteText(t, dir, "day.csv", "ref,kind,from_member,from_account,to_member,to_account,isin,quantity,currency,amount\n"+
		"F-1,FOP,1,1,1,HUSHED-FUND,XS0000000017,900,,\nF-2,OPEN,,,1,HUSHED-CASH,,,,\n")
	shows(1, "submit day.csv", "2 settled")
	shows(1, "share-cash --ref S-1 --account 1/HUSHED-FUND --cash-account 1/HUSHED-CASH")
	shows(2, "share-cash --ref S-1 --account 2/HUSHED-TRUST --cash-account 2/1")
	shows(1, "pledge --ref P-1 --from 1/HUSHED-FUND --taker 2"+bond+"10", "HUSHED-FUND~pledge~2")
	shows(1, "statement", "HUSHED-FUND~pledge~2")
	shows(1, "user add --ref U-1 --name anna --role read --accounts HUSHED-FUND --public-key "+clitest.Self.Succeed(t, dir, "keygen user --plain --member 1 --out anna.key"))
	shows(1, "user list", "accounts HUSHED-FUND")

	birch := openCustodian(t, dir, "birch", 2, "--aliases 2.toml")
	birch.askForHoldings()
	birch.expect("semt.002", "ADHO")
	c := startService(t, dir, flags(1))
	sale := fmt.Sprintf(`[{"ref":"SALE-1","kind":"DELIVER","from_member":1,"from_account":"HUSHED-FUND","to_member":2,"to_account":%q,"isin":"XS0000000017","quantity":500,
		"currency":"USD","amount":50125,"trade_date":%q,"settlement_date":%[2]q,"from_client":"HUSHEDZZXXX","to_client":"HUSHED/4"}]`, buyer, recentMonday)
	c.expect("/v1/instructions", sale, 200, `"step":"unmatched"`)
	c.expect("/v1/trades", "", 200, `"from_client": "HUSHEDZZXXX"`)
	shows(1, "forecast", "HUSHED-CASH USD")
	shows(2, "trades", "1/"+seller+" 2/HUSHED-TRUST")
	birch.expect("sese.028", "SALE-1", "HUSHED-TRUST", "<AnyBIC>HUSHEDZZXXX", seller)
	receive := func(ref, account, client string) {
		birch.instruct("RECE", ref, 500, `(?s)<SfkpgAcct><Id>1</Id></SfkpgAcct>(.*)<SfkpgAcct><Id>1</Id></SfkpgAcct>\s*</Pty1>`,
			"<SfkpgAcct><Id>"+account+"</Id></SfkpgAcct>${1}<SfkpgAcct><Id>"+seller+"</Id></SfkpgAcct></Pty1><Pty2><Id><AnyBIC>"+client+"</AnyBIC></Id></Pty2>")
	}
	receive("LONG", "HUSHED-TRUST-WITH-A-LONG-NAME", "HUSHEDZZXXX")
	birch.expect("sese.024", "LONG", "Rjctd", "SAFE", "no alias")
	receive("WRONG", "HUSHED-TRUST", "HUSHEDYYXXX")
	birch.expect("sese.024", "WRONG", "Umtchd", "ICUS")
	birch.killAndRestart()
	receive("PURCHASE-1", "HUSHED-TRUST", "HUSHEDZZXXX")
	birch.expect("sese.025", "PURCHASE-1", "HUSHED-TRUST")
	birch.send("query.semt.021.xml", "<Id>1<", "<Id>HUSHED-TRUST<")
	birch.expect("semt.002", "ADHO", "HUSHED-TRUST", "<FaceAmt>500<")

	c.expect("/v1/instructions", sale, 200, `"settled":1`)
	c.expect("/v1/events", "", 200, `"account":"HUSHED-CASH","asset":"USD","quantity":"50125"`)
	c.expect("/v1/positions", "", 200, `"account":"HUSHED-FUND","asset":"XS0000000017","quantity":"390"`)
	shows(1, "positions --account HUSHED-FUND", "HUSHED-FUND XS0000000017 390")
	shows(1, "status SALE-1 --receipt sale.json", "from_client HUSHEDZZXXX", "from_cash_account HUSHED-CASH")
	for _, line := range []string{"export", "statement --proof day.json"} {
		if output := shows(1, line, "HUSHEDZZXXX,"+buyer+",HUSHED/4,HUSHED-FUND"); strings.Contains(output, seller) {
			t.Errorf("%s has an alias of the desk's own: %s", line, output)
		}
	}
	proofs := must.Get(filepath.Glob(dir + "/birch/receipts/*.json"))
	if clitest.Self.Succeed(t, dir, "verify --genesis devnet/genesis.json sale.json day.json "+strings.Join(proofs, " ")); len(proofs) < 3 {
		t.Errorf("the gateway's proofs are %v", proofs)
	}
	if holders := holdersOf(dir+"/devnet", seller); holders != "0 1 2 3" {
		t.Errorf("the alias is with the validators %s", holders)
	}
	filepath.WalkDir(dir+"/devnet", func(path string, entry fs.DirEntry, _ error) error {
		if entry != nil && entry.Type().IsRegular() {
			if data, _ := os.ReadFile(path); bytes.Contains(data, []byte("HUSHED")) {
				t.Errorf("%s has a name", path)
			}
		}
		return nil
	})

	// WRONG is still open. It doesn't depend on a further plain account, but on its own and on member 1's key.
	settings := string(must.Get(os.ReadFile(dir + "/2.toml")))
	clitest.WriteText(t, dir, "2.toml", strings.Replace(settings, "['1']", "['1', 'OWN']", 1))
	birch.killAndRestart()
	birch.askForHoldings()
	birch.expect("semt.002", "ADHO")
	birch.gateway.Process.Kill()
	birch.gateway.Wait()
	for _, change := range [][2]string{{"['1']", "['1', 'HUSHED-*']"}, {public[0], "plain"}, {"\n1 = ", "\n3 = "}} {
		clitest.WriteText(t, dir, "2.toml", strings.Replace(settings, change[0], change[1], 1))
		clitest.Self.Fail(t, dir, "iso20022 gateway birch"+flags(2), `"WRONG" is open`)
	}
	clitest.Self.Fail(t, dir, "iso20022 gateway birch --genesis devnet/genesis.json --key devnet/members/2.key", "other aliases")
}

func TestAliasesBesideTheGenesisFileApplyWithoutAFlag(t *testing.T) {
	_, expect := openDesk(t)
	expect("keygen aliases --plain --member 1 --out aliases.key", "", "")
	clitest.WriteText(t, ".", "aliases.toml", "key = 'aliases.key'\n")
	expect("open --key 1.key --ref O --account 1/0 --json", `"to_account": "A.`, "")
	expect("transfer --key 1.key --ref T --from 1/plain:0 --to 1/0"+bonds+"5", "outcome settled", "")
	expect("positions --key 1.key --account 0", "quantity 0 US0378331005 5", "")
	expect("positions --key 1.key", "plain:0 US0378331005 999999995", "")
	expect("deliver --key 1.key --ref D --free --from 1/0 --to 2/0 --to-client FUND"+bonds+"5", "", "member 2 is not among")
	expect("transfer --key 1.key --draft d --ref V --from 1/0 --to 2/0 --currency USD --amount 1.00"+bonds+"5", "from_account 0 ", "")
	if draft := string(must.Get(os.ReadFile("d"))); !strings.Contains(draft, `"A.`) {
		t.Error(draft)
	}
	must.Succeed(t, os.Remove("aliases.key"))
	expect("open --key 1.key --ref O-2 --account 1/FUND", "", "aliases.key")
}

func TestAnAgentPaysForATradeFromAnAccountWithAnAlias(t *testing.T) {
	t.Parallel()
	s := newOutsideSale(t, "--cash-genesis=cash/genesis.json")
	succeed := func(line string) string { return clitest.Self.Succeed(t, s.dir, line) }
	const seller, bond = " --genesis bonds/genesis.json --key bonds/members/2.key --aliases 2.toml", " --isin " + devnetBond + " --quantity 10"
	succeed("keygen aliases --plain --member 2 --out 2.key")
	clitest.WriteText(t, s.dir, "2.toml", "key = '2.key'\nplain = ['1']\n")
	succeed("open --ref O --account 2/FUND" + seller)
	succeed("transfer --ref F --from 2/1 --to 2/FUND" + bond + seller)
	terms := bond + " --to 4/1 --currency USD --amount 1.50 --common-ref DEAL --agent 3 --agent-url " + s.url
	succeed("deliver --ref S --no-wait --from 2/FUND" + terms + seller)
	succeed("receive --ref B --genesis bonds/genesis.json --key bonds/members/4.key --from " + strings.Fields(succeed("alias 2/FUND --aliases 2.toml"))[1] + terms)
	if rows := succeed("export" + seller); !strings.Contains(rows, ",FUND~pledge~lock,"+devnetBond+",-10,") {
		t.Error(rows)
	}
}

func TestAnotherMembersAliasesLetNoNameOut(t *testing.T) {
	_, expect := openDesk(t)
	expect("keygen aliases --plain --member 11 --out aliases.key", "", "")
	clitest.WriteText(t, ".", "aliases.toml", "key = 'aliases.key'\n")
	clitest.WriteText(t, ".", "day.csv", "ref,kind,to_member,to_account\nF,OPEN,1,HUSHED\n")
	user := expect("keygen user --plain --member 1 --out anna.key", "", "")
	for _, line := range []string{"open --ref O --account 1/HUSHED", "submit day.csv", "user add --ref U --name anna --role read --accounts HUSHED --public-key " + user,
		"receive --ref R --no-wait --free --from 2/0 --to 1/0 --to-client HUSHED" + bonds + "5"} {
		expect(line+" --key 1.key", "", "the aliases are member 11's")
	}
}

// Member 77 defaults, and 0 succeeds it. Both have aliases.
func TestAccountsWithAliasesMoveToASuccessor(t *testing.T) {
	_, expect := openSupervisedDesk(t, 2000)
	writeMemberKey(t, 77)
	for _, member := range []string{"77", "0"} {
		expect(fmt.Sprintf("keygen aliases --plain --member %s --out %[1]s.aliases", member), "", "")
		clitest.WriteText(t, ".", member+".toml", "key = '"+member+".aliases'\nplain = ['0']\n")
	}
	const custodian, together, clients = " --key 77.key --aliases 77.toml", " --key 9.key" + operators, " --successor 0 --accounts 77/"
	expect("open --ref O --account 77/CLIENT-A"+custodian, "outcome settled", "")
	expect("transfer --ref T --from 77/0 --to 77/CLIENT-A"+custodian+bonds+"100", "outcome settled", "")
	alias := strings.Fields(expect("alias 77/CLIENT-A --aliases 77.toml", "", ""))[1][len("77/"):]
	expect("suspend --ref S --member 77"+operators, "outcome settled", "")

	// The supervisor has been given the defaulter's key to its aliases.
	expect("move-accounts --ref M1 --aliases 77.toml"+clients+"CLIENT-*"+together, "", "fits no alias")
	expect("move-accounts --ref M2 --aliases 77.toml"+clients+"A.*"+together, "from_account A.* ", "")
	expect("take-over-list --key 9.key --refs TO-"+clients+"CLIENT-*", "", "77/A.*")
	clitest.WriteText(t, ".", "clients.csv", expect("take-over-list --key 9.key --refs TO-"+clients+"A.*", "TAKE_OVER", ""))
	expect("submit clients.csv --key 0.key --aliases 0.toml", "1 settled", "")
	expect("holders --key 9.key"+theBond, "0,"+alias+",100", "")
}
