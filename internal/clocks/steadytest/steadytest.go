// Package steadytest makes the readings of a clock that has been set wrong, for tests and throwaway networks.
package steadytest

import (
	"time"
	"unsafe"
)

// Shift returns a reading of time.Now as it would be if the clock had been set by an offset. Setting a real clock moves
// the wall clock, but not the monotonic clock that timers use. Time.Add moves both, so the monotonic reading is put
// back by hand.
func Shift(reading time.Time, offset time.Duration) time.Time {
	wrong := reading.Add(offset)
	(*struct{ wall, monotonic int64 })(unsafe.Pointer(&wrong)).monotonic -= int64(offset)
	return wrong
}
