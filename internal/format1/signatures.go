package format1

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A group's path is a salt, two bytes of sides, and up to maxPathLength siblings.
const saltSize, pathHeaderSize, maxPathLength = 16, 18, 10

func isSignature(key [32]byte, message, signature []byte) bool {
	return voi.VerifyWithOptions(key[:], message, signature, &voi.Options{Verify: voi.VerifyOptionsZIP_215})
}

// VerifySigned reads a whole instruction, and checks each of its signatures against the key at the same index.
func VerifySigned(chainID chain.Hash, encoded []byte, keys []instruction.Key) (instruction.Instruction, error) {
	in, r := new(Instruction), wire.NewReader(encoded)
	in.read(r)
	for i := range in.Signatures {
		r.Fill(in.Signatures[i].Bytes[:])
	}
	for i, grouped := 0, r.Remaining() > len(in.Signatures); grouped && i < len(in.Signatures); i++ {
		in.Signatures[i].Path = instruction.Path(text(r))
	}
	if r.Finish() != nil || len(keys) != len(in.Signatures) || len(keys) == 0 {
		return instruction.Instruction{}, errors.New("signatures: there must be one, and one key, for each of the receipt's signers")
	}
	for i, signature := range in.Signatures {
		domain, signed := "tidewater instruction 1\x00", encoded[:in.signedSize]
		if signature.Path != "" {
			domain, signed = "tidewater group 1\x00", groupRoot([]byte(signature.Path), signed)
		}
		message := binary.AppendUvarint(binary.AppendUvarint(slices.Concat([]byte(domain), chainID[:], signed), signature.Member), signature.KeyVersion)
		if signed == nil || !isSignature(keys[i], message, signature.Bytes[:]) {
			return instruction.Instruction{}, instruction.ErrBadSignature
		}
	}
	return in.Instruction, nil
}

// groupRoot returns nil if the path is malformed.
func groupRoot(path, signed []byte) []byte {
	r := wire.NewReader(path)
	salt, sides := r.Take(saltSize), uint64(r.Byte())<<8|uint64(r.Byte())
	var siblings []merkle.Hash
	for r.Remaining() > 0 {
		siblings = append(siblings, chain.ReadHash(r))
	}
	if r.Err() != nil || len(siblings) == 0 || len(siblings) > maxPathLength || sides>>len(siblings) != 0 {
		return nil
	}
	root := merkle.Climb(merkle.Leaf(slices.Concat(salt, signed)), sides, siblings)
	return root[:]
}

// A Batch is a list of instructions.
type Batch struct {
	Digest chain.Hash
	Bodies [][]byte
	// packed is their signatures, or empty if the batch was stored without them.
	packed []byte
}

// HasSignatures reports whether a batch was stored with desks' signatures.
func HasSignatures(batch []byte) bool { return int(wire.NewReader(batch).Uint32()) < len(batch) }

// ParseBatch shares the data's memory.
func ParseBatch(data []byte) (*Batch, error) {
	const headerSize = 4 + 4 + 32 + 4 + 8
	whole := wire.NewReader(data)
	unsigned := whole.Take(int(wire.NewReader(data).Uint32()))
	r := wire.NewReader(unsigned)
	r.Take(headerSize)
	b := &Batch{sha256.Sum256(unsigned), make([][]byte, r.Count(len(data))), whole.Take(whole.Remaining())}
	for i := range b.Bodies {
		b.Bodies[i] = r.Bytes(MaxSize)
	}
	return b, r.Err()
}

// FindSigned returns an instruction as its desk sent it, given its body in today's format, or nil.
func (b *Batch) FindSigned(converted *instruction.Instruction) []byte {
	u, found := unpacker{reader: wire.NewReader(b.packed)}, -1
	var own []*slot
	for index, body := range b.Bodies {
		in, _ := ParseBody(body) // A final block has no malformed instruction.
		for range in.Signatures {
			u.slots = append(u.slots, &slot{signed: body[:in.signedSize]})
		}
		if found < 0 && Became(in.Instruction, converted) {
			found, own = index, u.slots[len(u.slots)-len(in.Signatures):]
		}
	}
	if found < 0 || !u.unpack() {
		return nil
	}
	whole, paths := slices.Clone(b.Bodies[found]), []byte(nil)
	for _, s := range own {
		whole, paths = append(whole, s.signature...), wire.AppendBytes(paths, s.path)
	}
	if len(paths) > len(own) {
		return append(whole, paths...)
	}
	return whole
}

// A slot is one signer of one instruction.
type slot struct{ signed, signature, path []byte }

// An unpacker reads a batch's signatures. Each is followed by the tree of the instructions that it signs, from the root down.
type unpacker struct {
	reader *wire.Reader
	slots  []*slot
	// next is the slot after that of the last leaf.
	next uint64
}

func (u *unpacker) unpack() bool {
	for range u.reader.Count(len(u.slots)) {
		signature := u.reader.Take(voi.SignatureSize)
		_, signed := u.readTree(0)
		for _, s := range signed {
			s.signature = signature
		}
	}
	return u.reader.Finish() == nil
}

// readTree returns a subtree's hash and its slots, whose paths it has built that far.
func (u *unpacker) readTree(depth int) (merkle.Hash, []*slot) {
	const innerTag, absentTag, firstLeafTag = 0, 1, 2
	switch tag := u.reader.Uvarint(); {
	case u.reader.Err() != nil || depth > maxPathLength:
		u.reader.Fail("a tree is malformed")
		return merkle.Hash{}, nil
	case tag == innerTag:
		left, onLeft := u.readTree(depth + 1)
		right, onRight := u.readTree(depth + 1)
		climb(onLeft, right, 0)
		climb(onRight, left, 1)
		return merkle.Node(&left, &right), append(onLeft, onRight...)
	case tag == absentTag:
		return chain.ReadHash(u.reader), nil
	default:
		at := (u.next + tag - firstLeafTag) % uint64(len(u.slots))
		s := u.slots[at]
		if u.next = at + 1; depth == 0 { // It was signed alone.
			return merkle.Hash{}, []*slot{s}
		}
		salt := u.reader.Take(saltSize)
		s.path = make([]byte, pathHeaderSize)
		copy(s.path, salt)
		return merkle.Leaf(slices.Concat(salt, s.signed)), []*slot{s}
	}
}

func climb(slots []*slot, sibling merkle.Hash, side uint16) {
	for _, s := range slots {
		sides, step := s.path[saltSize:], (len(s.path)-pathHeaderSize)/len(sibling)
		binary.BigEndian.PutUint16(sides, binary.BigEndian.Uint16(sides)|side<<step)
		s.path = append(s.path, sibling[:]...)
	}
}
