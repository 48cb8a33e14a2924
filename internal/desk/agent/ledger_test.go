package agent

import (
	"os"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// Bug 1853.
func TestTheAgentReadsItsUsedRefsBeforeRelaysPruneThem(t *testing.T) {
	cache := t.TempDir()
	bubble.Run(t, func(t *testing.T) {
		chain := apitest.StartOn(bubble.Listen, t, 1, 0)
		chain.Run(time.Second)
		nodes := []client.Node{{Address: chain.Nodes[0].Address, Name: chain.Genesis.Validators[0].Name}}
		c := must.Get(client.New(client.Options{Genesis: chain.Genesis, Nodes: nodes, Dial: bubble.Dial, Cache: cache}))
		defer c.Close()
		must.Get(Through(c).Settle(t.Context(), &instruction.Instruction{Kind: instruction.Cancel, By: 1, Ref: refPrefix + "1", Target: "T"}, ledgertest.Signer(1, 0)))
		time.Sleep(10 * time.Second)
		if len(must.Get(os.ReadDir(cache))) == 0 {
			t.Error("it has kept none of its refs")
		}
	})
}

func TestALatePaymentIsDatedOnABusinessDay(t *testing.T) {
	if openbug.Fails(t, 1969, "it is for") {
		return
	}
	bubble.Run(t, func(t *testing.T) {
		chain := apitest.StartOn(bubble.Listen, t, 1, 0, func(file *genesis.File) { file.Settlement.ClosedAtWeekends = true })
		c := must.Get(client.New(client.Options{Genesis: chain.Genesis, Nodes: []client.Node{{Address: chain.Nodes[0].Address, Name: chain.Genesis.Validators[0].Name}}, Dial: bubble.Dial}))
		defer c.Close()
		saturday := time.Date(2027, time.January, 9, 12, 0, 0, 0, time.UTC)
		if date := Through(c).DateAt(uint64(saturday.UnixMilli())); !chain.Genesis.Calendar().IsBusinessDay(date) {
			t.Errorf("it is for %v", date)
		}
	})
}
