package overlay

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// collect makes one certificate if it can, and reports whether anything changed.
func (r *Router) collect() bool {
	for _, t := range r.relay.tallies {
		if t.scale == nil {
			r.weigh(t)
		}
		if !t.hasQuorum() {
			continue
		}
		if t.quorumAt.IsZero() {
			t.quorumAt = r.clock.Now
		}
		if t.certified || !r.core.Needs(t.statement) || t.statement.Kind == chain.Validate && !r.core.Knows(t.statement) {
			continue
		}
		certificate, expelled := r.addUp(t)
		if certificate != nil {
			t.certified = true
			r.core.AdoptCertificate(r.self, certificate)
			r.passOn(certificate, true)
		}
		if certificate != nil || expelled {
			return true
		}
	}
	return false
}

// addUp returns the sum of a tally's votes. If that is wrong, it expels the liars instead.
func (r *Router) addUp(t *tally) (certificate *chain.Certificate, expelled bool) {
	parts := t.distinct()
	sum, valid := t.sumOf(parts)
	if !valid {
		return nil, r.expelLiars(t, parts)
	}
	return &chain.Certificate{Statement: t.statement, Signers: slices.Clone(t.signers), Sum: sum}, false
}

// expelLiars traces a wrong sum to its senders, and reports whether it found any.
//
// A sum also fails when its signers have picked keys that cancel out, which is no fault of
// the relay that carried their votes. Without any one of them the rest no longer cancel, so
// two more checks tell the cases apart, however many votes the suspect has sent.
func (r *Router) expelLiars(t *tally, parts []*part) (found bool) {
	valid := func(parts ...*part) bool { _, valid := t.sumOf(parts); return valid }
	for _, suspect := range bisect(parts, func(parts []*part) bool { return valid(parts...) }) {
		first, rest := &part{ballots: suspect.ballots[:1]}, &part{ballots: suspect.ballots[1:]}
		if !valid(first) || len(rest.ballots) > 0 && !valid(rest) {
			r.expel(suspect.source)
			found = true
		}
	}
	return found
}

func (t *tally) sumOf(parts []*part) (sum bls.Sum, valid bool) {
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
