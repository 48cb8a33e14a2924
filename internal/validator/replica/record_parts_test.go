package replica

import (
	"bytes"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/must"
)

func TestARecordWithProgressTravelsInPartsThatAreCheckedAlone(t *testing.T) {
	w := newWorld(t)
	w.source.Schedules = true
	v := w.validator()
	var parts int
	for range 12 {
		var instructions [][]byte
		for range 12 {
			instructions = append(instructions, v.randomInstructions(v.tip())...)
		}
		l := v.settle(instructions...)
		final, whole, batches := must.Get(v.Block(l.Height)), must.Get(v.StoredOutcomes(l.Height)), dataOf(l.batches)
		must.Succeed(t, CheckOutcomes(final, batches, whole))
		var held Assembly
		for ; held.Record == nil; parts++ {
			part := must.Get(v.OutcomesPart(l.Height, held.Next(), 1))
			if earlier := must.Get(v.OutcomesPart(l.Height, 0, 1)); held.Next() > 0 {
				if _, err := held.With(final, batches, earlier); err == nil {
					t.Fatal("a part that brings nothing new was taken")
				}
			}
			for at := 0; at < len(part); at += 7 {
				damaged := bytes.Clone(part)
				damaged[at] ^= 1
				if _, err := held.With(final, batches, damaged); err == nil {
					t.Fatalf("height %d: a part with byte %d changed was taken", l.Height, at)
				}
			}
			held = must.Get(held.With(final, batches, part))
		}
		if !bytes.Equal(held.Record, whole) {
			t.Fatalf("the parts of height %d add up to another record", l.Height)
		}
	}
	if parts < 20 {
		t.Errorf("there were only %d parts", parts)
	}
}
