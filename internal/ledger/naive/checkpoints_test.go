package naive_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A keeper is a ledger that takes a checkpoint at every third height.
type keeper struct {
	*ledger.Ledger
	saved  ledger.Saved
	pieces ledgertest.Pieces
}

func (d *day) newKeeper(budget int) *keeper {
	k := &keeper{Ledger: d.open(budget), pieces: ledgertest.Pieces{}}
	k.saved = k.Snapshot().SaveFirst(k.pieces.Keep)
	return k
}

// execute saves a checkpoint while the ledger is on a rival of the next block.
func (k *keeper) execute(height int, block, rival ledger.Block) ledger.Effects {
	effects := k.Apply(block)
	if k.Commit(); height%3 == 0 {
		snapshot, previous := k.Snapshot(), k.saved
		k.Apply(rival)
		k.saved = snapshot.Save(previous, k.pieces.Keep)
		k.Undo()
		previous.Release()
	}
	return effects
}

func (k *keeper) state() []byte {
	var written bytes.Buffer
	snapshot := k.Snapshot()
	defer snapshot.Release()
	must.Do(snapshot.Write(&written))
	return written.Bytes()
}

// source gives only the pieces that a plan says it needs, and at most so many.
func (k *keeper) source(plan ledger.Plan, most int) ledger.Source {
	needs := plan.Needs()
	return ledger.Source{Fetch: func(hash rowlog.Hash, room []byte) ([]byte, error) {
		if most--; most < 0 || !slices.ContainsFunc(needs, func(p rowlog.Piece) bool { return p.Hash == hash }) {
			return nil, fs.ErrNotExist
		}
		return k.pieces.Fetch(hash, room)
	}}
}

// follow takes a keeper to the leader's checkpoint, and reports whether the changes were enough for that.
func (k *keeper) follow(t *testing.T, d *day, leader *keeper, random *rand.Rand) bool {
	limits, previous := k.Limits, k.saved
	plan, reaches := leader.saved.Since(previous.Height)
	if !reaches || random.IntN(4) == 0 {
		var err error
		k.Ledger, k.saved, err = ledger.Load(d.file, leader.saved.Checkpoint, leader.source(leader.saved.Whole(), 1<<20))
		must.Succeed(t, err)
		k.Limits = limits
		return false
	}
	before := k.state()
	if _, err := k.Advance(previous.Snapshot, plan, leader.source(plan, random.IntN(len(plan.Needs())-3))); err == nil || !bytes.Equal(k.state(), before) {
		t.Fatalf("a ledger has changed though a piece was missing: %v", err)
	}
	k.saved = must.Get(k.Advance(previous.Snapshot, plan, leader.source(plan, 1<<20)))
	previous.Release()
	return true
}

// The follower stops anywhere between two checkpoints, and comes back at a later one.
func TestALedgerThatSkipsToACheckpointGoesOnAsIfItHadExecutedEveryBlock(t *testing.T) {
	validators := chaintest.New(t, []uint64{1}).Genesis.Validators
	for seed := range uint64(len(budgets) * 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d, budget, random := newDay(seed, validators), budgets[int(seed)%len(budgets)], rand.New(rand.NewPCG(seed, 0))
			leader, follower, away, advances := d.newKeeper(budget), d.newKeeper(budget), false, 0
			for i, block := range d.blocks {
				height, rival := i+1, func() ledger.Block {
					return ledger.Block{Time: block.Time + 1000, Bodies: d.blocks[random.IntN(len(d.blocks))].Bodies}
				}
				want := leader.execute(height, block.Block, rival())
				if away = away || random.IntN(6) == 0; !away {
					if got := follower.execute(height, block.Block, rival()); !slices.Equal(leavesOf(got), leavesOf(want)) || got.Positions != want.Positions {
						t.Fatalf("block %d has other outcomes", height)
					}
				} else if height%3 == 0 && random.IntN(3) == 0 {
					if away = false; follower.follow(t, d, leader, random) {
						advances++
					}
				}
				if !away && (!bytes.Equal(follower.state(), leader.state()) || !bytes.Equal(follower.saved.Append(nil), leader.saved.Append(nil))) {
					t.Fatalf("the state or the checkpoint differs at height %d", height)
				}
			}
			if advances == 0 {
				t.Error("the follower never took only the changes")
			}
		})
	}
}
