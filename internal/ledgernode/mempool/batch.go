package mempool

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const (
	// MaxSize bounds a batch's load, and with that its size, so that checking one takes about 20 ms.
	MaxSize = 512 << 10
	// headerRoom is the most that a batch takes beside its envelopes.
	headerRoom = 64 + ed25519.SignatureSize
	// framingLoad is the most that a batch adds to an envelope's load, for the lengths of its contents and its seal.
	framingLoad = 3 + 3*instruction.SealWeight
	// minContentsSize keeps the decoded form of a hostile batch from being many times larger than its bytes.
	minContentsSize = 10
)

var errWrongSignatures = errors.New("these are not the batch's signatures")

// A Batch is a list of envelopes. It is never modified.
//
// A relay that replays final blocks doesn't need desks' signatures. So the envelopes' seals come last, and the part
// before them, the unsigned batch, holds their hash. A batch thus has the same digest, signed or unsigned.
// Between relays the envelopes' hints may follow the seals. They count for nothing, and are not stored.
type Batch struct {
	// Digest is the SHA-256 of Data, which is the unsigned batch.
	Digest chain.Hash
	Data   []byte
	// opened says that Open has succeeded.
	opened atomic.Bool
	// Size is the length of the signed batch, even if this copy is unsigned, so that all relays agree on it.
	Size int
	// Load is the measure, in bytes, by which blocks are limited and shared out. It is that of its envelopes, and
	// a little for their framing.
	Load int
	// Batcher is the relay that made the batch. That is only the batch's own word.
	Batcher stake.Index
	// Envelopes have no seals if the batch is unsigned. Count is the number of their instructions.
	Envelopes []instruction.Sealed
	Count     int

	// serial and isSigned give its slot. Decode doesn't check its batcher's signature.
	serial   uint64
	isSigned bool
	// signedHash is the SHA-256 of what comes before that signature.
	signedHash chain.Hash
	encoded    []byte
}

// Encode makes a signed batch of encoded envelopes. If any is malformed, so is the batch.
func Encode(batcher stake.Index, serial uint64, encoded [][]byte) []byte {
	envelopes := make([]instruction.Sealed, len(encoded))
	for i, data := range encoded {
		var err error
		if envelopes[i], err = instruction.ReadSealed(data); err != nil {
			envelopes[i].Contents = data
		}
	}
	return EncodeSealed(batcher, serial, envelopes)
}

// EncodeSealed makes a signed batch. The batcher and serial give its Slot, once it has
// been through WithSignature.
func EncodeSealed(batcher stake.Index, serial uint64, envelopes []instruction.Sealed) []byte {
	var seals []byte
	size := headerRoom
	for _, e := range envelopes {
		seals, size = wire.AppendBytes(seals, e.Seal), size+binary.MaxVarintLen32+len(e.Dispatch)+len(e.Contents)
	}
	hash := sha256.Sum256(seals)
	out := binary.BigEndian.AppendUint32(make([]byte, 4, size+len(seals)), uint32(len(seals)))
	out = binary.BigEndian.AppendUint32(append(out, hash[:]...), uint32(batcher))
	out = binary.AppendUvarint(binary.BigEndian.AppendUint64(out, serial), uint64(len(envelopes)))
	for _, e := range envelopes {
		out = append(append(binary.AppendUvarint(out, uint64(len(e.Dispatch)+len(e.Contents))), e.Dispatch...), e.Contents...)
	}
	binary.BigEndian.PutUint32(out, uint32(len(out)))
	return append(out, seals...)
}

// Fitting returns how many of the first envelopes fit in one batch.
func Fitting(envelopes []instruction.Sealed) int {
	load := headerRoom
	for count, e := range envelopes {
		if load += e.Load() + framingLoad; load > MaxSize {
			return count
		}
	}
	return len(envelopes)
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
	b.serial, b.Load = r.Uint64(), len(unsigned)+instruction.SealWeight*int(signaturesSize)
	b.readEnvelopes(r)
	if b.isSigned = r.Remaining() == ed25519.SignatureSize; b.isSigned {
		r.Take(ed25519.SignatureSize)
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("batch: %w", err)
	}
	if b.Load > MaxSize {
		return nil, fmt.Errorf("a batch counts for %d bytes with its execution costs, over the limit of %d", b.Load, MaxSize)
	}
	if len(b.signatures()) > 0 && (len(data) != b.Size || sha256.Sum256(b.signatures()) != hash) {
		return nil, errWrongSignatures
	}
	if err := b.readSeals(); err != nil {
		return nil, fmt.Errorf("a batch's seals: %w", err)
	}
	b.hash()
	return b, nil
}

