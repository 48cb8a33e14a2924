package replica

import (
	"math"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Whatever is damaged, the replica comes up at a true height and can go on.
func TestDamageAnywhereCostsOnlyHeight(t *testing.T) {
	w := newWorld(t)
	leader := w.validator()
	links := append([]link{w.origin()}, leader.lead(2*testInterval+3)...)
	for _, directory := range []string{"data/checkpoints", "data/pieces", "data/archived-refs", "data/chain"} {
		for tenth := range int64(10) {
			v := w.validatorWith(store.Options{Archive: directory == "data/archived-refs"})
			v.follow(links)
			v.saveCheckpoints()
			v.stop()
			names := must.Get(v.disk.List(directory))
			path := filepath.Join(directory, names[len(names)-1])
			if directory == "data/pieces" {
				path = filepath.Join(directory, names[int(tenth)*len(names)/10])
			}
			file := must.Get(v.disk.Open(path))
			v.disk.Damage(path, file.Size()*(2*tenth+1)/20)
			must.Do(file.Close())
			v.start()
			if v.Results() != links[v.Final().Height].results {
				t.Fatalf("%s, tenth %d: wrong results at height %d", path, tenth, v.Final().Height)
			}
			v.follow(links)
			v.repairFrom(leader)
			v.agreeWith(leader, links)
		}
	}
}

// Readers see each final block whole, however execution and checkpoints interleave.
func TestReadersSeeWholeBlocks(t *testing.T) {
	const member = 1
	w := newWorld(t)
	leader, v := w.validator(), w.validator()
	var links []link
	var held [][]ledger.Holding // by height
	for range 4 * testInterval {
		_, holdings := leader.Positions(member)
		links, held = append(links, leader.lead(1)...), append(held, holdings)
	}
	links = links[:len(held)-1]
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for final := uint64(0); final < uint64(len(links)); final = v.Final().Height {
				if height, holdings := v.Positions(member); height < final || !slices.Equal(holdings, held[height]) {
					t.Errorf("wrong positions at height %d, after height %d was final", height, final)
					return
				}
				v.ListOpenTrades(ledger.Listing{Member: member, Limit: math.MaxInt})
				v.Offer()
			}
		})
	}
	for _, l := range links {
		v.grow(v.tip(), leader.randomInstructions(v.tip()))
		v.follow([]link{l})
	}
	readers.Wait()
}
