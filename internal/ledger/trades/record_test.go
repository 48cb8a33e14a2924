package trades

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"unsafe"

	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

func hasPointers(of reflect.Type) bool {
	switch of.Kind() {
	case reflect.Struct:
		for field := range of.Fields() {
			if hasPointers(field.Type) {
				return true
			}
		}
		return false
	case reflect.Array:
		return hasPointers(of.Elem())
	}
	return of.Kind() > reflect.Uint64
}

func TestARecordLosesNothing(t *testing.T) {
	for field := range reflect.TypeFor[trade]().Fields() {
		isKnown := map[string]bool{"sides": true, "request": true, "extras": true, "record": true}[field.Name]
		if !isKnown && (hasPointers(field.Type) || field.Offset >= unsafe.Offsetof(trade{}.sides)) {
			t.Errorf("%s has a pointer, or comes after the sides", field.Name)
		}
	}
	for field := range reflect.TypeFor[state.OpenInstruction]().Fields() {
		if field.Name != "Body" && (hasPointers(field.Type) || field.Offset < unsafe.Offsetof(state.OpenInstruction{}.Newest)) {
			t.Errorf("a side's %s has a pointer, or comes before its newest leaf", field.Name)
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	fill := func(words []uint64) {
		for i := range words {
			words[i] = random.Uint64() >> random.IntN(72)
		}
	}
	var unpacked trade
	for round := range 10_000 {
		var made trade
		fill(made.words()[:])
		if made.matched = round%2 == 0; round%7 == 0 {
			made.giveUp = math.MaxInt64
		}
		for i := range made.instructions() {
			fill(wordsOfSide(&made.sides[i])[:])
			for range 1 + random.IntN(300) {
				made.sides[i].Body = append(made.sides[i].Body, byte(random.Uint32()))
			}
		}
		if round%3 == 0 {
			made.extras = &extras{holidays: round}
		}
		if round%5 == 0 {
			made.request = &state.OpenInstruction{Sender: 1}
		}
		made.pack()
		if made.record.unpack(&unpacked); *unpacked.words() != *made.words() || !reflect.DeepEqual(unpacked.sides, made.sides) ||
			unpacked.extras != made.extras || unpacked.request != made.request || unpacked.record != made.record {
			t.Fatalf("%+v comes back as %+v", made, unpacked)
		}
	}
}

func BenchmarkRecord(b *testing.B) {
	t := trade{number: 1 << 20, bond: 1 << 60, since: 1 << 41, lapse: 1 << 41}
	t.sides[0].Body = make([]byte, 90)
	b.Run("pack", func(b *testing.B) {
		for b.Loop() {
			t.pack()
		}
	})
	b.Run("unpack", func(b *testing.B) {
		for b.Loop() {
			t.record.unpack(&t)
		}
	})
}
