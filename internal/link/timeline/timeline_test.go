package timeline

import (
	"log/slog"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

func TestAPairIsLoggedOnceWithTheFirstTimeOfEachStep(t *testing.T) {
	var out strings.Builder
	var timeline Timeline
	log := slog.New(slog.NewTextHandler(&out, nil)).With("process", "ledger")
	timeline.Note(5, Backed, time.UnixMilli(100))
	timeline.Note(5, Backed, time.UnixMilli(200))
	timeline.Note(6, Closed, time.UnixMilli(300))
	timeline.Note(7, Backed, time.UnixMilli(350))
	for _, height := range []uint64{4, 5, 6, 5} {
		timeline.Finish(log, &chain.Header{Height: height, Iteration: 3}, Sealed, time.UnixMilli(400))
	}
	got, found := Parse(out.String())
	want := Pair{Height: 5, Iteration: 3, At: map[Step]int64{Backed: 100, Closed: 300, Sealed: 400}}
	if !found || !reflect.DeepEqual(got, want) || strings.Count(out.String(), "\n") != 1 {
		t.Errorf("the log has %q, which reads as %+v", out.String(), got)
	}
	if _, found := Parse("level=INFO msg=resumed height=5"); found {
		t.Error("another line was taken for a pair")
	}
}
