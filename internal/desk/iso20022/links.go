package iso20022

import "github.com/tidewater-clearing/tidewater/instruction"

// linkedID returns the TxId that a Lnkgs ties its message to, or "" if it is only a reference.
func linkedID(link *element) string {
	if position := link.textAt("PrcgPos/Cd"); position != "WITH" && position != "AFTE" {
		return ""
	}
	return link.textAt("Ref/SctiesSttlmTxId", "Ref/IntraPosMvmntId")
}

// Links returns the TxIds that an instruction is linked to, without checking them.
func (m *Message) Links() (links instruction.Links) {
	for _, link := range m.body.all("Lnkgs") {
		switch link.textAt("PrcgPos/Cd") {
		case "WITH":
			links.With = linkedID(link)
		case "AFTE":
			links.After = linkedID(link)
		}
	}
	return links
}

func (r *reader) readLinks() {
	links := &r.in.Schedule.Links
	for _, link := range r.body.all("Lnkgs") {
		position, id := link.textAt("PrcgPos/Cd"), linkedID(link)
		switch into := map[string]*string{"WITH": &links.With, "AFTE": &links.After}[position]; {
		case into == nil:
		case !isText(id, instruction.MaxRefLength) || id == noReference:
			r.fail("INVL", "A link must name one instruction by its TxId, in Ref/SctiesSttlmTxId. There are no pools here.")
		case link.has("RefOwnr") && !r.isOwner(group("", group("Id", link.at("RefOwnr").parts()...))):
			r.fail("INVL", "A link can name only your own instruction, and RefOwnr is not you.")
		case *into != "":
			r.fail("INVL", "An instruction can have one link with %s. Chain the others through the one that it names.", position)
		case id == r.in.Ref || id == links.With || id == links.After:
			r.fail("INVL", "The TxId and the instructions that it is linked to must all differ.")
		default:
			*into = id
			r.checkSpelling("INVL", id)
		}
	}
	if links.With != "" && r.in.Schedule.Partial {
		r.fail("INVL", "An instruction that settles with another can't settle in parts.")
	}
}

func (r *reader) isOwner(party *element) bool {
	found, isMember := r.find(party)
	return isMember && found.Member == r.Owner.Member
}
