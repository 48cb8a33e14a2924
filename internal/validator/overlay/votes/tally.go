// Package votes adds up the votes for one statement into a certificate.
//
// Checking 2,000 votes one by one would take a collector seconds, and checking their sum takes a few milliseconds.
// So a Tally takes votes unchecked, and verifies only the sum. One wrong signature spoils that. So it keeps each peer's
// part apart, finds the liars by halving the parts, and can undo what they sent without losing anyone else's votes.
//
// The same vote may come from several peers, since a leaf has several uplinks. It counts once.
//
// The package knows nothing of who may send what, or of when a certificate is needed. That is package overlay.
package votes

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A Ballot is a vote without its statement.
type Ballot struct {
	Signer    stake.Index
	Signature bls.Signature
}

// Vote returns the whole vote.
func (b Ballot) Vote(statement chain.Statement) chain.Vote {
	return chain.Vote{Statement: statement, Signer: b.Signer, Signature: b.Signature}
}

// A Tally gathers the votes for one statement.
type Tally struct {
	statement chain.Statement
	network   *chain.Network
	// parts are in the order in which their sources first sent anything.
	parts    []*part
	bySource map[stake.Index]*part
	signers  stake.Set
	// scale is nil until Weigh.
	scale             stake.Scale
	weight, threshold stake.Weight
}

// A part is the ballots that one peer sent.
type part struct {
	source  stake.Index
	signers stake.Set
	ballots []Ballot
	// recent are the signers whose ballots the source has refreshed since the last DropStaleCopies.
	recent stake.Set
}

// NewTally returns an empty tally. The network must be the statement's electorate.
func NewTally(statement chain.Statement, network *chain.Network) *Tally {
	return &Tally{statement: statement, network: network, bySource: map[stake.Index]*part{}}
}

// Weigh starts weighing the votes. Until it is called, HasQuorum is false. It is a step of its own because weighing a
// Validate statement means drawing a committee, which is costly, and the statement may be made up.
func (t *Tally) Weigh() {
	t.scale, t.threshold = t.network.Scale(t.statement), t.network.Threshold(t.statement)
	t.weight = stake.Weigh(t.scale, t.signers)
}

// IsWeighed reports whether Weigh has been called.
func (t *Tally) IsWeighed() bool { return t.scale != nil }

// HasQuorum reports whether the votes are enough for a certificate, if they are all true.
func (t *Tally) HasQuorum() bool { return t.scale != nil && t.weight.Reaches(t.threshold) }

// Weight returns what the votes weigh.
func (t *Tally) Weight() stake.Weight { return t.weight }

// Signers returns those whose votes are here. Don't modify the set.
func (t *Tally) Signers() stake.Set { return t.signers }

// IsEmpty reports whether no peer has a part.
func (t *Tally) IsEmpty() bool { return len(t.parts) == 0 }

// Open gives a peer a part, and reports whether it had none.
func (t *Tally) Open(source stake.Index) (opened bool) {
	if t.bySource[source] != nil {
		return false
	}
	t.bySource[source] = &part{source: source}
	t.parts = append(t.parts, t.bySource[source])
	return true
}

// Add puts a ballot into a peer's part, which must be open. It reports false if the part has it already, or if there is no such signer.
func (t *Tally) Add(source stake.Index, ballot Ballot) (added bool) {
	part := t.bySource[source]
	if part.signers.Has(ballot.Signer) || !t.network.Table.Has(ballot.Signer) {
		return false
	}
	part.signers.Add(ballot.Signer)
	part.ballots = append(part.ballots, ballot)
	t.count(ballot.Signer)
	return true
}

func (t *Tally) count(signer stake.Index) {
	if t.scale != nil && !t.signers.Has(signer) {
		t.weight = t.weight.Plus(t.scale.WeightOf(signer))
	}
	t.signers.Add(signer)
}

// Remove undoes all that a peer has sent. It goes by the others' sets and not their ballots, which may be 150 copies of
// every leaf's.
func (t *Tally) Remove(source stake.Index) {
	delete(t.bySource, source)
	t.parts = slices.DeleteFunc(t.parts, func(p *part) bool { return p.source == source })
	t.signers = nil
	for _, part := range t.parts {
		t.signers.AddAll(part.signers)
	}
	if t.IsWeighed() {
		t.weight = stake.Weigh(t.scale, t.signers)
	}
}

// SentBy returns the ballots that a peer has sent. Don't modify them.
func (t *Tally) SentBy(source stake.Index) []Ballot {
	if part := t.bySource[source]; part != nil {
		return part.ballots
	}
	return nil
}

// VoteOf returns a signer's vote, which nobody has checked, and the first peer that sent it. The signer must be among Signers.
func (t *Tally) VoteOf(signer stake.Index) (vote chain.Vote, source stake.Index) {
	part := t.parts[slices.IndexFunc(t.parts, func(p *part) bool { return p.signers.Has(signer) })]
	return part.ballots[slices.IndexFunc(part.ballots, func(ballot Ballot) bool { return ballot.Signer == signer })].Vote(t.statement), part.source
}

// Refresh notes that a peer has just sent a signer's ballot, for the first time or again.
func (t *Tally) Refresh(source, signer stake.Index) {
	if part := t.bySource[source]; part.signers.Has(signer) {
		part.recent.Add(signer)
	}
}

// DropStaleCopies saves memory in a long stall, in which leaves move from relay to relay. It drops a peer's copy of a
// ballot if that peer has not refreshed it since the last call, and another peer has. So the tally keeps all of its
// signers.
func (t *Tally) DropStaleCopies() {
	var recent stake.Set
	for _, part := range t.parts {
		for signer := range part.recent.All() {
			recent.Add(signer)
		}
	}
	for _, part := range t.parts {
		kept := slices.DeleteFunc(part.ballots, func(ballot Ballot) bool { return recent.Has(ballot.Signer) && !part.recent.Has(ballot.Signer) })
		part.ballots, part.signers, part.recent = nil, nil, nil // The old list would keep its room.
		for _, ballot := range kept {
			part.ballots = append(part.ballots, ballot)
			part.signers.Add(ballot.Signer)
		}
	}
}
