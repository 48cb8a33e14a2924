package receipt

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// MaxApprovals bounds the approvals in one authorisation: enough for two members that each need all their roots.
const MaxApprovals = 2 * instruction.MaxRoots

// AppendApprovals adds the authorisations of an instruction's approvals to its own. All are in their compact forms.
func AppendApprovals(authorisation []byte, approvals [][]byte) []byte {
	if len(approvals) > 0 {
		authorisation = binary.AppendUvarint(authorisation, uint64(len(approvals)))
	}
	for _, each := range approvals {
		authorisation = wire.AppendBytes(authorisation, each)
	}
	return authorisation
}

func readApprovals(r *wire.Reader) (approvals [][]byte) {
	if r.Remaining() == 0 {
		return nil
	}
	for range r.Count(MaxApprovals) {
		approvals = append(approvals, r.Bytes(MaxSize))
	}
	if approvals == nil {
		r.Fail("approvals are announced, and none follows")
	}
	return approvals
}

func (v *Verifier) verifyApprovals(of *instruction.Instruction, compact [][]byte) (approvals []*Authorisation, _ error) {
	if of.Kind == instruction.Approve && compact != nil {
		return nil, errors.New("an approval needs none of its own")
	}
	for i, each := range compact {
		a, err := v.verifyAuthorisation(each)
		if err != nil {
			return nil, fmt.Errorf("approval %d: %w", i+1, err)
		}
		isSame := func(earlier *Authorisation) bool { return earlier.Signed.RefKey() == a.Signed.RefKey() }
		if a.Signed.Kind != instruction.Approve || a.Receipt.Outcome != instruction.Settled || a.Signed.TermsHash != of.HashTerms() || slices.ContainsFunc(approvals, isSame) {
			return nil, fmt.Errorf("approval %d: it did not approve these terms, or is repeated", i+1)
		}
		approvals = append(approvals, a)
	}
	return approvals, nil
}
