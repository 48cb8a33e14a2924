package votes

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// AddUp returns the verified sum of the votes, whether or not they are a quorum. If
// the sum is wrong it returns nil, and the peers that sent wrong signatures, if any did.
func (t *Tally) AddUp() (certificate *chain.Certificate, liars []stake.Index) {
	parts := t.distinct()
	sum, valid := t.sumOf(parts)
	if !valid {
		return nil, t.findLiars(parts)
	}
	return &chain.Certificate{Statement: t.statement, Signers: slices.Clone(t.signers), Sum: sum}, nil
}

// VerifyEach reports whether every one of some ballots for the statement is right. They needn't be in the tally.
func (t *Tally) VerifyEach(ballots []Ballot) bool {
	signers, signatures := split(ballots)
	return t.network.Keys.VerifyEach(signers, t.network.Message(t.statement), signatures)
}

// distinct returns the parts without the ballots that an earlier part has.
func (t *Tally) distinct() (parts []*part) {
	var seen stake.Set
	for _, whole := range t.parts {
		fresh := &part{source: whole.source}
		for _, ballot := range whole.ballots {
			if !seen.Has(ballot.Signer) {
				seen.Add(ballot.Signer)
				fresh.ballots = append(fresh.ballots, ballot)
			}
		}
		if len(fresh.ballots) > 0 {
			parts = append(parts, fresh)
		}
	}
	return parts
}

// findLiars traces a wrong sum to the peers that sent wrong signatures.
//
// A sum also fails when its signers have picked keys that cancel out, which is no fault of the relay that carried
// their votes. But a suspect's ballots can't cancel both with and without the first of them. So if that one is right,
// and neither sum is, some signature is wrong. That is three checks at most, however many votes the suspect has sent.
func (t *Tally) findLiars(parts []*part) (liars []stake.Index) {
	valid := func(parts ...*part) bool { _, valid := t.sumOf(parts); return valid }
	for _, suspect := range bisect(parts, func(parts []*part) bool { return valid(parts...) }) {
		first, rest := &part{ballots: suspect.ballots[:1]}, &part{ballots: suspect.ballots[1:]}
		if !valid(first) || len(rest.ballots) > 0 && !valid(rest) && !valid(suspect) {
			liars = append(liars, suspect.source)
		}
	}
	return liars
}

func (t *Tally) sumOf(parts []*part) (sum bls.Sum, valid bool) {
	var ballots []Ballot
	for _, part := range parts {
		ballots = append(ballots, part.ballots...)
	}
	signers, signatures := split(ballots)
	sum, valid = t.network.Keys.Add(signatures)
	return sum, valid && t.network.Keys.VerifySum(signers, t.network.Message(t.statement), sum)
}

func split(ballots []Ballot) (signers []uint32, signatures []bls.Signature) {
	signers, signatures = make([]uint32, len(ballots)), make([]bls.Signature, len(ballots))
	for i, ballot := range ballots {
		signers[i], signatures[i] = uint32(ballot.Signer), ballot.Signature
	}
	return signers, signatures
}

// bisect finds the items to blame in a list that is known to be invalid.
func bisect[Item any](items []Item, valid func([]Item) bool) (guilty []Item) {
	if len(items) <= 1 {
		return items
	}
	first, second := items[:len(items)/2], items[len(items)/2:]
	if valid(first) {
		return bisect(second, valid)
	}
	guilty = bisect(first, valid)
	if !valid(second) {
		guilty = slices.Concat(guilty, bisect(second, valid))
	}
	return guilty
}
