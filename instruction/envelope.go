package instruction

import (
	"crypto/ed25519"
	"fmt"
)

var errWrongSeal = invalid("instruction", "is malformed: it must end with one signature for each signer, and no path")

// An Envelope is one whose instructions have been read and found valid. A Verifier has yet to check its signatures.
type Envelope struct {
	Sealed
	// SignedAt is the latest time that any of its signatures gives, its dispatch among them, in Unix milliseconds.
	SignedAt int64
	// DatedByDispatch says that its other signatures don't show when it was sent.
	DatedByDispatch bool
	// Deadlines has the Deadline of each of its instructions, without repeats in a row.
	Deadlines []int64

	signers
	wantsHints bool
}

// An ItemError is what is wrong with one of an envelope's several instructions.
type ItemError struct {
	Index int
	Err   error
}

func (e *ItemError) Error() string { return fmt.Sprintf("instruction %d: %v", e.Index, e.Err) }
func (e *ItemError) Unwrap() error { return e.Err }

// FaultAt returns the fault of one instruction as an *ItemError, or as it is if the envelope has no other.
func (s Sealed) FaultAt(index int, fault error) error {
	if len(s.Bodies) == 1 {
		return fault
	}
	return &ItemError{index, fault}
}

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
	e := &Envelope{Sealed: s, signers: newSigners(len(s.Bodies))}
	var in Instruction
	for index, body := range s.Bodies {
		err := in.ParseBody(body)
		if err == nil {
			err = e.add(index, &in, body)
		}
		if err != nil {
			return nil, s.FaultAt(index, err)
		}
		e.note(&in)
		if visit != nil {
			visit(index, &in)
		}
	}
	if len(s.Seal) != seedSizeFor(len(s.Bodies))+len(e.consents)*ed25519.SignatureSize {
		return nil, errWrongSeal
	}
	if err := e.noteDispatch(); err != nil {
		return nil, err
	}
	e.finish(e.seed(), s.Bodies)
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

func (e *Envelope) seed() []byte { return e.Seal[:seedSizeFor(len(e.Bodies))] }

func (e *Envelope) signature(signer int) []byte {
	return e.Seal[len(e.seed())+signer*ed25519.SignatureSize:][:ed25519.SignatureSize]
}
