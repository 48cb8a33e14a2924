package instruction

import (
	"crypto/ed25519"

	"github.com/tidewater-clearing/tidewater/internal/protocol/equation"
)

// Half of the work of checking a signature is a square root, which is the same at every node. So the relay that admits an
// envelope passes its results on, as hints: one for each signature of the seal, and then one for the dispatch. They are
// neither signed nor trusted, and no verdict depends on them.

const hintSize = len(equation.Hint{})

// HintsSize is the length of the envelope's Hints, if it has any.
func (s Sealed) HintsSize() int {
	return (len(s.Seal)/ed25519.SignatureSize + min(len(s.Dispatch), 1)) * hintSize
}

// hint returns nil if the envelope has none for the signature with that index.
func (s *Sealed) hint(index int) *equation.Hint {
	if len(s.Hints) < (index+1)*hintSize {
		return nil
	}
	return (*equation.Hint)(s.Hints[index*hintSize:])
}

// WantHints has VerifyEnvelopes fill in the envelope's Hints, so nothing else may use the envelope during that call.
func (e *Envelope) WantHints() { e.Hints, e.wantsHints = make([]byte, e.HintsSize()), true }
