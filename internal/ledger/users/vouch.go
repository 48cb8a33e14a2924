package users

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// An approval may be signed offline and arrive hours later, when the ledger has forgotten its sender's refs of that
// time. It would then have to be signed again with a higher Checked, which is just as stale when it arrives. So a waiter
// remembers which keys have used their refs for approving it, and vouches that the others' are new.

// maxTried is how many keys a waiter remembers. After that it vouches for none.
const maxTried = 64

// untried returns the waiter that an Approve names, if that knows the approval's ref to be unused.
func (q *queue) untried(in *instruction.Instruction) *waiter {
	w, version := q.byRef.Get(wordsOf(instruction.KeyOfRef(in.TargetName()))), in.Signatures[0].KeyVersion
	if w == nil || len(w.tried) == maxTried || slices.Contains(w.tried, [2]uint64{in.By, version}) ||
		in.Ref != instruction.ApprovalRef(w.terms.HashTerms(), w.Newest.Height, version) || !w.terms.IsSignedBy(in.By) {
		return nil
	}
	return w
}

// VouchesFor reports whether an instruction is an approval whose ref is known to be new, whatever its Checked.
func (q *queue) VouchesFor(in *instruction.Instruction) bool {
	return in.Kind == instruction.Approve && q.untried(in) != nil
}

// NoteUse must be called for each approval that uses its ref.
func (x *Run) NoteUse(in *instruction.Instruction) {
	if w := x.register.untried(in); w != nil {
		w = new(*w)
		w.tried = append(slices.Clip(w.tried), [2]uint64{in.By, in.Signatures[0].KeyVersion})
		x.register.file(w)
	}
}
