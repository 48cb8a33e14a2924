package instruction

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"github.com/tidewater-clearing/tidewater/internal/wire"
)

// MaxSize bounds the encoding of any valid instruction.
const MaxSize = 400 + MaxSignatures*(2*binary.MaxVarintLen64+64)

// ErrMalformed means that some bytes are not the encoding of an instruction.
var ErrMalformed = invalid("instruction", "is malformed")

// AppendTerms appends what makes two instructions the same one: everything
// but the expiry and the signatures. It is a prefix of the whole encoding.
func (in *Instruction) AppendTerms(b []byte) []byte {
	uses := in.Kind.fields()
	b = wire.AppendBytes(append(b, byte(in.Kind)), in.Ref)
	if uses&hasBy != 0 {
		b = binary.AppendUvarint(b, in.By)
	}
	if uses&hasFrom != 0 {
		b = binary.AppendUvarint(binary.AppendUvarint(b, in.From.Member), in.From.Number)
	}
	if uses&hasTo != 0 {
		b = binary.AppendUvarint(binary.AppendUvarint(b, in.To.Member), in.To.Number)
	}
	if uses&hasSecurities != 0 {
		b = binary.AppendUvarint(wire.AppendBytes(b, in.ISIN), in.Quantity)
	}
	if uses&hasCash != 0 {
		b = binary.AppendUvarint(wire.AppendBytes(b, in.Currency), in.Amount)
	}
	if uses&hasTarget != 0 {
		b = wire.AppendBytes(b, in.Target)
	}
	if uses&hasSubject != 0 {
		b = binary.AppendUvarint(b, in.Subject)
	}
	if uses&hasKey != 0 {
		b = append(b, in.Key[:]...)
	}
	return b
}

// SameTerms reports whether other would be a retry of in.
func (in *Instruction) SameTerms(other *Instruction) bool {
	var mine, theirs [128]byte
	return bytes.Equal(in.AppendTerms(mine[:0]), other.AppendTerms(theirs[:0]))
}

// Append appends the instruction's canonical encoding.
func (in *Instruction) Append(b []byte) []byte {
	b = binary.AppendUvarint(in.AppendTerms(b), uint64(in.Expiry))
	b = binary.AppendUvarint(b, uint64(len(in.Signatures)))
	for i := range in.Signatures {
		signature := &in.Signatures[i]
		b = append(signature.appendSigner(b), signature.Bytes[:]...)
	}
	return b
}

// Encode returns the instruction's canonical encoding.
func (in *Instruction) Encode() []byte {
	return in.Append(make([]byte, 0, 96+68*len(in.Signatures)))
}

func (s *Signature) appendSigner(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, s.Member), s.KeyVersion)
}

// Decode reads and validates exactly one instruction. It checks no signature.
// The result shares no memory with data.
func Decode(data []byte) (Instruction, error) {
	var in Instruction
	if len(data) > MaxSize {
		return in, invalid("instruction", "is %d bytes, over the limit of %d", len(data), MaxSize)
	}
	if err := in.Parse(bytes.Clone(data)); err != nil {
		return Instruction{}, err
	}
	return in, nil
}

// Parse is Decode without allocation, for loops over many instructions. It
// reuses in.Signatures, and in's strings point into data, which must not
// change while they are in use.
func (in *Instruction) Parse(data []byte) error {
	r := wire.NewReader(data)
	*in = Instruction{Kind: Kind(r.Byte()), Signatures: in.Signatures[:0]}
	if in.Kind.fields() == 0 {
		return invalid("kind", "%v is not known", in.Kind)
	}
	in.parseTerms(r)
	in.Expiry = int64(r.Uvarint())
	for i := range r.Count(MaxSignatures) {
		in.Signatures = append(in.Signatures, Signature{Member: r.Uvarint(), KeyVersion: r.Uvarint()})
		r.Fill(in.Signatures[i].Bytes[:])
	}
	if r.Finish() != nil {
		return ErrMalformed
	}
	if err := in.validateUsedFields(); err != nil {
		return err
	}
	return in.validateSigners()
}

func (in *Instruction) parseTerms(r *wire.Reader) {
	uses := in.Kind.fields()
	in.Ref = readText(r)
	if uses&hasBy != 0 {
		in.By = r.Uvarint()
	}
	if uses&hasFrom != 0 {
		in.From = Account{r.Uvarint(), r.Uvarint()}
	}
	if uses&hasTo != 0 {
		in.To = Account{r.Uvarint(), r.Uvarint()}
	}
	if uses&hasSecurities != 0 {
		in.ISIN, in.Quantity = readText(r), r.Uvarint()
	}
	if uses&hasCash != 0 {
		in.Currency, in.Amount = readText(r), r.Uvarint()
	}
	if uses&hasTarget != 0 {
		in.Target = readText(r)
	}
	if uses&hasSubject != 0 {
		in.Subject = r.Uvarint()
	}
	if uses&hasKey != 0 {
		r.Fill(in.Key[:])
	}
}

func readText(r *wire.Reader) string {
	text := r.Bytes(MaxSize)
	return unsafe.String(unsafe.SliceData(text), len(text))
}
