package naive

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// A Waiter is an instruction that has awaited approval since a height.
type Waiter struct {
	instruction.Instruction
	Height uint64
	// lacking are the signers that could not act alone.
	lacking, approvers, tried []keyName
}

func (n *Ledger) waiters(is func(instruction.Instruction) bool) []Waiter {
	return slices.DeleteFunc(slices.Clone(n.Waiting), func(w Waiter) bool { return !is(w.Instruction) })
}

func (n *Ledger) await(in instruction.Instruction, lacking []keyName) {
	bySender := n.waiters(func(other instruction.Instruction) bool { return other.Sender() == in.Sender() })
	byKey := n.waiters(func(other instruction.Instruction) bool { return signersOf(other)[0] == signersOf(in)[0] })
	if len(bySender) >= 4096 && len(byKey) >= 4 {
		n.addLeaf(in, instruction.TooManyOpen)
		n.giveNotice(in, false)
		return
	}
	n.Waiting = append(n.Waiting, Waiter{Instruction: in, Height: n.refs.height, lacking: lacking})
	n.addLeaf(in, instruction.AwaitingApproval)
}

// waitingTarget returns nil unless an instruction's target awaits approval, and is not past its expiry.
func (n *Ledger) waitingTarget(in instruction.Instruction) *Waiter {
	for i, w := range n.Waiting {
		if nameOf(w.Instruction) == targetOf(in) && n.now <= w.Expiry {
			return &n.Waiting[i]
		}
	}
	return nil
}

// approvalHash returns how an approval's ref must end.
func approvalHash(approval instruction.Instruction) string {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(approval.TermsHash[:], approval.Signatures[0].KeyVersion))
	return base64.URLEncoding.EncodeToString(sum[:])[:21]
}

func (n *Ledger) approve(in instruction.Instruction) instruction.Outcome {
	w, approver := n.waitingTarget(in), signersOf(in)[0]
	if w == nil {
		return instruction.NotOpen
	}
	switch colleague := slices.IndexFunc(w.lacking, func(k keyName) bool { return k.member == in.By }); {
	case colleague < 0, in.Ref != fmt.Sprintf("~%d.!%s", w.Height, approvalHash(in)), !n.hasAccounts(approver, w.Instruction):
		return instruction.NotOpen
	case in.TermsHash != sha256.Sum256(w.AppendTerms(nil)):
		return instruction.TermsDiffer
	case !n.couldApprove(approver, w.lacking[colleague], w.Instruction):
		return instruction.NotPermitted
	}
	if !slices.Contains(w.approvers, approver) {
		w.approvers = append(slices.Clip(w.approvers), approver)
	}
	if target := w.Instruction; n.hasEnough(w) {
		if n.stopWaiting(target); n.authorised(n.takenOver(target)) && n.allHaveAccounts(target) {
			n.carryOut(target, true)
		} else {
			n.addLeaf(target, instruction.NotPermitted)
			n.giveNotice(target, false)
		}
	}
	return instruction.Settled
}

// holderOf returns the key that answers for what one has signed.
func (n *Ledger) holderOf(k keyName) keyName {
	if k.isUser() || !rule.NewKeysKeepWhatAwaitsApproval.HoldsIn(n.protocol) {
		return k
	}
	return n.ownKey(k.member)
}

func (n *Ledger) takenOver(in instruction.Instruction) instruction.Instruction {
	if slices.Contains([]instruction.Kind{instruction.AddUser, instruction.RevokeUser, instruction.SetPolicy, instruction.ReplaceKey, instruction.RevokeKey}, in.Kind) {
		return in
	}
	in.Signatures = slices.Clone(in.Signatures)
	for i, k := range signersOf(in) {
		in.Signatures[i].KeyVersion = n.holderOf(k).version
	}
	return in
}

func (n *Ledger) couldApprove(approver, signer keyName, in instruction.Instruction) bool {
	hasRole := n.roleOf(approver) == instruction.Root || n.roleOf(approver) == instruction.Approver && !n.signsAsRoot(signer)
	return hasRole && approver.member == signer.member && n.holderOf(approver) != n.holderOf(signer) && n.hasAccounts(approver, in)
}

func (n *Ledger) hasEnough(w *Waiter) bool {
	for _, signer := range w.lacking {
		counted := slices.DeleteFunc(slices.Clone(w.approvers), func(k keyName) bool { return !n.couldApprove(k, signer, w.Instruction) })
		if len(counted) == 0 || n.signsAsRoot(signer) && len(counted) < n.rootsNeeded(signer.member)-1 {
			return false
		}
	}
	return true
}

// mayTurnDown reports whether a CANCEL ends an instruction that awaits approval.
func (n *Ledger) mayTurnDown(cancel instruction.Instruction) bool {
	return n.mayEnd(n.waitingTarget(cancel), signersOf(cancel)[0])
}

// waitingUnder returns what awaits approval under its sender's ref, or else the first that has it as a cosigner's.
func (n *Ledger) waitingUnder(ref name) *Waiter {
	at := slices.IndexFunc(n.Waiting, func(w Waiter) bool { return nameOf(w.Instruction) == ref })
	if at < 0 {
		at = slices.IndexFunc(n.Waiting, func(w Waiter) bool { return w.RefOf(ref.member) == ref.ref })
	}
	if at < 0 || n.now > n.Waiting[at].Expiry {
		return nil
	}
	return &n.Waiting[at]
}

func (n *Ledger) mayEnd(w *Waiter, k keyName) bool {
	return w != nil && slices.ContainsFunc(signersOf(w.Instruction), func(signer keyName) bool {
		return n.holderOf(signer) == n.holderOf(k) || !n.signsAsRoot(signer) && n.couldApprove(k, signer, w.Instruction)
	})
}

func (n *Ledger) stopWaiting(in instruction.Instruction) {
	n.Waiting = n.waiters(func(other instruction.Instruction) bool { return nameOf(other) != nameOf(in) })
}

func (n *Ledger) endWaiters(some []Waiter, ending instruction.Outcome) {
	for _, w := range some {
		n.stopWaiting(w.Instruction)
		n.addLeaf(w.Instruction, ending)
		n.giveNotice(w.Instruction, false)
	}
}

func (n *Ledger) cancelWaiters(is func(instruction.Instruction) bool) {
	n.endWaiters(n.waiters(is), instruction.Cancelled)
}

func (n *Ledger) expireWaiters() {
	late := n.waiters(func(in instruction.Instruction) bool { return n.now > in.Expiry })
	slices.SortStableFunc(late, func(a, b Waiter) int { return cmp.Compare(a.Expiry, b.Expiry) })
	n.endWaiters(late[:min(len(late), n.limits.Work)], instruction.Expired)
}

// voucherFor returns the waiter that knows an approval's ref to be new, or nil.
func (n *Ledger) voucherFor(in instruction.Instruction) *Waiter {
	for i, w := range n.Waiting {
		if in.Kind == instruction.Approve && nameOf(w.Instruction) == targetOf(in) && w.IsSignedBy(in.By) && in.TermsHash == sha256.Sum256(w.AppendTerms(nil)) &&
			in.Ref == fmt.Sprintf("~%d.!%s", w.Height, approvalHash(in)) && len(w.tried) < 64 && !slices.Contains(w.tried, signersOf(in)[0]) {
			return &n.Waiting[i]
		}
	}
	return nil
}
