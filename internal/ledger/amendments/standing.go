package amendments

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// The table goes on listing an operator's key after the member is suspended, or has revoked or replaced that key. So a signature
// that the table takes may still count for nothing, and only a ledger can tell. Amendments, builds and restarts all ask it here.

// CheckStanding fails unless an operator's word counts, with the key that a table lists for it.
func CheckStanding(members Members, operator epoch.Operator) error {
	switch {
	case !members.IsPresentKey(operator.Member, operator.Key) || members.IsSuspended(operator.Member):
		return fmt.Errorf("member %d is not an operator in good standing with that key", operator.Member)
	case members.IsNamedSupervisor(operator.Member):
		return fmt.Errorf("member %d is a supervisor, and can't be an operator", operator.Member)
	}
	return nil
}

// checkApproval fails unless an operator's approval of the draft with a serial counts now.
func (a *Pending) checkApproval(members Members, operator epoch.Operator, serial uint64, now int64) error {
	if lapseOf(serial) <= a.withdrawn[operator.Member] {
		return fmt.Errorf("operator %d has voided this draft, or a later one", operator.Member)
	}
	return cmp.Or(CheckStanding(members, operator), a.checkLapse(serial, now))
}

func (a *Pending) checkLapse(serial uint64, now int64) error {
	if a.Epoch.GuardsAmendments() && lapseOf(serial) <= now {
		return errors.New("its approvals expired a day after it was drafted")
	}
	return nil
}

// ErrRetracted means that an amendment was accepted, and taken back.
var ErrRetracted = errors.New("the operators have retracted it")

// CheckAdmitted judges an amendment of builds that a node was handed, and whose signatures are those of an epoch's operators. It
// counts if it is accepted, or if enough of its approvals still count. That another amendment has overtaken it doesn't end it,
// since the operators may have had to send that one to end the stall.
func (a *Pending) CheckAdmitted(members Members, signers *epoch.Epoch, amendment *epoch.Amendment, now int64) (isAccepted bool, fault error) {
	follows := func(later *epoch.Amendment) bool { return later.After == amendment.Serial }
	switch {
	case a.original(amendment) != nil || a.Base().Builds.Serial >= amendment.Serial:
		return true, nil
	case a.serials[tableTrack] == amendment.Serial || slices.ContainsFunc(a.inTrack(tableTrack), follows):
		return false, ErrRetracted
	}
	var counted uint32
	for _, approval := range amendment.Approvals {
		operator, _ := signers.Operator(approval.Member)
		err := a.checkApproval(members, operator, amendment.Serial, now)
		if fault = cmp.Or(fault, err); err == nil {
			counted++
		}
	}
	if counted >= signers.Threshold {
		return false, nil
	}
	return false, fault
}
