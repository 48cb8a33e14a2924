package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const operators, theBond = " --key 0.key --key 1.key ", " --asset " + apitest.Bond

// openSupervisedDesk adds the members 8 and 9, which have no accounts. 9 is a supervisor.
func openSupervisedDesk(t *testing.T, notice genesis.Milliseconds) (*apitest.Chain, func(line, printed, failure string) string) {
	chain, expect := openDesk(t, func(file *genesis.File) {
		for _, id := range []uint64{8, 9} {
			file.Members = append(file.Members, genesis.Member{ID: id, Name: fmt.Sprint(id), Key: genesis.Key(ledgertest.Key(id, 0))})
		}
		file.Roles.Supervisors, file.Roles.RecoveryDelay, file.Parameters.CheckpointInterval = []uint64{9}, notice, 4
	})
	writeMemberKey(t, 8)
	writeMemberKey(t, 9)
	return chain, expect
}

func writeMemberKey(t *testing.T, id uint64) {
	key := config.MemberKey{Member: id, Signing: config.Seed(ledgertest.Signer(id, 0).Secret.(ed25519.PrivateKey).Seed())}
	must.Succeed(t, key.Write(fmt.Sprint(id, ".key")))
}

// Bonds are issued and moved in every block, both before and after the TOTAL.
func TestHoldersAddUpToTheTotalWhileTheBondIsTraded(t *testing.T) {
	chain, expect := openSupervisedDesk(t, 2000)
	ctx, stop := context.WithCancel(t.Context())
	var trading sync.WaitGroup
	defer trading.Wait()
	defer stop()
	trading.Go(func() {
		for i := uint64(1); ctx.Err() == nil; i++ {
			issue := &instruction.Instruction{Kind: instruction.Issue, Ref: fmt.Sprintf("%09dI", i), Expiry: 1 << 50, By: 1,
				To: instruction.Account{Member: 3, ID: fmt.Sprint(i % 10)}, ISIN: apitest.Bond, Quantity: i}
			issue.Sign(chain.ID, ledgertest.Signer(1, 0))
			chain.Offer(issue.Encode(), chain.Transfer(fmt.Sprintf("%09dT", i), i).Encode())
			time.Sleep(10 * time.Millisecond)
		}
	})
	for range 4 {
		expect("holders --key 9.key --proof holders.json"+theBond, "member,account,quantity 0,0,1000000000 1,0,", "")
		expect("verify holders.json", "which add up to the total", "")
	}
	type object = map[string]any
	members := func(file object) []any { return file["proof"].(object)["members"].([]any) }
	for fault, forge := range map[string]func(object){
		"short of the total": func(file object) { file["proof"].(object)["members"] = members(file)[1:] },
		"counted twice":      func(file object) { members(file)[4] = members(file)[0] },
		"pages end before":   func(file object) { members(file)[1].(object)["within"] = nil },
		"says other things":  func(file object) { file["holders"].([]any)[0].(object)["account"] = "1" },
	} {
		var file object
		must.Succeed(t, json.Unmarshal(must.Get(os.ReadFile("holders.json")), &file))
		forge(file)
		must.Succeed(t, os.WriteFile("forged.json", must.Get(json.Marshal(file)), 0o600))
		expect("verify forged.json", fault, "1 of 1")
	}
}

func TestASupervisorReadsAnyMemberAndNeverTrades(t *testing.T) {
	_, expect := openSupervisedDesk(t, 2000)
	expect("transfer --ref A "+fiveOfTheBond, "outcome settled", "")
	expect("transfer --ref B --hold --no-wait "+fiveOfTheBond, "on hold", "")
	expect("fund --key 2.key --ref F --to 3/1 --currency EUR --amount 7.50", "outcome settled", "")
	for _, read := range []string{"statement", "trades --json"} {
		if own, read := expect(read+" --key 2.key", "", ""), expect(read+" --key 9.key --of 2", "B", ""); strings.Count(own, "\n") != strings.Count(read, "\n") {
			t.Errorf("the member reads\n%s\nand its supervisor\n%s", own, read)
		}
	}
	expect("positions --key 9.key --of 2 --account 7", "7 "+apitest.Bond+" 5", "")
	expect("positions --key 9.key --of 2 --proof held.json", "Member 2", "")
	expect("statement --key 9.key --of 2 --proof day.json", "", "")
	expect("verify held.json day.json", "member 2", "")
	expect("positions --key 9.key --of 6", "", "6 is not a member")
	expect("holders --key 9.key --asset EUR", "member,account,quantity 3,1,7.50", "")
	expect("holders --key 9.key --asset CHF", "", "unknown currency")
	expect("open --key 9.key --ref O --account 9/1", "not permitted", "refused")
	expect("appoint --ref R --member 9 --role issuer"+operators, "not permitted", "refused")
	expect("appoint --ref S --member 2 --role supervisor"+operators, "not permitted", "refused")
	expect("dismiss --ref T --member 9 --role supervisor"+operators, "outcome settled", "")
	expect("statement --key 9.key --of 2", "", "not a supervisor")
}

func TestNobodyElseGainsARead(t *testing.T) {
	chain, expect := openSupervisedDesk(t, 3_600_000)
	expect("holders --key 1.key"+theBond, "member,quantity 0,1000000000 1,1000000000 2,1000000000", "")
	expect("appoint --ref P --member 8 --role supervisor"+operators, "outcome settled", "")
	expect("assign --ref Q --member 3"+theBond+operators, "outcome settled", "")
	expect("governance", "member 8, who may read every member's books after", "")
	for _, key := range []string{"0.key", "1.key", "3.key", "8.key"} {
		expect("holders --key "+key+theBond, "", "may list holders")
	}
	expect("holders --key 2.key --asset EUR", "", "may list holders")
	expect("total --key 8.key"+theBond, "not permitted", "refused")
	public := expect("keygen user --plain --member 9 --out user.key", "", "")
	expect("user add --key 9.key --ref U --name clerk --role read --accounts 0 --public-key "+public, "outcome settled", "")
	limited := must.Get(readSigner("user.key"))
	c := must.Get(client.New(client.Options{Genesis: chain.Genesis, Nodes: must.Get((&desk{genesis: "genesis.json"}).listNodes(chain.Genesis))}))
	defer c.Close()
	for _, reader := range []instruction.Signer{ledgertest.Signer(0, 0), ledgertest.Signer(8, 0), limited} {
		ctx, other := client.AsSupervisor(t.Context(), reader), instruction.Signer{Member: 2}
		_, positions := c.Positions(ctx, other)
		_, statement := c.Statement(ctx, other, 1)
		_, books := c.Books(ctx, other, 1<<62, 1<<62)
		for _, err := range []error{positions, statement, books, c.Feed(ctx, other, client.FeedRequest{}, func(*receipt.FeedPage) error { return nil })} {
			if connect.CodeOf(err) != connect.CodePermissionDenied {
				t.Errorf("member %d got %v", reader.Member, err)
			}
		}
	}
}
