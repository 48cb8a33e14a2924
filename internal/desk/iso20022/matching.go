package iso20022

import (
	"cmp"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// readMatching reads the optional matching terms, which are the common reference and each member's client.
func (r *reader) readMatching() {
	if !r.in.Kind.OneSided() {
		return
	}
	common := r.body.textAt("SttlmTpAndAddtlParams/CmonId")
	if common == noReference {
		common = ""
	}
	if common != "" && !isText(common, instruction.MaxRefLength) {
		r.fail("IIND", "CmonId must have at most %d characters.", instruction.MaxRefLength)
	}
	r.checkSpelling("IIND", common)
	r.in.Schedule.Matching = instruction.Matching{CommonRef: common, FromClient: r.readClient(deliverers, !r.receives), ToClient: r.readClient(receivers, r.receives)}
}

// readClient returns the client in one side's chain of parties, as the ledger writes it: a BIC, or a proprietary id
// after its issuer and a slash. A name is only information, since two firms would seldom spell it alike.
func (r *reader) readClient(of side, isOwn bool) string {
	client := r.body.at(of.chain + "/Pty2")
	// The owner's own chain may leave the owner out, and start with its client.
	if first := r.body.at(of.chain + "/Pty1"); isOwn && bicOf(first) != "" && !sameInstitution(bicOf(first), r.Owner.BIC) {
		client = first
	}
	name := clientName(client)
	if len(name) > instruction.MaxClientSize {
		r.fail("ICUS", "The client in %s must be named in at most %d bytes, with its issuer.", of.chain, instruction.MaxClientSize)
	}
	return name
}

func clientName(client *element) string {
	if id := client.textAt("Id/PrtryId/Id"); id != "" {
		return client.textAt("Id/PrtryId/Issr") + "/" + id
	}
	return bicOf(client)
}

// commonReference returns the CmonId for a reply: the one in the source message, or else the one in the instruction's
// terms.
func (t *trade) commonReference() *element {
	inTerms := reference(&element{name: "CmonId", text: t.in.Schedule.Matching.CommonRef}, t.restricted)
	return cmp.Or(commonReference.first(t.source.body.at("SttlmTpAndAddtlParams"), t.restricted), inTerms)
}

// clients returns the clients in one side's chain of parties, as the source message gave them. Without a source, as in
// an allegement, it returns the client that the instruction's terms name.
func (t *trade) clients(of side) []*element {
	name := pick(of == receivers, t.in.Schedule.Matching.ToClient, t.in.Schedule.Matching.FromClient)
	if t.source.body != nil || name == "" {
		return t.returned(of.chain, clients...)
	}
	issuer, id, _ := strings.Cut(name, "/")
	forms := group("Id", leaf("AnyBIC", name), group("PrtryId", leaf("Id", id), leaf("Issr", issuer)), leaf("NmAndAdr/Nm", name))
	return list(group("Pty2", partyID(forms, t.restricted)))
}
