package rowlog

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

type table map[uint64]string

func (t table) from(first uint64) Rows {
	return func(yield func(uint64, []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(t)) {
			if key >= first && !yield(key, []byte(t[key])) {
				return
			}
		}
	}
}

func (t table) put(key uint64, value []byte) error {
	if t[key] = string(value); len(value) == 0 {
		delete(t, key)
	}
	return nil
}

// A saver keeps a table and its log.
type saver struct {
	table
	log     Log
	height  uint64
	pieces  map[Hash][]byte
	written int
}

func newSaver(first table) *saver {
	s := &saver{table: first, pieces: map[Hash][]byte{}}
	s.log = First(0, first.from(0), s.keep)
	return s
}

func (s *saver) keep(hash Hash, data []byte) { s.pieces[hash], s.written = data, s.written+len(data) }

func (s *saver) fetch(hash Hash, _ []byte) ([]byte, error) {
	if data, kept := s.pieces[hash]; kept {
		return data, nil
	}
	return nil, errors.New("no such piece")
}

// change saves a checkpoint, and drops the pieces that its log doesn't list.
func (s *saver) change(changed table) {
	for key, value := range changed {
		must.Do(s.put(key, []byte(value)))
	}
	s.height++
	s.log = s.log.Next(s.height, changed.from(0), s.from, s.keep)
	listed := map[Hash][]byte{}
	for _, p := range s.log.Pieces() {
		listed[p.Hash] = s.pieces[p.Hash]
	}
	s.pieces = listed
}

func TestALogGivesItsTableWholeInPartAndByItsChanges(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		keys := []uint64{0, math.MaxUint64}
		for range random.IntN(200) {
			keys = append(keys, random.Uint64()>>random.IntN(64))
		}
		s, past := newSaver(table{}), []table{{}}
		for range 120 {
			changed, removing := table{}, random.IntN(4)
			for range random.IntN(1 << random.IntN(8)) {
				changed[keys[random.IntN(len(keys))]] = "abcdefgh"[:max(random.IntN(9)-3*removing, 0)]
			}
			s.change(changed)
			past = append(past, maps.Clone(s.table))
			if s.log = Read(wire.NewReader(s.log.Append(nil))); !maps.Equal(s.read(table{}, s.log.Whole(Everything)), s.table) {
				t.Fatalf("seed %d: the table of height %d is wrong", seed, s.height)
			}
			span, want := Span{keys[random.IntN(len(keys))], keys[random.IntN(len(keys))]}, maps.Clone(s.table)
			maps.DeleteFunc(want, func(key uint64, _ string) bool { return key < span.First || key > span.Last })
			if !maps.Equal(s.read(table{}, s.log.Whole(span)), want) {
				t.Fatalf("seed %d: %v of height %d is wrong", seed, span, s.height)
			}
			after := random.Uint64N(s.height)
			if steps, reaches := s.log.Changes(after); reaches && !maps.Equal(s.read(maps.Clone(past[after]), steps), s.table) || !reaches && s.height-after <= keptRuns {
				t.Fatalf("seed %d: the changes from %d to %d are wrong or missing", seed, after, s.height)
			}
		}
	}
}

// read takes the steps in both ways, which must agree.
func (s *saver) read(into table, steps []Step) table {
	merged, keys := maps.Clone(into), []uint64(nil)
	must.Do(Take(steps, s.fetch, into.put))
	reuse := func(hash Hash, room []byte) ([]byte, error) {
		return append(room[:0], must.Get(s.fetch(hash, nil))...), nil
	}
	must.Do(TakeNewest(steps, reuse, func(key uint64, value []byte) error { keys = append(keys, key); return merged.put(key, value) }))
	if !maps.Equal(into, merged) || !slices.IsSorted(keys) || len(slices.Compact(keys)) != len(keys) {
		panic("the newest rows are not those that all the steps leave, or not each once and in order")
	}
	return into
}

func TestTheNewestRowsAreNotTakenFromALackingOrMalformedPiece(t *testing.T) {
	for name, spoil := range map[string]func(s *saver, p *Piece){
		"lacking":    func(s *saver, p *Piece) { delete(s.pieces, p.Hash) },
		"cut short":  func(s *saver, p *Piece) { s.pieces[p.Hash] = s.pieces[p.Hash][:p.Size-1] },
		"other keys": func(_ *saver, p *Piece) { p.keys.First = 4 },
	} {
		s := newSaver(table{})
		s.change(table{1: "a", 3: "b", 5: "c"})
		s.change(table{2: "d", 4: "e"})
		steps, _ := s.log.Changes(0)
		if spoil(s, &steps[1].Piece); TakeNewest(steps, s.fetch, table{}.put) == nil {
			t.Errorf("a piece passes though it is %s", name)
		}
	}
}

func TestACheckpointCostsWhatHasChangedAndTheLogStaysSmall(t *testing.T) {
	const rows, size = 3000, 1000
	first, random := table{}, rand.New(rand.NewPCG(1, 1))
	for key := range uint64(rows) {
		first[key] = string(make([]byte, size))
	}
	s := newSaver(first)
	before := s.log
	if s.written = 0; !reflect.DeepEqual(before, s.log.Next(1, table{}.from(0), s.from, s.keep)) || s.written > 0 {
		t.Error("something was written though nothing changed")
	}
	for round := range 100 {
		changed := table{}
		for range 150 {
			changed[random.Uint64N(rows)] = string(bytes.Repeat([]byte{byte(round)}, size))
		}
		s.written = 0
		s.change(changed)
		needed := map[Hash]int{}
		for _, step := range s.log.Whole(Everything) {
			needed[step.Hash] = step.Size
		}
		total := 0
		for _, size := range needed {
			total += size
		}
		if s.written > 31*150*size/10 || total > 2*rows*size || len(s.log.runs) > keptRuns {
			t.Fatalf("round %d wrote %d bytes, and the table needs %d in %d runs", round, s.written, total, len(s.log.runs))
		}
	}
}

func TestALargeTableThatChangesLittleKeepsALapOfRuns(t *testing.T) {
	const size = 16 << 10
	first := table{}
	for key := range uint64(2 * keptRuns * usualSweep / size) {
		first[key] = string(bytes.Repeat([]byte{byte(key)}, size))
	}
	s := newSaver(first)
	for round := range uint64(3 * keptRuns) {
		if s.change(table{round: "changed"}); !maps.Equal(s.read(table{}, s.log.Whole(Everything)), s.table) {
			t.Fatalf("the table of height %d is wrong", s.height)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	for _, data := range Pack(table{0: "a", 7: "", math.MaxUint64: "bc"}.from(0)) {
		f.Add(bytes.Clone(data))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var keys []uint64
		_ = Unpack(data, Everything, func(key uint64, _ []byte) error { keys = append(keys, key); return nil })
		if !slices.IsSorted(keys) {
			t.Errorf("the keys are %v", keys)
		}
		Read(wire.NewReader(data)).Whole(Everything)
	})
}
