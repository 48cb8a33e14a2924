package histories

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func settled(instructions ...instruction.Instruction) Block {
	return Block{Height: 1, Count: len(instructions), Leaf: func(index int) Leaf {
		return Leaf{Body: instructions[index].AppendBody(nil), Outcome: instruction.Settled, UsesRef: true}
	}}
}

func TestAnEntryEndsAtItsCountOrItsSize(t *testing.T) {
	short := instruction.Instruction{Kind: instruction.Object}
	long := instruction.Instruction{Kind: instruction.Amend, Governance: instruction.Governance{Amendment: strings.Repeat("a", 60<<10)}}
	heads := foundersOf(1)
	_, cuts := NewCutter(heads).Extend(heads, settled(append(slices.Repeat([]instruction.Instruction{short}, 1025), long, long, long, long, long, long)...))
	var counts []uint64
	for _, cut := range cuts {
		counts = append(counts, cut.entry.Count())
	}
	if !slices.Equal(counts, []uint64{1024, 6, 1}) {
		t.Errorf("the entries have %v outcomes", counts)
	}
}

func TestAMemberOfAnotherForkHasNoHistory(t *testing.T) {
	admit := func(member uint64) instruction.Instruction {
		return instruction.Instruction{Kind: instruction.Admit, Subject: member}
	}
	founders, toEight := foundersOf(1), instruction.Instruction{Kind: instruction.FOP, To: instruction.Account{Member: 8}}
	cutter := NewCutter(founders)
	first, _ := cutter.Extend(founders, settled(toEight, admit(8), toEight))
	second, _ := cutter.Extend(founders, settled(toEight, admit(9), toEight))
	if first[1].Outcomes != 2 || second[1].Member != 9 || second[1].Outcomes != 1 || founders[0].Outcomes != 0 {
		t.Errorf("from %v, the forks have %v and %v", founders, first, second)
	}
}

// BenchmarkHistories is all that histories cost a ledger node: cutting, the tree of heads, and writing segments.
func BenchmarkHistories(b *testing.B) {
	for _, members := range []int{180, 2000, 10_000, 65_536} {
		for _, count := range []int{6000, 60_000} {
			b.Run(fmt.Sprintf("members=%d/transfers=%d", members, count), func(b *testing.B) {
				heads, block := foundersOf(members), transfers(rand.New(rand.NewPCG(1, 0)), 1, members, count)
				files := must.Get(store.Open(disk.OS{}, b.TempDir(), store.Options{}))
				defer files.Close()
				cutter, log := NewCutter(heads), must.Get(Open(Config{Store: files, Oldest: files.Oldest}))
				log.Resume(0, heads)
				var cuts []Cut
				for b.Loop() {
					heads, cuts = cutter.Extend(heads, block)
					heads.Tree(merkle.Hash{})
					log.Append(heads, cuts)
					must.Do(log.Upkeep())
				}
				stored := newDraft(0, heads)
				stored.add(heads, cuts)
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/transfer")
				b.ReportMetric(float64(stored.size)/float64(count), "bytes/transfer")
			})
		}
	}
}
