// Package link is all that a validator and its ledger node say to each other.
//
// The validator orders blocks, and never looks inside one. Its ledger node holds their contents, executes them and
// serves desks. The validator signs for both, so the vote key stays away from anything that a desk has sent.
//
//	validator                                ledger node
//	    | --- Validated, Certified ------------> |   follow this chain
//	    | <-------------- Want, Progress ------- |   I lack this block; I have got this far
//	    | <-------------- Recalled ------------- |   you seem to have lost this block
//	    | --- Check ---------------------------> |   may I sign Check for this candidate?
//	    | <-------------- Verdict -------------- |
//	    | <-------------- Executed ------------- |   the results, for Execute or a candidate's header
//	    | --- Select --------------------------> |   I am to propose
//	    | <-------------- Selection ------------ |
//	    | --- Ping ----------------------------> |   do you still work?
//	    | <-------------- Pong ----------------- |
//	    | <-------------- ObserverNonce -------- |   get this into a block
//	    | --- Landmark ------------------------> |   is this peer's old block on our chain?
//	    | <-------------- Forked --------------> |   two final blocks conflict: stop
//
// Neither ever waits for the other. A validator whose ledger node is slow, stale or dead goes on voting, but signs no
// Check or Execute. Messages arrive in order, or else the link is made afresh. A new link starts with a Progress, and
// each side says again whatever still matters, so neither has to remember what the other knew.
package link

import (
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A Notice goes from a validator to its ledger node. Every certificate in it has been verified.
type Notice interface{ notice() }

// Validated is a whole block that is ratified, or may be.
type Validated struct {
	Block *chain.Block
	// From is a validator whose ledger node should have the block's batches.
	From stake.Index
	// Favourite says that the block is likely to be ratified, and so is worth executing ahead of its certificate.
	Favourite bool
}

// Certified is a certificate of Ratify, Attest or Seal that is better than the last of its kind.
type Certified struct {
	Certificate *chain.Certificate
	From        stake.Index
}

// Check asks for a Verdict on a candidate. No Verdict comes unless the candidate's parent is, or becomes, the tip.
type Check struct {
	Candidate *chain.Block
	From      stake.Index
	// OwedBefore, unless it is zero, makes the candidate unfit if it censors: if it leaves out batches that were
	// already waiting at this time.
	OwedBefore time.Time
}

// Canvass says that the validator is about to propose, so its ledger node should ask the others for any batches that it lacks.
type Canvass struct{}

// Select asks for a Selection for a child of the tip.
type Select struct{ Parent chain.Hash }

// Ping asks for a Pong, by which the validator tells whether its ledger node hangs: see package watchdog.
type Ping struct{}

// A Report goes from a ledger node to its validator.
type Report interface{ report() }

// Progress is how far the ledger node has got.
type Progress struct {
	// Fresh marks the first report on a link.
	Fresh bool
	// Final is the newest final block on the ledger node's disk. The validator no longer needs to keep blocks up to
	// that height for the ledger node.
	Final chain.FinalBlock
	// Isolated means that the ledger nodes that it can reach hold too little stake to vouch for its batches.
	Isolated bool
	// Repairing means that it is an archive, and may lack some blocks or desks' signatures.
	Repairing bool
}

// Reach names the relays whose ledger nodes this one has links to, itself included. It is sent while a change is proposed.
type Reach struct{ Relays stake.Set }

// Build says what the ledger node runs. It follows a Progress that is Fresh, and so comes before any results.
type Build struct{ epoch.Build }

// Barred names the operators whose word the ledger no longer takes. It is sent when that changes, and a new link begins with none.
type Barred struct{ Operators epoch.BarredOperators }

// Executed gives what executing a block did.
type Executed struct {
	Block   chain.Hash
	Height  uint64
	Results chain.Results
	// Change is the change of the stake table whose hash is in Results, if the ledger node has it.
	Change *epoch.Change
}

// A Verdict answers Check. A fit candidate's batches are on disk, all their signatures are right, and its header agrees with the ledger.
type Verdict struct {
	Candidate chain.Hash
	Fit       bool
}

// A Selection answers Select with the batches that are waiting.
type Selection struct {
	Parent  chain.Hash
	Batches []chain.Hash
	// Full says that more batches may be waiting than the block has room for.
	Full bool
	// NeededTime is the earliest time at which the block carries out all of their instructions.
	NeededTime uint64
}

// A Want asks the validator for a ratified block that the ledger node lacks. It replaces any earlier Want. The zero
// Want asks for nothing.
type Want struct {
	Block chain.Hash
	// Ancestors is how many of the blocks below it are lacking too.
	Ancestors uint64
}

// Recalled follows a Want for a block that the ledger node has kept on its disk, and that the validator has not shown it.
type Recalled struct{ Block *chain.Block }

// A Pong answers Ping, once the ledger node has finished all the jobs that it had when the Ping arrived.
type Pong struct{}

// Listening says where a ledger node on a machine of its own takes calls from others, and so from a standby.
type Listening struct{ Address string }

// A Pulse answers each Standing at once, from a ledger node on a machine of its own. No job delays it.
type Pulse struct {
	// Lacks says that it waits for a block's batches, and HearsNobody that no other relay has spoken since the last Pulse.
	Lacks, HearsNobody bool
}

// Serving says where a ledger node on a machine of its own takes desks' calls. As a notice, it has one that stands by pass its
// own desks' calls on to there.
type Serving struct{ Address string }

// Knock asks a standby to see whether it could call the other relays. It sends one back once as many of their machines have
// answered as it would need if it were active.
type Knock struct{}

// ObserverNonce asks the validator to get the nonce of a member's observer into a block.
type ObserverNonce struct {
	Member uint64
	Nonce  chain.Nonce
}

// Forked carries the proof of a fork. A ledger node reports one that it has found, and its validator checks that. A
// validator sends the one for which it has halted, and then its ledger node halts too.
type Forked struct {
	Proof *chain.Fork
	// From is the validator that answers for the proof: the sender of a Landmark, or else this one.
	From stake.Index
}

// A Landmark is a peer's seal of an old block, and is the one certificate that comes unverified. If the ledger has another
// block at that height, the answer is Forked.
type Landmark struct {
	Seal *chain.Certificate
	From stake.Index
}

func (Validated) notice() {}
func (Certified) notice() {}
func (Check) notice()     {}
func (Canvass) notice()   {}
func (Select) notice()    {}
func (Ping) notice()      {}
func (Landmark) notice()  {}
func (Forked) notice()    {}
func (Serving) notice()   {}
func (Knock) notice()     {}

func (Progress) report()      {}
func (Executed) report()      {}
func (Verdict) report()       {}
func (Selection) report()     {}
func (Want) report()          {}
func (Recalled) report()      {}
func (Reach) report()         {}
func (Build) report()         {}
func (Barred) report()        {}
func (Pong) report()          {}
func (Forked) report()        {}
func (ObserverNonce) report() {}
func (Listening) report()     {}
func (Pulse) report()         {}
func (Serving) report()       {}
func (Knock) report()         {}

// IsKnownIn reports whether a validator knows a report, if its build supports a protocol version and no later one. It
// would end the link at one that it doesn't know.
func IsKnownIn(version uint32, report Report) bool {
	switch report.(type) {
	case Reach, Recalled, Build:
		return version >= genesis.Version4
	case Barred:
		return rule.LedgersNameBarredOperators.HoldsIn(version)
	case Pulse, Serving, Knock:
		return rule.TwinsShareTheWork.HoldsIn(version)
	}
	return true
}