// hash works out both of a batch's hashes in one pass.
func (b *Batch) hash() {
	hash, signed := sha256.New(), max(len(b.Data)-ed25519.SignatureSize, 0)
	hash.Write(b.Data[:signed])
	hash.Sum(b.signedHash[:0])
	hash.Write(b.Data[signed:])
	hash.Sum(b.Digest[:0])
}

func (b *Batch) readEnvelopes(r *wire.Reader) {
	b.Envelopes = make([]instruction.Sealed, r.Count(r.Remaining()/minContentsSize))
	for i := range b.Envelopes {
		e, err := instruction.ReadSealed(r.Bytes(MaxSize))
		if err != nil || len(e.Seal) > 0 {
			r.Fail("an envelope is malformed")
			return
		}
		b.Envelopes[i], b.Count, b.Load = e, b.Count+len(e.Bodies), b.Load+e.Load()-e.Size()
	}
}

func (b *Batch) readSeals() error {
	r := wire.NewReader(b.signatures())
	if r.Remaining() > 0 {
		for i := range b.Envelopes {
			e := &b.Envelopes[i]
			if e.Seal = r.Bytes(MaxSize); b.Load > instruction.MaxEnvelopeLoad && e.WithoutDispatch().Load() > instruction.MaxEnvelopeLoad {
				r.Fail("an envelope is too large")
			}
		}
	}
	return r.Finish()
}

// DecodeHinted is Decode for a batch in a message between relays, which may end with hints.
func DecodeHinted(data []byte) (*Batch, error) {
	sizes := wire.NewReader(data)
	size := min(uint64(sizes.Uint32())+uint64(sizes.Uint32()), uint64(len(data)))
	b, err := Decode(data[:size:size])
	if err != nil || len(data) == int(size) {
		return b, err
	}
	hints := wire.NewReader(data[size:])
	for i := range b.Envelopes {
		b.Envelopes[i].Hints = hints.Take(b.Envelopes[i].HintsSize())
	}
	if b.encoded = data; hints.Finish() != nil {
		return nil, errWrongSignatures
	}
	return b, nil
}

// appendHints appends the envelopes' hints to their encoded batch, with zeros for those that have none.
func appendHints(data []byte, envelopes []instruction.Sealed) []byte {
	for _, e := range envelopes {
		data = append(append(data, e.Hints...), make([]byte, e.HintsSize()-len(e.Hints))...)
	}
	return data
}

// forRelays is Signed, with the hints if the batch came with any. It is no longer than the batch's Load.
func (b *Batch) forRelays() []byte { return b.encoded }

// Signed returns the encoded batch with its signatures, or nil if it came without them.
func (b *Batch) Signed() []byte {
	if len(b.encoded) < b.Size {
		return nil
	}
	return b.encoded[:b.Size:b.Size]
}

func (b *Batch) signatures() []byte { return b.encoded[len(b.Data):min(b.Size, len(b.encoded))] }

// Signatures returns about how many signatures a batch has to check.
func (b *Batch) Signatures() int {
	size := b.Size - len(b.Data)
	for _, e := range b.Envelopes {
		size += len(e.Dispatch)
	}
	return size / ed25519.SignatureSize
}

// Open reads a signed batch's envelopes. An error means that the batch is bad.
func (b *Batch) Open() (opened []*instruction.Envelope, err error) {
	opened = make([]*instruction.Envelope, len(b.Envelopes))
	for i := range b.Envelopes {
		if opened[i], err = b.Envelopes[i].Open(nil); err != nil {
			return nil, err
		}
	}
	b.opened.Store(true)
	return opened, nil
}

// IsValid reports whether all the batch's instructions are. That takes no time if it has been opened.
func (b *Batch) IsValid() bool {
	if b.opened.Load() {
		return true
	}
	var in instruction.Instruction
	return !slices.ContainsFunc(BodiesOf(b), func(body []byte) bool { return in.ParseBody(body) != nil })
}

// BodiesOf returns the instructions of some batches, in order and without their signatures.
func BodiesOf(batches ...*Batch) [][]byte {
	count := 0
	for _, b := range batches {
		count += b.Count
	}
	bodies := make([][]byte, 0, count)
	for _, b := range batches {
		for i := range b.Envelopes {
			bodies = append(bodies, b.Envelopes[i].Bodies...)
		}
	}
	return bodies
}

// BodiesAt is BodiesOf for a block with a time, which is in Unix milliseconds. It leaves empty, so that they get no
// outcome, the bodies of an envelope whose dispatch is dated more than the tolerance later.
func BodiesAt(at int64, tolerance time.Duration, batches ...*Batch) [][]byte {
	bodies, first := BodiesOf(batches...), 0
	for _, b := range batches {
		for _, e := range b.Envelopes {
			if e.Sending().SentAt-at > tolerance.Milliseconds() {
				clear(bodies[first:][:len(e.Bodies)])
			}
			first += len(e.Bodies)
		}
	}
	return bodies
}
