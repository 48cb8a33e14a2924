package main

import (
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// The commands check who has signed before they send anything, to give good advice early. That must not keep a command
// that is run again from its first receipt, though the operators have changed since. So an instruction is sent if its
// signers were enough at any time since it was first signed. The ledger alone decides whether it is carried out.

// judgeSince returns the epoch by which to judge the signers of an instruction that was first signed at some time: one
// that has retired since, if they were enough in it, and otherwise baseOf. signers are those who have yet to sign.
func judgeSince(history *epoch.History, signed int64, in instruction.Instruction, signers ...instruction.Signer) *epoch.Epoch {
	base := baseOf(history, &in)
	retired, _ := history.Epoch(0)
	for _, handover := range history.Handovers(0, math.MaxInt) {
		if retired.Number < base.Number && int64(handover.Header.Time) > signed && areEnough(retired, in, signers) {
			return retired
		}
		retired, _ = history.Epoch(handover.Change.Number)
	}
	return base
}

func areEnough(judge *epoch.Epoch, in instruction.Instruction, signers []instruction.Signer) bool {
	in.Signatures = slices.Clone(in.Signatures)
	draft := drafts.Draft{Instruction: in, Epoch: judge}
	for _, signer := range signers {
		if draft.Sign(signer) != nil {
			return false
		}
	}
	return draft.Lacks() == ""
}

// notSignedBefore is the time to give judgeSince for an instruction that is new, or is not to be sent.
const notSignedBefore = math.MaxInt64

// firstSigned returns a time that is no later than an instruction's first signature.
func firstSigned(in *instruction.Instruction) int64 {
	if amendment, err := epoch.DecodeAmendment([]byte(in.Amendment)); err == nil {
		return int64(amendment.Serial)
	}
	return 0
}
