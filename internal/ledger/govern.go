package ledger

import (
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// ownMembers returns this block's own copy of the members, to be changed.
func (x *execution) ownMembers() *members {
	if x.members == x.parent.members {
		x.members = x.members.clone()
	}
	return x.members
}

func (x *execution) admit(p *prepared) instruction.Outcome {
	switch {
	case x.members.find(p.Subject) != nil, x.members.withBIC(p.BIC) != nil:
		return instruction.AlreadyMember
	case len(x.members.list) >= x.ledger.Limits.Members:
		return instruction.LimitReached
	}
	x.ownMembers().add(member{id: p.Subject, bic: strings.Clone(p.BIC), keys: []memberKey{{p.Key, p.key, x.height}}})
	// If an earlier Admit was undone, its empty book is still there, and serves for this member.
	if len(x.ledger.books) < len(x.members.list) {
		x.ledger.books = append(x.ledger.books, newBook())
	}
	return instruction.Settled
}

// suspend must leave enough operators to undo it, and not only among the present ones: see checkThreshold. So a list of
// operators that names the subject is retracted if it still can be. If it has started, enough of it must be left.
func (x *execution) suspend(subject uint64) instruction.Outcome {
	switch {
	case x.members.find(subject) == nil:
		return instruction.UnknownMember
	case x.amendments.Started && !x.canSpare(x.amendments.Next, subject):
		return instruction.NotPermitted
	}
	if suspended := x.ownMembers().find(subject); !suspended.suspended {
		suspended.suspended, suspended.suspendedAt = true, x.height
	}
	x.amending.RetractListsWith(subject)
	return instruction.Settled
}

// canSpare reports whether an epoch's operators in good standing reach its threshold without a member.
func (x *execution) canSpare(next *epoch.Epoch, subject uint64) bool {
	var others uint32
	for _, operator := range next.Operators {
		if operator.Member != subject && !x.members.find(operator.Member).suspended {
			others++
		}
	}
	return others >= next.Threshold
}

func (x *execution) reinstate(subject uint64) instruction.Outcome {
	if x.members.find(subject) == nil {
		return instruction.UnknownMember
	}
	x.ownMembers().find(subject).suspended = false
	return instruction.Settled
}

// addKey makes the key in an instruction the next version of a member's key. A suspended member may do this too, since
// a leaked key is a likely reason for the suspension. An earlier key is refused, or what a revoked key has signed would
// be good again.
func (x *execution) addKey(id uint64, p *prepared) instruction.Outcome {
	holder := x.ownMembers().find(id)
	switch {
	case len(holder.keys) >= x.ledger.Limits.KeyVersions:
		return instruction.LimitReached
	case slices.ContainsFunc(holder.keys, func(earlier memberKey) bool { return earlier.key == p.Key }):
		return instruction.NotPermitted
	}
	holder.keys, holder.notice = append(slices.Clip(holder.keys), memberKey{p.Key, p.key, x.height}), nil
	x.amending.RetractOutdatedLists()
	return instruction.Settled
}
