package main

import (
	"fmt"
	"testing"
	"time"
)

func TestATreasurerSeesAShortfallAndACouponAhead(t *testing.T) {
	chain, expect := openDesk(t)
	const bond = " --isin XS2027000012"
	date := chain.Genesis.Calendar().DateAt(time.Now().UnixMilli()) + 2
	expect("open --key 2.key --unsolicited --ref O --account 2/CLIENT", "settled", "")
	expect("open --key 2.key --ref O-2 --account 2/CASH", "settled", "")
	expect("share-cash --key 2.key --cash-account 2/CASH --ref S --account 2/CLIENT", "settled", "")
	expect("fund --key 2.key --ref F --to 2/CASH --currency USD --amount 5025.00", "settled", "")
	expect("issue --key 1.key --quantity 9000 --ref I --to 1/0"+bond, "settled", "")
	expect("forecast --key 2.key", "No cash is due to move", "")
	expect(fmt.Sprint("transfer --key 1.key --key 2.key --ref T --from 1/0 --to 2/CLIENT --quantity 8000 --currency USD --amount 7960.00 --no-wait --settlement-date ", date, bond), "awaiting date", "")
	expect(fmt.Sprint("coupon --key 1.key --ref C --from 1/0 --currency USD --amount 10.00 --per 1000 --no-wait --record-date ", date, bond), "awaiting date", "")
	expect("forecast --key 2.key --account 2/CASH", fmt.Sprint("CASH USD ", date, " 5025.00 0.00 7960.00 0.00 0.00 0.00 -2935.00 2935.00 0.00 0.00 CASH USD ", date+1, " -2935.00 0.00 0.00 80.00"), "")
	expect("forecast --key 2.key --days 0", "No cash is due to move", "")
	expect("payouts --key 2.key", fmt.Sprint("XS2027000012 COUPON C USD 10.00 per 1000 ", date, " ", date+1, " awaiting date 8000 80.00"), "")
	expect("payouts --key 3.key", "0 announced", "")
	startService(t, ".", "--key 2.key").expect("/v1/forecast?days=4", "", 200, `"shortfall":"293500"`)

	expect("forecast --key 2.key --days 61", "", "at most 60")
	expect("forecast --key 2.key --account CLIENT", "", `is paid in "CASH"`)
	expect("forecast --key 2.key --account CSAH", "", "no account")
	expect("user add --ref U --key 2.key --name anna --role read --accounts CLIENT --public-key "+expect("keygen user --plain --member 2 --out anna.key", "", ""), "outcome settled", "")
	expect("forecast --key anna.key", "", "only some accounts")
}
