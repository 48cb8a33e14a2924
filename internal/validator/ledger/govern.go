package ledger

import (
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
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

func (x *execution) setSuspended(subject uint64, suspended bool) instruction.Outcome {
	if x.members.find(subject) == nil {
		return instruction.UnknownMember
	}
	x.ownMembers().find(subject).suspended = suspended
	return instruction.Settled
}

// addKey makes the key in an instruction the next version of a member's key. A suspended member may do this too, since
// a leaked key is a likely reason for the suspension.
func (x *execution) addKey(id uint64, p *prepared) instruction.Outcome {
	holder := x.ownMembers().find(id)
	if len(holder.keys) >= x.ledger.Limits.KeyVersions {
		return instruction.LimitReached
	}
	holder.keys, holder.notice = append(slices.Clip(holder.keys), memberKey{p.Key, p.key, x.height}), nil
	return instruction.Settled
}
