package users

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// A member may have sent maxWaiting instructions that await approval. Each of its keys may have sent sureWaiting even
// beyond that, so that one user can't keep its colleagues from asking, or the roots from acting.
const maxWaiting, sureWaiting = 4096, 4

func (x *Run) await(p *state.Prepared, body []byte, lacking []consent) instruction.Outcome {
	r, sender := x.register, p.Signatures[0]
	if r.sent.Get([2]uint64{sender.Member, allKeys}) >= maxWaiting && r.sent.Get([2]uint64{sender.Member, sender.KeyVersion}) >= sureWaiting {
		return instruction.TooManyOpen
	}
	index, _ := x.Members.Index(sender.Member)
	r.numbered++
	w := &waiter{OpenInstruction: state.NewOpenInstruction(&p.Instruction, body, index), number: r.numbered, lacking: lacking}
	w.terms = parsed(w.Body)
	x.EmitFor(&w.OpenInstruction, instruction.AwaitingApproval, nil)
	r.add(w)
	return state.Reported
}

func (x *Run) targetOf(p *state.Prepared) *waiter {
	if w := x.register.byRef.Get(wordsOf(instruction.KeyOfRef(p.TargetName()))); w != nil && x.Time <= w.terms.Expiry {
		return w
	}
	return nil
}

// Approve is Approve. If no other approval is lacking, it also carries out the target.
func (x *Run) Approve(p *state.Prepared) instruction.Outcome {
	w, approver := x.targetOf(p), p.Signatures[0].KeyVersion
	if w == nil || p.Ref != instruction.ApprovalRef(p.TermsHash, w.Newest.Height, approver) {
		return instruction.NotOpen
	}
	at := slices.IndexFunc(w.lacking, func(c consent) bool { return c.member == p.By })
	switch {
	case at < 0 || !x.hasAccountsOf(w, p.By, approver):
		return instruction.NotOpen
	case p.TermsHash != w.terms.HashTerms():
		return instruction.TermsDiffer
	case !x.mayApprove(w, p.By, w.lacking[at].signer, approver):
		return instruction.NotPermitted
	}
	if user := x.register.Find(p.By, approver); user != nil {
		x.own(p.By, user).HasApproved = true
	}
	w = new(*w)
	w.lacking = slices.Clone(w.lacking)
	if given := &w.lacking[at].approvers; !slices.Contains(*given, approver) { // It could repeat itself by a false Checked.
		*given = append(slices.Clip(*given), approver)
	}
	if x.register.file(w); !slices.ContainsFunc(w.lacking, func(c consent) bool { return !x.isGiven(w, c) }) {
		x.release(w)
	}
	return instruction.Settled
}

// hasAccountsOf reports whether a key still counts, and may use the accounts for which its member has signed.
func (x *Run) hasAccountsOf(w *waiter, member, version uint64) bool {
	rights := x.rights(member, version)
	return rights != nil && x.hasAccountsFor(x.termsAtStake(w.terms), member, rights)
}

// mayApprove reports whether one key of a member may now approve what another has signed. Only a root approves for a root.
func (x *Run) mayApprove(w *waiter, member, signer, approver uint64) bool {
	least := instruction.Approver
	if x.signedAsRoot(member, signer) {
		least = instruction.Root
	}
	return !x.isSameKey(approver, signer) && x.hasAccountsOf(w, member, approver) && x.rights(member, approver).Role >= least
}

// isSameKey takes all versions of a member's own key for one, so that nobody approves with a new key what it signed with the old.
func (x *Run) isSameKey(a, b uint64) bool {
	return a == b || max(a, b) < instruction.FirstUser && rule.NewKeysKeepWhatAwaitsApproval.HoldsIn(x.Protocol)
}

func (x *Run) signedAsRoot(member, version uint64) bool {
	return version < instruction.FirstUser || x.register.Find(member, version).Role == instruction.Root
}

// isGiven counts only the approvals of keys that could still give them.
func (x *Run) isGiven(w *waiter, c consent) bool {
	needed := 1
	if x.signedAsRoot(c.member, c.signer) {
		needed = max(int(x.register.Policy(c.member).Roots)-1, 1)
	}
	for _, approver := range c.approvers {
		if x.mayApprove(w, c.member, c.signer, approver) {
			needed--
		}
	}
	return needed <= 0
}

// release carries out an approved instruction, if its signers could still sign it.
func (x *Run) release(w *waiter) {
	hasLostAccounts := func(s instruction.Signature) bool { return !x.hasAccountsOf(w, s.Member, s.KeyVersion) }
	if terms := x.withPresentKeys(w.terms); x.Members.Authorise(terms) != nil || x.register.Authorise(terms, x.Time) != nil || slices.ContainsFunc(terms.Signatures, hasLostAccounts) {
		x.end(w, instruction.NotPermitted)
		return
	}
	x.register.remove(w)
	x.rest.CarryOut(w.Body)
}

