package mempool

import (
	"crypto/ed25519"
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
	headerRoom = 64 + claimSize
	// claimSize is that of a claim's number and signature: see claims.go.
	claimSize = 1 + ed25519.SignatureSize
	// minBodySize is that of the shortest body, a Suspend's. It keeps the decoded form
	// of a hostile batch from being many times larger than its bytes.
	minBodySize = 9
)

var errWrongSignatures = errors.New("these are not the batch's signatures")

// A Batch is a list of instructions. It is never modified.
//
// Desks' signatures are up to two-thirds of the bytes, and a relay that replays final blocks doesn't need them. So
// the signatures come last, as instruction.Pack writes them, and the part before them, the unsigned batch, holds
// their hash. A batch thus has the same digest, signed or unsigned.
type Batch struct {
	// Digest is the SHA-256 of Data, which is the unsigned batch.
	Digest chain.Hash
	Data   []byte
	// Size is the length of the signed batch, even if this copy is unsigned, so that all relays agree on it.
	Size int
	// Load is the measure, in bytes, by which blocks are limited and shared out. It is Size plus the instructions'
	// execution costs. Instructions that were signed as a group count for at least as much as if each had been signed
	// alone, since they take just as long to execute.
	Load int
	// Batcher is the relay that made the batch. It is only its word, unless that relay sent it.
	Batcher stake.Index
	// Bodies are its instructions without their signatures. Decode doesn't look inside them.
	Bodies [][]byte

	// claim is noClaim if it has none. Decode doesn't check its signature.
	claim   claim
	encoded []byte
}

// Encode makes a signed batch. The batcher and serial serve to give the same
// instructions a new digest when they are batched again.
func Encode(batcher stake.Index, serial uint64, instructions [][]byte) []byte {
	bodies, signatures := instruction.Pack(instructions)
	hash := sha256.Sum256(signatures)
	out := binary.BigEndian.AppendUint32(nil, 0)
	out = binary.BigEndian.AppendUint32(out, uint32(len(signatures)))
	out = binary.BigEndian.AppendUint32(append(out, hash[:]...), uint32(batcher))
	out = binary.AppendUvarint(binary.BigEndian.AppendUint64(out, serial), uint64(len(bodies)))
	for _, body := range bodies {
		out = wire.AppendBytes(out, body)
	}
	binary.BigEndian.PutUint32(out, uint32(len(out)))
	return append(out, signatures...)
}

// framingOf is the most that a batch adds to an instruction's load: a length, and a tag for each signature.
func framingOf(load int) int { return 2 + 3*(load/ed25519.SignatureSize) }

// Fitting returns how many of the first instructions fit in one batch.
func Fitting(instructions [][]byte) int {
	count, load, unpacked := 0, headerRoom, headerRoom
	for _, one := range instructions {
		own := instruction.Load(one)
		if load += own + framingOf(own); load > MaxSize {
			break
		}
		count, unpacked = count+1, unpacked+len(one)+instruction.ExecutionCost(one)+framingOf(len(one))
	}
	// A few instructions from each of many groups take more room than if they had been signed alone.
	for unpacked > MaxSize && count > 1 {
		if batch, err := Decode(Encode(0, 0, instructions[:count])); err == nil && batch.Load+claimSize <= MaxSize {
			break
		}
		count /= 2
	}
	return count
}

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
	b.Bodies, b.claim = readBodies(r), noClaim
	if r.Remaining() == claimSize {
		if b.claim = (claim{b.Batcher, r.Take(claimSize)[0]}); b.claim.number >= MaxClaims {
			r.Fail("its claim's number is too high")
		}
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("batch: %w", err)
	}
	b.Load = b.load()
	if b.Load > MaxSize {
		return nil, fmt.Errorf("a batch counts for %d bytes with its execution costs, over the limit of %d", b.Load, MaxSize)
	}
	if len(b.signatures()) > 0 && (len(data) != b.Size || sha256.Sum256(b.signatures()) != hash) {
		return nil, errWrongSignatures
	}
	b.Digest = sha256.Sum256(unsigned)
	return b, nil
}

func (b *Batch) load() int {
	packed, alone := b.Size, len(b.Data)
	for _, body := range b.Bodies {
		packed += instruction.ExecutionCost(body)
		alone += instruction.Load(body) - len(body)
	}
	return max(packed, alone)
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

// Signatures returns how many signatures a signed batch has to check. A group's counts once.
func (b *Batch) Signatures() int { return instruction.PackedSignatures(b.signatures()) }

// Packed reads a signed batch's instructions and signatures. It calls parsed with each instruction, unless parsed is
// nil. An error means that the batch is bad.
func (b *Batch) Packed(parsed func(index int, body *instruction.Instruction)) (*instruction.Packed, error) {
	return instruction.ReadPacked(b.Bodies, b.signatures(), parsed)
}

// Whole puts a signed batch's instructions together again, as their desks sent them. If it fails, the batch is bad.
func (b *Batch) Whole() ([][]byte, error) {
	packed, err := b.Packed(nil)
	if err != nil {
		return nil, err
	}
	return packed.Unpack(), nil
}
