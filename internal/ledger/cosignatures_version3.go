package ledger

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// What was cosigned before protocol version 4 has no ref to void, so it must end by its age: see instruction.CosignatureLife.
// A cosignature without a time has no age. So it never counts on a chain where it could be that old.

var errUndatedCosignature = instruction.CosignAgain.At("signatures", "on a network that began before protocol version 4, a cosigner must sign with the time, or under a ref of its own")

// checkUndated takes the version in which the chain began, and that of the block.
func checkUndated(in *instruction.Instruction, first, protocol uint32, now int64) error {
	isUndated := func(s instruction.Signature) bool { return s.Ref == "" && s.SignedAt == 0 }
	if first < 4 && protocol >= 4 && now <= in.Expiry && slices.ContainsFunc(in.Signatures[1:], isUndated) {
		return errUndatedCosignature
	}
	return nil
}
