package consensus

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// The first seal after a long unsealed run reaches everyone while they execute their
// branch again. Nobody has a final block to offer, so nobody may drop the blocks it holds.
func TestASealAfterALongUnsealedRunAndAPowerCutDiscardsNothing(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("begin", "await all attested 4.0 within=20s\ndrop seal\nawait all signs seal 16.* within=40s\nrefute all final 4.*")
	seal := c.Certify(c.validators[relayA].core.forest.tip.As(chain.Seal))
	c.mustPlay("power cut", "stop all\nheal")
	c.busy = c.group("all")
	c.mustPlay("restart", "start all")
	c.post(packet{from: relayB, to: relayA, message: &Certified{Certificate: seal, Spread: true}})
	c.mustPlay("the seal spreads", "run 100ms")
	c.resumeAllBut(nil)
	c.mustPlay("execution finishes", "await all final 15.* within=1m")
}

// An attacker can search the public schedule for a committee that is its own.
func TestACommitteeCountsOnlyInAWaveThatHasOpened(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("begin", "await all attested 4.0 within=20s\ndrop propose\nforge block 5.1000 on 4.0 from=d\nrun 1s\nrefute all signs ratify 5.1000")
}

func TestRelaysRatifyNoBlockFromTheFuture(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("begin", "await all attested 4.0 within=20s\ndrop propose")
	c.faulty = stake.SetOf(relayD)
	block := c.forgeBlock([]string{"5.0", "on", "4.0"})
	block.Time += uint64((100 * 365 * 24 * time.Hour).Milliseconds())
	block.Warrant = c.Certify(c.WarrantFor(&block.Header))
	for to := range c.group("all").All() {
		c.post(packet{from: relayD, to: to, message: &Warranted{block}})
	}
	c.mustPlay("a corrupt committee has validated it", "run 2s\nrefute abc signs ratify 5.0")
}
