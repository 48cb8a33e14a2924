package ledgertest

import "github.com/tidewater-clearing/tidewater/instruction"

// Supervisor is the member that Source mostly admits and appoints as one.
const Supervisor = 5

// overseen begins with a supervisor's admission and appointment, and then turns a few instructions into ones about supervisors and defaults.
func (s *Source) overseen(drawn instruction.Instruction) instruction.Instruction {
	in := instruction.Instruction{Ref: drawn.Ref, Expiry: drawn.Expiry, By: pick(s, []uint64{0, 1, 3})}
	switch choice := s.IntN(80); {
	case len(s.earlier) < 8:
		in.Kind, in.Subject, in.Key = instruction.Admit, Supervisor, Key(Supervisor, 0)
	case len(s.earlier) < 16 || choice < 2:
		in.Kind, in.Subject, in.Role = instruction.Appoint, Supervisor, instruction.Supervisor
	case choice < 4:
		in.Kind, in.Subject, in.Role = pick(s, []instruction.Kind{instruction.Appoint, instruction.Dismiss}), s.member(), instruction.Supervisor
	case choice < 6:
		in.Kind, in.By, in.Asset = instruction.Total, Supervisor, pick(s, Bonds)
	case choice < 11:
		in.Kind, in.By, in.To = pick(s, []instruction.Kind{instruction.Freeze, instruction.Thaw, instruction.Thaw}), s.supervisor(), s.account()
		if in.To.ID = pick(s, []string{Accounts[0], Accounts[0], in.To.ID}); choice >= 9 {
			in.Kind, in.To, in.Asset = in.Kind+2, instruction.Account{}, pick(s, Bonds)
		}
	case choice < 13:
		in.Kind, in.Subject = pick(s, []instruction.Kind{instruction.Suspend, instruction.Suspend, instruction.Reinstate}), s.defaulter()
	case choice < 15:
		in.Kind, in.By, in.Subject = instruction.CloseOut, s.supervisor(), s.defaulter()
	case choice < 17:
		in.Kind, in.By, in.Subject = instruction.MoveAccounts, s.supervisor(), pick(s, []uint64{0, 0, s.member()})
		in.From = instruction.Account{Member: s.defaulter(), ID: pick(s, []string{"*", "*", "0*", "1"})}
	case choice < 21:
		in.Kind, in.By, in.From, in.To = instruction.TakeOver, pick(s, []uint64{0, 0, s.member()}), s.account(), s.account()
		if in.From.Member, in.To.Member, in.ISIN, in.Quantity = s.defaulter(), in.By, pick(s, Bonds), 1+s.Uint64N(3); choice == 20 {
			in.ISIN, in.Quantity, in.Currency, in.Amount = "", 0, pick(s, Currencies), in.Quantity
		}
	default:
		return drawn
	}
	return in
}

func (s *Source) supervisor() uint64 {
	return pick(s, []uint64{Supervisor, Supervisor, Supervisor, s.member()})
}

func (s *Source) defaulter() uint64 { return pick(s, []uint64{2, 2, 77, s.member()}) }
