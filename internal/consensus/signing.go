package consensus

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/chain"
)

// record is the memory that keeps a validator within the signing rules.
//
// It signs only about its tip (Attest, Seal) and the height above (the rest).
// The tip never falls, not even across a restart, because its certificate is
// saved with every vote. No rule spans more than two heights, so statements
// below the tip's height can't conflict with anything still to be signed, and
// are forgotten.
type record struct {
	signed   []chain.Statement
	savedTip *chain.Certificate
	breach   func(a, b chain.Statement) (chain.Rule, bool)
}

// isRecorded reports whether a rule constrains the kind. Validate and Request
// promise nothing about the future, so they needn't wait for the disk.
func isRecorded(kind chain.Kind) bool { return kind != chain.Validate && kind != chain.Request }

func (r *record) permits(statement chain.Statement) bool {
	return !slices.ContainsFunc(r.signed, func(signed chain.Statement) bool {
		_, broken := r.breach(signed, statement)
		return broken
	})
}

func (r *record) forgetBelow(height uint64) {
	r.signed = slices.DeleteFunc(r.signed, func(signed chain.Statement) bool { return signed.Height < height })
}

// maySign reports whether sign would succeed.
func (c *Core) maySign(statement chain.Statement) bool {
	return c.admitted(statement.Height) && c.record.permits(statement)
}

// sign is the only use of the vote key.
func (c *Core) sign(statement chain.Statement) (vote chain.Vote, signed bool) {
	if !c.maySign(statement) {
		return vote, false
	}
	if isRecorded(statement.Kind) && !slices.Contains(c.record.signed, statement) {
		if tip := c.forest.tip; tip != c.record.savedTip {
			c.record.savedTip = tip
			c.save(Record{Tip: tip})
		}
		c.record.signed = append(c.record.signed, statement)
		c.save(Record{Signed: &statement})
	}
	return chain.Vote{Statement: statement, Signer: c.self, Signature: c.signer.Sign(c.network.Message(statement))}, true
}

// vote signs a statement, if the rules allow, and sends the vote on its way.
func (c *Core) vote(statement chain.Statement) bool {
	vote, signed := c.sign(statement)
	if !signed {
		return false
	}
	votes := &Votes{Statement: statement, Ballots: []Ballot{{c.self, vote.Signature}}}
	if c.relay != nil {
		c.receiveVotes(c.self, votes)
	} else {
		c.sendOwnVote(votes)
	}
	return true
}
