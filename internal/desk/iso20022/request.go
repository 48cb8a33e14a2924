package iso20022

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A Request is a sese.020, or one part of a sese.030.
type Request struct {
	// Instruction is a Cancel, a Hold or a Release. It still needs a ref, a signing time and an expiry.
	Instruction instruction.Instruction
	// Faults are the reasons to reject it.
	Faults Faults
	// quantities are those that a sese.030 gives for its trade.
	quantities []*element
}

// ReadRequests returns the requests in a sese.020 or a sese.030, of which there is at least one. An error means that
// the Directory failed: try again later.
func (d *Desk) ReadRequests(m *Message) ([]Request, error) {
	whole := &reader{Desk: d, body: m.body}
	whole.checkOwner(m.body.at("AcctOwnr"), "SAFE")
	targets := map[string]bool{}
	for _, details := range m.requestDetails() {
		target := targetOf(details)
		targets[target] = target != "" && target != noReference
	}
	var requests []Request
	for _, details := range m.requestDetails() {
		r := &reader{Desk: d, body: details, faults: slices.Clone(whole.faults)}
		r.in = instruction.Instruction{Kind: instruction.Cancel, By: d.Owner.Member, Target: targetOf(details)}
		if !isText(r.in.Target, instruction.MaxRefLength) || r.in.Target == noReference {
			r.fail("NRGN", "The instruction must be named by your own reference for it, which was its TxId.")
		}
		var quantities []*element
		if m.Kind == ModificationRequest {
			r.readModification()
			quantities = r.readAdditions(m.body.all("AddtlInf"), targets)
		}
		requests = append(requests, Request{r.in, r.faults, quantities})
	}
	return requests, whole.err
}

// requestDetails returns the element of each request. For a sese.030 without any request it returns one nil element, so
// that the message still gets a rejection.
func (m *Message) requestDetails() []*element {
	if m.Kind == CancellationRequest {
		return []*element{m.body}
	}
	if details := m.body.all("ReqDtls"); details != nil {
		return details
	}
	return []*element{nil}
}

func targetOf(details *element) string {
	return details.textAt("AcctOwnrTxId/SctiesSttlmTxId/TxId", "AcctOwnrTxId/OthrTxId/Id", "Ref/AcctOwnrTxId")
}

func (r *reader) readModification() {
	for _, part := range r.body.parts() {
		if part.name != "Ref" && part.name != "HldInd" {
			r.fail("INVM", "%.35s can't be changed once an instruction is entered: only its hold can. Cancel it and instruct again.", part.name)
			return
		}
	}
	hold := r.body.at("HldInd")
	held, valid := indicator(hold.textAt("Ind"))
	switch {
	case !valid:
		r.fail("INVM", "HldInd/Ind must be true to hold the instruction, or false to release it.")
	case !isPartysOwn(hold):
		r.fail("INVM", "The only hold here is the party's own (PTYH).")
	case held:
		r.in.Kind = instruction.Hold
	default:
		r.in.Kind = instruction.Release
	}
}

// readAdditions reads the further information of a sese.030, and returns the quantities in it. An addition counts for
// this request unless it names another of the message's targets.
func (r *reader) readAdditions(additions []*element, targets map[string]bool) (quantities []*element) {
	for _, addition := range additions {
		if named := addition.textAt("AcctOwnrTxId"); named != r.in.Target && targets[named] {
			continue
		}
		if addition.has("FctvDt") || addition.has("XpryDt") {
			r.fail("INVM", "A hold or a release takes effect at once and lasts until it is undone, so it can have no FctvDt or XpryDt.")
		}
		if addition.has("Qty") {
			quantities = append(quantities, addition.at("Qty").chosen())
		}
	}
	return quantities
}

// CheckQuantities rejects a request that gives a quantity other than its trade's, since it may be meant for that part
// alone. The trade is the zero Instruction if its terms are not known.
func (d *Desk) CheckQuantities(request Request, trade *instruction.Instruction) Faults {
	for _, quantity := range request.quantities {
		if units, valid := d.unitsOf(quantity, trade.ISIN); !valid || units != trade.Quantity {
			return fault("INVM", "Only a whole trade can be held or released, and AddtlInf/Qty is not known to be the whole. Leave it out.")
		}
	}
	return nil
}

// ForbidsRequests reports whether an instruction says that it may not be modified or cancelled.
func (m *Message) ForbidsRequests() bool {
	allowed, given := indicator(m.body.textAt("SttlmParams/ModCxlAllwd/Ind"))
	return given && !allowed
}

// A Query asks for a statement.
type Query struct {
	// Report is HoldingsReport or PostingReport.
	Report Kind
	// Account is empty for all of the member's accounts.
	Account string
}

// ReadQuery reads a semt.021.
func (m *Message) ReadQuery() (Query, Faults) {
	number := m.body.textAt("StmtReqd/Nb/LngNb", "StmtReqd/Nb/ShrtNb")
	query := Query{Account: accountOf(m.body)}
	switch {
	case query.Account != "" && instruction.CheckAccountID(query.Account) != nil:
		return query, fault("SAFE", "SfkpgAcct/Id must have 1 to 35 printable ASCII characters.")
	case cmp.Or(m.body.at("StmtGnlDtls/StmtDtOrPrd"), m.body.at("AddtlQryParams")) != nil:
		return query, fault("OTHR", "A statement is drawn for the present and for a whole account, so a query can give no date, period or filter.")
	case number == "535" || strings.HasPrefix(number, string(HoldingsReport)):
		query.Report = HoldingsReport
	case number == "536" || strings.HasPrefix(number, string(PostingReport)):
		query.Report = PostingReport
	default:
		return query, fault("OTHR", "The statements that can be asked for are semt.002 and semt.017.")
	}
	return query, nil
}
