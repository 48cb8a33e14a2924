package node

import (
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"
)

// A ledger node that owns its process changes that process's priority, so the test runs in one of its own.
func TestALedgerNodeReservesNoHeap(t *testing.T) {
	const alone = "TIDEWATER_TEST_ALONE"
	if os.Getenv(alone) == "" {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), alone+"=1")
		if output, err := again.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
		return
	}
	stream, _ := net.Pipe()
	options := Options{OwnsProcess: true, Now: time.Now, Log: io.Discard}
	if ServeLedgerNodes(t.Context(), options) == nil || runLedgerNode(t.Context(), options, new(Wiring), stream) == nil {
		t.Fatal("it ran without a key or a genesis file")
	}
	var memory runtime.MemStats
	if runtime.ReadMemStats(&memory); memory.TotalAlloc > 256<<20 {
		t.Errorf("it has allocated %d MiB", memory.TotalAlloc>>20)
	}
}
