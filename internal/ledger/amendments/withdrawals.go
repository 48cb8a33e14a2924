package amendments

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// An approval signs the amendment, and not the instruction that carries it, so any member can carry it again under
// another ref and expiry. Its own end must therefore go by the serial, which it does sign.

// NoteVoid withdraws a member's approvals up to a serial, if its own key has voided the ref of that serial's draft.
// Amendments that have been accepted stay as they are.
func (b *Block) NoteVoid(in *instruction.Instruction) {
	serial, isDraft := epoch.SerialOfDraft(in.Ref)
	if !isDraft || !b.Pending.Epoch.GuardsAmendments() || in.Signatures[0].KeyVersion >= instruction.FirstUser || int64(serial) > b.Time+SerialReach.Milliseconds() {
		return
	}
	own := b.own()
	own.withdrawn[in.By] = max(own.withdrawn[in.By], lapseOf(serial))
}

// ForgetWithdrawals is for a member that has a new key. The old key's approvals count no more, and a thief of it may have
// withdrawn those of the week to come.
func (b *Block) ForgetWithdrawals(member uint64) {
	if _, has := b.Pending.withdrawn[member]; has {
		delete(b.own().withdrawn, member)
	}
}

// lapseOf returns the first time at which the approvals of a serial no longer count.
func lapseOf(serial uint64) int64 { return int64(serial) + epoch.ApprovalLife.Milliseconds() + 1 }
