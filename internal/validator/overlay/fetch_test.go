package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

func TestARelayThatWasCutOffFetchesTheBlocksThatItMissedTogether(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("the cut", "await all attested 4.* within=20s\ndrop from=d\ndrop to=d\nawait abcef attested 16.* within=60s\ndelay 100ms\nheal")
	relay := c.validators[relayD].router
	if !c.runUntil(c.now.Add(5*time.Second), func() bool { return relay.Status().Ratified >= 16 }) {
		t.Fatal("it never heard of the tip")
	}
	// One at a time, a dozen blocks would take a dozen round trips.
	if !c.runUntil(c.now.Add(500*time.Millisecond), func() bool { return relay.Status().Final >= 15 }) {
		t.Errorf("after two round trips its final height is %d", relay.Status().Final)
	}
	// The validator needs only the newest, but its ledger node must be told of them all.
	if !c.runUntil(c.now.Add(300*time.Millisecond), func() bool { return relay.core.Block(c.final[5].Hash()) != nil }) {
		t.Error("a round trip later it still lacks the first block that it missed")
	}
}

// A faulty proposer can choose which few relays have the whole of its block.
func TestWhomARelayAsksForABlockCannotBeForeseen(t *testing.T) {
	network := chaintest.New(t, slices.Repeat([]uint64{1}, 80))
	asked := func(secret byte) stake.Set {
		config := consensus.Config{History: network.History, Self: network.Relays()[0], Keyring: network.Keyring, Seed: stake.Seed{secret}}
		return stake.SetOf(New(Config{Config: config, Health: new(health.View)}, time.Time{}).fetcher.holders(chain.Hash{1})...)
	}
	if first, second := asked(1), asked(2); first.Len() != askAnyone || slices.Equal(first, second) {
		t.Errorf("one relay asks %v, and another in its place %v", first, second)
	}
}
