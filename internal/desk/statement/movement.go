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
	// isTurned marks the closing leg of a repo that both members have signed together.
	isTurned bool
}

// An ID names a movement for ever: the member, the number of the outcome in its history, and which of that outcome's
// movements it is, from 1. As text the three are joined by hyphens.
type ID struct {
	Member, Outcome, Leg uint64
	// chain is set by an export, and is only in the text of a Cursor. So is isLast, for the last movement of an outcome.
	chain  mark
	isLast bool
	// isOf03 marks a cursor whose owner has none of the supply of a repayment that is under way.
	isOf03 bool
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
	id := ID{Member: member, Outcome: o.Number}
	for _, movements := range [][]Movement{moved, supplied} {
		for i := range movements {
			m := &movements[i]
			id.Leg++
			m.ID, m.Date = id, calendar.DateAt(int64(o.AsOf()))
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
	if account.Member != l.member || securities == 0 && cash == 0 {
		return
	}
	if l.Progress.Closing {
		side ^= instruction.BothSides
	}
	m := Movement{Account: account.ID, Height: l.Height, Time: timeAt(l.AsOf()), Kind: in.Kind.String(), Ref: in.Ref,
		Counterparty: counterparty, Terms: termsOf(&AsLeg(l.Receipt).Instruction, side, l.Moved().Amount)}
	m.Sender, m.isTurned = in.Sender(), m.Sender != in.Sender()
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
	in, l, effect := &r.Instruction, legs{Receipt: r, member: member}, r.Instruction.Kind.Effect()
	if in.Lock != nil && !in.Kind.Receives() {
		l.addLocking()
		return l.moved
	}
	quantity, amount := int64(r.Moved().Quantity), int64(r.Moved().Amount)
	if r.Progress.Closing || in.Kind.IsPayout() && r.Outcome != instruction.Paying {
		quantity, amount = -quantity, -amount
	}
	if !in.Kind.OneSided() || !in.Kind.Receives() {
		l.add(instruction.FromSide, counterpartyOf(in, member, in.To), effect.Bonds.From*quantity, effect.Cash.From*amount)
	}
	if !in.Kind.OneSided() || in.Kind.Receives() {
		l.add(instruction.ToSide, counterpartyOf(in, member, in.From), effect.Bonds.To*quantity, effect.Cash.To*amount)
	}
	return l.moved
}

// counterpartyOf returns whom a member's row names. other is the instruction's other account, if it has two.
func counterpartyOf(in *instruction.Instruction, member uint64, other instruction.Account) uint64 {
	switch {
	case in.Kind == instruction.Pledge || in.Kind.IsSentByTaker():
		return otherInPledge(in, member)
	case in.Kind.HasFrom() && in.Kind.HasTo():
		return other.Member
	}
	return in.Sender()
}

// addLocking adds the changes to the accounts of a seller that is paid outside the ledger.
func (l *legs) addLocking() {
	in, whole := &l.Instruction, int64(l.Instruction.Quantity)
	free, locked := int64(0), -int64(l.Moved().Quantity)
	// Only these two move bonds that have not settled.
	//exhaustive:ignore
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

// supplyOf returns what a member, as an issuer or a cash agent, has created or destroyed in other members' accounts.
func supplyOf(r *receipt.Receipt, member uint64) []Movement {
	in := &r.Instruction
	if in.Sender() != member || in.Kind.HasFrom() == in.Kind.HasTo() {
		return nil
	} else if in.Kind.IsPayout() || in.Kind.IsProceeds() {
		return repaidBy(r, member)
	}
	holder := in.To.Member
	if in.Kind.HasFrom() {
		holder = in.From.Member
	}
	if holder == member {
		return nil
	}
	supplied := MovementsOf(r, holder)
	for i := range supplied {
		m := &supplied[i]
		m.Account, m.Direction, m.Counterparty, m.CounterpartyAccount = "", "", holder, m.Account
	}
	return supplied
}

// repaidBy is supplyOf for a payout. Its issuer isn't told the holders, so a repayment's ending has one row for all the bonds.
// Those that the issuer held itself are among its movements already, so each of its own holdings has a row that takes it off.
func repaidBy(r *receipt.Receipt, issuer uint64) []Movement {
	in, quantity := &r.Instruction, int64(0)
	if in.Kind == instruction.Repay && r.Outcome == instruction.Settled {
		quantity = -int64(r.Progress.Total.Quantity)
	} else if in.Kind == instruction.Principal && in.To.Member == issuer {
		quantity = int64(r.Moved().Quantity)
	}
	if quantity == 0 {
		return nil
	}
	return []Movement{{Asset: in.ISIN, Quantity: quantity, Height: r.Height, Time: timeAt(r.AsOf()), Kind: in.Kind.String(), Ref: in.Ref,
		Counterparty: issuer, Terms: Terms{Sender: issuer, ISIN: in.ISIN}}}
}
