package iso20022

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// Reject returns the reply to a message, or to one request in it, that did not reach the ledger. Anything that has no
// kind of reply of its own, such as a file that is not XML, gets a status advice for NONREF.
func (m *Message) Reject(request int, faults Faults) Reply {
	if m.Kind == CancellationRequest || m.Kind == ModificationRequest {
		faults = slices.Clone(faults)
		for i := range faults {
			// The advices that answer requests allow fewer reason codes than the advice for an instruction does.
			if faults[i].Code == "SETS" && m.Kind == ModificationRequest {
				faults[i].Code = "INVM"
			} else if !slices.Contains([]string{"SAFE", "LATE", "NRGN", "REFE", "INVM"}, faults[i].Code) {
				faults[i].Code = "OTHR"
			}
		}
		return m.adviseRequest(request, reasons("Rjctd", faults...))
	}
	ref := referenceOrNone(m.body.textAt("TxId"))
	if m.Kind == WithdrawalRequest || m.isOtherCash {
		return m.acknowledge("REJECTED", faults)
	}
	if m.Kind == RepoInstruction {
		return Reply{Kind: RepoAdvice, cause: m, body: withoutLinkCode(list(leaf("TxId/AcctOwnrTxId", ref), reasons("PrcgSts/Rjctd", faults...)))}
	}
	return Reply{Kind: StatusAdvice, restricted: m.restricted && isRestrictedReference(ref), cause: m,
		body: list(leaf("TxId/AcctOwnrTxId", ref), reasons("PrcgSts/Rjctd", faults...))}
}

func referenceOrNone(text string) string {
	if !isText(text, instruction.MaxRefLength) {
		return noReference
	}
	return text
}

// Answer returns the reply to a request that has an outcome. target is of the instruction that the request is about.
func (m *Message) Answer(request int, outcome instruction.Outcome, target Standing) Reply {
	if m.Kind == WithdrawalRequest {
		return m.answerWithdrawal(outcome)
	}
	return m.adviseRequest(request, m.statusOfRequest(outcome, target))
}

// Overruled returns the reply to a release that was never sent, since it would have undone a hold or a cancellation.
func (m *Message) Overruled(request int) Reply {
	return m.adviseRequest(request, reasons("Dnd", Fault{"OTHR", "A later hold, or your request to cancel the trade, has withdrawn the release, which was waiting for an earlier message about another TxId."}))
}

// RepeatsRequest is the fault of a request that has been acted on before.
var RepeatsRequest = Fault{"REFE", "This repeats an earlier request, which is unaffected. If it is new, give it a header with a new BizMsgIdr."}

