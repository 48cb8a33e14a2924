package consensus

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// memory keeps a validator within the signing rules. Records bring it back after a restart.
//
// It signs only about its tip (Attest, Seal) and the height above (the rest).
// The tip never falls, not even across a restart, because its certificate is
// saved with every vote. No rule spans more than two heights, so statements
// below the tip's height can't conflict with anything still to be signed, and
// are forgotten.
type memory struct {
	signed   []chain.Statement
	savedTip *chain.Certificate
	breach   func(a, b chain.Statement) (chain.Rule, bool)
}

// IsRecorded reports whether a rule constrains the kind. Validate, Request, Execute and Ready
// promise nothing about the future, so they needn't wait for the disk.
func IsRecorded(kind chain.Kind) bool { return kind == chain.Propose || kind.ShowsRatified() }

func (m *memory) permits(statement chain.Statement) bool {
	return !slices.ContainsFunc(m.signed, func(signed chain.Statement) bool {
		_, broken := m.breach(signed, statement)
		return broken
	})
}

func (m *memory) forgetBelow(height uint64) {
	m.signed = slices.DeleteFunc(m.signed, func(signed chain.Statement) bool { return signed.Height < height })
}

// maySign reports whether sign would succeed.
func (c *Core) maySign(statement chain.Statement) bool {
	return c.admitted(statement.Height) && c.memory.permits(statement) && c.signerFor(statement.Electorate) != nil
}

// signerFor returns nil unless this validator can do all that the electorate expects of it.
// Above all, a relay's vote says that it has checked the block, which takes a ledger.
func (c *Core) signerFor(electorate chain.Electorate) chain.Signer {
	network, active := c.Active(electorate)
	if !active || !network.Table.Votes(c.self) || network.IsRelay(c.self) && !c.relay || !c.supports(network.Version) {
		return nil
	}
	signer, _ := network.Signer(c.self, c.keyring)
	return signer
}

// sign is the only use of the vote key, but for tickets.
func (c *Core) sign(statement chain.Statement) (vote chain.Vote, signed bool) {
	if !c.maySign(statement) {
		return vote, false
	}
	if IsRecorded(statement.Kind) && !slices.Contains(c.memory.signed, statement) {
		if tip := c.forest.tip; tip != c.memory.savedTip {
			c.memory.savedTip = tip
			c.save(Record{Tip: tip})
		}
		c.memory.signed = append(c.memory.signed, statement)
		c.save(Record{Signed: &statement})
	}
	signature := c.signerFor(statement.Electorate).Sign(c.network.Message(statement))
	return chain.Vote{Statement: statement, Signer: c.self, Signature: signature}, true
}

// vote signs a statement, if the rules allow.
func (c *Core) vote(statement chain.Statement) bool {
	vote, signed := c.sign(statement)
	if signed {
		c.effects.Votes = append(c.effects.Votes, vote)
	}
	return signed
}

func (c *Core) drawTicket() *chain.Ticket {
	h := c.height
	return &chain.Ticket{Proposer: c.self, Signature: c.signerFor(h.electorate).Sign(c.network.TicketMessage(h.number, h.wave))}
}
