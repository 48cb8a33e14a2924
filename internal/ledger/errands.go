package ledger

import (
	"runtime"
	"sync/atomic"
)

// A block holds the ledger's mutex from start to end, and a checkpoint needs it hundreds of times, for a moment each. If
// blocks follow without a gap, the checkpoint would get nowhere until a block needed its root, and execution would then
// stop to make all of it. So a block runs a snapshot's reads itself, between two instructions. To hand the mutex over
// instead would have it wait for a thread of a lower priority.

// errandAge is how many heights a snapshot must be behind a block for that. With few cores, a checkpoint first tries the
// gaps around one block of transfers, and leaves the cores to that block, which desks wait for.
func errandAge() uint64 {
	if runtime.NumCPU() <= 2 {
		return 3
	}
	return 1
}

type errands struct {
	// block is nil between blocks.
	block atomic.Pointer[errandRunner]
}

type errandRunner struct {
	height uint64
	asked  chan func()
	ended  chan struct{}
}

// open begins a block of some height. The caller must close it before it lets go of the mutex.
func (e *errands) open(height uint64) {
	e.block.Store(&errandRunner{height, make(chan func()), make(chan struct{})})
}

func (e *errands) close() { close(e.block.Swap(nil).ended) }

// run does a read that is waiting, if there is one. The books must be as the top layer's undo log says.
func (e *errands) run() {
	select {
	case read := <-e.block.Load().asked:
		read()
	default:
	}
}

// locked calls read with the mutex held.
func (l *Ledger) locked(read func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	read()
}

// locked is Ledger.locked, but perhaps in the middle of a block, and on its goroutine.
func (s *Snapshot) locked(read func()) {
	if block := s.ledger.errands.block.Load(); block != nil && block.height >= s.at.Height+errandAge() {
		done := make(chan struct{})
		select {
		case block.asked <- func() { read(); close(done) }:
			<-done
			return
		case <-block.ended:
		}
	}
	s.ledger.locked(read)
}
