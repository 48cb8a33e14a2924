package drafts

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// The operators sign an amendment itself, and not the instruction that carries it. That is because leaf validators must
// check the operators' signatures, and they see no instructions. So each cosigner adds its approval to the amendment,
// and then wraps the amendment in a new instruction with itself as the sender. Once the draft has enough approvals,
// anyone can submit it. To approve a second time makes the very same instruction, which gets the first receipt.

// Amendment returns the amendment that the draft carries, or nil.
func (d *Draft) Amendment() *epoch.Amendment {
	amendment, err := epoch.DecodeAmendment([]byte(d.Instruction.Amendment))
	if err != nil || !governance.IsOperators(amendment) {
		return nil
	}
	return amendment
}

func (d *Draft) approve(amendment *epoch.Amendment, signer instruction.Signer) error {
	if d.SendLater {
		return errors.New("an amendment can't be signed with --send-later, since any member can hand in its approvals")
	}
	if end := time.UnixMilli(int64(amendment.Serial)).Add(epoch.ApprovalLife); d.Expiry < end.UnixMilli() {
		return fmt.Errorf("the draft's expiry is not true: an approval would count until %s", end.UTC().Format(time.RFC3339))
	}
	if err := amendment.Approve(d.Epoch.Chain, signer.Member, signer.Secret); err != nil {
		return err
	}
	d.Instruction = governance.Carry(amendment, signer, time.UnixMilli(d.Expiry))
	d.Ref = amendment.DraftRef()
	return nil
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
