package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
)

const foundFromFiles = "genesis --name test --validators validators.csv --members members.csv --holdings holdings.csv --out ."

// withFoundersFiles returns a directory with the files that found a network, and the public key of its member 1.
func withFoundersFiles(t *testing.T) (dir, key string) {
	dir = t.TempDir()
	key = clitest.Self.Succeed(t, dir, "keygen member --plain --member 1 --out desk.key")
	clitest.WriteText(t, dir, "validators.csv", "Name;Stake;Public key\r\none;1;"+clitest.Self.Succeed(t, dir, "keygen validator --plain --out one.key"))
	clitest.WriteText(t, dir, "members.csv", "member,name,public_key,roles\n1,Société,"+key+",Operator\n")
	clitest.WriteText(t, dir, "holdings.csv", "member,account,asset,quantity\n1,A,XS0000000017,5000\n1,A,EUR,100000\n1,B,EUR,50\n")
	return dir, key
}

func TestGenesisRefusesWhatIsAmbiguousAndPrintsItsTotals(t *testing.T) {
	t.Parallel()
	dir, key := withFoundersFiles(t)
	clitest.WriteText(t, dir, "twice.csv", "member,account,asset,quantity\n1,A,XS0000000017,5000\n1,A,EUR,1\n1,A,XS0000000017,5000\n")
	clitest.Self.Fail(t, dir, foundFromFiles+" --holdings twice.csv", `twice.csv: line 4: asset: "XS0000000017" is repeated: line 2 has it too`)
	clitest.WriteText(t, dir, "latin.csv", "member,name,public_key,roles\n1,Soci\xe9t\xe9,"+key+",operator\n")
	clitest.Self.Fail(t, dir, foundFromFiles+" --members latin.csv", "is not text in UTF-8")
	if output := clitest.Self.Succeed(t, dir, foundFromFiles); !strings.Contains(output, "The totals of 3 holdings:\n  EUR 1000.50\n  XS0000000017 5000\n") {
		t.Error(output)
	}
}

func TestADryRunChecksAFileAndPrintsOnlyItsTotals(t *testing.T) {
	t.Parallel()
	dir, _ := withFoundersFiles(t)
	clitest.Self.Succeed(t, dir, foundFromFiles)
	const start = "Ref,Kind,From member,From account,To member,To account,Wait,Currency,Amount\nP-1,PAY,1,A,1,B,TRUE,EUR,100.50\nP-2,Pay,1,A,1,B,FALSE,EUR,"
	const dryRun = "submit day.csv --key desk.key --genesis genesis.json --receipts receipts --dry-run"
	for end, complaint := range map[string]string{"125": "may have been cut short", "250.000\n": "has more decimals than the 2 of EUR"} {
		clitest.WriteText(t, dir, "day.csv", start+end)
		clitest.Self.Fail(t, dir, dryRun, complaint)
	}
	clitest.WriteText(t, dir, "day.csv", start+"\"1,250,000.00\"\n")
	if output := clitest.Self.Succeed(t, dir, dryRun); output != "The totals of 2 lines:\n  EUR 1250100.50" {
		t.Error(output)
	}
	if _, err := os.Stat(filepath.Join(dir, "receipts")); err == nil {
		t.Error("it has made the directory of receipts")
	}
}

func TestAFilesTotalsKeepSalesAndPurchasesApart(t *testing.T) {
	expect := deskFor(t, apitest.Start(t, 2))
	clitest.WriteText(t, ".", "day.csv", "ref,kind,from_member,from_account,to_member,to_account,isin,quantity,currency,amount\n"+
		"T-1,DELIVER,1,0,2,0,"+apitest.Bond+",10,USD,300.00\nT-2,RECEIVE,2,0,1,0,"+apitest.Bond+",20,USD,700.00\nT-3,PAY,1,0,2,0,,,USD,5.00\nT-4,PAY,1,0,1,B,,,USD,1.00\n")
	expect("submit day.csv --key 1.key --dry-run", "USD 1006.00 "+apitest.Bond+" 30 Of that, you give other members: USD 705.00 "+apitest.Bond+
		" 10 Of that, you get from other members: USD 300.00 "+apitest.Bond+" 20", "")
}
