package ledger

import (
	"cmp"
	"iter"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// OpenTerms implements users.Rest.
func (r *registry) OpenTerms(key RefKey) []byte {
	if open := cmp.Or(r.payouts.OpenUnder(key), r.register.OpenUnder(key)); open != nil {
		return open.Body
	}
	return nil
}

// HasLimits implements trades.Rest.
func (r *registry) HasLimits(member, version uint64) bool { return r.users.HasLimits(member, version) }

// CarryOut implements users.Rest.
func (x *execution) CarryOut(body []byte) {
	approved, approval := make([]state.Prepared, 1), x.Source
	state.Prepare(approved, [][]byte{body}, true)
	x.Source = Earlier
	if outcome := x.decide(&approved[0], body, true); outcome != state.Reported {
		x.Emit(Leaf{Body: body, Source: Earlier, Outcome: outcome}, approved[0].OwnKey)
		x.trading.NoteEnding(approved[0].OwnKey, false)
	}
	x.Source = approval
}

// StopSignedWith implements users.Rest.
func (x *execution) StopSignedWith(member, version uint64) {
	x.paying.CancelSignedWith(member, version)
	x.trading.DisownSignedWith(member, version)
	if version < instruction.FirstUser {
		x.amending.RetractOutdatedLists()
		x.amending.Disown(member)
	}
}

// View returns what a key may read at a time, or why it may read nothing.
func (m *Membership) View(member, version uint64, now int64) (View, error) {
	if err := m.members.CheckKey(member, version); err != nil {
		return View{}, err
	}
	return m.users.View(member, version, max(now, m.time), m.openTerms)
}

// Users yields all the users that a member has ever had. They must not be changed.
func (m *Membership) Users(member uint64) iter.Seq[*User] { return m.users.Of(member) }

// Policy returns what a member asks of its keys.
func (m *Membership) Policy(member uint64) instruction.Policy { return m.users.Policy(member) }

// Approvers returns the versions of all of a member's keys that may ever have given an approval.
func (m *Membership) Approvers(member uint64) (versions []uint64) {
	for version := range m.members.Find(member).Keys {
		versions = append(versions, uint64(version))
	}
	for user := range m.users.Of(member) {
		if user.HasApproved {
			versions = append(versions, user.Key.UserNumber())
		}
	}
	return versions
}
