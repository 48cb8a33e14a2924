package logqueue

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestEachLineForAStuckOutputIsWrittenLaterOrCounted(t *testing.T) {
	reader, writer := io.Pipe()
	queue := New(writer)
	const lines = 3 * maxBytes / 1000
	for i := range lines {
		fmt.Fprintf(queue, "%0999d\n", i)
	}
	queue.Flush(time.Millisecond)
	go func() { queue.Flush(time.Minute); writer.Close() }()
	written := strings.Fields(string(must.Get(io.ReadAll(reader))))
	if dropped := int(queue.Dropped()); dropped == 0 || len(written)+dropped != lines || !slices.IsSorted(written) {
		t.Errorf("of %d lines, %d were written and %d dropped", lines, len(written), dropped)
	}
}

func TestALineThatTheOutputRefusesIsCounted(t *testing.T) {
	reader, writer := io.Pipe()
	reader.Close()
	queue := New(writer)
	fmt.Fprintln(queue, "line")
	if queue.Flush(time.Minute); queue.Dropped() != 1 {
		t.Errorf("%d were dropped", queue.Dropped())
	}
}
