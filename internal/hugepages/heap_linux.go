package hugepages

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// mostMarked is how much of the heap gets huge pages, and slabSize how much is marked at a time.
const mostMarked, slabSize = 3 << 30, 8 << 20

// BackHeap is for the start of a process, and takes about 20 ms. Memory that is freed later goes back to the system less readily.
//
// Go has no setting for this. But it keeps the addresses that it has once had, and uses the lowest first. So we have it take
// some, which touches no memory, and mark those. It clears all of an allocation of which any page has been used before, so they
// are taken in slabs: then it clears little more than the process has used so far.
func BackHeap() {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // Can't fail: the address is good.
	size := int(min(uint64(machine.Totalram)*uint64(machine.Unit)/3, mostMarked))
	// If the system limits addresses, Go would end the process.
	trial, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil || unix.Munmap(trial) != nil {
		return
	}
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	slabs := make([][]byte, size/slabSize)
	for i := range slabs {
		slabs[i] = make([]byte, slabSize)
		_ = unix.Madvise(slabs[i], unix.MADV_HUGEPAGE) // The kernel may have none.
	}
	runtime.KeepAlive(slabs)
}
