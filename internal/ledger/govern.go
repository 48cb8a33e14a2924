package ledger

import (
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

func (x *execution) admit(p *state.Prepared) instruction.Outcome {
	switch {
	case x.Members.Find(p.Subject) != nil, x.Members.WithBIC(p.BIC) != nil:
		return instruction.AlreadyMember
	case len(x.Members.List) >= x.ledger.Limits.Members:
		return instruction.LimitReached
	}
	x.OwnMembers().Add(state.MemberRecord{ID: p.Subject, BIC: strings.Clone(p.BIC), Name: strings.Clone(p.SubjectName),
		Keys: []state.MemberKey{{Key: p.Key, Origin: p.OwnKey, Height: x.Height}}})
	// If an earlier Admit was undone, its empty book is still there, and serves for this member.
	if len(x.ledger.store.Books) < len(x.Members.List) {
		x.ledger.store.Books = append(x.ledger.store.Books, state.NewBook())
	}
	return instruction.Settled
}

// suspend must leave enough operators to undo it, and not only among the present ones: see checkThreshold. So a list of
// operators that names the subject is retracted if it still can be. If it has started, enough of it must be left.
func (x *execution) suspend(subject uint64) instruction.Outcome {
	switch {
	case x.Members.Find(subject) == nil:
		return instruction.UnknownMember
	case x.amendments.Started && !x.canSpare(x.amendments.Next, subject):
		return instruction.NotPermitted
	}
	x.SetSuspended(subject, true)
	x.amending.RetractListsWith(subject)
	return instruction.Settled
}

// revokeUser must leave enough operators too, since only they can replace a member's own key once it is revoked.
func (x *execution) revokeUser(member, version uint64) instruction.Outcome {
	needs := func(e *epoch.Epoch) bool {
		_, sits := e.Operator(member)
		return sits && !x.canSpare(x.withPresentKeys(e), member)
	}
	if own, counts := x.ownKey(member); version == own && counts && (needs(x.amendments.Epoch) || x.amendments.Started && needs(x.amendments.Next)) {
		return instruction.NotPermitted
	}
	outcome := x.vetting.Revoke(member, version)
	if version < instruction.FirstUser && outcome == instruction.Settled && x.amendments.Epoch.GuardsAmendments() {
		x.amending.RetractListsUnless(func(list *epoch.Epoch) bool { return !needs(list) })
	}
	return outcome
}

// withPresentKeys leaves out the operators that an epoch lists with an earlier key. That may be lost, so they may be able
// to approve no amendment.
func (x *execution) withPresentKeys(e *epoch.Epoch) *epoch.Epoch {
	isEarlier := func(o epoch.Operator) bool { return x.Protocol >= 3 && !x.Members.IsPresentKey(o.Member, o.Key) }
	return &epoch.Epoch{Operators: slices.DeleteFunc(slices.Clone(e.Operators), isEarlier), Threshold: e.Threshold}
}

// ownKey returns the version of a member's own key, and whether that has not been revoked.
func (x *execution) ownKey(member uint64) (version uint64, counts bool) {
	version = uint64(len(x.Members.Find(member).Keys) - 1)
	return version, x.users.RevokedAt(member, version) == 0
}

// canSpare reports whether an epoch's operators in good standing reach its threshold without a member.
func (x *execution) canSpare(next *epoch.Epoch, subject uint64) bool {
	var others uint32
	for _, operator := range next.Operators {
		if _, counts := x.ownKey(operator.Member); counts && operator.Member != subject && !x.Members.Find(operator.Member).Suspended {
			others++
		}
	}
	return others >= next.Threshold
}

func (x *execution) reinstate(subject uint64) instruction.Outcome {
	switch member, known := x.Members.Index(subject); {
	case !known:
		return instruction.UnknownMember
	case x.AwaitsCloseOut(member) && !rule.CloseOutIsAReview.HoldsIn(x.Protocol): // That would end its later trades too.
		return instruction.NotPermitted
	}
	x.SetSuspended(subject, false)
	x.OwnMembers().EndMandates(subject)
	return instruction.Settled
}

// addKey makes the key in an instruction the next version of a member's key. A suspended member may do this too, since
// a leaked key is a likely reason for the suspension. An earlier key is refused, or what a revoked key has signed would
// be good again.
func (x *execution) addKey(id uint64, p *state.Prepared) instruction.Outcome {
	holder := x.OwnMembers().Find(id)
	if outcome := x.present().checkNextKey(id, p.Key, &x.ledger.Limits); outcome != instruction.Settled {
		return outcome
	}
	holder.Keys, holder.Notice = append(slices.Clip(holder.Keys), state.MemberKey{Key: p.Key, Origin: p.OwnKey, Height: x.Height}), nil
	x.amending.ForgetWithdrawals(id)
	x.amending.RetractOutdatedLists()
	return instruction.Settled
}

// checkNextKey returns the outcome that addKey would have.
func (p presentMembers) checkNextKey(id uint64, key instruction.Key, limits *Limits) instruction.Outcome {
	switch keys := (*p.at).Find(id).Keys; {
	case len(keys) >= limits.KeyVersions:
		return instruction.LimitReached
	case slices.ContainsFunc(keys, func(earlier state.MemberKey) bool { return earlier.Key == key }), p.users.HasKey(id, key):
		return instruction.NotPermitted
	}
	return instruction.Settled
}
