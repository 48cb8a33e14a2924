package statement

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A Movement is one change to one position.
type Movement struct {
	ID      ID     `json:"id"`
	Account string `json:"account"`
	Asset   string `json:"asset"`
	// Quantity is negative for what left the account.
	Quantity int64  `json:"quantity,string"`
	Height   uint64 `json:"height"`
	// Time is when the movement counts as made, and Date the business date of that time.
	Time         time.Time        `json:"time"`
	Date         instruction.Date `json:"date"`
	Kind         string           `json:"kind"`
	Ref          string           `json:"ref"`
	Counterparty uint64           `json:"counterparty,string"`
	Terms
}

// An ID names a movement for ever: the member, the number of the outcome in its history, and which of that outcome's
// movements it is, from 1. As text the three are joined by hyphens.
type ID struct {
	Member, Outcome, Leg uint64
	// chain is set by an export, and is only in the text of a Cursor.
	chain mark
}

func (id ID) String() string {
	return decimal(id.Member) + "-" + decimal(id.Outcome) + "-" + decimal(id.Leg)
}

func decimal(number uint64) string { return strconv.FormatUint(number, 10) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscan(strings.ReplaceAll(string(text), "-", " "), &id.Member, &id.Outcome, &id.Leg); err != nil || id.String() != string(text) || id.Leg > maxLegs {
		return fmt.Errorf("%q is not the id of a movement, such as 2-1507-1", text)
	}
	return nil
}

// maxLegs is for a DVP between two accounts of one member.
const maxLegs = 4

// Describe returns what an outcome did to the member's accounts, and what the member created or destroyed by it in
// another member's.
func Describe(o receipt.FeedOutcome, member uint64, calendar genesis.Calendar) (moved, supplied []Movement) {
	moved, supplied = MovementsOf(o.Receipt, member), supplyOf(o.Receipt, member)
	for _, movements := range [][]Movement{moved, supplied} { // One of the two is empty.
		for i := range movements {
			m := &movements[i]
			m.ID, m.Date = ID{Member: member, Outcome: o.Number, Leg: uint64(i + 1)}, calendar.DateAt(int64(o.AsOf()))
			m.setDate(&AsLeg(o.Receipt).Instruction, calendar)
		}
	}
	return moved, supplied
}

// legs gathers the movements of one receipt.
type legs struct {
	*receipt.Receipt
	member uint64
	moved  []Movement
}

// add adds the changes to one side's account, if that is the member's.
func (l *legs) add(side instruction.Sides, counterparty uint64, securities, cash int64) {
	in, account, cashAccount := &l.Instruction, l.Instruction.From, l.Progress.FromCash
	if side == instruction.ToSide {
		account, cashAccount = in.To, l.Progress.ToCash
	}
	if account.Member != l.member {
		return
	}
	if l.Progress.Closing {
		side ^= instruction.BothSides
	}
	m := Movement{Account: account.ID, Height: l.Height, Time: timeAt(l.AsOf()), Kind: in.Kind.String(), Ref: in.Ref,
		Counterparty: counterparty, Terms: termsOf(&AsLeg(l.Receipt).Instruction, side, l.Moved().Amount)}
	if m.Asset, m.Quantity = in.ISIN, securities; securities != 0 {
		l.moved = append(l.moved, m)
	}
	if m.Account, m.Asset, m.Quantity = cmp.Or(cashAccount, account.ID), in.Currency, cash; cash != 0 {
		if m.Account != account.ID {
			m.SecuritiesAccount = account.ID
		}
		l.moved = append(l.moved, m)
	}
}

// MovementsOf returns what a receipt did to the member's accounts, without the ids and dates that Describe adds. A matched
// trade has two receipts, and each stands for its sender's side.
func MovementsOf(r *receipt.Receipt, member uint64) []Movement {
	const from, to = instruction.FromSide, instruction.ToSide
	in, l := &r.Instruction, legs{Receipt: r, member: member}
	quantity, amount := int64(r.Moved().Quantity), int64(r.Moved().Amount)
	if r.Progress.Closing {
		quantity, amount = -quantity, -amount
	}
	switch in.Kind {
	case instruction.Pledge, instruction.EndPledge, instruction.TakeOver:
		l.add(from, otherInPledge(in, member), -quantity, -amount)
		l.add(to, otherInPledge(in, member), quantity, amount)
	case instruction.FOP, instruction.DVP:
		l.add(from, in.To.Member, -quantity, amount)
		l.add(to, in.From.Member, quantity, -amount)
	case instruction.Deliver, instruction.DeliverFree:
		if in.Lock != nil {
			l.addLocking()
		} else {
			l.add(from, in.To.Member, -quantity, amount)
		}
	case instruction.Receive, instruction.ReceiveFree:
		l.add(to, in.From.Member, quantity, -amount)
	case instruction.Pay, instruction.AskWithdrawal, instruction.Sweep, instruction.Claim:
		l.add(from, in.To.Member, 0, -amount)
		l.add(to, in.From.Member, 0, amount)
	case instruction.Coupon, instruction.Repay:
		if r.Outcome == instruction.Paying { // Otherwise it is the ending, which gives back what rounding left.
			amount = -amount
		}
		l.add(from, in.From.Member, 0, amount)
	case instruction.Interest:
		l.add(to, in.By, 0, amount)
	case instruction.Principal:
		l.add(to, in.By, -quantity, amount)
	case instruction.Issue, instruction.Fund:
		l.add(to, in.By, quantity, amount)
	case instruction.Redeem, instruction.Withdraw:
		l.add(from, in.By, -quantity, -amount)
	}
	return l.moved
}

// addLocking adds the changes to the accounts of a seller that is paid outside the ledger.
func (l *legs) addLocking() {
	in, whole := &l.Instruction, int64(l.Instruction.Quantity)
	free, locked := int64(0), -int64(l.Moved().Quantity)
	switch l.Outcome {
	case instruction.Locked:
		free, locked = -whole, whole
	case instruction.Returned:
		free, locked = whole, -whole
	}
	l.add(instruction.FromSide, in.To.Member, free, 0)
	before := len(l.moved)
	if l.add(instruction.FromSide, in.To.Member, locked, 0); len(l.moved) > before {
		l.moved[before].Account = in.From.Locked().ID
	}
}

// otherInPledge returns a pledge's taker for its owner, and its owner for its taker.
func otherInPledge(in *instruction.Instruction, member uint64) uint64 {
	switch {
	case member != in.From.Member:
		return in.From.Member
	case in.Kind == instruction.Pledge:
		return in.Subject
	}
	return in.By
}

// supplyOf returns the holder's movement as its issuer or cash agent sees it.
func supplyOf(r *receipt.Receipt, member uint64) []Movement {
	in := &r.Instruction
	holder := in.To.Member
	switch in.Kind {
	case instruction.Issue, instruction.Fund:
	case instruction.Redeem, instruction.Withdraw:
		holder = in.From.Member
	default:
		return nil
	}
	if in.By != member || holder == member {
		return nil
	}
	supplied := MovementsOf(r, holder)
	for i := range supplied {
		m := &supplied[i]
		m.Account, m.Direction, m.Counterparty, m.CounterpartyAccount = "", "", holder, m.Account
	}
	return supplied
}
