package main

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/config"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
)

func TestADesksDay(t *testing.T) {
	chain := apitest.Start(t, 2)
	chain.Run(50 * time.Millisecond)
	t.Chdir(t.TempDir())
	addresses := []config.Address{{Peer: "host:1", API: "https://" + chain.Nodes[0].Address}, {Peer: "host:2"}}
	key := func(member uint64) config.MemberKey {
		return config.MemberKey{Member: member, Signing: config.Seed(ledgertest.Signer(member, 0).Secret.Seed())}
	}
	if err := errors.Join(chain.Genesis.Save("genesis.json"), config.WriteAddresses("addresses.csv", addresses), key(1).Write("1.key"), key(2).Write("2.key")); err != nil {
		t.Fatal(err)
	}
	expect := func(line, printed, failure string) {
		t.Helper()
		var output bytes.Buffer
		root := newRootCommand()
		root.SetArgs(strings.Fields(line))
		root.SetOut(&output)
		err := root.ExecuteContext(t.Context())
		if words := strings.Join(strings.Fields(output.String()), " "); !strings.Contains(words, printed) {
			t.Errorf("%s: want %q in\n%s", line, printed, &output)
		}
		if (err == nil) != (failure == "") || err != nil && !strings.Contains(err.Error(), failure) {
			t.Errorf("%s: got %v, want %q", line, err, failure)
		}
	}
	const transfer = "transfer --key 1.key --from 1/0 --to 2/7 --isin " + apitest.Bond
	expect(transfer+" --ref A --quantity 5 --receipt A.json", "status final outcome settled", "")
	expect(transfer+" --ref A --quantity 5 --json", `"outcome": "settled"`, "")
	expect(transfer+" --ref A --quantity 6", "outcome ref already used", "refused")
	expect(transfer+" --ref B --quantity 0", "", "quantity:")
	expect(transfer+" --ref B --quantity 1 --currency USD --amount 9", "", "member 2")
	expect(transfer+" --ref B --quantity 1 --currency USD --amount 9 --key 2.key", "kind DVP", "short of cash")
	expect(transfer+" --ref C --quantity 1 --sign-only", `"instructions": [ "`, "")
	expect("status C --key 1.key", "status unknown", "")
	expect("status A --key 1.key --wait", "quantity 5", "")
	expect("status", "condition healthy", "")
	expect("positions --key 2.key --account 7", "quantity 7 "+apitest.Bond+" 5", "")
	expect("token --key 2.key --json --node "+chain.Nodes[1].Address, `"token": "`, "")
	expect("verify --check-keys A.json", "A.json: verified status final outcome settled", "")

	genuine, _ := os.ReadFile("A.json")
	os.WriteFile("forged.json", bytes.Replace(genuine, []byte(`"quantity": "5"`), []byte(`"quantity": "6"`), 1), 0o600)
	expect("verify --json forged.json A.json", `"verified": false`, "1 of 2 did not verify")

	chain.Nodes[1].Fail(apitest.CatchingUp)
	expect("status --node "+chain.Nodes[1].Address, "condition catching up", "")
	expect(transfer+" --ref D --quantity 1 --timeout 2s --node "+chain.Nodes[1].Address, "", "nothing was sent")
}
