package instruction

import "crypto/ed25519"

// With these, a full block of any kind takes no longer to execute than one of plain transfers.
// journal/floods.md and journal/execution.md have the measurements.
const (
	usualExecutionCost = 300
	// A Cancel ends an old trade, which is in no cache, and writes its leaves too.
	cancelExecutionCost = 500
)

// Load returns how many bytes an encoded instruction or body counts for in a block and in its member's share: its
// size if it had been signed alone, and its execution cost. So neither its desk nor a relay can change that by grouping.
func Load(encoded []byte) int {
	_, signers, body := skim(encoded)
	return body + signers*ed25519.SignatureSize + ExecutionCost(encoded)
}

// ExecutionCost returns how many bytes an encoded instruction or body counts for in a block beyond its size,
// because it takes longer to execute than a plain transfer. Only a FOP, DVP or PAY without a schedule has none,
// so a new kind is taken to be dear until someone shows otherwise.
//
// It reads only the first byte, and never the ledger, so that all relays agree on whether a block is too large.
func ExecutionCost(encoded []byte) int {
	if len(encoded) == 0 {
		return 0
	}
	switch Kind(encoded[0]) { // A schedule sets the top bit, and so matches none of these.
	case FOP, DVP, Pay:
		return 0
	case Cancel:
		return cancelExecutionCost
	}
	return usualExecutionCost
}
