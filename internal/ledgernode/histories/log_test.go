package histories

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func foundersOf(members int) (heads history.Heads) {
	for member := range members {
		heads = append(heads, history.Head{Member: uint64(member)})
	}
	return heads
}

// transfers returns a block in which the first members are far busier than the last.
func transfers(random *rand.Rand, height uint64, members, count int) Block {
	leaves := make([]Leaf, count)
	account := func() instruction.Account {
		return instruction.Account{Member: uint64(random.IntN(1 + random.IntN(members))), ID: "CLIENT-1234"}
	}
	for i := range leaves {
		in := instruction.Instruction{Kind: instruction.FOP, Ref: fmt.Sprintf("T-%d-%d", height, i), From: account(), To: account(), ISIN: "US0378331005", Quantity: 1}
		body := in.AppendBody(nil)
		leaves[i] = Leaf{body, instruction.Settled, true, in.RefKey(), merkle.Leaf(body)}
	}
	return Block{height, 1000 * (height / 2), 0, count, func(index int) Leaf { return leaves[index] }}
}

// A trial has a log on a disk that can lose power, and remembers all that it should have.
type trial struct {
	*testing.T
	*Log
	random *rand.Rand
	disk   *disk.Memory
	// blocks and heads are by height, and entries by member.
	blocks  []Block
	heads   []history.Heads
	entries [trialMembers][]history.Entry
	// The store lacks the heights of gap, and has pruned those below pruned.
	gap    span
	pruned uint64
}

const trialMembers = 6

func newTrial(t *testing.T, seed uint64) *trial {
	r := &trial{T: t, random: rand.New(rand.NewPCG(seed, 0)), disk: disk.NewMemory(), blocks: []Block{{}}, heads: []history.Heads{foundersOf(trialMembers)}, pruned: 1}
	r.start(0)
	t.Cleanup(func() { r.config.Store.Close() })
	return r
}

func (r *trial) height() uint64 { return uint64(len(r.blocks) - 1) }

func (r *trial) block(height uint64) (Block, error) {
	if height < r.pruned {
		return Block{}, store.ErrPruned
	} else if r.gap.after < height && height <= r.gap.last {
		return Block{}, store.ErrMissing
	}
	return r.blocks[height], nil
}

// start resumes from a checkpoint, and replays the blocks after it.
func (r *trial) start(checkpoint uint64) {
	r.Log = must.Get(Open(Config{Store: must.Get(store.Open(r.disk, "data", store.Options{})), Founders: r.heads[0],
		Block: r.block, Oldest: func() uint64 { return r.pruned }, SegmentHeights: 5}))
	r.Resume(checkpoint, r.heads[checkpoint])
	for height := checkpoint; height < r.height(); height++ {
		r.Append(NewCutter(r.heads[height]).Extend(r.heads[height], r.blocks[height+1]))
	}
}

func (r *trial) losePower() {
	r.disk.CutPower()
	r.config.Store.Close()
	r.start(max(r.gap.last, r.pruned-1, r.height()-r.random.Uint64N(min(r.height(), 12)+1)))
}

// grow makes blocks, and gives them to the log unless it skips them.
func (r *trial) grow(count int, skips bool) {
	for range count {
		block, before := transfers(r.random, r.height()+1, trialMembers, r.random.IntN(4)), r.heads[r.height()]
		heads, cuts := NewCutter(before).Extend(before, block)
		r.blocks, r.heads = append(r.blocks, block), append(r.heads, heads)
		for _, cut := range cuts {
			r.entries[cut.member] = append(r.entries[cut.member], cut.entry)
		}
		if !skips {
			r.Append(heads, cuts)
		}
	}
	if skips {
		r.gap = span{r.height() - uint64(count), r.height()}
		r.Resume(r.height(), r.heads[r.height()])
	}
}

func (r *trial) finishUpkeep() {
	for r.IsUpkeepDue() {
		must.Succeed(r.T, r.Upkeep())
	}
}

