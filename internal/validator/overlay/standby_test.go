package overlay

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

func TestLeavesAttestationsOfAProposedBlockAreCheckedOnlyIfItsCertificateIsLate(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("begin", "await all attested 4.0 within=20s\nhold seal 5.0 from=abcd\nhold ratify 6.0\nawait all signs seal 5.0\nrun 300ms")
	forwarded := func() (leaves int) {
		for _, relay := range []stake.Index{relayA, relayB, relayC, relayD} {
			leaves += len(c.validators[relay].router.relay.tallies.byStatement[c.blockNamed("5.0").Statement(chain.Seal)].checked) - 1
		}
		return leaves
	}
	if got := forwarded(); got != 0 {
		t.Errorf("%d were forwarded before the certificate was late", got)
	}
	c.mustPlay("then", "run 200ms")
	if forwarded() == 0 {
		t.Error("none was forwarded, though the certificate is late")
	}
}

// shareCores has every validator wait for its cores, though too little for its machine to be crowded.
func (c *cluster) shareCores() {
	for _, v := range c.validators {
		v.router.SlowDown(3)
	}
}

func TestValidatorsOnSharedCoresAttestAProposedBlockOnlyIfItsClosingBlockIsLate(t *testing.T) {
	c := newCluster(t)
	c.shareCores()
	c.mustPlay("a quick pair", "await all final 5.0 within=20s\nrefute all signs seal 5.0")
	c.mustPlay("a slow one", "drop execute 8.0\nawait all signs ratify 7.0\nrun 1100ms\nrefute all signs seal 7.0\nawait all attested 7.0 within=250ms")
}
