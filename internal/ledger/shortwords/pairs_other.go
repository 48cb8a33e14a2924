//go:build !amd64 || purego

package shortwords

import "unsafe"

const hasVectors = false

func writePairs(*byte, *byte, *uint64, int) int { panic("no vectors") }

func readPairs(*uint64, *byte, unsafe.Pointer, int) int { panic("no vectors") }
