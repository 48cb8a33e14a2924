package ledger

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
)

// A desk may send an instruction any number of times, through any relays, and it must be carried out at most once. So
// the first instruction to be executed under a sender's ref uses that ref, whatever its outcome, and no later one gets
// any. The first one's receipt answers them all. Package refs says how that holds for ever in bounded space.

// forgetRefs is the first thing that a block does.
func (x *execution) forgetRefs() {
	x.refs = x.refs.Next(refs.Block{Height: x.height, Time: x.block.Time, Kept: x.amendments.Epoch.Parameters.RefsKept, Members: len(x.members.list)})
}

// execute gives an instruction its outcome. It gets none, and leaves its ref as it was, if it is malformed, is not
// signed by those who may speak for its sender, was signed well after the block's time, or can't use its ref.
func (x *execution) execute(p *prepared, index int) {
	if p.malformed || x.authorise(&p.Instruction) != nil {
		return
	}
	if p.IsAheadOf(x.block.Time, x.amendments.Epoch.Parameters.ClockTolerance.Duration()) {
		return
	}
	if x.checkRef(p.name(), p.Checked, x.height) != nil {
		return
	}
	x.refs.Use(p.name())
	leaf := Leaf{Body: x.block.Bodies[index], Source: int32(index)}
	x.source = leaf.Source
	switch {
	case x.block.Time > p.Expiry:
		leaf.Outcome = instruction.Expired
	case p.Kind == instruction.Void:
		leaf.Outcome = instruction.Cancelled
	case p.Kind == instruction.Reserve:
		leaf.Outcome = x.reserveRef(p)
	default:
		leaf.Outcome = x.decide(p, leaf.Body)
	}
	if leaf.Outcome != reported {
		x.emit(leaf, p.key)
	}
}

func (p *prepared) name() refs.Name { return refs.Name{Sender: p.Sender(), Ref: p.Ref, Key: p.key} }

// reserveRef settles whether or not the target has been used, since that is only its sender's business.
func (x *execution) reserveRef(p *prepared) instruction.Outcome {
	switch target := refs.NameOf(p.TargetName()); {
	case x.members.find(target.Sender) == nil:
		return instruction.UnknownMember
	case !x.refs.Reserve(p.By, target, p.Until, x.openUnder(target.Key) != nil):
		return instruction.LimitReached
	}
	return instruction.Settled
}

// emit adds a leaf of the instruction that has used a ref to the block.
func (x *execution) emit(leaf Leaf, key RefKey) {
	if leaf.IsFirstOrLast() {
		x.places = append(x.places, Ref{key, x.height, uint32(len(x.leaves))})
	}
	x.leaves = append(x.leaves, leaf)
}

// UsedRef reports whether this is the leaf with which an instruction used its sender's ref: its first.
func (leaf *Leaf) UsedRef() bool { return leaf.Source != Earlier }

// IsFirstOrLast reports whether a leaf is an instruction's first, or its ending. A node indexes only those by their
// refs. Of the steps between, only the newest is of use, and the open instruction says where that is. A holder's
// proceeds from a payout have no instruction of their own.
func (leaf *Leaf) IsFirstOrLast() bool {
	return leaf.UsedRef() || leaf.Outcome.Ended() && !instruction.Kind(leaf.Body[0]).IsProceeds()
}
