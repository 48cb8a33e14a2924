package bulk

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// Approve has each repayment signed by the operators among the signers too, since one is seldom enough.
func Approve(lines []Line, signers []instruction.Signer, latest *epoch.Epoch) {
	for i := range lines {
		line := &lines[i]
		if line.Instruction.Kind != instruction.Repay {
			continue
		}
		for _, signer := range signers {
			_, isOperator := latest.Operator(signer.Member)
			signs := slices.ContainsFunc(line.signers, func(s instruction.Signer) bool { return s.Member == signer.Member })
			if isOperator && !signs && len(line.signers) < instruction.MaxSignatures {
				line.signers = append(line.signers, signer)
			}
		}
	}
}
