package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/validator/api/apitest"
)

func TestAnotherMachineGetsTheFirstReceipt(t *testing.T) {
	_, expect := openDesk(t)
	first := expect("transfer --ref A "+fiveOfTheBond, "outcome settled", "")
	for _, flags := range []string{"", "--stamp " + time.Now().Add(-time.Hour).UTC().Format(time.RFC3339)} {
		if again := expect(fmt.Sprint("transfer --ref A --stamps ", t.TempDir(), " ", flags, " ", fiveOfTheBond), "", ""); again != first {
			t.Errorf("with %q it got\n%s", flags, again)
		}
	}
}

// The ledger forgets refs, so a sender who holds both signatures could have both settle.
func TestACosignerIsNotTrickedIntoSigningARefTwice(t *testing.T) {
	_, expect := openDesk(t)
	redeem := " --key 1.key --ref R --from 2/0 --quantity 4 --isin " + apitest.Bond
	book := " --key 2.key --stamps " + t.TempDir()
	expect("redeem --draft first"+redeem, "", "")
	expect("cosign first"+book, "yet_to_sign nobody", "")
	expect("redeem --draft longer --expires-in 48h"+redeem, "", "")
	expect("cosign longer"+book, "yet_to_sign nobody", "")
	expect("redeem --draft second --stamp "+time.Now().Add(72*time.Hour).UTC().Format(time.RFC3339)+redeem, "", "")
	expect("cosign second"+book, "", "both could settle")
	expect("cosign second", "yet_to_sign member 2", "")
	expect("cosign second --anew"+book, "yet_to_sign nobody", "")
}

// Only the stamp tells the command that is run again from a new one.
func TestACommandThatIsRunAgainBeyondTheWindowMovesNothing(t *testing.T) {
	chain, expect := openDesk(t, func(file *genesis.File) {
		file.Parameters.BlockInterval, file.Parameters.RefWindow, file.Parameters.RefsKept = 100, 1000, 0
	})
	// A draft is postdated, so it is not too old however slow this machine is.
	expect("transfer --ref A --draft A.draft --expires-in 1h "+fiveOfTheBond, "", "")
	expect("cosign A.draft --submit", "outcome settled", "")
	old := time.Now()
	for !chain.Nodes[0].Ledger().TooOld(&instruction.Instruction{Stamp: old.UnixMilli()}) || !chain.Nodes[1].Ledger().TooOld(&instruction.Instruction{Stamp: old.UnixMilli()}) {
		time.Sleep(20 * time.Millisecond)
	}
	expect("transfer --ref A "+fiveOfTheBond, "outcome settled", "")
	expect("transfer --ref B --stamp "+old.UTC().Format(time.RFC3339)+" "+fiveOfTheBond, "", "too old to say")
	expect("transfer --ref B "+fiveOfTheBond, "", "--node ARCHIVE")
	expect("transfer --ref C --stamp 9000-01-01T00:00:00Z "+fiveOfTheBond, "", "days ahead")
	expect("positions --key 2.key --account 7", "7 "+apitest.Bond+" 5", "")
}
