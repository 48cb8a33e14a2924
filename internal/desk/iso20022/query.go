package iso20022

import (
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A Query asks for a statement.
type Query struct {
	// Report is HoldingsReport or PostingReport.
	Report Kind
	// Account is empty for all of the member's accounts.
	Account string
}

// ReadQuery reads a semt.021. An error means that the Directory failed: try again later.
func (d *Desk) ReadQuery(m *Message) (Query, Faults, error) {
	r, query := &reader{Desk: d, body: m.body}, Query{Account: accountOf(m.body)}
	r.checkOwner(m.body.at("AcctOwnr"), "SAFE")
	if namesAccount(m.body) && instruction.CheckAccountID(query.Account) != nil {
		r.fail("SAFE", "SfkpgAcct/Id must have 1 to 35 printable ASCII characters.")
	}
	switch number := m.body.at("StmtReqd/Nb"); {
	case namesKind(number, HoldingsReport, "535"):
		query.Report = HoldingsReport
	case namesKind(number, PostingReport, "536"):
		query.Report = PostingReport
	default:
		r.fail("OTHR", "The statements that can be asked for are semt.002 and semt.017.")
	}
	r.checkProcessingDate(m)
	r.screen(string(m.Kind))
	return query, r.faults, r.err
}

// namesKind reports whether a message's number is of a kind, or of one of that kind's equivalents in ISO 15022.
func namesKind(number *element, kind Kind, equivalents ...string) bool {
	text := number.textAt("LngNb", "ShrtNb")
	return slices.Contains(equivalents, text) || strings.HasPrefix(text+".", string(kind)+".")
}
