package instruction

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// ParseParties reads just enough of a valid body for Kind, Ref, Subject, Sender and Concerns, which is several times as
// fast as ParseBody. Other fields keep whatever they held. The strings point into body.
func (in *Instruction) ParseParties(body []byte) {
	if !isUsual(body) || in.readUsualParties(body) > len(body) {
		if first := in.readParties(wire.NewReader(body)); in.Kind.fields()&(hasSubject|byOperators) != 0 || announcesLock(first) {
			in.readBody(wire.NewReader(body))
			return
		}
	}
	in.Signatures, in.Lock = in.Signatures[:0], nil // Any cosigner of the other kinds is a party by its account.
}

// AppendParties appends the members that the instruction Concerns, each once. There are at most four, besides operators.
func (in *Instruction) AppendParties(parties []uint64) []uint64 {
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
	if add(hasSubject, in.Subject); in.Lock != nil {
		add(hasTo, in.Lock.Agent)
	}
	for i := 1; i < len(in.Signatures); i++ {
		if s := &in.Signatures[i]; s.Ref != "" && !slices.Contains(parties[start:], s.Member) {
			parties = append(parties, s.Member)
		}
	}
	return parties
}
