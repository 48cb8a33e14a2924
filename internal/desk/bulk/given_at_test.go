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

// Bug 1851.
func TestInOrderAReleaseIsOnlyAsLateAsALineThatMayHaveHeldItsTrade(t *testing.T) {
	type in = instruction.Instruction
	given := time.Unix(1_800_000_000, 0)
	for want, before := range map[int][]in{
		0: {{Kind: instruction.Release, Target: "U"}, {Kind: instruction.Open}, {Kind: instruction.Cancel, Target: "U"}, {Kind: instruction.Hold, Target: "U"}},
		1: {{Kind: instruction.Hold, Target: "T"}, {Kind: instruction.Pay}},
		2: {{Kind: instruction.Pay}, {Kind: instruction.Hold, Target: "T"}, {Kind: instruction.Pay}},
	} {
		var lines []Line
		for _, each := range append(before, in{Kind: instruction.Release, Target: "T"}) {
			lines = append(lines, Line{Instruction: each})
		}
		d, asOf := newDates(lines, Options{InOrder: true, GivenAt: given}), time.Time{}
		for i := range lines {
			asOf = d.next(&lines[i].Instruction, given.Add(time.Duration(i)*time.Minute))
		}
		if asOf.Sub(given) != time.Duration(want)*time.Minute {
			t.Errorf("it is signed as of %v after the file, and not %d minutes", asOf.Sub(given), want)
		}
	}
}
