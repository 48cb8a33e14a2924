package consensus

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

const (
	// recentHeights is how many final blocks a relay keeps in memory, for peers that lag.
	recentHeights = 32
	// maxLedgerLag is how many final blocks a relay keeps for its ledger node, if that has fallen behind or stopped.
	// The relay can afford to forget older blocks, since other ledger nodes have checked hundreds of their
	// descendants.
	maxLedgerLag = 1024
)

// finalize reports the blocks that are attested, and then those that are final: irrevocable, with an attested
// descendant. It skips any final blocks that this validator has missed, since a validator has no ledger to apply them
// to.
func (c *Core) finalize() {
	c.noteFork(c.forest.Fork())
	if c.fork != nil {
		return
	}
	c.reportAttested()
	before := c.forest.Final().Height
	for {
		proof, path := c.forest.NextFinality(c.history.Latest().Number)
		if proof == nil {
			if path.MissingHeight > 0 {
				c.miss(path.Missing)
			}
			break
		}
		final := chain.FinalBlock{Block: path.Blocks[0].Outline(), Finality: proof}
		if !path.Whole {
			c.effects.Landmark = cmp.Or(c.effects.Landmark, c.forest.Final().Seal())
		}
		c.effects.Final = append(c.effects.Final, final)
		c.forest.SetFinal(final)
	}
	// A validator keeps no chain on disk, so it saves its newest final block. Its final height must not fall when it
	// restarts.
	if final := c.forest.Final(); final.Height > before {
		c.save(Record{Final: &final})
		c.prune()
	}
}

// learnFinal takes a final block from the ledger node, which is ahead if this validator has lost its record. The
// block's proof is checked, so a ledger node that has gone wrong can't lead its validator astray.
func (c *Core) learnFinal(final chain.FinalBlock) {
	if final.Height <= c.forest.Final().Height || final.Verify(c.network) != nil {
		return
	}
	final.Block = final.Outline()
	c.forest.SetFinal(final)
	c.save(Record{Final: &final})
	c.effects.Final = append(c.effects.Final, final)
	c.adoptFinality(final.Finality)
	c.prune()
}

// noticeRivalSeal looks for a fork in a seal that is no higher than the one that is held. Such a seal is otherwise
// dropped unverified. It is verified here only if it names another block than one that is known to be irrevocable.
func (c *Core) noticeRivalSeal(seal *chain.Certificate) (news bool, err error) {
	fork := c.forest.ForkWith(seal)
	if fork == nil {
		return false, nil
	}
	if err := c.network.VerifyCertificate(seal); err != nil {
		return false, err
	}
	c.noteFork(fork)
	return c.fork != nil, nil
}

// noteFork takes a conflict between two verified seals, or nil.
func (c *Core) noteFork(fork *chain.Fork) {
	if c.fork == nil && fork != nil && !fork.IsResolved(c.network) && c.network.AreCredible(fork.Lower, fork.Higher) {
		c.fork = fork
	}
}

func (c *Core) adoptFinality(finality *chain.Finality) {
	c.adoptRatified(c.self, finality.Seal)
	c.adoptRatified(c.self, finality.Latest())
}

func (c *Core) reportAttested() {
	for len(c.unreported) > 0 {
		arrived := slices.IndexFunc(c.unreported, func(hash chain.Hash) bool { return c.forest.Block(hash) != nil })
		if arrived < 0 {
			return
		}
		c.effects.Attested = append(c.effects.Attested, c.forest.Block(c.unreported[arrived]).Header)
		c.unreported = c.unreported[arrived+1:]
	}
}

// Dispensable returns the height below which no record is needed any more, as long as a higher Final has been saved.
//
// A block is final as soon as it has its certificates, and that may be before any ledger node has it on
// disk. If all lose power just then, the only lists of its batches are those that relays saved with their votes.
func (c *Core) Dispensable() uint64 {
	final := c.forest.Final().Height
	if !c.keepsContents() {
		return final
	}
	return max(min(final, c.ledger.final), max(final, maxLedgerLag)-maxLedgerLag)
}

func (c *Core) prune() {
	floor := c.Dispensable()
	if c.keepsContents() {
		floor = min(floor, max(c.forest.Final().Height, recentHeights)-recentHeights)
	}
	c.forest.Prune(floor)
}

// miss notes a block, or a change, that this call of Advance has found it needs.
func (c *Core) miss(hash chain.Hash) {
	if !slices.Contains(c.missing, hash) {
		c.missing = append(c.missing, hash)
	}
}
