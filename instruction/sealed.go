package instruction

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Checking a signature takes several times as long as all else that a node does for a transfer. So a member sends its
// instructions in envelopes. Each signer signs once for a whole envelope, which travels from the desk to every disk
// without being taken apart. Its instructions are executed in order, and any may settle without the rest.
//
// An instruction that is signed alone is an envelope of one, with the same bytes.
const (
	// MaxEnvelopeCount is the most instructions in an envelope.
	MaxEnvelopeCount = 1 << maxPathLength
	// MaxEnvelopeLoad bounds an envelope's Load without its dispatch, and with that its size. The largest fits in a batch.
	MaxEnvelopeLoad = 500 << 10

	// severalMark is the first byte of an envelope of two or more. No kind has that number.
	severalMark = 0
	// minBodySize is that of the shortest body. It keeps what is read from hostile bytes from being many times their size.
	minBodySize = 9
)

// ErrMalformedEnvelope means that some bytes are not an envelope, whatever its instructions are like.
var ErrMalformedEnvelope = invalid("envelope", "is malformed")

// Sealed is an envelope whose instructions have been told apart, but not read. It is never modified.
type Sealed struct {
	// Dispatch is the sending signature that goes in front of it, or nil: see Sending.
	Dispatch []byte
	// Contents is the part that has the Bodies. Envelopes with the same Contents do the same.
	Contents []byte
	// Seal is the rest: the seed and the signatures. A node that only replays a final block may lack it.
	Seal   []byte
	Bodies [][]byte
	// Hints make its signatures quicker to check, and are no part of it. They are nil, or of HintsSize.
	Hints []byte
}

// ReadSealed finds the parts of an encoded envelope, which then share data. It validates no instruction.
func ReadSealed(data []byte) (Sealed, error) {
	dispatch, data, err := cutDispatch(data)
	if err != nil {
		return Sealed{}, err
	}
	size, bodies := 0, [][]byte(nil)
	if len(data) > 0 && data[0] == severalMark {
		r := wire.NewReader(data[1:])
		if bodies = readBodies(r); r.Err() != nil {
			return Sealed{}, ErrMalformedEnvelope
		}
		size = len(data) - r.Remaining()
	} else if _, _, size = skim(data); size >= minBodySize && len(data) <= MaxSize {
		bodies = [][]byte{data[:size:size]}
	} else {
		_, err := Decode(data)
		return Sealed{}, err
	}
	s := Sealed{Contents: data[:size:size], Seal: data[size:], Bodies: bodies}
	if load := s.Load(); load > MaxEnvelopeLoad {
		return Sealed{}, invalid("envelope", "counts for %d bytes, over the limit of %d", load, MaxEnvelopeLoad)
	}
	s.Dispatch = dispatch
	return s, nil
}

func readBodies(r *wire.Reader) [][]byte {
	bodies := make([][]byte, r.Count(min(MaxEnvelopeCount, r.Remaining()/minBodySize)))
	if len(bodies) < 2 {
		r.Fail("too few instructions")
	}
	for i := range bodies {
		if bodies[i] = r.Bytes(MaxSize); len(bodies[i]) < minBodySize {
			r.Fail("an instruction is too short")
		}
	}
	return bodies
}

// Encode returns the envelope's encoding.
func (s Sealed) Encode() []byte { return slices.Concat(s.Dispatch, s.Contents, s.Seal) }

// Size is the length of its encoding.
func (s Sealed) Size() int { return len(s.Dispatch) + len(s.Contents) + len(s.Seal) }

// Sender returns the sender of its first instruction, which in a valid envelope is that of all.
func (s Sealed) Sender() uint64 { return SenderOf(s.Bodies[0]) }
