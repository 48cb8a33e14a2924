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

// finality reports what has become final, forgets what is no longer needed, and looks out for a fork.
type finality struct {
	*view
	out    *output
	ledger *ledgerNode

	// fork is set once two final blocks are known to conflict. From then on nothing is signed, or reported final.
	fork *chain.Fork
	// unreported are the attested blocks whose headers have yet to arrive.
	unreported []chain.Hash
}

// finalize reports the blocks that are attested, and then those that are final: irrevocable, with an attested
// descendant. It skips any final blocks that this validator has missed, since a validator has no ledger to apply them
// to.
func (f *finality) finalize() {
	f.noteFork(f.forest.Fork())
	if f.fork != nil {
		return
	}
	f.reportAttested()
	before := f.forest.Final().Height
	for {
		proof, path := f.forest.NextFinality(f.history.Latest().Number)
		if proof == nil {
			if path.MissingHeight > 0 {
				f.out.miss(path.Missing)
			}
			break
		}
		final := chain.FinalBlock{Block: path.Blocks[0].Outline(), Finality: proof}
		if !path.Whole {
			f.out.Landmark = cmp.Or(f.out.Landmark, f.forest.Final().Seal())
		}
		f.out.Final = append(f.out.Final, final)
		f.forest.SetFinal(final)
	}
	// A validator keeps no chain on disk, so it saves its newest final block. Its final height must not fall when it
	// restarts.
	if final := f.forest.Final(); final.Height > before {
		f.out.save(Record{Final: &final})
		f.prune()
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
	c.out.save(Record{Final: &final})
	c.out.Final = append(c.out.Final, final)
	c.adoptFinality(final.Finality)
	c.finality.prune()
}

// noticeRivalSeal looks for a fork in a seal that is no higher than the one that is held. Such a seal is otherwise
// dropped unverified. It is verified here only if it names another block than one that is known to be irrevocable.
func (f *finality) noticeRivalSeal(seal *chain.Certificate) (news bool, err error) {
	fork := f.forest.ForkWith(seal)
	if fork == nil {
		return false, nil
	}
	if err := f.network.VerifyCertificate(seal); err != nil {
		return false, err
	}
	f.noteFork(fork)
	return f.fork != nil, nil
}

// noteFork takes a conflict between two verified seals, or nil.
func (f *finality) noteFork(fork *chain.Fork) {
	if f.fork == nil && fork != nil && !fork.IsResolved(f.network) && f.network.AreCredible(fork.Lower, fork.Higher) {
		f.fork = fork
	}
}

func (c *Core) adoptFinality(finality *chain.Finality) {
	c.adoptRatified(c.self, finality.Seal)
	c.adoptRatified(c.self, finality.Latest())
}

func (f *finality) reportAttested() {
	for len(f.unreported) > 0 {
		arrived := slices.IndexFunc(f.unreported, func(hash chain.Hash) bool { return f.forest.Block(hash) != nil })
		if arrived < 0 {
			return
		}
		f.out.Attested = append(f.out.Attested, f.forest.Block(f.unreported[arrived]).Header)
		f.unreported = f.unreported[arrived+1:]
	}
}

// dispensable returns the height below which no record is needed any more, as long as a higher Final has been saved.
//
// A block is final as soon as it has its certificates, and that may be before any ledger node has it on
// disk. If all lose power just then, the only lists of its batches are those that relays saved with their votes.
func (f *finality) dispensable() uint64 {
	final := f.forest.Final().Height
	if !f.keepsContents() {
		return final
	}
	return max(min(final, f.ledger.final), max(final, maxLedgerLag)-maxLedgerLag)
}

func (f *finality) prune() {
	floor := f.dispensable()
	if f.keepsContents() {
		floor = min(floor, max(f.forest.Final().Height, recentHeights)-recentHeights)
	}
	f.forest.Prune(floor)
}
