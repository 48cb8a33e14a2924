package main

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
)

// Each of the five founders holds a billion of the bond, whose issuer is member 1.
func TestABondsLife(t *testing.T) {
	_, expect := openDesk(t)
	const terms = " --key 1.key --from 1/TREASURY --currency USD --amount 0.07 --per 300000000 --isin " + apitest.Bond
	expect("open --key 1.key --ref O --account 1/TREASURY", "outcome settled", "")
	expect("fund --key 2.key --ref F --to 2/0 --currency USD --amount 10.00", "outcome settled", "")
	expect("coupon --ref short"+terms, "", "short of cash")
	expect("coupon --ref late --record-date 2020-01-02"+terms, "", "the record time has passed")
	expect("coupon --ref ahead --record-date 2999-01-02 --no-wait"+terms, "step awaiting date", "")
	expect("trades --key 1.key", "2999-01-03 ahead", "")
	expect("cancel --key 1.key --ref X --target ahead", "outcome done: ahead is cancelled", "")

	expect("coupon --ref C --wait-if-short --no-wait"+terms, "step awaiting cash", "")
	expect("pay --key 2.key --ref P --from 2/0 --to 1/TREASURY --currency USD --amount 5.00", "outcome settled", "")
	expect("status C --key 1.key --wait", "outcome settled", "")
	clitest.WriteText(t, ".", "coupon.csv", "ref,kind,from_member,from_account,isin,quantity,currency,amount\nD,COUPON,1,TREASURY,"+apitest.Bond+",1000000000,USD,0.10\n")
	expect("submit coupon.csv --key 1.key", "1 open", "")
	expect("status D --key 1.key --wait", "outcome settled", "")

	expect("repay --ref R --operator 3 --key 3.key"+terms, "", "names too few operators")
	expect("repay --ref R --operator 3 --operator 2 --key 3.key --key 2.key"+terms, "", "member 2 is not an operator")
	expect("repay --ref R --operator 3 --operator 0 --key 0.key"+terms, "", "member 3 must sign too")
	expect("repay --ref R --operator 3 --operator 0 --key 3.key --key 0.key --timeout 1m"+terms, "outcome settled", "")
	for _, movement := range []string{",0,USD,0.23,INTEREST,C,1,", ",0,USD,0.10,INTEREST,D,1,", ",0," + apitest.Bond + ",-1000000000,PRINCIPAL,R,1,", ",0,USD,0.56,,"} {
		expect("statement --key 3.key", movement, "")
	}
	for _, movement := range []string{",TREASURY,USD,-1.16,COUPON,C,", ",TREASURY,USD,0.01,COUPON,C,", ",TREASURY,USD,2.20,,"} {
		expect("statement --key 1.key", movement, "")
	}
}

// The issuer is one of the operators 0, 1 and 3, so both the others must sign.
func TestARepaymentGathersTheOperatorsSignatures(t *testing.T) {
	_, expect := openDesk(t)
	const terms = " --from 1/0 --currency EUR --amount 0.01 --per 1 --isin " + apitest.Bond
	expect("repay --ref R --operator 3 --operator 0 --key 1.key --draft R.draft"+terms, "subject 3 other_operators 0", "")
	expect("cosign R.draft --key 3.key --ref own-R", "yet_to_sign member 0", "")
	expect("cosign R.draft --submit", "", "must still sign")
	expect("cosign R.draft --key 0.key --ref own-R --submit", "short of cash", "refused")

	clitest.WriteText(t, ".", "repay.csv", "ref,kind,from_member,from_account,isin,quantity,currency,amount,subject,other_operators\nS,REPAY,1,0,"+apitest.Bond+",1,EUR,0.01,3,0\n")
	expect("submit repay.csv --key 1.key --key 2.key --key 3.key --key 0.key", "short of cash", "did not settle")
}
