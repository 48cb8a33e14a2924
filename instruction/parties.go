package instruction

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// AppendParties appends the members that a valid body Concerns, each once. There are at most four. Unless the body is of
// proceeds, the first is its sender.
func AppendParties(parties []uint64, body []byte) []uint64 {
	kind := kindIn(body[0])
	if kind.fields()&(hasBy|hasFrom|hasTo|hasSubject) != hasFrom|hasTo {
		var in Instruction
		in.readTerms(wire.NewReader(body))
		return in.appendParties(parties)
	}
	r := wire.NewReader(body[1:])
	readText(r) // the ref
	sender, other := readAccount(r).Member, r.Uvarint()
	if kind.Receives() {
		sender, other = other, sender
	}
	if sender == other {
		return append(parties, sender)
	}
	return append(parties, sender, other)
}

func (in *Instruction) appendParties(parties []uint64) []uint64 {
	if in.Kind.IsProceeds() {
		if taker, pledged := in.Taker(); pledged {
			return append(parties, in.To.Member, taker)
		}
		return append(parties, in.To.Member)
	}
	start, uses := len(parties), in.Kind.fields()
	parties = append(parties, in.Sender())
	add := func(field fields, member uint64) {
		if uses&field != 0 && !slices.Contains(parties[start:], member) {
			parties = append(parties, member)
		}
	}
	add(hasFrom, in.From.Member)
	add(hasTo, in.To.Member)
	add(hasSubject, in.Subject)
	return parties
}
