package main

import (
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

func TestAnOperationsRefDoesNotDependOnWhoSignsFirst(t *testing.T) {
	const both, swapped = " --key 0.key --key 1.key", " --key 1.key --key 0.key"
	for _, version := range []genesis.Version{genesis.Version3, genesis.Version4} {
		_, expect := openDesk(t, func(file *genesis.File) { file.Version = version })
		expect("suspend --ref S-1 --member 2"+both, "outcome settled", "")
		first := expect("reinstate --ref R-1 --member 2"+both, "outcome settled", "")
		expect("suspend --ref S-2 --member 2"+both, "outcome settled", "")
		moveToAnotherMachine(t)
		expect("reinstate --ref R-1 --member 2"+swapped, strings.Join(strings.Fields(first), " "), "")
		cosign := "cosign again --key 0.key --submit"
		if version == genesis.Version4 {
			cosign += " --ref X"
			expect("reinstate --ref R-1 --member 2 --key 3.key --key 1.key", "outcome settled", "") // The first sender is absent.
			expect("reinstate --ref S-2 --member 2 --key 3.key --key 1.key", "", "ref already used")
		}
		expect("reinstate --ref R-1 --member 2 --key 3.key --draft again", "", "")
		expect(cosign, "", "ref already used")
		expect("transfer --key 2.key --ref T --from 2/0 --to 1/0"+bonds+"1", "", "suspended")
	}
}

func TestAnAmendmentsRefDoesNotDependOnWhoSignsFirst(t *testing.T) {
	_, expect := openDesk(t)
	const raise = "set-stake 1=400 --ref C"
	serial := serialIn(expect(raise+" --key 0.key --key 1.key", "outcome settled", ""))
	expect("set-stake 1=100 --ref D --key 0.key --key 1.key", "outcome settled", "")
	expect(raise+" --key 1.key --key 0.key", "serial "+serial, "")
	retracted := serialIn(expect("set-stake 1=300 --ref E --key 0.key --key 1.key", "outcome settled", ""))
	expect("retract --ref R --key 0.key --key 1.key --serial "+retracted, "outcome settled", "")
	expect("set-stake 1=300 --ref E --key 3.key --key 1.key", "", "was retracted")
}

// reinstateByDraft has operator 1 cosign the reinstatement R-1 under a ref of its own. The member is then suspended again.
func reinstateByDraft(expect func(line, printed, failure string) string) {
	expect("suspend --ref S-1 --member 2 --key 0.key --key 1.key", "outcome settled", "")
	expect("reinstate --ref R-1 --member 2 --key 0.key --draft first", "", "")
	expect("cosign first --key 1.key --ref C-1 --submit", "outcome settled", "")
	expect("suspend --ref S-2 --member 2 --key 0.key --key 1.key", "outcome settled", "")
}

func TestAnOperatorDoesNotSignAgainWhatItHasCosigned(t *testing.T) {
	_, expect := openDesk(t, inVersion4)
	reinstateByDraft(expect)
	moveToAnotherMachine(t)
	expect("reinstate --ref R-1 --member 2 --key 1.key --key 3.key", "", "ref already used")
	expect("reinstate --ref R-1 --member 2 --key 1.key --key 0.key", "sender 0", "")
	expect("reinstate --ref R-1 --member 2 --key 1.key --draft again", "", "ref already used")
	expect("reinstate --ref R-1 --member 2 --key 3.key --draft again", "", "")
	expect("cosign again --key 1.key --ref C-2 --submit", "", "ref already used")
	expect("transfer --key 2.key --ref T --from 2/0 --to 1/0"+bonds+"1", "", "suspended")
}

func TestAnOperatorDoesNotSignAgainWhatItHasCosignedInABlockThatIsPruned(t *testing.T) {
	testkit.Slow(t)
	chain := apitest.StartPruning(t, 2, 0, func(file *genesis.File) { file.Parameters.CheckpointInterval = 8 })
	expect := openDeskOn(t, chain)
	reinstateByDraft(expect)
	for _, node := range chain.Nodes {
		awaitPruning(t, node)
	}
	_, _ = runLine(t.Context(), "reinstate --ref R-1 --member 2 --key 1.key --key 3.key")
	if _, err := runLine(t.Context(), "transfer --key 2.key --ref T --from 2/0 --to 1/0"+bonds+"1"); err == nil {
		t.Error("the later suspension is lifted")
	}
}

func inVersion4(file *genesis.File) { file.Version = genesis.Version4 }

func TestAnOperationIsDoneOnceWhoeverSendsOrCosignsIt(t *testing.T) {
	_, expect := openDesk(t)
	reinstateByDraft(expect)
	moveToAnotherMachine(t)
	expect("reinstate --ref R-1 --member 2 --key 1.key --key 0.key", "sender 0", "")
	expect("reinstate --ref R-1 --member 2 --key 3.key --draft again", "", "")
	expect("cosign again --key 1.key --ref C-2 --submit", "", "repeated request")
	expect("reinstate --ref R-1 --member 2 --key 1.key --key 0.key --cosigner-ref C-3", "", "ref already used")
	expect("transfer --key 2.key --ref T --from 2/0 --to 1/0"+bonds+"1", "", "suspended")
	expect("reinstate --ref R-2 --member 2 --key 1.key --key 3.key", "outcome settled", "")
}

func TestANewOperationIsNotTakenForOneThatItsSenderHasCosigned(t *testing.T) {
	for version, refusal := range map[genesis.Version]string{genesis.Version4: "ref already used", genesis.NewestVersion: "repeated request"} {
		checkNewOperation(t, version, refusal)
	}
}

func checkNewOperation(t *testing.T, version genesis.Version, refusal string) {
	_, expect := openDesk(t, func(file *genesis.File) { file.Version = version })
	expect("suspend --ref S-1 --member 2 --key 0.key --draft first", "", "")
	expect("cosign first --key 1.key --ref C-1 --submit", "outcome settled", "")
	expect("reinstate --ref R-1 --member 2 --key 0.key --key 1.key", "outcome settled", "")
	expect("suspend --ref S-1 --member 2 --key 1.key --key 0.key --cosigner-ref C-9", "", "ref already used")
	for _, other := range []string{"3.key", "3.key --cosigner-ref C-9"} {
		expect("suspend --ref S-1 --member 2 --key 1.key --key "+other, "", refusal)
	}
	expect("transfer --key 2.key --ref F --from 2/0 --to 1/0 --hold --no-wait"+bonds+"1", "on hold", "")
	for range 2 {
		expect("suspend --ref S-2 --member 2 --key 1.key --key 3.key --cosigner-ref C-9", "sender 1", "")
	}
	expect("transfer --key 2.key --ref T --from 2/0 --to 1/0"+bonds+"1", "", "suspended")
}
