package main

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
	"unicode/utf16"

	"github.com/tidewater-clearing/tidewater/instruction"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestBusinessDaysAreCountedOnlyWithTheNetworksHolidays(t *testing.T) {
	chain, expect := openDesk(t)
	today := chain.Genesis.Calendar().DateAt(time.Now().UnixMilli()) + 1
	expect(fmt.Sprint("add-holiday --key 3.key --key 0.key --ref H --date ", today+1), "outcome settled", "")
	text := fmt.Sprintf("\ufeffref,kind,from_member,from_account,to_member,to_account,isin,quantity,trade_date,settlement_date\nA,FOP,1,0,2,0,%s,1,%v,T+2\n", apitest.Bond, today)
	if err := os.WriteFile("wide.csv", must.Get(binary.Append(nil, binary.LittleEndian, utf16.Encode([]rune(text)))), 0o600); err != nil {
		t.Fatal(err)
	}
	expect("submit wide.csv --key 1.key", "1 open", "")
	expect("status A --key 1.key", fmt.Sprint("due ", today+3), "")

	chain.Nodes[1].Fail(apitest.CatchingUp)
	away := " --key 1.key --timeout 100ms --node " + chain.Nodes[1].Address
	expect("submit wide.csv --dry-run"+away, "", "takes the network's holidays")
	expect(fmt.Sprint("deliver --ref B --sign-only --settlement-date T+2 --trade-date ", today, trade, away), "", "takes the network's holidays")
}

func TestASuspendedMembersLargeFileIsAnswered(t *testing.T) {
	expect := openDeskWithALargeFile(t)
	expect("suspend --key 3.key --key 0.key --ref S --member 1", "outcome settled", "")
	expect("submit cancels.csv --key 1.key", "3000 refused, 0 rejected, 0 unknown", "did not settle")
}

func TestALargeFileIsAnsweredThoughItsDispatchKeyHasBeenRevoked(t *testing.T) {
	expect := openDeskWithALargeFile(t)
	expect("keygen user --member 1 --plain --out reader.key", "", "")
	expect("user add --ref UA-11 --key 1.key --name reader --role read --public-key "+expect("public-key reader.key", "", ""), "outcome settled", "")
	expect("user revoke --key 1.key --name reader", "outcome settled", "")
	expect("submit cancels.csv --key 1.key --dispatch-key reader.key", "3000 refused, 0 rejected, 0 unknown", "did not settle")
}

func openDeskWithALargeFile(t *testing.T) func(line, printed, failure string) string {
	testkit.Slow(t)
	_, expect := openDesk(t, func(f *genesis.File) {
		f.Parameters.MaxBlockBytes = 1 << 20
	})
	var file strings.Builder
	for i := range 3000 {
		fmt.Fprintf(&file, "C-%030d,CANCEL,T-%030d\n", i, i)
	}
	if err := os.WriteFile("cancels.csv", []byte("ref,kind,target\n"+file.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	return expect
}

func TestALineAndTheSameFlagsSignTheSameTerms(t *testing.T) {
	chain, expect := openDesk(t)
	calendars := drafts.Calendars{Calendar: chain.Genesis.Calendar()}
	const accounts, cash = " --from 1/0 --to 2/0", " --currency USD --amount 0.70"
	for kind, command := range map[string]string{
		"FOP": "transfer --key 1.key" + accounts + bonds + "5", "DVP": "transfer --key 1.key --key 2.key --cosigner-ref B" + trade, "PAY": "pay --key 1.key" + accounts + cash,
		"DELIVER": "deliver --key 1.key" + trade, "DELIVER_FREE": "deliver --free --key 1.key" + accounts + bonds + "5",
		"RECEIVE": "receive --key 2.key" + trade, "RECEIVE_FREE": "receive --free --key 2.key" + accounts + bonds + "5",
	} {
		header, line := "ref,kind,from_member,from_account,to_member,to_account,settlement_date", "R,"+kind+",1,0,2,0,2099-01-05"
		switches := map[string]string{"wait": "wait-if-short", "hold": "hold"}
		if strings.Contains(command, bonds) {
			header, line = header+",isin,quantity", line+","+apitest.Bond+",5"
			if switches["partial"] = "partial"; strings.Contains(command, cash) {
				switches["no_claims"] = "no-claims"
			}
		}
		if strings.Contains(command, cash) {
			header, line = header+",currency,amount", line+",USD,0.70"
		}
		for column, flag := range switches {
			for value, given := range map[string]string{"": "", "true": " --" + flag, "false": " --" + flag + "=false"} {
				var request struct{ Instructions [][]byte }
				must.Succeed(t, json.Unmarshal([]byte(expect(command+" --ref R --sign-only --settlement-date 2099-01-05"+given, "", "")), &request))
				lines, err := bulk.Read(strings.NewReader(header+","+column+"\n"+line+","+value+"\n"), []instruction.Signer{{Member: 1}, {Member: 2}}, calendars)
				if signed := must.Get(instruction.Decode(request.Instructions[0])); err != nil || !signed.SameTerms(&lines[0].Instruction) {
					t.Errorf("a %s with %s=%s differs: %v", kind, column, value, err)
				}
			}
		}
	}
}
