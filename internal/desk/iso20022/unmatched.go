package iso20022

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/nearmiss"
)

var mismatchCodes = map[nearmiss.Term]string{
	nearmiss.Payment: "FRAP", nearmiss.FromAccount: "SAFE", nearmiss.ToAccount: "SAFE", nearmiss.Bond: "DSEC", nearmiss.Quantity: "DQUA",
	nearmiss.Currency: "NCRR", nearmiss.Amount: "DMON", nearmiss.TradeDate: "DTRD", nearmiss.SettlementDate: "DDAT",
	nearmiss.CommonRef: "IIND", nearmiss.Client: "ICUS", nearmiss.ClosingLeg: "OTHR", nearmiss.Lock: "OTHR",
}

// whyUnmatched gives a reason for each term in which the other side's nearest instruction differs.
func (d *Desk) whyUnmatched(in *instruction.Instruction) (why Faults) {
	var miss *nearmiss.Miss
	if d.Unmatched != nil {
		miss = d.Unmatched.Nearest(in)
	}
	if miss == nil {
		return fault("CMIS", "The other side has no instruction with the same terms.")
	}
	for _, term := range miss.Differs {
		if term == nearmiss.SettlementDate && miss.Schedule.Due == 0 {
			why = append(why, fault(mismatchCodes[term], "The other side's nearest instruction is %s, which has no settlement date. Have it sent again with one, or match it by a command.", miss.Ref)...)
			continue
		}
		why = append(why, fault(mismatchCodes[term], "The other side's nearest instruction is %s, which has another %s.", miss.Ref, term)...)
	}
	return why
}
