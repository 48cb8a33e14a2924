package ledgertest

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Envelopes parses envelopes that are known to be valid.
func Envelopes(encoded ...[]byte) (all []*instruction.Envelope) {
	for _, data := range encoded {
		all = append(all, must.Get(instruction.ParseEnvelope(data)))
	}
	return all
}

// Sealed is Envelopes without opening them.
func Sealed(encoded ...[]byte) (all []instruction.Sealed) {
	for _, data := range encoded {
		all = append(all, must.Get(instruction.ReadSealed(data)))
	}
	return all
}
