package main

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestCutOffsNeedAZoneAndThenFollowIt(t *testing.T) {
	_, expect := openDesk(t)
	date := time.Now().AddDate(0, 0, 9).Format(time.DateOnly)
	set := fmt.Sprint("set-cutoffs --key 0.key --ref C --dvp-cutoff 08:00 --fop-cutoff 18:00 --date ", date)
	expect(set+" --key 1.key", "", "--zone: say whose clocks")
	expect(set+" --key 1.key --zone Asia/Tokyo", "", "08:00 in Asia/Tokyo on "+date+" is not within")
	expect(set+" --zone Europe/Brussels --draft C", "cutoff_zone Europe/Brussels ", "")
	expect("cosign C --ref MINE --key 1.key --submit --receipt C.json", "outcome settled", "")
	expect("verify C.json", "cutoff_zone Europe/Brussels ", "")
	expect("calendar", "cutoffs_from_"+date+" dvp 08:00, fop 18:00, in Europe/Brussels", "")
	for _, flag := range []string{"--dvp-cutoff", "--fop-cutoff", "--day-change"} {
		expect("genesis --name N --validators v.csv --members m.csv --out new "+flag+" 16:00", "", "--zone: say whose clocks")
	}
}

func TestACosignerIsToldOfAZoneWhoseNameIsMisleading(t *testing.T) {
	if said := zoneInWords("Europe/Brussels 2027-01-01T00:00+05:00"); !strings.HasPrefix(said, "other clocks") {
		t.Error(said)
	}
}

func TestTheProgramCarriesItsOwnTablesOfZones(t *testing.T) {
	if imported := string(must.Get(exec.Command("go", "list", "-deps", "github.com/tidewater-clearing/tidewater/cmd/tidewater").Output())); !strings.Contains(imported, "time/tzdata") {
		t.Error("it needs the machine's")
	}
}

func TestACutOffIsWithinItsDateInTheNetworksOwnZoneToo(t *testing.T) {
	chain, expect := openDesk(t, func(file *genesis.File) { file.Settlement.DayChange = 12 * 60 })
	const set = "set-cutoffs --key 0.key --key 1.key --ref C --date 2999-01-03 --zone UTC --dvp-cutoff 10:00 --fop-cutoff "
	expect(set+"13:00", "", "must be before 12:00")
	expect(set+"11:59", "outcome settled", "")
	in := &instruction.Instruction{Kind: instruction.SetCutOffs, Ref: "D", Expiry: 1 << 50}
	in.Date, in.CutOffs.DvP, in.CutOffs.FoP = 100_000, 10*60, 13*60
	must.Do(in.Sign(chain.ID, ledgertest.Signer(0, 0)))
	must.Do(in.Sign(chain.ID, ledgertest.Signer(1, 0)))
	chain.Offer(in.Encode())
	waitFor(t, func() bool {
		said, _ := runLine(t.Context(), "status D --key 0.key")
		return strings.Contains(said, "SET_CUTOFFS")
	}, func() string { return "it has no outcome" })
	if said, _ := runLine(t.Context(), "status D --key 0.key"); !strings.Contains(said, "not permitted") {
		t.Errorf("sent by another program: %s", said)
	}
}
