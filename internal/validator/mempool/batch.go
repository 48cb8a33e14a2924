package mempool

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const (
	// MaxSize bounds a batch's load, and with that its size, so that checking one takes about 20 ms.
	MaxSize = 128 << 10
	// headerRoom is the most that a batch takes beside its instructions.
	headerRoom = 64
	// minBodySize is that of the shortest body, a Suspend's. It keeps the decoded form
	// of a hostile batch from being many times larger than its bytes.
	minBodySize = 9
)

var errWrongSignatures = errors.New("these are not the batch's signatures")

// A Batch is a list of instructions. It is never modified.
//
// Desks' signatures are two-thirds of the bytes, and a relay that replays final blocks
// doesn't need them. So they stand apart, at the end, and the rest holds their hash.
// A batch thus has the same digest, signed or unsigned.
type Batch struct {
	// Digest is the SHA-256 of Data, which is the unsigned batch.
	Digest chain.Hash
	Data   []byte
	// Size counts the signatures, here or not, so that all agree on it.
	Size int
	// Load is Size and the instructions' surcharges. Blocks are limited and shared out by it.
	Load int
	// Batcher is the relay that made the batch. It is only a claim, unless that relay sent it.
	Batcher stake.Index
	// Bodies are its instructions without their signatures. Decode doesn't look inside them.
	Bodies [][]byte

	encoded []byte
}

// Encode makes a signed batch. The batcher and serial serve to give the same
// instructions a new digest when they are batched again.
func Encode(batcher stake.Index, serial uint64, instructions [][]byte) []byte {
	return appendBatch(nil, batcher, serial, instructions)
}

func appendBatch(out []byte, batcher stake.Index, serial uint64, instructions [][]byte) []byte {
	bodies, signatures := make([][]byte, len(instructions)), make([]byte, 0, 128*len(instructions))
	for i, encoded := range instructions {
		body, own := instruction.Split(encoded)
		bodies[i], signatures = body, wire.AppendBytes(signatures, own)
	}
	start, hash := len(out), sha256.Sum256(signatures)
	out = binary.BigEndian.AppendUint32(out, 0)
	out = binary.BigEndian.AppendUint32(out, uint32(len(signatures)))
	out = binary.BigEndian.AppendUint32(append(out, hash[:]...), uint32(batcher))
	out = binary.AppendUvarint(binary.BigEndian.AppendUint64(out, serial), uint64(len(bodies)))
	for _, body := range bodies {
		out = wire.AppendBytes(out, body)
	}
	binary.BigEndian.PutUint32(out[start:], uint32(len(out)-start))
	return append(out, signatures...)
}

// sizeInBatch is the most that an instruction takes, with a length before each of its parts.
func sizeInBatch(encoded []byte) int { return len(encoded) + 4 }

// loadOf is what an instruction counts for in its member's line.
func loadOf(encoded []byte) int { return len(encoded) + instruction.Surcharge(encoded) }

// Unsigned returns an encoded batch without its signatures.
func Unsigned(data []byte) []byte {
	size := wire.NewReader(data).Uint32()
	return data[:min(uint64(size), uint64(len(data)))]
}

// Decode reads a batch, signed or unsigned, which then shares data.
func Decode(data []byte) (*Batch, error) {
	unsigned := Unsigned(data)
	r := wire.NewReader(unsigned)
	unsignedSize, signaturesSize, hash := uint64(r.Uint32()), uint64(r.Uint32()), chain.ReadHash(r)
	if unsignedSize != uint64(len(unsigned)) || unsignedSize+signaturesSize > MaxSize {
		return nil, fmt.Errorf("a batch is cut short, or over the limit of %d bytes", MaxSize)
	}
	b := &Batch{Data: unsigned, Size: int(unsignedSize + signaturesSize), Batcher: stake.Index(r.Uint32()), encoded: data}
	r.Uint64()
	b.Bodies = readBodies(r)
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("batch: %w", err)
	}
	b.Load = b.Size
	for _, body := range b.Bodies {
		b.Load += instruction.Surcharge(body)
	}
	if b.Load > MaxSize {
		return nil, fmt.Errorf("a batch counts for %d bytes with its surcharges, over the limit of %d", b.Load, MaxSize)
	}
	if len(b.signatures()) > 0 && (len(data) != b.Size || sha256.Sum256(b.signatures()) != hash || !b.signaturesFit()) {
		return nil, errWrongSignatures
	}
	b.Digest = sha256.Sum256(unsigned)
	return b, nil
}

func readBodies(r *wire.Reader) [][]byte {
	bodies := make([][]byte, r.Count(r.Remaining()/minBodySize))
	for i := range bodies {
		bodies[i] = r.Bytes(instruction.MaxSize)
		if len(bodies[i]) < minBodySize {
			r.Fail("an instruction is too short")
			return nil
		}
	}
	return bodies
}

// Signed returns the encoded batch with its signatures, or nil if it came without them.
func (b *Batch) Signed() []byte {
	if len(b.encoded) != b.Size {
		return nil
	}
	return b.encoded
}

func (b *Batch) signatures() []byte { return b.encoded[len(b.Data):] }

// signaturesFit reports whether there is an entry for each instruction, and no padding.
func (b *Batch) signaturesFit() bool {
	r := wire.NewReader(b.signatures())
	for range b.Bodies {
		r.Bytes(instruction.MaxSize)
	}
	return r.Finish() == nil
}

// parts yields each instruction's body, and its signatures if they are here.
func (b *Batch) parts(yield func(body, signatures []byte) bool) {
	r := wire.NewReader(b.signatures())
	for _, body := range b.Bodies {
		if !yield(body, r.Bytes(instruction.MaxSize)) {
			return
		}
	}
}

// Whole puts a signed batch's instructions together again. A batcher that split
// one in the wrong place gains nothing: no other part of it reads as a body.
func (b *Batch) Whole() [][]byte {
	whole, buffer := make([][]byte, 0, len(b.Bodies)), make([]byte, 0, b.Size)
	for body, signatures := range b.parts {
		start := len(buffer)
		buffer = append(append(buffer, body...), signatures...)
		whole = append(whole, buffer[start:len(buffer):len(buffer)])
	}
	return whole
}
