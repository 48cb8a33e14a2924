package iso20022

import "slices"

// ID is the header's name for the message, if it has a valid one.
func (m *Message) ID() string {
	id := idIn(m.header)
	return pick(isText(id, 35), id, "")
}

func idIn(header *element) string { return header.textAt("BizMsgIdr", "MsgRef") }

// Names returns each id under which the message may have been sent. For a possible duplicate, those of the messages that
// its header relates it to come before its own.
func (m *Message) Names() (names []string) {
	if m.PossibleDuplicate {
		for _, related := range m.header.all("Rltd") {
			names = append(names, idIn(related))
		}
		names = append(names, m.header.textAt("Dplct/Ref"))
	}
	return slices.DeleteFunc(append(names, idIn(m.header)), func(name string) bool { return name == "" })
}

// marksPossibleDuplicate reports whether a header, or a network's envelope around it, says that the message may have
// been sent before.
func (e *element) marksPossibleDuplicate() bool {
	switch e.name {
	case "Document", "Rltd":
		return false
	case "Dplct":
		return true
	case "PssblDplct", "IsPossibleDuplicate", "PDIndication":
		marked, valid := indicator(e.text)
		return marked || !valid
	}
	return slices.ContainsFunc(e.children, (*element).marksPossibleDuplicate)
}

func (m *Message) screenHeader() Faults {
	var s screening
	s.screen("Envelope", m.header, vocabulary()["header"])
	return append(s.refusals, s.doubts...)
}

func (m *Message) created() (_ dated, valid bool) {
	created, valid := parseDated(m.header.textAt("CreDt", "CrDate"))
	return created, valid && !created.instant.IsZero()
}

// checkProcessingDate refuses a message whose header asks for it to be put off beyond the time when it would take effect.
func (r *reader) checkProcessingDate(m *Message) {
	if !m.header.has("BizPrcgDt") {
		return
	}
	wanted, valid := parseDated(m.header.textAt("BizPrcgDt"))
	created, _ := m.created()
	if !valid || wanted.instant.IsZero() || wanted.instant.After(created.instant) && wanted.instant.UnixMilli() > r.in.Schedule.Due {
		r.fail("OTHR", "BizPrcgDt must be a time no later than CreDt or SttlmDt, since a message is acted on as soon as it comes.")
	}
}
