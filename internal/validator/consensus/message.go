package consensus

import (
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A Message passes between cores. Nothing in one is trusted until it is checked.
type Message interface {
	// Append appends the message's encoding, which Decode reads.
	Append(out []byte) []byte
}

// A Candidate is a proposer's block, on its way to the relays and the committee.
type Candidate struct {
	Block     *chain.Block
	Signature bls.Signature
	// Parent shows the parent ratified, to a relay that may not have heard yet.
	Parent *chain.Certificate
}

// Warranted is a block with its warrant.
type Warranted struct{ Block *chain.Block }

// A PreviewRequest asks an uplink for a height's previews.
type PreviewRequest struct{ Height uint64 }

// A Preview is a block whose warrant is likely to follow.
type Preview struct{ Block *chain.Block }

// Certified carries a certificate.
type Certified struct {
	Certificate *chain.Certificate
	// Spread asks a relay to tell all the others, if it is news.
	Spread bool
}

// Votes are signatures of one statement: a leaf's own, or those that a relay
// has checked and answers for.
type Votes struct {
	Statement chain.Statement
	Ballots   []Ballot
}

// A Ballot is one signer's part of Votes.
type Ballot struct {
	Signer    stake.Index
	Signature bls.Signature
}

// A BlockRequest asks for a block with its warrant.
type BlockRequest struct{ Block chain.Hash }

// A CheckIn says that the proposer of an iteration that is about to open is ready.
type CheckIn struct {
	Height    uint64
	Iteration uint32
}

// A Roll lists those whom a collector has heard vote at a height.
type Roll struct {
	Height  uint64
	Present stake.Set
}

// An Outlook is a relay's advice to its leaves.
type Outlook struct {
	Height uint64
	// Hopeful is the lowest iteration that may still succeed.
	Hopeful uint32
	// Present is the stake that answered the last roll call.
	Present uint64
}

// A Position says how far its sender has got, so that the receiver can send
// what it lacks.
type Position struct {
	Tip, Attested Place
	Sealed        uint64
	// Wave and Lowest are the wave and the lowest validated iteration above the tip.
	Wave, Lowest uint32
	// Returning asks for a Reminder.
	Returning bool
	// Reply is set on an answer, which gets none.
	Reply bool
}

// A Reminder shows a returning validator the last vote of its own that a relay saw.
type Reminder struct{ Vote chain.Vote }

// A Place is a height and an iteration.
type Place struct {
	Height    uint64
	Iteration uint32
}

// Beats is the fork choice: the higher height, and within it the lower iteration.
func (p Place) Beats(other Place) bool {
	return p.Height > other.Height || p.Height == other.Height && p.Iteration < other.Iteration
}
