package instruction

import (
	"unsafe"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Every ledger node parses every instruction twice, and nearly all are plain trades. So those have a way of their own, which
// keeps its place in a register and calls nothing, and takes a third of the time. It gives up on anything else, and on anything
// wrong. TestTheUsualWayReadsAsTheOtherDoes compares it with readBody.

// isUsual reports whether a body's kind has two accounts, and no other field but assets.
func isUsual(body []byte) bool {
	return len(body) >= minBodySize && Kind(body[0]&^scheduled).fields()&^(hasSecurities|hasCash) == hasFrom|hasTo
}

// readUsualParties is readParties. It returns where they end.
func (in *Instruction) readUsualParties(body []byte) (at int) {
	text := unsafe.String(&body[0], len(body))
	in.Kind = Kind(body[0] &^ scheduled)
	in.Ref, at = wire.ShortTextAt(text, 1)
	in.From.Member, at = wire.UvarintAt(body, at)
	in.From.ID, at = wire.ShortTextAt(text, at)
	in.To.Member, at = wire.UvarintAt(body, at)
	in.To.ID, at = wire.ShortTextAt(text, at)
	return at
}

// readUsual is readBody and Finish, if it reports true. Otherwise it may have spoilt the instruction.
func (in *Instruction) readUsual(body []byte) bool {
	if !isUsual(body) {
		return false
	}
	signatures, text := in.Signatures[:0], unsafe.String(&body[0], len(body))
	*in = Instruction{}
	in.Signatures = signatures
	at := in.readUsualParties(body)
	uses := in.Kind.fields()
	if uses&hasSecurities != 0 {
		in.ISIN, at = wire.ShortTextAt(text, at)
		in.Quantity, at = wire.UvarintAt(body, at)
	}
	if uses&hasCash != 0 {
		in.Currency, at = wire.ShortTextAt(text, at)
		in.Amount, at = wire.UvarintAt(body, at)
	}
	if body[0]&scheduled != 0 && at < len(body) && body[at]&(linksBit|moreBit) == 0 {
		at = in.Schedule.readUsual(body, at)
	} else if body[0]&scheduled != 0 && at < len(body) {
		r := wire.NewReader(body[at:])
		if in.Schedule.read(r); r.Err() != nil {
			return false
		}
		at = len(body) - r.Remaining()
	}
	var number, signers uint64
	in.Checked, at = wire.UvarintAt(body, at)
	number, at = wire.UvarintAt(body, at)
	signers, at = wire.UvarintAt(body, at)
	if in.Expiry = int64(number); signers > MaxSignatures {
		return false
	}
	if signers > uint64(cap(signatures)) {
		signatures = make([]Signature, max(signers, 2))
	}
	in.Signatures = signatures[:signers]
	for i := range in.Signatures {
		s := &in.Signatures[i]
		*s = Signature{}
		s.Member, at = wire.UvarintAt(body, at)
		s.KeyVersion, at = wire.UvarintAt(body, at)
		number, at = wire.UvarintAt(body, at)
		s.SignedAt = int64(number)
	}
	return at == len(body)
}

// readUsual is read, for a schedule with no links and one byte of flags. It returns where that ends, or fails as wire.UvarintAt does.
func (s *Schedule) readUsual(body []byte, at int) int {
	bits := body[at]
	s.readFlags(bits)
	traded, at := wire.UvarintAt(body, at+1)
	due, at := wire.UvarintAt(body, at)
	giveUp, at := wire.UvarintAt(body, at)
	s.Traded, s.Due, s.GiveUp = Date(traded), int64(due), int64(giveUp)
	if m := &s.Matching; bits&matchingBit != 0 {
		text := unsafe.String(&body[0], len(body))
		m.CommonRef, at = wire.ShortTextAt(text, at)
		m.FromClient, at = wire.ShortTextAt(text, at)
		if m.ToClient, at = wire.ShortTextAt(text, at); len(m.CommonRef)|len(m.FromClient)|len(m.ToClient) == 0 {
			return len(body) + 1
		}
	}
	if uint64(bits)|traded|due|giveUp == 0 {
		return len(body) + 1
	}
	return at
}
