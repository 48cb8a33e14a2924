package refs

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// after returns the memory after a block, a second later, in which member 1 uses some refs.
func after(m *Memory, kept uint32, used ...string) *Memory {
	m = m.Next(Block{Height: m.block.Height + 1, Time: m.block.Time + 1000, Kept: kept, Members: 2})
	for _, ref := range used {
		m.Use(NameOf(1, ref))
	}
	return m
}

// partsOf returns the memory's parts, and then its rows' pieces.
func partsOf(m *Memory) (parts [][]byte) {
	for part := range m.Parts() {
		parts = append(parts, bytes.Clone(part))
	}
	for _, piece := range rowlog.Pack(m.From(0)) {
		parts = append(parts, bytes.Clone(piece))
	}
	return parts
}

func read(parts [][]byte) (*Memory, error) {
	loader, err := Read(func() (next []byte) {
		if len(parts) > 0 {
			next, parts = parts[0], parts[1:]
		}
		return next
	}, new(Memory))
	if err != nil {
		return nil, err
	}
	return loader.Load(func(put rowlog.Put) (err error) {
		for _, piece := range parts {
			err = errors.Join(err, rowlog.Unpack(piece, rowlog.Everything, put))
		}
		return err
	})
}

func TestAStemEndsAtTheFirstLongestRunOfDigits(t *testing.T) {
	for ref, want := range map[string]string{
		"T-4711": "T-", "B2-004711-A": "B2-", "4711": "", "no digit": "", "a12b34": "a", "a1b23": "a1b", "/:9": "/:", "é7": "é",
		strings.Repeat("x", 34) + "1": strings.Repeat("x", 34), "12-é°/:-345¹²-678": "12-é°/:-", "abcdef12345-6789": "abcdef",
	} {
		if got := stemOf(ref); got != want {
			t.Errorf("the stem of %q is %q, not %q", ref, got, want)
		}
	}
}

func TestOnlyARefThatMayHaveBeenForgottenHasABar(t *testing.T) {
	used := []string{"T-20", "T-10", "U-50"}
	for stem := range stemsPerLength + 1 {
		used = append(used, fmt.Sprintf("%c5", 'A'+stem))
	}
	m := after(after(new(Memory), 0, used...), 0)
	for ref, want := range map[string]uint64{
		"T-20": 1, "T-15": 1, "T-21": 0, "U-21": 1, "S-01": 0, "T-100": 0, "T-1": 0,
		"~new": 1, strings.Repeat("é", 18): 1,
		"A5": 1, "A6": 0, "Q5": 1, "R1": 0, "#9": 1, // Q is the 17th stem, so # and R share its series.
	} {
		if got := m.Bar(NameOf(1, ref)); got != want || m.Bar(NameOf(2, ref)) != 0 {
			t.Errorf("the bar of %q is %d, not %d", ref, got, want)
		}
	}
}

func TestPetitionersShareTheirPagesButNotTheirRefs(t *testing.T) {
	one, other := instruction.ValidatorSender(1), instruction.ValidatorSender(2)
	m := after(new(Memory), 0)
	if m.Use(NameOf(one, "P-1")); !m.Has(NameOf(one, "P-1")) || m.Has(NameOf(other, "P-1")) {
		t.Error("the ref is not its sender's own")
	}
	if bar := after(m, 0).Bar(NameOf(other, "P-2")); bar != 1 {
		t.Errorf("the bar is %d", bar)
	}
}

func TestAFloodLeavesOthersTheirShareAndTakesBoundedRoom(t *testing.T) {
	const kept = 640
	m := after(new(Memory), kept)
	for i := range kept {
		m.Use(NameOf(2, fmt.Sprint(i)))
	}
	for i := range 10 * kept {
		m = after(m, kept, fmt.Sprint(i))
	}
	if quiet, flooding := m.find(2).keys.len(), m.find(1).keys.len(); quiet != kept/2 || flooding < kept || flooding > kept+10 {
		t.Errorf("they keep %d and %d refs", quiet, flooding)
	}
}

