package node

import (
	"runtime"
	"sync"
)

// Where cores are short, the kernel shares them by niceness. A validator has the usual one: it needs little time, but in an
// outage every round waits for it. A ledger node gets two-thirds as much. Its background jobs get a quarter of that, so a
// node that catches up doesn't hold back its neighbour's block, nor a checkpoint its own.
//
// No job goes lower: the chain may be waiting for a node that catches up, and other work on the machine would starve it.
const ledgerNiceness, backgroundNiceness = 2, 8

// startNiceness is for a validator's reading of its files, which takes 40 ms with a table of 2,000, or 180 on an empty disk. The chain
// may be waiting for it, so it stands back only a little: see journal/returns-on-full-machines.md.
const startNiceness = 4

// cores is how many the process may use at once.
var cores = runtime.GOMAXPROCS(0)

// favourBlocksInFlight sets a ledger node's priorities, and returns what runs its background jobs.
//
// Go has no priorities, and a goroutine that waits for a core keeps its place among the GOMAXPROCS. So there are more
// places than cores, and the kernel does the choosing.
func favourBlocksInFlight() *background {
	const usualBackgroundJobs = 2
	lowerPriority(ledgerNiceness)
	runtime.GOMAXPROCS(cores + usualBackgroundJobs)
	return &background{niceness: backgroundNiceness}
}

// background runs work on threads of a lower priority. It keeps them, since a thread can't get its priority back.
type background struct {
	niceness int

	mutex sync.Mutex
	idle  []chan func()
}

// run returns once the work has.
func (b *background) run(work func() error) (err error) {
	thread, done := b.take(), make(chan struct{})
	thread <- func() {
		err = work()
		close(done)
	}
	<-done
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.idle = append(b.idle, thread)
	return err
}

func (b *background) take() (thread chan func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if last := len(b.idle) - 1; last >= 0 {
		thread, b.idle = b.idle[last], b.idle[:last]
		return thread
	}
	thread = make(chan func())
	go b.serve(thread, make(chan struct{}))
	return thread
}

// serve closes locked once it has a thread, which ends with it.
func (b *background) serve(thread <-chan func(), locked chan struct{}) {
	runtime.LockOSThread()
	close(locked)
	if !lowerOwnPriority(b.niceness) {
		defer runtime.UnlockOSThread()
		locked = make(chan struct{})
		go b.serve(thread, locked)
		<-locked
		return
	}
	for work := range thread {
		work()
	}
}

// stop ends the threads, once no work is running.
func (b *background) stop() {
	for _, thread := range b.idle {
		close(thread)
	}
	b.idle = nil
}