func (r *trial) damageASegment() {
	if names := must.Get(r.disk.List("data/histories")); len(names) > 0 {
		r.disk.Damage("data/histories/"+names[r.random.IntN(len(names))], 20)
	}
}

// read fails the test if the log gives anything but the member's true entries from the cursor, with their proof.
func (r *trial) read(member int, from history.Cursor, limit int) error {
	head := r.heads[r.height()][member]
	page := &history.Page{Member: head.Member, Mark: head.Mark, Size: head.Entries.Size(), State: history.State{Heads: head.Hash(history.Salt{})}}
	var got []history.Entry
	proof, err := r.Read(member, head, from, history.Keys, func(stored *Stored) (bool, error) {
		var hashes []merkle.Hash
		for _, place := range stored.Places {
			hashes = append(hashes, r.blocks[stored.To.Height].Leaf(place).Hash)
		}
		if history.HashLeaves(hashes) != stored.Leaves || history.HashKeys(stored.UsedKeys) != stored.Keys {
			r.Fatalf("the details of %+v are wrong", stored.Entry)
		}
		got, page.Entries = append(got, stored.Entry), append(page.Entries, history.PageEntry{Entry: stored.Entry})
		return len(got) < limit, nil
	})
	page.Before, page.After = proof.Before, proof.After
	want := slices.DeleteFunc(slices.Clone(r.entries[member]), func(e history.Entry) bool { return from.HasPassed(e.To) })
	if err == nil && (!slices.Equal(got, want[:min(limit, len(want))]) || !page.LeadsTo(page.State.Hash())) {
		r.Fatalf("member %d's %d entries from %+v are wrong, or their proof is", member, len(got), from)
	}
	return err
}

func (r *trial) readAtRandom() {
	at := r.random.Uint64N(r.height() + 2)
	from := []history.Cursor{{Number: at}, {Height: at}, {Time: 500 * at}}[r.random.IntN(3)]
	if err := r.read(r.random.IntN(trialMembers), from, 1+r.random.IntN(9)); err != nil && !errors.Is(err, store.ErrMissing) {
		r.Fatalf("from %+v: %v", from, err)
	}
}

// requireAllFrom reads every history from a height, and lets the log mend each damaged file that it comes upon.
func (r *trial) requireAllFrom(height uint64) {
	for member := range trialMembers {
		for r.finishUpkeep(); r.read(member, history.Cursor{Height: height}, 1<<30) != nil; r.finishUpkeep() {
			if !r.IsUpkeepDue() {
				r.Fatalf("member %d's history stays broken: %v", member, r.read(member, history.Cursor{Height: height}, 1<<30))
			}
		}
	}
}

func TestNoFaultGivesAWrongEntryAndEveryHoleIsFilled(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(30) {
		r := newTrial(t, seed)
		grow, step := func() { r.grow(1+r.random.IntN(6), false) }, func() { must.Succeed(t, r.Upkeep()) }
		events := []func(){grow, grow, grow, step, step, r.finishUpkeep, r.losePower, r.damageASegment, func() { r.grow(1+r.random.IntN(12), true) }}
		for range 100 {
			events[r.random.IntN(len(events))]()
			r.readAtRandom()
		}
		r.gap = span{}
		r.grow(1, false)
		r.requireAllFrom(0)
	}
}

func TestAPrunedLogKeepsTheEntriesOfEveryBlockThatIsLeft(t *testing.T) {
	for seed := range uint64(20) {
		r := newTrial(t, seed)
		r.grow(30, true) // As a new relay does, it starts from a peer's checkpoint.
		r.pruned = r.height() + 1
		for range 12 {
			r.grow(4, false)
			r.finishUpkeep()
			r.pruned = max(r.pruned, r.height()-15)
			must.Succeed(t, r.Prune())
			r.losePower()
			r.requireAllFrom(r.pruned)
		}
		if err := r.read(0, history.Cursor{}, 1); !errors.Is(err, store.ErrPruned) || r.segments[0].last+1 < r.pruned {
			t.Fatalf("it keeps %v, and the start gives %v", r.segments[0].span, err)
		}
	}
}
