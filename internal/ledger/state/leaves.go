package state

import (
	"bytes"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// Leaf is one outcome of a block, with the body of the instruction that had that outcome. It is a leaf of the block's
// Merkle tree of outcomes, and has nothing to do with the validators that are called leaves.
type Leaf struct {
	Body []byte
	// Source is the instruction's index in the block, or Earlier.
	Source  int32
	Outcome instruction.Outcome
	// Progress is what the leaf says of its trade beyond the outcome. It is nil if there is nothing to say.
	Progress *instruction.Progress
}

// Said returns the leaf's Progress, or the zero value if that is nil.
func (l *Leaf) Said() instruction.Progress {
	if l.Progress == nil {
		return instruction.Progress{}
	}
	return *l.Progress
}

// Earlier is the Source of a leaf whose instruction has had a leaf before, in this block or an earlier one.
const Earlier = -1

// UsedRef reports whether this is the leaf with which an instruction used its sender's ref: its first.
func (leaf *Leaf) UsedRef() bool { return leaf.Source != Earlier }

// IsFirstOrLast reports whether a leaf is an instruction's first, or its ending. A node indexes only those by their
// refs. Of the steps between, only the newest is of use, and the open instruction says where that is. A holder's
// proceeds from a payout have no instruction of their own.
func (leaf *Leaf) IsFirstOrLast() bool {
	return leaf.UsedRef() || leaf.Outcome.Ended() && !instruction.Kind(leaf.Body[0]).IsProceeds()
}

// Ref says where a leaf is, and under which ref.
type Ref struct {
	Key    instruction.RefKey
	Height uint64
	Leaf   uint32 // its index in the block
}

// Emit adds a leaf of the instruction that has used a ref to the block.
func (u *Update) Emit(leaf Leaf, key instruction.RefKey) {
	if leaf.IsFirstOrLast() {
		u.Places = append(u.Places, Ref{key, u.Height, uint32(len(u.Leaves))})
	}
	u.Leaves = append(u.Leaves, leaf)
}

// Reported is what an instruction's handler returns when it has written the instruction's leaf itself.
const Reported instruction.Outcome = 0

// An OpenInstruction is an instruction that has had a step and no ending.
type OpenInstruction struct {
	Body []byte
	// Newest is the instruction's newest leaf. Its height is zero until the instruction has had a leaf.
	Newest Ref
	Sender uint32
	// User is its SendingUser.
	User uint32
}

func NewOpenInstruction(in *instruction.Instruction, body []byte, sender uint32) OpenInstruction {
	return OpenInstruction{bytes.Clone(body), NameOf(in), sender, uint32(in.SendingUser())}
}

// NameOf returns an instruction's Ref, without the height and index of an outcome.
func NameOf(in *instruction.Instruction) Ref { return Ref{Key: in.RefKey()} }

// EmitFor writes an open instruction's next leaf. An instruction's first leaf is always written while that instruction
// is being executed, so u.source is its index in the block.
func (u *Update) EmitFor(open *OpenInstruction, outcome instruction.Outcome, progress *instruction.Progress) {
	u.Charge(LeafWork)
	u.ChargeNew(ServingWork)
	source := int32(Earlier)
	if open.Newest.Height == 0 {
		source = u.Source
	}
	if source != Earlier || outcome.Ended() { // This is IsFirstOrLast, without a look at the body: it can't be proceeds.
		u.Places = append(doubled(u.Places), Ref{})
		place := &u.Places[len(u.Places)-1]
		place.Key, place.Height, place.Leaf = open.Newest.Key, u.Height, uint32(len(u.Leaves))
	}
	open.Newest.Height, open.Newest.Leaf = u.Height, uint32(len(u.Leaves))
	u.Leaves = append(doubled(u.Leaves), Leaf{})
	leaf := &u.Leaves[len(u.Leaves)-1]
	leaf.Body, leaf.Source, leaf.Outcome, leaf.Progress = open.Body, source, outcome, progress
}

// Expect readies the block's lists for the clock to settle as many of so many trades as its budget allows. A night's lists would
// otherwise be copied several times, into memory that is fresh and so dear.
func (u *Update) Expect(trades int) {
	const enough, writes = 4096, 3
	if trades = min(trades, u.Budget.Left()/leastSettleWork); trades >= enough && cap(u.Leaves) < len(u.Leaves)+trades/2 {
		u.Leaves, u.Places = slices.Grow(u.Leaves, trades+enough), slices.Grow(u.Places, trades+enough)
		u.undo.changes = slices.Grow(u.undo.changes, writes*trades)
	}
}

// Said returns a progress as a leaf takes it, with the clock's time if the clock is at work.
func (u *Update) Said(progress instruction.Progress) *instruction.Progress {
	if u.OnClock || u.Belated {
		progress.Clock = u.Now
	}
	if progress == (instruction.Progress{}) {
		return nil
	}
	if len(u.said) == cap(u.said) {
		u.said = make([]instruction.Progress, 0, min(2*cap(u.said)+4, 128))
	}
	u.said = append(u.said, progress)
	return &u.said[len(u.said)-1]
}

// An OpenTrade is an open instruction, and how its trade stands.
type OpenTrade struct {
	Body []byte
	// Step is why the trade is open: Unmatched, AwaitingDate, OnHold, AwaitingSecurities or AwaitingCash. A payout may
	// be Paying.
	Step     instruction.Outcome
	Progress instruction.Progress
	// Lapse is the last block time at which the trade is open. It may change if an unmatched trade is matched.
	Lapse int64
	// SellersBody is the other side of a buyer's instruction that was matched with another amount, while that is to settle.
	SellersBody []byte
	// Cash has the accounts in which the From and the To account pay and are paid, if they are the listed member's.
	Cash [2]CashAccount
	// FromCash and ToCash name those, in a page of a listing from protocol version 4 on.
	FromCash, ToCash string
	// For a forecast: NoClaims says that it raises no market claims, and MayNotSettle that the other side, or
	// something outside the ledger, has yet to come. WaitsForObstacles says that a freeze doesn't end it.
	NoClaims, MayNotSettle, WaitsForObstacles bool
	FirstDue                                  instruction.Date
}

// An Origin is the state from which a chain continues another, while its open instructions are being added.
type Origin struct {
	*Version
	Books []*Book
}

// OpenInstruction puts an instruction's newest outcome at the chain's origin, where no block has it.
func (o Origin) OpenInstruction(in *instruction.Instruction) OpenInstruction {
	sender, _ := o.Members.Index(in.Sender())
	open := NewOpenInstruction(in, in.AppendBody(nil), sender)
	open.Newest.Height = o.Height
	return open
}

func (o Origin) Party(account instruction.Account) Party {
	member, _ := o.Members.Index(account.Member)
	number, _ := o.Books[member].Accounts.Find(account.ID)
	return Party{member, number}
}
