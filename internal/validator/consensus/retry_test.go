package consensus

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// Rival parents can share an iteration with one build, as a proposer's two candidates do, or the emergency blocks of two tips.
func TestOnlyTwoClosingBlocksOfOneParentLeadToARetry(t *testing.T) {
	c := newTestCore(t, aRelay)
	parent, rival := c.block(0), c.block(0)
	rival.Time++
	c.AdoptCertificate(1, c.chain.Certify(parent.Statement(chain.Ratify)))
	right := parent.Closing(chain.Results{})
	for _, step := range []struct {
		certified chain.Header
		want      uint32
	}{{right, 0}, {rival.Closing(chain.Results{}), 0}, {parent.Closing(chain.Results{State: chain.Hash{1}}), retryStep}} {
		c.AdoptBlock(1, &chain.Block{Header: step.certified})
		if iteration := c.height.retried(right).Iteration; iteration != step.want {
			t.Errorf("with %d closing blocks it signs for iteration %d", len(c.height.validated), iteration)
		}
	}
}
