package instruction

import (
	"bytes"
	"encoding/binary"
	"errors"
	"unsafe"
)

// MaxSize bounds the encoding of any valid instruction.
const MaxSize = 400 + MaxSignatures*(2*binary.MaxVarintLen64+64)

// ErrMalformed means that some bytes are not the encoding of an instruction.
var ErrMalformed = errors.New("malformed instruction")

// AppendTerms appends what makes two instructions the same one: everything
// but the expiry and the signatures. It is a prefix of the whole encoding.
func (in *Instruction) AppendTerms(b []byte) []byte {
	uses := in.Kind.fields()
	b = appendText(append(b, byte(in.Kind)), in.Ref)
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
		b = binary.AppendUvarint(appendText(b, in.ISIN), in.Quantity)
	}
	if uses&hasCash != 0 {
		b = binary.AppendUvarint(appendText(b, in.Currency), in.Amount)
	}
	if uses&hasTarget != 0 {
		b = appendText(b, in.Target)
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

func appendText(b []byte, text string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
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
	c := cursor{rest: data}
	*in = Instruction{Kind: Kind(c.take(1)[0]), Signatures: in.Signatures[:0]}
	if in.Kind.fields() == 0 {
		return invalid("kind", "%v is not known", in.Kind)
	}
	in.parseTerms(&c)
	in.Expiry = int64(c.number())
	count := c.number()
	if count > MaxSignatures {
		return ErrMalformed
	}
	for range count {
		in.Signatures = append(in.Signatures, Signature{Member: c.number(), KeyVersion: c.number(), Bytes: [64]byte(c.take(64))})
	}
	if c.failed || len(c.rest) > 0 {
		return ErrMalformed
	}
	if err := in.validateUsedFields(); err != nil {
		return err
	}
	return in.validateSigners()
}

func (in *Instruction) parseTerms(c *cursor) {
	uses := in.Kind.fields()
	in.Ref = c.text()
	if uses&hasBy != 0 {
		in.By = c.number()
	}
	if uses&hasFrom != 0 {
		in.From = Account{c.number(), c.number()}
	}
	if uses&hasTo != 0 {
		in.To = Account{c.number(), c.number()}
	}
	if uses&hasSecurities != 0 {
		in.ISIN, in.Quantity = c.text(), c.number()
	}
	if uses&hasCash != 0 {
		in.Currency, in.Amount = c.text(), c.number()
	}
	if uses&hasTarget != 0 {
		in.Target = c.text()
	}
	if uses&hasSubject != 0 {
		in.Subject = c.number()
	}
	if uses&hasKey != 0 {
		in.Key = Key(c.take(len(in.Key)))
	}
}

// cursor reads fields. Once it has failed, what it returns is meaningless but
// safe to use.
type cursor struct {
	rest   []byte
	failed bool
}

var padding [64]byte

func (c *cursor) take(n int) []byte {
	if n > len(c.rest) {
		c.failed = true
		return padding[:]
	}
	taken := c.rest[:n]
	c.rest = c.rest[n:]
	return taken
}

func (c *cursor) number() uint64 {
	value, n := binary.Uvarint(c.rest)
	if n <= 0 || n > 1 && c.rest[n-1] == 0 { // a trailing zero would be a second spelling
		c.failed = true
		return 0
	}
	c.rest = c.rest[n:]
	return value
}

func (c *cursor) text() string {
	text := c.take(int(min(c.number(), MaxSize)))
	return unsafe.String(unsafe.SliceData(text), len(text))
}
