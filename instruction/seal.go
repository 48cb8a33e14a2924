package instruction

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Draft is an instruction with the keys that have yet to sign it. Any signatures that it has already, such as one that
// a counterparty made offline, are kept.
type Draft struct {
	*Instruction
	Signers []Signer
}

// Seal signs the first drafts as one envelope. The length of the result's Bodies says how many: call it again with the
// rest. It changes no draft. random must be secret, like crypto/rand.Reader.
//
// An envelope ends where it is full, or before a draft that is invalid or has another first signer. Signers differ if
// their times do, so give them all the same: see Signer.At. Seal fails if the first draft is invalid, or a key can't sign.
func Seal(chainID [32]byte, random io.Reader, drafts ...Draft) (Sealed, error) {
	s := sealer{signers: newSigners(len(drafts)), listed: make([]byte, 0, usualBodySize*min(len(drafts), MaxEnvelopeCount))}
	if err := s.add(drafts[0]); err != nil {
		return Sealed{}, err
	}
	for s.count < min(len(drafts), MaxEnvelopeCount) && s.add(drafts[s.count]) == nil {
	}
	sealed := s.contents()
	seed := make([]byte, seedSizeFor(s.count), seedSize+len(s.sources)*ed25519.SignatureSize)
	if _, err := io.ReadFull(random, seed); err != nil {
		return Sealed{}, fmt.Errorf("drawing an envelope's seed: %w", err)
	}
	sealed.Seal = seed
	var message []byte
	for i, c := range s.signers.finish(seed, sealed.Bodies) {
		source := &s.sources[i]
		if source.key != nil {
			message = c.appendMessage(message[:0], chainID)
			var err error
			if source.bytes, err = source.key.SignMessage(message); err != nil {
				return Sealed{}, err
			}
		}
		sealed.Seal = append(sealed.Seal, source.bytes[:]...)
	}
	return sealed, nil
}

const (
	usualBodySize = 128
	// framingLoad is the most that an envelope's mark, count and seed add to its load.
	framingLoad = 3 + SealWeight*seedSize
)

var errEnvelopeEnds = invalid("envelope", "has no place for the instruction")

// A sealer is an envelope that is being filled.
type sealer struct {
	signers signers
	// sources has one for each of the signers' consents.
	sources []signatureSource
	// listed is the bodies so far, each after its length.
	listed      []byte
	count, load int

	// next and body are the draft in hand, whose memory is used again.
	next Instruction
	body []byte
}

// A signatureSource is a key, or else a signature that came with a draft.
type signatureSource struct {
	key   *Signer
	bytes [ed25519.SignatureSize]byte
}

// add changes nothing if it fails.
func (s *sealer) add(draft Draft) error {
	in := s.withAllSigners(draft)
	if err := in.Validate(); err != nil {
		return err
	}
	s.body = in.AppendBody(s.body[:0])
	sources := s.sources
	for i := range in.Signatures {
		source := draft.sourceOf(&in.Signatures[i])
		signer, known := 0, s.count > 0
		if i > 0 {
			signer, known = s.signers.cosigners[in.Signatures[i].signing()]
		}
		if !known {
			sources = append(sources, source)
		} else if source.key == nil || sources[signer].key == nil || source.key.Public() != sources[signer].key.Public() {
			return errEnvelopeEnds
		}
	}
	load := s.load + varintSize(uint64(len(s.body))) + len(s.body) + ExecutionCost(s.body) + (len(sources)-len(s.sources))*SealWeight*ed25519.SignatureSize
	if load+framingLoad > MaxEnvelopeLoad {
		return errEnvelopeEnds
	}
	listed := wire.AppendBytes(s.listed, s.body)
	if err := s.signers.add(s.count, in, listed[len(listed)-len(s.body):]); err != nil {
		return err
	}
	s.sources, s.listed, s.count, s.load = sources, listed, s.count+1, load
	return nil
}

// withAllSigners returns a copy of the draft's instruction that names those who have yet to sign, too.
func (s *sealer) withAllSigners(draft Draft) *Instruction {
	signatures := append(s.next.Signatures[:0], draft.Signatures...)
	s.next = *draft.Instruction
	s.next.Signatures = signatures
	for i := range draft.Signers {
		s.next.putSignature(draft.Signers[i].unsigned())
	}
	return &s.next
}

func (d Draft) sourceOf(signature *Signature) signatureSource {
	for i := range slices.Backward(d.Signers) {
		if d.Signers[i].Member == signature.Member {
			return signatureSource{key: &d.Signers[i]}
		}
	}
	return signatureSource{bytes: signature.Bytes}
}

// contents returns the envelope without its seal.
func (s *sealer) contents() Sealed {
	start, rest := binary.AppendUvarint([]byte{severalMark}, uint64(s.count)), s.listed
	if s.count == 1 {
		start, rest = nil, wire.NewReader(s.listed).Bytes(MaxSize)
	}
	sealed, _ := ReadSealed(slices.Concat(start, rest)) // Can't fail: add has checked all that it does.
	return sealed
}
