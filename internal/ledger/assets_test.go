package ledger

import (
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// newBond has an issuer make the bond with that number, in its own account.
func newBond(ref string, issuer uint64, number int) instruction.Instruction {
	isin := fmt.Sprintf("ZZ%09d", number)
	digit, _ := instruction.ISINCheckDigit(isin)
	return instruction.Instruction{Kind: instruction.Issue, Ref: ref, By: issuer, To: holder(int(issuer)), ISIN: isin + string(digit), Quantity: 1}
}

func TestOneIssuerCannotUseUpTheNetworksAssets(t *testing.T) {
	const quota = 1 << 15
	s := newIssue(7, 1)
	var flood []instruction.Instruction
	for number := range quota - 1 {
		flood = append(flood, newBond("", 1, number))
	}
	s.block(t, flood...)
	s.block(t, newBond("last", 1, quota-1))
	s.Ledger = must.Get(restore(s.file, s.tip().Height, encode(s.Snapshot())))
	s.block(t, newBond("too many", 1, quota), newBond("more of one", 1, 0), newBond("another's", 3, quota))
	s.expect(t, "last", instruction.Settled) // The opening's bond is its own too, and doesn't count.
	s.expect(t, "too many", instruction.LimitReached)
	s.expect(t, "more of one", instruction.Settled)
	s.expect(t, "another's", instruction.Settled)
}

func TestOpeningAssetsBelongToNobodyIfTheGenesisNamesNoOwner(t *testing.T) {
	for _, member := range []uint64{2, 0} {
		d := foundDepository(t, nil, nil, func(file *genesis.File) { file.Roles.Issuers, file.Roles.CashAgents = nil, nil })
		office := func(kind instruction.Kind, ref string, terms instruction.Governance) instruction.Instruction {
			return instruction.Instruction{Kind: kind, Ref: ref, Subject: member, Governance: terms}
		}
		issue := instruction.Instruction{Kind: instruction.Issue, Ref: "issue", By: member, To: accountOf(member), ISIN: bond, Quantity: 1_000_000}
		d.expect("issuer settled, agent settled, issue not permitted, fund not permitted",
			office(instruction.Appoint, "issuer", instruction.Governance{Role: instruction.Issuer}),
			office(instruction.Appoint, "agent", instruction.Governance{Role: instruction.CashAgent}),
			issue, instruction.Instruction{Kind: instruction.Fund, Ref: "fund", By: member, To: accountOf(member), Currency: "EUR", Amount: 1})
		issue.Ref = "again"
		d.expect("assign settled, again settled", office(instruction.Assign, "assign", instruction.Governance{Asset: bond}), issue)
	}
}
