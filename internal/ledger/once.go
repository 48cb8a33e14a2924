package ledger

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// A desk may send an instruction any number of times, through any relays, and it must be carried out at most once. So
// the first instruction to be executed under a sender's ref uses that ref, whatever its outcome, and no later one gets
// any. The first one's receipt answers them all. Package refs says how that holds for ever in bounded space.

// forgetRefs is the first thing that a block does.
func (x *execution) forgetRefs() {
	x.refs = x.refs.Next(refs.Block{Height: x.Height, Time: x.block.Time, Kept: x.amendments.Epoch.Parameters.RefsKept, Members: len(x.Members.List)})
}

// execute gives an instruction its outcome. It gets none, and leaves its ref as it was, if it is malformed, is not
// signed by those who may speak for its sender, was signed well after the block's time, can't use all its refs, or awaitsTable.
func (x *execution) execute(p *state.Prepared, index int) {
	if p.Malformed || !p.IsKnownIn(x.Protocol) || x.authorise(&p.Instruction) != nil {
		return
	}
	if p.IsAheadOf(x.block.Time, x.amendments.Epoch.Parameters.ClockTolerance.Duration()) {
		return
	}
	if x.checkRef(p.Name(), x.checkedOf(&p.Instruction), x.Height) != nil {
		return
	}
	if (len(p.Signatures) > 1 || p.Kind.IsPledging()) && x.checkCosigners(&p.Instruction, x.ledger.firstProtocol, x.Protocol, x.block.Time, x.Height) != nil {
		return
	}
	if x.present().awaitsTable(&p.Instruction, x.amending.Pending, &x.ledger.Limits, x.block.Time) {
		return
	}
	x.refs.Use(p.Name())
	x.useCosignerRefs(&p.Instruction)
	if p.Kind == instruction.Approve {
		x.vetting.NoteUse(&p.Instruction)
	}
	leaf := Leaf{Body: x.block.Bodies[index], Source: int32(index)}
	x.Source = leaf.Source
	switch {
	case p.Kind.IsOperation() && rule.AnOperationIsDoneOnce.HoldsIn(x.Protocol) && !x.refs.NoteOperation(p.Instruction):
		leaf.Outcome = instruction.Repeated
	case p.Kind == instruction.Void:
		leaf.Outcome = x.void(p)
	case x.block.Time > p.Expiry:
		leaf.Outcome = instruction.Expired
	case len(p.Signatures) > 1 && !x.takeJointSignatures(p):
		leaf.Outcome = instruction.Cancelled
	case p.Kind == instruction.Reserve:
		leaf.Outcome = x.reserveRef(p)
	default:
		var stopped bool
		if leaf.Outcome, stopped = x.vetting.Admit(p, leaf.Body); !stopped {
			leaf.Outcome = x.decide(p, leaf.Body, false)
		}
	}
	if leaf.Outcome != state.Reported {
		x.Emit(leaf, p.OwnKey)
		x.trading.NoteEnding(p.OwnKey, false)
	}
}

func (x *execution) useCosignerRefs(in *instruction.Instruction) {
	for i := 1; i < len(in.Signatures); i++ {
		if s := &in.Signatures[i]; s.Ref != "" {
			x.refs.Use(refs.NameOf(s.Member, s.Ref))
		}
	}
}

// void stops its member's joint signatures even if it has expired, since no other Void can have its ref.
func (x *execution) void(p *state.Prepared) instruction.Outcome {
	coversJoint := rule.AVoidCoversJointSignatures.HoldsIn(x.Protocol)
	if coversJoint {
		x.refs.NoteVoid(p.Name())
	}
	if x.block.Time > p.Expiry {
		return instruction.Expired
	}
	x.amending.NoteVoid(&p.Instruction)
	if _, isDraft := epoch.SerialOfDraft(p.Ref); coversJoint && !isDraft && x.refs.MayBeJoint(p.Name()) {
		return instruction.NotPermitted
	}
	return instruction.Cancelled
}

// standInForVoid is for a Reserve: see instruction.UntilStopsJoint.
func (x *execution) standInForVoid(p *state.Prepared, target refs.Name) instruction.Outcome {
	// What awaits approval is voided only by a key that may cancel it, whatever its prefix. An approver may ask again once it has.
	awaits, may := x.vetting.AwaitsUnder(p)
	if !may && !(awaits && p.Until == instruction.UntilStopsJoint) {
		may = x.users.MayUse(&p.Instruction, target.Ref, x.block.Time) || x.users.IsApprover(&p.Instruction, x.block.Time) && x.refs.RemembersVoid(target)
	}
	if !may {
		return instruction.NotOpen
	}
	if p.Until == instruction.UntilStopsJoint {
		x.refs.NoteVoid(target)
	}
	if x.refs.MayBeJoint(target) {
		return instruction.NotPermitted
	}
	return instruction.Settled
}

// takeJointSignatures notes the sender's ref for each cosigner that has none of its own, unless one of them has voided it.
func (x *execution) takeJointSignatures(p *state.Prepared) bool {
	if !rule.AVoidCoversJointSignatures.HoldsIn(x.Protocol) {
		return true
	}
	tolerance := x.amendments.Epoch.Parameters.ClockTolerance.Duration().Milliseconds()
	for i := 1; i < len(p.Signatures); i++ {
		if p.IsJoint(i) && x.refs.IsVoided(p.JointName(i), p.Signatures[i].SignedAt-tolerance) {
			return false
		}
	}
	for i := 1; i < len(p.Signatures); i++ {
		if p.IsJoint(i) {
			x.refs.NoteJoint(p.JointName(i))
		}
	}
	return true
}

// reserveRef settles whether or not the target has been used, since that is only its sender's business.
func (x *execution) reserveRef(p *state.Prepared) instruction.Outcome {
	switch target := refs.NameOf(p.TargetName()); {
	case p.Until <= instruction.UntilAsksJoint && target.Sender == p.By && rule.AVoidCoversJointSignatures.HoldsIn(x.Protocol):
		return x.standInForVoid(p, target)
	case x.Members.Find(target.Sender) == nil:
		return instruction.UnknownMember
	case !x.refs.Reserve(p.By, target, p.Until, x.openUnder(target.Key) != nil):
		return instruction.LimitReached
	}
	return instruction.Settled
}
