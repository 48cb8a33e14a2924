package main

import (
	"fmt"
	"os"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const fundBuyer = "fund --key 2.key --ref F --to 2/0 --currency USD --amount 99000"

func moveToAnotherMachine(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("HOME", t.TempDir())
}

func TestACosignersVoidEndsADraftFromAnyMachine(t *testing.T) {
	_, expect := openDesk(t)
	expect(fundBuyer, "outcome settled", "")
	expect("transfer --key 1.key --draft sale "+smallSale, "yet_to_sign member 2", "")
	expect("cosign sale --key 2.key", "", "give --ref a new ref of its own")
	expect("cosign sale --key 2.key --ref F", "", "ref already used")
	expect("cosign sale --key 2.key --ref B-1", "ref_of_member_2 B-1", "")
	moveToAnotherMachine(t)
	expect("void --key 2.key --ref B-1", "outcome cancelled kind VOID", "")
	expect("cosign sale --submit", "", `member 2 has voided or used "B-1"`)
	expect("cosign sale --submit --key 2.key --ref B-1", "", "voided")
	expect("cosign sale --submit --key 2.key --ref B-2", "outcome settled", "") // The sender's ref was left unused.
}

func TestKeysThatSignADraftTogetherEachHaveARef(t *testing.T) {
	_, expect := openDesk(t)
	const both = "transfer --key 1.key --key 2.key " + smallSale
	for _, unsent := range []string{" --draft sale", " --sign-only"} {
		expect(both+unsent, "", "give --cosigner-ref")
		expect(both+unsent+" --cosigner-ref B-1", "", "")
	}
	expect("void --key 2.key --ref B-1", "outcome cancelled", "")
	expect("cosign sale --submit", "", "has voided")
}

func TestACosignersRefAnswersForItsTrade(t *testing.T) {
	_, expect := openDesk(t)
	expect(fundBuyer, "outcome settled", "")
	expect("transfer --key 1.key --draft sale --hold "+smallSale, "", "")
	for range 2 {
		expect("cosign sale --key 2.key --ref B-1 --submit --no-wait", "on hold", "")
	}
	moveToAnotherMachine(t)
	expect("status B-1 --key 2.key", "on hold", "")
	expect("void --key 2.key --ref B-1", "on hold", "--target T-1 --target-sender 1")
	expect("cancel --key 2.key --target B-1", "", "--target T-1 --target-sender 1")
	expect("release --key 1.key --ref R --target T-1", "has been released", "")
	expect("status B-1 --key 2.key --wait", "outcome settled", "")
	expect("void --key 2.key --ref B-1", "outcome settled kind DVP", "not voided")
	expect("pay --key 2.key --ref B-1 --from 2/0 --to 1/0 --currency USD --amount 1", "ref already used", "DVP")
	expect("authorisation B-1 --key 2.key --json", `"signer_2_ref": "B-1"`, "")
}

// The ledger has forgotten the refs, so only the cosigners' histories can tell. An operator is no other party to what it signs.
func TestACosignersForgottenRefIsNeitherVoidedNorUsedAgain(t *testing.T) {
	_, expect := openForgetfulDesk(t)
	expect("transfer --key 2.key --ref Z --from 2/0 --to 1/0"+bonds+"1", "outcome settled", "")
	expect("redeem --key 1.key --ref A --from 2/0 --quantity 4 --draft A --isin "+apitest.Bond, "", "")
	expect("cosign A --key 2.key --ref B", "", "")
	expect("add-holiday --key 1.key --ref H --draft H --date 2099-01-05", "", "")
	expect("cosign H --key 0.key --ref B", "", "")
	expect("redeem --key 1.key --ref C --from 2/0 --quantity 1 --draft C --isin "+apitest.Bond, "", "")
	expect("cosign C --key 2.key --ref D", "", "")
	expect("void --key 2.key --ref D", "outcome cancelled", "")
	forget := func(round string) {
		for _, key := range []string{"0", "2"} {
			expect(fmt.Sprintf("void --key %s.key --ref Z%s", key, round), "outcome cancelled", "")
		}
	}
	forget("1")
	expect("cosign A --submit", "outcome settled", "") // Its reservation has kept it valid.
	expect("cosign H --submit", "outcome settled", "")
	forget("2")
	moveToAnotherMachine(t)
	expect("void --key 2.key --ref B", "kind REDEEM", "not voided")
	expect("void --key 0.key --ref B", "kind ADD_HOLIDAY", "not voided")
	expect("cosign C --submit", "", "COSIGN_AGAIN")
}

func TestVoidFailsWhileAnOlderCosignatureCouldSettle(t *testing.T) {
	_, expect := openDesk(t, func(file *genesis.File) { file.Version = genesis.Version3 })
	expect(fundBuyer, "outcome settled", "")
	expect("transfer --key 1.key --draft sale "+smallSale, "", "")
	expect("cosign sale --key 2.key --ref B-1", "", "needs protocol version 4")
	expect("cosign sale --key 2.key", "yet_to_sign nobody", "")
	must.Succeed(t, os.RemoveAll(os.Getenv("XDG_CACHE_HOME")))
	expect("void --key 2.key --ref T-1 --receipt own.json", "", "can still settle")
	expect("verify own.json", "outcome cancelled kind VOID", "")
	expect("cosign sale --submit", "outcome settled", "")
}

func TestACosignersVoidEndsATradeThatAwaitsEitherSidesApproval(t *testing.T) {
	_, expect := openDesk(t)
	expect(fundBuyer, "outcome settled", "")
	for name, member := range map[string]string{"anna": "1", "ben": "2"} {
		key := expect("keygen user --plain --member "+member+" --out "+name+".key", "", "")
		expect("user add --ref U --role instruct --accounts 0 --prefix B- --key "+member+".key --name "+name+" --public-key "+key, "settled", "")
	}
	for _, test := range []struct{ ref, sender, cosigner, approval string }{
		{"B-1", "anna", "2", "--key 1.key"}, {"B-2", "1", "ben", "--key 2.key --sender 1"}, {"B-3", "anna", "ben", "--key 1.key"},
	} {
		expect("transfer --key "+test.sender+".key --draft sale "+smallSale+" --ref "+test.ref, "", "")
		expect("cosign sale --submit --no-wait --key "+test.cosigner+".key --ref "+test.ref+"-own", "awaiting approval", "")
		moveToAnotherMachine(t)
		expect("void --key "+test.cosigner+".key --ref "+test.ref+"-own", "outcome cancelled kind DVP", "")
		expect("approve "+test.ref+" "+test.approval, "", "cancelled")
		expect("status "+test.ref+" --key 1.key", "outcome cancelled", "")
	}
	expect("transfer --key 1.key --draft sale "+smallSale, "", "")
	expect("cosign sale --submit --key ben.key --ref X-1", "", `must begin with "B-"`)
}
