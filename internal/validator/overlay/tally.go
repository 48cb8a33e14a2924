package overlay

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/votes"
)

const (
	// maxTalliesPerPeer bounds the tallies that one peer has votes in. Beyond it, the peer's votes are withdrawn from
	// its oldest tally. No other peer's votes are touched.
	maxTalliesPerPeer = 96
	// Once a relay has manyTallies, a leaf's vote opens a new tally only for a statement that the relay knows to be
	// real. But another of the leaf's uplinks may have shown it a block first. So its last maxSetAside votes for
	// unknown statements are set aside until the relay knows more.
	manyTallies, maxSetAside = 1024, 3
	// Once a relay has manyTallies, a peer keeps its part only in the last maxUnknown tallies whose statements the
	// relay doesn't know to be real. Each new statement is compared with every tally, so 150 relays that kept 96 each
	// would leave the relay no time to vote.
	maxUnknown = 6
	// A relay may claim to carry every leaf's vote, so in a stall 150 relays could fill gigabytes. So a relay's parts
	// may have manyBallots in all, or more if it has many leaves: see trimParts.
	manyBallots = 8192
)

// A tally is the votes for one statement, and what this relay has done about them.
type tally struct {
	*votes.Tally
	statement chain.Statement
	network   *chain.Network
	// header is that of the block, if it has no proposer and the votes are ledger nodes'.
	header   *chain.Header
	quorumAt time.Time
	// certificate is nil until the votes have been added up and verified. roll is their sum as it was last reported.
	certificate, roll *chain.Certificate
	// published is set once the certificate has been sent out, and rolled once the roll has been dealt with. withheld is set
	// if that was by not sending it.
	published, rolled, withheld bool
	// reported is how many Ready votes there were when they were last added up, and reportedIn is the open height
	// then. reportAt is when to add them up again.
	reported   int
	reportedIn uint64
	reportAt   time.Time
	// suspect is set if one of its signers may also have a vote in a tally that conflicts with it: see evidence.go.
	suspect bool
	forwarding
}

func (t *tally) votes(ballots []Ballot) *Votes { return &Votes{t.statement, ballots, t.header} }
