package stored

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/format1"
	"github.com/tidewater-clearing/tidewater/internal/format1/recording"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// OLD_DEVNET names another devnet's directory to follow, such as one that release 0.1's bench has kept.
func openRecorded(t *testing.T) (*Chain, string) {
	dir := os.Getenv("OLD_DEVNET")
	if dir == "" {
		dir = filepath.Join(recording.Unpack(t), "devnet")
	}
	file := must.Get(genesis.Load(filepath.Join(dir, "genesis.json")))
	paths := append(must.Get(filepath.Glob(dir+"/*/*/data")), must.Get(filepath.Glob(dir+"/*/*/ledger"))...)
	return must.Get(OpenChain(file, paths)), dir
}

// The old ledger wrote the checkpoints, so they check the book-keeping without sharing any code with it.
func TestFollowingOutcomesLeadsToEachCheckpoint(t *testing.T) {
	c, dir := openRecorded(t)
	states := []*State{must.Get(ReadOpening(filepath.Join(dir, "opening.state"), c.Genesis))}
	checkpoints := must.Get(c.directories[0].Checkpoints())
	must.Do(c.Walk(t.Context(), 1, c.Height, func(block *Block) error {
		for _, state := range states {
			must.Do(state.Follow(block, c.Tables))
		}
		if slices.Contains(checkpoints, block.Height) {
			checkpoint := must.Get(c.directories[0].Checkpoint(block.Height, c.Genesis))
			must.Do(c.check(checkpoint))
			states = append(states, checkpoint.State)
		} else if block.Height < c.Height {
			return nil
		}
		for _, state := range states[1:] {
			compare(t, block.Height, states[0], state)
		}
		return nil
	}))
	if len(states) < 2 {
		t.Fatal("there is no checkpoint")
	}
	t.Logf("%d heights, %d checkpoints, %d open trades", c.Height, len(checkpoints), len(states[0].Trades()))
}

func compare(t *testing.T, height uint64, a, b *State) {
	parts := func(s *State) map[string]any {
		return map[string]any{
			"members": s.Members, "assets": s.Assets, "roles": fmt.Sprint(s.Roles), "trades": s.Trades(),
			"payouts": append([]*Payout(nil), s.Payouts...), "amendments": s.Amendments(),
		}
	}
	others := parts(b)
	for name, part := range parts(a) {
		if !reflect.DeepEqual(part, others[name]) {
			t.Errorf("height %d: the %s differ", height, name)
		}
	}
}

func TestOutcomesThatAreNotTheBlocksAreRefused(t *testing.T) {
	c, _ := openRecorded(t)
	block := must.Get(c.Block(must.Get(c.LastEvent(0))))
	if len(must.Get(block.Decode()).Leaves) == 0 {
		t.Fatal("the last event has no outcome")
	}
	for name, data := range map[string][]byte{"record": block.record, "instruction": must.Get(format1.ParseBatch(block.Batches[0])).Bodies[0]} {
		for i := range data {
			data[i] ^= 1
			if _, err := block.Decode(); err == nil {
				t.Errorf("byte %d of the %s can be changed", i, name)
			}
			data[i] ^= 1
		}
	}
}
