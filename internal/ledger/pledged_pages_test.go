package ledger

import (
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Bug 1858. Clients compare pages, and nodes are at different heights when they are asked.
func TestAPageOfPledgesDoesNotDependOnLaterBlocks(t *testing.T) {
	pagesOf := func(isBusy bool) (pages []string) {
		m := newRichMarket(0)
		pledge := func(account string, bond int) instruction.Instruction {
			from := instruction.Account{Member: 0, ID: account}
			return instruction.Instruction{Kind: instruction.Pledge, From: from, To: from.PledgedTo(3), Subject: 3, ISIN: ledgertest.Bonds[bond], Quantity: 1}
		}
		m.block(m.calendar.Start(102), pledge("A", 1), pledge("B", 1), pledge("C", 0), pledge("D", 0))
		for listing := (Listing{Member: 3, Limit: 1}); ; {
			page := must.Get(m.ListPledged(listing))
			if pages, listing.Token = append(pages, fmt.Sprint(page)), page.Next; page.Next == nil {
				return pages
			}
			if isBusy {
				m.block(m.now+1, pledge("B", 0), pledge("C", 1))
			}
		}
	}
	if quiet, busy := pagesOf(false), pagesOf(true); len(quiet) != 4 || fmt.Sprint(quiet) != fmt.Sprint(busy) {
		t.Errorf("the pages are\n%v\nand beside later pledges\n%v", quiet, busy)
	}
}
