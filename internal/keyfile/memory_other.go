//go:build !linux

package keyfile

// HideMemory does nothing on this system.
func HideMemory() error { return nil }
