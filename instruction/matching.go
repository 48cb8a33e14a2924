package instruction

import (
	"unicode/utf8"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// MaxClientSize bounds a client's name in bytes. It has room for ISO 20022's issuer and id, with a slash between them.
const MaxClientSize = 71

// Matching holds the optional matching terms of one side of a trade. They tell apart trades that are otherwise alike,
// such as a custodian's for two of its clients.
//
// Each term may be empty. Two sides don't match if both give the same term, with different values.
type Matching struct {
	// CommonRef is the reference for the trade that both sides have agreed on.
	CommonRef string
	// FromClient and ToClient are the clients for whom the From and the To member act, such as their BICs.
	FromClient, ToClient string
}

// Terms lists the three matching terms in the order of their encoding.
func (m Matching) Terms() [3]string { return [3]string{m.CommonRef, m.FromClient, m.ToClient} }

// append appends the encoding of the three terms, or nothing if all are empty.
func (m Matching) append(b []byte) []byte {
	if m == (Matching{}) {
		return b
	}
	return wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(b, m.CommonRef), m.FromClient), m.ToClient)
}

func readMatching(r *wire.Reader) Matching {
	m := Matching{CommonRef: readText(r), FromClient: readText(r), ToClient: readText(r)}
	if m == (Matching{}) {
		r.Fail("empty matching terms")
	}
	return m
}

func (m Matching) validate(kind Kind) error {
	switch {
	case m == Matching{}:
		return nil
	case !kind.OneSided():
		return invalid("schedule", "a %v is not matched, so it has no common reference or clients", kind)
	case !isClient(m.FromClient):
		return invalid("from_client", "must be UTF-8 of at most %d bytes", MaxClientSize)
	case !isClient(m.ToClient):
		return invalid("to_client", "must be UTF-8 of at most %d bytes", MaxClientSize)
	case m.CommonRef != "":
		return checkRef("common_ref", m.CommonRef)
	}
	return nil
}

func isClient(name string) bool { return len(name) <= MaxClientSize && utf8.ValidString(name) }
