package overlay

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// newUsualCluster is the stories' cast with the default timing and committee, run until height 4 is attested.
func newUsualCluster(t *testing.T) *cluster {
	c := newCluster(t, func(file *genesis.File) {
		p, usual := &file.Parameters, genesis.DefaultParameters()
		p.SequentialIterations, p.EmergencyWait, p.CommitteeSeats = usual.SequentialIterations, usual.EmergencyWait, usual.CommitteeSeats
	})
	c.mustPlay("begin", "await all attested 4.* within=20s\nrun 100ms")
	return c
}

// firstRatified returns the iteration of the first block of a height that anyone signed Ratify for.
func (c *cluster) firstRatified(height int) (iteration int) {
	for _, entry := range c.entries {
		if _, err := fmt.Sscanf(entry.fact, fmt.Sprintf("signs ratify %d.%%d", height), &iteration); err == nil {
			return iteration
		}
	}
	c.Fatalf("nobody has ratified at height %d", height)
	return 0
}

// Messages are only delayed. A ticket's block and the emergency block are both ratified at height 5, and so are their
// closing blocks. All but c see the emergency block's closing block first, and ratify a child of it. Then everyone
// sees the other closing block, which is the better tip. The Lock rule lets only c attest that.
func TestATicketsClosingBlockThatCannotBeAttestedDoesNotStopTheChain(t *testing.T) {
	const split = `hold ratify 5.T
		hold ratify 6.T
		hold ratify 6.1023
		heal ratify
		await all signs ratify 6.1023
		heal ratify 5.T
		await all signs ratify 6.T
		drop ratify 6.1023 to=c
		drop seal 6.1023
		drop attest 6.1023
		drop ratify 7.*
		drop propose 7.* to=c
		heal ratify 6.1023
		await abdef signs ratify 7.*
		heal ratify 6.T
		await c signs attest 6.T`
	for name, ending := range map[string]string{
		"20% drops out":                  "stop d\nheal",
		"20% drops out, and all restart": "stop d\nheal\nrun 1m\nstop all\nstart all",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newUsualCluster(t)
			c.mustPlay("a ticket's block is slow to be ratified", "transfer\ndrop propose 5.* from=bcd\nhold ratify\nawait all signs ratify 5.*")
			c.mustPlay("both forks are closed", strings.ReplaceAll(split, "T", fmt.Sprint(c.firstRatified(5))))
			c.mustPlay(name, ending+"\nawait abcef settles the transfer")
		})
	}
}

// c has lost its disk, and a ticket's block has its nonce. So c may sign from the height after that block's closing
// block, which it can never attest. d goes offline once the closing block is ratified, which leaves 80% of stake.
func TestAValidatorThatRejoinsAfterATicketsBlockCountsInTheQuorum(t *testing.T) {
	t.Parallel()
	newUsualCluster(t).mustPlay("c comes back with an empty disk", `stop c
		wipe c
		start c
		transfer
		drop propose 5.0
		drop attest 6.* from=d
		drop seal 6.* from=d
		await c sees its nonce at 5
		await d signs attest 6.*
		stop d
		heal
		await c may vote
		await abcef settles the transfer`)
}

// Both 6.1 and 6.1023 are ratified. Relay d hears of 6.1 alone. The others hear of 6.1023 first, and vote for a child
// of it, so they may never attest 6.1, which then becomes their tip.
func TestAHeightEndsThoughItsParentCanNeverBeAttested(t *testing.T) {
	const split = `await all attested 4.* within=20s
		run 100ms
		drop propose 5.0
		hold ratify 5.1
		await all signs ratify 5.1
		drop propose 5.*
		hold ratify 6.1023
		await all signs ratify 6.1023
		hold ratify 6.1
		heal ratify 5.1
		await all signs ratify 6.1
		drop ratify 7.*
		drop ratify 6.1023 to=d
		drop attest 6.1023 to=d
		heal ratify 6.1023
		await abcef signs ratify 7.* on 6.1023
		heal ratify 6.1
		await d signs attest 6.1
		run 100ms
	`
	for name, ending := range map[string]string{
		"everyone stays":                 "heal\nawait all final 7.*",
		"30% drops out":                  "stop cf\nheal\nawait abde final 7.*",
		"30% drops out, and all restart": "stop cf\nheal\nrun 5s\nstop abde\nstart abde\nawait abde final 7.* within=20s",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			newCluster(t).mustPlay(name, split+ending)
		})
	}
}

// Everyone has voted for the emergency block on 6.28, so nobody may attest 6.1. A Request certificate has opened a
// second wave, in which half of the stake has voted for a child of 6.1. The power then fails, and with it goes the
// Request certificate. Everyone comes back, on a sound disk and a perfect network.
func TestTheChainResumesAfterAPowerCutOnATipThatCanNeverBeAttested(t *testing.T) {
	t.Parallel()
	newCluster(t).mustPlay("a power cut", `await all attested 4.* within=20s
		run 100ms
		drop propose 5.0
		hold ratify 5.1
		hold ratify 6.28
		await all signs ratify 6.28
		hold ratify 6.1
		heal ratify 5.1
		await all signs ratify 6.1
		drop ratify 7.*
		heal ratify 6.28
		await all signs ratify 7.1023 on 6.28
		drop request 7.* to=cdf
		drop validate 7.* to=cdf
		heal ratify 6.1
		await abe signs ratify 7.* on 6.1
		stop all
		heal
		start abe
		run 300ms
		start cdf
		await all final 7.* within=20s`)
}