func TestAReservationHoldsABarUntilItsRefIsUsedOrItLapses(t *testing.T) {
	m := after(new(Memory), 0, "~dead")
	for ref, until := range map[string]int64{"~held": 1 << 50, "~used": 1 << 50, "~dead": 1 << 50, "~open": 1 << 50, "~last moment": 3000, "~lapsed": 2999} {
		m.Reserve(2, NameOf(1, ref), until, ref == "~open")
	}
	m = after(after(m, 0, "~used"), 0)
	for ref, want := range map[string]uint64{"~held": 0, "~last moment": 0, "~used": 2, "~dead": 2, "~open": 2, "~lapsed": 2} {
		if got := m.Bar(NameOf(1, ref)); got != want {
			t.Errorf("the bar of %q is %d, not %d", ref, got, want)
		}
	}
	if m = m.Next(Block{Height: 4, Time: 1001 + LongestReservation.Milliseconds()}); m.Bar(NameOf(1, "~held")) == 0 || m.find(2).reserving != 0 {
		t.Error("a reservation has outlasted the longest")
	}
}

func TestDeadReservationsCountTowardsTheQuotaUntilTheyLapse(t *testing.T) {
	m := after(new(Memory), 0, "used")
	for i := range MaxReservations + 1 {
		if m.Reserve(2, NameOf(1, "used"), 1000, false) != (i < MaxReservations) {
			t.Fatalf("reservation %d", i)
		}
	}
	if !m.Reserve(1, NameOf(1, "new"), 1000, false) || !after(m, 0).Reserve(2, NameOf(1, "new"), 1000, false) {
		t.Error("the quota binds another member, or for too long")
	}
}

func randomName(random *rand.Rand) Name {
	ref := fmt.Sprintf("%c%d", "~ABCDEFGHIJKLMNOPQRST"[random.IntN(21)], random.IntN(150))
	return NameOf(random.Uint64N(2), ref)
}

// Desks send refs again and again, with every Checked that is true, while blocks are undone and the memory is restored.
func TestNoRefIsUsedTwiceAndNoNewOneIsShutOut(t *testing.T) {
	for seed, kept := range []uint32{0, 5, 200, 1500} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		m, uses := new(Memory), map[Name]uint64{}
		for height := uint64(1); height <= 120; height++ {
			block := Block{Height: height, Time: int64(height), Kept: kept, Members: 2}
			twin := must.Get(read(partsOf(m))).Next(block)
			for undone := m.Next(block); random.IntN(40) > 0; {
				undone.Use(randomName(random))
				undone.Reserve(0, randomName(random), block.Time+15, false)
			}
			m = m.Next(block)
			for range random.IntN(60) {
				name, target := randomName(random), randomName(random)
				first, used := uses[name]
				if m.Has(name) && !used || !m.Has(name) && m.Bar(name) < first || m.Bar(name) >= height {
					t.Fatalf("%q was used at %d; at %d it has the bar %d, and is remembered: %v", name.Ref, first, height, m.Bar(name), m.Has(name))
				}
				for _, each := range []*Memory{m, twin} {
					if each.Reserve(1, target, block.Time+15, false); !used {
						uses[name] = height
						each.Use(name)
					}
				}
			}
			if !slices.EqualFunc(partsOf(m), partsOf(twin), bytes.Equal) {
				t.Fatalf("keeping %d, a restored memory differs at height %d", kept, height)
			}
		}
	}
}

func TestAFinalMemoryCanBeReadWhileBlocksAreExecutedAndUndone(t *testing.T) {
	const kept, blocks = 3000, 8000
	var final atomic.Pointer[Memory]
	final.Store(after(new(Memory), kept, "1"))
	var reading sync.WaitGroup
	defer reading.Wait()
	reading.Go(func() {
		for m := final.Load(); m.Used() < blocks; m = final.Load() {
			if !m.Has(NameOf(1, fmt.Sprint(m.Used()))) || m.Has(NameOf(1, fmt.Sprint(m.Used()+1))) || m.Has(NameOf(1, "undone")) {
				t.Errorf("a wrong answer at height %d", m.Used())
				return
			}
		}
	})
	for m := final.Load(); m.Used() < blocks; m = final.Load() {
		after(m, kept, "undone")
		final.Store(after(m, kept, fmt.Sprint(m.Used()+1)))
	}
}

func FuzzRead(f *testing.F) {
	m := after(after(new(Memory), 0, "T-1"), 0, "T-2")
	m.Reserve(1, NameOf(1, "T-0"), 5000, false)
	parts := partsOf(m)
	for at, part := range parts {
		f.Add(uint8(at), part)
	}
	f.Fuzz(func(t *testing.T, at uint8, part []byte) {
		changed := slices.Clone(parts)
		changed[int(at)%len(parts)] = part
		if m, err := read(changed); err == nil {
			if _, err := read(partsOf(after(m, 0, "T-3"))); err != nil {
				t.Error(err)
			}
		}
	})
}
