// Package condition says how a node and the network are doing, in a word. A validator works out its own condition, and
// tells its ledger node. The ledger node shows desks the worse of that condition and its own.
package condition

// A Condition is the state of a node, in a word.
type Condition uint8

const (
	// CatchingUp nodes answer nothing about the chain.
	CatchingUp Condition = iota
	Healthy
	// Emergency means that the first iterations of the open height have failed.
	Emergency
	// Repairing means that an archive has a gap in its history, or lacks desks' signatures for some of it.
	Repairing
	// Stalled means that the open height has had no quorum for some time, or that the relay's ledger node is cut off
	// from the others.
	Stalled
	// Halted means that the node has raised an alarm, or can't follow the chain.
	Halted
	// Retired means that the validator has lost its stake, and no longer follows the chain.
	Retired

	// Conditions is the number of conditions.
	Conditions
)
