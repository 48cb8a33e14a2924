package overlay

import (
	"testing"
	"time"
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
}
