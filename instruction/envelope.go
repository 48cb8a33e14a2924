package instruction

import (
	"crypto/ed25519"
	"fmt"
)

// An Envelope is one whose instructions have been read and found valid. A Verifier has yet to check its signatures.
type Envelope struct {
	Sealed
	// SignedAt is the latest time that any of its signatures gives, in Unix milliseconds.
	SignedAt int64
	// Deadlines has the Deadline of each of its instructions, without repeats in a row.
	Deadlines []int64

	consents   []consent
	signatures []byte
}

// An ItemError is what is wrong with one of an envelope's several instructions.
type ItemError struct {
	Index int
	Err   error
}

func (e *ItemError) Error() string { return fmt.Sprintf("instruction %d: %v", e.Index, e.Err) }
func (e *ItemError) Unwrap() error { return e.Err }

// ParseEnvelope is ReadSealed and then Open.
func ParseEnvelope(data []byte) (*Envelope, error) {
	sealed, err := ReadSealed(data)
	if err != nil {
		return nil, err
	}
	return sealed.Open(nil)
}

// Open validates the instructions, and works out what each signer must have signed. Errors wrap a *FieldError. Unless
// visit is nil, it is called with each valid instruction. It must not keep that, since the memory is used for the next.
func (s Sealed) Open(visit func(index int, in *Instruction)) (*Envelope, error) {
	e, signers := &Envelope{Sealed: s}, newSigners(len(s.Bodies))
	var in Instruction
	for index, body := range s.Bodies {
		err := in.ParseBody(body)
		if err == nil {
			err = signers.add(index, &in, body)
		}
		if err != nil && len(s.Bodies) > 1 {
			err = &ItemError{index, err}
		}
		if err != nil {
			return nil, err
		}
		e.note(&in)
		if visit != nil {
			visit(index, &in)
		}
	}
	seed := seedSizeFor(len(s.Bodies))
	if len(s.Seal) != seed+len(signers.consents)*ed25519.SignatureSize {
		return nil, ErrMalformed
	}
	e.consents, e.signatures = signers.finish(s.Seal[:seed], s.Bodies), s.Seal[seed:]
	return e, nil
}

func (e *Envelope) note(in *Instruction) {
	e.SignedAt = max(e.SignedAt, in.SignedAt())
	if last := len(e.Deadlines) - 1; last < 0 || e.Deadlines[last] != in.Deadline() {
		e.Deadlines = append(e.Deadlines, in.Deadline())
	}
}

// Signatures returns one for each signer, the sender's first.
func (e *Envelope) Signatures() []Signature {
	signatures := make([]Signature, len(e.consents))
	for i := range signatures {
		signatures[i] = e.consents[i].signature()
		copy(signatures[i].Bytes[:], e.signature(i))
	}
	return signatures
}

func (e *Envelope) signature(signer int) []byte {
	return e.signatures[signer*ed25519.SignatureSize:][:ed25519.SignatureSize]
}
