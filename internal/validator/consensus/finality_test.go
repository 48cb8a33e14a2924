package consensus

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

func finalAt(height uint64) chain.FinalBlock {
	return chain.FinalBlock{Block: &chain.Block{Header: chain.Header{Height: height}}}
}

// After a power cut everywhere, a relay's record may have the only list of a final block's batches.
func TestARelayKeepsItsBlocksUntilItsLedgerNodeHasThemOnDisk(t *testing.T) {
	for name, c := range map[string]struct {
		self                stake.Index
		final, ledger, want uint64
	}{
		"a leaf":                      {aLeaf, 100, 0, 100},
		"a ledger node that keeps up": {aRelay, 100, 100, 100},
		"one that lags":               {aRelay, 100, 40, 40},
		"one that has stopped":        {aRelay, 5000, 40, 5000 - maxLedgerLag},
	} {
		core := newTestCore(t, c.self)
		core.forest.SetFinal(finalAt(c.final))
		core.Hear(link.Progress{Final: finalAt(c.ledger)})
		if core.Unlink(); core.Status().Dispensable != c.want {
			t.Errorf("%s: records may go up to height %d", name, core.Status().Dispensable)
		}
	}
}

func TestAValidatorTakesAFinalBlockFromItsLedgerNodeOnlyWithAProof(t *testing.T) {
	for _, signers := range [][]stake.Index{{0, 1, 2}, {0, 1, 2, 3}} {
		c := newTestCore(t, aRelay)
		block := c.chain.Child(c.chain.Origin.Block, chain.Results{})
		final := c.chain.Finalize(block, c.chain.Child(block, chain.Results{}))
		final.Finality.Seal = c.chain.Certify(final.Finality.Seal.Statement, signers...)
		c.Hear(link.Progress{Final: final})
		if taken := c.Status().Final == 1; taken != (len(signers) == 4) {
			t.Errorf("sealed by %v, it is taken: %v", signers, taken)
		}
	}
}

func TestASealOfAnotherChainIsAForkAndNothingMoreIsFinal(t *testing.T) {
	for height := 1; height <= 4; height++ {
		c := newTestCore(t, aRelay)
		own := c.chain.Child(c.chain.Origin.Block, chain.Results{})
		c.Hear(link.Progress{Final: c.chain.Finalize(own, c.chain.Child(own, chain.Results{}))})
		rival := c.chain.Origin.Block
		for range height {
			rival = c.chain.Child(rival, chain.Results{State: chain.Hash{1}})
			c.forest.Add(rival)
		}
		seal := rival.Statement(chain.Seal)
		if _, err := c.AddCertificate(1, c.chain.Certify(seal, 0, 1, 2)); err == nil || c.Status().Fork != nil {
			t.Errorf("height %d: a seal without a quorum gives %v and %v", height, err, c.Status().Fork)
		}
		_, err := c.AddCertificate(1, c.chain.Certify(seal))
		if c.finality.finalize(); err != nil || c.Status().Fork == nil || c.Status().Fork.Verify(c.chain.Network) != nil || c.Status().Final != 1 {
			t.Errorf("height %d: %v, %+v", height, err, c.Status())
		}
	}
}

// A newcomer, or a validator that has lost its record, knows no final block but the origin.
func TestTheKeysOfARetiredTableCannotHaltAValidator(t *testing.T) {
	for name, heights := range map[string][]uint64{"a rival of the origin": {0}, "two rivals": {3, 3}, "a child of another origin": {1}} {
		c := newTestCore(t, aLeaf)
		c.chain.RetireKeys(10)
		for i, height := range heights {
			forged := &chain.Block{Header: c.chain.Header(chain.Alone(0), height)}
			forged.Parent = chain.Hash{1, byte(i)}
			c.forest.Add(forged)
			_, _ = c.AddCertificate(1, c.chain.Certify(forged.Statement(chain.Seal)))
		}
		if c.finality.finalize(); c.Status().Fork != nil {
			t.Errorf("%s: %v", name, c.Status().Fork)
		}
	}
}

// The forged block is within the old table's term, so it passes for final. The true chain then conflicts with it.
func TestABlockThatARetiredTableHasForgedCannotHaltAValidatorLater(t *testing.T) {
	for _, sealed := range []uint64{9, 10} {
		c := newTestCore(t, aRelay)
		forged := &chain.Block{Header: c.chain.Header(chain.Alone(0), 8)}
		forged.Contents = chain.ContentsHash(nil)
		forged.Validation = c.chain.Certify(c.chain.ValidationFor(&forged.Header))
		c.chain.RetireKeys(10)
		c.forest.SetFinal(c.chain.Finalize(forged, c.chain.Child(forged, chain.Results{})))
		c.forest.Certify(c.forest.Final().Finality.Seal)
		genuine := &chain.Block{Header: c.chain.Header(chain.Jointly(1), 9)}
		for c.forest.Add(genuine); genuine.Height < sealed; c.forest.Add(genuine) {
			genuine = c.chain.Child(genuine, chain.Results{})
		}
		_, err := c.AddCertificate(1, c.chain.Certify(genuine.Statement(chain.Seal)))
		if c.finality.finalize(); err != nil || c.Status().Fork != nil {
			t.Errorf("a seal of height %d: %v, %v", sealed, err, c.Status().Fork)
		}
	}
}

// The validator has the handover, and has yet to hear of any block.
func TestAValidatorFollowsNoBlockThatRetiredKeysCouldHaveSealed(t *testing.T) {
	c := newTestCore(t, aRelay)
	c.chain.RetireKeys(10)
	forged := c.chain.Header(chain.Alone(0), 8)
	if news, err := c.AddCertificate(1, c.chain.Certify(forged.Statement(chain.Seal))); news || err != nil {
		t.Errorf("it is news: %v, %v", news, err)
	}
}
