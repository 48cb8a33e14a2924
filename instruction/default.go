package instruction

// The kinds by which a default is handled, from protocol version 4 on. docs/specification/supervision.md has their rules.
// A supervisor, By, sends all but TakeOver, and enough operators cosign.
const (
	// Freeze keeps anything from entering or leaving the account To, until a Thaw.
	Freeze Kind = iota + 57
	Thaw
	// FreezeBond keeps the bond Asset from moving, until a ThawBond.
	FreezeBond
	ThawBond
	// CloseOut ends the open trades that the suspended member Subject has agreed to.
	CloseOut
	// MoveAccounts lets the member Subject take over what is in a suspended member's account From. If that identifier ends
	// with *, it stands for all that start with the rest.
	MoveAccounts
	// TakeOver is sent by that successor, By. It moves bonds or cash from such an account to By's account To, which it opens.
	TakeOver
)

// The outcomes that only a default brings about.
const (
	AccountFrozen Outcome = iota + 59
	BondFrozen
	ClosedOut
	// NotSuspended refuses a CloseOut or a MoveAccounts of a member in good standing.
	NotSuspended
)

// IsBySupervisor reports whether a supervisor sends the kind, beside the operators who sign it.
func (k Kind) IsBySupervisor() bool { return k >= Freeze && k <= MoveAccounts }

// IsSentByTaker reports whether By takes something from another member's account, whose consent it doesn't need.
func (k Kind) IsSentByTaker() bool { return k == EndPledge || k == TakeOver }

func (in *Instruction) validateDefault() error {
	switch {
	case in.Kind == FreezeBond || in.Kind == ThawBond:
		if CheckISIN(in.Asset) != nil {
			return invalid("asset", "must be an ISIN")
		}
	case in.Kind == MoveAccounts && in.Subject == in.From.Member:
		return invalid("subject", "a member can't succeed itself")
	case in.Kind == TakeOver && (in.To.Member != in.By || in.From.Member == in.By):
		return invalid("to_account", "must be member %d's, and the other account another member's", in.By)
	}
	return nil
}
