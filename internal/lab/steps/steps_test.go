package steps

import (
	"reflect"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/link/timeline"
)

func TestRelaysCountByStakeAndFromTheirOwnOpening(t *testing.T) {
	line := func(validator int, step timeline.Step, at int64) record.Timeline {
		return Line(validator, timeline.Pair{Height: 3, At: map[timeline.Step]int64{step: at}})
	}
	lines := []record.Timeline{
		line(0, timeline.Opened, 5000), line(0, timeline.Stored, 5100),
		line(1, timeline.Opened, 9000), line(1, timeline.Stored, 9300), // Its clock is fast.
		line(2, timeline.Opened, 5000), line(2, timeline.Stored, 5900),
	}
	got := Pairs(lines, []uint64{60, 35, 5}, 1000, map[uint64][]Row{3: {{Due: 2500, Answered: 4400}}})
	want := []Pair{{Height: 3, Opened: 4000, Rows: 1, After: map[timeline.Step]Spread{timeline.Stored: {100, 300}, Age: {1500, 1500}, Answered: {400, 400}}}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
