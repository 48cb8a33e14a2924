package main

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const fiveOfTheBond = "--key 1.key --from 1/0 --to 2/7 --quantity 5 --isin " + apitest.Bond

func TestAProvenStatementIsVerifiedOffline(t *testing.T) {
	_, expect := openDesk(t, func(file *genesis.File) { file.Parameters.CheckpointInterval = 4 })
	expect("transfer --ref A "+fiveOfTheBond, "outcome settled", "")
	expect("positions --key 2.key --proof held.json", "7 "+apitest.Bond+" 5", "")
	expect("verify held.json", "positions 2, and no others", "")
	genuine := must.Get(os.ReadFile("held.json"))
	must.Do(os.WriteFile("forged.json", bytes.Replace(genuine, []byte(`"quantity": "5"`), []byte(`"quantity": "6"`), 1), 0o600))
	expect("verify forged.json", "NOT VERIFIED", "1 of 1")
}

func TestAStatementOfMovementsGoesByDateAndHasWhatFailedOrWaits(t *testing.T) {
	_, expect := openDesk(t)
	yesterday, tomorrow := time.Now().UTC().AddDate(0, 0, -1).Format(time.DateOnly), time.Now().UTC().AddDate(0, 0, 2).Format(time.DateOnly)
	expect("transfer --ref A "+fiveOfTheBond, "outcome settled", "")
	expect("transfer --ref B --key 1.key --from 1/3 --to 2/7 --quantity 9 --isin "+apitest.Bond, "short of securities", "refused")
	expect("deliver --ref C --free --no-wait "+fiveOfTheBond, "unmatched", "")
	whole := expect(fmt.Sprint("statement --key 2.key --from ", yesterday, " --to ", tomorrow), "", "")
	for _, line := range []string{",7," + apitest.Bond + ",5,FOP,A,1,", ",7," + apitest.Bond + ",9,FOP,B,1,", ",1,short of securities\nwaiting,", ",5,DELIVER_FREE,C,1,"} {
		if !strings.Contains(whole, line) {
			t.Errorf("want %q in\n%s", line, whole)
		}
	}
	if later := expect("statement --key 2.key --from "+tomorrow, "waiting,", ""); strings.Contains(later, "movement,") || strings.Contains(later, "failed,") {
		t.Errorf("a day that has not come has\n%s", later)
	}
	expect("statement --key 2.key --to 2020-01-01", "", "no block before")
}

// Blocks are dated an hour back, so yesterday has ended by the clock and not on the chain.
func TestNoStatementIsGivenForADayThatHasEndedButMayStillGetMovements(t *testing.T) {
	chain := apitest.Start(t, 2, func(file *genesis.File) {
		file.Time, file.Settlement.DayLength = uint64(time.Now().Add(-150*time.Minute).UnixMilli()), 2*3600_000
	})
	chain.Lag = time.Hour
	expect := openDeskOn(t, chain)
	for chain.Nodes[0].Ledger().Final().Height == 0 || chain.Nodes[1].Ledger().Final().Height == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	expect("statement --key 2.key --to today", "closing,", "")
	if printed, err := runLine(t.Context(), "statement --key 2.key --to yesterday --timeout 3s"); err == nil {
		t.Errorf("it printed\n%s", printed)
	}
	if printed, err := runLine(t.Context(), "statement --key 2.key --from today --timeout 1s"); err == nil {
		t.Errorf("today's opening is yesterday's closing, but it printed\n%s", printed)
	}
}
