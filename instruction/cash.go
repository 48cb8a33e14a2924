package instruction

// The kinds by which a treasurer runs a member's cash. docs/specification/cash.md has their rules.
const (
	// Sweep is a standing order. At each cut-off it moves all but Amount of Currency from From to To, as an AskWithdrawal
	// does.
	Sweep Kind = 30
	// ShareCash has the securities account From pay and be paid in the same member's account To.
	ShareCash Kind = 47
	// AskWithdrawal moves Amount of Currency from From to To, which is the cash agent's account Withdrawals.
	AskWithdrawal Kind = 48
	// Total asks for the supply of Asset, which is By's own. Its receipt proves that, as Progress.Total.
	Total Kind = 49
)

// The steps of a Sweep. It stays open until it is cancelled.
const (
	Standing Outcome = iota + stepBit + 13
	Swept
)

// Withdrawals is the identifier of the account in which a cash agent finds what it is asked to pay out.
const Withdrawals = "WITHDRAWALS"

// IsWithdrawing reports whether the kind is AskWithdrawal or Sweep.
func (k Kind) IsWithdrawing() bool { return k == AskWithdrawal || k == Sweep }

func (in *Instruction) validateCashAccounts() error {
	switch {
	case in.Kind == ShareCash && in.From.Member != in.To.Member:
		return invalid("to_member", "both accounts must be the sender's")
	case in.Kind.IsWithdrawing() && (in.To.ID != Withdrawals || in.To == in.From):
		return invalid("to_account", "must be the cash agent's account %s, and not the same as from", Withdrawals)
	}
	return nil
}
