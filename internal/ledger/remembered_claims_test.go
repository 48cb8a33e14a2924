package ledger

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/naive"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// The fifth claim makes the repo forget its first, and then ends. So four are open, but only three that it remembers.
func TestAClaimThatATradeHasForgottenRefusesNoCoupon(t *testing.T) {
	d := newDepository(t)
	d.Limits.Open = 4
	var holdings []naive.Holding
	for _, member := range ledgertest.Members[:ledgertest.Founders] {
		holdings = append(holdings, asNaive([]Holding{{accountOf(member), bond, 100}, {accountOf(member), "EUR", 1000_00}})...)
	}
	s, plain := &script{T: t, play: newPlay(d), sent: map[string]sent{}}, naive.New(d.file, holdings, naive.Limits(d.Limits))
	var lines []string
	for _, step := range [][2]string{
		{"1s", "repo DVP 3>2 bond=50 EUR=50 repo=100h@51\nhold HOLD by=3 target=repo\n4x coupon# COUPON 1> bond=10 EUR=3"},
		{"2s", ""},
		{"24h", "fifth COUPON 1> bond=10 EUR=9999_00 wait give-up=24h1s"},
		{"24h2s", ""},
		{"24h3s", "sixth COUPON 1> bond=10 EUR=3"},
	} {
		block := Block{Time: parseTime(step[0])}
		for _, words := range linesOf(step[1]) {
			block.Bodies = append(block.Bodies, ledgertest.SignedTogether(s.parseInstruction(words, block.Time), block.Time))
		}
		lines, plain = s.play.apply(block), plain.After(block.Time, block.Bodies)
		var got []naive.Leaf
		for _, leaf := range s.play.last.Leaves {
			got = append(got, naive.Leaf{Body: string(leaf.Body), Outcome: leaf.Outcome, Progress: leaf.Said()})
		}
		must.Succeed(t, plain.Compare(got))
	}
	if !slices.Contains(lines, "sixth paying 0 for 150") {
		t.Errorf("%q", lines)
	}
}
