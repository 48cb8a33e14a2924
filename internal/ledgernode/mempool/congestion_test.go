package mempool

import (
	"math/rand/v2"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Each look at a link is a system call, and a ledger node looked at all of them four times a second (bug 1785).
func TestCongestionIsJudgedByAllStakeButOnlyTheLinksThatDecideItAreLookedAt(t *testing.T) {
	t.Parallel()
	const relays, large = 40, 4
	w := newStalledWorld(t, relays, func(f *genesis.File) {
		for i := relays - large; i < relays; i++ {
			f.Validators[i].Stake *= 12
		}
	})
	p, table, random := w.relays[0].pool, w.network.Table, rand.New(rand.NewPCG(1, 2))
	for round := range 500 {
		var congested stake.Set
		for _, relay := range p.others {
			if random.IntN(10) < round%11 {
				congested.Add(relay)
			}
		}
		looks := 0
		p.Congested = func(relay stake.Index) bool { looks++; return congested.Has(relay) }
		p.now = p.now.Add(congestionMemory)
		if got, want := p.isCongested(), 2*table.Sum(congested) > table.Sum(p.mesh); got != want {
			t.Fatalf("with %d links congested it says %v", congested.Len(), got)
		}
		if congested.Len() == 0 && looks > large {
			t.Fatalf("it looked at %d links, though %d have most of the stake", looks, large)
		}
	}
}
