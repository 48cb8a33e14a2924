//go:build (amd64 || arm64) && !purego

package prefetch

import "unsafe"

// lines fetches each line of 64 bytes that has any of so many bytes, which must be at least one.
//
//go:noescape
func lines(start, size uintptr)

// each fetches the line at each of so many addresses, which must be at least one.
//
//go:noescape
func each(addresses unsafe.Pointer, count int)
