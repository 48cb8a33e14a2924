package gateway

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func TestEachOfADaysStatementsHasTheOneProofUnderItsNumber(t *testing.T) {
	o := newOffice(t, sharedDisk{}, t.TempDir())
	o.now = midnight
	o.settle()
	o.expect("semt.017\nsemt.002 1000")
	var proofs []os.FileInfo
	for _, statement := range append(o.received, o.cash[0]) {
		proofs = append(proofs, must.Get(os.Stat(o.root+"/receipts/"+strings.Replace(statement.name, messageSuffix, receiptSuffix, 1))))
	}
	if !os.SameFile(proofs[0], proofs[1]) {
		t.Error("each proof takes room of its own")
	}
}

// A seldomProven is a network that has only one old proof of the member's positions.
type seldomProven struct {
	*network
	last *receipt.Statement
}

func (n seldomProven) Statement(context.Context, instruction.Signer, uint64) (*receipt.Statement, error) {
	return n.last, nil
}

func TestADaysStatementsDoNotWaitAMinuteForACheckpoint(t *testing.T) {
	o := inMemory(t)
	old := must.Get(o.Statement(t.Context(), o.gateway.Signer, 0))
	o.offerAndSettle(o.gift("BEFORE", 1))
	o.loseState()
	o.gateway.Network = seldomProven{o.network, old}
	o.settle()
	o.offerAndSettle(o.gift("G", 20))
	o.settleAt(midnight, o.gift("AFTER", 300))
	o.run(int(time.Minute / time.Second))
	o.expectLast("semt.017 1001 1021 20\nsemt.002 1021")
}

func TestTheReceiptsOfAnAcceptanceAndACancellationAreFiled(t *testing.T) {
	o := newOffice(t, sharedDisk{}, t.TempDir())
	o.sendAndSettle("sale", o.sale("S"))
	o.sendAndSettle("cancel", o.request(cancel, "S"))
	var filed []string
	for _, entry := range must.Get(os.ReadDir(o.root + "/receipts")) {
		filed = append(filed, entry.Name()[strings.Index(entry.Name(), ".")+1:])
	}
	if slices.Sort(filed); strings.Join(filed, " ") != "status.cancel.json status.sale.json status.sale.json" {
		t.Errorf("it has filed %v beside\n%s", filed, o.summary())
	}
}

func TestADaysProofIsFiledOnceHoweverManyTurnsItsStatementsTake(t *testing.T) {
	testkit.Slow(t)
	const accounts = maxStated/entriesPerFile + 9
	o := newOffice(t, sharedDisk{}, t.TempDir())
	defer o.gateway.Close()
	o.gateway.Network, o.now = manyAccounts{o.network, accounts}, midnight
	o.run(3)
	o.now = o.now.Add(checkpointPatience)
	o.settle()
	names := must.Get(o.fs.List(o.root + "/receipts"))
	first := must.Get(os.Stat(o.root + "/receipts/" + names[0]))
	for _, name := range names {
		if !os.SameFile(first, must.Get(os.Stat(o.root+"/receipts/"+name))) {
			t.Fatalf("%s is a further copy", name)
		}
	}
	if len(names) != 2*(accounts+1)+1 {
		t.Errorf("it has filed %d proofs", len(names))
	}
}

func TestAStatementThatIsCutByATurnsEndGoesOnWithItsNextPage(t *testing.T) {
	d, written := new(draft), 0
	threePages := func() (pages []iso20022.Reply) {
		for page := range 3 {
			if !d.skips(0) {
				pages = append(pages, iso20022.Reply{Kind: iso20022.Kind(rune('a' + page))})
			}
		}
		return pages
	}
	d.bonds, d.stated = []iso20022.Planned{threePages, threePages, threePages}, 4
	var got string
	for ; len(d.bonds) > 0 && written < 9; written++ {
		d.room = 1
		for _, page := range d.write(&d.bonds) {
			got += string(page.Kind)
		}
	}
	if got != "bcabc" || written != 5 {
		t.Errorf("%d turns have written the pages %s", written, got)
	}
}
