package bulk

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Bug 1851.
func TestAFileWithAReleaseIsSignedAsOfWhenItWasGiven(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := apitest.StartOn(bubble.Listen, t, 1, 0)
		chain.Run(100 * time.Millisecond)
		c := must.Get(client.New(client.Options{Genesis: chain.Genesis, Nodes: []client.Node{{Address: chain.Nodes[0].Address, Name: chain.Genesis.Validators[0].Name}}, Dial: bubble.Dial}))
		defer c.Close()
		var lines []Line
		for _, kind := range []instruction.Kind{instruction.Hold, instruction.Release} {
			in := instruction.Instruction{Kind: kind, By: 1, Ref: kind.String(), Target: "T"}
			lines = append(lines, Line{Instruction: in, signers: []instruction.Signer{ledgertest.Signer(1, 0)}})
		}
		options := Options{Life: time.Hour, Patience: time.Minute, GivenAt: time.Now().Add(-time.Minute), Progress: func(int) {}}
		must.Succeed(t, Send(t.Context(), c, lines, options, func(answer Answer) error {
			if in := must.Get(answer.Receipt, answer.Err).Instruction; in.SignedAt() != options.GivenAt.UnixMilli() {
				t.Errorf("%s is signed %d ms late", in.Ref, in.SignedAt()-options.GivenAt.UnixMilli())
			}
			return nil
		}))
	})
}
