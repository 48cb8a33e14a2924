package gateway

import (
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A draft has the statements of a day that are still to be written. There may be hundreds of turns' worth, so the positions
// are sorted into them only once.
type draft struct {
	bonds, cash []iso20022.Planned
	hasBonds    bool
	proof       *receipt.Statement
	// passed counts the pages that it has come by, and stated those that have been written, perhaps before a restart.
	passed, stated int
	// room is for so many more entries in this turn. isCut says that a page has been left out for lack of it.
	room  int
	isCut bool
}

// newDraft begins the statements of cash no earlier than cashFrom.
func newDraft(desk *iso20022.Desk, period *iso20022.Period, cashFrom int64, proof *receipt.Statement) *draft {
	d := &draft{proof: proof}
	period.Skips = d.skips
	for _, kind := range []iso20022.Kind{iso20022.PostingReport, iso20022.HoldingsReport} {
		d.bonds = append(d.bonds, desk.PlanStatements(iso20022.Query{Report: kind}, new(iso20022.Message), period)...)
	}
	d.hasBonds = len(d.bonds) > 0
	ofCash := *period
	if ofCash.From = max(period.From, cashFrom); ofCash.From <= period.To {
		d.cash = desk.PlanCashStatements(&ofCash)
	}
	return d
}

func (d *draft) skips(entries int) bool {
	if d.passed++; d.passed <= d.stated {
		return true
	}
	if d.isCut = d.room <= 0; !d.isCut {
		d.stated, d.room = d.passed, d.room-entriesPerFile-entries
	}
	return d.isCut
}

// write takes statements from a plan while there is room. One that does not fit stays, and next time gives its other pages.
func (d *draft) write(plan *[]iso20022.Planned) (replies []iso20022.Reply) {
	for ; len(*plan) > 0 && d.room > 0; *plan = (*plan)[1:] {
		before := d.passed
		if replies = append(replies, (*plan)[0]()...); d.isCut {
			d.passed, d.isCut = before, false
			break
		}
	}
	return replies
}
