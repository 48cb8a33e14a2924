package drafts

import (
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/governance"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// The operators sign an amendment itself, and not the instruction that carries it, since a leaf must
// check their signatures and sees no instruction. So each cosigner adds its approval and then sends
// the result afresh in its own name. Whenever the draft has enough approvals, anyone can submit it.

// Amendment returns the amendment that the draft carries, or nil.
func (d *Draft) Amendment() *epoch.Amendment {
	amendment, err := epoch.DecodeAmendment([]byte(d.Instruction.Amendment))
	if err != nil || !governance.IsOperators(amendment) {
		return nil
	}
	return amendment
}

func (d *Draft) approve(amendment *epoch.Amendment, signer instruction.Signer) {
	amendment.Approve(d.Epoch.Chain, signer.Member, signer.Secret)
	d.Instruction = governance.Carry(amendment, signer, time.UnixMilli(d.Expiry))
	d.Stamp = d.Expiry // As any draft is postdated, so that it is not too old before then.
}

// Signers lists the members who have signed.
func (d *Draft) Signers() (members []uint64) {
	if amendment := d.Amendment(); amendment != nil {
		for _, approval := range amendment.Approvals {
			members = append(members, approval.Member)
		}
		return members
	}
	for _, signature := range d.Signatures {
		members = append(members, signature.Member)
	}
	return members
}

func (d *Draft) isOperators() bool { return d.Kind.ByOperators() || d.Amendment() != nil }
