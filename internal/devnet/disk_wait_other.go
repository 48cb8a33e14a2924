//go:build !linux || !cgo

package devnet

import "time"

func waitAsForADisk(length time.Duration) { time.Sleep(length) }
