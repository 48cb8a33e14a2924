package catchup

import (
	"bytes"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAnArchiveSendsSignaturesWithABlockOnlyToItsStandby(t *testing.T) {
	c := newCluster(t, 4, archive)
	c.extend(transfers(5))
	keeper := c.nodes[0]
	c.follow(2, keeper)
	signed := must.Get(keeper.Replica.SignedBatches(1))[0]
	for _, fromStandby := range []bool{true, false} {
		body := must.Get(keeper.server.answer(message{kind: askBatches, height: 1, count: 1, fromStandby: fromStandby}))
		if got := bytes.Contains(body, signed); got != fromStandby {
			t.Errorf("the asker is its standby: %t, and gets the signatures: %t", fromStandby, got)
		}
	}
}
