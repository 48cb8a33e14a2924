package node

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// hugeHeap is how much of the heap gets huge pages at most.
const hugeHeap = 4 << 30

// useHugePages asks the kernel to back the heap with huge pages as it grows. A ledger is read all over, so with small pages
// nearly every miss of the cache also walks the page tables. That is a tenth of the time that a block takes.
//
// Go has no setting for this. But it keeps the addresses that it has once had, and uses the lowest first. So we have it
// take some, which touches no memory, and mark those. The price is that freed memory goes back to the system less readily.
//
// Call it only as the process starts. If any of those addresses have been used before, Go clears all of them.
func useHugePages() {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // Can't fail: the address is good.
	size := int(min(uint64(machine.Totalram)*uint64(machine.Unit)/3, hugeHeap))
	// If the system limits addresses, Go would end the process.
	trial, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil || unix.Munmap(trial) != nil {
		return
	}
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // The kernel may have none.
	debug.FreeOSMemory()
}
