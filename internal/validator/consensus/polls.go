package consensus

import (
	"github.com/tidewater-clearing/tidewater/internal/clocks"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// Clocks returns what says where the true time is.
func (c *Core) Clocks() *clocks.Keeper { return c.clocks }

// DatedTip returns the tip, for comparing clocks with.
func (c *Core) DatedTip() clocks.Tip {
	return clocks.Tip{Block: c.forest.TipBlock(), RatifiedAt: c.height.enteredAt, Network: c.network}
}

// AnswerPoll signs Timely if this validator's clock agrees. No signing rule concerns that vote, so one that may not sign
// yet gives it too.
func (c *Core) AnswerPoll(poll *chain.Poll) (vote Vote, signed bool) {
	signer := c.signer.signerFor(poll.Electorate)
	if c.finality.fork != nil || signer == nil || !c.clocks.Agrees(poll) {
		return vote, false
	}
	statement := poll.Statement()
	return Vote{Vote: chain.Vote{Statement: statement, Signer: c.self, Signature: signer.Sign(c.network.Message(statement))}}, true
}
