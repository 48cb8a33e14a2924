package report

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

func TestAHostIsMeasuredAcrossAPowerCutAndOnlyWhileRowsAreSent(t *testing.T) {
	got, _ := measureHost([]record.MachineSample{
		{At: 0, User: 5000, Bench: 100, Available: 9 * megabyte},
		{At: 1000, User: 5500, Kernel: 100, Idle: 1400, Bench: 200, Packets: 300, Available: 8 * megabyte},
		{At: 20_000, User: 10, Available: 9 * megabyte},
		{At: 23_000, User: 2510, Kernel: 700, Stolen: 2800, Queued: 2000, Bench: 300, Packets: 100, PageFaults: 7, Available: 2 * megabyte, Overslept: 2000},
		{At: 24_000, User: 9000, Bench: 9000, Overslept: 9000},
	}, 22_000)
	want := Host{Busy: 0.95, Kernel: 0.2, Stolen: 0.7, Bench: 0.1, Full: 0.75, Waiting: 0.5, Packets: 100, PageFaults: 7, Available: 2, Overslept: 2000}
	if got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
