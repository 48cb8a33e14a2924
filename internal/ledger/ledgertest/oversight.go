package ledgertest

import "github.com/tidewater-clearing/tidewater/instruction"

// Supervisor is the member that Source mostly admits and appoints as one.
const Supervisor = 5

// overseen begins with a supervisor's admission and appointment, and then turns a few instructions into ones about supervisors.
func (s *Source) overseen(drawn instruction.Instruction) instruction.Instruction {
	in := instruction.Instruction{Ref: drawn.Ref, Expiry: drawn.Expiry, By: pick(s, []uint64{0, 1, 3})}
	switch choice := s.IntN(100); {
	case len(s.earlier) < 8:
		in.Kind, in.Subject, in.Key = instruction.Admit, Supervisor, Key(Supervisor, 0)
	case len(s.earlier) < 16 || choice < 2:
		in.Kind, in.Subject, in.Role = instruction.Appoint, Supervisor, instruction.Supervisor
	case choice < 4:
		in.Kind, in.Subject, in.Role = pick(s, []instruction.Kind{instruction.Appoint, instruction.Dismiss}), s.member(), instruction.Supervisor
	case choice < 6:
		in.Kind, in.By, in.Asset = instruction.Total, Supervisor, pick(s, Bonds)
	default:
		return drawn
	}
	return in
}
