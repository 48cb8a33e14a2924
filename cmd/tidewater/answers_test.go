package main

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

const bonds = " --isin " + apitest.Bond + " --quantity "

func TestNoOutputReplacesAFileOfAnotherKind(t *testing.T) {
	_, expect := openDesk(t)
	const transfer = "transfer --key 1.key --from 1/0 --to 2/0" + bonds + "1"
	key := must.Get(os.ReadFile("1.key"))
	expect(transfer+" --ref A --receipt 1.key", "", "is no receipt")
	expect("status A --key 1.key", "status unknown", "")
	for range 2 {
		expect(transfer+" --ref A --receipt A.json", "outcome settled", "")
		expect(transfer+" --ref B --draft B.draft", "status draft", "")
	}
	expect(transfer+" --ref B --draft A.json", "", "is no draft")
	expect("authorisation A --key 1.key --out 1.key", "", "is no authorisation")
	expect("statement --key 1.key --proof 1.key", "", "is no account statement")
	if !bytes.Equal(key, must.Get(os.ReadFile("1.key"))) {
		t.Error("the key is lost")
	}
}

func TestALimitedUsersAnswersAreWholeOrRefused(t *testing.T) {
	_, expect := openDesk(t)
	expect("user add --ref UA-11 --key 1.key --name treasury --role read --accounts 1 --public-key "+expect("keygen user --plain --member 1 --out t.key", "", ""), "settled", "")
	expect("fund --key 2.key --ref F --to 2/0 --currency USD --amount 9.00", "settled", "")
	clitest.WriteText(t, ".", "share.csv", "ref,kind,from_member,from_account,to_member,to_account\nS,SHARE_CASH,1,0,1,1\n")
	expect("submit share.csv --key 1.key", "1 settled", "")
	expect("transfer --key 1.key --key 2.key --ref T"+trade, "outcome settled", "")
	expect("export --key t.key", ",1,USD,0.70,DVP,T,", "")
	expect("positions --key t.key --account 1/1", "1 USD 0.70", "")
	expect("positions --key t.key --account 0", "", "may not read")
	expect("positions --key 1.key --account 2/0", "", "can't read member 2's")
	expect("positions --key t.key --pledged", "", "only some accounts")
}

func TestSubmitSaysWhatHasMoved(t *testing.T) {
	_, expect := openDesk(t)
	expect("transfer --key 1.key --ref A --from 1/0 --to 1/1"+bonds+"1000", "settled", "")
	clitest.WriteText(t, ".", "sale.csv", "ref,kind,from_member,from_account,to_member,to_account,isin,quantity,partial\nB,FOP,1,1,2,0,"+apitest.Bond+",1100,true\n")
	expect("submit sale.csv --key 1.key", "1 open", "")
	expect("cancel --key 1.key --target B", "B is cancelled", "")
	expect("submit sale.csv --key 1.key", "a part has settled: 1000 of 1100", "settled only in part")
	expect("submit sale.csv --key 1.key --json", `"settled_quantity": "1000"`, "settled only in part")
	expect("status B --key 1.key --wait", "outcome cancelled", "a part has settled")

}

func TestARateIsNeverShownAsASum(t *testing.T) {
	chain, expect := openDesk(t)
	issuer := chain.Genesis.Roles.Issuers[0]
	key := fmt.Sprintf(" --key %d.key", issuer)
	clitest.WriteText(t, ".", "coupon.csv", fmt.Sprintf("ref,kind,from_member,from_account,isin,quantity,currency,amount,wait\nC,COUPON,%d,0,%s,1000,EUR,21.25,true\n", issuer, apitest.Bond))
	expect("submit coupon.csv"+key, "1 lines: They leave out 1 payouts", "")
	expect("statement"+key, ",EUR,,COUPON,C,", "")
	expect("trades"+key, "21.25 per 1000", "")
}

func TestATakersHoldIsTheTakersToRelease(t *testing.T) {
	_, expect := openDesk(t)
	expect("pledge --key 1.key --ref P --from 1/0 --taker 2"+bonds+"9", "settled", "")
	expect("take --key 2.key --ref T --from 1/0 --to 2/0 --hold --no-wait"+bonds+"9", "on hold", "")
	expect("trades --key 1.key", "member 2 to release", "")
	expect("trades --key 2.key", "you to release", "")
}

func TestAnAccountsNameIsNoFormula(t *testing.T) {
	_, expect := openDesk(t)
	expect("open --key 1.key --ref O --account 1/=1+1", "settled", "")
	expect("transfer --key 1.key --ref T --from 1/0 --to 1/=1+1"+bonds+"9", "settled", "")
	if rows := expect("statement --key 1.key", "=1+1", ""); strings.Contains(rows, ",=") {
		t.Error(rows)
	}
}

func TestAProfilesKeyDoesNotHideTheNetworksStatus(t *testing.T) {
	_, expect := openDesk(t)
	clitest.WriteText(t, ".", "profile.toml", "key = '1.key'\n")
	expect("status --profile profile.toml", "condition healthy", "")
	expect("status A --profile profile.toml", "status unknown", "")
}

func TestAVoidLineThatWorksCountsAsSettled(t *testing.T) {
	_, expect := openDesk(t)
	clitest.WriteText(t, ".", "void.csv", "ref,kind\nV,VOID\n")
	expect("submit void.csv --key 1.key", "1 settled", "")
}

func TestTradesListsNoPriorityThatHasBeenChanged(t *testing.T) {
	if openbug.Fails(t, 1982, "still lists") {
		return
	}
	_, expect := openDesk(t)
	expect("deliver --key 1.key --ref T-1 --from 1/0 --to 2/0"+bonds+"5 --free --no-wait --priority top --partial", "", "")
	expect("modify --key 1.key --ref M-1 --target T-1 --priority normal --partial=false", "priority normal", "")
	listed := expect("trades --key 1.key --json", "T-1", "")
	for _, old := range []string{`"priority": "top"`, `"partial": "true"`} {
		if strings.Contains(listed, old) {
			t.Errorf("it still lists %s", old)
		}
	}
}
