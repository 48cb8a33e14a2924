package users

import (
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A View is what one key may read of its member's affairs. The zero value shows nothing.
type View struct {
	member, version uint64
	rights          *instruction.Rights
	openTerms       func(instruction.RefKey) []byte
}

// View is like Rights. openTerms is as in Rest.
func (r *Register) View(member, version uint64, now int64, openTerms func(instruction.RefKey) []byte) (View, error) {
	rights, err := r.Rights(member, version, now)
	return View{member, version, rights, openTerms}, err
}

// Of returns a supervisor's view, which shows all, turned on another member.
func (v View) Of(member uint64) View {
	v.member = member
	return v
}

// ShowsAll reports whether the key may read all that its member may.
func (v View) ShowsAll() bool { return v.rights != nil && v.rights.HasAllAccounts() }

// ShowsAccount reports whether the key may read an account's positions.
func (v View) ShowsAccount(account instruction.Account) bool {
	return v.rights != nil && account.Member == v.member && v.rights.HasAccount(account.ID)
}

// Shows reports whether the key may read the outcomes of an instruction that concerns its member.
func (v View) Shows(in *instruction.Instruction) bool {
	return v.ShowsAccountOf(in) || v.rights != nil && (in.IsSignedWith(v.member, v.version) || v.showsTargetOf(in) || v.showsVoid(in))
}

// ShowsOutcome is Shows for one outcome, which may have moved cash in an account that its instruction doesn't name.
func (v View) ShowsOutcome(in *instruction.Instruction, p instruction.Progress) bool {
	return v.Shows(in) || p.FromCash != "" && v.ShowsAccount(instruction.Account{Member: in.From.Member, ID: p.FromCash}) ||
		p.ToCash != "" && v.ShowsAccount(instruction.Account{Member: in.To.Member, ID: p.ToCash})
}

// showsVoid lets a user learn that a ref which it could have used is void.
func (v View) showsVoid(in *instruction.Instruction) bool {
	return in.Kind == instruction.Void && in.By == v.member && v.rights.Role > instruction.Reader && strings.HasPrefix(in.Ref, v.rights.Prefix)
}

// showsTargetOf lets a user see a Release, or its member's Cancel of a repo, since it may have to approve that.
func (v View) showsTargetOf(in *instruction.Instruction) bool {
	if in.Kind != instruction.Release && (in.Kind != instruction.Cancel || in.By != v.member) {
		return false
	}
	body := v.openTerms(instruction.KeyOfRef(in.TargetName()))
	if body == nil {
		return false
	}
	trade := parsed(body)
	return v.ShowsAccountOf(trade) && (in.Kind == instruction.Release || trade.Schedule.Repo.Due != 0)
}

// ShowsAccountOf is Shows for a copy that has not been executed, which the key may have signed only as a guess.
func (v View) ShowsAccountOf(in *instruction.Instruction) bool {
	return v.ShowsAll() || in.Kind.HasFrom() && v.ShowsAccount(in.From) || in.Kind.HasTo() && v.ShowsAccount(in.To)
}

// ShowsBody is Shows for an instruction's body.
func (v View) ShowsBody(body []byte) bool {
	if v.ShowsAll() {
		return true
	}
	var in instruction.Instruction
	return in.ParseBody(body) == nil && v.Shows(&in)
}

// ShowsUser reports whether the key may read a colleague's rights.
func (v View) ShowsUser(number uint64) bool {
	return v.ShowsAll() || v.rights != nil && number == v.version
}
