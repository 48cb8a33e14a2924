package hugepages

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

var kept []byte

// Go clears an allocation that overlaps freed pages, so the heap is used first.
func TestTheHeapIsMarkedAndNotTouched(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no huge pages")
	}
	kept = make([]byte, 3<<20)
	kept = nil
	runtime.GC()
	BackHeap()
	if peak := must.Get(must.Get(procfs.Self()).NewStatus()).VmHWM; peak > 256<<20 {
		t.Errorf("the process has had %d MiB", peak>>20)
	}
	kept = make([]byte, 64<<20)
	if flags := flagsAt(uintptr(unsafe.Pointer(&kept[len(kept)-1]))); !strings.Contains(flags, " hg") {
		t.Errorf("new memory has %q", flags)
	}
}

func flagsAt(address uintptr) string {
	isWithin := false
	for line := range strings.Lines(string(must.Get(os.ReadFile("/proc/self/smaps")))) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x ", &start, &end); err == nil {
			isWithin = start <= address && address < end
		} else if isWithin && strings.HasPrefix(line, "VmFlags:") {
			return line
		}
	}
	return ""
}