func (m *Message) statusOfRequest(outcome instruction.Outcome, target Standing) *element {
	tooLate := outcome == instruction.NothingToCancel || outcome == instruction.NotOpen
	switch {
	case outcome == instruction.Settled && m.Kind == CancellationRequest:
		return reasons("Canc", cancellations[instruction.Cancelled])
	case outcome == instruction.Settled:
		return &element{name: "Cmpltd"}
	case outcome.IsPreliminary():
		return reasons(pick(m.Kind == CancellationRequest, "PdgCxl", "Pdg"), preliminary[outcome])
	case outcome == instruction.CancellationRequested:
		return reasons("PdgCxl", awaitingConsent)
	case outcome == instruction.NotPermitted && m.Kind == ModificationRequest:
		return reasons("Rjctd", Fault{"INVM", "The ledger does not permit it. A repo can't settle in parts, nor can a trade that settles with another or doesn't wait."})
	case outcome == instruction.Repeated:
		return reasons("Rjctd", RepeatsRequest)
	case outcome == instruction.LimitReached && m.Kind == ModificationRequest:
		return reasons("Rjctd", Fault{"OTHR", "The trade has been changed too often for a repeat to be told. Use the command 'tidewater release' or 'tidewater modify'."})
	case outcome == instruction.IsLocked:
		return reasons("Dnd", Fault{"OTHR", "The bonds are locked. The trade can't be held or changed, nor cancelled once its outside payment has started."})
	case outcome == instruction.AlreadyRequested:
		return reasons("Dnd", Fault{"OTHR", "You have already asked to cancel the trade, and that request stands."})
	case outcome == instruction.Cancelled && m.Kind == ModificationRequest:
		return reasons("Dnd", Fault{"OTHR", "The release was overtaken by a later hold or a failed link, or was withdrawn by a user or because its key was revoked."})
	case outcome == instruction.Cancelled:
		return reasons("Dnd", Fault{"OTHR", "The request was withdrawn, by a user before it was approved, or because its key was revoked. It has not cancelled the trade."})
	case tooLate && target.Outcome == instruction.Settled:
		return reasons("Dnd", Fault{"DSET", "The instruction has already settled."})
	case outcome == instruction.NothingToCancel && target.Opened && !target.Outcome.Ended():
		return reasons("Dnd", Fault{"DSET", "The repo's opening leg has settled. Its closing leg stands, unless both sides ask to cancel that, with its own SctiesMvmntTp."})
	case tooLate && target.Outcome.Refused() && (target.Opened || target.HasMoved):
		return reasons("Dnd", Fault{"DCAN", "The instruction has already ended, but " + target.InWords() + "."})
	case tooLate && target.Outcome.Refused():
		return reasons("Dnd", Fault{"DCAN", "The instruction has already ended without settling."})
	case outcome == instruction.NotOpen && target.Outcome == instruction.AwaitingApproval:
		return reasons("Dnd", Fault{"OTHR", "The instruction awaits approval. It can be cancelled, but not yet held or released."})
	case outcome == instruction.NothingToCancel && (target.Outcome == instruction.Locked || target.Outcome == instruction.BeingPaid):
		return reasons("Dnd", Fault{"OTHR", "The other side had not agreed by the time that " + target.InWords() + "."})
	case outcome == instruction.NothingToCancel && target.Outcome != 0:
		return reasons("Dnd", Fault{"OTHR", "This has not cancelled the instruction, which is still open. Until a repo has opened, name it by the SctiesMvmntTp of its opening leg."})
	case tooLate:
		return reasons("Rjctd", Fault{"NRGN", "You have no open instruction with that reference."})
	}
	return reasons("Rjctd", refusedAs(outcome))
}

// adviseRequest returns the advice that gives a request's status. It identifies the request by the id in the message's
// header, since neither a sese.020 nor a sese.030 has a reference of its own.
func (m *Message) adviseRequest(request int, status *element) Reply {
	details := m.requestDetails()[request]
	id, target := referenceOrNone(m.ID()), referenceOrNone(targetOf(details))
	reply := Reply{Kind: ModificationAdvice, cause: m, restricted: m.restricted && isRestrictedReference(id) && isRestrictedReference(target)}
	if m.Kind == ModificationRequest {
		hold := may("HldInd", sequence(need("Ind", codes("true false 1 0")))).first(details, reply.restricted)
		account := may("SfkpgAcct", sequence(need("Id", accountID))).first(m.body, reply.restricted)
		reply.body = list(leaf("ReqRef", id), account, group("ReqDtls", leaf("Ref/AcctOwnrTxId", target),
			priority.first(details, reply.restricted), partial.first(details, reply.restricted), hold), group("PrcgSts", status))
		return reply
	}
	settlement := may("SctiesSttlmTxId", sequence(need("TxId", reference), need("SctiesMvmntTp", codes("DELI RECE")), need("Pmt", codes("FREE APMT"))))
	named := cmp.Or(settlement.first(details.at("AcctOwnrTxId"), reply.restricted), leaf("OthrTxId/Id", target))
	reply.Kind, reply.body = CancellationAdvice, list(leaf("CxlReqRef", id), group("TxId/AcctOwnrTxId", named), group("PrcgSts", status))
	return reply
}