// withPresentKeys returns an instruction as if members' present keys had signed in place of their earlier ones. What a revoked key has
// signed was cancelled then. An earlier key still has no say in who may act.
func (x *Run) withPresentKeys(in *instruction.Instruction) *instruction.Instruction {
	if !rule.NewKeysKeepWhatAwaitsApproval.HoldsIn(x.Protocol) || in.Kind == instruction.RevokeUser || x.changesWhoMayAct(in) {
		return in
	}
	in = new(*in)
	in.Signatures = slices.Clone(in.Signatures)
	for i, s := range in.Signatures {
		if s.KeyVersion < instruction.FirstUser {
			in.Signatures[i].KeyVersion = x.ownVersion(s.Member)
		}
	}
	return in
}

func (x *Run) end(w *waiter, ending instruction.Outcome) {
	x.register.remove(w)
	x.EmitFor(new(w.OpenInstruction), ending, nil)
	x.CreditWatcher.NoteEnding(w.Newest.Key, false)
}

// Cancel cancels the target if that awaits approval and the key may, and reports whether it did.
func (x *Run) Cancel(p *state.Prepared) bool {
	if x.register.byRef.Len() == 0 {
		return false
	}
	w := x.targetOf(p)
	may := w != nil && x.mayCancel(w, p)
	if may {
		x.end(w, instruction.Cancelled)
	}
	return may
}

// AwaitsUnder reports whether what the sender has signed under the target, which is its own ref, awaits approval, and whether the key may cancel that.
func (x *Run) AwaitsUnder(p *state.Prepared) (awaits, mayCancel bool) {
	w := x.register.usingRef(instruction.KeyOfRef(p.TargetName()))
	awaits = w != nil && x.Time <= w.terms.Expiry
	return awaits, awaits && x.mayCancel(w, p)
}

// mayCancel reports whether a request's key has signed a waiter, or could approve it for one that has.
// What a root has signed, no other key may cancel, or a stolen root could put off its own revoking.
func (x *Run) mayCancel(w *waiter, p *state.Prepared) bool {
	version := p.Signatures[0].KeyVersion
	return slices.ContainsFunc(w.terms.Signatures, func(s instruction.Signature) bool {
		return s.Member == p.By && (x.isSameKey(s.KeyVersion, version) || !x.signedAsRoot(p.By, s.KeyVersion) && x.mayApprove(w, p.By, s.KeyVersion, version))
	})
}

// cancelSigned cancels what a member has signed with the keys from one version to another.
func (x *Run) cancelSigned(member, first, last uint64) {
	for {
		key, found := x.register.byKey.Seek([3]uint64{member, first})
		if !found || key[0] != member || key[1] > last {
			return
		}
		x.end(x.register.byKey.Get(key), instruction.Cancelled)
	}
}

// CloseOut ends what a member has signed and would move its assets, oldest first. It may still unlock, and see to its keys.
func (x *Run) CloseOut(member uint64) {
	var agreed []*waiter
	for key, w := range x.register.byMember.From([2]uint64{member}) {
		if key[0] != member {
			break
		}
		if kind := w.terms.Kind; kind.IsTrade() || kind.IsWithdrawing() || kind == instruction.Redeem || kind == instruction.Withdraw {
			agreed = append(agreed, w)
		}
	}
	for _, w := range agreed {
		x.end(w, instruction.ClosedOut)
	}
}

// EndExpired ends the next few instructions that nobody has approved by their expiry.
func (x *Run) EndExpired() {
	for range x.Limits.Work {
		_, w, found := x.register.byExpiry.First()
		if !found || x.Time <= w.terms.Expiry {
			return
		}
		x.end(w, instruction.Expired)
	}
}

// CancelReleases follows a member's Hold of the trade that has these refs. An earlier Release must not lift that hold by
// being approved after it.
func (x *Run) CancelReleases(member uint64, trade iter.Seq[instruction.RefKey]) {
	if x.register.releases.Len() == 0 {
		return
	}
	var overtaken []*waiter
	for ref := range trade {
		target := wordsOf(ref)
		overtaken = append(overtaken, x.releasesUnder(member, target[0], target[1])...)
	}
	x.cancelInOrder(overtaken)
}

// releasesUnder returns the waiting releases whose keys begin with some words.
func (x *Run) releasesUnder(start ...uint64) (found []*waiter) {
	var first [4]uint64
	copy(first[:], start)
	for key, w := range x.register.releases.From(first) {
		if !slices.Equal(key[:len(start)], start) {
			break
		}
		found = append(found, w)
	}
	return found
}

func (x *Run) cancelInOrder(waiters []*waiter) {
	slices.SortFunc(waiters, func(a, b *waiter) int { return cmp.Compare(a.number, b.number) })
	for _, w := range waiters {
		x.end(w, instruction.Cancelled)
	}
}
