package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// closingFor returns a block's closing block, with its Execute certificate.
func (c *cluster) closingFor(parent *chain.Block) *chain.Block {
	closing := &chain.Block{Header: parent.Closing(resultsOf(parent.Hash()))}
	c.validate(closing)
	return closing
}

func (c *cluster) redated(block *chain.Block, by time.Duration) *chain.Block {
	other := *block
	other.Time += uint64(by.Milliseconds())
	c.validate(&other)
	return &other
}

// show has the faulty d send blocks to some validators.
func (c *cluster) show(names string, blocks ...*chain.Block) {
	c.faulty = stake.SetOf(relayD)
	for to := range c.group(names).All() {
		for _, block := range blocks {
			c.post(packet{from: relayD, to: to, message: &Validated{block}})
		}
	}
}

func TestOnlyABlockThatMayBeRatifiedAndHasNoRivalIsClosedEarly(t *testing.T) {
	sound := func(c *cluster, block *chain.Block) []*chain.Block { return []*chain.Block{c.closingFor(block), block} }
	for name, test := range map[string]struct {
		interval genesis.Milliseconds
		shown    func(*cluster, *chain.Block) []*chain.Block
		verdict  string
	}{
		"a short block": {500, sound, "expect"},
		"a long block":  {2000, sound, "refute"},
		"a block from the future": {500, func(c *cluster, block *chain.Block) []*chain.Block {
			return sound(c, c.redated(block, 1000*time.Hour))
		}, "refute"},
		"another block's closing block": {500, func(c *cluster, block *chain.Block) []*chain.Block {
			return []*chain.Block{c.closingFor(c.redated(block, time.Millisecond)), block}
		}, "refute"},
		"a block with a rival": {500, func(c *cluster, block *chain.Block) []*chain.Block {
			return []*chain.Block{block, c.redated(block, time.Millisecond), c.closingFor(block)}
		}, "refute"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, shortBlocks, func(file *genesis.File) { file.Parameters.BlockInterval = test.interval })
			c.mustPlay("begin", "await all attested 6.0 within=20s\ndrop from=abcef")
			c.show("ae", test.shown(c, c.forgeBlock([]string{"7.0", "on", "6.0"}))...)
			c.mustPlay("then", "run 300ms\n"+test.verdict+" ae signs ratify 8.0")
		})
	}
}

// The model of handovers has no early votes.
func TestNoBlockOfAChangeIsClosedEarly(t *testing.T) {
	c := newCluster(t, shortBlocks)
	c.mustPlay("a change", "await all attested 6.0\nchange e=15\nawait all attested 22.* within=20s")
	var ofChange int
	for _, final := range c.final {
		if !chain.IsClosing(final.Height) && (final.Electorate.IsJoint() || final.Next != final.Electorate) {
			ofChange++
			c.mustPlay("then", "expect all signs ratify "+blockName(final.Statement(chain.Ratify)))
		}
	}
	if ofChange < 3 {
		t.Errorf("the change had %d blocks of transfers", ofChange)
	}
}

// The leaf alone has the loser's closing block, and restarts. Relays sign for a retry only once it has shown them that.
func TestALeafThatHasClosedALoserEarlyEndsTheStallAfterARestart(t *testing.T) {
	c := newCluster(t, shortBlocks)
	c.mustPlay("begin", "await all attested 8.0\ndrop propose\ndrop from=e\ndrop ratify 10.0 from=d")
	loser := c.forgeBlock([]string{"9.0", "on", "8.0"})
	c.show("e", c.closingFor(loser), loser)
	c.mustPlay("e votes", "await e signs ratify 10.0\nstop e")
	if !slices.ContainsFunc(c.validators[leafE].disk.records, func(r consensus.Record) bool { return r.Block != nil && r.Block.Height == 10 }) {
		t.Error("it has not saved the closing block")
	}
	c.mustPlay("f is away", "stop f")
	c.show("abcd", c.redated(loser, time.Millisecond))
	c.mustPlay("the winner is ratified", "await abc signs ratify 10.0\nstop d\nheal\nstart e\nrefute all final 9.*")
	c.mustPlay("then", "await abce final 9.0 within=20s\nexpect abce signs ratify 10.1048576")
}

// Relays sign Execute for candidates, so a proposer that makes two can get certificates for both.
func TestARivalsClosingBlockCallsForNoRetryUnlessTheChainStalls(t *testing.T) {
	c := newCluster(t, shortBlocks)
	c.mustPlay("begin", "await all attested 8.0\ndrop propose\nhold ratify 10.0")
	block := c.forgeBlock([]string{"9.0", "on", "8.0"})
	c.show("all", c.closingFor(c.redated(block, time.Millisecond)), block)
	c.mustPlay("then", "run 2s\nheal\nawait all final 9.0\nrefute all signs execute 10.1048576")
}
