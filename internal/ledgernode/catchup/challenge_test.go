package catchup

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/custody"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

// expectArchives lets time pass, and checks how many of the four equal relays the first counts as archives.
func (c *cluster) expectArchives(after time.Duration, want uint64) {
	c.Helper()
	c.run(after)
	if relay := c.nodes[0]; relay.ArchivedStake() != 1000*want || relay.LacksArchive() != (want < 2) {
		c.Fatalf("with %d true archives, it counts a stake of %d, and complains: %t", want, relay.ArchivedStake(), relay.LacksArchive())
	}
}

func (n *node) restartAsArchive(keepsAll bool) {
	n.options.Archive = keepsAll
	n.restart()
}

func TestARelaySaysWhenArchivesHoldNoMoreThanAThirdOfStake(t *testing.T) {
	c := newCluster(t, 4, store.Options{KeepHeights: 80})
	c.follow(6, c.nodes...)
	const notice = custody.ClaimLife + archivePatience + time.Minute
	c.expectArchives(notice, 0)
	c.nodes[3].restartAsArchive(true)
	c.expectArchives(notice, 1)
	c.nodes[0].restartAsArchive(true)
	c.expectArchives(notice, 2)
	c.nodes[3].restartAsArchive(false)
	c.expectArchives(notice, 1)
}

func TestAnArchiveCountsOnlyWhileItShowsTheBlocksThatAreDrawn(t *testing.T) {
	testkit.Slow(t)
	refuses := func(what kind) func(request, reply message) *message {
		return func(request, reply message) *message {
			if request.kind == what {
				reply.kind = unavailable
			}
			return &reply
		}
	}
	garbles := func(what kind) func(request, reply message) *message {
		return func(request, reply message) *message {
			if request.kind == what {
				reply.body = reply.body[:len(reply.body)-1]
			}
			return &reply
		}
	}
	for name, conduct := range map[string]func(request, reply message) *message{
		"it has no blocks":       refuses(askBlocks),
		"it has no signatures":   refuses(askSignedBatches),
		"its blocks are false":   garbles(askBlocks),
		"its outcomes are false": garbles(askOutcomes),
		"its batches are false":  garbles(askSignedBatches),
		"it is silent about old blocks": func(request, reply message) *message {
			if request.kind == askBlocks && request.height < 6 {
				return nil
			}
			return &reply
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4, store.Options{KeepHeights: 80})
			c.nodes[2].restartAsArchive(true)
			c.nodes[3].restartAsArchive(true)
			c.follow(6, c.nodes...)
			c.expectArchives(time.Hour, 2)
			c.nodes[3].conduct = conduct
			c.expectArchives(time.Hour, 1)
			c.expectArchives(time.Hour, 1)
			c.nodes[3].conduct = nil
			c.expectArchives(3*time.Minute, 2)
		})
	}
}
