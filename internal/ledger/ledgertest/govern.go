package ledgertest

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// governing turns an instruction with only a ref and an expiry into one about roles or lost keys.
func (s *Source) governing(in instruction.Instruction) instruction.Instruction {
	in.By = pick(s, []uint64{0, 1, 3, s.member()})
	in.Kind = pick(s, []instruction.Kind{
		instruction.Appoint, instruction.Appoint, instruction.Dismiss, instruction.Assign, instruction.Object, instruction.RevokeKey,
		instruction.AnnounceKey, instruction.AnnounceKey, instruction.RestoreKey, instruction.RestoreKey,
	})
	if in.Kind.HasSubject() {
		in.Subject = s.member()
	}
	// It fills in only what it has drawn.
	//exhaustive:ignore
	switch in.Kind {
	case instruction.Appoint, instruction.Dismiss:
		in.Role = pick(s, []instruction.Role{instruction.Issuer, instruction.CashAgent})
	case instruction.Assign:
		in.Asset = pick(s, slices.Concat(Bonds, Currencies))
	case instruction.AnnounceKey, instruction.RestoreKey:
		in.Key, in.Version = s.nextKey(in.Subject), 1+s.versions[in.Subject]+s.Uint64N(5)/4
	case instruction.RevokeKey:
		in.Key = s.nextKey(in.By)
	}
	return in
}
