package iso20022

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"golang.org/x/text/unicode/norm"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A Request is a sese.020, or one part of a sese.030.
type Request struct {
	// Instruction is a Cancel, a Hold, a Release or a Modify. It still needs a ref and an expiry.
	Instruction instruction.Instruction
	// Faults are the reasons to reject it, whatever its trade. See also Desk.Contradictions.
	Faults Faults
	// SellersAmount is for the caller to set, if the trade settles at another amount than its own. The request may give either.
	SellersAmount uint64

	message   *Message
	details   *element
	additions []*element
}

// GivesAmount reports whether it says what its trade settles for.
func (r Request) GivesAmount() bool { return r.message.body.at("TxDtls/SttlmAmt/Amt") != nil }

// ReadRequests returns the requests in a sese.020 or a sese.030, of which there is at least one. An error means that
// the Directory failed: try again later.
func (d *Desk) ReadRequests(m *Message) ([]Request, error) {
	whole := &reader{Desk: d, body: m.body}
	whole.checkOwner(m.body.at("AcctOwnr"), "SAFE")
	whole.checkProcessingDate(m)
	if slices.ContainsFunc(m.Names(), func(name string) bool { return !norm.NFC.IsNormalString(name) }) {
		whole.fail("REFE", "The message's id is not in Unicode's composed form, so a repeat could not be told. If this is new, give it another BizMsgIdr.")
	}
	var requests []Request
	for _, details := range m.requestDetails() {
		r := &reader{Desk: d, body: m.body, faults: slices.Clone(whole.faults)}
		r.in = instruction.Instruction{Kind: instruction.Cancel, By: d.Owner.Member, Target: targetOf(details)}
		if !isText(r.in.Target, instruction.MaxRefLength) || r.in.Target == noReference {
			r.fail("NRGN", "The instruction must be named by your own reference for it, which was its TxId.")
		}
		r.checkSpelling("NRGN", r.in.Target)
		if number := details.at("AcctOwnrTxId/OthrTxId/MsgNb"); number != nil && !namesKind(number, SettlementInstruction, "540", "541", "542", "543") {
			r.fail("NRGN", "OthrTxId/MsgNb is not that of a settlement instruction, and nothing else can be cancelled here.")
		}
		if m.Kind == ModificationRequest {
			r.body = m.partFor(details)
			r.readModification(details)
		}
		r.screen(string(m.Kind))
		requests = append(requests, Request{r.in, r.faults, 0, m, details, r.body.all("AddtlInf")})
	}
	return requests, whole.err
}

// requestDetails returns the element of each request. For a sese.030 without any request it returns one nil element, so
// that the message still gets a rejection.
func (m *Message) requestDetails() []*element {
	if m.Kind == CancellationRequest {
		return []*element{m.body}
	}
	if details := m.body.all("ReqDtls"); details != nil {
		return details
	}
	return []*element{nil}
}

// CountRequests returns how many replies a message needs if it is rejected whole.
func (m *Message) CountRequests() int { return len(m.requestDetails()) }

func targetOf(details *element) string {
	return details.textAt("AcctOwnrTxId/SctiesSttlmTxId/TxId", "AcctOwnrTxId/SctiesFincgTxId/TxId", "AcctOwnrTxId/IntraPosMvmntId", "AcctOwnrTxId/OthrTxId/Id", "Ref/AcctOwnrTxId")
}

// Targets gives the TxId and the kind of each request in a sese.020 or a sese.030, without checking them.
func (m *Message) Targets() iter.Seq2[string, instruction.Kind] {
	return func(yield func(string, instruction.Kind) bool) {
		for _, details := range m.requestDetails() {
			r := &reader{in: instruction.Instruction{Kind: instruction.Cancel}}
			if m.Kind == ModificationRequest {
				r.readModification(details)
			}
			if !yield(targetOf(details), r.in.Kind) {
				return
			}
		}
	}
}

// partFor returns a sese.030 without what concerns only its other requests. An addition counts for every request, unless
// it names the trade of one.
func (m *Message) partFor(details *element) *element {
	part, targets := *m.body, maps.Collect(m.Targets())
	part.children = slices.DeleteFunc(slices.Clone(part.children), func(child *element) bool {
		named := child.textAt("AcctOwnrTxId")
		return child.name == "ReqDtls" && child != details || child.name == "AddtlInf" && named != targetOf(details) && named != "" && named != noReference && targets[named] != 0
	})
	return &part
}

func (r *reader) readChange(details *element) {
	r.in.Kind = instruction.Modify
	if details.has("HldInd") {
		r.fail("INVM", "A request changes either the hold, or the priority and partial settlement. Give each its own ReqDtls.")
	}
	if details.has("Prty") {
		if r.in.Change.Priority = new(priorityIn(details)); priority.first(details, false).textAt("Nmrc") == "" {
			r.fail("INVM", "Prty/Nmrc must have four digits.")
		}
	}
	if details.has("PrtlSttlmInd") {
		r.in.Change.Partial = new(r.readPartial(details))
	}
}

func (r *reader) readModification(details *element) {
	if details.has("Prty") || details.has("PrtlSttlmInd") {
		r.readChange(details)
		return
	}
	if r.readHold(details.at("HldInd"), "INVM") {
		r.in.Kind = instruction.Hold
		return
	}
	r.in.Kind = instruction.Release
	if r.body.has("SplmtryData") {
		r.fail("INVM", "A release can have no SplmtryData, in which other depositories are told to release only a part.")
	}
}

// ForbidsRequests reports whether an instruction says that it may not be modified or cancelled.
func (m *Message) ForbidsRequests() bool {
	allowed, given := indicator(m.body.textAt("SttlmParams/ModCxlAllwd/Ind"))
	return given && !allowed
}

// MayForbidRequests is false for most files, and much quicker than to parse them.
func MayForbidRequests(data []byte) bool { return bytes.Contains(data, []byte("ModCxlAllwd")) }
