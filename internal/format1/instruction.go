// Package format1 reads what release 0.1 signed: instructions, outcomes, amendments and handovers. It serves only to
// verify old proofs, and to migrate. It gives today's plain values, and writes nothing.
//
// Those bytes will never change, so this package shares no reader with a format that may. The exception is package
// chain, since blocks and votes are the same in both formats. Package stored reads format 1's files.
package format1

import (
	"crypto/sha256"
	"slices"
	"unsafe"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// RefUsed is an ending that only format 1 has. There, neither it nor Expired used the instruction's ref.
const RefUsed instruction.Outcome = 6

// MaxSize bounds an instruction or a leaf.
const MaxSize = 1 << 17

// An Instruction is one of format 1, as today's format has it. Its stamp has become each signer's time of signing.
type Instruction struct {
	instruction.Instruction
	Stamp int64
	// signedSize is the size of its old terms and expiry.
	signedSize int
}

// A field reads one of the fields of an instruction's terms.
type field func(*wire.Reader, *instruction.Instruction)

var layouts = [...][]field{
	1: {from, to, securities}, 2: {from, to, securities, cash}, 3: {from, to, securities, cash}, 4: {from, to, securities, cash},
	5: {by, target}, 6: {by, to, securities}, 7: {by, from, securities}, 8: {by, to, cash}, 9: {by, from, cash},
	10: {by, subject, key, bic}, 11: {by, subject}, 12: {by, subject}, 13: {by, key},
	14: {from, to, securities}, 15: {from, to, securities}, 16: {by, target}, 17: {by, target},
	24: {to, unsolicited}, 25: {from, to, cash}, 26: {from, securities, cash, record}, 27: {from, securities, cash, subject, record},
	28: {by, to, securities, cash}, 29: {by, to, securities, cash},
	32: {by, amendment}, 33: {by, key, amendment}, 34: {by, serial}, 35: {by, subject, role}, 36: {by, subject, role},
	37: {by, subject, asset}, 38: {by, subject, key, version}, 39: {by}, 40: {by, subject, key, version}, 41: {by, key},
}

func by(r *wire.Reader, in *instruction.Instruction)   { in.By = r.Uvarint() }
func from(r *wire.Reader, in *instruction.Instruction) { in.From = readAccount(r) }
func to(r *wire.Reader, in *instruction.Instruction)   { in.To = readAccount(r) }
func securities(r *wire.Reader, in *instruction.Instruction) {
	in.ISIN, in.Quantity = text(r), r.Uvarint()
}
func cash(r *wire.Reader, in *instruction.Instruction)        { in.Currency, in.Amount = text(r), r.Uvarint() }
func subject(r *wire.Reader, in *instruction.Instruction)     { in.Subject = r.Uvarint() }
func key(r *wire.Reader, in *instruction.Instruction)         { r.Fill(in.Key[:]) }
func bic(r *wire.Reader, in *instruction.Instruction)         { in.BIC = text(r) }
func unsolicited(r *wire.Reader, in *instruction.Instruction) { in.Unsolicited = r.Bool() }
func record(r *wire.Reader, in *instruction.Instruction)      { in.Record = int64(r.Uvarint()) }
func version(r *wire.Reader, in *instruction.Instruction)     { in.Version = r.Uvarint() }
func serial(r *wire.Reader, in *instruction.Instruction)      { in.Serial = r.Uvarint() }
func role(r *wire.Reader, in *instruction.Instruction)        { in.Role = instruction.Role(r.Byte()) }
func asset(r *wire.Reader, in *instruction.Instruction)       { in.Asset = text(r) }
func amendment(r *wire.Reader, in *instruction.Instruction)   { in.Amendment = text(r) }

func target(r *wire.Reader, in *instruction.Instruction) {
	if in.Target = text(r); r.Bool() {
		in.TargetSender = new(r.Uvarint())
	}
}

func readAccount(r *wire.Reader) instruction.Account {
	return instruction.Account{Member: r.Uvarint(), ID: text(r)}
}

// text shares the reader's bytes, which must never change.
func text(r *wire.Reader) string {
	read := r.Bytes(MaxSize)
	return unsafe.String(unsafe.SliceData(read), len(read))
}

// The bits of a kind's byte.
const hasSchedule, hasOtherOperators = 128, 64

func (in *Instruction) read(r *wire.Reader) {
	start, first := r.Remaining(), r.Byte()
	in.Kind, in.Ref, in.Stamp = instruction.Kind(first&^(hasSchedule|hasOtherOperators)), text(r), int64(r.Uvarint())
	if int(in.Kind) >= len(layouts) || layouts[in.Kind] == nil {
		r.Fail("unknown kind of instruction")
		return
	}
	for _, read := range layouts[in.Kind] {
		read(r, &in.Instruction)
	}
	if first&hasOtherOperators != 0 {
		for range r.Count(MaxSize) {
			in.OtherOperators = append(in.OtherOperators, r.Uvarint())
		}
	}
	if first&hasSchedule != 0 {
		in.Schedule = readSchedule(r)
	}
	in.Expiry = int64(r.Uvarint())
	in.signedSize = start - r.Remaining()
	in.Signatures = make([]instruction.Signature, r.Count(instruction.MaxSignatures))
	for i := range in.Signatures {
		in.Signatures[i] = instruction.Signature{Member: r.Uvarint(), KeyVersion: r.Uvarint(), SignedAt: in.Stamp}
	}
}

func readSchedule(r *wire.Reader) instruction.Schedule {
	flags := r.Byte()
	s := instruction.Schedule{Wait: flags&1 != 0, Hold: flags&2 != 0, Partial: flags&4 != 0, Priority: instruction.Priority(flags >> 3 & 3)}
	s.Traded, s.Due, s.GiveUp = instruction.Date(r.Uvarint()), int64(r.Uvarint()), int64(r.Uvarint())
	if flags&32 != 0 {
		s.Matching = instruction.Matching{CommonRef: text(r), FromClient: text(r), ToClient: text(r)}
	}
	return s
}

// ParseStart reads the body with which an encoded instruction starts, and ignores any signatures after it.
func ParseStart(encoded []byte) (*Instruction, error) {
	r := wire.NewReader(encoded)
	new(Instruction).read(r)
	return ParseBody(encoded[:len(encoded)-r.Remaining()])
}

// ParseBody reads an instruction without its signatures. The result shares the body's memory.
func ParseBody(body []byte) (*Instruction, error) {
	in, r := new(Instruction), wire.NewReader(body)
	in.read(r)
	return in, r.Finish()
}

// ReadProgress reads what is left of a leaf, which may be nothing.
func ReadProgress(r *wire.Reader) (p instruction.Progress) {
	if r.Remaining() == 0 {
		return p
	}
	flags := r.Byte()
	p.Held, p.Cancelling, p.Netted = instruction.Sides(flags&3), instruction.Sides(flags>>2&3), flags&16 != 0
	p.Moved.Quantity, p.Moved.Amount, p.Total.Quantity, p.Total.Amount = r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint()
	return p
}

// A Leaf is one outcome.
type Leaf struct {
	*Instruction
	Outcome  instruction.Outcome
	Salt     instruction.Salt
	Progress instruction.Progress
}

// ParseLeaf reads a leaf of a block's tree of outcomes. The result shares its memory.
func ParseLeaf(data []byte) (Leaf, error) {
	r := wire.NewReader(data)
	leaf := Leaf{Instruction: new(Instruction), Outcome: instruction.Outcome(r.Byte())}
	r.Fill(leaf.Salt[:])
	leaf.read(r)
	leaf.Progress = ReadProgress(r)
	if !leaf.Outcome.Known() && leaf.Outcome != RefUsed {
		r.Fail("unknown outcome")
	}
	return leaf, r.Finish()
}

// State returns a block's state hash, from the root of the members' holdings and a hash of the rest.
func State(rest, holdings merkle.Hash) merkle.Hash {
	return sha256.Sum256(slices.Concat([]byte("tidewater/state"), rest[:], holdings[:]))
}

// BodyIn returns the instruction's body in a leaf that ParseLeaf has passed.
func BodyIn(leaf []byte) []byte {
	rest := leaf[1+len(instruction.Salt{}):]
	r := wire.NewReader(rest)
	new(Instruction).read(r)
	return rest[:len(rest)-r.Remaining()]
}
