package devnet

import (
	"context"
	"math/rand/v2"
	"syscall"
	"time"
)

// stutter stops and continues the validator's processes, and any that replace them, over and over. With stops of a few
// milliseconds, that makes a slow machine. It replaces any earlier stutter, and ends that if stopped is zero.
func (v *Validator) stutter(stopped, running time.Duration) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.endStutter != nil {
		v.endStutter()
		v.setStopped(false)
	}
	if stopped > 0 && !v.retired {
		var ctx context.Context
		ctx, v.endStutter = context.WithCancel(context.Background())
		go v.keepStuttering(ctx, map[bool]time.Duration{true: stopped, false: running})
	}
}

// keepStuttering begins at a random moment, so that validators don't stutter in step.
func (v *Validator) keepStuttering(ctx context.Context, lasts map[bool]time.Duration) {
	time.Sleep(rand.N(lasts[false]))
	for stop := true; ctx.Err() == nil; stop = !stop {
		v.mutex.Lock()
		if ctx.Err() == nil {
			v.setStopped(stop)
		}
		v.mutex.Unlock()
		time.Sleep(lasts[stop])
	}
}

// setStopped leaves alone a validator that a fault has paused.
func (v *Validator) setStopped(stopped bool) {
	v.stopped = stopped
	switch {
	case v.process == nil || v.paused:
	case stopped:
		v.process.signal(syscall.SIGSTOP)
	default:
		v.process.signal(syscall.SIGCONT)
	}
}
