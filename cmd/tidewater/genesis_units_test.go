package main

import (
	"bytes"
	"os"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Gateways read a bond's unit from the register, so it must be there before the first block.
func TestAnOpeningBondHasItsUnitInTheRegisterFromTheStart(t *testing.T) {
	t.Parallel()
	dir := foundWithStakes(t, "", 1)
	const found = "genesis --name test --validators validators.csv --members members.csv --holdings holdings.csv --bonds bonds.csv --out cents"
	clitest.WriteText(t, dir, "holdings.csv", "member,account,asset,quantity\n7,1,XS2027000012,50000\n7,1,US0378331005,5\n")
	for rows, fault := range map[string]string{"XS0000000017,EUR,2": "is in none", "XS2027000012,EUR,258": "face_decimals", "XS2027000012,EUR,2\nXS2027000012,EUR,0": "line 3"} {
		clitest.WriteText(t, dir, "bonds.csv", "isin,currency,face_decimals\n"+rows+"\n")
		clitest.Self.Fail(t, dir, found, fault)
	}
	clitest.WriteText(t, dir, "bonds.csv", "isin,currency,face_decimals\nXS2027000012,EUR,2\n")
	clitest.Self.Succeed(t, dir, found)

	file, opening := must.Get(genesis.Load(dir+"/cents/genesis.json")), must.Get(os.ReadFile(dir+"/cents/opening.state"))
	opened := must.Get(ledger.Open(file, bytes.NewReader(opening), int64(len(opening))))
	opened.Apply(ledger.Block{Time: int64(file.Time)})
	opened.Commit()
	var saved bytes.Buffer
	snapshot := opened.Snapshot()
	defer snapshot.Release()
	must.Succeed(t, snapshot.Write(&saved))
	for _, l := range []*ledger.Ledger{opened, must.Get(ledger.Restore(file, 1, &saved, int64(saved.Len())))} {
		inCents, _ := l.Membership().Asset("XS2027000012")
		whole, _ := l.Membership().Asset("US0378331005")
		if inCents.Terms == nil || *inCents.Terms != (instruction.BondTerms{Currency: "EUR", Minimum: 1, Multiple: 1, FaceDecimals: 2}) || whole.Terms != nil {
			t.Errorf("the register has %+v and %+v", inCents.Terms, whole.Terms)
		}
	}
}
