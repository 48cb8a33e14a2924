package devnet

import (
	"context"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// starveCheck is how often a starved ledger node's CPU time is read.
	starveCheck = 10 * time.Millisecond
	// mostSaved is the unused CPU time that a starved ledger node may keep for later. The kernel reports CPU time in
	// whole ticks, so with less than two of those the ledger node would lose part of its CPU time to rounding.
	mostSaved = 2 * clockTick
)

// starve limits the validator's ledger node, and any that replaces it, to the CPU time of so many cores. Zero lifts the
// limit. A control group would do the same, but needs root.
func (v *Validator) starve(cores float64) {
	v.mutex.Lock()
	feed := v.feed
	v.feed = nil
	if cores > 0 && !v.retired {
		ctx, cancel := context.WithCancel(context.Background())
		v.feed = cancel
		go v.ration(ctx, cores)
	}
	v.mutex.Unlock()
	if feed != nil {
		feed()
	}
}

// ration stops the ledger node with a signal whenever it has used more CPU time than its cores allow, and lets it
// continue once it no longer has.
func (v *Validator) ration(ctx context.Context, cores float64) {
	defer v.signalLedgerNode(syscall.SIGCONT)
	ticker := time.NewTicker(starveCheck)
	defer ticker.Stop()
	var saved time.Duration
	before := time.Now()
	pid, used := v.ledgerNodeTime()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-ticker.C:
			pidNow, usedNow := v.ledgerNodeTime()
			if pidNow != pid {
				used = 0
			}
			saved = min(mostSaved, saved+time.Duration(cores*float64(now.Sub(before)))-max(0, usedNow-used))
			pid, used, before = pidNow, usedNow, now
		}
		if saved < 0 {
			v.signalLedgerNode(syscall.SIGSTOP)
		} else {
			v.signalLedgerNode(syscall.SIGCONT)
		}
	}
}

func (v *Validator) ledgerNodeTime() (pid int, used time.Duration) {
	v.mutex.Lock()
	if v.process != nil {
		pid = v.process.ledgerNode()
	}
	v.mutex.Unlock()
	if process, err := procfs.NewProc(pid); err == nil {
		stat, _ := process.Stat() // It may have ended just now.
		used = time.Duration(stat.UTime+stat.STime) * clockTick
	}
	return pid, used
}

// signalLedgerNode sends a signal to the ledger node, unless a fault has paused the validator.
func (v *Validator) signalLedgerNode(signal syscall.Signal) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.process == nil || v.paused || v.stopped {
		return
	}
	if pid := v.process.ledgerNode(); pid != 0 {
		syscall.Kill(pid, signal)
	}
}
