package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// childInBatches makes a random child with several batches. Some have enough leaves to be hashed before they end.
func (v *validator) childInBatches(parent link) (child link) {
	var digests []chain.Hash
	for part := range 1 + v.world.source.IntN(8) {
		instructions := v.randomInstructions(parent)
		for i := range part % 2 * 700 {
			in := transfer(fmt.Sprint(parent.Height, "-", part, "-", i))
			instructions = append(instructions, append(ledgertest.Body(in, nil), make([]byte, 64)...))
		}
		for _, b := range v.world.child(parent, instructions).batches {
			child.batches, digests = append(child.batches, b), append(digests, b.Digest)
		}
	}
	child.Block = v.world.Child(parent.Block, parent.results, digests...)
	return child
}

func TestHeadStartsChangeNoResultWhetherRightOrWrong(t *testing.T) {
	for seed := range uint64(2) {
		w := newWorld(t)
		w.source = ledgertest.NewSource(seed)
		w.source.Schedules = seed == 1
		leader, v := w.validator(), w.validator()
		links := []link{leader.settle()}
		v.follow(links)
		for round := range 20 {
			closing := leader.settle()
			must.Get(v.Execute(closing.Block, nil))
			next := leader.childInBatches(closing)
			forecast := mempool.HeadStart{Time: next.Time, Batches: next.batches[:w.source.IntN(len(next.batches)+1)]}
			isRight := len(forecast.Batches) > 0 && round%4 < 2
			switch round % 4 {
			case 1:
				v.StartAhead(closing.Hash(), mempool.HeadStart{Time: next.Time + 1, Batches: leader.childInBatches(closing).batches})
			case 2:
				forecast.Time += 86_400_000
			case 3:
				forecast.Batches = slices.Concat(forecast.Batches, w.child(closing, [][]byte{append(ledgertest.Body(transfer("other"), nil), make([]byte, 64)...)}).batches)
			}
			var reading sync.WaitGroup
			_, final := v.Positions(ledgertest.Members[0])
			reading.Go(func() {
				for range 200 {
					if _, read := v.Positions(ledgertest.Members[0]); !slices.Equal(read, final) {
						t.Errorf("round %d: a desk sees the head start", round)
					}
				}
			})
			for count := range forecast.Batches {
				v.StartAhead(closing.Hash(), mempool.HeadStart{Time: forecast.Time, Batches: forecast.Batches[:count+1]})
			}
			reading.Wait()
			must.Do(errors.Join(v.Finalize(w.proof(closing)), v.upkeep()))
			v.agreeWith(leader, []link{next})
			if got := v.hasBegun(&execution{block: next.Block, batches: next.batches}); got != isRight {
				t.Fatalf("round %d: the head start is of use: %v, want %v", round, got, isRight)
			}
			next.results = must.Get(leader.Execute(next.Block, next.batches))
			must.Do(errors.Join(leader.apply(next), v.apply(next)))
			links = append(links, next)
		}
		v.agreeWith(leader, links)
	}
}
