package instruction

import "fmt"

// A Reason is the code for why an instruction was not taken. Unlike an Outcome it is only one node's word, and is about
// one copy: another copy of the instruction may have settled. The zero value is none.
type Reason uint8

const (
	// Malformed means that a field is wrong, whatever the ledger holds.
	Malformed Reason = iota + 1
	BadSignature
	// UnknownKey means that the node knows no such member, or no such version of its key.
	UnknownKey
	KeyReplaced
	// SignersMissing means that too few operators have signed.
	SignersMissing
	// SignerNotPermitted means that a signer lacks the right to ask for this.
	SignerNotPermitted
	// CheckedAhead means that the node has yet to reach the height Checked.
	CheckedAhead
	// CheckHistory means that the ledger may have forgotten a use of the ref after the height Checked.
	CheckHistory
	// Used means that the ref has been used, perhaps by this very instruction.
	Used
	// SignedAhead means that a signature's time is far ahead of the node's clock.
	SignedAhead
	AmendmentInvalid
	// AmendmentOvertaken means that another amendment has followed the one that this one names as its predecessor.
	AmendmentOvertaken
	// CosignAgain means that a cosigner's signature can't count: it has voided its ref, for one.
	CosignAgain
)

var reasonNames = [...]string{
	Malformed:          "MALFORMED",
	BadSignature:       "BAD_SIGNATURE",
	UnknownKey:         "UNKNOWN_KEY",
	KeyReplaced:        "KEY_REPLACED",
	SignersMissing:     "SIGNERS_MISSING",
	SignerNotPermitted: "NOT_PERMITTED",
	CheckedAhead:       "CHECKED_AHEAD",
	CheckHistory:       "CHECK_HISTORY",
	Used:               "USED",
	SignedAhead:        "SIGNED_AHEAD",
	AmendmentInvalid:   "AMENDMENT_INVALID",
	AmendmentOvertaken: "AMENDMENT_OVERTAKEN",
	CosignAgain:        "COSIGN_AGAIN",
}

func (r Reason) String() string {
	if r == 0 || int(r) >= len(reasonNames) {
		return fmt.Sprintf("reason %d", uint8(r))
	}
	return reasonNames[r]
}

// At returns a *FieldError with this reason.
func (r Reason) At(field, format string, args ...any) error {
	return &FieldError{Field: field, Problem: fmt.Sprintf(format, args...), Reason: r}
}
